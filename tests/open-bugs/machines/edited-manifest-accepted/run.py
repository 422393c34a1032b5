"""Makes the witnesses full replicas by editing cluster.json, which `init` refuses to do."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, HarnessError, run_test


def test_edited_manifest(cluster, is_control):
    cluster.create_machines("abc")
    cluster.start_cluster("abc", cluster.write_topology("abc", shard_count=1, witness_count=1))
    gateways = cluster.list_gateway_addresses()
    # The witnesses drop these entries.
    for index in range(300):
        if not cluster.commit_writes(gateways, {f"key-{index}": "value"}):
            raise HarnessError("a commit has failed")
    time.sleep(2)
    for machine in "abc":
        cluster.run_command(machine, "down", is_quiet=True)
        manifest = cluster.load_manifest(machine)
        for node in [] if is_control else manifest["nodes"]:
            node.pop("is_witness", None)
        (cluster.get_directory(machine) / "cluster.json").write_text(json.dumps(manifest))
    if any([cluster.run_up(machine, check=False).returncode for machine in "abc"]):
        return False, "the edited manifest is refused"
    is_serving = cluster.wait_for_service(timeout_s=15, check=False)
    cluster.run_command(OPERATOR, "status")
    for path in (cluster.get_directory("c") / "logs").iterdir():
        for line in path.read_text().splitlines():
            if "ERROR" in line or "panicked" in line:
                print(line[:300])
    if is_control:
        return not is_serving, f"all nodes serve: {is_serving}"
    return True, f"`up` and the nodes accept the edited manifest; all nodes serve: {is_serving}"


run_test(test_edited_manifest)
