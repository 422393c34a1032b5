"""Tests the verdicts of run_nightly.py, with a script in place of each package's checker."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import run_nightly

CHECKER_SOURCE = """#!{executable}
import json, sys

engine = sys.argv[sys.argv.index("--engine") + 1] if "--engine" in sys.argv else "stateful"
sites = dict(reached=[], unreached=[])
counts = ["node_count", "client_count", "state_count", "elapsed_seconds", "peak_in_flight"]
report = dict.fromkeys(counts, 1) | dict(name="only", result="{result}", engine=engine, sometimes=[])
print(json.dumps(dict(scenarios=[report | dict(coverage=dict(statement=sites, branch=sites))])))
"""
JOB_COUNT = len(run_nightly.PACKAGES)


class NightlyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.directory / "empty").mkdir()

    def install_checkers(self, result: str) -> None:
        for package in run_nightly.PACKAGES:
            path = self.directory / package
            path.write_text(CHECKER_SOURCE.format(executable=sys.executable, result=result))
            path.chmod(0o755)

    def run_script(self, arguments: str, expected_exit_code: int) -> int:
        """Returns the number of jobs that ran."""
        command = [sys.executable, run_nightly.__file__, "--executables", ".", *arguments.split()]
        process = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        self.assertNotIn("Traceback", process.stderr)
        self.assertEqual(process.returncode, expected_exit_code, process.stdout + process.stderr)
        return process.stderr.count(".only: ")

    def test_report_is_reused_only_for_the_same_code_and_flags(self) -> None:
        self.install_checkers("passed")
        self.assertEqual(self.run_script("--results first --threads 1", 0), JOB_COUNT)
        self.assertEqual(self.run_script("--results first --cache=1G", 0), 0)
        self.assertEqual(self.run_script("--results first --engine dpor", 0), JOB_COUNT)
        self.install_checkers("violation")
        self.assertEqual(self.run_script("--results first --engine dpor --match none", 1), 0)
        self.assertEqual(self.run_script("--results first --engine dpor", 1), JOB_COUNT)

    def test_pool_counts_only_its_own_reports_of_the_same_code(self) -> None:
        self.install_checkers("passed")
        self.run_script("--results first", 0)
        self.run_script("--results pooled --pool first", 0)
        self.run_script("--results pooled --pool empty", 1)
        self.install_checkers("violation")
        self.run_script("--results pooled --pool first", 1)

    def test_comparison_fails_after_a_failure_or_without_a_pair_of_reports(self) -> None:
        self.install_checkers("passed")
        self.run_script("--results first", 0)
        self.run_script("--results second --engine dpor --compare first", 0)
        self.run_script("--results second --engine dpor --compare empty", 1)
        self.install_checkers("violation")
        self.run_script("--results first", 1)
        self.run_script("--results second --engine dpor --compare first", 1)

    def test_source_hash_covers_sources_but_no_tests(self) -> None:
        def write_and_hash(name: str, text: str) -> str:
            path = self.directory / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
            return run_nightly.hash_sources(self.directory)

        names = ["Cargo.lock", "crates/core/src/host/mod.rs", "protocols/log/mutations.toml"]
        hashes = [write_and_hash(name, text) for text in ["old", "new"] for name in names]
        self.assertEqual(len(set(hashes)), len(hashes))
        self.assertEqual(write_and_hash("crates/core/tests/main.rs", ""), hashes[-1])


if __name__ == "__main__":
    unittest.main()
