"""A member that restarts after a durable quorum loop has ended stops for ever, after `mailbox_limit` late replies."""

import json
import sys
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_test

TOPOLOGY = '[[group]]\nkind = "monitor"\n[[group]]\nkind = "archive"\n[[group]]\nkind = "sensor"\ncount = 3\n'
# Above `mailbox_limit` (1,024), and far below `unacknowledged_limit` (16,384).
ROUND_COUNT = 2000
# More than three times `abandon_timeout`, so that the collector runs several sweeps.
STALL_SECONDS = 100


def run_experiment(is_control):
    procedures = ["sample_inline"] if is_control else ["sample_with_call", "sample_to_archive"]
    expected_counts = [ROUND_COUNT * len(procedures), len(procedures)]
    with Cluster("find-late-replies", TOPOLOGY) as cluster:
        cluster.start_cluster(cluster.build_protocol("only", (DIRECTORY / "protocol.rs").read_text()))
        cluster.run_cluster_command("kill", "sensor-2")
        for procedure in procedures:
            cluster.call_procedure("monitor-0", procedure, timeout_seconds=300, round_count=ROUND_COUNT)
        cluster.run_cluster_command("start", "sensor-2")
        counts, change_time = None, time.monotonic()
        while counts != expected_counts and time.monotonic() - change_time < STALL_SECONDS:
            previous_counts, counts = counts, cluster.call_procedure("sensor-2", "get_counts")
            if counts != previous_counts:
                change_time = time.monotonic()
            time.sleep(0.5)
        for node in ["sensor-0", "sensor-1", "sensor-2"]:
            print(f"{node}: [round_count, finished_count] = {cluster.call_procedure(node, 'get_counts')}")
        for node in ["monitor-0", "archive-0", "sensor-2"]:
            print(f"{node}: stuck_instances = {json.dumps(cluster.get_status(node).get('stuck_instances'))}")
        summary = (
            f"the restarted sensor ran {counts[0]} of {expected_counts[0]} rounds, "
            f"and finished {counts[1]} of {expected_counts[1]} instances"
        )
        return counts != expected_counts, summary


run_test(run_experiment)
