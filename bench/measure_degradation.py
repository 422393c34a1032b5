#!/usr/bin/env python3
"""Measure the store beside stalling machines and under overload, and print one line for each case.

The machines are loopback addresses of this one, and the data is in /dev/shm. Each case has a new cluster.

  stall:KIND   One machine with a leader of KIND (shard, sequencer), or with a gateway, is paused periodically.
  stall:third  A third of the machines of each kind is.
  overload     One client offers multiples of the saturated rate, with a timeout of 1 s.
  flood        A light client runs alone, and then beside one that offers three times the saturated rate.

The programs are those that the README's command builds in this checkout, or in $PAVANE_CHECKOUT.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import measure_cluster as cluster

MACHINE_COUNTS = {"shard": 6, "sequencer": 3, "gateway": 3}
GROUPS = """
[parameters]
shards_per_group = 16
log_retention = "5s"
[[group]]
kind = "shard"
count = 4
replicas = 5
witnesses = 2
[[group]]
kind = "sequencer"
replicas = 3
[[group]]
kind = "gateway"
count = 3
"""
WORKLOAD = """
format_version = 1
seed = 1
rate = 1000
duration_seconds = 1
clients = {{ count = 2000, connection_count = 48, request_timeout_ms = {timeout_ms} }}
keys = {{ count = 100000, prefix = "{prefix}/" }}
values = {{ min_bytes = 256, max_bytes = 256 }}
distributions.keys = {{ zipf_exponent = 0.6 }}
operations = [
    {{ name = "put", kind = "put", weight = 1, distribution = "keys" }},
    {{ name = "read", kind = "read", weight = 3, distribution = "keys" }},
]
"""
HEALTHY_SECONDS, SETTLE_SECONDS, STALLED_SECONDS = 5, 2, 6
OVERLOAD_FACTORS, OVERLOAD_SECONDS = (1.5, 3, 10), 5
LIGHT_FRACTION = 0.05
# Several instances can run at once.
SUBNET = f"127.21.{os.getpid() % 256}"
CORES = sorted(os.sched_getaffinity(0))

Report = dict[str, Any]


@contextlib.contextmanager
def start_cluster() -> Iterator[Path]:
    kinds = [kind for kind, count in MACHINE_COUNTS.items() for _ in range(count)]
    machines = "".join(
        f'[[machine]]\nname = "m{index}"\nhost = "{SUBNET}.{index + 1}"\nkinds = ["{kind}"]\n'
        for index, kind in enumerate(kinds)
    )
    with tempfile.TemporaryDirectory(prefix="cluster-", dir="/dev/shm") as name:
        directory, topology = Path(name) / "data", Path(name) / "topology.toml"
        topology.write_text("tls = false" + GROUPS + machines)
        arguments = ["--executables", str(cluster.ROOT / "target/pavane/metastore/bin")]
        cluster.run_pavane(
            "cluster", "init", *arguments, "--topology", topology, "--data-dir", directory
        )
        machine_arguments = [("--machine", f"m{index}") for index in range(len(kinds))]
        try:
            for machine in machine_arguments:
                cluster.run_pavane("cluster", "up", *machine, "--data-dir", directory)
            cluster.run_pavane("cluster", "status", "--wait", "--data-dir", directory)
            for prefix in ("heavy", "light"):
                wait_for_report(start_load(directory, prefix, 1000, 1, reuses_keys=False))
            yield directory
        finally:
            cluster.run_pavane("cluster", "down", "--data-dir", directory)


def start_load(
    directory: Path,
    prefix: str,
    rate: float,
    seconds: float,
    timeout_ms: int = 10_000,
    start_time: int = 0,
    reuses_keys: bool = True,
) -> subprocess.Popen[str]:
    workload = directory.parent / f"{prefix}.toml"
    workload.write_text(WORKLOAD.format(prefix=prefix, timeout_ms=timeout_ms))
    command = [str(cluster.PROGRAMS / "metastore"), "bench", "--json", "--without-leases"]
    command += [
        f"--data-dir={directory}",
        f"--workload={workload}",
        f"--rate={rate:.0f}",
        f"--duration={seconds}",
    ]
    command += ["--reuse-keys"] * reuses_keys + [f"--start-at={start_time}"] * (start_time > 0)
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def wait_for_report(process: subprocess.Popen[str]) -> Report:
    report: Report = json.loads(process.communicate()[0])
    if report["violation_count"]:
        raise RuntimeError(f"{report['violation_count']} answers are wrong")
    return report


def list_seconds(report: Report, first_second: int) -> list[Report]:
    return list(report["timeline"][first_second : int(report["duration_seconds"])])


def format_p99(seconds: list[Report]) -> str:
    """Format the median and the maximum of the seconds' p99."""
    values = [second["commit_latency"]["p99_ms"] or float("inf") for second in seconds]
    return f"{statistics.median(values):.1f}/{max(values):.0f}"


def stall_processes(pids: list[int], options: argparse.Namespace, stop: threading.Event) -> None:
    while not stop.wait(random.uniform(0.5, 1.5) * (options.period_ms - options.pause_ms) / 1000):
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(options.pause_ms / 1000 * (signal_number == signal.SIGSTOP))


def count_transfers(directory: Path) -> int:
    return sum(
        path.read_text().count("transferring leadership") for path in directory.glob("logs/*.log")
    )


