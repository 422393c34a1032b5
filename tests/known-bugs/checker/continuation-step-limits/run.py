#!/usr/bin/env python3
"""Checks two requests that a node answers within seconds, and that need 100 fair starts or 600 steps."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_crate import Cluster, check_scenario, create_crate, require_condition, run_test

TOPOLOGY = '[[machine]]\nname = "local"\nhost = "127.18.0.5"\n\n[[group]]\nkind = "server"\n'


def compare_progress(is_control: bool) -> tuple[bool, str]:
    tick_count, row_count = (50, 400) if is_control else (100, 600)
    with create_crate("continuation-step-limits", DIRECTORY / "src") as crate:
        reports = [
            check_scenario(crate, name) for name in [f"ticks-{tick_count}", f"rows-{row_count}"]
        ]
        with Cluster(crate, TOPOLOGY) as cluster:
            for procedure, parameters in [
                ("await_ticks", {"tick_count": tick_count}),
                ("scan_after_timeout", {"row_count": row_count}),
            ]:
                require_condition(
                    cluster.send_request("server-0", procedure, parameters)[0] == 200,
                    f"`{procedure}` failed",
                )
    kinds = {
        report["name"]: report["violation"]["kind"] for report in reports if report["violation"]
    }
    return bool(
        kinds
    ), f"the node answers both requests, and the checker reports these violations: {kinds}"


run_test(compare_progress)
