#!/usr/bin/env python3
"""Runs one agent for each machine as a process, with TLS, and times the control plane's operations.

The steps run under verified load, and each is printed with the slowest commit that began in it.
`operations` restarts all nodes and renews all certificates, each with a command that is killed and repeated. It then
replaces a machine, kills one, lets it return, and pauses a zone.
`resizing` goes to 7 groups and to 2, and removes a gateway. `balancing` puts all load on the hashes of one group.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections import Counter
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


class Fleet:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.operator_directory = directory / "operator"
        self.agents: dict[int, subprocess.Popen[bytes]] = {}
        # The name of each step, and its first and last Unix time.
        self.steps: list[tuple[str, float, float]] = []

    @contextlib.contextmanager
    def time_step(self, name: str) -> Iterator[None]:
        start_time = time.time()
        yield
        self.steps.append((name, start_time, time.time()))
        print(f"{name}: {time.time() - start_time:.1f} s", flush=True)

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

    def kill_and_repeat(self, *words: str) -> None:
        """Kills the command once it has printed a line of progress, and runs it again."""
        with subprocess.Popen(self.create_command(*words), stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            process.stdout.readline()
            process.kill()
        self.run_command(*words)

    def query_shards(self) -> list[dict[str, Any]]:
        command = [self.arguments.metastore, "shards", "--json"]
        output = subprocess.check_output([*command, "--data-dir", self.operator_directory])
        return [json.loads(line) for line in output.splitlines()]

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
        lines += ["[parameters]", *arguments.parameter]
        for index in indices:
            lines += [
                "[[machine]]",
                f"name = 'm{index}'",
                f"host = '{arguments.network}.{1 + index // 250}.{1 + index % 250}'",
            ]
            lines += ["first_port = 7000", f"domain = 'zone-{index % arguments.zones}'"]
        path = self.directory / "topology.toml"
        path.write_text("\n".join(lines))
        command = self.create_command(
            "apply", "--topology", str(path), "--executables", arguments.executables
        )
        command += ["--timeout", str(TIMEOUT_SECONDS)]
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


@contextlib.contextmanager
def offer_load(fleet: Fleet, workload: str) -> Iterator[None]:
    """Runs the load generator for `--duration`, and prints its results for each step."""
    arguments = fleet.arguments
    start_time = int(time.time()) + arguments.preload_seconds
    command = [arguments.metastore, "bench", "--json", "--read-back", "--workload", workload]
    command += ["--data-dir", fleet.operator_directory, "--key-count", str(arguments.key_count)]
    command += ["--rate", str(arguments.rate), "--duration", str(arguments.duration)]
    command += ["--start-at", str(start_time)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        try:
            time.sleep(arguments.preload_seconds)
            fleet.steps.clear()
            with fleet.time_step("no operation"):
                time.sleep(10)
            if generator.poll() is not None:
                raise RuntimeError("the load generator has ended; raise --preload-seconds")
            yield
            report = json.loads(generator.communicate()[0])
        finally:
            generator.kill()
    for name, first_time, last_time in fleet.steps:
        rows = report["timeline"][int(first_time - start_time) : int(last_time - start_time) + 1]
        max_ms = max((row["commit_latency"]["max_ms"] or 0 for row in rows), default=0)
        note = "" if last_time < start_time + arguments.duration else ", but the load ended earlier"
        print(f"slowest commit in '{name[:24]}': {max_ms:.0f} ms{note}")
    fields = ["commits_per_second", "commit_p99_ms", "failed_commit_count", "violation_count"]
    print({field: report[field] for field in [*fields, "unverified_count", "expired_lease_count"]})


def measure_dead_machine(fleet: Fleet) -> int:
    """Returns the index of the machine, which has run the controller's leader."""
    nodes = fleet.query_status()["controller"]["nodes"]
    name = next(node["machine"] for node in nodes if node["is_leader"])
    index = int(name[1:])

    def is_replaced() -> bool:
        status = fleet.query_status()
        nodes = status["nodes"] + status["controller"]["nodes"]
        return all(node["machine"] != name and node["state"] == "serving" for node in nodes)

    node_count = list(fleet.map_machines().values()).count(name)
    with fleet.time_step(
        f"heal the dead machine of the controller's leader, with {node_count} nodes"
    ):
        fleet.signal_machine(index, signal.SIGKILL)
        wait_until(is_replaced)
    with fleet.time_step("let it return and delete its data"):
        fleet.start_agent(index)
        wait_until(lambda: not any((fleet.directory / name / "nodes").iterdir()))
        wait_until(fleet.is_healthy)
    return index