def select_machines(nodes: list[Report], kind: str) -> list[str]:
    """Those with a leader come first."""
    ordered = sorted(
        (node for node in nodes if node["kind"] == kind), key=lambda node: not node["is_leader"]
    )
    return list(dict.fromkeys(node["machine"] for node in ordered))


def measure_stall(directory: Path, target: str, options: argparse.Namespace) -> str:
    nodes = cluster.list_nodes(directory)
    counts = (
        {kind: count // 3 for kind, count in MACHINE_COUNTS.items()}
        if target == "third"
        else {target: 1}
    )
    machines = [
        name for kind, count in counts.items() for name in select_machines(nodes, kind)[:count]
    ]
    start_time, stop = int(time.time()) + 2, threading.Event()
    seconds = HEALTHY_SECONDS + SETTLE_SECONDS + STALLED_SECONDS
    load = start_load(directory, "heavy", options.rate, seconds, start_time=start_time)
    time.sleep(start_time + HEALTHY_SECONDS - time.time())
    healthy_count = count_transfers(directory)
    pid_lists = [[node["pid"] for node in nodes if node["machine"] == name] for name in machines]
    threads = [
        threading.Thread(target=stall_processes, args=(pids, options, stop)) for pids in pid_lists
    ]
    for thread in threads:
        thread.start()
    try:
        time.sleep(SETTLE_SECONDS + STALLED_SECONDS - 0.5)
        status = json.loads(
            cluster.run_pavane("cluster", "status", "--json", "--wait", "--data-dir", directory)
        )
        report = wait_for_report(load)
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    named_machines = {line.split()[1] for line in status.get("slow_machines", [])}
    return (
        f"p99={format_p99(list_seconds(report, 1)[: HEALTHY_SECONDS - 1])}"
        f" stalled={format_p99(list_seconds(report, HEALTHY_SECONDS + SETTLE_SECONDS))}"
        f" failed={report['failed_commit_count']}"
        f" transfers={healthy_count}+{count_transfers(directory) - healthy_count}"
        f" named={len(named_machines & set(machines))}/{len(machines)}+{len(named_machines - set(machines))}"
    )


def list_goodputs(report: Report, first_second: int) -> list[int]:
    return [second["commits"]["success_count"] for second in list_seconds(report, first_second)]


def measure_capacity(directory: Path, options: argparse.Namespace) -> float:
    """Confine the nodes to a few cores, so that the generator can exceed their capacity, and return that."""
    cores = CORES[-options.server_cores :]
    os.sched_setaffinity(0, CORES[: -options.server_cores])
    for node in cluster.list_nodes(directory):
        for thread_id in os.listdir(f"/proc/{node['pid']}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cores)
    rate = float(options.rate)
    while True:
        report = wait_for_report(start_load(directory, "heavy", rate, 3))
        if (goodput := statistics.median(list_goodputs(report, 0))) < 0.85 * rate:
            time.sleep(4)
            return goodput
        rate *= 1.6


def measure_overload(directory: Path, options: argparse.Namespace) -> str:
    capacity = measure_capacity(directory, options)
    text = f"capacity={capacity:.0f}"
    for factor in OVERLOAD_FACTORS:
        report = wait_for_report(
            start_load(directory, "heavy", capacity * factor, OVERLOAD_SECONDS, 1000)
        )
        percents = [100 * count / capacity for count in list_goodputs(report, 1)]
        text += f" x{factor}={min(percents):.0f}-{max(percents):.0f}%"
        time.sleep(4)
    return text


def measure_flood(directory: Path, options: argparse.Namespace) -> str:
    capacity = measure_capacity(directory, options)
    start_time, flood_seconds = int(time.time()) + 3, SETTLE_SECONDS + STALLED_SECONDS
    light = start_load(
        directory,
        "light",
        capacity * LIGHT_FRACTION,
        HEALTHY_SECONDS + flood_seconds,
        start_time=start_time,
    )
    flood = start_load(
        directory, "heavy", 3 * capacity, flood_seconds, 1000, start_time + HEALTHY_SECONDS
    )
    report, flood_report = wait_for_report(light), wait_for_report(flood)
    return (
        f"p99={format_p99(list_seconds(report, 1)[: HEALTHY_SECONDS - 1])}"
        f" flooded={format_p99(list_seconds(report, HEALTHY_SECONDS + SETTLE_SECONDS))}"
        f" failed={report['failed_commit_count']}"
        f" flood={100 * statistics.median(list_goodputs(flood_report, SETTLE_SECONDS)) / capacity:.0f}%"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--rate", type=int, default=60_000, help="commits a second beside stalls")
    parser.add_argument("--pause-ms", type=float, default=25)
    parser.add_argument("--period-ms", type=float, default=100)
    parser.add_argument("--server-cores", type=int, default=2, help="under overload")
    options = parser.parse_args()
    for case in options.cases:
        os.sched_setaffinity(0, CORES)
        with start_cluster() as directory:
            if case.startswith("stall:"):
                result = measure_stall(directory, case.removeprefix("stall:"), options)
            else:
                result = {"overload": measure_overload, "flood": measure_flood}[case](
                    directory, options
                )
        print(case, result, flush=True)


if __name__ == "__main__":
    main()
