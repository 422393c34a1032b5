# An interrupted update reverted the certificates of `issue-machine`

**Found by** a model that wrote none of the code, killing a machine during the replacement of an authority.

**How it showed.** The machine got new files and started, but had the old `ca.pem` again, so it accepted a leaked certificate of the removed authority.

**Cause.** The next load completed the leftover `pending.json`, whatever had been copied there since.

**Fix.** That file also has the hash of each file that it replaces. It is discarded if a file has neither that hash nor the pending content. Comparing the histories would miss an operator who repeats `add-authority`,
since those then diverge.

**Test.** `interrupted_save_does_not_revert_files_that_were_copied_later`.

**Cost.** None.
