#!/usr/bin/env python3
"""Start a metastore cluster on this machine, offer a workload at several rates, and report each.

Beside the results of `metastore bench`, a report gives the cores and memory of each class of node
and the disk's write rate, sampled from /proc while the load runs. Run `cargo build --release` first.

The last line for each rate is a summary. `probe` has the p50, p99 and maximum, in ms, of a bare
sync beside the cluster. `worst_seconds` has the seconds with the highest commit p99, each with that
p99, the probe's longest sync then, and the cores that the host was stealing.
"""

import argparse
import json
import math
import os
import re
import shlex
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any

from sync_probe import run_probe, summarize_samples

ROOT = Path(os.environ.get("PAVANE_CHECKOUT", Path(__file__).parent.parent)).resolve()
STORE = ROOT / "protocols/metastore"
PROGRAMS = ROOT / "target/release"
PACKAGE = ["-p", "metastore"]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SECTOR_BYTES = 512
SAMPLE_INTERVAL_SECONDS = 2.0
PROBE_COUNT = 4
WORST_SECOND_COUNT = 4
BUCKET = re.compile(r'pavane_(wal_sync|turn)_seconds_bucket\{le="(.+)"\}')
LOG_EVENTS = {
    "slow_syncs": "a sync took",
    "slow_leader_turns": "is_leader=true",
    "lost_leaderships": "stopped leading",
}
METRIC_SCALES = {
    "pavane_loop_turns_total": 1,
    "pavane_socket_reads_total": 1,
    "pavane_socket_writes_total": 1,
    "pavane_wal_sync_seconds_count": 1,
    "pavane_wal_sync_seconds_sum": 1_000_000,
}


@dataclass
class Sample:
    """Cumulative counters at one time, and the resident bytes of each class of node."""

    time: float
    counters: Counter[str]
    resident_bytes: Counter[str]
    intervals_ms: dict[str, list[float]]
    deferred_bytes: list[float]


def run_pavane(*arguments: str | Path) -> str:
    command = [PROGRAMS / "pavane", *arguments]
    return subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout


def list_nodes(directory: Path) -> list[dict[str, Any]]:
    status = json.loads(run_pavane("cluster", "status", "--json", "--data-dir", directory))
    return list(status["nodes"])


def classify_node(node: dict[str, Any]) -> str:
    if node["group"] is None:
        return str(node["kind"])
    return f"{node['kind']}_{'leader' if node['is_leader'] else 'follower'}"


def add_metrics(sample: Sample, node: dict[str, Any]) -> None:
    try:
        with urllib.request.urlopen(f"http://{node['http_address']}/metrics", timeout=5) as page:
            lines = page.read().decode().splitlines()
    except OSError:
        return  # The node is down, or requires TLS.
    for name, value in (line.split()[:2] for line in lines):
        if name in METRIC_SCALES:
            sample.counters[f"{classify_node(node)} {name}"] += round(
                float(value) * METRIC_SCALES[name]
            )
        elif name == "pavane_wal_deferred_bytes":
            sample.deferred_bytes.append(float(value))
        elif name == "pavane_flush_interval_seconds":
            sample.intervals_ms.setdefault(classify_node(node), []).append(
                round(float(value) * 1000, 1)
            )
        elif match := BUCKET.fullmatch(name):
            sample.counters[f"{classify_node(node)} {match[1]} {match[2]}"] += int(value)


def find_p99_ms(rates: dict[str, float], prefix: str) -> float:
    """Return the upper bound of the bucket that holds the p99 of the histogram `prefix`."""
    buckets = {float(key.split()[2]): n for key, n in rates.items() if key.startswith(prefix)}
    bounds = (bound for bound, n in buckets.items() if n >= 0.99 * max(buckets.values()))
    return 1000 * min(bounds, default=math.inf)


def describe_metrics(rates: dict[str, float], name: str, node_count: int) -> str:
    """Describe a mean node of the class `name`: its turns, socket calls and syncs in a second."""
    means = (rates[f"{name} {key}"] / node_count for key in METRIC_SCALES)
    turns, reads, writes, sync_count, sync_us = means
    sync_ms = sync_us / max(sync_count, 1) / 1000
    turn_p99, sync_p99 = (find_p99_ms(rates, f"{name} {key} ") for key in ("turn", "wal_sync"))
    syncs = f",{sync_count:.0f}x{sync_ms:.1f}<{sync_p99:g}ms" if sync_count else ""
    return f"{turns:.0f}t<{turn_p99:g}ms,{reads:.0f}r,{writes:.0f}w{syncs}"


