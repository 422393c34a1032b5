#!/usr/bin/env python3
"""Start a metastore cluster on several machines, offer a workload at several rates, and delete it.

Run the same command on every machine at once, each with its own `--machine`. Each machine with a
gateway runs one load process. The last of them follows the log, and prints the pooled results.
The machines exchange the cluster's certificates without encryption, so use a private network.
"""

import argparse
import json
import os
import shlex
import shutil
import socket
import subprocess
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any, TextIO

ROOT = Path(__file__).resolve().parent.parent
STORE = ROOT / "protocols/metastore"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_INTERVAL_SECONDS = 2.0
EXCHANGE_TIMEOUT_SECONDS = 300

Table = dict[str, Any]
Sample = tuple[float, Counter[str]]


class Exchange:
    """A barrier at which each machine contributes a JSON value, and receives those of all."""

    def __init__(self, name: str, address: tuple[str, int], peer_count: int | None) -> None:
        """Listen at `address` for `peer_count` machines, or connect to it if that is `None`."""
        self.name = name
        self.is_coordinator = peer_count is not None
        if peer_count is None:
            sockets = [connect_when_listening(address)]
        else:
            with socket.create_server(address, backlog=peer_count) as server:
                sockets = [server.accept()[0] for _ in range(peer_count)]
        self.streams: list[TextIO] = [stream.makefile("rw") for stream in sockets]

    def send_values(self, values: Table) -> None:
        for stream in self.streams:
            print(json.dumps(values), file=stream, flush=True)

    def gather_values(self, value: Any = None, is_shared: bool = True) -> Table:
        """Return the values by machine. Unless `is_shared`, only the coordinator gets all."""
        values = {self.name: value}
        if not self.is_coordinator:
            self.send_values(values)
        for stream in self.streams:
            values |= json.loads(stream.readline())
        if self.is_coordinator:
            self.send_values(values if is_shared else {})
        return values


