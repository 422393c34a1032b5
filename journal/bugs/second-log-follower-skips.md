# A second follower on one client skipped entries after a restore

Found by a model that wrote none of the code, testing [the fix for followers](log-follower-skips-after-restore.md) before its release. Only the first
`read_log` after `discarded` failed. Now every one of that client does, and the tests of both clients read twice.
