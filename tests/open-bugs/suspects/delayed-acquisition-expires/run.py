"""A storage node misses the outcomes of its acquisitions for 1 s. It learns of its leases in time, but lets them expire."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import FAULT_INJECTION, Cluster, require, run_main

LEASE_COUNT, TTL_MS = 8, 3400


def run_experiment(has_trigger):
    with Cluster(storage_count=1, has_disks=False, topology_suffix=FAULT_INJECTION) as cluster:
        cluster.start_cluster()
        holders = [name for name, node in cluster.nodes.items() if node["kind"] == "storage"]
        # A first lease opens the node's connection to the gateway.
        require(
            cluster.call_store("assign_leases", {"names": ["first"], "ttl_ms": 60_000}), f"assign_leases failed: {cluster.last_response}"
        )
        time.sleep(1)
        body = {"names": [f"lease-{index}" for index in range(LEASE_COUNT)], "ttl_ms": TTL_MS}
        require(cluster.call_store("assign_leases", body), f"assign_leases failed: {cluster.last_response}")
        # The node spreads its acquisitions over the next 200 ms.
        cluster.set_partition(holders, cluster.gateway_names * has_trigger, is_one_way=True)
        time.sleep(1)
        cluster.set_partition(holders, [])
        time.sleep(8)
        entries = require(cluster.call_store("read_log", {"from": 1, "limit": 1000}), "read_log failed")["entries"]
        print(f"Statistics: {cluster.call_store('get_holder_statistics', {})}")
        if expiry_count := sum(entry["client_id"] == "!expiry" for entry in entries):
            return f"{expiry_count} of {LEASE_COUNT} leases with ttl_ms={TTL_MS} expired after a link was broken for 1 s"


run_main(run_experiment)
