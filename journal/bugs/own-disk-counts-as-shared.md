# A replica's own disk counted as shared

**Found by** a model that wrote none of the code, repeating the reproductions of earlier bugs.

**How it showed.** Each replica of a host had its own disk. With 80 of 312 MiB in use, the group refused puts as `full`. With one disk 1 MiB larger, it did not.

**Cause.** The replicas that share a file system divide its free space. They compared sizes and not devices, because the subvolumes of one file system have different devices. Equal disks are the usual case.

**Fix.** Two devices are separate if both have ext4, XFS or tmpfs, which have no subvolumes.

**Test.** `disks_of_equal_size_are_not_shared_as_root` in `file_systems.rs`.

**Cost.** One more `stat` for each replica of the host, at a start.

**Open.** Equal disks with other file systems still count as shared. So does a replica whose directory is missing when this one starts, until a restart; its test is expected to fail.
Measuring the parent of a missing directory was rejected: a container sees only its own directory, so replicas on one volume would each count on all of its space, and exit when it fills.
