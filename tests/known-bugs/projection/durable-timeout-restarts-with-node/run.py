#!/usr/bin/env python3
"""Each restart gives the timeout of a durable frame its whole duration again."""

import sys
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_find

PERIOD_SECONDS, PERIOD_COUNT = 2, 6
TOPOLOGY = '[[group]]\nkind = "hotel"\n[runtime]\ndrain_timeout = "100ms"\n'


def run_experiment(is_control):
    with Cluster(
        "find-timeout-restart", (DIRECTORY / "protocol.rs").read_text(), TOPOLOGY
    ) as cluster:
        cluster.start_cluster()
        cluster.call_procedure("hotel-0", "reserve")
        for _ in range(PERIOD_COUNT):
            time.sleep(PERIOD_SECONDS)
            if not is_control:
                cluster.run_cluster_command("restart")
        expired_count = cluster.call_procedure("hotel-0", "count_expired")
        return (
            expired_count == 0,
            f"{expired_count} of 1 timeouts of 4 s fired in {PERIOD_SECONDS * PERIOD_COUNT} s of uptime",
        )


run_find(run_experiment)
