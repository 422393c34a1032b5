"""Runs the commands of the checkout in the current directory on temporary clusters and crates."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path

CHECKOUT = Path.cwd()
PAVANE = CHECKOUT / "target/release/pavane"
METASTORE = CHECKOUT / "target/release/metastore"
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", CHECKOUT / "target/open-bugs")).absolute()
NAMESPACE_VARIABLE = "PAVANE_FIND_HAS_NAMESPACES"
STORE_GROUPS = """
group = [
    { kind = "shard", replicas = %(replica_count)d },
    { kind = "sequencer", replicas = %(replica_count)d },
    { kind = "gateway" },
]
"""


class HarnessError(Exception):
    """A precondition of the test does not hold, so the run has no verdict."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise HarnessError(message)


def run_command(*arguments: object, check: bool = True, timeout_seconds: float = 900, **options):
    """Returns the completed process, with both streams in `stdout`. With `check`, its exit code must be 0."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout_seconds,
        **options,
    )
    require_condition(not check or result.returncode == 0, f"{command} exited with {result.returncode}:\n{result.stdout}")
    return result


def print_result(label: str, result: subprocess.CompletedProcess) -> subprocess.CompletedProcess:
    print(f"$ {label}\n{result.stdout.strip()[-900:]}\nexit code {result.returncode}", flush=True)
    return result


def wait_until(predicate: Callable[[], object], description: str, timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        require_condition(time.monotonic() < deadline, f"no {description} within {timeout_seconds} s")
        time.sleep(0.02)


def start_process(cleanup: contextlib.ExitStack, *arguments: object, **options) -> subprocess.Popen:
    process = subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL, **options)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def run_cluster(data_directory: Path, *arguments: object, prefix: tuple = (), **options):
    return run_command(*prefix, PAVANE, "cluster", *arguments, "--data-dir", data_directory, **options)


def run_metastore(data_directory: Path, *arguments: object, prefix: tuple = (), **options):
    return run_command(*prefix, METASTORE, *arguments, "--data-dir", data_directory, **options)


def get_user_prefix(user_id: int) -> tuple:
    """Returns the command prefix that runs a program as `user_id`."""
    require_condition(os.geteuid() == 0, "this test needs root, to run programs as other users")
    return "setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"


def share_executables(directory: Path) -> Path:
    """Copies the commands to `directory`, where every user can run them. Returns the copy of the store's nodes."""
    global PAVANE, METASTORE
    directory.chmod(0o755)
    executables = Path(shutil.copytree(get_store_executables(), directory / "executables"))
    PAVANE, METASTORE = (Path(shutil.copy(path, directory)) for path in (PAVANE, METASTORE))
    run_command("chmod", "-R", "a+rX", executables, PAVANE, METASTORE)
    return executables


def list_node_pids(data_directory: Path) -> list[int]:
    """Lists the processes that run with `--data-dir data_directory --node NAME`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if path.read_text(errors="replace").split("\0")[1:4] == ["--data-dir", str(data_directory), "--node"]:
                pids.append(int(path.parent.name))
    return pids


def kill_nodes(data_directory: Path) -> None:
    for pid in list_node_pids(data_directory):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not list_node_pids(data_directory), "exit of the nodes")
    time.sleep(0.3)


def get_store_executables() -> Path:
    """Returns the directory of the store's node executables, and builds them if it is missing."""
    directory = CHECKOUT / "target/pavane/metastore/bin"
    if not (directory / "gateway").exists():
        run_command(PAVANE, "build", "-p", "metastore", "--output-dir", directory)
    return directory


def initialize_store(data_directory: Path, cleanup: contextlib.ExitStack, topology: str, executables=None, **options):
    """Runs `pavane cluster init` for `data_directory`, with the text `topology`."""
    topology_path = data_directory.with_name("topology.toml")
    topology_path.write_text(topology)
    topology_path.chmod(0o644)
    cleanup.callback(kill_nodes, data_directory)
    arguments = ["init", "--executables", executables or get_store_executables(), "--topology", topology_path]
    return run_cluster(data_directory, *arguments, **options)


def load_manifest(data_directory: Path) -> dict:
    return json.loads((data_directory / "cluster.json").read_text())


def get_node_address(data_directory: Path, name: str) -> str:
    return next(node["address"] for node in load_manifest(data_directory)["nodes"] if node["name"] == name)


def create_template_crate(directory: Path) -> Path:
    """Creates the crate of `pavane new` in `directory`, with the lock file of the checkout."""
    run_command(PAVANE, "new", directory, "--pavane-path", CHECKOUT)
    shutil.copyfile(CHECKOUT / "Cargo.lock", directory / "Cargo.lock")
    return directory


def replace_text(path: Path, old_text: str, new_text: str) -> None:
    text = path.read_text()
    require_condition(text.count(old_text) == 1, f"{path.name} does not have {old_text!r} exactly once")
    path.write_text(text.replace(old_text, new_text))


def run_pavane(crate_directory: Path, *arguments: object, check: bool = False, variables: dict | None = None):
    environment = os.environ | {"CARGO_TARGET_DIR": str(TARGET_DIRECTORY)} | (variables or {})
    result = run_command(PAVANE, *arguments, cwd=crate_directory, env=environment, check=check)
    return print_result(f"pavane {' '.join(map(str, arguments))}", result)


def enter_namespaces() -> None:
    """Executes the script again in a mount and a network namespace of its own, with an empty /dev/shm."""
    if NAMESPACE_VARIABLE in os.environ:
        run_command("ip", "link", "set", "lo", "up")
        run_command("mount", "-t", "tmpfs", "-o", "size=16m,mode=1777", "none", "/dev/shm")
        return
    get_store_executables()
    command = ["unshare", "--mount", "--net", *(["--map-root-user"] if os.geteuid() else [])]
    run_command(*command, "true")
    os.execvpe(command[0], [*command, sys.executable, *sys.argv], os.environ | {NAMESPACE_VARIABLE: "1"})


def set_hosts(directory: Path, text: str) -> None:
    """Makes `text` the only source of host names, in the private mount namespace."""
    require_condition(NAMESPACE_VARIABLE in os.environ, "the mount namespace is not private")
    for name, contents in {"nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n", "hosts": text}.items():
        (directory / name).write_text(contents)
        run_command("mount", "--bind", directory / name, Path("/etc") / name)


def run_test(test: Callable[[Path, contextlib.ExitStack, bool], tuple[bool, str]], uses_namespaces: bool = False) -> None:
    """Calls `test(directory, cleanup, is_control)`, which returns whether the bug occurred and a summary, and exits."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omits the trigger")
    is_control = parser.parse_args().control
    try:
        require_condition(PAVANE.exists(), f"{PAVANE} does not exist; run from the root of a built checkout")
        if uses_namespaces:
            enter_namespaces()
        with tempfile.TemporaryDirectory(prefix="pavane-bug-") as name, contextlib.ExitStack() as cleanup:
            directory = Path(name).resolve()
            for variable, child_name in {"PAVANE_AUTHORITY_DIR": "authorities", "XDG_STATE_HOME": "state"}.items():
                os.environ[variable] = str(directory / child_name)
            has_bug, summary = test(directory, cleanup, is_control)
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc(file=sys.stdout)
        print(f"RESULT: harness error: {str(error).partition(chr(10))[0]}")
        sys.exit(2)
    print(f"RESULT: {'BUG' if has_bug else 'no bug'}: {summary}")
    sys.exit(int(has_bug))
