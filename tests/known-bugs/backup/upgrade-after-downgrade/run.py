#!/usr/bin/env python3
"""A second upgrade from 0.3.0, after a return to it by `rollback` and `restore`, reports every disk as lost.

`--control` omits the first upgrade, and keeps the restore.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from releases import build_release
from store_cluster import CURRENT_RELEASE, Cluster, run_test


def find_bug(is_control):
    old_release = build_release("0.3.0")
    with Cluster(release=old_release) as cluster:
        cluster.create()
        cluster.commit_writes({"first": "1"})
        cluster.run_command("backup", cluster.root / "backup")
        cluster.run_command("down")

        if not is_control:
            cluster.release = CURRENT_RELEASE
            cluster.start_all("--executables", CURRENT_RELEASE.executables)
            cluster.run_command("down")
            print(cluster.run_command("rollback").stdout.strip())
            cluster.release = old_release
        cluster.run_command("restore", cluster.root / "backup")
        cluster.start_all()
        cluster.commit_writes({"second": "2"})
        cluster.run_command("down")

        cluster.release = CURRENT_RELEASE
        if not cluster.start_all(
            "--executables", CURRENT_RELEASE.executables, timeout_seconds=15, check=False
        ):
            problems = [node["problem"] or "" for node in cluster.get_status()["nodes"]]
            lost_count = sum("its stored data is lost" in problem for problem in problems)
            return f"the current data of 0.3.0 does not open: {lost_count} replicas report `its stored data is lost`"
        values = cluster.read_values(["first", "second"])
        return None if values == {"first": "1", "second": "2"} else f"wrong values: {values}"


run_test(find_bug)
