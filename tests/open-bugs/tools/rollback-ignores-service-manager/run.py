"""Under a service manager, `rollback` installs a build that never ran. `--control` starts the nodes with `up`."""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import EXECUTABLES, OPERATOR, run_test


def create_build(cluster, name, strip_option):
    """Returns other executables of the same sources, as another toolchain or profile yields them."""
    directory = shutil.copytree(EXECUTABLES, cluster.root / name)
    subprocess.run(["strip", strip_option, *directory.iterdir()], check=True)
    return directory


def find_bug(cluster, is_control):
    builds = [create_build(cluster, "second", "--strip-all"), create_build(cluster, "third", "--remove-section=.comment")]
    cluster.create_machines("abc")
    cluster.run_init(OPERATOR, cluster.write_topology("abc", shard_count=1))
    for machine in "abc":
        cluster.provision_machine(machine)
        if is_control:
            cluster.run_up(machine)
        for node in [] if is_control else cluster.load_manifest(machine)["nodes"]:
            if node["machine"] == machine:
                cluster.spawn_service(machine, node["name"])
    cluster.run_command(OPERATOR, "bootstrap")
    cluster.wait_for_service()
    cluster.write_sample_keys()
    for build in builds:
        cluster.run_command("a", "init", "--executables", build)
    cluster.run_command("a", "rollback")
    expected = (EXECUTABLES / "shard").read_bytes()
    directories = [path.parent.name for path in cluster.get_directory("a").glob("bin*/shard") if path.read_bytes() == expected]
    return "bin" not in directories, f"after `rollback`, the only build that has served is in: {directories}"


run_test(find_bug)
