#!/usr/bin/env python3
"""Runs `pavane mutants --resume` after an edit of a file that the scenario includes."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_crate import create_crate, require_condition, run_pavane, run_test


def resume_after_edit(is_control: bool) -> tuple[bool, str]:
    with create_crate("mutants-resume-ignores-included-files", DIRECTORY / "src") as crate:
        require_condition(
            run_pavane(crate, "mutants", "--threads", 2).returncode == 0,
            "expected every mutant to be caught",
        )
        (crate / "src/request_count.txt").write_text("0\n")
        exit_code = run_pavane(
            crate, "mutants", "--threads", 2, *["--resume"] * (not is_control)
        ).returncode
        require_condition(exit_code in [0, 1], "expected a verdict")
    return (
        exit_code == 0,
        f"with a scenario that has no request, `pavane mutants` exits with {exit_code}; expected 1",
    )


run_test(resume_after_edit)
