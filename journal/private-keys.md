# Where the private keys are

**Problem.** `tls/` held the authority's key, one node key and one client key. It was copied to every machine and into every backup,
`renew` sent all of it to every node, and the certificates expired in the year 4096.

| Location of the authority's key | Result |
|---|---|
| `tls/ca.key`, left out by a copy command | Every existing script that copies `tls/` leaks it |
| Beside `tls/` | The earlier manual's `rsync -a cluster` leaks it, as does a snapshot |
| The user's data directory, named by a hash of the public key | Chosen. A leak is silent, while a loss is reported and `add-authority` repairs it. It costs a writable home or one variable |

| Which nodes share a certificate | Result |
|---|---|
| Those of one `[[machine]]` | Several machines may run from one directory, and would overwrite each other's files |
| An id file, or the inode of the directory | A copy duplicates the first, and the second is a guess |
| Each directory creates its next keys under its lock, and nodes report the public ones | Chosen. Equal keys mean one directory, and no private key is sent |

**Consequences.**

- With one shared certificate, a node that accepted its own accepted all. Now one node could remove the authority of a machine that had missed
  the renewal, so every node checks an update before any installs it.
- Keeping the key away means little if a machine can install an authority of its own. A machine's certificate has a marker name, and nodes refuse changes from it.
- A copy of the operator's `tls/` cannot be told from one directory that runs all machines. It still works, with a shared certificate, until `renew`.
- Expiry is a new way to stop a cluster, and nothing renews by itself. So the default is two years instead of 90 days, with a metric and a line in `status`.
  rustls ignores the expiry of a trust anchor and OpenSSL does not, so no certificate may outlive its authority.
- rustls has no accessor for the expiry, but its error for an expired certificate has it. That saves an X.509 parser in every node.