def measure_paused_zone(fleet: Fleet, zone: list[int]) -> None:
    def count_dead_machines() -> int:
        states = (fleet.query_status()["controller"]["machines"]).values()
        return list(states).count("dead")

    machines = fleet.map_machines()
    with fleet.time_step(
        f"pause a zone of {len(zone)} machines until they are dead, and 15 s more"
    ):
        for index in zone:
            fleet.signal_machine(index, signal.SIGSTOP)
        wait_until(lambda: count_dead_machines() == len(zone))
        time.sleep(15)
    with fleet.time_step("resume it"):
        for index in zone:
            fleet.signal_machine(index, signal.SIGCONT)
        wait_until(fleet.is_healthy)
    moved_names = [
        name for name, machine in fleet.map_machines().items() if machines[name] != machine
    ]
    print(f"nodes that the pause has moved: {len(moved_names)}")


def measure_operations(fleet: Fleet) -> None:
    arguments = fleet.arguments
    cpu_seconds = fleet.read_agent_cpu_seconds()
    time.sleep(5)
    print(f"idle agents: {(fleet.read_agent_cpu_seconds() - cpu_seconds) / 5:.2f} cores in all")
    with offer_load(fleet, arguments.workload):
        with fleet.time_step("restart, killed and repeated"):
            fleet.kill_and_repeat("restart")
        with fleet.time_step("certificates renew, killed and repeated"):
            fleet.kill_and_repeat("certificates", "renew")
        indices = range(1, arguments.machines + 1)
        with fleet.time_step("replace a machine"):
            fleet.apply_topology(indices)
        zone_index = (measure_dead_machine(fleet) + 1) % arguments.zones
        measure_paused_zone(
            fleet, [index for index in indices if index % arguments.zones == zone_index]
        )


def measure_resizing(fleet: Fleet) -> None:
    arguments = fleet.arguments

    def has_settled() -> bool:
        shards = fleet.query_shards()
        hash_counts: Counter[int] = Counter()
        for shard in shards:
            hash_counts[shard["group"]] += int(shard["last"], 16) - int(shard["first"], 16)
        return (
            not any(shard["running_move"] for shard in shards)
            and len(hash_counts) == arguments.groups
            and min(hash_counts.values()) * arguments.groups > 0.7 * 2**64
        )

    with offer_load(fleet, arguments.workload):
        for group_count in [7, 2]:
            with fleet.time_step(f"from {arguments.groups} groups to {group_count}"):
                arguments.groups = group_count
                fleet.apply_topology(range(arguments.machines))
                wait_until(has_settled)
        with fleet.time_step("remove a gateway"):
            arguments.gateways -= 1
            fleet.apply_topology(range(arguments.machines))
        with fleet.time_step("retire the empty groups"):
            node_count = 2 * arguments.replicas
            wait_until(
                lambda: sum(name.startswith("shard") for name in fleet.map_machines()) == node_count
            )
        with fleet.time_step("restart"):
            fleet.run_command("restart")


def measure_balancing(fleet: Fleet) -> None:
    arguments = fleet.arguments
    lines = [f"base = '{arguments.workload}'"]
    for name in ["conditional", "unconditional"]:
        lines += [
            f"[distributions.{name}]",
            "hot_shard_fraction = 1.0",
            "ranking_interval_seconds = 3600",
        ]
    workload_path = fleet.directory / "workload.toml"
    workload_path.write_text("\n".join(lines))
    with offer_load(fleet, str(workload_path)), fleet.time_step("balance"):
        start_time, last_epochs = time.monotonic(), None
        while (elapsed_seconds := time.monotonic() - start_time) < arguments.duration - 20:
            shards = fleet.query_shards()
            epochs = [shard["epoch"] for shard in shards]
            if epochs != last_epochs and all(shard["load"] for shard in shards):
                rates = [0] * arguments.groups
                for shard in shards:
                    rates[shard["group"]] += shard["load"]["operations_per_second"]
                print(
                    f"after {elapsed_seconds + 10:.0f} s: {len(shards)} shards, operations/s by group {rates}"
                )
                last_epochs = epochs
            time.sleep(1)


EXPERIMENTS = {
    "operations": measure_operations,
    "resizing": measure_resizing,
    "balancing": measure_balancing,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("experiment", choices=EXPERIMENTS)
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
    parser.add_argument("--network", default="127.107", help="the first half of all addresses")
    parser.add_argument(
        "--parameter", action="append", default=[], help="a line of the table `parameters`"
    )
    counts = {
        "machines": 12,
        "zones": 4,
        "groups": 8,
        "replicas": 3,
        "gateways": 4,
        "storage-nodes": 12,
    }
    load = {"rate": 2000, "duration": 400, "key-count": 100_000, "preload-seconds": 20}
    for name, default in (counts | load).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        os.environ["PAVANE_AUTHORITY_DIR"] = f"{directory}/authorities"
        fleet = Fleet(arguments, Path(directory))
        try:
            with fleet.time_step(f"create a cluster on {arguments.machines} machines"):
                fleet.apply_topology(range(arguments.machines))
            EXPERIMENTS[arguments.experiment](fleet)
        finally:
            fleet.stop_agents()


if __name__ == "__main__":
    main()
