"""Controls disk_shim.c in the replicas of a cluster."""

import mmap
import struct

from cluster import HARNESS_DIRECTORY, compile_shim

FIELDS = [
    "sync_delay_us",
    "read_delay_us",
    "is_sync_blocked",
    "write_errno",
    "sync_errno",
    "operations_until_kill",
    "clock_offset_s",
    "read_count",
    "bad_inode",
    "bad_offset",
]


class DiskFaults:
    def __init__(self, cluster):
        shim_path = compile_shim(HARNESS_DIRECTORY / "disk_shim.c", cluster.root)
        self.controls = {}
        for name in cluster.nodes:
            path = cluster.root / f"{name}.control"
            path.write_bytes(bytes(4096))
            with open(path, "r+b") as control_file:
                self.controls[name] = mmap.mmap(control_file.fileno(), 4096)
            cluster.environments[name] = {"LD_PRELOAD": str(shim_path), "FAULT_CONTROL_FILE": str(path)}

    def set_fault(self, names, field, value):
        for name in names:
            struct.pack_into("q", self.controls[name], 8 * FIELDS.index(field), value)

    def get_value(self, name, field):
        return struct.unpack_from("q", self.controls[name], 8 * FIELDS.index(field))[0]

    def clear_faults(self, names):
        for field in FIELDS:
            self.set_fault(names, field, 0)
