"""Sends requests for a moved shard through a gateway that has not learned of the move, while the former owner is down.

With --control, that gateway reads a key of the shard before the former owner stops.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, find_tag, run_main


def run_test(is_control):
    with Cluster(group_count=2, parameters="shards_per_group = 2") as cluster:
        cluster.start_cluster()
        moved_tag, other_tag = find_tag(0, 4), find_tag(3, 4)
        cluster.commit_writes({moved_tag + "a": "1"})
        lease = {"client_id": "holder", "request_id": 1, "name": moved_tag, "holder": "h", "ttl_ms": 60_000}
        token = cluster.call_with_retries("acquire_lease", lease)["token"]
        for shard_index in (0, 1):
            cluster.move_shard(shard_index, 1)
        if is_control:
            cluster.call_with_retries("read", {"keys": [moved_tag + "a"]}, gateway_index=1)
        # Group 0 owns no shard any more.
        cluster.kill_nodes(cluster.list_replicas("shard-0"))
        requests = {
            "read": ("read", {"keys": [moved_tag + "a"]}),
            "put": ("commit", cluster.create_commit({moved_tag + "b": "1"})),
            "commit on two shards": ("commit", cluster.create_commit({moved_tag + "c": "1", other_tag + "c": "1"})),
            "renew_lease": ("renew_lease", {"name": moved_tag, "token": token}),
        }

        def send_request(label):
            start = time.monotonic()
            status, response = cluster.call_procedure(*requests[label], gateway_index=1)
            print(f"{label}: {status} after {time.monotonic() - start:.1f} s: {response}\n", end="")
            return status

        with ThreadPoolExecutor(len(requests)) as pool:
            statuses = dict(zip(requests, pool.map(send_request, requests)))
        # The owner and this gateway are healthy.
        cluster.call_with_retries("read", {"keys": [moved_tag + "a"]}, gateway_index=1, timeout_s=5)
        failed = [label for label, status in statuses.items() if status != 200]
        return bool(failed), f"{len(failed)} of {len(requests)} requests for shards of a healthy group failed: {failed}"


run_main(run_test)
