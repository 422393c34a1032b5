#!/usr/bin/env python3
"""Runs the tests of the open bugs, each of which is expected to fail.

A test is `AREA/NAME/run.py` beside this file. It exits with 1 while its bug exists, with 0 when it
does not, and with 2 after an error of its own. With `--control` it omits the trigger.

Build first: `cargo build --release && target/release/pavane build -p metastore`. Some tests need root,
iproute2, nftables or openssl. The exit code is 1 if a test ends with an error, or if the README's
known issues and these tests differ. A test that depends on a race or on load can miss its bug.
"""

import argparse
import re
import subprocess
import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parent.parent
RESULTS = {0: "did not show its bug", 1: "failed as expected"}


def list_tests() -> list[str]:
    return sorted(str(path.parent.relative_to(DIRECTORY)) for path in DIRECTORY.glob("*/*/run.py"))


def run_test(name: str) -> bool:
    """Returns false if the test has ended with an error."""
    command = [sys.executable, "-B", str(DIRECTORY / name / "run.py")]
    process = subprocess.run(
        command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    print(f"{name}: {RESULTS.get(process.returncode, 'ended with an error')}", flush=True)
    if process.returncode != 1:
        print(process.stdout, flush=True)
    return process.returncode in RESULTS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", help="AREA or AREA/NAME; the default is all")
    parser.add_argument("--list", action="store_true", help="only prints their names")
    arguments = parser.parse_args()
    readme = (ROOT / "README.md").read_text(encoding="utf-8")
    listed_names = set(re.findall(r"\(tests/known-bugs/([\w-]+/[\w-]+)\)", readme))
    if difference := listed_names ^ set(list_tests()):
        sys.exit(f"either README.md or {DIRECTORY} lacks: {', '.join(sorted(difference))}")
    names = [name for name in list_tests() if name.startswith(tuple(arguments.prefixes or [""]))]
    if not names:
        parser.error(f"no test starts with any of {arguments.prefixes}")
    if arguments.list:
        print(*names, sep="\n")
        return 0
    return int(not all([run_test(name) for name in names]))


if __name__ == "__main__":
    sys.exit(main())
