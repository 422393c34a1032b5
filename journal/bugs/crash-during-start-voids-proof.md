# A crash during a start voided the restart proof

**Found by** a model that wrote none of the code, killing a replica at each sync of its start.

**How it showed.** Beside one dead replica, another was killed at the sixth sync of a start. It did not vote again, so the group stopped.

**Cause.** The start wrote the new progress record, and only then the proof, whose hash named the previous record. It also deleted the old proof before it wrote the new one.

**Fix.** The start first replaces the proof by a rename. The new one has the hashes of both the previous record and the next, until that is stored.
A hash now covers the record's start number and time, which are known in advance, in place of its file id. The record must still be the original.

**Test.** `start_that_fails_before_or_after_its_record_keeps_the_continuity_id` failed for the step after the record.

**Cost.** None.
