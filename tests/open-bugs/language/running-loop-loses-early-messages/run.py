"""Without a fault, a request is abandoned although the loop that it awaits still runs."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_test

TOPOLOGY = '[parameters]\n"Node.abandon_timeout" = "3s"\n\n' + "".join(
    f'[[group]]\nkind = "{kind}"\n\n' for kind in ("producer", "consumer", "helper")
)
TRIGGERS = ["send_by_call", "send_by_par", "send_by_helper", "bind_after_loop"]
CONTROLS = ["send_directly", "bind_before_loop"]


def run_experiment(is_control):
    procedures = CONTROLS if is_control else TRIGGERS
    with Cluster("find-running-loop", TOPOLOGY) as cluster:
        cluster.start_cluster(cluster.build_protocol("only", (DIRECTORY / "protocol.rs").read_text()))
        with ThreadPoolExecutor(len(procedures)) as executor:
            statuses = executor.map(lambda name: cluster.send_request("producer-0", name, 40, count=100)[0], procedures)
            status_by_procedure = dict(zip(procedures, statuses))
        return set(status_by_procedure.values()) != {200}, f"HTTP statuses: {status_by_procedure}"


run_test(run_experiment)
