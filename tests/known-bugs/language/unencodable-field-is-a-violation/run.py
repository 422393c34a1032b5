#!/usr/bin/env python3
"""The checker reports a panic for volatile fields with which a node runs."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_find

SOURCE = (DIRECTORY / "protocol.rs").read_text()


def run_experiment(is_control):
    source = (
        SOURCE.replace("{ Increment }", "{ Increment, Decrement }").replace("= 0.0", "= 1.0")
        if is_control
        else SOURCE
    )
    with Cluster(
        "find-unencodable", source, '[[group]]\nkind = "queue"\n[[group]]\nkind = "meter"\n'
    ) as cluster:
        violations = [
            name
            for name in ("one-variant", "nan")
            if cluster.check_scenario(name)["result"] == "violation"
        ]
        cluster.start_cluster()
        cluster.call_procedure("queue-0", "push")
        cluster.call_procedure("meter-0", "divide")
        return bool(violations), f"the nodes answer; scenarios with a violation: {violations}"


run_find(run_experiment)
