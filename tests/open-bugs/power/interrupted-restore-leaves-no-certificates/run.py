"""Kills an in-place `restore` while it sets aside tls/, or permits/, and repeats it twice. It needs root, cc and mkfs.ext4."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machine import EXECUTABLES, DataDirectory, Disk, create_topology, run_test


def repeat_restore(data, restore_arguments):
    """Returns the error of `up`, or None if the cluster serves the backup."""
    for _ in range(2):
        exit_code = data.run_command(*restore_arguments, check=False).returncode
        result = data.run_command("up", "--timeout", 20, check=False)
        print(f"the repeated `restore` exits with {exit_code}, and `up` with {result.returncode}: {result.stdout.strip()[:200]}")
        if result.returncode == 0:
            return None if data.scan_keys() == {"key": "value"} else "the restored keys differ"
    return result.stdout.strip().splitlines()[0]


def find_bug(sandbox, has_trigger):
    disk, topology, errors = Disk(sandbox), sandbox.write_topology(create_topology(uses_tls=True)), []
    for name in ("tls", "permits"):
        data, backup = DataDirectory(disk, f"data-{name}"), sandbox.root / f"backup-{name}"
        data.run_command("up", "--topology", topology, "--executables", EXECUTABLES)
        data.commit_writes({"key": "value"})
        data.run_command("backup", backup)
        data.run_command("down")
        restore_arguments = ("restore", backup, "--topology", topology)
        if name == "permits":
            # A restored cluster that has not started has unused permits.
            data.run_command(*restore_arguments)
        data.run_command(
            *restore_arguments,
            check=False,
            fault=disk.create_fault("kill", 2, " restore ", f"rename /data-{name}/{name}/") if has_trigger else None,
        )
        print("killed at:", sandbox.read_fault())
        errors += filter(None, [repeat_restore(data, restore_arguments)])
        disk.kill_processes()
    return errors and f"after an interrupted `restore` and its repetitions, `up` fails: {errors}"


run_test(find_bug)
