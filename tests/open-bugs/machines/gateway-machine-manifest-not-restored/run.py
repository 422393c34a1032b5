"""Deletes cluster.json on a machine that hosts only gateways, and runs `up` there."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import run_test


def test_lost_manifest(cluster, is_control):
    cluster.create_machines("abcd")
    cluster.start_cluster("abcd", cluster.write_topology("abcd", overrides={"d": {"kinds": ["gateway"]}}))
    machine = "c" if is_control else "d"
    cluster.reboot_machine(machine)
    (cluster.get_directory(machine) / "cluster.json").unlink()
    exit_code = cluster.run_up(machine, check=False).returncode
    is_serving = exit_code == 0 and cluster.wait_for_service(timeout_s=30, check=False)
    return not is_serving, f"`up` exits with {exit_code}; all nodes serve: {is_serving}"


run_test(test_lost_manifest)
