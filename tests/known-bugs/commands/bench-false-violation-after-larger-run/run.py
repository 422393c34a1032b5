#!/usr/bin/env python3
"""`metastore bench` reports violations of a correct store after a run with more keys. `--control` omits that run."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
import json
import subprocess

from store_cluster import Cluster, HarnessError, run_test

WORKLOAD = """
format_version = 1
rate = 200
duration_seconds = 2
keys = { count = 64, group_size = 16 }
values = { min_bytes = 32, max_bytes = 64 }
distributions.uniform = { zipf_exponent = 0 }
operations = [
    { name = "put", kind = "put", weight = 1, distribution = "uniform" },
    { name = "delete", kind = "delete", weight = 0.3, distribution = "uniform" },
    { name = "list", kind = "scan", weight = 1, distribution = "uniform" },
]
"""


def run_bench(cluster, *arguments):
    command = [
        "target/release/metastore",
        "--data-dir",
        cluster.directories["a"],
        "--json",
        "bench",
        "--workload",
        cluster.root / "workload.toml",
    ]
    result = subprocess.run([*command, *arguments], capture_output=True, text=True, timeout=120)
    if result.returncode not in (0, 1):
        raise HarnessError(f"bench exited with {result.returncode}: {result.stderr}")
    return {
        kind: violation["count"]
        for kind, violation in json.loads(result.stdout)["violations"].items()
    }


def find_bug(is_control):
    with Cluster() as cluster:
        cluster.create()
        (cluster.root / "workload.toml").write_text(WORKLOAD)
        if not is_control and (violations := run_bench(cluster)):
            raise HarnessError(f"the first run reported {violations}")
        violations = run_bench(cluster, "--key-count", "50")
        return f"bench exited with 1 and reported {violations}" if violations else None


run_test(find_bug)
