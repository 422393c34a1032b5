#!/usr/bin/env python3
"""Cuts the link between two of three machines, and commits to a shard through a gateway on the third.

One of the two leads the shard and the other the sequencer. With --control the shard's leader is cut off from both others.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_harness import Cluster, HarnessError, create_commit, run_main

DURATION_S = 30


def run_test(is_control):
    with Cluster(shard_count=3, gateway_count=3, runtime="allow_fault_injection = true") as cluster:
        time.sleep(3)
        nodes = json.loads((cluster.data_directory / "cluster.json").read_text())["nodes"]
        machines = {node["name"]: node["machine"] for node in nodes}
        sequencer_machine = machines[cluster.find_leader("sequencer-0")]
        leaders = [cluster.find_leader(f"shard-{index}") for index in range(3)]
        shard_index = next(
            (index for index, name in enumerate(leaders) if machines[name] != sequencer_machine),
            None,
        )
        if shard_index is None:
            raise HarnessError(f"{sequencer_machine} leads all groups")
        shard_machine = machines[leaders[shard_index]]
        gateway = next(
            name
            for name in cluster.gateways
            if machines[name] not in (shard_machine, sequencer_machine)
        )
        peers = [
            name
            for name in machines
            if (
                machines[name] != shard_machine
                if is_control
                else machines[name] == sequencer_machine
            )
        ]
        for name in machines:
            if (
                machines[name] == shard_machine
                and cluster.send_request(
                    name, "/partition", {"drop_to": peers, "drop_from": peers}, 5
                )[0]
                != 200
            ):
                raise HarnessError(f"{name} refused the partition")
        time.sleep(3)
        results, end_time = [], time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            _, response = cluster.call_procedure(
                "commit", create_commit({cluster.tags[shard_index] + "file": "1"}), gateway
            )
            results.append(response.get("status") or response["kind"])
            time.sleep(1)
        status = cluster.get_status(gateway)
        print(
            f"results: {results}\n{gateway}: is_serving={status['is_serving']} problem={status['problem']}"
        )
        committed_count = results.count("committed")
        return (
            committed_count == 0,
            f"{committed_count} of {len(results)} commits to shard {shard_index} succeeded in {DURATION_S} s",
        )


run_main(run_test)
