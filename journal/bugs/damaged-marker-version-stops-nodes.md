# A damaged version in one marker stops the commands of its data directory

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Open.**

**Found by** a model that wrote none of the code, testing [the fix for damaged markers](damaged-marker-stops-group.md).

**How it showed.** One flipped bit turned version 1 of `markers/shard-0-1.json` into 5. `up` started no node, and `backup` failed. The error names the file, and no data is lost.

**Cause.** A marker has no checksum, so this damage cannot be told from the format of a later release, which must be refused.

**Proposed fix, not tried.** A checksum in every marker, which each later version keeps.

**Tests.** `damaged_version_in_a_marker_stops_no_command` in `crates/metastore-cli/tests/cluster/failed_starts.rs` is expected to fail.
