"""Changes only a machine's address, by the steps of the manual. The machine reboots to get that address."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


NEW_HOST = "10.37.3.9"


def test_address_change(cluster, is_control):
    cluster.create_machines("abc")
    cluster.start_cluster("abc", cluster.write_topology("abc", replica_count=1))
    topology_path = cluster.write_topology("abc", replica_count=1, overrides={"c": {"host": NEW_HOST}})
    cluster.run_command("c", "down")
    cluster.run_command(OPERATOR, "export", "--topology", topology_path)
    cluster.run_command("c", "export", "--topology", topology_path)
    cluster.provision_machine("c")
    if not is_control:
        cluster.reboot_machine("c")
    cluster.run_script("c", f"ip address add {NEW_HOST}/24 dev eth0")
    up = cluster.run_up("c", check=False)
    if cluster.wait_for_service(timeout_s=15, check=False):
        return False, "the store serves without `bootstrap`"
    cluster.run_command(OPERATOR, "status")
    cluster.run_command(OPERATOR, "bootstrap", "--timeout", 5, check=False)
    return "bootstrap" not in up.stdout, f"the store does not serve, and `up` printed: {up.stdout.strip()}"


run_test(test_address_change)
