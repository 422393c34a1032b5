# An `on upgrade` procedure can miss data

## Open

All three were shown on real processes, with a small protocol whose version 2 copies a field to a new one. No shipped protocol has an `on upgrade` procedure. None has a test yet.

1. **An acknowledged write is lost.** A node without durable state learns of a finalization only at its first contact with a peer. So its first request starts an instance of version 1, which writes the old field after the copy.
   A put succeeded, and the next get returned nothing. The node had missed `finalize`, or the cluster had been restored from a backup of version 2: `restore` copies the manifest's `initial_version`, and not the enabled version.
2. **`init` accepts the deletion of the procedure** although an absent node has not run it, if no node of that kind answers. It compares only the builds that are running. That node's data is then never copied.
3. **The procedure runs again at each start** of a role that has stored no record. The manual says that it runs once.
