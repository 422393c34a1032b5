"""A small client of the metadata store's HTTP API, with no dependencies.

As a program, it increments a counter with a conditional commit and prints the new value:

    python3 metastore_client.py DATA_DIRECTORY KEY
"""

from __future__ import annotations

import _thread
import argparse
import contextlib
import copy
import encodings.idna  # noqa: F401 - A child would inherit the lock of its import by a name lookup.
import http.client
import io
import json
import math
import os
import queue
import random
import re
import selectors
import socket
import ssl
import string
import sys
import threading
import time
import uuid
import weakref
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from enum import Enum
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

if sys.platform != "win32":
    import fcntl

ASSIGNMENT_PROCEDURES = frozenset({"assign_leases", "release_assigned_leases"})
MAX_FORK_DELAY_SECONDS, FORK_POLL_SECONDS = 30.0, 0.0005
# How long after its deadline a caller waits for the worker that describes the timeout.
REPORT_DELAY_SECONDS = 1.0
# The least time between two requests for the list of gateways.
DISCOVERY_INTERVAL_SECONDS = 3.0
# The longest time for which a response is not covered by the saved watermark.
SAVE_INTERVAL_SECONDS = 1.0

# The policy and its constants are those of crates/metastore-client/src/balancer.
REQUESTS_PER_PROBE = 64
MAX_PROBE_COUNT = 256
PROBE_TIMEOUT_SECONDS = 5.0
RECOVERY_PROBE_SECONDS = 0.5
TOKENS_PER_ANSWER, TOKENS_PER_SECOND, INITIAL_TOKENS, MAX_TOKENS = 0.02, 4.0, 8.0, 100.0
RETRY_COST = 0.01
INITIAL_HEDGE_SECONDS, MIN_HEDGE_SECONDS, MAX_HEDGE_SECONDS = 0.2, 0.01, 3.0
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.002, 0.25
POLL_SECONDS = 0.02
LATENCY_SAMPLE_COUNT = 1024
HEALTHY_LAG, SLOW_LAG, MAX_LAG = 0.12, 0.35, 4.0
LAG_GAIN, LAG_DECAY_SECONDS, LAG_SLACK_SECONDS = 1 / 32, 4.0, 0.003
MIN_WEIGHT, WEIGHT_PER_SECOND = 0.05, 0.2
REFUSAL_PERIOD_SECONDS = 0.3
MIN_SILENCE_SECONDS = 0.1
LATENESS_MARGIN_MS, LATENESS_TIMEOUT_SECONDS, FAST_LAG = 8, 5.0, -0.1
MIN_TRANSFER_BYTES, TRANSFER_TIMEOUT_SECONDS, MAX_SLOW_COUNT = 16 << 10, 3.0, 3

# A key or a value. The store returns `str` if the bytes are UTF-8.
ByteString = str | bytes
KeyType = TypeVar("KeyType", bound=ByteString)
_ResultType = TypeVar("_ResultType")

# With the process id, it names this process to the gateways, which share their capacity by name.
_IMPORT_ID = random.SystemRandom().getrandbits(64)


class RequestRefusedError(Exception):
    """The store refused a request, and a retry would be refused too. It has no effect."""


class OtherClusterError(Exception):
    """Every gateway belongs to another cluster, as after a restore.

    An earlier attempt may have taken effect.
    """


class HistoryLostError(Exception):
    """The store lacks a state that this client has seen, and no operator has accepted the loss.

    The calls that were in progress when the client found that may have taken effect.
    """


class LogDiscardedError(Exception):
    """An operator has discarded a part of the history since this client first called `read_log`.

    The positions that it has read may now belong to other entries. Only a new client reads the new log.
    """


@dataclass(frozen=True)
class Item:
    """A key with its value and version. Both are None for an absent key."""

    key: ByteString
    value: ByteString | None
    version: int | None


class _Duplication(Enum):
    """What a concurrent duplicate does to the store, as the least seconds between two probes."""

    CHEAP = 0.005
    COSTLY = 0.25
    HARMFUL = math.inf


def _classify_request(name: str, request: Mapping[str, Any]) -> _Duplication:
    if name in ASSIGNMENT_PROCEDURES:
        return _Duplication.HARMFUL
    try:
        parts = [*request.get("conditions", ()), *request.get("writes", ())]
        keys = [*request.get("keys", ()), *(part["key"] for part in parts)]
    except (KeyError, TypeError):
        # The gateway explains what is wrong with the request.
        keys = []
    has_one_key = bool(keys) and all(key == keys[0] for key in keys)
    is_cheap = has_one_key or name in {"renew_lease", "get_lease"}
    return _Duplication.CHEAP if is_cheap else _Duplication.COSTLY


def _is_permanent(status: int | None) -> bool:
    """Return whether a retry would get `status` too. Any other 5xx may be from a proxy."""
    if status in {None, http.client.REQUEST_TIMEOUT, http.client.TOO_MANY_REQUESTS}:
        return False
    return status in range(400, 500) or status in {501, 507}


def _has_kind(response: _Response, kind: str) -> bool:
    """Return whether `response` is a gateway's own refusal of that `kind`."""
    return bool(re.search(f'"kind": ?"{kind}"', response.text))


def _may_take_effect(response: _Response) -> bool:
    """Return whether a request that was sent may take effect. A proxy's 503 does not tell."""
    if response.status == http.client.SERVICE_UNAVAILABLE:
        return not _has_kind(response, "unavailable")
    return not (response.status in range(400, 500) or _is_permanent(response.status))


@dataclass(eq=False)
class _Gateway:
    """What one process knows about a gateway. Times are those of `time.monotonic`."""

    address: str
    # The cluster that the node must belong to. A discovered gateway always has one.
    cluster_id: str | None = None
    idle_connections: list[HTTPConnection] = field(default_factory=list)
    # The process uses the gateway while its relative weight exceeds this.
    threshold: float = field(default_factory=random.SystemRandom().random)
    weight: float = 1.0
    lag: float = 0.0
    is_down: bool = False
    needs_probe: bool = False
    lag_time: float = 0.0
    diversion_time: float = 0.0
    failure_time: float = 0.0
    answer_time: float = 0.0
    # When any call was last repeated here.
    repeat_time: float = 0.0
    refusal_end: float = 0.0
    silence_deadline: float = math.inf
    # When that deadline last passed.
    silence_time: float = 0.0
    # The timer lateness that it has last reported, and when.
    lateness_ms: int = 0
    lateness_time: float = 0.0
    is_stalling: bool = False

    def get_host(self) -> str:
        return self.address.rpartition(":")[0]

    def get_weight(self) -> float:
        return 0.0 if self.is_down else self.weight

    def mark_down(self, now: float) -> None:
        self.is_down, self.failure_time, self.silence_deadline = True, now, math.inf

    def get_lateness_ms(self, now: float) -> int:
        return self.lateness_ms if now < self.lateness_time + LATENESS_TIMEOUT_SECONDS else 0

    def compare_lateness(self, median_ms: int, now: float) -> None:
        limit_ms = 2 * median_ms + (LATENESS_MARGIN_MS >> self.is_stalling)
        self.is_stalling = self.get_lateness_ms(now) >= limit_ms and self.lag > FAST_LAG
        if self.is_stalling:
            self.weight = 0.0

    def record_lag(self, lag: float, start_time: float, now: float) -> None:
        if self.is_down or start_time < self.diversion_time:
            return
        elapsed, self.lag_time = now - self.lag_time, now
        self.lag *= math.exp(-elapsed / LAG_DECAY_SECONDS)
        self.lag = max(self.lag + LAG_GAIN * (lag - self.lag), -HEALTHY_LAG)
        self.needs_probe = lag >= 1
        if self.lag > SLOW_LAG:
            self.weight = 0.0 if lag >= MAX_LAG or self.weight / 4 < MIN_WEIGHT else self.weight / 4
            self.lag, self.diversion_time = (SLOW_LAG + HEALTHY_LAG) / 2, now
        elif self.lag < HEALTHY_LAG and lag < SLOW_LAG and not self.is_stalling:
            self.weight = min(self.weight + elapsed * WEIGHT_PER_SECOND, 1.0)


