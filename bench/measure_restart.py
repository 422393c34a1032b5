#!/usr/bin/env python3
"""Load a metastore cluster on this machine, kill every replica, and time the cold restart."""

import argparse
import re
import subprocess
import tempfile
import time
from pathlib import Path

import measure_cluster as cluster


def measure_restart(directory: Path) -> str:
    names = [node["name"] for node in cluster.list_nodes(directory) if node["group"]]
    cluster.run_pavane("cluster", "kill", "--data-dir", directory, *names)
    start_time = time.monotonic()
    cluster.run_pavane("cluster", "start", "--data-dir", directory, *names)
    started_seconds = time.monotonic() - start_time
    # A scan reads every shard.
    scan = [str(cluster.PROGRAMS / "metastore"), "scan", "--limit=1", "--timeout=120"]
    subprocess.run([*scan, f"--data-dir={directory}"], check=True, stdout=subprocess.DEVNULL)
    serving_seconds = time.monotonic() - start_time
    logs = ((directory / f"logs/{name}.log").read_text() for name in names)
    times_ms = sorted(int(re.findall(r"recovery_ms=(\d+)", log)[-1]) for log in logs)
    return (
        f"started={started_seconds:.1f}s serving={serving_seconds:.1f}s "
        f"median_recovery={times_ms[len(times_ms) // 2]}ms max_recovery={times_ms[-1]}ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", default=cluster.STORE / "topologies/fleet.toml")
    parser.add_argument("--workload", default=cluster.STORE / "workloads/reference.toml")
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--executables", help="the output of `pavane build`")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="cluster-", dir=cluster.ROOT / "target") as name:
        source = ["--executables", options.executables] if options.executables else cluster.PACKAGE
        topology = [f"--topology={Path(options.topology).resolve()}", f"--data-dir={name}"]
        load = [f"--workload={Path(options.workload).resolve()}", f"--duration={options.duration}"]
        try:
            cluster.run_pavane("cluster", "up", *source, *topology)
            report = cluster.measure_rate(Path(name), load, options.duration)
            print(cluster.format_report(report), flush=True)
            print(measure_restart(Path(name)))
        finally:
            cluster.run_pavane("cluster", "down", "--data-dir", name)


if __name__ == "__main__":
    main()
