#!/usr/bin/env python3
"""Runs the differential test on seed 200359, whose searches each have a time limit of 3 s."""

import contextlib
import os
import signal
import subprocess
import time
import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_crate import (
    CHECKOUT,
    ENVIRONMENT,
    TARGET_DIRECTORY,
    create_directory,
    require_condition,
    run_test,
)

# The other programs of the batch take at most 15 s each.
RUN_TIMEOUT_SECONDS = 120
BUILD_TIMEOUT_SECONDS = 1200


def run_seed(is_control: bool) -> tuple[bool, str]:
    seed = 200358 if is_control else 200359
    subprocess.run(
        ["cargo", "build", "--quiet", "--release", "-p", "pavane-conformance"],
        cwd=CHECKOUT,
        env=ENVIRONMENT,
        check=True,
    )
    build_directory = TARGET_DIRECTORY / "conformance"
    executable = build_directory / "target/debug/batch_0"
    executable.unlink(missing_ok=True)
    with create_directory() as directory:
        output_path = directory / "reports.jsonl"
        command = [
            TARGET_DIRECTORY / "release/pavane-conformance",
            "--differential",
            "--first-seed",
            str(seed),
            "--count",
            "1",
        ]
        command += ["--jobs", "4", "--build-directory", build_directory, "--output", output_path]
        process = subprocess.Popen(
            command, cwd=CHECKOUT, stdout=subprocess.DEVNULL, start_new_session=True
        )
        try:
            deadline = time.monotonic() + BUILD_TIMEOUT_SECONDS
            while not executable.exists():
                require_condition(
                    process.poll() is None and time.monotonic() < deadline,
                    f"{executable} was not built",
                )
                time.sleep(0.1)
            start_time = time.monotonic()
            process.wait(timeout=RUN_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return True, f"seed {seed} has no report after {RUN_TIMEOUT_SECONDS} s"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        require_condition(
            f'"seed":{seed}' in output_path.read_text(),
            f"the test ended without a report of seed {seed}",
        )
    return False, f"seed {seed} has a report after {time.monotonic() - start_time:.0f} s"


run_test(run_seed)
