#!/usr/bin/env python3
"""Times the store's command, HTTP API, clients and preload on a new cluster without TLS.

It needs `wrk`, and `cargo build --release --bins --example measure_client`.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "clients/python"))
from metastore_client import MetastoreClient  # noqa: E402

STORE = ROOT / "protocols/metastore"
DURATION_SECONDS = 2
KEY_COUNT = 500_000
# The length of a value, and the concurrent requests with it.
SIZES = [(256, 1), (256, 256), (60_000, 8)]


def run_command(*arguments: object) -> bytes:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE).stdout


def print_rate(name: str, rate: float) -> None:
    print(f"{name:<44}{rate:>12,.0f}/s", flush=True)


def measure_calls(call: Callable[[], object], thread_count: int = 1) -> float:
    start = time.monotonic()

    def count_calls(_: int) -> int:
        call_count = 0
        while time.monotonic() < start + DURATION_SECONDS:
            call()
            call_count += 1
        return call_count

    with ThreadPoolExecutor(thread_count) as pool:
        return sum(pool.map(count_calls, range(thread_count))) / (time.monotonic() - start)


def measure_lines(*arguments: object) -> float:
    start = time.monotonic()
    count = run_command("bash", "-o", "pipefail", "-c", '"$@" | wc -l', "bash", *arguments)
    return int(count) / (time.monotonic() - start)


def measure_http(address: str, procedure: str, body: dict, connection_count: int) -> float:
    """Each request has another id and one of 1,000 keys, in place of the two `%d` in `body`."""
    template = json.dumps(body).replace('"%d"', "%d")
    with tempfile.NamedTemporaryFile("w", suffix=".lua") as script:
        script.write(
            f"local id = {time.time_ns() // 1000}\n"
            "request = function() id = id + 1\n"
            f"return wrk.format('POST', nil, nil, ([=[{template}]=]):format(id % 1000, id)) end"
        )
        script.flush()
        flags = ["-t1", f"-c{connection_count}", f"-d{DURATION_SECONDS}", "-s", script.name]
        report = run_command("wrk", *flags, f"http://{address}/v1/{procedure}").decode()
    if "Non-2xx" in report:
        raise RuntimeError(f"requests were refused:\n{report}")
    return float(report.split("Requests/sec:")[1].split()[0])


def measure_command(command: list[object]) -> None:
    flags = ["--workload", STORE / "workloads/put.toml", "--key-count", KEY_COUNT, "--json"]
    report = json.loads(run_command(*command, "bench", *flags, "--rate=100000", "--duration=5"))
    print_rate("preload, keys", KEY_COUNT / report["preload_seconds"])
    for arguments in ["log", "log --json", "scan", "scan --json"]:
        print_rate(f"metastore {arguments}, lines", measure_lines(*command, *arguments.split()))
    for arguments in ["put key value", "get key"]:
        call = partial(run_command, *command, *arguments.split())
        print_rate(f"metastore {arguments}", measure_calls(call))


def measure_clients(programs: Path, directory: Path, value_bytes: int, count: int) -> None:
    address_command = [programs / "pavane", "cluster", "address", "gateway-0"]
    address = run_command(*address_command, "--data-dir", directory).decode().strip()
    client, value = MetastoreClient.open_directory(directory), "x" * value_bytes
    writes = [{"key": "http/%d", "value": value}]
    commit = {"writes": writes, "client_id": f"wrk-{value_bytes}-{count}", "request_id": "%d"}
    cases: list[tuple[str, str, dict, Callable[[], object]]] = [
        ("put", "commit", commit, partial(client.commit_writes, {"python": value})),
        ("read", "read", {"keys": ["http/%d"]}, partial(client.read_keys, ["python"])),
    ]
    for operation, procedure, body, call in cases:
        name = f"{operation} of {value_bytes} bytes, {count} at once"
        print_rate(f"HTTP {name}", measure_http(address, procedure, body, count))
        example = [programs / "examples/measure_client", directory, operation, value_bytes, count]
        print_rate(f"Rust {name}", float(run_command(*example)))
        print_rate(f"Python {name}", measure_calls(call, count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, default=STORE / "topologies/small.toml")
    parser.add_argument("--directory", type=Path, default=ROOT / "target", help="for the data")
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
    parser.add_argument("--executables", type=Path, default=ROOT / "target/pavane/metastore/bin")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=options.directory) as parent:
        directory = Path(parent) / "data"
        cluster = [options.programs / "pavane", "cluster"]
        flags = ["--topology", options.topology, "--executables", options.executables]
        try:
            run_command(*cluster, "up", *flags, "--data-dir", directory)
            measure_command([options.programs / "metastore", "--data-dir", directory])
            for value_bytes, count in SIZES:
                measure_clients(options.programs, directory, value_bytes, count)
        finally:
            run_command(*cluster, "down", "--data-dir", directory)


if __name__ == "__main__":
    main()
