#!/usr/bin/env python3
"""Disturb a loaded metastore cluster on this machine, and report the worst latency of each event.

The first period has no fault, and shows the worst latency of the healthy cluster. The leaders of
the sequencer and of a shard are then killed alternately, and each is started again. A paused leader
stands for a dead machine, whose connections stay open. A shard's move, a backup, and rolling
restarts of one gateway, the sequencer and one group follow. Run `cargo build --release` first.
"""

import argparse
import json
import re
import shlex
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from measure_cluster import PACKAGE, PROGRAMS, ROOT, STORE, list_nodes, measure_rate, run_pavane
from measure_restart import fetch_text, wait_until

# The time from one fault to the next, and from a kill to the start of that node.
PERIOD_SECONDS = 6
DOWNTIME_SECONDS = 2
TIMELINE_INTERVAL_MS = 100


@dataclass
class Schedule:
    """The faults for `metastore bench`, and the commands that run beside it, by second."""

    faults: list[str] = field(default_factory=list)
    commands: dict[int, list[str | Path]] = field(default_factory=dict)
    end_seconds: int = PERIOD_SECONDS

    def add_fault(self, fault: str, seconds: int = PERIOD_SECONDS, undo: str = "") -> None:
        self.faults.append(f"{self.end_seconds}:{fault}")
        if undo:
            self.faults.append(f"{self.end_seconds + DOWNTIME_SECONDS}:{undo}:*")
        self.end_seconds += seconds

    def add_command(self, command: list[str | Path], seconds: int) -> None:
        self.commands[self.end_seconds] = command
        self.add_fault("mark", seconds)


def create_schedule(options: argparse.Namespace, directory: Path) -> Schedule:
    schedule = Schedule()
    schedule.add_fault("mark")
    for action, undo, count in (
        ("kill", "start", options.kill_count),
        ("pause", "resume", options.pause_count),
    ):
        for index in range(count):
            for group in (
                "sequencer-0",
                f"shard-{index + options.kill_count * (action != 'kill')}",
            ):
                schedule.add_fault(f"{action}:leader:{group}", undo=undo)
    if options.move_seconds:
        move: list[str | Path] = [PROGRAMS / "metastore", "move-shard", "63", "6"]
        schedule.add_command([*move, "--timeout=600"], options.move_seconds)
    if options.backup_seconds:
        backup = [
            PROGRAMS / "pavane",
            "cluster",
            "backup",
            options.backup_directory / directory.name,
        ]
        schedule.add_command(backup, options.backup_seconds)
    if options.restart_seconds:
        schedule.add_fault("restart:gateway-0")
        schedule.add_fault("restart:sequencer-*")
        schedule.add_fault("restart:shard-5-*", options.restart_seconds)
    return schedule


def run_commands(schedule: Schedule, directory: Path) -> None:
    """Run each command at its second of the load, which begins with the first read."""
    gateway = next(node for node in list_nodes(directory) if node["kind"] == "gateway")
    pattern = r'^pavane_requests_total\{procedure="read",outcome="ok"\} [1-9]'
    wait_until(lambda: bool(re.search(pattern, fetch_text(gateway, "metrics"), re.M)))
    start_time = time.monotonic()
    for second, command in schedule.commands.items():
        time.sleep(max(0, start_time + second - time.monotonic()))
        begin_seconds = time.monotonic() - start_time
        process = subprocess.run([*command, f"--data-dir={directory}"], stdout=subprocess.DEVNULL)
        print(
            f"{begin_seconds:.1f} to {time.monotonic() - start_time:.1f} s:"
            f" {command[1]} {command[2]}, exit code {process.returncode}"
        )


def print_report(report: dict[str, Any]) -> None:
    for fault in report["faults"]:
        print(
            f"{fault['at_seconds']:.1f} s: {fault['action']} {','.join(fault['nodes'][:1])}"
            f" worst={fault['max_commit_latency_ms']:.0f}ms failed={fault['failed_commit_count']}"
        )
    print(
        f"commits/s={report['commits_per_second']:.0f} p99={report['commit_p99_ms']}"
        f" failed={report['failed_commit_count']} violations={report['violation_count']}"
        f" stolen={report['cores']['stolen']} longest_sync={report['probe']['max_ms']:.0f}ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, default=STORE / "topologies/fleet-packed.toml")
    parser.add_argument("--workload", type=Path, default=STORE / "workloads/reference.toml")
    parser.add_argument("--rate", type=int, default=200_000, help="commits/s")
    parser.add_argument("--kill-count", type=int, default=2, help="for each kind of group")
    parser.add_argument("--pause-count", type=int, default=1, help="for each kind of group")
    parser.add_argument("--move-seconds", type=int, default=20, help="0 omits the move")
    parser.add_argument("--backup-seconds", type=int, default=30, help="0 omits the backup")
    parser.add_argument("--restart-seconds", type=int, default=60, help="0 omits the restarts")
    parser.add_argument("--directory", type=Path, default=ROOT / "target", help="on a real disk")
    parser.add_argument("--backup-directory", type=Path, default="/dev/shm", help="another disk")
    parser.add_argument("--executables", type=Path, help="the output of `pavane build`")
    parser.add_argument("--bench-arguments", default="", help="passed to `metastore bench`")
    parser.add_argument("--output", type=Path, help="write the report, with its timeline, as JSON")
    options = parser.parse_args()

    with (
        tempfile.TemporaryDirectory(prefix="cluster-", dir=options.directory) as name,
        tempfile.TemporaryDirectory(dir=options.backup_directory) as backup_name,
    ):
        directory, options.backup_directory = Path(name), Path(backup_name)
        schedule = create_schedule(options, directory)
        arguments = [f"--workload={options.workload.resolve()}", f"--rate={options.rate}"]
        arguments += [f"--duration={schedule.end_seconds}"]
        arguments += [f"--timeline-interval={TIMELINE_INTERVAL_MS}"]
        arguments += [f"--fault={fault}" for fault in schedule.faults]
        arguments += shlex.split(options.bench_arguments)
        try:
            source = ["--executables", options.executables] if options.executables else PACKAGE
            topology = ["--topology", options.topology.resolve(), "--data-dir", name]
            run_pavane("cluster", "up", *source, *topology)
            thread = threading.Thread(target=run_commands, args=(schedule, directory), daemon=True)
            thread.start()
            report = measure_rate(directory, arguments, schedule.end_seconds)
            thread.join()
        finally:
            run_pavane("cluster", "down", "--data-dir", name)
    if options.output:
        options.output.write_text(json.dumps(report))
    print_report(report)


if __name__ == "__main__":
    main()
