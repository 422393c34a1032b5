#!/usr/bin/env python3
"""Run the scripts of tests/open-bugs, each of which is expected to show its bug."""

import argparse
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent.parent / "tests/open-bugs"
BUG_EXIT_CODE = 1
RESULTS = {0: "passed", BUG_EXIT_CODE: "shown"}
# Generous, since the scripts wait for each other's builds.
TIMEOUT_SECONDS = 900
CLEANUP_TIMEOUT_SECONDS = 60


def run_script(log_directory: Path, name: str) -> bool:
    """Return whether the script `name` has shown its bug."""
    start_time = time.monotonic()
    with (log_directory / f"{name.replace('/', '.')}.log").open("w") as log:
        command = [sys.executable, "-B", str(DIRECTORY / name / "run.py")]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    try:
        result = RESULTS.get(process.wait(TIMEOUT_SECONDS), "error")
    except subprocess.TimeoutExpired:
        result = "timeout"
        # The script then stops its cluster.
        process.send_signal(signal.SIGINT)
        try:
            process.wait(CLEANUP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
    print(f"{result:8}{name} in {time.monotonic() - start_time:.0f} s", flush=True)
    return result == RESULTS[BUG_EXIT_CODE]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--logs", type=Path, required=True)
    arguments = parser.parse_args()
    arguments.logs.mkdir(parents=True, exist_ok=True)
    # A background job ignores this signal, and the scripts would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)

    names = {str(path.parent.relative_to(DIRECTORY)) for path in DIRECTORY.glob("*/*/run.py")}
    deterministic_names = (DIRECTORY / "deterministic.txt").read_text().split()
    other_names = sorted(names.difference(deterministic_names))
    run = partial(run_script, arguments.logs)
    # Most deterministic scripts compile a protocol, and Cargo runs one of those builds at a time.
    with (
        ThreadPoolExecutor(max(arguments.jobs // 4, 1)) as deterministic_executor,
        ThreadPoolExecutor(arguments.jobs) as other_executor,
    ):
        deterministic_results = deterministic_executor.map(run, deterministic_names)
        shown_count = sum(other_executor.map(run, other_names))
        missed_names = [
            name
            for name, is_shown in zip(deterministic_names, deterministic_results, strict=True)
            if not is_shown
        ]
    for name in missed_names:
        print(f"{name} is deterministic, and did not show its bug; see {arguments.logs}")
    total_count = shown_count + len(deterministic_names) - len(missed_names)
    print(f"{total_count} of {len(names)} scripts showed their open bug, as expected")
    return int(bool(missed_names) or 2 * shown_count < len(other_names))


if __name__ == "__main__":
    sys.exit(main())
