#!/usr/bin/env python3
"""A backup does not serve if an unreplicated node made its first write after it. `--control` lets it write before."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_builds import build_protocol
from store_cluster import Cluster, HarnessError, post_json, run_test


def set_balance(cluster, node_name):
    status, response = post_json(
        cluster.get_node(node_name)["address"], "set_balance", {"name": "ann", "amount": 30}
    )
    if status != 200:
        raise HarnessError(f"`set_balance` failed with {status}: {response}")


def find_bug(is_control):
    build = build_protocol((DIRECTORY / "protocol.rs").read_text(), "unwritten")
    with Cluster(release=build, groups='[[group]]\nkind = "bank"\ncount = 2\n') as cluster:
        cluster.create()
        set_balance(cluster, "bank-0")
        if is_control:
            set_balance(cluster, "bank-1")
        cluster.run_command("backup", cluster.root / "backup")
        set_balance(cluster, "bank-1")
        cluster.run_command("down")
        cluster.run_command("restore", cluster.root / "backup")
        result = cluster.run_command("up", "--timeout", 10, check=False)
        return (
            f"`up` exits with {result.returncode}: {result.stdout.splitlines()[-1].strip()}"
            if result.returncode
            else None
        )


run_test(find_bug)
