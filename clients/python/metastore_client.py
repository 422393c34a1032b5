"""A small client of the metadata store's HTTP API, with no dependencies.

As a program, it increments a counter with a conditional commit and prints the new value:

    python3 metastore_client.py DATA_DIRECTORY KEY
"""

from __future__ import annotations

import argparse
import http.client
import json
import os
import ssl
import sys
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

RETRIABLE_STATUS_CODES = frozenset({429, 500, 503, 504})
RETRY_DELAY_SECONDS = 0.05

# A key or a value. The store returns `str` if the bytes are UTF-8.
ByteString = str | bytes
KeyType = TypeVar("KeyType", bound=ByteString)


class RequestRefusedError(Exception):
    """The store refused a request, and a retry would be refused too."""


@dataclass(frozen=True)
class Item:
    """A key with its value and version. Both are None for an absent key."""

    key: ByteString
    value: ByteString | None
    version: int | None


@dataclass
class _Session:
    """The connections and ids of one caller at a time."""

    connections: list[http.client.HTTPConnection]
    client_id: str = field(default_factory=lambda: str(uuid.uuid4()))
    request_id: int = 0

    def close(self) -> None:
        for connection in self.connections:
            connection.close()


def _decode_bytes(value: Any) -> Any:
    """Convert JSON's form of bytes that are not UTF-8, an array of numbers."""
    return bytes(value) if isinstance(value, list) else value


class MetastoreClient:
    """Retries each request at one gateway after another.

    Threads and forked processes may share a client. Each concurrent call has its own
    connection and client id.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        tls_context: ssl.SSLContext | None = None,
        timeout_seconds: float = 30.0,
        attempt_timeout_seconds: float = 5.0,
    ) -> None:
        """Create a client of the gateways at `addresses`, each `host:port`. It connects lazily."""
        if not addresses:
            raise ValueError("`addresses` must name at least one gateway")
        self._addresses = list(addresses)
        self._tls_context = tls_context
        self._timeout_seconds = timeout_seconds
        self._attempt_timeout_seconds = attempt_timeout_seconds
        # By process id. There is no lock, because a child could inherit it in the locked state.
        self._idle_sessions: dict[int, list[_Session]] = {}

    def __getstate__(self) -> dict[str, Any]:
        """Keep the sessions out of a copied or pickled client."""
        return {**vars(self), "_idle_sessions": {}}

    @classmethod
    def open_directory(cls, data_directory: Path, timeout_seconds: float = 30.0) -> MetastoreClient:
        """Create a client with the gateways and certificates of a cluster's `data_directory`."""
        manifest = json.loads((data_directory / "cluster.json").read_text(encoding="utf-8"))
        tls_context = None
        if manifest["tls"]:
            tls_directory = data_directory / "tls"
            tls_context = ssl.create_default_context(cafile=tls_directory / "ca.pem")
            tls_context.load_cert_chain(tls_directory / "client.pem", tls_directory / "client.key")
        addresses = [node["address"] for node in manifest["nodes"] if node["kind"] == "gateway"]
        return cls(addresses, tls_context, timeout_seconds)

    def close(self) -> None:
        """Close the connections."""
        self._close_sessions(os.getpid())

    def _close_sessions(self, process_id: int) -> None:
        for session in self._idle_sessions.pop(process_id, []):
            session.close()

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
        with self._acquire_session() as session:
            # With ids from the clock, the store can forget an idle client and still refuse old ids.
            session.request_id = max(session.request_id + 1, time.time_ns() // 1000)
            request |= {"client_id": session.client_id, "request_id": session.request_id}
            response = self._send_request(session, "commit", request)
        return int(response["position"]) if response["status"] == "committed" else None

    def call_procedure(self, name: str, request: Mapping[str, object]) -> Any:
        """Return the response of procedure `name`. A retry has the same ids, so it applies once.

        Raise TimeoutError if no gateway answers in time; a commit may then still take effect.
        """
        with self._acquire_session() as session:
            return self._send_request(session, name, request)

    @contextmanager
    def _acquire_session(self) -> Iterator[_Session]:
        # The id of a parent process may be reused. Closing an inherited socket sends nothing.
        for process_id in self._idle_sessions.keys() - {os.getpid()}:
            self._close_sessions(process_id)
        sessions = self._idle_sessions.setdefault(os.getpid(), [])
        try:
            session = sessions.pop()
        except IndexError:
            session = _Session([self._create_connection(address) for address in self._addresses])
        try:
            yield session
        except BaseException:
            # After an interrupt, a connection may still receive the response.
            session.close()
            raise
        finally:
            sessions.append(session)

    def _create_connection(self, address: str) -> http.client.HTTPConnection:
        timeout = self._attempt_timeout_seconds
        if self._tls_context:
            return http.client.HTTPSConnection(address, timeout=timeout, context=self._tls_context)
        return http.client.HTTPConnection(address, timeout=timeout)

    def _send_request(self, session: _Session, name: str, request: Mapping[str, object]) -> Any:
        body = json.dumps(request, default=lambda value: list(memoryview(value))).encode()
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            connection = session.connections[0]
            try:
                connection.request("POST", f"/v1/{name}", body)
                response = connection.getresponse()
                text = response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                cause = f"{connection.host}:{connection.port}: {error}"
            else:
                if response.status == http.client.OK:
                    return json.loads(text)
                cause = f"status {response.status}: {text.strip()}"
                if response.status not in RETRIABLE_STATUS_CODES:
                    raise RequestRefusedError(f"`{name}` was refused with {cause}")
            connection.close()
            session.connections.append(session.connections.pop(0))
            if time.monotonic() >= deadline:
                raise TimeoutError(f"`{name}` failed for {self._timeout_seconds} s; last, {cause}")
            time.sleep(RETRY_DELAY_SECONDS)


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
    except (OSError, ValueError, RequestRefusedError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