def take_sample(classes: dict[int, str], probes: list[dict[str, Any]], directory: Path) -> Sample:
    sample = Sample(time.monotonic(), Counter(), Counter(), {}, [])
    for node in probes:
        add_metrics(sample, node)
    for pid, name in classes.items():
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            wait_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1])
        except (FileNotFoundError, ProcessLookupError):
            continue  # The workload's fault schedule has killed the node.
        sample.counters[f"cores_{name}"] += int(fields[11]) + int(fields[12])
        sample.counters[f"wait_{name}"] += wait_ns
        sample.resident_bytes[name] += int(fields[21]) * PAGE_BYTES
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    sample.counters["cores_user"] = ticks[0] + ticks[1]
    sample.counters["cores_kernel"] = ticks[2] + ticks[5] + ticks[6]
    sample.counters["cores_stolen"] = ticks[7]
    device = directory.stat().st_dev
    for line in Path("/proc/diskstats").read_text().splitlines():
        fields = line.split()
        if (int(fields[0]), int(fields[1])) == (os.major(device), os.minor(device)):
            sample.counters["disk_writes"] = int(fields[7])
            sample.counters["disk_bytes"] = int(fields[9]) * SECTOR_BYTES
            sample.counters["disk_read_bytes"] = int(fields[5]) * SECTOR_BYTES
            sample.counters["disk_discarded_bytes"] = int(fields[16]) * SECTOR_BYTES
    return sample


def count_log_events(directory: Path, start_time: float) -> dict[str, dict[int, int]]:
    """Count the stalls and lost leaderships that nodes logged, by second since `start_time`."""
    counts: dict[str, Counter[int]] = {name: Counter() for name in LOG_EVENTS}
    for path in directory.glob("logs/*.log"):
        for line in path.read_text().splitlines():
            for name in (name for name, pattern in LOG_EVENTS.items() if pattern in line):
                second = datetime.fromisoformat(line.split()[0]).timestamp() - start_time
                counts[name][int(second)] += second >= 0
    return {name: dict(sorted((+by_second).items())) for name, by_second in counts.items()}


