#!/usr/bin/env python3
"""A changed constant of another crate is not noticed although a statement with a variable names it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from code_edits import record_outcome, run_edit
from protocol_cluster import run_find

DEPENDENCY = "pub const COMMIT: u8 = VALUE; pub struct Decision; impl Decision { pub const YES: u8 = VALUE; }"
EXPRESSIONS = {
    "macro_argument": "matches!(code, codes::COMMIT)",
    "associated": "code == codes::Decision::YES",
}


def run_experiment(is_control):
    expressions = {"plain": "code == codes::COMMIT"} if is_control else EXPRESSIONS
    statements = {name: record_outcome(name, text) for name, text in expressions.items()}
    dependencies = [DEPENDENCY.replace("VALUE", value) for value in "12"]
    return run_edit("find-constants", statements, ("", ""), dependencies)


run_find(run_experiment)
