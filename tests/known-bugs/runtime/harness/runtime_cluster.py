"""The cluster harness of `projection/harness`, on other loopback addresses and with library crates."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "projection/harness"))
import protocol_cluster
from protocol_cluster import CHECKOUT, PAVANE, HarnessError, run_find, wait_until  # noqa: F401

# The subnet depends on the process id, so that concurrent runs share no port.
protocol_cluster.HOSTS[:] = [f"127.21.{os.getpid() % 256}.{index}" for index in (1, 2, 3)]


class Cluster(protocol_cluster.Cluster):
    def add_library(self, package, source):
        """Writes the crate `package` with `source`, and makes it a dependency of the cluster's crate."""
        directory = self.directory / package
        (directory / "src").mkdir(parents=True)
        (directory / "src/lib.rs").write_text(source)
        (directory / "Cargo.toml").write_text(
            f'[package]\nname = "{package}"\nversion = "0.1.0"\nedition = "2024"\n\n'
            f'[dependencies]\npavane = {{ path = "{CHECKOUT}/crates/pavane" }}\n'
        )
        manifest = self.directory / "Cargo.toml"
        text = manifest.read_text().replace(
            "[workspace]\n",
            '[workspace]\ndefault-members = ["."]\n',
            "default-members" not in manifest.read_text(),
        )
        manifest.write_text(text + f'{package} = {{ path = "{package}" }}\n')

    def build_program(self, name, source):
        """Builds `source` as the executable `name` of the cluster's crate, with Tokio, and returns its path."""
        (self.directory / "src/bin").mkdir(exist_ok=True)
        (self.directory / f"src/bin/{name}.rs").write_text(source)
        with open(self.directory / "Cargo.toml", "a") as manifest:
            manifest.write('tokio = { version = "1", features = ["macros", "rt"] }\n')
        environment = dict(
            os.environ,
            CARGO_TARGET_DIR=str(CHECKOUT / "target/known-bugs"),
            CARGO_PROFILE_DEV_DEBUG="false",
        )
        result = subprocess.run(
            ["cargo", "build", "--bin", name],
            cwd=self.directory,
            env=environment,
            text=True,
            capture_output=True,
        )
        if result.returncode != 0:
            raise HarnessError(f"the build of `{name}` failed:\n{result.stderr}")
        return CHECKOUT / "target/known-bugs/debug" / name

    @contextlib.contextmanager
    def spawn_pavane(self, *arguments):
        """Yields `pavane` with `arguments` as the leader of a process group, and kills that group afterwards."""
        environment = dict(os.environ, CARGO_TARGET_DIR=str(CHECKOUT / "target/known-bugs"))
        process = subprocess.Popen(
            [PAVANE, *arguments],
            cwd=self.directory,
            env=environment,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        try:
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def run_check(self, *arguments):
        """Runs `pavane check` with `arguments`, prints its output, and returns its exit code."""
        result = self.run_pavane(
            "check", "--threads", "2", "--memory", "4G", *arguments, is_checked=False
        )
        print(
            f"$ pavane check {' '.join(arguments)}\n{result.stdout}{result.stderr[-2000:]}exit code {result.returncode}",
            flush=True,
        )
        return result.returncode


def format_groups(*kinds):
    """Returns a topology with one group of each kind in `kinds`."""
    return "".join(f'[[group]]\nkind = "{kind}"\n' for kind in kinds)
