"""Runs a store with TLS. Each machine has its own network namespace and data directory.

The script moves to private network, mount and PID namespaces, so its processes and mounts end with it. It needs root.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python")
from metastore_client import MetastoreClient

NEW_RELEASE = Path("target").resolve()
ROOT_VARIABLE = "OPERATOR_TEST_ROOT"


class HarnessError(Exception):
    """A step that is not under test has failed."""


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def wait_until(predicate, timeout_s, interval_s=0.2):
    """Returns the first true result of `predicate`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


class Cluster:
    """A host is a letter. The directory `admin` has no nodes, and its commands run in the script's namespace."""

    def __init__(
        self, shard_count=2, replica_count=3, gateway_count=3, storage_count=0, parameters=""
    ):
        self.root = Path(os.environ[ROOT_VARIABLE])
        self.shard_count, self.replica_count, self.parameters = (
            shard_count,
            replica_count,
            parameters,
        )
        self.gateway_count, self.storage_count = gateway_count, storage_count
        self.release = NEW_RELEASE
        self.is_verbose, self.created_hosts = True, set()
        run_shell(
            "mount -t tmpfs tmpfs /run/netns && ip link set lo up && ip link add bridge0 address 02:00:00:00:00:01 type bridge && "
            "ip address add 10.42.0.254/24 dev bridge0 && ip link set bridge0 up"
        )

    def get_address(self, host):
        return f"10.42.0.{ord(host) - ord('a') + 1}"

    def create_host(self, host):
        if host not in self.created_hosts:
            self.created_hosts.add(host)
            run_shell(
                f"ip netns add host-{host} && ip link add link-{host} type veth peer name eth0 netns host-{host} && "
                f"ip link set link-{host} master bridge0 up && ip -n host-{host} link set lo up && "
                f"ip -n host-{host} link set eth0 up && ip -n host-{host} address add {self.get_address(host)}/24 dev eth0"
            )

    def set_link(self, host, is_up):
        run_shell(f"ip link set link-{host} {'master bridge0' if is_up else 'nomaster'}")

    def write_topology(self, machines, overrides=None):
        """`overrides` maps a machine's name to keys of its `[[machine]]` table, in which `host` is a letter."""
        text = f'[[group]]\nkind = "shard"\ncount = {self.shard_count}\nreplicas = {self.replica_count}\n'
        text += f'[[group]]\nkind = "sequencer"\nreplicas = {self.replica_count}\n'
        text += f'[[group]]\nkind = "gateway"\ncount = {self.gateway_count}\n'
        if self.storage_count:
            text += f'[[group]]\nkind = "storage"\ncount = {self.storage_count}\n'
        for machine in machines:
            table = {"name": machine, "host": machine} | (overrides or {}).get(machine, {})
            self.create_host(table["host"])
            table["host"] = self.get_address(table["host"])
            text += "[[machine]]\n" + "".join(
                f"{key} = {json.dumps(value)}\n" for key, value in table.items()
            )
        path = self.root / "topology.toml"
        path.write_text(f"{text}[parameters]\n{self.parameters}\n")
        return path

    def create_command(self, host, *arguments):
        prefix = []
        if host != "admin":
            self.create_host(host)
            prefix = ["nsenter", f"--net=/run/netns/host-{host}"]
        return [
            *prefix,
            str(self.release / "release/pavane"),
            "cluster",
            *map(str, arguments),
            "--data-dir",
            str(self.root / host),
        ]

    def run_command(self, host, *arguments, check=True, is_quiet=False):
        result = subprocess.run(
            self.create_command(host, *arguments),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=200,
        )
        if self.is_verbose and not is_quiet:
            text = f"[{host}] pavane cluster {' '.join(map(str, arguments))} -> exit {result.returncode}"
            text += "".join(
                f"\n      {line}" for line in result.stdout.splitlines() if result.returncode
            )
            print(text.replace(f"{self.root}/", ""), flush=True)
        if check and result.returncode != 0:
            raise HarnessError(
                f"`{arguments[0]}` on {host} exited with {result.returncode}: {result.stdout}"
            )
        return result

    def run_on_each(self, hosts, *arguments, **options):
        return [
            self.run_command(
                host, *(str(argument).replace("HOST", host) for argument in arguments), **options
            )
            for host in hosts
        ]

    def run_init(self, host, topology_path, *arguments, **options):
        return self.run_command(
            host,
            "init",
            "--topology",
            topology_path,
            "--executables",
            self.release / "pavane/metastore/bin",
            *arguments,
            **options,
        )

    def copy_files(self, source, destination, names=("cluster.json", "bin", "tls")):
        """Copies as `rsync -a` does. With `names` of `["."]`, it copies the whole directory."""
        (self.root / destination).mkdir(mode=0o700, exist_ok=True)
        for name in names:
            subprocess.run(
                [
                    "cp",
                    "-al" if name == "bin" else "-a",
                    "--remove-destination",
                    f"{self.root / source}/{name}",
                    self.root / destination,
                ],
                stderr=subprocess.DEVNULL,
            )

    def attach_disk(self, host, name, layout):
        """Gives the node called `name` a file system of its own, as a `mount` point or behind a `link`."""
        path = self.root / host / "nodes" / name
        if layout == "plain" or os.path.lexists(path):
            return
        disk_path = (
            path if layout == "mount" else self.root / f"disk-{host}-{name}-{time.time_ns()}"
        )
        path.parent.mkdir(parents=True, exist_ok=True)
        run_shell(
            f"mkdir {disk_path} && mount -t tmpfs tmpfs {disk_path} && mkdir {disk_path}/lost+found"
        )
        if layout == "link":
            path.symlink_to(disk_path)

    def clear_node_directory(self, host, name):
        run_shell(f"find {self.root / host}/nodes/{name}/ -mindepth 1 ! -name lost+found -delete")

    def remove_directory(self, host):
        for path in (self.root / host).glob("nodes/*"):
            if os.path.ismount(path.resolve()):
                run_shell(f"umount -l {path.resolve()}")
        shutil.rmtree(self.root / host, ignore_errors=True)

    def start_cluster(self, hosts, topology_path=None, layout="plain"):
        self.run_init("admin", topology_path or self.write_topology(hosts), is_quiet=True)
        for host in hosts:
            self.copy_files("admin", host)
            for node in self.list_nodes(host, host):
                self.attach_disk(host, node["name"], layout)
            self.run_command(host, "up", is_quiet=True)
        self.wait_for_service("admin")

    def wait_for_service(self, host, timeout_s=40, check=True):
        return (
            self.run_command(
                host, "status", "--wait", "--timeout", timeout_s, is_quiet=check, check=check
            ).returncode
            == 0
        )

    def get_status(self, host):
        return json.loads(self.run_command(host, "status", "--json", is_quiet=True).stdout)

    def list_nodes(self, host, machine=None):
        """Lists the nodes of `machine`, or all nodes, according to the cluster.json of `host`."""
        nodes = json.loads((self.root / host / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if machine in (None, node["machine"])]

    def create_backup(self, hosts, name="backup"):
        self.run_on_each(hosts, "pause")
        self.run_on_each(hosts, "backup", self.root / f"{name}-HOST")
        self.run_on_each(hosts, "resume")

    def open_client(self, host, timeout_s=15):
        return MetastoreClient.open_directory(self.root / host, timeout_s)

    def run_metastore(self, host, *arguments):
        command = [
            self.release / "release/metastore",
            "--data-dir",
            self.root / host,
            *map(str, arguments),
        ]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def list_pids(self, host):
        pids = []
        for entry in Path("/proc").iterdir():
            try:
                if entry.name.isdigit() and os.readlink(entry / "cwd") == str(self.root / host):
                    pids.append(int(entry.name))
            except OSError:
                pass
        return pids

    def kill_nodes(self, host):
        for pid in self.list_pids(host):
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        wait_until(lambda: not self.list_pids(host), 10, 0.02)
        time.sleep(0.1)


def run_test(test_function, **cluster_options):
    """`test_function(cluster, is_control)` returns whether the bug occurred, and a description."""
    if ROOT_VARIABLE not in os.environ:
        os.makedirs("/run/netns", exist_ok=True)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        with tempfile.TemporaryDirectory(prefix="recovery-") as root:
            # The shell is the first process of the PID namespace, and reaps the nodes.
            command = [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--mount-proc",
                "--kill-child",
                "sh",
                "-c",
                '"$@"; exit $?',
                "sh",
                sys.executable,
                *sys.argv,
            ]
            exit_code = subprocess.run(command, env=os.environ | {ROOT_VARIABLE: root}).returncode
        sys.exit(exit_code)
    try:
        has_bug, description = test_function(
            Cluster(**cluster_options), "--control" in sys.argv[1:]
        )
        exit_code, result = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {description}"
    except Exception as error:
        traceback.print_tb(error.__traceback__)
        exit_code, result = 2, f"HARNESS ERROR: {type(error).__name__} {error}"
    if exit_code and (log_directory := os.environ.get("LOG_DIRECTORY")):
        run_shell(
            f"mkdir -p {log_directory} && cd ${ROOT_VARIABLE} && cp --parents */logs/* */cluster.json {log_directory}"
        )
    print(result, flush=True)
    os._exit(exit_code)
