"""Extends the `backup` harness with spare machines, TLS and the addresses 127.20.0.0/16."""

import json
import mmap
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
FINDS_DIRECTORY = Path(__file__).resolve().parent.parent.parent
sys.path.insert(0, str(FINDS_DIRECTORY / "backup" / "harness"))
import store_cluster
from store_cluster import CURRENT_RELEASE, REQUEST_IDS, HarnessError, wait_until

METASTORE = Path("target/release/metastore").absolute()


class Cluster(store_cluster.Cluster):
    """Each machine has its own data directory if `is_split`. `spare_machines` start without nodes."""

    def __init__(
        self,
        is_split=True,
        shard_count=1,
        replica_count=3,
        spare_machines="",
        parameters="",
        has_tls=False,
        release=CURRENT_RELEASE,
        groups=None,
        settings="",
    ):
        self.release, self.is_split, self.has_tls = release, is_split, has_tls
        self.parameters, self.settings = parameters, settings
        self.root = Path(tempfile.mkdtemp(prefix="pavane-operator-")).resolve()
        self.machines, self.spare_machines = list("abc"[:replica_count]), list(spare_machines)
        self.subnet = f"127.20.{random.randrange(1, 255)}"
        self.first_port = random.randrange(10000, 30000, 50)
        self.hosts = {
            machine: f"{self.subnet}.{index + 1}" for index, machine in enumerate("abcdef")
        }
        self.groups = groups or (
            f'[[group]]\nkind = "shard"\ncount = {shard_count}\nreplicas = {replica_count}\n'
            f'[[group]]\nkind = "sequencer"\ncount = 1\nreplicas = {replica_count}\n'
            f'[[group]]\nkind = "gateway"\ncount = {replica_count}\n'
        )
        self.topology_path = self.root / "topology.toml"
        self.directories = {
            machine: self.root / (machine if is_split else "data") for machine in "abcdef"
        }
        self.nodes = []

    def write_topology(self):
        machines = "".join(
            f'[[machine]]\nname = "{machine}"\nhost = "{self.hosts[machine]}"\nfirst_port = {self.first_port}\n'
            for machine in self.machines
        )
        self.topology_path.write_text(
            f"tls = {json.dumps(self.has_tls)}\n{self.settings}\n[parameters]\n{self.parameters}\n{machines}{self.groups}"
        )

    def install_topology(self, *arguments, machine="a", check=True):
        self.write_topology()
        return self.run_command(
            "init",
            "--topology",
            self.topology_path,
            "--executables",
            self.release.executables,
            *arguments,
            machine=machine,
            check=check,
        )

    def install(self):
        self.install_topology()
        if self.spare_machines:
            self.machines += self.spare_machines
            self.install_topology()
        for machine in self.list_directory_machines()[1:]:
            shutil.copytree(self.directories["a"], self.directories[machine])
        self.load_nodes()

    def create(self):
        self.install()
        self.start_all()

    def load_nodes(self, machine="a"):
        self.nodes = json.loads((self.directories[machine] / "cluster.json").read_text())["nodes"]

    def start_all(self, *arguments, timeout_seconds=40, check=True):
        for machine in sorted({node["machine"] for node in self.nodes}):
            self.start_machine(machine, *arguments, check=check)
        is_serving = self.wait_for_service(timeout_seconds)
        if check and not is_serving:
            raise HarnessError(f"the cluster does not serve: {self.get_status().get('problems')}")
        return is_serving

    def list_replica_names(self, machine=None):
        return [name for name in self.list_node_names(machine) if not name.startswith("gateway")]

    def get_pid(self, name):
        path = self.directories[self.get_node(name)["machine"]] / "pids" / f"{name}.pid"
        return int(path.read_text().split()[0])

    def read_node_log(self, name):
        return (
            self.directories[self.get_node(name)["machine"]] / "logs" / f"{name}.log"
        ).read_text(errors="replace")

    def acquire_lease(self, name, holder, machine="a"):
        return self.require_response(
            "acquire_lease",
            {
                "client_id": "test",
                "request_id": next(REQUEST_IDS),
                "name": name,
                "holder": holder,
                "ttl_ms": 600_000,
            },
            machine,
        )


class FaultShim:
    """Controls the LD_PRELOAD library of the `log` harness in the processes that start inside `with`."""

    FIELDS = [
        "sync_delay_us",
        "read_delay_us",
        "is_sync_blocked",
        "write_errno",
        "sync_errno",
        "operations_until_kill",
        "clock_offset_s",
        "read_count",
    ]

    def __init__(self, directory, source_path=FINDS_DIRECTORY / "log" / "harness" / "disk_shim.c"):
        library_path, control_path = directory / "shim.so", directory / "shim.control"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O1", "-o", library_path, source_path, "-ldl"], check=True
        )
        control_path.write_bytes(bytes(4096))
        with open(control_path, "r+b") as control_file:
            self.control = mmap.mmap(control_file.fileno(), 4096)
        self.environment = {
            "LD_PRELOAD": str(library_path),
            "FAULT_CONTROL_FILE": str(control_path),
        }

    def __enter__(self):
        os.environ.update(self.environment)

    def __exit__(self, *_):
        for name in self.environment:
            del os.environ[name]

    def set_field(self, field, value):
        struct.pack_into("q", self.control, 8 * self.FIELDS.index(field), value)

    def get_field(self, field):
        return struct.unpack_from("q", self.control, 8 * self.FIELDS.index(field))[0]


class LoopDisk:
    """An ext4 file system on a loop device. A copy of its image is the disk after a power loss."""

    def __init__(self, directory, size_bytes):
        self.image_path, self.mount_path = directory / "disk.img", directory / "disk"
        with self.image_path.open("wb") as image:
            image.truncate(size_bytes)
        self.mount_path.mkdir()
        subprocess.run(["mkfs.ext4", "-q", self.image_path], check=True)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image_path, self.mount_path], check=True)

    def unmount(self):
        if os.path.ismount(self.mount_path):
            if not wait_until(
                lambda: subprocess.run(["umount", self.mount_path], capture_output=True).returncode
                == 0,
                20,
            ):
                raise HarnessError(f"cannot unmount {self.mount_path}")

    def save_image(self, path):
        subprocess.run(["cp", "--sparse=always", self.image_path, path], check=True)

    def lose_power(self):
        crashed_path = self.image_path.with_name("crashed.img")
        self.save_image(crashed_path)
        self.unmount()
        crashed_path.replace(self.image_path)
        self.mount()
