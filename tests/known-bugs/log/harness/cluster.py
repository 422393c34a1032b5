"""Runs the metadata store's unchanged programs as separate processes, with one data directory for each machine."""

import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PAVANE = Path("target/release/pavane").resolve()
EXECUTABLE_DIRECTORY = Path("target/pavane/metastore/bin").resolve()
HARNESS_DIRECTORY = Path(__file__).resolve().parent


class HarnessError(Exception):
    """A precondition of the experiment does not hold."""


def send_request(address, path, body=None, timeout_s=2.0):
    """Returns the HTTP status and the decoded body. Status 0 is a transport error or a timeout."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.request(
            "GET" if body is None else "POST", path, None if body is None else json.dumps(body)
        )
        response = connection.getresponse()
        content = response.read()
        return response.status, json.loads(content) if content[:1] in b"{[n" else content.decode()
    except (OSError, http.client.HTTPException, ValueError) as error:
        return 0, str(error)
    finally:
        connection.close()


def wait_until(predicate, timeout_s, interval_s=0.05):
    """Returns the first true result of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_s)
    return None


def require(value, message):
    if not value:
        raise HarnessError(message)
    return value


class Cluster:
    """Machine `mN` hosts one replica of each group, and machine `g` hosts the gateways."""

    def __init__(
        self,
        shard_count=1,
        replica_count=3,
        gateway_count=1,
        topology_suffix="",
        parent_directory=None,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="pavane-log-", dir=parent_directory))
        self.processes, self.environments, self.request_id = {}, {}, 0
        subnet = f"127.12.{random.randrange(1, 255)}"
        first_port = random.randrange(7000, 9900)
        self.machines = [f"m{index}" for index in range(replica_count)]
        self.hosts = {
            name: f"{subnet}.{10 + index}" for index, name in enumerate(self.machines + ["g"])
        }
        topology = ""
        for name, host in self.hosts.items():
            kinds = ["gateway"] if name == "g" else ["shard", "sequencer"]
            topology += f'[[machine]]\nname = "{name}"\nhost = "{host}"\nfirst_port = {first_port}\nkinds = {json.dumps(kinds)}\n'
        topology += (
            f'[[group]]\nkind = "shard"\ncount = {shard_count}\nreplicas = {replica_count}\n'
        )
        topology += f'[[group]]\nkind = "sequencer"\nreplicas = {replica_count}\n'
        topology += f'[[group]]\nkind = "gateway"\ncount = {gateway_count}\n{topology_suffix}\n'
        (self.root / "topology.toml").write_text(topology)
        result = self.run_pavane(
            "init", "--executables", EXECUTABLE_DIRECTORY, "--topology", self.root / "topology.toml"
        )
        require(result.returncode == 0, f"`pavane cluster init` failed: {result.stderr}")
        shutil.rmtree(self.root / "g/bin")
        self.nodes = {
            node["name"]: node
            for node in json.loads((self.root / "g/cluster.json").read_text())["nodes"]
        }
        for machine in self.machines:
            (self.root / machine).mkdir()
            shutil.copy(self.root / "g/cluster.json", self.root / machine)
        self.groups = {}
        for name, node in self.nodes.items():
            if node.get("group"):
                self.groups.setdefault(node["group"], []).append(name)
        self.gateways = [
            node["address"] for node in self.nodes.values() if node["kind"] == "gateway"
        ]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes(list(self.processes))
        shutil.rmtree(self.root, ignore_errors=True)

    def run_pavane(self, *arguments, machine="g"):
        command = [PAVANE, "cluster", *arguments, "--data-dir", self.root / machine]
        return subprocess.run(command, capture_output=True, text=True)

    def get_node_directory(self, name):
        return self.root / self.nodes[name]["machine"] / "nodes" / name

    def read_log_file(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def list_machine_nodes(self, machine):
        return [name for name, node in self.nodes.items() if node["machine"] == machine]

    def start_nodes(self, names):
        for name in names:
            node = self.nodes[name]
            command = [
                EXECUTABLE_DIRECTORY / node["kind"],
                "--data-dir",
                self.root / node["machine"],
                "--node",
                name,
            ]
            with open(self.root / f"{name}.log", "ab") as log_file:
                environment = {**os.environ, **self.environments.get(name, {})}
                self.processes[name] = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    env=environment,
                )

    def signal_nodes(self, names, signal_number):
        for name in names:
            if name in self.processes:
                self.processes[name].send_signal(signal_number)

    def kill_nodes(self, names, signal_number=signal.SIGKILL):
        self.signal_nodes(names, signal_number)
        return [self.processes.pop(name).wait() for name in names if name in self.processes]

    def get_status(self, name, timeout_s=1.0):
        status, body = send_request(self.nodes[name]["address"], "/status", timeout_s=timeout_s)
        return body if status == 200 else {}

    def get_gauge(self, name, gauge):
        return self.get_status(name).get("gauges", {}).get(gauge)

    def find_leader(self, group):
        statuses = {
            name: self.get_status(name, 0.3)
            for name in self.groups[group]
            if name in self.processes
        }
        leaders = [
            (status["term"], name) for name, status in statuses.items() if status.get("is_leader")
        ]
        return max(leaders)[1] if leaders else None

    def is_serving(self):
        return all(self.get_status(name).get("is_serving") for name in self.processes)

    def start_cluster(self):
        self.start_nodes(list(self.nodes))
        require(
            wait_until(self.is_serving, 60), "the cluster does not serve 60 s after its first start"
        )

    def commit_writes(self, writes, timeout_s=5.0):
        """Returns the response if the commit was acknowledged, and otherwise None."""
        self.request_id += 1
        body = {
            "client_id": "harness",
            "request_id": self.request_id,
            "writes": [{"key": key, "value": value} for key, value in writes.items()],
        }
        status, self.last_response = send_request(self.gateways[0], "/v1/commit", body, timeout_s)
        return self.last_response if status == 200 else None

    def describe_nodes(self, names=None):
        lines = []
        for name in names or self.nodes:
            status = self.get_status(name)
            indices = [
                status.get("gauges", {}).get(f"log_{gauge}_index")
                for gauge in ("first", "last", "commit")
            ]
            exit_code = self.processes[name].poll() if name in self.processes else "stopped"
            lines.append(
                f"  {name}: exit_code={exit_code} is_leader={status.get('is_leader')} is_voting={status.get('is_voting')} "
                f"first/last/commit={indices} problem={status.get('problem')!r}"
            )
        return "\n".join(lines)


def create_random_value(byte_count):
    return random.randbytes(byte_count // 2).hex()


def compile_shim(source_path, output_directory):
    output_path = Path(output_directory) / (Path(source_path).stem + ".so")
    result = subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-o", output_path, source_path, "-ldl"],
        capture_output=True,
        text=True,
    )
    require(result.returncode == 0, f"cannot compile {source_path}: {result.stderr}")
    return output_path


def run_main(run_experiment):
    """`run_experiment(has_trigger)` returns a description of the violation, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violation = run_experiment("--control" not in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "PASS")
    sys.exit(1 if violation else 0)
