"""Builds versions of a small protocol against the current checkout, and runs them on three replicas."""

import fcntl
import os
import shutil
import subprocess
import time
from pathlib import Path

from store_cluster import CURRENT_RELEASE, Cluster, HarnessError, Release, post_json, wait_until

CHECKOUT = Path.cwd()
MANIFEST = f"""[package]
name = "probe"
version = "0.1.0"
edition = "2024"

[dependencies]
pavane = {{ path = "{CHECKOUT}/crates/pavane" }}
replicated-log = {{ path = "{CHECKOUT}/protocols/replicated-log" }}

[workspace]
"""


def build_protocol(source, name):
    """Builds the text `source` as `src/lib.rs` of a crate in target/probe, and returns its executables.

    With $REUSE_BUILDS, an earlier build of the same text is reused, even if the checkout has changed.
    """
    crate = CHECKOUT / "target/probe"
    (crate / "src").mkdir(parents=True, exist_ok=True)
    output_directory = crate / "builds" / name
    source_copy = output_directory.with_suffix(".rs")
    is_cached = (
        os.environ.get("REUSE_BUILDS")
        and source_copy.exists()
        and source_copy.read_text() == source
    )
    if is_cached:
        return Release(CURRENT_RELEASE.pavane, output_directory)
    with open(crate / "build.lock", "w") as lock_file:
        # Scripts that run concurrently share the crate.
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        (crate / "Cargo.toml").write_text(MANIFEST)
        if not (crate / "Cargo.lock").exists():
            shutil.copy(CHECKOUT / "Cargo.lock", crate)
        (crate / "src/lib.rs").write_text(source)
        command = [
            CURRENT_RELEASE.pavane,
            "build",
            "--manifest-path",
            crate / "Cargo.toml",
            "--output-dir",
            output_directory,
        ]
        result = subprocess.run(
            command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        if result.returncode != 0:
            raise HarnessError(f"cannot build {name}: {result.stdout[-4000:]}")
        source_copy.write_text(source)
    return Release(CURRENT_RELEASE.pavane, output_directory)


class ReplicaGroup(Cluster):
    """One group of three nodes of the kind `replica`."""

    def __init__(self, release, parameters="", is_split=False):
        super().__init__(
            release=release,
            parameters=parameters,
            is_split=is_split,
            groups='[[group]]\nkind = "replica"\ncount = 1\nreplicas = 3\n',
        )

    def find_leader(self):
        def find_name():
            return next(
                (node["name"] for node in self.get_status()["nodes"] if node["is_leader"]), None
            )

        if name := wait_until(find_name, 20):
            return name
        raise HarnessError(f"the group has no leader: {self.get_status()['problems']}")

    def call_leader(self, procedure, **parameters):
        """Retries only a refusal that had no effect."""
        for _ in range(50):
            status, response = post_json(
                self.get_node(self.find_leader())["address"], procedure, parameters
            )
            if status == 200:
                return response
            if status != 503:
                break
            time.sleep(0.2)
        raise HarnessError(f"`{procedure}` failed with {status}: {response}")
