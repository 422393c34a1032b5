#!/usr/bin/env python3
"""Load a metastore cluster on this machine, and time its recoveries.

Every replica is killed and started. Then, under load, a follower of the first group loses its
disk, and that group's leader is paused until it is deposed. Every answer is verified.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import measure_cluster as cluster

GROUP = "shard-0"
TIMEOUT_SECONDS = 900
Node = dict[str, Any]


def fetch_text(node: Node, path: str) -> str:
    url = f"http://{node['http_address']}/{path}"
    with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as response:
        return str(response.read().decode())


def fetch_status(node: Node) -> Node:
    return dict(json.loads(fetch_text(node, "status")))


def fetch_applied_index(node: Node) -> float:
    return float(re.findall(r"^pavane_applied_index (.+)", fetch_text(node, "metrics"), re.M)[0])


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.02)


def find_leader(replicas: list[Node]) -> Node:
    leaders: list[Node] = []

    def has_leader() -> bool:
        leaders.extend(node for node in replicas if fetch_status(node)["is_leader"])
        return bool(leaders)

    wait_until(has_leader)
    return leaders[0]


def wait_for_replica(node: Node, index: float) -> None:
    """Wait until `node` could lead: it votes, has applied `index`, and does not rebuild."""
    wait_until(lambda: fetch_applied_index(node) >= index and fetch_status(node)["is_serving"])


def describe_replicas(replicas: list[Node]) -> str:
    """Return the upper bound of the longest turn, and each replica's memory beyond its items."""
    longest_seconds, overheads = 0.0, []
    for node in replicas:
        pattern = r'^pavane_turn_seconds_bucket\{le="(.+)"\} (\d+)'
        buckets = re.findall(pattern, fetch_text(node, "metrics"), re.M)
        bounds = (float(bound) for bound, count in buckets if count == buckets[-1][1])
        longest_seconds = max(longest_seconds, min(bounds))
        status = fetch_status(node)
        page_count = int(Path(f"/proc/{status['pid']}/statm").read_text().split()[1])
        extra_bytes = page_count * cluster.PAGE_BYTES - status["gauges"]["item_bytes"]
        overheads.append(f"{extra_bytes / status['gauges']['keys']:.0f}")
    return f"longest_turn<={1000 * longest_seconds:.0f}ms bytes_per_key={','.join(overheads)}"


def measure_restart(directory: Path, replicas: list[Node]) -> str:
    names = [node["name"] for node in cluster.list_nodes(directory) if node["group"]]
    index = fetch_applied_index(find_leader(replicas))
    cluster.run_pavane("cluster", "kill", "--data-dir", directory, *names)
    start_time = time.monotonic()
    cluster.run_pavane("cluster", "start", "--data-dir", directory, *names)
    started_seconds = time.monotonic() - start_time
    # A scan reads every shard.
    scan = [cluster.PROGRAMS / "metastore", "scan", "--limit=1", f"--timeout={TIMEOUT_SECONDS}"]
    command = [*map(str, scan), f"--data-dir={directory}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    serving_seconds = time.monotonic() - start_time
    for node in replicas:
        wait_for_replica(node, index)
    return (
        f"started={started_seconds:.1f}s serving={serving_seconds:.1f}s "
        f"all_replicas={time.monotonic() - start_time:.1f}s"
    )


def measure_wiped_replica(directory: Path, replicas: list[Node]) -> str:
    leader = find_leader(replicas)
    follower = [node for node in replicas if node is not leader][-1]
    cluster.run_pavane("cluster", "kill", "--data-dir", directory, follower["name"])
    shutil.rmtree(follower["data_directory"])
    start_time = time.monotonic()
    cluster.run_pavane("cluster", "start", "--data-dir", directory, follower["name"])
    wait_for_replica(follower, fetch_applied_index(leader))
    return f"serving={time.monotonic() - start_time:.1f}s"


def measure_deposed_leader(_: Path, replicas: list[Node]) -> str:
    leader = find_leader(replicas)
    process_id = fetch_status(leader)["pid"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        index = fetch_applied_index(find_leader([node for node in replicas if node is not leader]))
    finally:
        os.kill(process_id, signal.SIGCONT)
    start_time = time.monotonic()
    wait_for_replica(leader, index)
    return f"serving={time.monotonic() - start_time:.2f}s"


def measure_under_load(directory: Path, replicas: list[Node], arguments: list[str]) -> None:
    def count_commits() -> float:
        pattern = r'^pavane_requests_total\{procedure="commit",outcome="ok"\} (.+)'
        texts = (fetch_text(node, "metrics") for node in gateways)
        return sum(float(count) for text in texts for count in re.findall(pattern, text, re.M))

    gateways = [node for node in cluster.list_nodes(directory) if node["kind"] == "gateway"]
    initial_count = count_commits()
    command = [str(cluster.PROGRAMS / "metastore"), "bench", "--json", "--reuse-keys", *arguments]
    with subprocess.Popen([*command, f"--data-dir={directory}"], stdout=subprocess.PIPE) as process:
        wait_until(lambda: count_commits() > initial_count or process.poll() is not None)
        for name, measure in [
            ("wiped replica", measure_wiped_replica),
            ("deposed leader", measure_deposed_leader),
        ]:
            result = measure(directory, replicas)
            has_load = process.poll() is None
            print(f"{name}: {result} has_load={has_load} {describe_replicas(replicas)}", flush=True)
        report = json.loads(process.communicate()[0])
    print(
        f"load meanwhile: p99={cluster.format_ms(report['commit_p99_ms'])}"
        f" failed={report['failed_commit_count']} violations={report['violation_count']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", default=cluster.STORE / "topologies/single.toml")
    parser.add_argument("--workload", default=cluster.STORE / "workloads/large-group.toml")
    parser.add_argument("--key-count", type=int, help="replaces that of the workload")
    parser.add_argument("--duration", type=float, default=5, help="seconds of load at first")
    parser.add_argument(
        "--fault-duration", type=float, default=60, help="seconds of load with faults, or 0"
    )
    parser.add_argument("--executables", help="the output of `pavane build`")
    parser.add_argument("--directory", default=cluster.ROOT / "target", help="holds the data")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    with tempfile.TemporaryDirectory(prefix="cluster-", dir=options.directory) as name:
        directory = Path(name)
        source = ["--executables", options.executables] if options.executables else cluster.PACKAGE
        topology = [f"--topology={Path(options.topology).resolve()}", f"--data-dir={name}"]
        load = [f"--workload={Path(options.workload).resolve()}"]
        load += [f"--key-count={options.key_count}"] if options.key_count else []
        try:
            cluster.run_pavane("cluster", "up", *source, *topology)
            replicas = [node for node in cluster.list_nodes(directory) if node["group"] == GROUP]
            arguments = [*load, f"--duration={options.duration}"]
            report = cluster.measure_rate(directory, arguments, options.duration)
            print(cluster.format_summary(report), describe_replicas(replicas), flush=True)
            result = measure_restart(directory, replicas)
            print("cold restart:", result, describe_replicas(replicas), flush=True)
            if options.fault_duration:
                arguments = [*load, f"--duration={options.fault_duration}"]
                measure_under_load(directory, replicas, arguments)
        finally:
            cluster.run_pavane("cluster", "down", "--data-dir", name)


if __name__ == "__main__":
    main()
