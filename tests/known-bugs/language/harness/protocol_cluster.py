"""Builds a protocol crate against the current checkout, and runs it as a cluster of processes."""

import http.client
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CHECKOUT = Path.cwd()
HOSTS = ["127.45.0.1", "127.45.0.2", "127.45.0.3"]


class HarnessError(Exception):
    """The setup failed, so the run says nothing about the bug."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.05):
    """Returns the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


class Cluster:
    """A temporary crate named `package`, and its cluster. Leaving the context ends all nodes."""

    def __init__(self, package, source, topology, checkout=CHECKOUT):
        self.directory = Path(tempfile.mkdtemp(prefix=f"{package}-"))
        self.package, self.data_directory = package, self.directory / "data"
        self.addresses, self.moved_nodes = {}, []
        (self.directory / "src").mkdir()
        self.select_checkout(checkout)
        self.write_source(source)
        self.write_topology(topology)

    def select_checkout(self, checkout):
        """Makes later commands use the `pavane` command and the crates of `checkout`."""
        self.checkout = checkout
        (self.directory / "Cargo.toml").write_text(
            f'[package]\nname = "{self.package}"\nversion = "0.1.0"\nedition = "2024"\n\n[workspace]\n\n'
            f'[dependencies]\npavane = {{ path = "{checkout}/crates/pavane" }}\n'
            f'replicated-log = {{ path = "{checkout}/protocols/replicated-log" }}\n'
        )
        shutil.copyfile(checkout / "Cargo.lock", self.directory / "Cargo.lock")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if (self.data_directory / "cluster.json").exists():
            names = [node["name"] for node in self.list_nodes() if node["pid"]]
            if names:
                self.run_cluster_command("kill", *names, is_checked=False)
        for node in self.moved_nodes:
            self.run_cluster_command(
                "kill", node, "--data-dir", self.directory / "new-machine", is_checked=False
            )
        shutil.rmtree(self.directory, ignore_errors=True)

    def write_source(self, source):
        (self.directory / "src/lib.rs").write_text(source)

    def build_program(self, source):
        """Builds `source` as the crate's own executable, with tokio, and returns its path."""
        with open(self.directory / "Cargo.toml", "a") as manifest:
            manifest.write(
                'tokio = { version = "1", features = ["macros", "rt", "sync", "time"] }\n'
            )
        (self.directory / "src/main.rs").write_text(source)
        environment = dict(os.environ, CARGO_TARGET_DIR=str(CHECKOUT / "target/finds"))
        subprocess.run(
            ["cargo", "build", "--release", "--offline", "--quiet"],
            cwd=self.directory,
            env=environment,
            check=True,
        )
        return CHECKOUT / "target/finds/release" / self.package

    def write_topology(self, topology):
        machines = "".join(
            f'\n[[machine]]\nname = "m{index}"\nhost = "{host}"\n'
            for index, host in enumerate(HOSTS)
        )
        (self.directory / "topology.toml").write_text(topology + machines)

    def run_pavane(self, *arguments, is_checked=True):
        target_name = "finds" if self.checkout == CHECKOUT else f"finds-{self.checkout.name}"
        environment = dict(os.environ, CARGO_TARGET_DIR=str(CHECKOUT / "target" / target_name))
        environment["PAVANE_DATA_DIR"] = str(self.data_directory)
        result = subprocess.run(
            [self.checkout / "target/release/pavane", *arguments],
            cwd=self.directory,
            env=environment,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            stdin=subprocess.DEVNULL,
        )
        if is_checked and result.returncode != 0:
            raise HarnessError(
                f"`pavane {' '.join(arguments)}` exited with {result.returncode}:\n{result.stdout}{result.stderr}"
            )
        return result

    def check_scenario(self, scenario, *flags):
        """Returns the JSON report of `scenario`, with the `exit_code` of `pavane check`."""
        arguments = [
            "check",
            "--scenario",
            scenario,
            "--json",
            "--quiet",
            "--threads",
            "3",
            "--memory",
            "3G",
        ]
        arguments += ["--time-limit", "20", *flags]
        result = self.run_pavane(*arguments, is_checked=False)
        if not result.stdout:
            if result.returncode == 2 and "scenario `" in result.stderr:
                return {"result": "refused", "exit_code": 2, "violation": result.stderr}
            raise HarnessError(
                f"`pavane check` exited with {result.returncode} without a report:\n{result.stderr}"
            )
        report = json.loads(result.stdout)["scenarios"][0] | {"exit_code": result.returncode}
        bounds = "; ".join(f"{bound['name']} <= {bound['limit']}" for bound in report["bounds"])
        print(
            f"{scenario}: {report['result']}, exit code {result.returncode}, {report['state_count']} states; {bounds}"
        )
        print(
            "  ",
            report["violation"],
            report["incomplete_reason"],
            report["notes"],
            report["warnings"],
            flush=True,
        )
        return report

    def run_cluster_command(self, *arguments, is_checked=True):
        return self.run_pavane("cluster", *arguments, is_checked=is_checked)

    def start_cluster(self):
        self.run_cluster_command("up", "--topology", "topology.toml")
        self.addresses = {node["name"]: node["http_address"] for node in self.list_nodes()}

    def move_node(self, node):
        """Moves `node`, and starts it in a directory that stands for the new machine. Returns the exit code of `move`."""
        result = self.run_cluster_command(
            "move", node, "--no-start", "--timeout", "20", is_checked=False
        )
        print(result.stdout + result.stderr, end="")
        if result.returncode == 0:
            self.addresses = {entry["name"]: entry["http_address"] for entry in self.list_nodes()}
            destination = self.directory / "new-machine"
            shutil.copytree(self.data_directory / "bin", destination / "bin")
            shutil.copy(self.data_directory / "cluster.json", destination)
            self.moved_nodes.append(node)
            started = self.run_cluster_command(
                "start", node, "--timeout", "20", "--data-dir", destination, is_checked=False
            )
            print(started.stdout + started.stderr, end="")
        return result.returncode

    def try_start_cluster(self, expected_word):
        """Starts the cluster and returns None, or returns the line of an error that contains `expected_word`."""
        try:
            return self.start_cluster()
        except HarnessError as error:
            for line in str(error).splitlines():
                if "error" in line and expected_word in line:
                    return line
            raise

    def list_nodes(self):
        return json.loads(self.run_cluster_command("status", "--json", is_checked=False).stdout)[
            "nodes"
        ]

    def find_leader(self, group):
        """Returns the name of the leader of `group`, or None."""
        for name in self.addresses:
            if name.startswith(group + "-") and (self.get_status(name) or {}).get("is_leader"):
                return name
        return None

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
        status, body = self.send_http(
            node, "POST", f"/v1/{procedure}", json.dumps(parameters), timeout_seconds
        )
        return status, (json.loads(body) if status else body)

    def call_procedure(self, node, procedure, timeout_seconds=10, **parameters):
        """Like `send_request`, for a request that must succeed."""
        status, body = self.send_request(node, procedure, timeout_seconds, **parameters)
        if status != 200:
            raise HarnessError(f"`{procedure}` at {node} returned {status}: {body}")
        return body

    def get_status(self, node):
        status, body = self.send_http(node, "GET", "/status", timeout_seconds=1)
        return json.loads(body) if status else None

    def get_metric(self, node, name):
        status, body = self.send_http(node, "GET", "/metrics", timeout_seconds=5)
        match = status and re.search(rf"^pavane_{name}(?:{{.*}})? (\S+)$", body, re.M)
        return float(match[1]) if match else None

    def read_log(self, node):
        return (self.data_directory / f"logs/{node}.log").read_text()


def run_find(run_experiment):
    """Calls `run_experiment(is_control)`, which returns whether the bug occurred and a summary, and exits."""
    try:
        has_bug, summary = run_experiment("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("RESULT: harness error")
        sys.exit(2)
    print(f"RESULT: {'BUG' if has_bug else 'ok'}: {summary}")
    sys.exit(1 if has_bug else 0)
