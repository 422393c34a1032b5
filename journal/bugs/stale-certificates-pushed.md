# `certificates renew` brought a removed authority back

**Found by** a model that wrote none of the code, testing reconfiguration. The old authority was removed on one machine. A later `renew` in the directory
that had created the cluster made every node accept it again, and a revoked client certificate committed.

**Cause.** Each action first sent the local files to all nodes, which took any files that kept them connected.

**Fix.** `tls/history.json` has a hash of the set of authorities for each version. The command refuses unless each running node's history is a prefix
of its own. A node also refuses files whose history lacks its own version, and the first node gets each version before the others, which orders concurrent commands.

| Rejected | Why |
|---|---|
| A counter | Directories of 0.4.0 all have 0, whatever their files. Two directories can also reach one number with different files. Without the file, the history is the hash of `ca.pem`, which tells those apart |
| Fetch the newest files from a node | A leaked `node.key` could then read the new `ca.key` in the middle of the rotation that revokes it |
| Remember removed certificates | An operator could never reinstall the previous files |

`install` sends an operator's own files, which have no history, so it refuses only a set of authorities that the nodes are known to have replaced.
Release 0.4.0 recorded no replacement, so `install` also refuses files that exceed the nodes' by an authority that Pavane has created: only
`add-authority` adds those. An operator's own authority that 0.4.0 removed is indistinguishable from a new one, and adding it is what `install` is for.

**Siblings**, all files that were saved without a complete validation:

| Mistake | Fix |
|---|---|
| `install` accepted a `node.pem` without `serverAuth`, and locked everyone out | The validation runs a handshake in memory, as a node and as a client |
| With an own authority's `ca.key`, `init` wrote a `node.pem` with the wrong issuer | It keeps the file, and refuses a host that clients would verify |
| A command on an original machine removed an added machine's host | The command adds all hosts first, and a node refuses to lose its own |
| `node.pem` grew beyond a handshake message | More than 64,000 bytes of hosts are refused |
| An action was refused after its first step had reached the nodes | All steps are verified before the first is sent |

**Tests.** `certificates` in `crates/metastore-cli/tests/cluster`, and the unit tests of `tls/`.

**Cost.** One more file and one more request to each node. An outdated directory needs a copy of `tls/`.
