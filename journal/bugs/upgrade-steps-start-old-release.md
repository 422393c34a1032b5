# The changelog's upgrade steps started the old release again

**Found by** a model that wrote none of the code, following the changelog.

**How it showed.** `init` refused, because the running nodes spoke another wire version. The plain `up` after `down` then started the installed build of 0.5.0.

**Cause.** The steps were in the wrong order, and nobody had followed them as written.

**Fix.** They stop the nodes first, and then run `up --topology`.

**Test.** None follows the text, since that needs a build of the earlier release. The tests of stored clusters use the same command.
