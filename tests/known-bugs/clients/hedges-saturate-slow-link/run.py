#!/usr/bin/env python3
"""Runs `metastore log` for 4 MB of entries over a link of 400 KB/s, which carries them in 10 s.

`--control` has the proxy drop every repetition of a request.
"""

import asyncio
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import HOST_PREFIX, METASTORE, Cluster, post_request, run_script

BYTES_PER_SECOND = 400_000
ENTRY_COUNT, VALUE_BYTES = 400, 10_000
PREAMBLE_BYTES, REQUEST_TAG, REQUEST_ID_END = 5, b"\3", 9


async def run_command(cluster, drops_repetitions):
    """Returns the exit code, output and errors of the command. All of its connections share the link equally."""
    link, requests = asyncio.Lock(), []

    async def forward_requests(reader, writer):
        writer.write(await reader.readexactly(PREAMBLE_BYTES))
        while prefix := await reader.readexactly(4):
            packet = await reader.readexactly(struct.unpack("<I", prefix)[0])
            if packet[:1] == REQUEST_TAG:
                if drops_repetitions and packet[REQUEST_ID_END:] in requests:
                    continue
                requests.append(packet[REQUEST_ID_END:])
            writer.write(prefix + packet)

    async def forward_responses(reader, writer):
        while data := await reader.read(8192):
            async with link:
                await asyncio.sleep(len(data) / BYTES_PER_SECOND)
            writer.write(data)

    async def start_proxy(gateway):
        async def handle_client(client_reader, client_writer):
            gateway_reader, gateway_writer = await asyncio.open_connection(*gateway.split(":"))
            responses = asyncio.create_task(forward_responses(gateway_reader, client_writer))
            try:
                await forward_requests(client_reader, gateway_writer)
            except (asyncio.IncompleteReadError, asyncio.CancelledError, OSError):
                responses.cancel()
                gateway_writer.close()

        server = await asyncio.start_server(handle_client, f"{HOST_PREFIX}.9", 0)
        return "{}:{}".format(*server.sockets[0].getsockname())

    endpoints = ",".join([await start_proxy(gateway) for gateway in cluster.gateways])
    pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.PIPE}
    process = await asyncio.create_subprocess_exec(
        METASTORE, "--endpoints", endpoints, "log", **pipes
    )
    output, errors = await process.communicate()
    print(f"the gateways got {len(requests)} requests, of which {len(set(requests))} differ")
    return process.returncode, output, errors.decode().strip()


def run_test(is_control):
    with Cluster(shard_count=1) as cluster:
        for index in range(ENTRY_COUNT):
            request = {
                "client_id": "a",
                "request_id": index,
                "writes": [{"key": "key", "value": "v" * VALUE_BYTES}],
            }
            assert post_request(cluster.gateways[0], "commit", request)[0] == 200
        start_time = time.monotonic()
        exit_code, output, errors = asyncio.run(run_command(cluster, is_control))
        summary = f"`log` printed {len(output.splitlines())} of {ENTRY_COUNT} entries in {time.monotonic() - start_time:.0f} s, and exited with {exit_code} {errors}"
        print(summary)
        return summary if exit_code else None


run_script(run_test)
