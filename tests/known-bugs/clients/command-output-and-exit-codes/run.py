#!/usr/bin/env python3
"""Checks three details of the `metastore` command. `--control` uses plain names and an open standard error."""

import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import METASTORE, Cluster, run_script


def run_test(is_control):
    failures = []
    with Cluster(shard_count=1) as cluster:
        holder = b"a" if is_control else b"a\nfree\n\xff"
        assert cluster.run_metastore("lease", "acquire", "name", "--holder", holder).returncode == 0
        output = cluster.run_metastore("lease", "get", "name").stdout
        if output.count(b"\n") != 1 or "\ufffd".encode() in output:
            failures.append(f"`lease get` printed the holder {holder!r} as {output!r}")

        cluster.run_metastore("delete", "a" if is_control else "a=b")
        cluster.run_metastore("put", "a", "b deleted")
        deletion, write = [
            line.split(b"\t")[3]
            for line in cluster.run_metastore(
                "log", "--from", "2", "--limit", "2"
            ).stdout.splitlines()
        ]
        if deletion == write:
            failures.append(f"`log` printed a deletion and a write both as {write!r}")

        read_end, write_end = os.pipe()
        if not is_control:
            os.close(read_end)
        command = [METASTORE, "--data-dir", str(cluster.directory), "get", "absent"]
        exit_code = subprocess.run(command, stdout=write_end, stderr=write_end).returncode
        if exit_code not in (1, 2):
            failures.append(
                f"`get absent` exited with {exit_code} when its output's reader had ended"
            )
    return "; ".join(failures) or None


run_script(run_test)
