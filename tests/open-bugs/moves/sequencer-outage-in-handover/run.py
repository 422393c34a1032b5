"""Pauses all replicas of the sequencer at random times during moves, and then reads an unchanged key and renews a lease.

With --control, the shard does not move.
"""

import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, find_tag, run_main, wait_until

DURATION_S = 130


def run_test(is_control):
    with Cluster(group_count=2, parameters="shards_per_group = 2") as cluster:
        cluster.start_cluster()
        moved_tag, other_tag, sequencer = find_tag(0, 4), find_tag(1, 4), cluster.list_replicas("sequencer-0")
        cluster.commit_writes({moved_tag: "1", other_tag: "1"})
        lease = {"client_id": "holder", "request_id": 1, "name": moved_tag, "holder": "h", "ttl_ms": 600_000}
        token = cluster.call_with_retries("acquire_lease", lease)["token"]
        requests = [("read", {"keys": [moved_tag]}), ("renew_lease", {"name": moved_tag, "token": token}), ("read", {"keys": [other_tag]})]
        deadline, outage_count, max_delay_s = time.monotonic() + (15 if is_control else DURATION_S), 0, 0.02
        while time.monotonic() < deadline:
            shard = cluster.get_shard(0)
            if not is_control:
                cluster.call_with_retries("move_shard", {"shard": 0, "group": 1 - shard["group"], "epoch": shard["epoch"]})
            time.sleep(random.uniform(0, max_delay_s))
            cluster.signal_nodes(sequencer, signal.SIGSTOP)
            outage_count += 1
            time.sleep(0.1)
            with ThreadPoolExecutor(len(requests)) as pool:
                start = time.monotonic()
                results = list(pool.map(lambda request: cluster.call_procedure(*request), requests))
            if results[2][0] == 200 and (results[0][0], results[1][0]) != (200, 200):
                print(
                    f"after {time.monotonic() - start:.1f} s\nread: {results[0]}\nrenew_lease: {results[1]}\nread on another shard: {results[2]}"
                )
                return (
                    True,
                    f"in outage {outage_count} of the sequencer, a moving shard served no read or renewal, although both of its groups were healthy",
                )
            cluster.signal_nodes(sequencer, signal.SIGCONT)
            # The delay adapts to the duration of a move on this machine.
            max_delay_s = min(1, max_delay_s * (1.3 if cluster.get_shard(0)["running_move"] else 0.8))
            wait_until(lambda: not cluster.get_shard(0)["running_move"], "the move does not end")
            time.sleep(0.12)
        return False, f"reads and renewals were served in all {outage_count} outages of the sequencer"


run_main(run_test)
