#!/usr/bin/env python3
"""A gateway loses the answers of a shard while it renews a lease of 5 s. `--control` sends no renewal."""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, post_request, run_script, send_request

TTL_MS = 5000


def run_test(is_control):
    with Cluster(shard_count=1, footer="[runtime]\nallow_fault_injection = true\n") as cluster:
        first, second = cluster.gateways
        request = {
            "client_id": "a",
            "request_id": 1,
            "name": "name",
            "holder": "a",
            "ttl_ms": TTL_MS,
        }
        token, start_time = (
            post_request(first, "acquire_lease", request)[1]["token"],
            time.monotonic(),
        )
        partition = json.dumps({"drop_from": [f"shard-0-{index}" for index in range(3)]})
        assert send_request(first, "POST", "/partition", partition)[0] == 200
        if is_control:
            status, response = None, time.sleep(14)
        else:
            status, response = post_request(first, "renew_lease", {"name": "name", "token": token})
        lease, elapsed_seconds = (
            post_request(second, "get_lease", {"name": "name"})[1],
            time.monotonic() - start_time,
        )
        print(
            f"renewal: {status} {response}; {elapsed_seconds:.1f} s after the grant the lease is {lease}"
        )
        if status == 503 and lease and elapsed_seconds > 2 * TTL_MS / 1000:
            return f"the only renewal was refused as `unavailable`, but the lease of {TTL_MS} ms is held after {elapsed_seconds:.1f} s"
        return None


run_script(run_test)
