"""Corrects a mistyped host by repeating `export` in the operator's directory, before the old host has exported."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


def test_corrected_export(cluster, is_control):
    cluster.create_machines("abcd")
    # Each group has one replica, so each machine has the only copy of one group.
    sizes = {"replica_count": 1, "gateway_count": 3}
    cluster.start_cluster("abc", cluster.write_topology("abc", **sizes))
    expected_values = cluster.write_sample_keys()
    mistyped = cluster.write_topology("abc", overrides={"c": {"host": "10.37.44.2"}}, **sizes)
    correct = cluster.write_topology("abc", overrides={"c": {"host": cluster.get_host("d")}}, **sizes)

    # "Moving stored data" in docs/operations/grow.md. `c` is the old host, and `d` the new one.
    cluster.run_command("c", "down")
    if not is_control:
        cluster.run_command(OPERATOR, "export", "--topology", mistyped)
    if cluster.run_command(OPERATOR, "export", "--topology", correct, check=False).returncode != 0:
        return True, "the operator's directory refuses the documented correction"
    export = cluster.run_command("c", "export", "--topology", correct, check=False)
    cluster.provision_machine("c", "d")
    subprocess.run(["cp", "-a", cluster.get_directory("c") / "nodes", cluster.get_directory("d")], check=True)
    cluster.run_up("d", check=False)
    cluster.run_command("c", "bootstrap", "--timeout", 15, check=False)
    if cluster.wait_for_service(timeout_s=20, check=False):
        values = cluster.read_values(cluster.list_gateway_addresses(), expected_values)
        return values != expected_values, f"the store serves, and has all keys: {values == expected_values}"
    cluster.run_command(OPERATOR, "status")

    # The way back: the original topology, and a start on the old host.
    cluster.run_command("d", "down")
    original = cluster.write_topology("abc", **sizes)
    cluster.run_command(OPERATOR, "export", "--topology", original, check=False)
    cluster.run_command("c", "export", "--topology", original, check=False)
    cluster.run_up("c", check=False)
    can_return = cluster.wait_for_service(timeout_s=15, check=False)
    return True, (
        f"`export` on the old host exits with {export.returncode}, and the intact only copy counts as lost; "
        f"it serves again on the old host: {can_return}"
    )


run_test(test_corrected_export)
