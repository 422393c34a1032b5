"""If tls/ is a link, `restore --topology` exits with 0 and leaves no certificate. `--control` has a plain directory."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, Workspace, create_topology, run_test


def find_bug(is_control):
    with Workspace() as workspace:
        cluster = Cluster(workspace, "data").create(create_topology(shard_count=1, uses_tls=True))
        cluster.run_command("backup", workspace.root / "backup")
        cluster.run_command("down")
        if not is_control:
            (cluster.directory / "tls").rename(workspace.root / "secrets")
            (cluster.directory / "tls").symlink_to(workspace.root / "secrets")
        cluster.run_command("up")
        cluster.run_command("down")
        cluster.run_command("restore", workspace.root / "backup", "--topology", cluster.topology_path)
        result = cluster.run_command("up", "--timeout", 30, check=False)
        return f"`restore` exits with 0, and `up` fails: {result.stdout}" if result.returncode else None


run_test(find_bug)
