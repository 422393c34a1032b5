"""Fails one write of `certificates issue-machine` with ENOSPC, and repeats the command. It needs root, cc and mkfs.ext4."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machine import EXECUTABLES, DataDirectory, Disk, create_topology, require, run_test


def find_bug(sandbox, has_trigger):
    data = DataDirectory(Disk(sandbox))
    data.run_command("init", "--topology", sandbox.write_topology(create_topology(uses_tls=True)), "--executables", EXECUTABLES)
    for mode in ("enospc", "kill"):
        arguments = ("certificates", "issue-machine", "a", data.disk.path / mode)
        if has_trigger:
            result = data.run_command(*arguments, check=False, fault=data.disk.create_fault(mode, 4, " certificates ", f"write /{mode}/"))
            require(result.returncode != 0, "the fault was not injected")
        result = data.run_command(*arguments, check=False)
        if result.returncode != 0:
            print("left behind:", sorted(path.name for path in arguments[-1].rglob("*")))
            return f"after the fault `{mode}`, the repetition exits with {result.returncode}: {result.stdout.strip()}"


run_test(find_bug)
