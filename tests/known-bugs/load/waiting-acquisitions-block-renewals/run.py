#!/usr/bin/env python3
"""Renews one lease while the sequencer is paused, and other clients acquire 24,000 leases a second.

With --control they acquire 1,200 a second. With --small the store has `instance_limit = 900`, and they acquire 240 a second.
"""

import asyncio
import collections
import itertools
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import Cluster, run_find

IS_SMALL, CONNECTION_COUNT, PLACEHOLDER = "--small" in sys.argv, 24, "XXXXXXXX"


async def open_connection(address):
    host, port = address.rsplit(":", 1)
    return await asyncio.open_connection(host, int(port))


async def record_acquisition(address):
    """Returns the handshake and the request that `metastore lease acquire` sends through a proxy."""
    sent = bytearray()

    async def copy_bytes(reader, writer, record):
        while data := await reader.read(65536):
            record.extend(data)
            writer.write(data)
        writer.close()

    async def forward_connection(reader, writer):
        gateway_reader, gateway_writer = await open_connection(address)
        await asyncio.gather(
            copy_bytes(reader, gateway_writer, sent),
            copy_bytes(gateway_reader, writer, bytearray()),
        )

    server = await asyncio.start_server(forward_connection, "127.47.0.9", 7999)
    process = await asyncio.create_subprocess_exec(
        "target/release/metastore",
        "lease",
        "acquire",
        PLACEHOLDER,
        "--holder",
        "h",
        "--ttl-ms",
        "600000",
        "--client-id",
        PLACEHOLDER,
        "--request-id",
        "1",
        "--endpoints",
        "127.47.0.9:7999",
        stdout=asyncio.subprocess.DEVNULL,
    )
    assert await process.wait() == 0
    server.close()
    handshake_length = 9 + int.from_bytes(sent[5:9], "little")
    request_length = 4 + int.from_bytes(sent[handshake_length : handshake_length + 4], "little")
    return bytes(sent[:handshake_length]), bytes(
        sent[handshake_length : handshake_length + request_length]
    )


async def run_test(is_control):
    with Cluster(
        shard_count=1,
        gateway_count=1,
        parameters="instance_limit = 900" if IS_SMALL else "",
        parent_directory="/dev/shm",
    ) as cluster:
        await cluster.start()
        handshake, request = await record_acquisition(cluster.gateways[0])
        rate, numbers, statuses = (
            240 if IS_SMALL else 1200 if is_control else 24_000,
            itertools.count(),
            collections.Counter(),
        )

        async def send_acquisitions():
            reader, writer = await open_connection(cluster.gateways[0])
            writer.write(handshake)
            responses = asyncio.create_task(reader.read())
            while time.monotonic() < deadline:
                writer.write(
                    b"".join(
                        request.replace(PLACEHOLDER.encode(), b"%08d" % next(numbers))
                        for _ in range(rate // CONNECTION_COUNT // 10)
                    )
                )
                await asyncio.sleep(0.1)
            writer.close()
            responses.cancel()

        token = (
            await cluster.call_successfully(
                "acquire_lease",
                dict(client_id="a", request_id=1, name="renewed", holder="h", ttl_ms=2000),
            )
        )["token"]
        await asyncio.sleep(0.5)
        cluster.signal_nodes(cluster.list_replicas("sequencer-0"), signal.SIGSTOP)
        deadline = time.monotonic() + 20
        tasks = [asyncio.create_task(send_acquisitions()) for _ in range(CONNECTION_COUNT)]

        async def renew_lease():
            status, response = await cluster.call("renew_lease", dict(name="renewed", token=token))
            statuses[response and (response["status"] if status == 200 else response["kind"])] += 1
            if status == 429 and statuses["overloaded"] == 1:
                print(response)

        while time.monotonic() < deadline:
            tasks.append(asyncio.create_task(renew_lease()))
            await asyncio.sleep(0.5)
        cluster.signal_nodes(cluster.list_replicas("sequencer-0"), signal.SIGCONT)
        while not all(task.done() for task in tasks):
            await renew_lease()
            await asyncio.sleep(0.5)
        lease = await cluster.call("get_lease", dict(name="renewed"))
        return statuses[
            "overloaded"
        ] > 0, f"renewals: {dict(statuses)}; the lease afterwards: {lease}"


run_find(run_test)
