# A node that ran as `nobody` in a user namespace accepted every user of the host

**Found by** a model that wrote none of the code, testing containers and the operating system's limits.

**How it showed.** A loopback cluster without TLS ran as user 65534 in a user namespace on the host's network. Another user of the host read and overwrote its keys.

**Cause.** The node compared the owner of a socket with its own id. The kernel reports every user without a mapping as the overflow user, which is 65534 by default.

**Fix.** That id identifies nobody unless `/proc/self/uid_map` covers all ids. A node that would have to rely on it does not start, and names `tls = true`.
Nor does the id vouch for a Unix socket, the receiver of a permit, or the port counter. A restart proof needs no change, since another user cannot compute its hash.

**Tests.** `node_whose_user_stands_for_all_unmapped_ones_needs_tls_as_root` in `processes.rs`, and `only_a_complete_mapping_covers_all_users`.

**Cost.** Such a cluster needs another user, TLS or `allow_other_users`.
