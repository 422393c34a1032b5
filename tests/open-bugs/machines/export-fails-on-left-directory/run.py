"""Moves one replica, and later exports all machines to new hosts."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


def test_export_after_move(cluster, is_control):
    cluster.create_machines("abcd")
    cluster.start_cluster("abcd", cluster.write_topology("abcd"))
    cluster.write_sample_keys()
    if not is_control:
        cluster.run_command("d", "move", "shard-0-0", "--to", "d")
    cluster.run_init(OPERATOR, cluster.write_topology("abcd"), is_quiet=True)
    for machine in "abcd":
        cluster.run_command(machine, "down", is_quiet=True)
    overrides = {machine: {"host": cluster.get_host(successor)} for machine, successor in zip("abcd", "efgh")}
    topology_path = cluster.write_topology("abcd", overrides=overrides)
    failed_machines = [
        machine
        for machine in [OPERATOR, *"abcd"]
        if cluster.run_command(machine, "export", "--topology", topology_path, check=False).returncode
    ]
    return bool(failed_machines), f"`export` fails on these machines: {failed_machines}"


run_test(test_export_after_move)
