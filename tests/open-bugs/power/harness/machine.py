"""Runs `pavane cluster` on loop-mounted images in private mount and network namespaces. It needs root."""

import contextlib
import ctypes
import fcntl
import http.client
import itertools
import json
import os
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

PAVANE = Path("target/release/pavane").resolve()
EXECUTABLES = Path("target/pavane/metastore/bin").resolve()
FS_IOC_SHUTDOWN, LOG_FLUSH, NO_LOG_FLUSH = 0x8004587D, 1, 2
CLONE_NEWNS, CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP_RUNNING = 0x20000, 0x40000000, 0x8914, 0x41
REQUEST_IDS = itertools.count(time.time_ns() // 1000)


class HarnessError(Exception):
    """A step failed that is not the subject of the test."""


def require(value, message):
    if not value:
        raise HarnessError(message)
    return value


def wait_until(predicate, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def create_topology(replica_count=3, uses_tls=False, suffix="", subnet="127.40.1", witness_count=0):
    replicas = (f"replicas = {replica_count}\n" if replica_count else "") + (f"witnesses = {witness_count}\n" if witness_count else "")
    text = f"tls = {str(uses_tls).lower()}\n"
    for index in range(max(replica_count, 1)):
        text += f'[[machine]]\nname = "{"abcde"[index]}"\nhost = "{subnet}.{index + 1}"\nfirst_port = 7000\n'
    return (
        text
        + f'[[group]]\nkind = "shard"\ncount = 1\n{replicas}[[group]]\nkind = "sequencer"\n{replicas}[[group]]\nkind = "gateway"\ncount = 1\n{suffix}'
    )


class Sandbox:
    """A tmpfs for the images, and this process's own /dev/shm, boot id and loopback interface."""

    def __enter__(self):
        require(ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) == 0, "unshare failed; run as root")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        with socket.socket() as handle:
            fcntl.ioctl(handle, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP_RUNNING))
        self.root, self.disks = Path(tempfile.mkdtemp(prefix="power-")).resolve(), []
        for path in (self.root, "/dev/shm"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", path], check=True)
        self.change_boot_id()
        subprocess.run(["mount", "--bind", self.root / "boot_id", "/proc/sys/kernel/random/boot_id"], check=True)
        os.environ.update(PAVANE_AUTHORITY_DIR=str(self.root / "authorities"), XDG_STATE_HOME=str(self.root / "state"))
        self.shim_path, self.report_path = self.root / "fault_shim.so", self.root / "fault_report"
        subprocess.run(
            ["cc", "-O1", "-shared", "-fPIC", "-o", self.shim_path, Path(__file__).with_name("fault_shim.c"), "-ldl"], check=True
        )
        return self

    def __exit__(self, *_):
        for disk in self.disks:
            disk.unmount_image()
        subprocess.run(["umount", "--lazy", self.root])
        self.root.rmdir()

    def change_boot_id(self):
        (self.root / "boot_id").write_text(f"{uuid.uuid4()}\n")

    def write_topology(self, text, name="topology"):
        (self.root / f"{name}.toml").write_text(text)
        return self.root / f"{name}.toml"

    def read_fault(self):
        """Returns the description of the calls at which a fault was injected."""
        return " | ".join(self.report_path.read_text().splitlines()) if self.report_path.exists() else ""


class Disk:
    """The file system of one simulated machine."""

    def __init__(self, sandbox, name="disk", file_system="ext4"):
        self.sandbox, self.file_system = sandbox, file_system
        self.path, self.image = sandbox.root / name, sandbox.root / f"{name}.img"
        self.path.mkdir()
        sandbox.disks.append(self)
        self.format_image()

    def format_image(self):
        self.unmount_image()
        with open(self.image, "wb") as file:
            file.truncate(1 << 30)
        subprocess.run([*f"mkfs.{self.file_system}".split(","), "-q", self.image], check=True, capture_output=True)
        self.mount_image()

    def mount_image(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def unmount_image(self):
        def try_unmount():
            self.kill_processes()
            return subprocess.run(["umount", self.path], capture_output=True).returncode == 0

        require(not self.path.is_mount() or wait_until(try_unmount, 20), f"cannot unmount {self.path}")

    def list_pids(self, node_name=""):
        """Lists the nodes that run from this disk."""
        pids, namespace = [], os.readlink("/proc/self/ns/net")
        for name in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{name}/ns/net") == namespace:
                    command_line = Path(f"/proc/{name}/cmdline").read_text()
                    if command_line.startswith(f"{self.path}/") and f"--node\0{node_name}" in command_line:
                        pids.append(int(name))
        return pids

    def kill_processes(self, node_name=""):
        while pids := self.list_pids(node_name):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.05)

    def cut_power(self, flags=NO_LOG_FLUSH, node_names=("",)):
        """Discards the unsynced changes, and simulates the reboot of the machine with `node_names`."""
        with contextlib.suppress(OSError):  # The shim may have shut it down.
            descriptor = os.open(self.path, os.O_RDONLY)
            try:
                require(os.fstat(descriptor).st_dev == self.device_id != self.sandbox.root.stat().st_dev, f"{self.path} is not the image")
                fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", flags))
            finally:
                os.close(descriptor)
        self.kill_processes()
        wait_until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, 20)
        for name in node_names:
            for path in Path("/dev/shm").glob(f"pavane-*{name}"):
                path.unlink()
        self.sandbox.change_boot_id()
        self.mount_image()

    @property
    def device_id(self):
        """The device number of the loop device that is mounted at `path`."""
        for line in Path("/proc/self/mountinfo").read_text().splitlines():
            fields = line.split()
            if fields[4] == str(self.path) and fields[-2].startswith("/dev/loop"):
                return self.path.stat().st_dev if self.file_system == "btrfs" else os.makedev(*map(int, fields[2].split(":")))
        raise HarnessError(f"no image is mounted at {self.path}")

    def create_fault(self, mode, call_number, command_substring, call_substring=""):
        """Returns the environment variables that inject one fault on this disk."""
        self.sandbox.report_path.unlink(missing_ok=True)
        return {
            "LD_PRELOAD": str(self.sandbox.shim_path),
            "FAULT_ROOT": str(self.path),
            "FAULT_MODE": mode,
            "FAULT_AT": str(call_number),
            "FAULT_MATCH": command_substring,
            "FAULT_CALL": call_substring,
            "FAULT_DEVICE": str(self.device_id),
            "FAULT_REPORT": str(self.sandbox.report_path),
        }