def connect_when_listening(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + EXCHANGE_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def format_topology(machines: list[Table], topology: Table, gateway_count: int) -> str:
    """Return `topology` on `machines`, with `gateway_count` gateways and the same node count."""
    by_kind = {group["kind"]: group for group in topology["group"]}
    if "storage" in by_kind:
        by_kind["storage"]["count"] += by_kind["gateway"]["count"] - gateway_count
    by_kind["gateway"]["count"] = gateway_count
    fields = topology | {"tls": True, "machine": machines}
    return "".join(f"{key} = {format_toml(value)}\n" for key, value in fields.items())


def format_toml(value: Any) -> str:
    if isinstance(value, list):
        return f"[{', '.join(map(format_toml, value))}]"
    if isinstance(value, dict):
        fields = (f"{json.dumps(key)} = {format_toml(field)}" for key, field in value.items())
        return f"{{{', '.join(fields)}}}"
    return json.dumps(value)


def take_sample() -> Sample:
    """Read the ticks of the machine and of each program."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    counters = Counter(idle=ticks[3] + ticks[4], stolen=ticks[7])
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            head, _, tail = path.read_text().rpartition(")")
        except (FileNotFoundError, ProcessLookupError):
            continue
        program = head.partition("(")[2].partition("/")[0]
        counters[program] += sum(map(int, tail.split()[11:13]))
    return time.monotonic(), counters


def compute_core_counts(samples: list[Sample], start: float, duration: float) -> dict[str, float]:
    window = [sample for sample in samples if start + 1 <= sample[0] <= start + duration]
    if len(window) < 2:
        return {}
    (first_time, first), (last_time, last) = window[0], window[-1]
    tick_count = (last_time - first_time) * TICKS_PER_SECOND
    return {name: ticks / tick_count for name, ticks in (last - first).items()}


def format_report(report: Table) -> str:
    """Describe a run. Cores are given as the sum, and as the most on one machine."""
    by_machine = report["cores_by_machine"].values()
    totals: Counter[str] = sum(map(Counter, by_machine), Counter())
    cores = (
        f"{name}={total:.1f}/{max(counts.get(name, 0) for counts in by_machine):.1f}"
        for name, total in totals.most_common()
        if total >= 0.2
    )
    return (
        f"offered={report['rate']:.0f} commits/s={report['commits_per_second']:.0f} "
        f"p50={report['commit_p50_ms']} p99={report['commit_p99_ms']} "
        f"failed={report['failed_commit_count']} violations={report['violation_count']} "
        f"unverified={report['unverified_count']} log_lag_ms={report['log_lag_max_ms']}\n"
        f"  p99 by process: {report['p99_ms_by_process']}\n  cores: {' '.join(cores)}"
    )


class Machine:
    """This machine's part of a measurement."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.data_directory = directory / "cluster"
        self.machines: list[Table] = tomllib.loads(arguments.machines.read_text())["machine"]
        gateways = [machine for machine in self.machines if "gateway" in machine["kinds"]]
        self.load_names = [machine["name"] for machine in reversed(gateways)]
        self.coordinator_host = gateways[-1].get("host", gateways[-1]["name"])
        self.is_coordinator = arguments.machine == self.load_names[0]
        peer_count = len(self.machines) - 1 if self.is_coordinator else None
        address = (self.coordinator_host, arguments.port)
        self.exchange = Exchange(arguments.machine, address, peer_count)

    def run_cluster_command(self, *words: str | Path) -> str:
        command = [self.arguments.programs / "pavane", "cluster", *words]
        command += ["--data-dir", self.data_directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def create_cluster(self) -> dict[str, str]:
        """Run `init`, and return the files that the other machines need."""
        topology = tomllib.loads(self.arguments.topology.read_text())
        gateway_count = len(self.load_names) * self.arguments.gateways_per_machine
        path = self.directory / "topology.toml"
        path.write_text(format_topology(self.machines, topology, gateway_count))
        executables = self.arguments.executables
        self.run_cluster_command("init", "--executables", executables, "--topology", path)
        paths = [self.data_directory / "cluster.json", *self.data_directory.glob("tls/*")]
        return {str(path.relative_to(self.data_directory)): path.read_text() for path in paths}

    def start_cluster(self) -> str:
        """Return the address of the log reader's gateway, once the cluster serves."""
        files = self.create_cluster() if self.is_coordinator else None
        files = self.exchange.gather_values(files)[self.load_names[0]]
        if not self.is_coordinator:
            shutil.copytree(self.arguments.executables, self.data_directory / "bin")
            (self.data_directory / "tls").mkdir()
            for name, text in files.items():
                (self.data_directory / name).write_text(text)
        self.run_cluster_command("up", "--machine", self.arguments.machine)
        self.exchange.gather_values()
        address = None
        if self.is_coordinator:
            self.run_cluster_command("bootstrap")
            self.run_cluster_command("status", "--wait")
            nodes = json.loads(self.run_cluster_command("status", "--json"))["nodes"]
            key = ("gateway", self.arguments.machine)
            address = next(n["http_address"] for n in nodes if (n["kind"], n["machine"]) == key)
        return str(self.exchange.gather_values(address)[self.load_names[0]])

    def offer_load(self, rate: int, log_endpoint: str, has_keys: bool) -> Table | None:
        """Return the report of this machine's load process, if it has one."""
        if self.arguments.machine not in self.load_names:
            return None
        options = {
            "--data-dir": self.data_directory,
            "--workload": self.arguments.workload,
            "--rate": rate,
            "--duration": self.arguments.duration,
            "--process-count": len(self.load_names),
            "--process-index": self.load_names.index(self.arguments.machine),
            "--coordinator": f"{self.coordinator_host}:{self.arguments.port + 1}",
            "--log-endpoint": log_endpoint,
        }
        command = [self.arguments.programs / "metastore", "bench", "--json"]
        command += [f"{name}={value}" for name, value in options.items()]
        command += ["--dedicated-coordinator", *["--reuse-keys"] * has_keys]
        command += shlex.split(self.arguments.bench_arguments)
        return dict(json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout))

    def measure_rate(self, rate: int, log_endpoint: str, has_keys: bool) -> Table | None:
        """Return the pooled report at the coordinator."""

        def run_load() -> tuple[Table | None, float]:
            report = self.offer_load(rate, log_endpoint, has_keys)
            seconds = self.exchange.gather_values(report and report["preload_seconds"])
            return report, max(filter(None, seconds.values()))

        samples = [take_sample()]
        with ThreadPoolExecutor() as executor:
            load = executor.submit(run_load)
            while not wait([load], SAMPLE_INTERVAL_SECONDS).done:
                samples.append(take_sample())
        report, preload_seconds = load.result()
        start = samples[0][0] + preload_seconds
        cores = compute_core_counts(samples, start, self.arguments.duration)
        results = self.exchange.gather_values([report, cores], is_shared=False)
        return self.pool_results(results) if self.is_coordinator else None

    def pool_results(self, results: Table) -> Table:
        reports = [results[name][0] for name in self.load_names]
        paths = [self.directory / f"report-{index}.json" for index in range(len(reports))]
        for path, report in zip(paths, reports, strict=True):
            path.write_text(json.dumps(report))
        command = [self.arguments.programs / "metastore", "pool", "--json", *paths]
        pooled: Table = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
        pooled["cores_by_machine"] = {name: cores for name, (_, cores) in results.items()}
        latencies = (report["commit_p99_ms"] for report in reports[1:])
        pooled["p99_ms_by_process"] = [latency and round(latency) for latency in latencies]
        return pooled


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--machine", required=True, help="the name of this machine")
    add("--machines", type=Path, required=True, help="a topology whose machines all have `kinds`")
    add("--topology", type=Path, default=STORE / "topologies/fleet.toml", help="has the groups")
    add("--gateways-per-machine", type=int, default=1)
    add("--workload", type=Path, default=STORE / "workloads/reference.toml")
    add("--rates", type=int, nargs="+", default=[206_000])
    add("--duration", type=int, default=60, help="seconds at each rate")
    add("--bench-arguments", default="", help="further arguments of `metastore bench`")
    add("--programs", type=Path, default=ROOT / "target/release", help="has the two commands")
    add("--executables", type=Path, default=ROOT / "target/pavane/metastore/bin")
    add("--directory", type=Path, default=Path("/var/tmp"), help="holds the cluster's data")
    add("--port", type=int, default=9900, help="the coordinator listens on it and on the next")
    add("--output", type=Path, help="receives one line of JSON for each rate")
    add("--log-directory", type=Path, help="receives the logs of this machine's nodes")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    os.umask(0o077)
    # A machine without a load process waits for a whole run.
    socket.setdefaulttimeout(EXCHANGE_TIMEOUT_SECONDS + arguments.duration)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        os.environ.update(PAVANE_AUTHORITY_DIR=f"{directory}/authority", XDG_STATE_HOME=directory)
        machine = Machine(arguments, Path(directory))
        try:
            log_endpoint = machine.start_cluster()
            for index, rate in enumerate(arguments.rates):
                if report := machine.measure_rate(rate, log_endpoint, has_keys=index > 0):
                    print(format_report(report), flush=True)
                    if arguments.output:
                        with arguments.output.open("a") as output:
                            print(json.dumps(report), file=output)
        finally:
            machine.run_cluster_command("down")
            if arguments.log_directory:
                shutil.copytree(machine.data_directory / "logs", arguments.log_directory)


if __name__ == "__main__":
    main()
