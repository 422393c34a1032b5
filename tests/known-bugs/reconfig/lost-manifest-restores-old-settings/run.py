#!/usr/bin/env python3
"""`up` restores a lost cluster.json from the directory of a node that has left the machine, with that node's old settings."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import run_test

OLD_SETTINGS = "[runtime]\nallow_fault_injection = true\n"


def test_restoration(cluster, is_control):
    cluster.start_cluster("abc", cluster.write_topology("abc", extra_text=OLD_SETTINGS))
    cluster.run_init(
        "admin", cluster.write_topology("abcd", extra_text=OLD_SETTINGS), is_quiet=True
    )
    for machine in "abcd":
        cluster.copy_directory("admin", machine)
    # `up` takes the first copy in the order of the directory listing.
    name = next(
        name
        for name in os.listdir(cluster.get_directory("a") / "nodes")
        if not name.startswith("gateway")
    )
    if not is_control:
        cluster.run_command("d", "move", name, "--to", "d")
    cluster.run_init("a", cluster.write_topology("abcd"))
    cluster.run_command("a", "restart", is_quiet=True)

    cluster.run_command("a", "down")
    (cluster.get_directory("a") / "cluster.json").unlink()
    cluster.run_up("a")
    manifest = cluster.load_manifest("a")
    status, _ = cluster.call_endpoint(cluster.find_gateway_address("a"), "/partition", {})
    return status == 200, (
        f"the restored manifest has the settings {manifest['runtime']} and the machines "
        f"{[machine['name'] for machine in manifest['machines']]}; POST /partition gives {status}"
    )


run_test(test_restoration)
