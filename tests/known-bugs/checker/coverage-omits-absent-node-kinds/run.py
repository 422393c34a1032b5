#!/usr/bin/env python3
"""Tests whether the coverage lists the procedures of a node kind that no scenario has."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from nightly_script import install_checkers, run_nightly
from protocol_crate import RESOURCE_FLAGS, create_crate, run_pavane, run_test

PACKAGE = "coverage-omits-absent-node-kinds"


def measure_coverage(is_control: bool) -> tuple[bool, str]:
    with create_crate(PACKAGE, DIRECTORY / "src") as crate:
        if is_control:
            path = crate / "src/lib.rs"
            path.write_text(path.read_text().replace("NODE: bool = false", "NODE: bool = true"))
        install_checkers(crate, PACKAGE, expected_exit_code=0)
        is_listed = (
            "unreached statement"
            in run_pavane(crate, "check", "--coverage", *RESOURCE_FLAGS).stdout
        )
        exit_code = run_nightly(crate, "--results", "nightly")
    summary = f"no scenario runs `store`; `--coverage` lists it: {is_listed}; bench/run_nightly.py exits with {exit_code}"
    return not is_listed or exit_code == 0, summary


run_test(measure_coverage)
