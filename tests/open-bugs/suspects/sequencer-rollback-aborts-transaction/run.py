"""Only the sequencer returns to snapshots. An acknowledged transaction is aborted, although its gateway runs and has seen its cut."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import FAULT_INJECTION, Cluster, require, run_main, wait_until


def run_experiment(has_trigger):
    with Cluster(shard_count=2, topology_suffix=FAULT_INJECTION) as cluster:
        cluster.start_cluster()
        keys = cluster.find_group_keys()
        cluster.require_commit({key: "old" for key in keys})
        time.sleep(1)
        sequencers = cluster.groups[cluster.sequencer_group]
        snapshots = {name: cluster.take_snapshot(cluster.get_machine(name)) for name in sequencers}
        time.sleep(1)
        shards = cluster.groups["shard-0"] + cluster.groups["shard-1"]
        # The shards receive no slice. They and the gateway never stop.
        cluster.set_partition(shards, sequencers, is_one_way=True)
        lost = cluster.require_commit({key: "new" for key in keys})
        watermark = cluster.last_watermark
        print(f"Acknowledged {keys}=new: {lost}, watermark {watermark}")
        time.sleep(2)
        cluster.kill_nodes(sequencers)
        time.sleep(0.5)
        cluster.set_partition(shards, [])
        for name in sequencers:
            machine = cluster.get_machine(name)
            cluster.roll_back(machine, snapshots[name]) if has_trigger else cluster.cut_power(machine)
        cluster.start_nodes(sequencers)
        items = wait_until(lambda: cluster.read_keys(keys), 15)
        print(f"Read: {items or cluster.last_response}\n{cluster.describe_nodes(sequencers + cluster.gateway_names)}")
        if items and any(value != "new" for value, _ in items.values()):
            later = cluster.retry_commit({"later": "1"}, timeout_s=10)
            print(f"verify_history at the same gateway: {cluster.call_store('verify_history', {'watermarks': [watermark]})}")
            return f"the transaction at position {lost['position']} is undone, and the next commit got {later}"
        require(has_trigger or items, "the control does not serve")


run_main(run_experiment)
