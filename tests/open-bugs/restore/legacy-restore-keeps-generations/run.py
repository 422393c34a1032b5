"""A replica that was moved under 0.5.0 counts as replaced after its backup is restored without that replica's log."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import CURRENT_RELEASE, Cluster, HarnessError, Workspace, build_previous_release, create_topology, run_test, wait_until

KEY_COUNT = 20
NODE_NAME = "shard-0-1"


def is_serving(cluster):
    return all(node["state"] == "serving" for node in cluster.get_status()["nodes"])


def create_machine_backups(workspace, is_control):
    """Runs 0.5.0 with one directory for each machine. Returns their backups, and the machine of NODE_NAME."""
    release = build_previous_release()
    machines = {name: Cluster(workspace, name, release) for name in "abcd"}
    first = machines["a"]
    topology = workspace.write_topology("original", create_topology(shard_count=1, machine_count=4))
    first.run_command("init", "--topology", topology, "--executables", release.executables)
    first.load_manifest()
    for name in "bcd":
        shutil.copytree(first.directory, machines[name].directory)
    for name, cluster in machines.items():
        cluster.run_command("up", "--machine", name)
    if not wait_until(lambda: is_serving(first), 40):
        raise HarnessError("0.5.0 does not serve")
    hosts = {node["name"]: node["machine"] for node in first.nodes if node["kind"] == "shard"}
    machine = hosts[NODE_NAME]
    if not is_control:
        machine = (set(machines) - set(hosts.values())).pop()
        machines[machine].run_command("move", NODE_NAME, "--to", machine)
        if not wait_until(lambda: is_serving(machines[machine]), 40):
            raise HarnessError("0.5.0 does not serve after the move")
    for index in range(KEY_COUNT):
        first.commit_writes({f"key-{index}": "value"})
    for cluster in machines.values():
        cluster.run_command("down")
    for name, cluster in machines.items():
        cluster.run_command("backup", workspace.root / f"backup-{name}")
    return {name: workspace.root / f"backup-{name}" for name in machines}, machine


def restore_cluster(workspace, name, backups):
    cluster = Cluster(workspace, name)
    topology = workspace.write_topology(name, create_topology(shard_count=1))
    cluster.run_command("restore", *backups, "--topology", topology, "--executables", CURRENT_RELEASE.executables)
    cluster.start(25, check=False)
    return cluster


def describe_problems(cluster):
    lines = cluster.run_command("status", check=False).stdout.splitlines()
    return "; ".join(line for line in lines if "does not serve" in line or "leader" in line and ":" in line and line.startswith("group"))


def find_bug(is_control):
    failures = []
    with Workspace() as workspace:
        backups, machine = create_machine_backups(workspace, is_control)

        cluster = restore_cluster(workspace, "partial", [path for name, path in backups.items() if name != machine])
        if not wait_until(lambda: is_serving(cluster), 5) or len(cluster.scan_keys()) != KEY_COUNT:
            print(describe_problems(cluster), cluster.send_request("read", {"keys": ["key-0"]}))
            failures.append("the restore of 3 of 4 machines' backups does not serve")
        cluster.kill_all()

        cluster = restore_cluster(workspace, "whole", backups.values())
        if len(cluster.scan_keys()) != KEY_COUNT:
            raise HarnessError("the restore of all backups lacks keys")
        cluster.run_command("kill", NODE_NAME)
        shutil.rmtree(cluster.directory / "nodes" / NODE_NAME)
        cluster.run_command("start", NODE_NAME)
        if not wait_until(lambda: is_serving(cluster), 20):
            print(describe_problems(cluster))
            failures.append(f"after the restore of all backups, {NODE_NAME} does not rejoin with an empty disk")
    return "; ".join(failures)


run_test(find_bug)
