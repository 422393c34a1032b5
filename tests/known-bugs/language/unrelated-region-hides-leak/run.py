#!/usr/bin/env python3
"""A `within` in an unrelated procedure turns off the check for leaked durable frames."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_find

REGION = "within source.(Duration::from_secs(1)) { wait source.(self.is_ready); }"


def run_experiment(is_control):
    source = (DIRECTORY / "protocol.rs").read_text()
    if is_control:
        source = source.replace(
            REGION, "wait source.(self.is_ready) timeout (Duration::from_secs(1)) else {}"
        )
    with Cluster("find-hidden-leak", source, "") as cluster:
        report = cluster.check_scenario("transfer")
        return report[
            "exit_code"
        ] == 0, f"the stuck transfer gives `{report['result']}`, violation {report['violation']}"


run_find(run_experiment)
