# `rollback` installed 0.6.0 beside replicas that this release had started

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The first of three machines was upgraded, stopped and rolled back. The command succeeded, and each replica exited with `stored record has format version 6`.

**Cause.** It compared releases only for nodes that had served. A replica writes records from its start on, and cannot serve without its peers.

**Fix.** A node's `placement` file has the wire version of its last start. `rollback` refuses an earlier release once a durable node has the current one. A node that refuses its data in its recovery records nothing, so that way back remains. A replicated role that refuses it later has none.

**A gap in that fix,** found by a model that wrote none of the code, sweeping kills over the first start after an upgrade. A start writes its progress record in the recovery, and `placement` only once it listens. If its port was in use, `rollback` succeeded, and 0.6.0 reported lost data on intact logs.
`rollback` now also reads the version of the progress record. Writing `placement` before the recovery would have closed the way back from a node that refuses its data.

**Test.** `rollback_installs_no_earlier_release_once_a_replica_has_opened_its_data` in `builds.rs`.

**Cost.** An optional field.
