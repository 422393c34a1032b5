"""Misspells one letter of a failure domain, and then stops the machines of that zone."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


def test_misspelled_domain(cluster, is_control):
    cluster.create_machines("abcd")
    domains = {"a": "zone-a", "b": "zone-a" if is_control else "zome-a", "c": "zone-b", "d": "zone-c"}
    topology_path = cluster.write_topology(
        "abcd", gateway_count=4, overrides={machine: {"domain": domain} for machine, domain in domains.items()}
    )
    init = cluster.run_init(OPERATOR, topology_path, check=False)
    if init.returncode != 0 or "zome-a" in init.stdout:
        return False, "`init` reports the misspelled domain"
    cluster.start_cluster("abcd", topology_path)
    gateways = cluster.list_gateway_addresses()
    values = cluster.write_sample_keys()
    for machine in "ab":
        cluster.signal_machine(machine, signal.SIGKILL)
    can_commit = bool(cluster.commit_writes(gateways, values, timeout_s=20))
    return not can_commit, f"the store commits after the failure of zone-a: {can_commit}"


run_test(test_misspelled_domain)
