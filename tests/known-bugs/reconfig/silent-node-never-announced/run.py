#!/usr/bin/env python3
"""A storage node with a new address that reaches no peer in its first 30 s is never found by the cluster."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import run_test


def test_announcement(cluster, is_control):
    overrides = {machine: {"kinds": ["shard", "sequencer", "gateway"]} for machine in "abc"}
    overrides["d"] = {"kinds": ["storage"]}
    cluster.start_cluster(
        "abcd", cluster.write_topology("abcd", storage_count=2, overrides=overrides)
    )
    for machine in "abcd":
        cluster.run_command(machine, "down", is_quiet=True)

    # docs/reconfiguration.md: "Change a machine's `host` or `first_port`: `down` on it, `init`, `up` on it".
    overrides["d"]["first_port"] = cluster.first_port + 50
    cluster.run_init("d", cluster.write_topology("abcd", storage_count=2, overrides=overrides))
    cluster.run_up("d")
    time.sleep(1 if is_control else 33)
    for machine in "abc":
        cluster.run_up(machine)
    cluster.wait_for_service("d")

    time.sleep(10)
    body = {"names": ["first", "second"], "ttl_ms": 5000}
    status, response = cluster.call_endpoint(
        cluster.find_gateway_address("a"), "/v1/assign_leases", body, timeout_s=30
    )
    return status != 200, (
        f"status on d says is_serving = {cluster.get_status('d')['is_serving']}; "
        f"assign_leases gives {status} {response}"
    )


run_test(test_announcement)