def measure_rate(directory: Path, arguments: list[str], duration: float) -> dict[str, Any]:
    nodes = list_nodes(directory)
    executable = str(PROGRAMS / "metastore")
    command = [executable, "bench", "--json", "--data-dir", str(directory), *arguments]
    with tempfile.TemporaryFile() as output, run_probe(directory) as probe_samples:
        process = subprocess.Popen(command, cwd=ROOT, stdout=output)
        classes = {node["pid"]: classify_node(node) for node in nodes} | {process.pid: "bench"}
        by_class = groupby(sorted(nodes, key=classify_node), classify_node)
        probes = [node for _, members in by_class for node in list(members)[:PROBE_COUNT]]
        samples = []
        while process.poll() is None:
            samples.append(take_sample(classes, probes, directory))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        output.seek(0)
        report: dict[str, Any] = json.load(output)
    # The preload precedes the load and the verification follows it, so use the load's middle.
    start = samples[0].time + report["preload_seconds"]
    window = [s for s in samples if start + 0.15 * duration <= s.time <= start + duration]
    first, last = (window[0], window[-1]) if len(window) > 1 else (samples[0], samples[-1])
    window_middle = window[len(window) // 2] if window else last
    seconds = max(last.time - first.time, SAMPLE_INTERVAL_SECONDS)
    rates = {name: (last.counters[name] - first.counters[name]) / seconds for name in last.counters}
    report["window"] = (first.time, last.time)
    report["cores"] = {
        name.removeprefix("cores_"): round(rate / TICKS_PER_SECOND, 2)
        for name, rate in rates.items()
        if name.startswith("cores_")
    }
    # The mean number of event loops that could run and have no core.
    report["waiting"] = {
        name.removeprefix("wait_"): round(rate / 1e9, 1)
        for name, rate in rates.items()
        if name.startswith("wait_")
    }
    report["node_activity"] = {
        name: describe_metrics(rates, name, node_count)
        for name, node_count in Counter(map(classify_node, probes)).items()
        if f"{name} pavane_loop_turns_total" in rates
    }
    report["intervals_ms"] = {name: n for name, n in window_middle.intervals_ms.items() if any(n)}
    report["resident_mib"] = {name: size >> 20 for name, size in last.resident_bytes.items()}
    report["stored_mib"] = sum(p.stat().st_size for p in directory.glob("**/*.wal")) >> 20
    report["disk_writes_per_second"] = round(rates.get("disk_writes", 0))
    report["disk_mb_per_second"] = round(rates.get("disk_bytes", 0) / 1e6)
    for key in ("read", "discarded"):
        report[f"disk_{key}_mb_per_second"] = round(rates.get(f"disk_{key}_bytes", 0) / 1e6)
    server_classes = set(map(classify_node, nodes))
    report["server_cores"] = sum(report["cores"].get(name, 0) for name in server_classes)
    loaded_samples = [s for s in probe_samples if 0 <= s.time - start < duration]
    report["probe"] = summarize_samples(loaded_samples or probe_samples)
    report["probe_max_ms_by_second"] = {
        second: round(max(sample.sync_ms for sample in members))
        for second, members in groupby(loaded_samples, lambda sample: int(sample.time - start))
    }
    for key, counter, divisor in (
        ("stolen_cores", "cores_stolen", TICKS_PER_SECOND),
        ("disk_mb", "disk_bytes", 1e6),
    ):
        report[f"{key}_by_second"] = {
            second: (after.counters[counter] - before.counters[counter])
            / (divisor * (after.time - before.time))
            for before, after in pairwise(samples)
            for second in range(int(before.time - start), int(after.time - start))
        }
    # Of the sampled followers, the one that has delayed the most writes for the congested disk.
    report["deferred_mib_by_second"] = {
        int(sample.time - start): round(max(sample.deferred_bytes, default=0) / 2**20, 1)
        for sample in samples
        if sample.time >= start
    }
    report["log_events"] = count_log_events(directory, time.time() - time.monotonic() + start)
    terms = {node["group"]: node["term"] for node in nodes if node["is_leader"]}
    leaders = [node for node in list_nodes(directory) if node["is_leader"]]
    report["election_count"] = sum(node["term"] != terms.get(node["group"]) for node in leaders)
    return report


def format_ms(value: float | None) -> str:
    return "inf" if value is None else f"{value:.1f}"


def format_summary(report: dict[str, Any]) -> str:
    p99s = [interval["commit_latency"]["p99_ms"] for interval in report["timeline"]]
    p99s = [math.inf if p99 is None else p99 for p99 in p99s[: int(report["duration_seconds"])]]
    seconds = sorted(sorted(range(len(p99s)), key=p99s.__getitem__)[-WORST_SECOND_COUNT:])
    probe, stalls = report["probe"], report["probe_max_ms_by_second"]
    # The load's start is known only to a second.
    worst_seconds = (
        f"{second}:{p99s[second]:.0f}/{max(stalls.get(second + n, 0) for n in (0, 1, 2))}"
        f"/{report['stolen_cores_by_second'].get(second, 0):.0f}"
        for second in seconds
    )
    return (
        f"commits/s={report['commits_per_second']:.0f} p50={format_ms(report['commit_p50_ms'])}"
        f" p99={format_ms(report['commit_p99_ms'])} failed={report['failed_commit_count']}"
        f" violations={report['violation_count']} elections={report['election_count']}"
        f" disk={report['disk_mb_per_second']}MB/s server_cores={report['server_cores']:.1f}"
        f" stolen={report['cores']['stolen']} preload={report['preload_seconds']:.0f}s"
        f" probe={probe['p50_ms']:.1f}/{probe['p99_ms']:.0f}/{probe['max_ms']:.0f}"
        f" worst_seconds={','.join(worst_seconds)}"
    )


def format_report(report: dict[str, Any]) -> str:
    separate = [o for o in report["operations"] if o["name"] in ("read", "transaction_64")]
    p99s = [interval["commit_latency"]["p99_ms"] for interval in report["timeline"]]
    return " ".join(
        [
            f"offered={report['rate']:.0f} commits/s={report['commits_per_second']:.0f}",
            f"p50={format_ms(report['commit_p50_ms'])} p99={format_ms(report['commit_p99_ms'])}",
            *(f"{o['name']}_p99={format_ms(o['p99_ms'])}" for o in separate),
            "p99_by_second=" + ",".join(format_ms(p99).partition(".")[0] for p99 in p99s),
            f"violations={report['violation_count']} elections={report['election_count']}",
            f"log_error={report['log_error']}" if report["log_error"] else "",
            f"disk={report['disk_writes_per_second']}/s,{report['disk_mb_per_second']}MB/s",
            f"intervals_ms={report['intervals_ms']}",
            f"stored={report['stored_mib']}MiB",
            *(
                f"{key}:" + ",".join(f"{name}={n}" for name, n in report[key].items() if n > 0)
                for key in ("cores", "waiting")
            ),
            *(f"{name}:{text}" for name, text in report["node_activity"].items()),
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, default=STORE / "topologies/fleet.toml")
    parser.add_argument("--workload", type=Path, default=STORE / "workloads/reference.toml")
    parser.add_argument("--rates", type=int, nargs="+", default=[200_000], help="commits/s")
    parser.add_argument("--duration", type=float, default=60, help="seconds at each rate")
    parser.add_argument("--directory", type=Path, default=ROOT / "target", help="on a real disk")
    parser.add_argument("--executables", type=Path, help="the output of `pavane build`")
    parser.add_argument("--bench-arguments", default="", help="passed to `metastore bench`")
    parser.add_argument("--output", type=Path, help="append each report as a line of JSON")
    parser.add_argument("--brief", action="store_true", help="print only the summaries")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="cluster-", dir=options.directory) as name:
        directory = Path(name)
        try:
            topology = ["--topology", options.topology.resolve(), "--data-dir", directory]
            source = ["--executables", options.executables] if options.executables else PACKAGE
            message = run_pavane("cluster", "up", *source, *topology).strip()
            if not options.brief:
                print(message, flush=True)
            for index, rate in enumerate(options.rates):
                arguments = [f"--workload={options.workload.resolve()}", f"--rate={rate}"]
                arguments += [f"--duration={options.duration}", *["--reuse-keys"] * (index > 0)]
                arguments += shlex.split(options.bench_arguments)
                report = measure_rate(directory, arguments, options.duration)
                if not options.brief:
                    print(format_report(report))
                print(f"{options.topology.stem}: {format_summary(report)}", flush=True)
                if options.output:
                    with options.output.open("a") as output:
                        print(json.dumps(report), file=output)
        finally:
            run_pavane("cluster", "down", "--data-dir", directory)


if __name__ == "__main__":
    main()