@dataclass(eq=False)
class _Call:
    """The attempts of one request."""

    duplication: _Duplication
    first_gateway: _Gateway
    first_time: float
    last_gateway: _Gateway
    # When the last attempt was sent, or refused.
    last_time: float
    repeat_count: int = 0
    is_refused: bool = False
    # For the two gateways of a probe: None while pending, and infinite after a refusal.
    probe_latencies: dict[_Gateway, float | None] = field(default_factory=dict)

    def compute_lag(self, mean_latency: float, now: float) -> float | None:
        """Return how much later the probe's first gateway answered, relative to the latency."""
        results = list(self.probe_latencies.values())
        if all(result in {None, math.inf} for result in results):
            return None
        first, second = (now - self.first_time if value is None else value for value in results)
        if math.inf in results:
            return math.copysign(1, first - second)
        lag = (first - second) / (max(min(first, second), mean_latency) + LAG_SLACK_SECONDS)
        if abs(lag) >= MAX_LAG:
            return math.copysign(MAX_LAG, lag)
        return None if None in results else lag


class _Balancer:
    """Chooses gateways, and decides when to retry and to hedge. It does no I/O.

    A gateway is judged only against others: by the same request at the same time, in a probe, or by
    the timer lateness that each reports.
    """

    def __init__(self, gateways: list[_Gateway], now: float) -> None:
        """`gateways` are in the order of preference."""
        self.gateways = gateways
        self._random = random.Random()
        self._probes: list[_Call] = []
        self._probe_time = self._update_time = now
        self._unprobed_count = self._sample_count = 0
        self._tokens = INITIAL_TOKENS
        self._mean_latency = self._latency_deviation = 0.0

    def start_call(self, duplication: _Duplication, now: float) -> tuple[_Call, list[_Gateway]]:
        """Return a new call, and the gateways to send it to."""
        self._update_state(now)
        max_weight = max(gateway.get_weight() for gateway in self.gateways)
        first = max(self.gateways, key=lambda one: one.get_weight() > one.threshold * max_weight)
        call = _Call(duplication, first, now, first, now)
        self._unprobed_count += 1
        elapsed = now - self._probe_time
        others = [gateway for gateway in self.gateways if gateway is not first]
        if elapsed < duplication.value or not others or len(self._probes) >= MAX_PROBE_COUNT:
            return call, [first]
        degraded = [gateway for gateway in others if gateway.get_weight() < 1]
        is_suspected = first.needs_probe or first.lag > HEALTHY_LAG
        is_recovery_due = elapsed >= RECOVERY_PROBE_SECONDS and bool(degraded or first.weight < 1)
        if self._unprobed_count < REQUESTS_PER_PROBE and not (
            (is_suspected or is_recovery_due) and self._spend_tokens(1)
        ):
            return call, [first]
        self._probe_time, self._unprobed_count = now, 0
        if is_recovery_due or self._random.randrange(4) == 0:
            others = degraded or others
        elif is_suspected:
            others = [gateway for gateway in others if gateway not in degraded] or others
        call.probe_latencies = dict.fromkeys([first, self._random.choice(others)])
        self._probes.append(call)
        return call, list(call.probe_latencies)

    def decide_attempt(
        self, call: _Call, now: float, slow_hosts: Container[str] = ()
    ) -> _Gateway | float:
        """Return a gateway to send `call` to again, or the seconds until the next decision."""
        self._update_state(now)
        last = call.last_gateway
        # Unlike in Rust, each attempt has its own connection. If the failure of one repeated every
        # other call each time, the failures of those attempts would multiply.
        is_stranded = not call.repeat_count and last.failure_time > call.first_time
        is_retry = call.is_refused or is_stranded or last.silence_time > call.last_time
        # An attempt at a gateway that is down does not delay those at the others.
        is_retry |= last.is_down and not all(one.is_down for one in self.gateways)
        factor = 1 << min(call.repeat_count, 10)
        if is_retry:
            delay = min(MIN_BACKOFF_SECONDS * factor, MAX_BACKOFF_SECONDS)
        elif call.duplication is _Duplication.HARMFUL or len(self.gateways) == 1:
            delay = MAX_HEDGE_SECONDS * min(factor, 4)
        else:
            factor *= 2 if call.duplication is _Duplication.COSTLY else 1
            delay = min(self.get_hedge_delay() * factor, MAX_HEDGE_SECONDS)
        if now < call.last_time + delay:
            return min(call.last_time + delay - now, POLL_SECONDS)

        def get_rank(one: _Gateway) -> tuple[float, ...]:
            is_avoided = now < one.refusal_end or one.get_weight() < 1
            is_slow, is_first = one.get_host() in slow_hosts, one is call.first_gateway
            if one.is_down:
                return True, one is last, one.repeat_time, self._random.random()
            return False, one is last, is_avoided, is_slow, is_first, self._random.random()

        gateway = min(self.gateways, key=get_rank)
        # The other gateways may refuse only the calls for a stopped shard, and have not seen this one.
        is_cheap = is_retry and (is_stranded or now >= gateway.refusal_end)
        if not self._spend_tokens(RETRY_COST if is_cheap else 1):
            return POLL_SECONDS
        if call.repeat_count % 2:
            gateway = self._find_due_gateway(call, now) or gateway
        gateway.repeat_time = now
        call.last_gateway, call.last_time, call.is_refused = gateway, now, False
        call.repeat_count += 1
        return gateway

    def _find_due_gateway(self, call: _Call, now: float) -> _Gateway | None:
        """Return a gateway that is down and may have recovered. No new call may come to probe it."""
        due = [
            one
            for one in self.gateways
            if one.is_down and now >= max(one.repeat_time, one.failure_time) + MAX_BACKOFF_SECONDS
        ]
        # A firewall may hide any number of discovered gateways, but not the first one.
        if call.repeat_count % 4 == 1 and call.first_gateway in due:
            return call.first_gateway
        return min(due, key=lambda one: one.repeat_time, default=None)

    def record_status(self, call: _Call, gateway: _Gateway, status: int | None, now: float) -> None:
        """Record the end of an attempt. `status` is None if its connection failed."""
        is_down = status in {None, http.client.NOT_FOUND, http.client.BAD_GATEWAY}
        is_refused = is_down or not (status == http.client.OK or _is_permanent(status))
        if is_down:
            gateway.mark_down(now)
        elif is_refused:
            gateway.refusal_end = now + REFUSAL_PERIOD_SECONDS
        else:
            gateway.answer_time, gateway.is_down, gateway.silence_deadline = now, False, math.inf
        if call.probe_latencies.get(gateway, 0) is None:
            call.probe_latencies[gateway] = math.inf if is_refused else now - call.first_time
        if status != http.client.OK and gateway is call.last_gateway and not call.is_refused:
            call.is_refused, call.last_time = True, now

    def finish_call(self, call: _Call, gateway: _Gateway, now: float) -> None:
        """Record that `gateway` gave `call` its first result."""
        self._tokens += TOKENS_PER_ANSWER
        first = call.first_gateway
        if gateway is not first:
            first.needs_probe |= call.repeat_count > 0
            if first.answer_time <= call.first_time and not first.is_down:
                silence = max(now - call.first_time, MIN_SILENCE_SECONDS)
                if first.silence_deadline == math.inf:
                    first.silence_deadline = now + silence
        is_last = gateway is call.last_gateway and not call.is_refused
        latency = now - (call.last_time if is_last else call.first_time)
        error = min(latency, 2 * self.get_hedge_delay()) - self._mean_latency
        self._sample_count = min(self._sample_count + 1, LATENCY_SAMPLE_COUNT)
        self._mean_latency += error / self._sample_count
        self._latency_deviation += (abs(error) - self._latency_deviation) / self._sample_count

    def get_hedge_delay(self) -> float:
        if not self._sample_count:
            return INITIAL_HEDGE_SECONDS
        delay = self._mean_latency + max(self._mean_latency, 6 * self._latency_deviation)
        return min(max(delay, MIN_HEDGE_SECONDS), MAX_HEDGE_SECONDS)

    def _spend_tokens(self, cost: float) -> bool:
        is_affordable = self._tokens >= cost
        self._tokens -= cost if is_affordable else 0
        return is_affordable

    def _update_state(self, now: float) -> None:
        self._tokens = min(self._tokens + (now - self._update_time) * TOKENS_PER_SECOND, MAX_TOKENS)
        self._update_time = now
        probes, self._probes = self._probes, []
        for call in probes:
            lag = call.compute_lag(self._mean_latency, now)
            if lag is None:
                if now < call.first_time + PROBE_TIMEOUT_SECONDS:
                    self._probes.append(call)
                continue
            first, second = call.probe_latencies
            for gateway, other, own_lag in ((first, second, lag), (second, first, -lag)):
                if own_lag <= 0 or now >= other.refusal_end:
                    gateway.record_lag(own_lag, call.first_time, now)
        values = sorted(one.get_lateness_ms(now) for one in self.gateways if not one.is_down) or [0]
        for gateway in self.gateways:
            gateway.compare_lateness(values[(len(values) - 1) // 2], now)
            if now >= gateway.silence_deadline:
                gateway.mark_down(now)
                gateway.silence_time = now


@dataclass(eq=False)
class _Transfer:
    """The progress of an attempt's request, and then of its response."""

    host: str = ""
    start_time: float = math.inf
    progress_time: float = -math.inf
    byte_count: int = 0
    is_cancelled: bool = False
    # Whether a request was sent, and not refused.
    may_take_effect: bool = False
    # The gateway does not start the request after it.
    deadline: float = math.inf

    def record_chunk(self) -> None:
        if self.is_cancelled:
            raise TimeoutError
        self.progress_time = time.monotonic()
        self.start_time = min(self.start_time, self.progress_time)
        self.byte_count += MIN_TRANSFER_BYTES

    def finish_request(self) -> None:
        self.start_time, self.progress_time, self.byte_count = math.inf, -math.inf, 0


class _OpenAttempts:
    """Keeps the attempts of one call from competing for a slow link."""

    def __init__(self, gateway_count: int) -> None:
        self.transfers: set[_Transfer] = set()
        # The hosts at which a transfer of this call was seen in progress.
        self.transfer_hosts: set[str] = set()
        self._max_count = min(gateway_count, MAX_SLOW_COUNT + 1)
        self._slow_count = 0

    def limit_attempts(self, now: float) -> bool:
        """Return whether a further attempt may start. Of slow transfers, one continues."""
        transfers, limit = self.transfers.copy(), now - TRANSFER_TIMEOUT_SECONDS
        progressing = [transfer for transfer in transfers if transfer.progress_time > limit]
        if not progressing:
            return True
        leader = max(progressing, key=lambda one: (not one.is_cancelled, one.byte_count))
        self.transfer_hosts.update(transfer.host for transfer in progressing)
        stalled_count = 0
        for transfer in transfers - {leader}:
            if transfer.start_time >= limit or transfer.is_cancelled:
                continue
            if transfer.byte_count > leader.byte_count:
                # It has stalled further ahead, and may continue.
                stalled_count += transfer not in progressing
            else:
                transfer.is_cancelled = True
                self._slow_count += 1
        open_count = sum(not transfer.is_cancelled for transfer in transfers)
        return open_count - stalled_count < 2 and open_count + self._slow_count < self._max_count


def _resolve_address(address: str) -> list[Any]:
    """Return the entries of `getaddrinfo`. A node whose host is a name listens on IPv4, which is first."""
    host, _, port = address.rpartition(":")
    resolve_host = partial(socket.getaddrinfo, host.strip("[]"), int(port), type=socket.SOCK_STREAM)
    entries = _LOOKUP_GUARD.run_operation(resolve_host)
    return sorted(entries, key=lambda entry: entry[0] != socket.AF_INET)


def _is_remote(address: str) -> bool:
    """Only an address of this machine can be bound."""
    try:
        family, *_, (host, _, *scope) = _resolve_address(address)[0]
        with socket.socket(family, socket.SOCK_DGRAM) as local_socket:
            local_socket.bind((host, 0, *scope))
    except OSError:
        return True
    return False


def _select_later_watermark(first: str, second: str) -> str | None:
    """Return None if the two have different epochs. An empty string is no watermark."""
    if not first or not second:
        return first or second
    first_epoch, _, first_count = first.rpartition("-")
    second_epoch, _, second_count = second.rpartition("-")
    if first_epoch != second_epoch:
        return None
    return second if int(first_count) < int(second_count) else first


class _WatermarkFile:
    """Keeps the watermark between runs, in the file that the Rust client and the command use."""

    def __init__(self, cluster_id: str) -> None:
        directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        self._path = Path(directory, "metastore/watermarks", f"{quote(cluster_id, safe='')}.json")
        # A watermark, and whether the store lacked it at the last verification.
        self.record = self._last_record = self._read_record()
        # Another client's watermark that the history of `record` is known to contain.
        self.verified_watermark = ""
        # Whether a watermark of another epoch has prevented the last save, and the next call verifies it.
        self._is_unsaved = self.needs_verification = False
        self._save_time = -math.inf
        # The process in which a delayed save is pending. A child or a copy does not inherit that thread.
        self._saving_process_id: int | None = None

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_saving_process_id": None}

    def update_record(self, watermark: str, is_lost: bool) -> None:
        """Save the record now, or within `SAVE_INTERVAL_SECONDS`."""
        self.record = watermark, is_lost
        if abs(time.monotonic() - self._save_time) >= SAVE_INTERVAL_SECONDS or sys.is_finalizing():
            self.save_record()
        elif self._needs_save() and self._saving_process_id != os.getpid():
            self._saving_process_id = os.getpid()
            _get_workers().start_task(self._save_after_interval)

    def _needs_save(self) -> bool:
        return self._is_unsaved or self.record != self._last_record

    def find_unverified_watermark(self, own: str) -> str:
        """Return the stored watermark if only the store can tell whether `own` covers it."""
        stored, self.needs_verification = self._read_record()[0], False
        is_other_epoch = _select_later_watermark(own, stored) is None
        return stored if is_other_epoch and not self._covers_watermark(own, stored) else ""

    def _covers_watermark(self, own: str, stored: str) -> bool:
        watermarks = own, self._last_record[0], self.verified_watermark
        return any(_select_later_watermark(known, stored) == known for known in watermarks)

    def _save_after_interval(self) -> None:
        time.sleep(SAVE_INTERVAL_SECONDS)
        self._saving_process_id = None
        self.save_record()

    def save_record(self) -> None:
        """Save `record`, unless another client has saved a watermark that it may not cover."""
        record, self._save_time = self.record, time.monotonic()
        if not self._needs_save():
            return
        # A full disk or a paused holder of the lock must not fail the calls that have succeeded.
        with contextlib.suppress(OSError, ValueError):
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._path.touch()
            with self._path.open("r+b", buffering=0) as file:
                if sys.platform != "win32":
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                stored, _ = self._read_record()
                is_covered = self._covers_watermark(record[0], stored)
                is_blocked = not (is_covered or _select_later_watermark(record[0], stored))
                self._is_unsaved = self.needs_verification = is_blocked
                if is_covered:
                    text = json.dumps({"watermark": record[0], "is_lost": record[1]})
                    file.write(f"{text:127}\n".encode())
                if sys.platform != "win32":
                    # A forked child may have inherited the descriptor.
                    fcntl.flock(file, fcntl.LOCK_UN)
            self._last_record = record

    def _read_record(self) -> tuple[str, bool]:
        try:
            record = json.loads(self._path.read_bytes())
            return str(record["watermark"]), bool(record["is_lost"])
        except (OSError, ValueError, KeyError, TypeError):
            return "", False


@dataclass(frozen=True)
class _Response:
    """If the connection failed, `status` is None and `text` is the error."""

    status: int | None
    text: str
    watermark: str = ""
    is_history_lost: bool = False


@dataclass(frozen=True)
class _Endpoint:
    """How to reach one gateway. The rules are those of crates/metastore-client/src/discovery.rs."""

    address: str
    cluster_id: str | None
    # These three are set once a list has named the address.
    listed_cluster_id: str | None = None
    name: str | None = None
    generation: int = 0

    def create_gateway(self) -> _Gateway:
        return _Gateway(self.address, self.cluster_id)


def _is_listed(address: str, node_list: Any) -> bool:
    """Return whether the list has `address`, or one that it resolves to. Otherwise it is a proxy's."""
    listed = {str(node["address"]).lower() for node in node_list["nodes"]}
    return address.lower() in listed or any(
        (f"[{host}]:{port}" if family == socket.AF_INET6 else f"{host}:{port}") in listed
        for family, *_, (host, port, *_) in _resolve_address(address)
    )


def _merge_node_list(endpoints: Sequence[_Endpoint], node_list: Any) -> list[_Endpoint]:
    merged, cluster_id = list(endpoints), node_list["cluster_id"]
    indices = {one.name or one.address: index for index, one in enumerate(endpoints)}
    for node in node_list["nodes"]:
        listed = _Endpoint(
            node["address"], cluster_id, cluster_id, node["name"], node["generation"]
        )
        if (index := indices.get(node["name"], indices.get(listed.address))) is None:
            merged.append(listed)
            continue
        known = merged[index]
        if known.address == listed.address and not known.cluster_id:
            listed = replace(listed, cluster_id=None)
        # A gateway that is cut off may not know of a move.
        if known.listed_cluster_id != cluster_id or known.generation < listed.generation:
            merged[index] = listed
    return merged


class _Process:
    """The state of a client in one process. A child process never uses that of its parent."""

    def __init__(self, endpoints: Sequence[_Endpoint], given_count: int) -> None:
        """The first `given_count` of `endpoints` are preferred to the discovered ones."""
        shuffled = random.SystemRandom().sample(range(given_count), given_count)
        indices = sorted(shuffled, key=lambda index: _is_remote(endpoints[index].address))
        # The gateway of each index of `endpoints`, in the order of preference.
        self._gateways = {index: endpoints[index].create_gateway() for index in indices}
        self.balancer = _Balancer([], time.monotonic())
        self.update_gateways(endpoints)
        # The time from which an attempt first requests the list of gateways.
        self.discovery_time = -math.inf
        self.lock = threading.Lock()

    def update_gateways(self, endpoints: Sequence[_Endpoint]) -> set[_Gateway]:
        """Return the gateways that are no longer used. An unchanged one keeps its state."""
        for index in random.SystemRandom().sample(range(len(endpoints)), len(endpoints)):
            known, listed = self._gateways.get(index), endpoints[index]
            if not known or (known.address, known.cluster_id) != (
                listed.address,
                listed.cluster_id,
            ):
                self._gateways[index] = listed.create_gateway()
        previous, self.balancer.gateways = self.balancer.gateways, list(self._gateways.values())
        return set(previous) - set(self.balancer.gateways)


def _decode_bytes(value: Any) -> Any:
    """Convert JSON's form of bytes that are not UTF-8, an array of numbers."""
    return bytes(value) if isinstance(value, list) else value


def _format_request(
    gateway: _Gateway, method: str, path: str, body: bytes, deadline: float = math.inf
) -> bytes:
    """`HTTPConnection.request` would send the head and the body in separate packets."""
    head = f"{method} {path} HTTP/1.1\r\nHost: {gateway.address}\r\n"
    name = os.environ.get("PAVANE_CLIENT_NAME", "").strip() or f"{_IMPORT_ID:x}-{os.getpid()}"
    head += f"Pavane-Client: {quote(name, safe=string.punctuation)}\r\n"
    if (timeout_ms := (deadline - time.monotonic()) * 1000) < 1 << 32:
        head += f"Pavane-Timeout-Ms: {max(int(timeout_ms), 0)}\r\n"
    if gateway.cluster_id:
        head += f"Pavane-Cluster-Id: {quote(gateway.cluster_id)}\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


def _parse_address(text: str) -> str:
    match = re.fullmatch(r"(?:[\w.-]+|\[[\w:.%]+\]):(\d{1,5})", text.strip(), re.ASCII)
    if not match or not 0 < int(match[1]) < 2**16:
        raise ValueError(f"the address {text!r} is not of the form HOST:PORT")
    return match[0]


def _load_tls_context(directory: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    # As for the nodes, each certificate of that file is a trust anchor, even an intermediate one.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    # Python 3.13 would require extensions that the nodes do not, such as an authority's key usage.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(directory / "client.pem", directory / "client.key")
    return context


class _Workers:
    """The threads that run all calls and attempts of one process.

    A caller's thread only waits, so a signal handler that raises, or that makes a call, finds no lock
    held. A worker never ends: it would then hold a lock of OpenSSL that a fork cannot wait for.
    """

    def __init__(self, depth: int) -> None:
        self.depth = depth
        self._idle_queues: list[queue.SimpleQueue[Callable[[], None]]] = []

    def start_task(self, task: Callable[[], None]) -> None:
        """Run `task` on a worker, or at once if the interpreter exits and runs no further thread."""
        if sys.is_finalizing():
            return task()
        try:
            tasks = self._idle_queues.pop()
        except IndexError:
            tasks = queue.SimpleQueue()
            # Unlike `threading.Thread`, this takes no lock.
            try:
                _thread.start_new_thread(self._run_tasks, (tasks,))
            except RuntimeError:
                return task()
        tasks.put(task)

    def _run_tasks(self, tasks: queue.SimpleQueue[Callable[[], None]]) -> None:
        _THREAD.depth = self.depth
        while True:
            tasks.get()()
            self._idle_queues.append(tasks)


# By process id, for a fork in C code, which runs no hook. A descendant may get the same id again.
_WORKERS: dict[tuple[int, bool, int], _Workers] = {}
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_WORKERS.clear)
# A worker has a `depth`: the count of calls that wait for it on other workers.
_THREAD = threading.local()


def _get_workers(depth: int | None = None) -> _Workers:
    """The result also identifies the current process. At its exit, a stopped worker may hold a lock."""
    depth = int(getattr(_THREAD, "depth", 0)) if depth is None else depth
    key = os.getpid(), sys.is_finalizing(), depth
    return _WORKERS.get(key) or _WORKERS.setdefault(key, _Workers(depth))


def _wait_for_threads(thread_ids: set[int]) -> None:
    deadline = time.monotonic() + MAX_FORK_DELAY_SECONDS / 2
    while thread_ids - {threading.get_ident()} and time.monotonic() < deadline:
        time.sleep(FORK_POLL_SECONDS)


class _ForkGuard:
    """Delays `os.fork` until no thread is inside: the child could inherit a C library's held lock.

    It has no lock, and only built-in functions change its state in a fork. A signal handler or a
    finalizer can run, and raise, inside any other.
    """

    def __init__(self) -> None:
        self._thread_ids: set[int] = set()
        self._waiting_ids: set[int] = set()
        # One element for each fork in progress.
        self._forks: list[None] = []
        self._thread = threading.local()
        if hasattr(os, "register_at_fork"):
            set_forking = partial(setattr, self._thread, "is_forking")
            # The second wait replaces one that an exception has ended.
            for _ in range(2):
                os.register_at_fork(before=partial(_wait_for_threads, self._thread_ids))
            os.register_at_fork(
                before=partial(set_forking, True),
                after_in_parent=partial(set_forking, False),
                after_in_child=partial(set_forking, False),
            )
            os.register_at_fork(
                before=partial(self._forks.append, None),
                after_in_parent=self._forks.pop,
                after_in_child=self._forks.clear,
            )
            os.register_at_fork(after_in_child=self._thread_ids.clear)
            # This runs first. Forks that overlap would otherwise keep every operation out.
            os.register_at_fork(
                before=partial(_wait_for_threads, self._waiting_ids),
                after_in_child=self._waiting_ids.clear,
            )

    def run_operation(self, operation: Callable[[], _ResultType]) -> _ResultType:
        """A waiting fork delays new operations, so `operation` must not wait for a gateway."""
        try:
            self._enter_guard()
            return operation()
        finally:
            self._thread_ids.discard(threading.get_ident())

    @contextlib.contextmanager
    def suspend_thread(self) -> Iterator[None]:
        """Withdraw the operation or the fork of this thread, which a call of the client interrupts."""
        is_inside = threading.get_ident() in self._thread_ids
        is_forking = getattr(self._thread, "is_forking", False)
        try:
            self._thread_ids.discard(threading.get_ident())
            if is_forking:
                self._thread.is_forking = False
                self._forks.pop()
            yield
        finally:
            if is_forking:
                self._thread.is_forking = True
                self._forks.append(None)
                _wait_for_threads(self._thread_ids)
            if is_inside:
                self._enter_guard()

    def _enter_guard(self) -> None:
        self._thread_ids.add(thread_id := threading.get_ident())
        while self._forks and not sys.is_finalizing():
            self._waiting_ids.add(thread_id)
            self._thread_ids.discard(thread_id)
            time.sleep(FORK_POLL_SECONDS)
            self._thread_ids.add(thread_id)
        self._waiting_ids.discard(thread_id)


# A fork waits for the second one first, so a slow name lookup blocks no open connection.
_OPENSSL_GUARD, _LOOKUP_GUARD = _ForkGuard(), _ForkGuard()
# Unlike epoll, these need no file descriptor.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


def _is_readable(connection: socket.socket) -> bool:
    with _Selector() as selector:
        selector.register(connection, selectors.EVENT_READ)
        return bool(selector.select(0))


class _Connection(HTTPConnection):
    """Resolves its host inside the fork guard."""

    def __init__(self, address: str, timeout_seconds: float) -> None:
        super().__init__(address)
        self._address, self._timeout_seconds = address, timeout_seconds

    def connect(self) -> None:
        self._connect_socket()

    def _connect_socket(self) -> None:
        entries = _resolve_address(self._address)
        for index, (family, *_, address) in enumerate(entries):
            try:
                self.sock = socket.socket(family)
                self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sock.settimeout(self._timeout_seconds)
                return self.sock.connect(address)
            except OSError:
                self.close()
                if index == len(entries) - 1:
                    raise


class _TlsConnection(_Connection):
    """Calls OpenSSL inside its fork guard, and waits for the network outside it."""

    def __init__(self, address: str, timeout_seconds: float, context: ssl.SSLContext) -> None:
        super().__init__(address, timeout_seconds)
        self._tls_context = context

    def connect(self) -> None:
        self._connect_socket()
        wrap_socket = partial(
            self._tls_context.wrap_socket,
            self.sock,
            # A certificate names an absolute host without its final dot.
            server_hostname=self.host.removesuffix("."),
            do_handshake_on_connect=False,
        )
        self.sock = _OPENSSL_GUARD.run_operation(wrap_socket)
        self.sock.setblocking(False)
        self.complete_operation(self.sock.do_handshake)

    def send(self, data: Any) -> None:
        if self.sock is None:
            self.connect()
        while data:
            data = data[self.complete_operation(partial(self.sock.send, data)) :]

    def makefile(self, _: str) -> io.BufferedReader:
        """Return the stream that `HTTPResponse` reads, as the method of a socket does."""
        return io.BufferedReader(_TlsReader(self))

    def complete_operation(self, operation: Callable[[], _ResultType]) -> _ResultType:
        """Repeat the nonblocking `operation` of the socket until it has a result or times out."""
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                return _OPENSSL_GUARD.run_operation(operation)
            except ssl.SSLWantReadError:
                event = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                event = selectors.EVENT_WRITE
            with _Selector() as selector:
                selector.register(self.sock, event)
                if not selector.select(deadline - time.monotonic()):
                    raise TimeoutError("timed out")


class _TlsReader(io.RawIOBase):
    def __init__(self, connection: _TlsConnection) -> None:
        self._connection = connection

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._connection.complete_operation(partial(self._connection.sock.recv_into, buffer))


class MetastoreClient:
    """Prefers a gateway on this machine, avoids slow and failed ones, and retries and hedges.

    Threads, signal handlers and forked processes may share a client. Each concurrent call has its
    own connection and client id.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        tls_context: ssl.SSLContext | None = None,
        timeout_seconds: float = 30.0,
        attempt_timeout_seconds: float = 5.0,
        cluster_id: str | None = None,
        uses_discovery: bool = True,
    ) -> None:
        """Create a client of the gateways at `addresses`, each `host:port`. It connects lazily.

        With `cluster_id`, the nodes of any other cluster refuse its requests, and the client keeps
        its watermark between runs. With `uses_discovery`, it follows gateways that move, and learns
        the others as fallbacks.
        """
        if not addresses:
            raise ValueError("`addresses` must name at least one gateway")
        if isinstance(addresses, str):
            raise TypeError(f"`addresses` must be a sequence of addresses, such as [{addresses!r}]")
        self._endpoints = [_Endpoint(_parse_address(address), cluster_id) for address in addresses]
        self._given_count = len(addresses)
        self._uses_discovery = uses_discovery
        self._tls_context = tls_context
        # The source of `_tls_context`, which cannot be pickled.
        self._tls_directory: Path | None = None
        # The certificates with which a connection last loaded it.
        self._tls_contents: list[bytes] = []
        self._timeout_seconds = timeout_seconds
        self._attempt_timeout_seconds = attempt_timeout_seconds
        # A child could inherit its parent's lock in the locked state.
        self._processes: dict[_Workers, _Process] = {}
        # Each is a client id and its last request id.
        self._idle_identities: dict[_Workers, list[tuple[str, int]]] = {}
        # Covers every response that the client has returned. A child process inherits it.
        self._watermark = ""
        self._has_found_loss = False
        # Covers every response to `read_log`, and the later responses from the same history.
        self._log_watermark = ""
        # Whether that was discarded. It stays set, because any number of readers may share the client.
        self._has_found_discard = False
        self._watermark_file = _WatermarkFile(cluster_id) if cluster_id else None
        if self._watermark_file:
            self._watermark, self._has_found_loss = self._watermark_file.record
            weakref.finalize(self, self._watermark_file.save_record)

    def __getstate__(self) -> dict[str, Any]:
        """Keep the connections and ids out of a copied or pickled client."""
        tls_context = None if self._tls_directory else self._tls_context
        return {**vars(self), "_processes": {}, "_idle_identities": {}, "_tls_context": tls_context}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if self._watermark_file:
            weakref.finalize(self, self._watermark_file.save_record)
        if self._tls_directory:
            self._tls_context = _load_tls_context(self._tls_directory)

    def __deepcopy__(self, _: object) -> MetastoreClient:
        return copy.copy(self)

    @classmethod
    def open_directory(cls, data_directory: Path, timeout_seconds: float = 30.0) -> MetastoreClient:
        """Create a client with the gateways and certificates of a cluster's `data_directory`."""
        manifest = json.loads((data_directory / "cluster.json").read_text(encoding="utf-8"))
        addresses = [node["address"] for node in manifest["nodes"] if node["kind"] == "gateway"]
        client = cls(addresses, None, timeout_seconds, cluster_id=manifest["cluster_id"])
        if manifest["tls"]:
            client._tls_directory = (data_directory / "tls").absolute()
            client._tls_context = _load_tls_context(client._tls_directory)
        return client

    def close(self) -> None:
        """Close the connections."""
        for workers in list(self._processes):
            self._close_process(workers)

    def _close_process(self, workers: _Workers) -> None:
        if process := self._processes.pop(workers, None):
            for gateway in process.balancer.gateways:
                for connection in gateway.idle_connections:
                    connection.close()

    def list_gateways(self) -> list[str]:
        """Return the current addresses of the given and the discovered gateways."""
        return [endpoint.address for endpoint in self._endpoints]

    def read_keys(self, keys: Sequence[ByteString]) -> list[Item]:
        """Return the items of `keys`, in order, from one point of the log."""
        if isinstance(keys, ByteString):
            raise TypeError(f"`keys` must be a sequence of keys, such as [{keys!r}]")
        items = self.call_procedure("read", {"keys": list(keys)})["items"]
        return [
            Item(_decode_bytes(item["key"]), _decode_bytes(item["value"]), item["version"])
            for item in items
        ]

    def commit_writes(
        self,
        writes: Mapping[KeyType, ByteString | None],
        conditions: Mapping[KeyType, int | None] | None = None,
    ) -> int | None:
        """Apply `writes` atomically if each key of `conditions` has the given version.

        A value of None deletes a key, and a version of None requires it to be absent.
        Return the commit's position in the log, or None after a conflict.
        """
        request: dict[str, object] = {
            "conditions": [
                {"key": key, "version": version} for key, version in (conditions or {}).items()
            ],
            "writes": [{"key": key, "value": value} for key, value in writes.items()],
        }
        identities = self._idle_identities.setdefault(_get_workers(), [])
        try:
            client_id, request_id = identities.pop()
        except IndexError:
            client_id, request_id = str(uuid.uuid4()), 0
        # With ids from the clock, the store can forget an idle client and still refuse old ids.
        request_id = max(request_id + 1, time.time_ns() // 1000)
        try:
            request |= {"client_id": client_id, "request_id": request_id}
            response = self.call_procedure("commit", request)
        finally:
            identities.append((client_id, request_id))
        return int(response["position"]) if response["status"] == "committed" else None

    def call_procedure(self, name: str, request: Mapping[str, object]) -> Any:
        """Return the response of procedure `name`. A retry has the same ids, so it applies once.

        Raise TimeoutError if there is no result in time, also if only some attempts were refused;
        a commit may then still take effect.
        """
        deadline = time.monotonic() + self._timeout_seconds
        if name in ASSIGNMENT_PROCEDURES and request.get("generation") is None:
            # With one generation, no attempt can undo a later request.
            generation = self._wait_for_call("get_assignment_generation", {}, deadline)
            request = {**request, "generation": generation}
        response = self._wait_for_call(name, request, deadline)
        if name == "read_log" and self._has_found_discard and request["limit"]:
            raise LogDiscardedError(
                "the store was restored, or a loss was accepted, after this client had read "
                "the log; positions repeat, so read the log from its start with a new client"
            )
        return response

    def _wait_for_call(self, name: str, request: Mapping[str, object], deadline: float) -> Any:
        body = json.dumps(request, default=lambda value: list(memoryview(value))).encode()
        run_call = partial(self._run_call, name, body, _classify_request(name, request), deadline)
        outcomes: queue.SimpleQueue[str | Exception] = queue.SimpleQueue()
        is_waiting = True

        def report_outcome() -> None:
            try:
                outcomes.put(run_call(lambda: is_waiting))
            except Exception as error:
                outcomes.put(error)

        try:
            with _OPENSSL_GUARD.suspend_thread(), _LOOKUP_GUARD.suspend_thread():
                # The garbage collector can run a finalizer on a worker that holds a lock.
                _get_workers(getattr(_THREAD, "depth", -1) + 1).start_task(report_outcome)
                seconds = max(deadline - time.monotonic(), 0) + REPORT_DELAY_SECONDS
                outcome = outcomes.get(timeout=min(seconds, threading.TIMEOUT_MAX / 2))
        except queue.Empty:
            raise TimeoutError(f"`{name}` had no result for {self._timeout_seconds} s") from None
        finally:
            is_waiting = False
        if isinstance(outcome, Exception):
            raise outcome
        return json.loads(outcome)

    def _run_call(
        self,
        name: str,
        body: bytes,
        duplication: _Duplication,
        deadline: float,
        is_waiting: Callable[[], bool],
    ) -> str:
        """Return the body of the response. No attempt starts once the caller has been interrupted."""
        process = self._get_process()
        balancer = process.balancer
        results: queue.SimpleQueue[tuple[_Gateway, _Transfer, _Response]] = queue.SimpleQueue()
        with process.lock:
            call, targets = balancer.start_call(duplication, time.monotonic())

        open_attempts = _OpenAttempts(len(balancer.gateways))

        def run_attempt(gateway: _Gateway, transfer: _Transfer) -> None:
            start_time = time.monotonic()
            transfer.deadline = min(deadline, start_time + self._attempt_timeout_seconds)
            try:
                failure = self._discover_gateways(process, gateway)
                response = failure or self._post_verified_request(
                    process, gateway, name, body, transfer
                )
            except ValueError as error:
                response = _Response(None, f"malformed response: {error}")
            if self._watermark_file:
                self._watermark_file.update_record(self._watermark, self._has_found_loss)
            open_attempts.transfers.remove(transfer)
            if transfer.is_cancelled and response.status is None:
                return
            with process.lock:
                status, now = response.status, time.monotonic()
                is_timeout = status is None and now - start_time >= self._attempt_timeout_seconds
                if is_timeout and gateway.answer_time > start_time:
                    # The gateway is up, and the request may wait for a stopped shard.
                    status = http.client.GATEWAY_TIMEOUT
                balancer.record_status(call, gateway, status, now)
            results.put((gateway, transfer, response))

        # The last failure at each gateway. One that got the request precedes an unreachable one.
        causes: dict[_Gateway, tuple[int, str]] = {}
        # Another kind of node may have the address of a gateway that was moved.
        candidates = set(balancer.gateways)
        foreign_gateways: set[_Gateway] = set()
        # The attempts that are open or may take effect. A `refusal` is the result once there is none.
        undecided: set[_Transfer] = set()
        refusal, has_unknown_outcome = "", False
        while is_waiting():
            while targets:
                causes.setdefault(targets[-1], (1, "the gateway did not answer"))
                open_attempts.transfers.add(transfer := _Transfer(targets[-1].get_host()))
                undecided.add(transfer)
                _get_workers().start_task(partial(run_attempt, targets.pop(), transfer))
            timeout_seconds = 0.0
            if results.empty():
                if (remaining := deadline - time.monotonic()) <= 0:
                    break
                decision: _Gateway | float = POLL_SECONDS
                has_unknown_outcome |= any(transfer.is_cancelled for transfer in undecided)
                if open_attempts.limit_attempts(time.monotonic()) and (
                    has_unknown_outcome or not refusal
                ):
                    with process.lock:
                        decision = balancer.decide_attempt(
                            call, time.monotonic(), open_attempts.transfer_hosts
                        )
                if isinstance(decision, _Gateway):
                    targets.append(decision)
                    continue
                timeout_seconds = min(decision, remaining)
            try:
                gateway, transfer, response = results.get(timeout=timeout_seconds)
            except queue.Empty:
                continue
            status, text = response.status, response.text
            if response.is_history_lost:
                raise HistoryLostError(
                    f"the store has lost history that this client has seen (watermark {text}); "
                    "put its current data back, or run `pavane cluster accept-loss`"
                )
            if status == http.client.OK:
                with process.lock:
                    balancer.finish_call(call, gateway, time.monotonic())
                return text
            cause = f"status {status}: {text.strip()}" if status else f"{gateway.address}: {text}"
            causes[gateway] = 0 if status else 2, cause
            if transfer.may_take_effect:
                has_unknown_outcome = True
            else:
                undecided.remove(transfer)
            if status == http.client.SERVICE_UNAVAILABLE and "belongs to cluster" in text:
                if not (others := set(balancer.gateways) - foreign_gateways - {gateway}):
                    raise OtherClusterError(
                        f"`{name}` was refused with {cause}; if the store was restored, "
                        "create a new client from its cluster.json"
                    )
                # The balancer would take several backoffs to reach each gateway that is down.
                if not open_attempts.transfers:
                    targets.append(others.pop())
                foreign_gateways.add(gateway)
            if status == http.client.NOT_FOUND:
                candidates.discard(gateway)
                refusal = refusal if candidates else cause
            elif _is_permanent(status):
                refusal = cause
                # Every gateway finds the same request invalid. Other refusals cover one attempt.
                is_invalid = _has_kind(response, "invalid") and not transfer.may_take_effect
                if is_invalid or name == "read_log":
                    undecided.clear()
            if refusal and not undecided:
                raise RequestRefusedError(f"`{name}` was refused with {refusal}")
        cause = "; ".join(text for _, text in sorted(set(causes.values()))[:3])
        raise TimeoutError(f"`{name}` failed for {self._timeout_seconds} s; last, {cause}")

    def _get_process(self) -> _Process:
        workers = _get_workers()
        # Closing an inherited socket sends nothing.
        for known in list(self._processes):
            if known is not _get_workers(known.depth):
                self._close_process(known)
        process = self._processes.get(workers)
        return process or self._processes.setdefault(
            workers, _Process(self._endpoints, self._given_count)
        )

    def _discover_gateways(self, process: _Process, gateway: _Gateway) -> _Response | None:
        """Request the list of gateways if that is due. Return None, or the connection's failure."""
        with process.lock:
            if not self._uses_discovery or time.monotonic() < process.discovery_time:
                return None
            if gateway.is_down and not all(one.is_down for one in process.balancer.gateways):
                # Its probes would otherwise use up each interval.
                return None
            process.discovery_time = time.monotonic() + DISCOVERY_INTERVAL_SECONDS
        request = _format_request(gateway, "GET", "/nodes/gateway", b"")
        response = self._send_request(process, gateway, request, _Transfer())
        if response.status != http.client.OK:
            return None if response.status else response
        # A proxy may answer the path itself.
        with contextlib.suppress(ValueError, KeyError, TypeError, OSError):
            if _is_listed(gateway.address, node_list := json.loads(response.text)):
                with process.lock:
                    self._endpoints = _merge_node_list(self._endpoints, node_list)
                    removed_gateways = process.update_gateways(self._endpoints)
                for removed in removed_gateways:
                    self._close_idle_connections(removed)
        return None

    def _close_idle_connections(self, gateway: _Gateway) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._close_connection(gateway.idle_connections.pop())

    def _create_connection(self, address: str) -> HTTPConnection:
        timeout = self._attempt_timeout_seconds
        if self._tls_directory:
            # While the files are being replaced, the previous context stays.
            with contextlib.suppress(OSError):
                names = "ca.pem", "client.pem"
                contents = [(self._tls_directory / name).read_bytes() for name in names]
                if contents != self._tls_contents:
                    load_context = partial(_load_tls_context, self._tls_directory)
                    self._tls_context = _OPENSSL_GUARD.run_operation(load_context)
                    self._tls_contents = contents
        if self._tls_context:
            return _TlsConnection(address, timeout, self._tls_context)
        return _Connection(address, timeout)

    def _close_connection(self, connection: HTTPConnection) -> None:
        """Only a worker may call this, since it takes a lock."""
        if self._tls_context:
            _OPENSSL_GUARD.run_operation(connection.close)
        else:
            connection.close()

    def _post_verified_request(
        self, process: _Process, gateway: _Gateway, name: str, body: bytes, transfer: _Transfer
    ) -> _Response:
        """Return the response, unless the history at `gateway` may lack this client's watermark."""
        if self._has_found_loss and (failure := self._verify_history(process, gateway)):
            return failure
        response = self._post_request(process, gateway, name, body, transfer)
        is_new_epoch = not self._raise_watermark(response.watermark)
        if is_new_epoch and (failure := self._verify_history(process, gateway, response.watermark)):
            return failure
        if (file := self._watermark_file) and (is_new_epoch or file.needs_verification):
            self._verify_stored_watermark(process, gateway, file)
        return (
            self._verify_log(process, gateway, response.watermark, name == "read_log") or response
        )

    def _raise_watermark(self, received: str) -> bool:
        """Return False if `received` is from another epoch."""
        while (later := _select_later_watermark(known := self._watermark, received)) is not None:
            # No lock excludes a finalizer's call, but neither a thread nor the collector runs here.
            if self._watermark is known:
                self._watermark = later
                return True
        return False

    def _verify_stored_watermark(
        self, process: _Process, gateway: _Gateway, file: _WatermarkFile
    ) -> None:
        """Let `file` replace another client's watermark, unless that is lost. A failure is no error."""
        if stored := file.find_unverified_watermark(self._watermark):
            body = json.dumps({"watermarks": [stored]}).encode()
            response = self._post_request(process, gateway, "verify_history", body, _Transfer())
            if response.status == http.client.OK:
                history = json.loads(response.text)
                if history["status"] != "lost" and self._raise_watermark(history["watermark"]):
                    # A save must not pair `verified_watermark` with an earlier record.
                    file.record = self._watermark, self._has_found_loss
                    file.verified_watermark = stored

    def _verify_log(
        self, process: _Process, gateway: _Gateway, received: str, is_log_read: bool
    ) -> _Response | None:
        """Raise the log's watermark to `received`, or note its discard. Return None or a failure."""
        while (is_log_read or self._log_watermark) and not self._has_found_discard:
            with process.lock:
                verified = self._log_watermark
                if (later := _select_later_watermark(verified, received)) is not None:
                    if self._log_watermark is not verified:
                        continue
                    self._log_watermark = later
                    break
            # Another late response from a discarded history says nothing about the log.
            watermarks = [verified, received] if is_log_read else [verified]
            body = json.dumps({"watermarks": watermarks}).encode()
            response = self._post_request(process, gateway, "verify_history", body, _Transfer())
            if response.status != http.client.OK:
                return response
            history = json.loads(response.text)
            if history["status"] == "lost":
                self._has_found_loss = True
                return _Response(response.status, verified, is_history_lost=True)
            received = history["watermark"]
            self._raise_watermark(received)
            with process.lock:
                if history["status"] == "discarded":
                    self._has_found_discard = True
                elif self._log_watermark == verified:
                    # Otherwise a concurrent call has raised it, and the next iteration verifies that.
                    self._log_watermark = received
        return None

    def _verify_history(
        self, process: _Process, gateway: _Gateway, *received: str
    ) -> _Response | None:
        """Return None if neither this client's watermark nor `received` is lost."""
        verified = self._watermark
        body = json.dumps({"watermarks": [verified, *received]}).encode()
        response = self._post_request(process, gateway, "verify_history", body, _Transfer())
        if response.status != http.client.OK:
            return response
        history = json.loads(response.text)
        self._has_found_loss = history["status"] == "lost"
        if history["status"] == "lost":
            return _Response(response.status, verified, is_history_lost=True)
        current = history["watermark"]
        if self._watermark == verified:
            self._watermark = current
        else:
            # A concurrent call has raised it since. The next response verifies that.
            self._raise_watermark(current)
        return None

    def _post_request(
        self, process: _Process, gateway: _Gateway, name: str, body: bytes, transfer: _Transfer
    ) -> _Response:
        request = _format_request(gateway, "POST", f"/v1/{quote(name)}", body, transfer.deadline)
        return self._send_request(process, gateway, request, transfer)

    def _send_request(
        self, process: _Process, gateway: _Gateway, request: bytes, transfer: _Transfer
    ) -> _Response:
        while True:
            try:
                connection, is_reused = gateway.idle_connections.pop(), True
            except IndexError:
                connection, is_reused = self._create_connection(gateway.address), False
            if is_reused and _is_readable(connection.sock):
                # The gateway has closed it. A failure after sending would leave the outcome unknown.
                self._close_connection(connection)
                continue
            had_effect = transfer.may_take_effect
            try:
                for start in range(0, len(request), MIN_TRANSFER_BYTES):
                    if start:
                        transfer.record_chunk()
                    if start == MIN_TRANSFER_BYTES and hasattr(socket, "TCP_NOTSENT_LOWAT"):
                        # The socket's buffer would otherwise hide that the link is slow.
                        option = socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT
                        connection.sock.setsockopt(*option, MIN_TRANSFER_BYTES)
                    connection.send(request[start : start + MIN_TRANSFER_BYTES])
                transfer.finish_request()
                transfer.may_take_effect = True
                source: Any = connection if self._tls_context else connection.sock
                with http.client.HTTPResponse(source) as response:
                    response.begin()
                    # `begin` takes the end of the stream for the end of the headers.
                    if response.length is None and not response.chunked:
                        raise http.client.IncompleteRead(b"")
                    chunks = []
                    while (response.length or 0) > MIN_TRANSFER_BYTES:
                        if not (chunk := response.read(MIN_TRANSFER_BYTES)):
                            raise http.client.IncompleteRead(b"")
                        chunks.append(chunk)
                        transfer.record_chunk()
                    text = b"".join([*chunks, response.read()]).decode()
            except (OSError, http.client.HTTPException) as error:
                self._close_connection(connection)
                # A healthy gateway closes idle connections.
                if is_reused and not isinstance(error, TimeoutError):
                    continue
                if is_reused and not transfer.is_cancelled:
                    # A firewall or load balancer may have forgotten all of them.
                    self._close_idle_connections(gateway)
                return _Response(None, str(error))
            lateness = response.getheader("Pavane-Lateness-Ms", "")
            gateway.lateness_ms = int(lateness) if lateness.isdecimal() else 0
            gateway.lateness_time = time.monotonic()
            if not response.will_close:
                gateway.idle_connections.append(connection)
            if response.will_close or self._processes.get(_get_workers()) is not process:
                self._close_connection(connection)
            result = _Response(response.status, text, response.getheader("Pavane-Watermark", ""))
            transfer.may_take_effect = had_effect or _may_take_effect(result)
            return result


def increment_counter(client: MetastoreClient, key: str) -> int:
    """Add 1 to the integer at `key`, and return the sum. Concurrent callers lose no update."""
    while True:
        [item] = client.read_keys([key])
        count = int(item.value or "0") + 1
        if client.commit_writes({key: str(count)}, {key: item.version}) is not None:
            return count


def main() -> None:
    parser = argparse.ArgumentParser(description="Increments a counter in the metadata store.")
    parser.add_argument("data_directory", type=Path, help="the --data-dir of the cluster")
    parser.add_argument("key", help="the key of the counter")
    arguments = parser.parse_args()
    try:
        client = MetastoreClient.open_directory(arguments.data_directory)
        print(increment_counter(client, arguments.key))
    except (OSError, ValueError, RequestRefusedError, OtherClusterError, HistoryLostError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
