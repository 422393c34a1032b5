#!/usr/bin/env python3
"""A running loop sends no keepalive to a name that acts only after it."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_find

TOPOLOGY = '[[group]]\nkind = "gateway"\n[[group]]\nkind = "worker"\n[parameters]\nNode.abandon_timeout = "2s"\n'


def run_experiment(is_control):
    source = (DIRECTORY / "protocol.rs").read_text()
    if is_control:
        # An arm that is never taken.
        source = source.replace(
            "// CONTROL", "if worker.(self.needs_report) { worker.(()) -> gateway._: (); }"
        )
    with Cluster("find-keepalive", source, TOPOLOGY) as cluster:
        cluster.start_cluster()
        response = cluster.send_request("gateway-0", "scan", timeout_seconds=20)
        return response != (200, 50), f"`scan` returned {response}"


run_find(run_experiment)
