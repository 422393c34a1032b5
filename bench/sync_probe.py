"""A process that syncs a file of its own beside a cluster, to tell the disk's stalls from others."""

import mmap
import multiprocessing
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

BLOCK_BYTES = 4096
INTERVAL_SECONDS = 0.01


class ProbeSample(NamedTuple):
    """One append: its start on the monotonic clock, its duration, and the next sleep's excess."""

    time: float
    sync_ms: float
    wakeup_delay_ms: float


def sync_until_stopped(path: Path, connection: Connection) -> None:
    """Overwrite and sync one block of `path` until `connection` is readable; send the samples."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT, 0o600)
    block, samples = mmap.mmap(-1, BLOCK_BYTES), []
    while not connection.poll():
        start = time.monotonic()
        os.pwrite(descriptor, block, 0)
        os.fdatasync(descriptor)
        end = time.monotonic()
        time.sleep(INTERVAL_SECONDS)
        delay = time.monotonic() - end - INTERVAL_SECONDS
        samples.append(ProbeSample(start, 1000 * (end - start), 1000 * delay))
    path.unlink()
    connection.send(samples)


@contextmanager
def run_probe(directory: Path) -> Iterator[list[ProbeSample]]:
    """Probe the file system of `directory`. The yielded list is filled when the block ends."""
    connection, probe_connection = multiprocessing.Pipe()
    arguments = (directory / "sync-probe", probe_connection)
    process = multiprocessing.Process(target=sync_until_stopped, args=arguments, daemon=True)
    process.start()
    probe_connection.close()
    samples: list[ProbeSample] = []
    try:
        yield samples
    finally:
        connection.send(None)
        samples += connection.recv()
        process.join()


def summarize_samples(samples: list[ProbeSample]) -> dict[str, float]:
    """Return percentiles in which a stall also counts for the appends that it has displaced."""
    interval_ms = 1000 * INTERVAL_SECONDS
    latencies = sorted(
        sample.sync_ms - index * interval_ms
        for sample in samples
        for index in range(int(sample.sync_ms / interval_ms) + 1)
    )
    return {
        "p50_ms": latencies[len(latencies) // 2],
        "p99_ms": latencies[len(latencies) * 99 // 100],
        "max_ms": latencies[-1],
        "max_wakeup_delay_ms": max(sample.wakeup_delay_ms for sample in samples),
    }
