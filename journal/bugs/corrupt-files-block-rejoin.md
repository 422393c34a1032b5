# The files that a replica had set aside filled its disk

**Found by** a model that wrote none of the code, following leads from a review.

**How it showed.** On a disk of the documented size, a replica moved its log to `corrupt-1/`, and exited with `No space left on device` during each copy.

**Cause.** Nothing deleted those files.

**Fix.** The replica deletes them while the free space is below six times their size, once other replicas that form a majority of the group vote and know of no damaged entry. That majority has each commit of this replica.
The first attempt precedes the copy, and a thread repeats it. `outdated-N/` is never deleted, since it may hold another history.

A complete log was rejected as the condition, since it may be old or damaged. The disk probe of `move` was rejected since it voids the token of a concurrent command.

**Test.** `corrupt_files_are_deleted_only_if_space_is_short_and_the_other_replicas_vote`. The original script showed the failure.

**Cost.** If the peers have damage that nobody has read yet, the deleted files may have held the last intact copy.
