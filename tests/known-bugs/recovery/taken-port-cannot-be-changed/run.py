#!/usr/bin/env python3
"""`init` refuses a new `first_port` for a stopped machine while another program has an old port. `--control` leaves the port free.

The program closes each connection. With `--http` it is an HTTP server.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import run_test


def test_port_change(cluster, is_control):
    write_topology = lambda port: cluster.write_topology(
        "abc", {"a": {"first_port": 7000}, "b": {"first_port": 7000}, "c": {"first_port": port}}
    )
    cluster.start_cluster("abc", write_topology(7000))
    cluster.run_command("c", "down")
    if not is_control:
        port = cluster.list_nodes("c", "c")[0]["address"].split(":")[1]
        script = f"import socket\nlistener = socket.create_server(('', {port}))\nprint()\nwhile True: listener.accept()[0].close()"
        arguments = ["-m", "http.server", port] if "--http" in sys.argv else ["-c", script]
        server = subprocess.Popen(
            ["nsenter", "--net=/run/netns/host-c", sys.executable, "-u", *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        server.stdout.readline()
        cluster.run_command("c", "up", "--timeout", 5, check=False)
        cluster.run_command("c", "down", check=False)
    time.sleep(2)
    assert not cluster.list_pids("c")
    result = cluster.run_init("c", write_topology(7100), check=False)
    if result.returncode == 0:
        cluster.run_command("c", "up")
        cluster.wait_for_service("c")
    return result.returncode != 0, f"`init` exits with {result.returncode}"


run_test(test_port_change, shard_count=1)
