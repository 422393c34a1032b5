#!/usr/bin/env python3
"""Repeats `metastore log --limit 1` while the store drops old entries. `--control` keeps the default retention."""

import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import METASTORE, Cluster, run_script

DURATION_SECONDS = 30


def run_test(is_control):
    with Cluster(
        footer="" if is_control else "[parameters]\nretained_bytes = 1000000\n"
    ) as cluster:
        command = [
            METASTORE,
            "--data-dir",
            str(cluster.directory),
            "bench",
            "--key-count",
            "1000",
            "--rate",
            "5000",
        ]
        command += [
            "--workload",
            "protocols/metastore/workloads/put.toml",
            "--duration",
            str(DURATION_SECONDS),
        ]
        bench = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            run_count, deadline = 0, time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline:
                result, run_count = cluster.run_metastore("log", "--limit", "1"), run_count + 1
                if b"retained only from" in result.stderr:
                    return f"run {run_count} exited with {result.returncode}: {result.stderr.decode().strip()}"
                assert result.returncode == 0, result.stderr
        finally:
            bench.kill()
            bench.wait()
        print(f"all {run_count} runs succeeded")
        return None


run_script(run_test)
