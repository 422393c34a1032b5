#!/usr/bin/env python3
"""Compares the verdicts on three false passes with the responses of a node."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_crate import Cluster, check_scenario, create_crate, require_condition, run_test

TOPOLOGY = '[[machine]]\nname = "local"\nhost = "127.18.0.7"\n\n[[group]]\nkind = "server"\n'
# The requests of each scenario, and the last response, which violates its property.
WORKLOADS = {
    "large": ([("arrive", {"index": index}) for index in range(7)], False),
    "setup": ([("add", {"amount": -1})], -1),
    "hidden": ([("increment", {"is_hidden": True})] * 2, 2),
}


def compare_verdicts(is_control: bool) -> tuple[bool, str]:
    with create_crate("n11-known-false-passes", DIRECTORY / "src") as crate:
        passed_names = [
            name
            for name in WORKLOADS
            if check_scenario(crate, name + "-control" * is_control)["exit_code"] == 0
        ]
        with Cluster(crate, TOPOLOGY) as cluster:
            for name, (requests, expected) in WORKLOADS.items():
                responses = [cluster.send_request("server-0", *request) for request in requests]
                require_condition(
                    responses[-1] == (200, expected),
                    f"expected {expected} as the last response of `{name}`",
                )
    return bool(
        passed_names
    ), f"a node violates all three properties, and these scenarios pass: {passed_names}"


run_test(compare_verdicts)
