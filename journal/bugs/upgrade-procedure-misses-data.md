# An `on upgrade` procedure can miss data

## Open

Each was shown on 11 real processes at 770c8558, with a small protocol whose version 2 copies a field to a new one. No shipped protocol has an `on upgrade` procedure. None has a test yet.

1. **An instance that spans the finalization writes the old field after the copy.** The write is acknowledged, and version 2 never reads it. That needs no fault, and also happened by itself in 2 of 22 rollouts under load.
2. **A node without durable state starts its first instance in version 1,** because it learns of a finalization only at its first contact with a peer. The node had missed `finalize`, or the cluster had been restored from a backup
   of version 2: `restore` copies the manifest's `initial_version`, and not the enabled version.
3. **A build without the marks opens data of version 1, and never converts it.** A restore of an earlier backup selects that build by default, and an upgrade with a stop does the same. Every command succeeds.
4. **`init` accepts the deletion of the procedure** although an absent node has not run it, if no node of that kind answers. A lowest supported version in each build would end this and the previous one.
5. A restart ends a procedure that is not durable and has two steps, and it does not run again.
6. From version 1 to 3, the procedure of 3 starts before that of 2 has ended. One with `since(2)` and `until(3)` never runs.
7. The procedure runs again at each start of a role that has stored no record.

## Related

- If only one node has taken the first step of `finalize` and is unreachable, `rollback` is accepted. That node's return stopped 9 of the other 10. The new build recovered all data.
- An instance of a deleted version continues only once its peers have the marks too.
- After a restart, `instances` showed an age of 57 years for an instance of one second.
- A log macro with a side effect needs no mark. No misread value was shown.
