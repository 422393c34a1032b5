"""Builds an earlier release from the git history of the current checkout."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from store_cluster import Release

COMMITS = {"0.1.0": "cbf120f", "0.2.0": "5927815", "0.3.0": "58ef56c"}


def build_release(version):
    """Returns the programs of `version`, which are cached in $PAVANE_RELEASE_CACHE or target/releases."""
    directory = Path(os.environ.get("PAVANE_RELEASE_CACHE", "target/releases")).absolute() / version
    release = Release(directory / "pavane", directory / "bin")
    if release.pavane.exists():
        return release
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="pavane-release-") as source:
        archive = subprocess.run(
            ["git", "archive", COMMITS[version]], check=True, stdout=subprocess.PIPE
        ).stdout
        subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
        environment = {
            name: value for name, value in os.environ.items() if name != "CARGO_TARGET_DIR"
        }
        for command in (
            "cargo build --release -p pavane-cli",
            "target/release/pavane build -p metastore",
        ):
            subprocess.run(command.split(), cwd=source, env=environment, check=True)
        shutil.copytree(
            f"{source}/target/pavane/metastore/bin", release.executables, dirs_exist_ok=True
        )
        shutil.copy2(f"{source}/target/release/pavane", release.pavane)
    return release
