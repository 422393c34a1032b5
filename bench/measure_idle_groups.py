#!/usr/bin/env python3
"""Starts a store with many groups of three on this machine, and prints its start time and its idle cost."""

import argparse
import json
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

TOPOLOGY = """
group = [
    {{ kind = "shard", count = {group_count}, replicas = 3 }},
    {{ kind = "sequencer", replicas = 3 }},
    {{ kind = "gateway", count = {gateway_count} }},
]
"""


def read_cpu_seconds(process: Path) -> float:
    return sum(int(path.read_text().split()[0]) for path in process.glob("task/*/schedstat")) / 1e9


def read_private_mib(process: Path) -> float:
    fields = dict(line.split(":") for line in (process / "status").read_text().splitlines())
    return int(fields["RssAnon"].split()[0]) / 1024


def print_idle_cost(data_directory: Path, duration_s: float) -> None:
    processes = defaultdict(list)
    for node in json.loads((data_directory / "cluster.json").read_text())["nodes"]:
        pid = (data_directory / "pids" / f"{node['name']}.pid").read_text().split()[0]
        processes[node["kind"]].append(Path("/proc", pid))
    starts = {
        path: (time.monotonic(), read_cpu_seconds(path))
        for paths in processes.values()
        for path in paths
    }
    time.sleep(duration_s)
    for kind, paths in processes.items():
        cores = sum(
            (read_cpu_seconds(path) - starts[path][1]) / (time.monotonic() - starts[path][0])
            for path in paths
        )
        private_mib = sum(map(read_private_mib, paths)) / len(paths)
        file_count = sum(len(list((path / "fd").iterdir())) for path in paths) / len(paths)
        print(
            f"{len(paths)} {kind}: {cores:.2f} cores; each {private_mib:.1f} MiB, {file_count:.0f} open files"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--group-count", type=int, default=1024)
    parser.add_argument("--gateway-count", type=int, default=2)
    parser.add_argument(
        "--duration", type=float, default=10, help="seconds before and of the measurement"
    )
    parser.add_argument("--pavane", default="target/release/pavane")
    parser.add_argument("--executables", default="target/pavane/metastore/bin")
    parser.add_argument("--directory", help="the parent of the data directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        data_directory, topology_path = Path(directory, "data"), Path(directory, "topology.toml")
        topology_path.write_text(TOPOLOGY.format(**vars(options)))

        def run_command(*arguments: str | Path) -> None:
            start_s = time.monotonic()
            subprocess.run(
                [options.pavane, "cluster", *arguments, "--data-dir", data_directory], check=True
            )
            print(f"`{arguments[0]}` took {time.monotonic() - start_s:.1f} s", flush=True)

        try:
            run_command(
                "up",
                "--executables",
                options.executables,
                "--topology",
                topology_path,
                "--timeout",
                "150",
            )
            time.sleep(options.duration)
            print_idle_cost(data_directory, options.duration)
        finally:
            run_command("down")


if __name__ == "__main__":
    main()
