"""Runs bench/run_nightly.py with `--executables`, on the checker of a small crate in place of each package."""

import shutil
import subprocess
import sys
from pathlib import Path

from protocol_crate import (
    CHECKOUT,
    ENVIRONMENT,
    RESOURCE_FLAGS,
    TARGET_DIRECTORY,
    require_condition,
    run_pavane,
)

PACKAGES = ["sequencer", "metastore", "lease", "two-phase-commit", "replicated-log"]


def install_checkers(crate: Path, package: str, expected_exit_code: int) -> None:
    """Builds the checker of `crate`, and copies it to `crate/executables` under each name of `PACKAGES`."""
    exit_code = run_pavane(crate, "check", *RESOURCE_FLAGS).returncode
    require_condition(
        exit_code == expected_exit_code,
        f"`pavane check` exits with {exit_code}, expected {expected_exit_code}",
    )
    (crate / "executables").mkdir(exist_ok=True)
    for name in PACKAGES:
        shutil.copy(
            TARGET_DIRECTORY / "pavane" / package / "release/pavane-check",
            crate / "executables" / name,
        )


def add_bug(crate: Path) -> None:
    path = crate / "src/lib.rs"
    require_condition("self.count += 1" in path.read_text(), f"{path} has no increment")
    path.write_text(path.read_text().replace("self.count += 1", "self.count += 2"))


def run_nightly(crate: Path, *arguments: str) -> int:
    command = [
        sys.executable,
        "-B",
        CHECKOUT / "bench/run_nightly.py",
        "--executables",
        "executables",
        *arguments,
        *RESOURCE_FLAGS,
    ]
    result = subprocess.run(
        command, cwd=crate, env=ENVIRONMENT, capture_output=True, text=True, timeout=600
    )
    lines = [
        line
        for line in (result.stderr + result.stdout).splitlines()
        if line and not line.startswith("|")
    ]
    print(
        f"$ bench/run_nightly.py {' '.join(arguments)}",
        *lines,
        f"exit code {result.returncode}",
        sep="\n",
        flush=True,
    )
    require_condition("Traceback" not in result.stderr, "bench/run_nightly.py failed")
    return result.returncode
