"""The data volume returns to a snapshot from before the first start, without a reboot. The store serves empty.

The control takes the snapshot after the first start. It needs root.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from cluster import CLONE_NEWNS, EXECUTABLE_DIRECTORY, LIBC, MNT_DETACH, PAVANE, require, run_command, run_main, send_request, wait_until


def run_experiment(has_trigger):
    require(LIBC.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed; run as root")
    run_command("mount", "--make-rprivate", "/")
    root = Path(tempfile.mkdtemp(prefix="review-failover-"))
    run_command("mount", "-t", "tmpfs", "-o", "size=3g,mode=700", "tmpfs", root)
    volume, image, snapshot = root / "volume", root / "image", root / "snapshot"
    os.environ.update(PAVANE_DATA_DIR=str(volume / "data"), XDG_STATE_HOME=str(root / "state"))

    def run_pavane(*arguments):
        result = subprocess.run([PAVANE, "cluster", *arguments], capture_output=True, text=True)
        print(f"{arguments[0]}: exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-500:]}")
        return result.returncode == 0

    def take_snapshot():
        run_command("fsfreeze", "-f", volume)
        try:
            run_command("cp", "--sparse=always", image, snapshot)
        finally:
            run_command("fsfreeze", "-u", volume)

    try:
        volume.mkdir()
        run_command("truncate", "-s", "4G", image)
        run_command("mkfs.ext4", "-q", "-J", "size=8", image)
        run_command("mount", "-o", "loop", image, volume)
        subnet = f"127.117.{random.randrange(1, 250)}"
        topology = "".join(f'[[machine]]\nname = "m{index}"\nhost = "{subnet}.{200 + index}"\n' for index in range(3))
        topology += '[[group]]\nkind = "gateway"\ncount = 1\n'
        topology += '[[group]]\nkind = "shard"\ncount = 1\nreplicas = 3\n[[group]]\nkind = "sequencer"\nreplicas = 3\n'
        (root / "topology.toml").write_text(topology)
        require(run_pavane("init", "--executables", EXECUTABLE_DIRECTORY, "--topology", root / "topology.toml"), "init failed")
        nodes = json.loads((volume / "data/cluster.json").read_text())["nodes"]
        gateway = next(node["address"] for node in nodes if node["kind"] == "gateway")
        if has_trigger:
            take_snapshot()
        require(run_pavane("up"), "up failed")
        if not has_trigger:
            take_snapshot()
        for value in range(1, 21):
            request = {"client_id": "harness", "request_id": value, "writes": [{"key": "counter", "value": str(value)}]}
            require(wait_until(lambda: send_request(gateway, "/v1/commit", request)[0] == 200, 20), "a commit failed")
        for node in nodes:
            require(run_pavane("kill", node["name"]), "kill failed")
        require(wait_until(lambda: LIBC.umount2(bytes(volume), 0) == 0, 10), "umount failed")
        run_command("mount", "-o", "loop", snapshot, volume)
        run_pavane("up", "--timeout", "15")
        status, response, _ = send_request(gateway, "/v1/read", {"keys": ["counter"]}, 5)
        print(f"Read: {status} {response}")
        if status == 200 and response["items"][0]["value"] != "20":
            return f"the read returns {response['items'][0]} after counter=20 was acknowledged"
    finally:
        run_pavane("down")
        LIBC.umount2(bytes(root), MNT_DETACH)
        root.rmdir()


run_main(run_experiment)
