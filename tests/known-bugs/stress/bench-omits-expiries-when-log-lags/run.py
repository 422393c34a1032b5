#!/usr/bin/env python3
"""Compares `expired_lease_count` of `metastore bench` with the global log, while its log reader lags. Run it from the root of a checkout."""

import json
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PAVANE, METASTORE, EXECUTABLES = (
    "target/release/pavane",
    "target/release/metastore",
    "target/pavane/metastore/bin",
)
TOPOLOGY = """
[[group]]
kind = "shard"
count = 2
replicas = 3
[[group]]
kind = "sequencer"
replicas = 3
[[group]]
kind = "gateway"
[[group]]
kind = "storage"
"""
WORKLOAD = """
format_version = 1
rate = 5_000
duration_seconds = 10
clients = { request_timeout_ms = 500 }
keys = { count = 1_000 }
values = { min_bytes = 16, max_bytes = 16 }
distributions.uniform = { zipf_exponent = 0 }
leases = { count = 100, ttl_ms = 1_000, handoff_interval_ms = 1_000_000 }
operations = [{ name = "put", kind = "put", weight = 1, distribution = "uniform" }]
"""
SHARD_NAMES = ["shard-1-0", "shard-1-1", "shard-1-2"]


def main():
    is_control = "--control" in sys.argv
    with tempfile.TemporaryDirectory(prefix="expiries-") as name:
        directory, bench = Path(name), None

        def run_program(*arguments):
            return subprocess.run(
                [*arguments, "--data-dir", directory / "data"], check=True, stdout=subprocess.PIPE
            ).stdout

        def count_expiries():
            return sum(
                line.split(b"\t")[1:2] == [b"!expiry"]
                for line in run_program(METASTORE, "log").splitlines()
            )

        def get_next_position():
            nodes = json.loads(run_program(PAVANE, "cluster", "status", "--json"))["nodes"]
            return max(
                node["gauges"]["global_log_next_position"]
                for node in nodes
                if node["kind"] == "sequencer" and node["is_leader"]
            )

        (directory / "topology.toml").write_text(TOPOLOGY)
        (directory / "workload.toml").write_text(WORKLOAD)
        try:
            run_program(
                PAVANE,
                "cluster",
                "up",
                "--executables",
                EXECUTABLES,
                "--topology",
                directory / "topology.toml",
            )
            bench = subprocess.Popen(
                [
                    METASTORE,
                    "bench",
                    "--json",
                    "--data-dir",
                    directory / "data",
                    "--workload",
                    directory / "workload.toml",
                ],
                stdout=open(directory / "report.json", "w"),
            )
            while get_next_position() < 2000 and bench.poll() is None:
                time.sleep(0.05)
            if not is_control:
                # The log reader waits for this shard until after the load.
                run_program(PAVANE, "cluster", "pause", *SHARD_NAMES)
            run_program(PAVANE, "cluster", "pause", "storage-0")
            time.sleep(3)
            run_program(PAVANE, "cluster", "resume", "storage-0")
            time.sleep(9)
            run_program(PAVANE, "cluster", "resume", *SHARD_NAMES)
            exit_code = bench.wait(120)
            report, logged_count = (
                json.loads((directory / "report.json").read_text()),
                count_expiries(),
            )
        finally:
            if bench:
                bench.kill()
                bench.wait()
            run_program(PAVANE, "cluster", "down")
    print(
        {
            key: report[key]
            for key in (
                "expired_lease_count",
                "leases",
                "lease_error",
                "log_error",
                "unverified_count",
                "log_lag_max_ms",
            )
        },
        "exit code",
        exit_code,
    )
    if not report["leases"]["loss_count"]:
        raise RuntimeError("no lease expired during the load")
    has_bug = (
        report["expired_lease_count"] < report["leases"]["loss_count"]
        and not report["log_error"]
        and not report["lease_error"]
    )
    print(
        f"{'BUG' if has_bug else 'OK'}: the report has {report['expired_lease_count']} expiries; the holder lost {report['leases']['loss_count']} leases, and the log has {logged_count} expiries"
    )
    return int(has_bug)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
