"""Members that stop one after another take all permits of a pool, so requests for a healthy member are refused."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_test

TOPOLOGY = '[[group]]\nkind = "front"\n[[group]]\nkind = "backend"\ncount = 4\n'
PERMIT_LIMIT = 100
STOPPED_COUNT = 3


def run_experiment(is_control):
    with Cluster("find-permits", TOPOLOGY) as cluster:
        cluster.start_cluster(cluster.build_protocol("only", (DIRECTORY / "protocol.rs").read_text()))
        # The control stops all three at once.
        for stopped_count in [STOPPED_COUNT] if is_control else range(1, STOPPED_COUNT + 1):
            cluster.run_cluster_command("kill", "--only-active", *(f"backend-{index}" for index in range(stopped_count)))
            for _ in range(PERMIT_LIMIT):
                for index in range(4):
                    cluster.send_request("front-0", "look_up", timeout_seconds=0.03, index=index)
            print(f"{stopped_count} stopped; permits by member: {cluster.call_procedure('front-0', 'list_loads')}")
        free_count = PERMIT_LIMIT - sum(cluster.call_procedure("front-0", "list_loads"))
        status, body = cluster.send_request("front-0", "look_up", index=STOPPED_COUNT)
        promised_count = PERMIT_LIMIT // (1 + 8 * STOPPED_COUNT)
        return (
            status != 200,
            f"{free_count} permits are free (promised: {promised_count}); the healthy member's request returned {status}: {body}",
        )


run_test(run_experiment)
