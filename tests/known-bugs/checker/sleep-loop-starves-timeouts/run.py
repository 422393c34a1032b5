#!/usr/bin/env python3
"""Checks a request that ends at its timeout, beside a loop with `sleep` that runs for ever."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_crate import Cluster, check_scenario, create_crate, require_condition, run_test

TOPOLOGY = '[[machine]]\nname = "local"\nhost = "127.18.0.6"\n\n[[group]]\nkind = "server"\n'


def compare_progress(is_control: bool) -> tuple[bool, str]:
    scenario = "without-loop" if is_control else "with-loop"
    with create_crate("sleep-loop-starves-timeouts", DIRECTORY / "src") as crate:
        report = check_scenario(crate, scenario)
        with Cluster(crate, TOPOLOGY) as cluster:
            require_condition(
                cluster.send_request("server-0", "await_readiness", {}) == (200, False),
                "expected a response",
            )
    return (
        report["exit_code"] == 1,
        f"a node with the loop answers the request, and `{scenario}` has the result {report['result']}",
    )


run_test(compare_progress)
