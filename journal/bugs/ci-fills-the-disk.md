# CI took 42 GB, and failed when the disk filled

**Found by** a run of CI that ended with "No space left on device", and measured by a model that wrote none of the code.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The tests of the `pavane` command left 7 GB of unoptimized executables | Each test project deletes its own |
| Each lane of mutations copied the incremental state and the executables of the shared build | It links them |
| A mutant copies only the crates that it changes, and Cargo keeps a build for each distinct set. A lane of the store's mutations grew to 3 GB | All mutants of a package copy the same crates, and such a lane stays at 1.2 GB |
| Fourteen lanes ran at once, whatever was free | Their number follows the free space |
| The lint stage and the tests kept their builds | They delete them |

**Wrong guesses.** I first sized a lane by one mutant, and a full run then reached 27 GB. The first cleanup also deleted the checker on which another test was replaying stored traces.
With the builds for the open bugs' scripts beside the package stage, the peak was still 25.8 GB, so they now follow it.

**Test.** None. Each run prints how far the free space fell.

**Result.** With nine lanes the free space fell by 27 GB, which missed the aim of 25. With six the run took 1,791 s, because the last lanes started late. Seven more now start once the tests have deleted their projects:
the free space falls by 24 GB, and the run takes 1,488 s.
