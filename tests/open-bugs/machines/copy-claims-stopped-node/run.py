"""Replaces the authority in a copy of the data directory, while one node of the original is stopped."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import EXECUTABLES, OPERATOR, run_test


def test_copied_directory(cluster, is_control):
    topology_path = cluster.root / "topology.toml"
    machines = "".join(
        f'[[machine]]\nname = "{name}"\nhost = "127.37.0.{index + 1}"\nfirst_port = 7000\n' for index, name in enumerate("abc")
    )
    topology_path.write_text("tls = true\n" + cluster.write_topology("", shard_count=1).read_text() + machines)
    cluster.run_command(OPERATOR, "up", "--topology", topology_path, "--executables", EXECUTABLES)
    cluster.run_command(OPERATOR, "down")
    # The copy takes pids/ and nodes/ along.
    subprocess.run(["cp", "-a", OPERATOR, "copy"], cwd=cluster.root, check=True)
    if is_control:
        subprocess.run(["rm", "-r", "copy/pids"], cwd=cluster.root, check=True)
    for action in ["add-authority", "renew", "remove-old-authorities"]:
        if cluster.run_command(OPERATOR, "certificates", action, directory="copy", check=False).returncode != 0:
            return False, "the rotation is refused, because the nodes do not answer"
    cluster.run_up(OPERATOR)
    accepts_old_client = cluster.call_endpoint("127.37.0.1:7000", "/status")[0] == 200
    return accepts_old_client, f"the rotation succeeded without --skip-unreachable; nodes accept the old authority: {accepts_old_client}"


run_test(test_copied_directory)
