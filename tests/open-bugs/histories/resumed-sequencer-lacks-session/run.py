"""An idle shard group reboots while one replica of the sequencer is down.

The sequencer's leader then crashes, and its other follower resumes from an earlier snapshot that includes the restart proof.
With --control that follower only restarts.
"""

import asyncio
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from find_runner import run_find
from store_cluster import Cluster


async def run_test(cluster, is_control):
    await cluster.start()
    await cluster.commit({"key": "1"})
    await asyncio.sleep(2)
    leader, shard = await cluster.find_leader("sequencer-0"), cluster.list_replicas("shard-0")
    resumed, lagging = [name for name in cluster.list_replicas("sequencer-0") if name != leader]
    proof_path = Path(f"/dev/shm/pavane-{cluster.cluster_id}-{resumed}")
    proof, snapshot = proof_path.read_bytes(), cluster.take_snapshot([resumed])
    cluster.kill_nodes([lagging, *shard])
    cluster.delete_proofs(shard)
    cluster.start_nodes(shard)
    await asyncio.sleep(4)
    await cluster.call_successfully("read", {"keys": ["key"]})
    cluster.kill_nodes([leader, resumed])
    if not is_control:
        cluster.return_to_snapshot([resumed], snapshot)
        proof_path.touch(mode=0o600)
        proof_path.write_bytes(proof)
    cluster.start_nodes([resumed, lagging])
    await asyncio.sleep(4)
    statuses = [(await cluster.commit({"key": "2"}, timeout_s=25))[0] for _ in range(2)]
    problems = {(await cluster.get_status(name)).get("problem") for name in cluster.processes} - {None}
    return 200 not in statuses and not problems, f"two puts got {statuses}, and the nodes report the problems {sorted(problems)}"


run_find(lambda: Cluster(shard_count=1), run_test)