class DataDirectory:
    def __init__(self, disk, name="data"):
        self.disk, self.path, self.pavane = disk, disk.path / name, PAVANE

    def run_command(self, *arguments, check=True, fault=None):
        command = [str(self.pavane), "cluster", *map(str, arguments), "--data-dir", str(self.path)]
        result = subprocess.run(
            command,
            text=True,
            errors="replace",
            timeout=120,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**os.environ, **(fault or {})},
        )
        require(not check or result.returncode == 0, f"`{' '.join(command[1:-2])}` exited with {result.returncode}: {result.stdout}")
        return result

    def load_manifest(self):
        return json.loads((self.path / "cluster.json").read_text())

    def send_request(self, procedure, body, kind="gateway", timeout_s=3):
        """Returns the HTTP status and the JSON body. The status is 0 after a connection error or a timeout."""
        try:
            manifest = self.load_manifest()
            address = next(node["address"] for node in manifest["nodes"] if node["kind"] == kind)
            if manifest.get("tls"):
                context = ssl.create_default_context(cafile=self.path / "tls/ca.pem")
                context.load_cert_chain(self.path / "tls/client.pem", self.path / "tls/client.key")
                connection = http.client.HTTPSConnection(address, timeout=timeout_s, context=context)
            else:
                connection = http.client.HTTPConnection(address, timeout=timeout_s)
            with contextlib.closing(connection):
                connection.request("POST", f"/v1/{procedure}", json.dumps(body))
                response = connection.getresponse()
                return response.status, json.loads(response.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, repr(error)

    def require_response(self, procedure, body, kind="gateway", timeout_s=20):
        deadline = time.monotonic() + timeout_s
        while (result := self.send_request(procedure, body, kind))[0] != 200:
            require(time.monotonic() < deadline, f"`{procedure}` failed: {result}")
            time.sleep(0.1)
        return result[1]

    def commit_writes(self, writes):
        return self.require_response("commit", create_commit(writes))

    def scan_keys(self):
        values, request = {}, {"limit": 2048}
        while True:
            page = self.require_response("scan", request)
            values.update((item["key"], item["value"]) for item in page["items"])
            if not page["has_more"]:
                return values
            request["after"] = page["items"][-1]["key"]


def create_commit(writes):
    return {"client_id": "test", "request_id": next(REQUEST_IDS), "writes": [{"key": key, "value": value} for key, value in writes.items()]}


def run_test(find_bug):
    """`find_bug(sandbox, has_trigger)` returns a description of the bug, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Sandbox() as sandbox:
            description = find_bug(sandbox, "--control" not in sys.argv)
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {str(error).splitlines()[:1]}")
        sys.exit(2)
    print(f"BUG: {description}" if description else "PASS")
    sys.exit(1 if description else 0)
