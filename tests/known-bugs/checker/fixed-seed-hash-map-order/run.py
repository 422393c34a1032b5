#!/usr/bin/env python3
"""Compares the iteration order of a `HashMap` with a fixed seed in the checker and in a node."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_crate import Cluster, check_scenario, create_crate, require_condition, run_test

TOPOLOGY = '[[machine]]\nname = "local"\nhost = "127.18.0.3"\n\n[[group]]\nkind = "scheduler"\n'
JOBS = [1, 2]


def compare_orders(is_control: bool) -> tuple[bool, str]:
    with create_crate("fixed-seed-hash-map-order", DIRECTORY / "src") as crate:
        if is_control:
            path = crate / "src/lib.rs"
            path.write_text(path.read_text().replace("usize = 1024", "usize = 0"))
        passed_jobs = [
            job for job in JOBS if check_scenario(crate, f"next-is-{job}")["exit_code"] == 0
        ]
        with Cluster(crate, TOPOLOGY) as cluster:
            for job in JOBS:
                require_condition(
                    cluster.send_request("scheduler-0", "add", {"job": job})[0] == 200,
                    "`add` failed",
                )
            status, next_job = cluster.send_request("scheduler-0", "get_next", {})
            require_condition(status == 200, "`get_next` failed")
    summary = (
        f"the checker proves that the next job is {passed_jobs}, and the node returns {next_job}"
    )
    return any(job != next_job for job in passed_jobs), summary


run_test(compare_orders)
