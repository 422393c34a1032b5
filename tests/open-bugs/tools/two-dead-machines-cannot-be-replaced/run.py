"""After `accept-loss`, two dead machines of three cannot be replaced. With `--control`, one of them only lost its disks."""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


def find_bug(cluster, is_control):
    cluster.create_machines("abcde")
    cluster.start_cluster("abc", cluster.write_topology("abc", shard_count=1))
    writes = cluster.write_sample_keys()
    addresses = cluster.list_gateway_addresses()[:1]
    cluster.run_init(OPERATOR, cluster.write_topology("abcde", shard_count=1))
    for machine in "de":
        cluster.provision_machine(machine)
    for machine in "bc":
        cluster.signal_machine(machine, signal.SIGKILL)
        shutil.rmtree(cluster.get_directory(machine) / "nodes")
    survivors, replacements = ("ab", {"c": "e"}) if is_control else ("a", {"b": "d", "c": "e"})
    for command in (["down"], ["accept-loss", "--skip-unreachable"], ["up"]):
        for machine in survivors:
            cluster.run_command(machine, *command)
    for dead, new in replacements.items():
        result = cluster.run_command(new, "replace", dead, "--to", new, "--timeout", 30, check=False)
        if result.returncode != 0:
            return True, f"the loss is accepted, but `replace {dead}` is refused, and the store stays down"
    cluster.wait_for_service()
    return cluster.read_values(addresses, writes) != writes, "the store serves"


run_test(find_bug)
