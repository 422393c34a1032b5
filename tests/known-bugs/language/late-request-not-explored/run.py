#!/usr/bin/env python3
"""The checker never delivers a request after its client has given up on it and sent the next one."""

import sys
import socket
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, HarnessError, run_find


def run_experiment(is_control):
    source = (DIRECTORY / "protocol.rs").read_text()
    if is_control:
        # The same delay inside the node, where the checker explores it.
        source = source.replace("// CONTROL_YIELD", "yield venue;")
    with Cluster("find-late-request", source, '[[group]]\nkind = "venue"\n') as cluster:
        report = cluster.check_scenario("cancellation")
        if report["exit_code"] != 0:
            return False, f"the checker exits with {report['exit_code']}: {report['violation']}"
        cluster.start_cluster()
        host, port = cluster.addresses["venue-0"].rsplit(":", 1)
        request = b"POST /v1/reserve HTTP/1.1\r\nHost: venue\r\nContent-Length: 2\r\n\r\n{}"
        # The network delays the last segment of `reserve` until the client's `cancel` has been answered.
        with socket.create_connection((host, int(port)), timeout=10) as connection:
            connection.sendall(request[:-1])
            cluster.call_procedure("venue-0", "cancel")
            connection.sendall(request[-1:])
            connection.recv(4096)
        state = cluster.call_procedure("venue-0", "get_state")
        if state != [True, True]:
            raise HarnessError(f"the cluster did not show the planted bug: {state}")
        return (
            True,
            "`pavane check` passes, and on a cluster the seat is both cancelled and reserved",
        )


run_find(run_experiment)
