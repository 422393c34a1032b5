#!/usr/bin/env python3
"""Run the reference workload on 1,000 nodes of this machine, and print one line for each case.

A case is LAYOUT:MEDIUM:RATES:SECONDS, such as packed:disk:200000:60. LAYOUT is packed or wide, and
MEDIUM disk or tmpfs. RATES are offered in turn on one cluster, separated by commas. After a rate that
ends with `+`, it rises by a quarter until the cluster saturates.

The programs are those that the README's command builds in this checkout, or in $PAVANE_CHECKOUT,
which may be an earlier release. `us` is the CPU time for a commit with its three reads: of all
servers, and then by class. `wal` and `disk` are the MB/s that the nodes append and the device writes.
"""

import argparse
import math
import re
import tempfile
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import measure_cluster as cluster

TOPOLOGIES = {"packed": "fleet-packed.toml", "wide": "fleet.toml"}
DIRECTORIES = {"disk": cluster.ROOT / "target", "tmpfs": Path("/dev/shm")}
RATE_FACTOR = 1.25
# About 3% of the offered commits conflict.
SATURATED_FRACTION = 0.9
SATURATED_P50_MS = 250
SCRAPE_INTERVAL_SECONDS = 2.0
BUCKET = re.compile(r'pavane_(\w+)_seconds_bucket\{(.*?),?le="(.+)"\}')
HISTOGRAMS = ("request", "stage", "hold", "round", "wal_sync", "turn")
# A histogram with fewer samples has no p99.
MIN_SAMPLE_COUNT = 100


class Scrape(NamedTuple):
    """The metrics and CPU seconds of some nodes at one time."""

    time: float
    values: dict[str, dict[str, float]]


def scrape_node(node: dict[str, Any]) -> dict[str, float]:
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics", timeout=5) as page:
        lines = page.read().decode().splitlines()
    values = {name: float(n) for name, n in (line.split() for line in lines if line[0] != "#")}
    # These are of the event loop's thread.
    task = Path(f"/proc/{node['pid']}/task/{node['pid']}")
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    values["user"], values["kernel"] = (int(n) / cluster.TICKS_PER_SECOND for n in fields[11:13])
    values["runnable"] = int((task / "schedstat").read_text().split()[1]) / 1e9
    values["time"] = time.monotonic()
    return values


def scrape_nodes(nodes: list[dict[str, Any]], stop: threading.Event, scrapes: list[Scrape]) -> None:
    while not stop.wait(SCRAPE_INTERVAL_SECONDS):
        try:
            scrapes.append(Scrape(time.monotonic(), {n["name"]: scrape_node(n) for n in nodes}))
        except OSError:
            continue  # A node is overloaded, and the next scrape replaces this one.


def find_quantile_ms(buckets: dict[float, float], fraction: float) -> float:
    """Interpolate in the cumulative counts `buckets`."""
    rank, lower, lower_count = fraction * buckets[math.inf], 0.0, 0.0
    for bound, count in sorted(buckets.items()):
        if count >= rank and count > lower_count:
            return 1000 * (lower + (bound - lower) * (rank - lower_count) / (count - lower_count))
        lower, lower_count = bound, count
    return math.inf


