#!/usr/bin/env python3
"""Fill a metastore cluster on several machines with keys, then fail a machine and restart all.

Run it like `measure_machines.py`, whose arguments it takes too. A load process needs 32 bytes for
each key that it verifies, so the keys form sets with distinct prefixes, and each load uses one set.
The first load, on a store with only `--baseline-key-count` keys, is the baseline.
"""

import argparse
import contextlib
import json
import os
import shutil
import socket
import string
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import measure_machines
from measure_machines import STORE, Machine, format_report

TIMEOUT_SECONDS = 1200
UP_ATTEMPT_COUNT = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set-count", type=int, default=10)
    parser.add_argument("--set-key-count", type=int, default=100_000_000)
    parser.add_argument("--baseline-key-count", type=int, default=10_000_000)
    parser.add_argument("--failed-machine", required=True, help="one that has only shards")
    options, sys.argv[1:] = parser.parse_known_args()
    return argparse.Namespace(**vars(options), **vars(measure_machines.parse_arguments()))


class Measurement:
    def __init__(self, machine: Machine) -> None:
        self.machine, self.arguments = machine, machine.arguments
        self.duration = self.arguments.duration
        self.log_endpoint = machine.start_cluster()
        shutil.copytree(STORE / "workloads", machine.directory / "workloads")

    def print_result(self, text: str) -> None:
        if self.machine.is_coordinator:
            print(text, flush=True)

    def select_keys(self, prefix: str, key_count: int, is_measured: bool) -> None:
        path = self.machine.directory / "workloads/set.toml"
        settings = "" if is_measured else "settle_seconds = 0\n"
        text = path.with_name("small-items.toml").read_text()
        keys = f'prefix = "{prefix}"\ncount = {key_count}'
        path.write_text(settings + text.replace('prefix = ""', keys))
        self.arguments.workload = path
        self.arguments.duration = self.duration if is_measured else 1

    def run_load(self, name: str, rate: int, has_keys: bool) -> None:
        if report := self.machine.measure_rate(rate, self.log_endpoint, has_keys):
            self.print_result(
                f"{name}: preload={report['preload_seconds']:.0f}s max={report['commit_max_ms']}"
                f" {format_report(report)}"
            )

    def list_own_nodes(self) -> list[str]:
        nodes = json.loads((self.machine.data_directory / "cluster.json").read_text())["nodes"]
        return [node["name"] for node in nodes if node["machine"] == self.arguments.machine]

    def print_memory(self) -> None:
        resident_mib = 0
        for name in self.list_own_nodes():
            if name.startswith("shard-"):
                pid = (self.machine.data_directory / f"pids/{name}.pid").read_text().split()[0]
                resident_mib += int(Path(f"/proc/{pid}/statm").read_text().split()[1]) >> 8
        sizes = self.machine.exchange.gather_values(resident_mib).values()
        self.print_result(f"shards: {sum(sizes)} MiB, at most {max(sizes)} on one machine")

    def start_nodes(self) -> None:
        """Run `up`, which fails without a change if a node of any machine answers too late."""
        words = ["up", "--machine", self.arguments.machine, f"--timeout={TIMEOUT_SECONDS}"]
        for _ in range(UP_ATTEMPT_COUNT - 1):
            with contextlib.suppress(subprocess.CalledProcessError):
                self.machine.run_cluster_command(*words)
                return
        self.machine.run_cluster_command(*words)

    def restart_nodes(self, name: str, is_killed: bool) -> None:
        """Kill this machine's nodes if it `is_killed`, and time the start of all that are down."""
        if is_killed:
            self.machine.run_cluster_command("kill", *self.list_own_nodes())
        self.machine.exchange.gather_values()
        start_time = time.monotonic()
        if is_killed or self.arguments.machine == self.arguments.failed_machine:
            self.start_nodes()
        self.machine.exchange.gather_values()
        self.print_result(f"{name}: all nodes serve after {time.monotonic() - start_time:.1f}s")

    def run_steps(self) -> None:
        arguments, rate = self.arguments, self.arguments.rates[0]
        self.select_keys("0", arguments.baseline_key_count, is_measured=True)
        self.run_load("baseline", rate, has_keys=False)
        prefixes = string.ascii_lowercase[: arguments.set_count]
        for prefix in prefixes:
            is_last = prefix == prefixes[-1]
            self.select_keys(prefix, arguments.set_key_count, is_measured=is_last)
            self.run_load(f"set {prefix}", rate if is_last else 1000, has_keys=False)
        self.print_memory()

        if arguments.machine == arguments.failed_machine:
            self.machine.run_cluster_command("kill", *self.list_own_nodes())
        self.run_load(f"without {arguments.failed_machine}", rate, has_keys=True)
        self.restart_nodes(f"return of {arguments.failed_machine}", is_killed=False)
        self.restart_nodes("restart of the cluster", is_killed=True)
        # `--reuse-keys` verifies the value of each key, here those of the oldest set.
        self.select_keys(prefixes[0], arguments.set_key_count, is_measured=True)
        self.run_load("after the restart", rate, has_keys=True)


def main() -> None:
    arguments = parse_arguments()
    os.umask(0o077)
    socket.setdefaulttimeout(TIMEOUT_SECONDS)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        os.environ.update(PAVANE_AUTHORITY_DIR=f"{directory}/authority", XDG_STATE_HOME=directory)
        machine = Machine(arguments, Path(directory))
        try:
            Measurement(machine).run_steps()
        finally:
            machine.run_cluster_command("down")
            if arguments.log_directory:
                shutil.copytree(machine.data_directory / "logs", arguments.log_directory)


if __name__ == "__main__":
    main()
