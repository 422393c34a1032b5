"""Moves a shard with one unchanged key while another shard of its group takes 25,000 puts a second, and the syncs of the target take 250 ms.

With --control, those puts go to a third group. It needs `cc`.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import MASK, Cluster, HarnessError, find_tag, run_main

TIMEOUT_S = 75


def hash_key(key):
    """Returns the routing hash, XXH3 with seed 1, of a `key` of 9 to 16 bytes."""
    data = key.encode()
    low = int.from_bytes(data[:8], "little") ^ (0x1F67B3B7A4A44072 ^ 0x78E5C0CC4EE679CB) + 1
    high = int.from_bytes(data[-8:], "little") ^ (0x2172FFCC7DD05A82 ^ 0x8E2443F7744608B8) - 1
    value = len(data) + int.from_bytes(low.to_bytes(8, "little"), "big") + high + (low * high >> 64 ^ low * high & MASK) & MASK
    value = (value ^ value >> 37) * 0x165667919E3779F9 & MASK
    return value ^ value >> 32


def run_test(is_control):
    with Cluster(group_count=3, gateway_count=2, parameters="shards_per_group = 2") as cluster:
        library, flag, workload = (cluster.directory / name for name in ("slow_sync.so", "is_slow", "workload.toml"))
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("slow_sync.c"), "-o", library], check=True)
        replicas = cluster.list_replicas("shard-1")
        cluster.start_nodes(replicas, {"LD_PRELOAD": str(library), "SLOW_SYNC_FLAG": str(flag)})
        cluster.start_cluster()
        cluster.commit_writes({find_tag(0, 6): "1"})
        text = Path("protocols/metastore/workloads/put.toml").read_text()
        # The only key of the load is `prefix` and the index 0.
        prefix = next(f"p{number:03}" for number in range(1000) if hash_key(f"p{number:03}00000000") * 6 >> 64 == (4 if is_control else 1))
        workload.write_text(text.replace("put/", prefix).replace("256", "16"))
        command = [
            "target/release/metastore",
            "bench",
            "--data-dir",
            cluster.data_directory,
            "--workload",
            workload,
            "--key-count",
            "1",
            "--rate",
            "25000",
            "--duration",
            str(TIMEOUT_S + 30),
        ]
        bench = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=cluster.environment)
        try:
            time.sleep(3)
            keys = [item["key"] for item in cluster.call_with_retries("scan", {"prefix": prefix, "limit": 5})["items"]]
            if keys != [prefix + "00000000"]:
                raise HarnessError(f"bench has written {keys}, expected {prefix}00000000")
            flag.touch()
            time.sleep(2)
            start, first_position = time.monotonic(), cluster.call_with_retries("read_log", {"from": 1, "limit": 0})["next_position"]
            cluster.call_with_retries("move_shard", {"shard": 0, "group": 1, "epoch": 0})
            while (shard := cluster.get_shard(0))["running_move"] and time.monotonic() < start + TIMEOUT_S:
                time.sleep(0.5)
            duration_s = time.monotonic() - start
            rate = (cluster.call_with_retries("read_log", {"from": 1, "limit": 0})["next_position"] - first_position) / duration_s
            if bench.poll() is not None:
                raise HarnessError(f"bench exited with {bench.returncode}")
            statuses = [cluster.get_status(cluster.find_leader(f"shard-{index}")) for index in range(3)]
            print("term and keys of each group:", [(status.get("term"), status.get("gauges", {}).get("keys")) for status in statuses])
        finally:
            bench.kill()
            bench.wait()
        return bool(
            shard["running_move"]
        ), f"after {duration_s:.0f} s at {rate:.0f} commits a second on another shard, the shard with one key is {shard}"


run_main(run_test)
