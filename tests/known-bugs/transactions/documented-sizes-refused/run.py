#!/usr/bin/env python3
"""Sends requests that are within every limit of guarantees.md. With --control they are half as large."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_harness import Cluster, create_commit, run_main


def run_test(is_control):
    divisor = 2 if is_control else 1
    value_bytes = ((1 << 20) - 1) // divisor
    requests = {
        "a read of 10,000 absent keys of 500 bytes": (
            "read",
            {"keys": [f"{index:0500}" for index in range(10_000 // divisor)]},
        ),
        "a commit of 3 values of 1 MiB of zero bytes": (
            "commit",
            create_commit({key: "\0" * value_bytes for key in "abc"}),
        ),
        "a commit of 4 MiB that is not UTF-8": (
            "commit",
            create_commit({key: [200] * value_bytes for key in "abcd"}),
        ),
    }
    with Cluster(shard_count=2) as cluster:
        refused_count = 0
        for name, request in requests.items():
            status, response = cluster.call_procedure(*request)
            print(f"{name}: {status} {response.get('message', '')}")
            refused_count += status != 200
        return refused_count > 0, f"{refused_count} of {len(requests)} requests were refused"


run_main(run_test)