def format_spread(values: list[float]) -> str:
    """Format the median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    indices = ((len(ordered) - 1) // 2, math.ceil(0.9 * len(ordered)) - 1, -1)
    return "/".join(f"{ordered[index]:.3g}" for index in indices)


def format_stages(name: str, deltas: dict[str, dict[str, float]]) -> Iterator[str]:
    """Describe the nodes of the class `name`, from the growth of the values of each."""
    by_histogram: dict[str, dict[str, dict[float, float]]] = defaultdict(lambda: defaultdict(dict))
    for node, values in deltas.items():
        for key, count in values.items():
            if (match := BUCKET.fullmatch(key)) and match[1] in HISTOGRAMS:
                labels = re.findall(r'"(\w+)"', match[2])
                title = ".".join(labels if match[1] == "stage" else [match[1], *labels])
                by_histogram[title][node][float(match[3])] = count
    shares = (
        f"{key}={format_spread([100 * values[key] / values['time'] for values in deltas.values()])}"
        for key in ("user", "kernel", "runnable")
    )
    yield f"{name} %: {' '.join(shares)}"
    for title, by_node in by_histogram.items():
        pooled: Counter[float] = Counter()
        for buckets in by_node.values():
            pooled.update(buckets)
        if pooled[math.inf] >= MIN_SAMPLE_COUNT:
            p50, p99 = (find_quantile_ms(dict(pooled), fraction) for fraction in (0.5, 0.99))
            p99s = {n: find_quantile_ms(b, 0.99) for n, b in by_node.items() if b[math.inf]}
            last = max(p99s, key=p99s.__getitem__).removeprefix(name.partition("_")[0] + "-")
            spread = f" {format_spread(list(p99s.values()))}@{last}" if len(p99s) > 1 else ""
            yield f" {title} {p50:.2g};{p99:.3g}{spread}"


def format_result(case: str, report: dict[str, Any], wal_bytes_per_second: float) -> str:
    rate, cores = max(report["commits_per_second"], 1), report["cores"]
    p50, p99 = (cluster.format_ms(report[f"commit_{name}_ms"]) for name in ("p50", "p99"))
    classes = ("gateway", "shard_leader", "shard_follower", "sequencer", "storage", "bench")
    costs_us = {
        name.removeprefix("shard_"): 1e6
        * sum(n for key, n in cores.items() if key.startswith(name))
        / rate
        for name in classes
    }
    return (
        f"{case} offered={report['rate']:.0f} commits/s={rate:.0f} p50={p50} p99={p99}"
        f" failed={report['failed_commit_count']} wrong={report['violation_count']}"
        f" unverified={report['unverified_count']} elections={report['election_count']}"
        f" us={1e6 * report['server_cores'] / rate:.1f}"
        f"({','.join(f'{name[:4]}={cost:.1f}' for name, cost in costs_us.items())})"
        f" wal={wal_bytes_per_second / 1e6:.0f} disk={report['disk_mb_per_second']}"
        f" steal={cores['stolen']:.1f} sync_p99={report['probe']['p99_ms']:.0f}"
    )


def measure_rate(
    case: str, directory: Path, arguments: list[str], seconds: float, has_stages: bool
) -> bool:
    """Print the result of one rate. Return whether the cluster was saturated."""
    all_nodes = cluster.list_nodes(directory)
    replicas = [node for node in all_nodes if node["group"] is not None]
    # One group's followers stand for all.
    nodes = [
        node for node in replicas if node["is_leader"] or node["group"] == replicas[0]["group"]
    ]
    nodes += [node for node in all_nodes if node["kind"] == "gateway"]
    stop, scrapes = threading.Event(), list[Scrape]()
    thread = threading.Thread(target=scrape_nodes, args=(nodes, stop, scrapes), daemon=True)
    thread.start()
    report = cluster.measure_rate(directory, [*arguments, f"--duration={seconds}"], seconds)
    stop.set()
    thread.join()

    start, end = report["window"]
    window = [scrape.values for scrape in scrapes if start - 1 <= scrape.time <= end]
    deltas: dict[str, dict[str, dict[str, float]]] = defaultdict(dict)
    for node in nodes if len(window) > 1 else []:
        first, last = window[0][node["name"]], window[-1][node["name"]]
        deltas[cluster.classify_node(node)][node["name"]] = {
            key: value - first.get(key, 0) for key, value in last.items()
        }
    class_sizes = Counter(map(cluster.classify_node, all_nodes))
    wal_bytes_per_second = (
        sum(
            values["pavane_wal_bytes_total"] / values["time"] * class_sizes[name] / len(by_node)
            for name, by_node in deltas.items()
            for values in by_node.values()
        )
        or math.nan
    )
    for name in sorted(deltas) if has_stages else []:
        print(*format_stages(name, deltas[name]), sep="\n")
    print(format_result(case, report, wal_bytes_per_second), flush=True)
    is_behind: bool = report["commits_per_second"] < SATURATED_FRACTION * report["rate"]
    return is_behind or (report["commit_p50_ms"] or math.inf) > SATURATED_P50_MS


def measure_case(case: str, options: argparse.Namespace) -> None:
    layout, medium, rates, seconds = case.split(":")
    topology = options.topology or cluster.STORE / "topologies" / TOPOLOGIES[layout]
    with tempfile.TemporaryDirectory(prefix="cluster-", dir=DIRECTORIES[medium]) as name:
        directory, workload = Path(name) / "data", Path(name) / "workload.toml"
        text = (cluster.STORE / "workloads/reference.toml").read_text()
        # The pause lets the disk finish the writes of the preload.
        workload.write_text(
            text if medium == "disk" else re.sub(r"(settle_seconds =) \d+", r"\1 2", text)
        )
        arguments = [f"--workload={workload}"]
        arguments += [f"--key-count={options.key_count}"] if options.key_count else []
        executables = cluster.ROOT / "target/pavane/metastore/bin"
        try:
            cluster.run_pavane(
                "cluster",
                "up",
                "--executables",
                executables,
                "--topology",
                topology.resolve(),
                "--data-dir",
                directory,
            )
            pending_rates = [int(rate) for rate in rates.removesuffix("+").split(",")]
            for index, rate in enumerate(pending_rates):
                rate_arguments = [*arguments, f"--rate={rate}", *["--reuse-keys"] * (index > 0)]
                is_saturated = measure_rate(
                    f"{layout}:{medium}", directory, rate_arguments, float(seconds), options.stages
                )
                if rates.endswith("+") and index + 1 == len(pending_rates) and not is_saturated:
                    pending_rates.append(round(rate * RATE_FACTOR))
        finally:
            cluster.run_pavane("cluster", "down", "--data-dir", directory)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument(
        "--stages",
        action="store_true",
        help="also print, for each class of node, the shares of its event loops' time, and for each"
        " histogram P50;P99 in ms. A/B/C@NAME are the median node, the 90th percentile and the last",
    )
    parser.add_argument("--topology", type=Path, help="replaces the layout's")
    parser.add_argument("--key-count", type=int, help="replaces the workload's")
    options = parser.parse_args()
    for case in options.cases:
        measure_case(case, options)


if __name__ == "__main__":
    main()
