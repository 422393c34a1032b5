"""Builds a protocol crate against the checkout in the current directory, and runs it as a cluster of processes."""

import argparse
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CHECKOUT = Path.cwd()
PAVANE = CHECKOUT / "target/release/pavane"
EMPTY_SCENARIOS = "\npub fn list_scenarios() -> Vec<pavane::checker::prelude::Scenario> {\n    Vec::new()\n}\n"


class HarnessError(Exception):
    """A precondition of the test does not hold, so the run has no verdict."""


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)


def wait_until(predicate, timeout_seconds, interval_seconds=0.05):
    """Returns the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


class Cluster:
    """A temporary crate named `package`, and its cluster. Leaving the context kills all nodes."""

    def __init__(self, package, topology):
        require_condition(PAVANE.exists(), f"{PAVANE} does not exist; run from the root of a built checkout")
        self.package = package
        self.directory = Path(tempfile.mkdtemp(prefix=f"{package}-"))
        self.data_directory = self.directory / "data"
        self.data_directories = [self.data_directory]
        self.addresses = {}
        (self.directory / "src").mkdir()
        shutil.copy(CHECKOUT / "Cargo.lock", self.directory)
        self.write_topology(topology)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        for self.data_directory in self.data_directories:
            if (self.data_directory / "cluster.json").exists():
                if names := [node["name"] for node in self.list_nodes() if node["pid"]]:
                    self.run_cluster_command("kill", *names, is_checked=False)
                # This also removes the restart proofs.
                self.run_cluster_command("down", is_checked=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def write_topology(self, topology):
        subnet = f"127.38.{os.getpid() % 250 + len(self.data_directories)}"
        machines = "".join(f'\n[[machine]]\nname = "m{index}"\nhost = "{subnet}.{index + 1}"\n' for index in range(3))
        (self.directory / "topology.toml").write_text(topology + machines)

    def build_protocol(self, name, source, metadata="", dependencies=""):
        """Builds `source`, and returns the directory of its executables."""
        (self.directory / "src/lib.rs").write_text(source + EMPTY_SCENARIOS)
        (self.directory / "Cargo.toml").write_text(
            f'[package]\nname = "{self.package}"\nversion = "0.1.0"\nedition = "2024"\n\n[workspace]\nexclude = ["models"]\n\n'
            f'[dependencies]\npavane = {{ path = "{CHECKOUT}/crates/pavane" }}\n'
            f'replicated-log = {{ path = "{CHECKOUT}/protocols/replicated-log" }}\n{dependencies}\n\n'
            f"[package.metadata.pavane]\n{metadata}\n"
        )
        output_directory = self.directory / f"bin-{name}"
        self.run_pavane("build", "--output-dir", output_directory)
        return output_directory

    def start_pavane(self, *arguments):
        environment = os.environ | {
            "CARGO_TARGET_DIR": str(CHECKOUT / "target/open-bugs"),
            "PAVANE_DATA_DIR": str(self.data_directory),
            "PAVANE_AUTHORITY_DIR": str(self.directory / "authority"),
            "XDG_STATE_HOME": str(self.directory / "state"),
        }
        return subprocess.Popen(
            [PAVANE, *map(str, arguments)],
            cwd=self.directory,
            env=environment,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            stdin=subprocess.DEVNULL,
        )

    def run_pavane(self, *arguments, is_checked=True):
        process = self.start_pavane(*arguments)
        stdout, stderr = process.communicate()
        require_condition(
            not is_checked or process.returncode == 0,
            f"`pavane {' '.join(map(str, arguments))}` exited with {process.returncode}:\n{stdout}{stderr}",
        )
        return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)

    def run_cluster_command(self, *arguments, is_checked=True):
        return self.run_pavane("cluster", *arguments, is_checked=is_checked)

    def report_cluster_command(self, *arguments):
        """Runs a command that may fail, and prints its output."""
        result = self.run_cluster_command(*arguments, is_checked=False)
        text = f"$ pavane cluster {' '.join(map(str, arguments))}\n{result.stdout}{result.stderr}exit code {result.returncode}"
        print(text.replace(f"{self.directory}/", ""), flush=True)
        return result

    def start_cluster(self, executables):
        self.run_cluster_command("up", "--topology", "topology.toml", "--executables", executables)
        self.addresses = {node["name"]: node["http_address"] for node in self.list_nodes()}

    def list_nodes(self):
        return json.loads(self.run_cluster_command("status", "--json", is_checked=False).stdout)["nodes"]

    def find_leader(self, group):
        """Returns the name of the leader of `group`, or None."""
        for name in self.addresses:
            if name.startswith(group + "-") and (self.get_status(name) or {}).get("is_leader"):
                return name
        return None

    def wait_for_leader(self, group, timeout_seconds=30):
        leader = wait_until(lambda: self.find_leader(group), timeout_seconds)
        require_condition(leader, f"`{group}` has no leader after {timeout_seconds} s")
        return leader

    def send_http(self, node, method, path, body=None, timeout_seconds=10):
        """Returns the HTTP status and body, or None and the error if there is no response."""
        host, port = self.addresses[node].rsplit(":", 1)
        connection = http.client.HTTPConnection(host, int(port), timeout=timeout_seconds)
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)
        finally:
            connection.close()

    def send_request(self, node, procedure, timeout_seconds=10, **parameters):
        status, body = self.send_http(node, "POST", f"/v1/{procedure}", json.dumps(parameters), timeout_seconds)
        return status, (json.loads(body) if status else body)

    def call_procedure(self, node, procedure, timeout_seconds=10, **parameters):
        """Like `send_request`, for a request that must succeed."""
        status, body = self.send_request(node, procedure, timeout_seconds, **parameters)
        require_condition(status == 200, f"`{procedure}` at {node} returned {status}: {body}")
        return body

    def get_status(self, node):
        status, body = self.send_http(node, "GET", "/status", timeout_seconds=1)
        return json.loads(body) if status else None

    def read_log(self, node):
        return (self.data_directory / f"logs/{node}.log").read_text()


def run_test(test):
    """Calls `test(is_control)`, which returns whether the bug occurred and a summary, and exits."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omits the trigger")
    is_control = parser.parse_args().control
    try:
        has_bug, summary = test(is_control)
    except (Exception, KeyboardInterrupt) as error:
        if not isinstance(error, HarnessError):
            traceback.print_exc(file=sys.stdout)
        print(f"RESULT: harness error: {error!r}")
        sys.exit(2)
    print(f"RESULT: {'BUG' if has_bug else 'no bug'}: {summary}")
    sys.exit(int(has_bug))
