"""Moves on both sides of a partition give two nodes one address. `--control` omits the partition."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


def find_bug(cluster, is_control):
    cluster.create_machines("abcd")
    cluster.start_cluster("abc", cluster.write_topology("abc", shard_count=1))
    topology_path = cluster.write_topology("abcd", shard_count=1)
    for machine in (OPERATOR, *"abc"):
        cluster.run_init(machine, topology_path, is_quiet=True)
    cluster.provision_machine("d")

    cluster.set_link("c", is_control)
    time.sleep(2)
    cluster.run_command("c", "move", "gateway-2", "--to", "d", check=False)
    cluster.run_command("d", "move", "shard-0-2", "--to", "d")
    cluster.set_link("c", True)
    time.sleep(5)

    for machine in "cd":
        cluster.run_up(machine, "--machine", machine, check=False)
    cluster.wait_for_service(timeout_s=10, check=False)
    cluster.run_init(OPERATOR, topology_path, check=False)
    names_by_address = {}
    for node in cluster.get_status()["nodes"]:
        names_by_address.setdefault(node["http_address"], []).append(node["name"])
    shared = {address: names for address, names in names_by_address.items() if len(names) > 1}
    return bool(shared), f"nodes with one address: {shared}"


run_test(find_bug)
