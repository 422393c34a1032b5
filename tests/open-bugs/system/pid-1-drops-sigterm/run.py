"""Sends SIGTERM to a replica that replays its log, and that is the first process of a PID namespace."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
import common

sys.path.insert(0, str(common.CHECKOUT / "clients/python"))


def read_process_file(pid, name):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/{name}").read_text()
    return ""


def has_open_segment(pid):
    with contextlib.suppress(OSError):
        return any(os.readlink(path).endswith(".wal") for path in Path(f"/proc/{pid}/fd").iterdir())
    return False


def reproduce_bug(directory, cleanup, is_control):
    from metastore_client import MetastoreClient

    data = directory / "data"
    common.initialize_store(data, cleanup, common.STORE_GROUPS % {"replica_count": 1})
    common.run_cluster(data, "up")
    client = MetastoreClient.open_directory(data)
    for batch_index in range(60):
        client.commit_writes({f"key-{batch_index}-{index}": "v" * 100 for index in range(5000)})
    client.close()
    common.run_cluster(data, "kill", "shard-0-0")

    # `unshare --fork` waits for its child, as a container runtime does.
    prefix = ["unshare", "--fork", "--kill-child", *([] if is_control else ["--pid", "--mount-proc"])]
    log_path = directory / "node.log"
    command = [*prefix, data / "bin/shard", "--data-dir", data, "--node", "shard-0-0"]
    process = common.start_process(cleanup, *command, stderr=cleanup.enter_context(log_path.open("w")))
    pid = ""
    while not (pid and has_open_segment(pid)):
        common.require_condition(process.poll() is None, "the node exited before the signal")
        pid = pid or read_process_file(process.pid, f"task/{process.pid}/children").strip()
    # The pause keeps the node in its recovery until the signal is sent, at any speed of the machine.
    os.kill(int(pid), signal.SIGSTOP)
    common.wait_until(lambda: "State:\tT" in read_process_file(pid, "status"), "pause")
    common.require_condition("listening" not in log_path.read_text(), "the recovery ended before the signal")
    os.kill(int(pid), signal.SIGTERM)
    with contextlib.suppress(ProcessLookupError):
        os.kill(int(pid), signal.SIGCONT)
    try:
        return False, f"the node exited after SIGTERM, with status {process.wait(30)}"
    except subprocess.TimeoutExpired:
        common.print_result("metastore put", common.run_metastore(data, "put", "after-sigterm", "1"))
        return True, "the node still runs 30 s after SIGTERM, and commits"


if __name__ == "__main__":
    common.run_test(reproduce_bug, uses_namespaces=True)
