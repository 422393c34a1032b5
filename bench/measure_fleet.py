#!/usr/bin/env python3
"""Runs one agent for each machine as a process, with TLS, and times the control plane's operations.

`operations` creates the cluster, replaces a machine, restarts all nodes, and stops and starts them.
`healing` offers verified load, kills a machine, lets it return, and then pauses a zone.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
TIMEOUT_SECONDS = 600


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.5)


@contextlib.contextmanager
def time_step(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_time:.1f} s", flush=True)


class Fleet:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.operator_directory = directory / "operator"
        self.agents: dict[int, subprocess.Popen[bytes]] = {}

    def create_command(self, *words: str) -> list[str]:
        return [
            self.arguments.pavane,
            "cluster",
            *words,
            "--data-dir",
            str(self.operator_directory),
        ]

    def run_command(self, *words: str) -> None:
        subprocess.run(self.create_command(*words), check=True, stdout=subprocess.DEVNULL)

    def query_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(
            subprocess.check_output(self.create_command("status", "--json"))
        )
        return status

    def map_machines(self) -> dict[str, str]:
        status = self.query_status()
        return {
            node["name"]: node["machine"]
            for node in status["nodes"] + status["controller"]["nodes"]
        }

    def is_healthy(self) -> bool:
        return (
            subprocess.run(
                self.create_command("status", "--check"), stdout=subprocess.DEVNULL
            ).returncode
            == 0
        )

    def start_agent(self, index: int) -> None:
        token_path = self.operator_directory / f"tokens/m{index}.token"
        wait_until(token_path.exists)
        command = [
            self.arguments.pavane,
            "agent",
            "--data-dir",
            self.directory / f"m{index}",
            "--token",
            token_path,
        ]
        with open(self.directory / f"m{index}.log", "ab") as log:
            self.agents[index] = subprocess.Popen(command, stderr=log)

    def apply_topology(self, indices: range) -> None:
        """Applies a topology with the machines of `indices`, and starts the agents that it adds."""
        arguments = self.arguments
        lines = ["tls = true", f"replacement_delay = '{arguments.replacement_delay}'"]
        for kind, count in [("shard", arguments.groups), ("sequencer", 1)]:
            lines += [
                "[[group]]",
                f"kind = '{kind}'",
                f"count = {count}",
                f"replicas = {arguments.replicas}",
            ]
        for kind, count in [("gateway", arguments.gateways), ("storage", arguments.storage_nodes)]:
            lines += ["[[group]]", f"kind = '{kind}'", f"count = {count}"]
        for index in indices:
            lines += [
                "[[machine]]",
                f"name = 'm{index}'",
                f"host = '127.107.{1 + index // 250}.{1 + index % 250}'",
            ]
            lines += ["first_port = 7000", f"domain = 'zone-{index % arguments.zones}'"]
        path = self.directory / "topology.toml"
        path.write_text("\n".join(lines))
        command = self.create_command(
            "apply", "--topology", str(path), "--executables", arguments.executables
        )
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            for index in indices:
                if index not in self.agents:
                    self.start_agent(index)
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command)

    def signal_machine(self, index: int, number: int) -> None:
        """Signals the agent of machine `index`, and the processes that it has started."""
        if self.agents[index].poll() is None:
            paths = Path(f"/proc/{self.agents[index].pid}/task").glob("*/children")
            pids = [int(word) for path in paths for word in path.read_text().split()]
            for pid in [self.agents[index].pid, *pids]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def read_agent_cpu_seconds(self) -> float:
        rows = [
            Path(f"/proc/{agent.pid}/stat").read_text().split() for agent in self.agents.values()
        ]
        return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")

    def stop_agents(self) -> None:
        for index, agent in self.agents.items():
            self.signal_machine(index, signal.SIGCONT)
            agent.terminate()
        for agent in self.agents.values():
            agent.wait()
        for path in self.operator_directory.glob("**/cluster.json"):
            for proof_path in Path("/dev/shm").glob(
                f"pavane-{json.loads(path.read_text())['cluster_id']}-*"
            ):
                proof_path.unlink()


def measure_operations(fleet: Fleet) -> None:
    cpu_seconds = fleet.read_agent_cpu_seconds()
    time.sleep(10)
    print(f"idle agents: {(fleet.read_agent_cpu_seconds() - cpu_seconds) / 10:.2f} cores in all")
    with time_step("status"):
        fleet.run_command("status", "--check")
    with time_step("replace a machine"):
        fleet.apply_topology(range(1, fleet.arguments.machines + 1))
    for command in ["restart", "down", "up"]:
        with time_step(command):
            fleet.run_command(command)


def measure_healing(fleet: Fleet) -> None:
    arguments = fleet.arguments
    command = [
        arguments.metastore,
        "bench",
        "--json",
        "--read-back",
        "--data-dir",
        fleet.operator_directory,
    ]
    command += ["--workload", arguments.workload, "--key-count", "100000"]
    command += ["--rate", str(arguments.rate), "--duration", str(arguments.duration)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        time.sleep(30)
        index = next(
            int(node["machine"][1:])
            for node in fleet.query_status()["controller"]["nodes"]
            if node["is_leader"]
        )

        def is_replaced() -> bool:
            status = fleet.query_status()
            nodes = status["nodes"] + status["controller"]["nodes"]
            return all(
                node["machine"] != f"m{index}" and node["state"] == "serving" for node in nodes
            )

        node_count = list(fleet.map_machines().values()).count(f"m{index}")
        with time_step(
            f"replace the dead machine of the controller's leader, with {node_count} nodes"
        ):
            fleet.signal_machine(index, signal.SIGKILL)
            wait_until(is_replaced)
        machines = fleet.map_machines()
        with time_step("let it return and delete its data"):
            fleet.start_agent(index)
            wait_until(
                lambda: not any((fleet.directory / f"m{index}/nodes").iterdir())
                and fleet.is_healthy()
            )

        zone = range((index + 1) % arguments.zones, arguments.machines, arguments.zones)
        with time_step(
            f"pause a zone of {len(zone)} machines until they count as dead, and 15 s more"
        ):
            for other in zone:
                fleet.signal_machine(other, signal.SIGSTOP)
            wait_until(
                lambda: list(fleet.query_status()["controller"]["machines"].values()).count("dead")
                == len(zone)
            )
            time.sleep(15)
        for other in zone:
            fleet.signal_machine(other, signal.SIGCONT)
        wait_until(fleet.is_healthy)
        print(
            "further moves:",
            sum(machines[name] != machine for name, machine in fleet.map_machines().items()),
        )
        print("the load has covered all steps:", generator.poll() is None, flush=True)
        report = json.loads(generator.communicate()[0])
    fields = [
        "commits_per_second",
        "commit_p99_ms",
        "commit_max_ms",
        "failed_commit_count",
        "violation_count",
    ]
    print({field: report[field] for field in [*fields, "unverified_count", "expired_lease_count"]})


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("experiment", choices=["operations", "healing"])
    parser.add_argument("--pavane", default=str(ROOT / "target/release/pavane"))
    parser.add_argument("--metastore", default=str(ROOT / "target/release/metastore"))
    parser.add_argument("--executables", default=str(ROOT / "target/pavane/metastore/bin"))
    parser.add_argument(
        "--workload", default=str(ROOT / "protocols/metastore/workloads/reference.toml")
    )
    parser.add_argument(
        "--directory", default=str(ROOT / "target"), help="the parent of the data directories"
    )
    parser.add_argument("--replacement-delay", default="2m")
    counts = {
        "machines": 12,
        "zones": 4,
        "groups": 8,
        "replicas": 3,
        "gateways": 4,
        "storage-nodes": 12,
    }
    for name, default in (counts | {"rate": 2000, "duration": 330}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        os.environ["PAVANE_AUTHORITY_DIR"] = f"{directory}/authorities"
        fleet = Fleet(arguments, Path(directory))
        try:
            with time_step(f"create a cluster on {arguments.machines} machines"):
                fleet.apply_topology(range(arguments.machines))
            (measure_operations if arguments.experiment == "operations" else measure_healing)(fleet)
        finally:
            fleet.stop_agents()


if __name__ == "__main__":
    main()
