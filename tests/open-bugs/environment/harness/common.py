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


def run_command(*arguments: object, check: bool = True, timeout_seconds: float = 1800, **options):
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


def print_result(label: str, result: subprocess.CompletedProcess) -> None:
    print(f"$ {label}\n{result.stdout.strip()[-1200:]}\nexit code {result.returncode}", flush=True)


def wait_until(predicate: Callable[[], object], description: str, timeout_seconds: float = 30) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        require_condition(time.monotonic() < deadline, f"no {description} within {timeout_seconds} s")
        time.sleep(0.02)


def start_process(cleanup: contextlib.ExitStack, *arguments: object, **options) -> subprocess.Popen:
    process = subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL, **options)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def run_cluster(data_directory: Path, *arguments: object, **options):
    return run_command(PAVANE, "cluster", *arguments, "--data-dir", data_directory, **options)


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


def initialize_store(directory: Path, cleanup: contextlib.ExitStack, topology: str, check: bool = True):
    """Runs `pavane cluster init` for `directory`/data, with the text `topology`."""
    (directory / "topology.toml").write_text(topology)
    cleanup.callback(kill_nodes, directory / "data")
    arguments = ["init", "--executables", get_store_executables(), "--topology", directory / "topology.toml"]
    return run_cluster(directory / "data", *arguments, check=check)


def write_crate(directory: Path, package: str, source: str, dependencies: str = "", is_protocol: bool = True) -> None:
    """Writes the library `package`. A protocol crate also gets `pavane` and the lock file of the checkout."""
    (directory / "src").mkdir(parents=True)
    (directory / "src/lib.rs").write_text(source)
    if is_protocol:
        dependencies += f"\npavane = {{ path = {json.dumps(str(CHECKOUT / 'crates/pavane'))} }}\n"
        shutil.copyfile(CHECKOUT / "Cargo.lock", directory / "Cargo.lock")
    manifest = f'[package]\nname = "{package}"\nversion = "0.1.0"\nedition = "2024"\n\n[dependencies]\n{dependencies}'
    (directory / "Cargo.toml").write_text(manifest)


def run_pavane(crate_directory: Path, *arguments: object, check: bool = False):
    environment = os.environ | {"CARGO_TARGET_DIR": str(TARGET_DIRECTORY)}
    result = run_command(PAVANE, *arguments, cwd=crate_directory, env=environment, check=check)
    print_result(f"pavane {' '.join(map(str, arguments))}", result)
    return result


def enter_namespaces() -> None:
    """Executes the script again in a mount and a network namespace of its own."""
    if NAMESPACE_VARIABLE in os.environ:
        run_command("ip", "link", "set", "lo", "up")
        return
    get_store_executables()
    command = ["unshare", "--mount", "--net", *(["--map-root-user"] if os.geteuid() else [])]
    run_command(*command, "true")
    os.execvpe(command[0], [*command, sys.executable, *sys.argv], os.environ | {NAMESPACE_VARIABLE: "1"})


def replace_system_file(directory: Path, name: str, text: str) -> Path:
    """Mounts a file with `text` over the file `name` of /etc, in the private mount namespace."""
    require_condition(NAMESPACE_VARIABLE in os.environ, "the mount namespace is not private")
    (directory / name).write_text(text)
    run_command("mount", "--bind", directory / name, Path("/etc") / name)
    return directory / name


def set_hosts(directory: Path, text: str) -> Path:
    """Makes `text` the only source of host names. Returns its file, for later edits."""
    replace_system_file(directory, "nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n")
    os.environ["RESOLV_MULTI"] = "on"
    return replace_system_file(directory, "hosts", text)


def create_neighbor(cleanup: contextlib.ExitStack, local_address: str, neighbor_address: str) -> list[str]:
    """Links a second network namespace as `link0`. Returns the command prefix that enters it."""
    process = start_process(cleanup, "unshare", "--net", "sleep", "3600")
    wait_until(lambda: os.readlink(f"/proc/{process.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "namespace")
    prefix = ["nsenter", "--target", str(process.pid), "--net"]
    run_command("ip", "link", "add", "link0", "type", "veth", "peer", "name", "link0", "netns", process.pid)
    for namespace_prefix, address in [([], local_address), (prefix, neighbor_address)]:
        run_command(*namespace_prefix, "ip", "address", "add", f"{address}/24", "dev", "link0")
        for device in ["lo", "link0"]:
            run_command(*namespace_prefix, "ip", "link", "set", device, "up")
    return prefix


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
            has_bug, summary = test(Path(name).resolve(), cleanup, is_control)
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        print(f"RESULT: harness error: {str(error).partition(chr(10))[0]}")
        sys.exit(2)
    print(f"RESULT: {'BUG' if has_bug else 'no bug'}: {summary}")
    sys.exit(int(has_bug))
