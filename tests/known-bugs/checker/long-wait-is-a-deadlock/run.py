#!/usr/bin/env python3
"""Checks a request that a node answers after 2,100 starts of a timer."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_crate import Cluster, check_scenario, create_crate, require_condition, run_test

TOPOLOGY = '[[machine]]\nname = "local"\nhost = "127.18.0.8"\n\n[[group]]\nkind = "server"\n'


def compare_progress(is_control: bool) -> tuple[bool, str]:
    tick_count = 1900 if is_control else 2100
    with create_crate("n12-long-wait-is-a-deadlock", DIRECTORY / "src") as crate:
        report = check_scenario(crate, f"ticks-{tick_count}")
        with Cluster(crate, TOPOLOGY) as cluster:
            status, _ = cluster.send_request(
                "server-0", "await_ticks", {"tick_count": tick_count}, timeout_seconds=60
            )
            require_condition(status == 200, "`await_ticks` failed")
    return report[
        "exit_code"
    ] == 1, f"a node answers after {tick_count} ticks, and the result is {report['result']}"


run_test(compare_progress)
