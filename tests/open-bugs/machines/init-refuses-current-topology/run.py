"""Changes a `first_port`, moves that machine's first node away, and runs `init` with the same topology on another machine."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


def test_unchanged_topology(cluster, is_control):
    cluster.create_machines("abcd")
    cluster.start_cluster("abcd", cluster.write_topology("abcd"))
    topology_path = cluster.write_topology("abcd", overrides={"c": {"first_port": 8000}})
    cluster.run_command("c", "down")
    cluster.run_init(OPERATOR, topology_path)
    cluster.run_up("c")
    cluster.wait_for_service()
    if not is_control:
        cluster.run_command(OPERATOR, "move", "shard-0-2", "--to", "d")
        cluster.run_up("d")
        cluster.wait_for_service()
    cluster.run_init(OPERATOR, topology_path)
    # As for each change of a parameter, and for each upgrade.
    failed_machines = [machine for machine in "abcd" if cluster.run_init(machine, topology_path, check=False).returncode]
    return bool(failed_machines), f"`init` with the cluster's current topology fails on these machines: {failed_machines}"


run_test(test_unchanged_topology)
