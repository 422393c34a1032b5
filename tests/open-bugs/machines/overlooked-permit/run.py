"""Accepts a loss with --no-permits-left while permits are left, and later reimages all machines and runs `bootstrap`."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, HarnessError, run_test


def test_overlooked_permits(cluster, is_control):
    cluster.create_machines("abc")
    cluster.run_init(OPERATOR, cluster.write_topology("abc", shard_count=1))
    if is_control:
        shutil.rmtree(cluster.get_directory(OPERATOR) / "permits")
    for machine in "abc":
        cluster.provision_machine(machine)
    if any([cluster.run_command(machine, "accept-loss", "--no-permits-left", check=False).returncode for machine in "abc"]):
        return False, "`accept-loss` is refused"
    for machine in "abc":
        cluster.run_up(machine, is_quiet=True)
    cluster.wait_for_service("a")
    # Any command in the operator's directory would revoke the permits.
    expected_values = {"key": "value"}
    if not cluster.commit_writes(cluster.list_gateway_addresses("a"), expected_values):
        raise HarnessError("the key was not committed")
    for machine in "abc":
        cluster.reboot_machine(machine)
        shutil.rmtree(cluster.get_directory(machine))
    for machine in "abc":
        cluster.provision_machine(machine)
        cluster.run_up(machine, is_quiet=True)
    cluster.run_command(OPERATOR, "bootstrap", "--timeout", 10, check=False)
    if not cluster.wait_for_service(OPERATOR, timeout_s=15, check=False):
        return False, "the emptied nodes refuse to serve"
    values = cluster.read_values(cluster.list_gateway_addresses(), expected_values)
    lost_count = sum(values[key] != value for key, value in expected_values.items())
    return lost_count > 0, f"after `bootstrap` the store serves, and {lost_count} of {len(values)} confirmed keys are absent"


run_test(test_overlooked_permits)
