#!/usr/bin/env python3
"""Kill leaders of a loaded metastore cluster on this machine, and report the worst latencies.

The leaders of the sequencer and of a shard are killed alternately, and each is started again.
A rolling restart of one gateway, the sequencer and one group of shards follows. The first period
has no fault, and shows the worst latency of the healthy cluster. Run `cargo build --release` first.
"""

import argparse
import json
import shlex
import tempfile
from pathlib import Path
from typing import Any

from measure_cluster import PACKAGE, ROOT, STORE, measure_rate, run_pavane

# The time from one kill to the next, and from a kill to the start of that node.
PERIOD_SECONDS = 6
DOWNTIME_SECONDS = 2
TIMELINE_INTERVAL_MS = 100


def list_faults(kill_count: int, restart_seconds: int) -> tuple[list[str], int]:
    """Return the fault schedule, and the duration of the load in seconds."""
    faults, seconds = [f"{PERIOD_SECONDS}:mark"], 2 * PERIOD_SECONDS
    for index in range(kill_count):
        for group in ("sequencer-0", f"shard-{index}"):
            faults += [f"{seconds}:kill:leader:{group}", f"{seconds + DOWNTIME_SECONDS}:start:*"]
            seconds += PERIOD_SECONDS
    if restart_seconds:
        for pattern in ("gateway-0", "sequencer-*"):
            faults.append(f"{seconds}:restart:{pattern}")
            seconds += PERIOD_SECONDS
        faults.append(f"{seconds}:restart:shard-0-*")
    return faults, seconds + restart_seconds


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
    parser.add_argument("--kill-count", type=int, default=3, help="for each kind of group")
    parser.add_argument("--restart-seconds", type=int, default=60, help="0 omits the restarts")
    parser.add_argument("--directory", type=Path, default=ROOT / "target", help="on a real disk")
    parser.add_argument("--executables", type=Path, help="the output of `pavane build`")
    parser.add_argument("--bench-arguments", default="", help="passed to `metastore bench`")
    parser.add_argument("--output", type=Path, help="write the report, with its timeline, as JSON")
    options = parser.parse_args()

    faults, duration = list_faults(options.kill_count, options.restart_seconds)
    arguments = [f"--workload={options.workload.resolve()}", f"--rate={options.rate}"]
    arguments += [f"--duration={duration}", f"--timeline-interval={TIMELINE_INTERVAL_MS}"]
    arguments += [f"--fault={fault}" for fault in faults] + shlex.split(options.bench_arguments)
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=options.directory) as name:
        try:
            source = ["--executables", options.executables] if options.executables else PACKAGE
            topology = ["--topology", options.topology.resolve(), "--data-dir", name]
            run_pavane("cluster", "up", *source, *topology)
            report = measure_rate(Path(name), arguments, duration)
        finally:
            run_pavane("cluster", "down", "--data-dir", name)
    if options.output:
        options.output.write_text(json.dumps(report))
    print_report(report)


if __name__ == "__main__":
    main()
