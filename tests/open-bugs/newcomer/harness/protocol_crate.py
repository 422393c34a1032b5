"""Builds a protocol crate against the checkout in the current directory, and runs `pavane` on it."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path

CHECKOUT = Path.cwd()
PAVANE = CHECKOUT / "target/release/pavane"
TARGET_DIRECTORY = CHECKOUT / "target/open-bugs"
ENVIRONMENT = os.environ | {"CARGO_TARGET_DIR": str(TARGET_DIRECTORY)}
RESOURCE_FLAGS = ["--threads", "4", "--memory", "3G"]
COMMAND_TIMEOUT_SECONDS = 1200


class HarnessError(Exception):
    """A precondition of the test does not hold, so the run has no verdict."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise HarnessError(message)


def wait_until(is_met: Callable[[], object], description: str, timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_met():
        require_condition(time.monotonic() < deadline, f"timeout of {timeout_seconds} s before {description}")
        time.sleep(0.05)


def write_crate(directory: Path, package: str, source_directory: Path) -> None:
    """Writes the crate `package` with a copy of `source_directory` as its `src`."""
    shutil.copytree(source_directory, directory / "src", copy_function=shutil.copy)
    (directory / "Cargo.toml").write_text(
        f'[package]\nname = "{package}"\nversion = "0.1.0"\nedition = "2024"\n\n'
        f"[dependencies]\npavane = {{ path = {json.dumps(str(CHECKOUT / 'crates/pavane'))} }}\n"
    )


@contextlib.contextmanager
def create_directory() -> Iterator[Path]:
    """Yields a temporary workspace root that has the lock file of the checkout."""
    require_condition(PAVANE.exists(), f"{PAVANE} does not exist; run from the root of a built checkout")
    with tempfile.TemporaryDirectory(prefix="pavane-bug-") as name:
        shutil.copy(CHECKOUT / "Cargo.lock", name)
        yield Path(name)


@contextlib.contextmanager
def create_crate(package: str, source_directory: Path) -> Iterator[Path]:
    with create_directory() as directory:
        write_crate(directory, package, source_directory)
        yield directory


def run_pavane(directory: Path, *arguments: object, is_printed: bool = True) -> subprocess.CompletedProcess[str]:
    command = [str(PAVANE), *map(str, arguments)]
    result = subprocess.run(command, cwd=directory, env=ENVIRONMENT, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    if is_printed:
        print(f"$ pavane {' '.join(command[1:])}\n{result.stdout}{result.stderr}exit code {result.returncode}", flush=True)
    return result


def check_scenario(directory: Path, scenario: str, *flags: object) -> dict:
    """Returns the JSON report of `scenario`, with the `exit_code` of `pavane check`."""
    arguments = ["check", "--scenario", scenario, "--json", "--quiet", *RESOURCE_FLAGS, *flags]
    result = run_pavane(directory, *arguments, is_printed=False)
    require_condition(result.stdout, f"`pavane check` exited with {result.returncode} without a report:\n{result.stderr}")
    report = json.loads(result.stdout)["scenarios"][0] | {"exit_code": result.returncode}
    bounds = "; ".join(f"{bound['name']} <= {bound['limit']}" for bound in report["bounds"])
    print(f"$ pavane check --scenario {scenario} {' '.join(map(str, flags))}")
    print(f"  {report['result']}, exit code {result.returncode}, {report['state_count']} states, engine {report['engine']}")
    details = [report["violation"], report["incomplete_reason"], *report["notes"], *report["warnings"], f"bounds: {bounds}"]
    print("".join(f"  {detail}\n" for detail in details if detail), end="", flush=True)
    return report


def run_test(test: Callable[[bool], tuple[bool, str]]) -> None:
    """Calls `test(is_control)`, which returns whether the bug occurred and a summary, and exits."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omits the trigger")
    is_control = parser.parse_args().control
    try:
        has_bug, summary = test(is_control)
    except (Exception, KeyboardInterrupt) as error:
        if not isinstance(error, HarnessError):
            traceback.print_exc(file=sys.stdout)
        print(f"RESULT: harness error: {error}")
        sys.exit(2)
    print(f"RESULT: {'BUG' if has_bug else 'no bug'}: {summary}")
    sys.exit(int(has_bug))
