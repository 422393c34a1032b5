"""Retries a commit of a few seconds ago after its shard has moved to a group that has dropped a higher id of the same client.

All settings are the defaults. With --control, the shard is not moved.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import MASK, Cluster, HarnessError, find_tag, run_main, wait_until


def hash_key(key):
    """Returns the routing hash, XXH3 with seed 1, of a `key` of 9 to 16 bytes."""
    data = key.encode()
    low = int.from_bytes(data[:8], "little") ^ (0x1F67B3B7A4A44072 ^ 0x78E5C0CC4EE679CB) + 1
    high = int.from_bytes(data[-8:], "little") ^ (0x2172FFCC7DD05A82 ^ 0x8E2443F7744608B8) - 1
    value = len(data) + int.from_bytes(low.to_bytes(8, "little"), "big") + high + (low * high >> 64 ^ low * high & MASK) & MASK
    value = (value ^ value >> 37) * 0x165667919E3779F9 & MASK
    return value ^ value >> 32


def create_commit(request_id, key):
    return {"client_id": "billing", "request_id": request_id, "writes": [{"key": key, "value": "1"}]}


def run_test(is_control):
    with Cluster(gateway_count=1) as cluster:
        cluster.start_cluster()
        cluster.call_with_retries("commit", create_commit(200, find_tag(1, 2)))

        # Other clients' commits make group 1 drop that outcome. Their only key is `prefix` and the index 0.
        prefix = next(f"p{number:03}" for number in range(1000) if hash_key(f"p{number:03}00000000") >> 63 == 1)
        workload = cluster.directory / "workload.toml"
        workload.write_text(Path("protocols/metastore/workloads/put.toml").read_text().replace("put/", prefix).replace("256", "16"))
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
            "6000",
            "--duration",
            "150",
        ]
        bench = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=cluster.environment)
        try:
            probe_ids = iter(range(199, 1, -1))
            wait_until(
                lambda: cluster.call_procedure("commit", create_commit(next(probe_ids), find_tag(1, 2)))[0] == 410,
                "group 1 has not dropped the outcome",
                140,
                2,
            )
        finally:
            bench.kill()
            bench.wait()

        request = create_commit(1, find_tag(0, 2))
        start_time, (status, first_outcome) = time.monotonic(), cluster.call_procedure("commit", request)
        if status == 410:
            return False, "the first attempt is refused, which guarantees.md allows"
        if status != 200:
            raise HarnessError(f"the first attempt returned {status} {first_outcome}")
        if not is_control:
            cluster.move_shard(0, 1)
        status, outcome = cluster.call_procedure("commit", request)
        if (age_s := time.monotonic() - start_time) > 45:
            raise HarnessError(f"the move took {age_s:.0f} s")
        return (
            outcome != first_outcome,
            f"the first attempt returned {first_outcome}; its retry {age_s:.1f} s later returned {status} {outcome}",
        )


run_main(run_test)
