"""A backup from a machine lacks the machine that `replace` has added. `--control` takes it in the operator's directory."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, HarnessError, run_test


def find_bug(cluster, is_control):
    cluster.create_machines("abcd")
    cluster.start_cluster("abc", cluster.write_topology("abc", shard_count=1))
    writes = cluster.write_sample_keys()
    cluster.run_init(OPERATOR, cluster.write_topology("abcd", shard_count=1))
    cluster.provision_machine("d")
    cluster.run_command("d", "replace", "c", "--to", "d")
    cluster.run_command(OPERATOR if is_control else "a", "backup", cluster.root / "backup")
    cluster.signal_machine("", 9)
    for machine in (*"abd", OPERATOR):
        shutil.rmtree(cluster.get_directory(machine))
    cluster.run_command(OPERATOR, "restore", cluster.root / "backup")
    for machine in "abd":
        try:
            cluster.provision_machine(machine)
        except HarnessError as error:
            return True, f"the restored cluster has nodes on machine {machine}, but {error}"
        cluster.run_up(machine)
    cluster.run_command(OPERATOR, "bootstrap")
    cluster.wait_for_service()
    return cluster.read_values(cluster.list_gateway_addresses(), writes) != writes, "the restored cluster serves"


run_test(find_bug)
