"""Checks the unchanged template with 16 threads under `ulimit -v` of 6 GiB."""

import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
import common

LIMIT_BYTES = 6 << 30


def reproduce_bug(directory, _, is_control):
    common.run_command(common.PAVANE, "new", "find-address-space", "--pavane-path", common.CHECKOUT, cwd=directory)
    crate_directory = directory / "find-address-space"
    common.run_pavane(crate_directory, "check", "--list", check=True)
    if not is_control:
        resource.setrlimit(resource.RLIMIT_AS, (LIMIT_BYTES, LIMIT_BYTES))
    result = common.run_pavane(crate_directory, "check", "--threads", "16", "--memory", "1G")
    return result.returncode not in range(4), f"`pavane check` exits with {result.returncode}"


if __name__ == "__main__":
    common.run_test(reproduce_bug)
