"""A small client of the metadata store's HTTP API, with no dependencies.

As a program, it increments a counter with a conditional commit and prints the new value:

    python3 metastore_client.py DATA_DIRECTORY KEY
"""

from __future__ import annotations

import argparse
import http.client
import json
import ssl
import sys
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RETRIABLE_STATUS_CODES = frozenset({429, 500, 503, 504})
RETRY_DELAY_SECONDS = 0.05


class RequestRefusedError(Exception):
    """The store refused a request, and a retry would be refused too."""


@dataclass(frozen=True)
class Item:
    """A key with its value and version. Both are None for an absent key."""

    key: str
    value: str | None
    version: int | None


class MetastoreClient:
    """Sends one request at a time, and retries it at one gateway after another.

    A client is not thread-safe: create one for each thread.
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
        self._connections = [
            http.client.HTTPSConnection(
                address, timeout=attempt_timeout_seconds, context=tls_context
            )
            if tls_context
            else http.client.HTTPConnection(address, timeout=attempt_timeout_seconds)
            for address in addresses
        ]
        self._timeout_seconds = timeout_seconds
        self._client_id = str(uuid.uuid4())
        self._request_id = 0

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
        for connection in self._connections:
            connection.close()

    def read_keys(self, keys: Sequence[str]) -> list[Item]:
        """Return the items of `keys`, in order, from one point of the log."""
        items = self.call_procedure("read", {"keys": list(keys)})["items"]
        return [Item(item["key"], item["value"], item["version"]) for item in items]

    def commit_writes(
        self, writes: Mapping[str, str | None], conditions: Mapping[str, int | None] | None = None
    ) -> int | None:
        """Apply `writes` atomically if each key of `conditions` has the given version.

        A value of None deletes a key, and a version of None requires it to be absent.
        Return the commit's position in the log, or None after a conflict.
        """
        # With ids from the clock, the store can forget an idle client and still refuse old ids.
        self._request_id = max(self._request_id + 1, time.time_ns() // 1000)
        request = {
            "client_id": self._client_id,
            "request_id": self._request_id,
            "conditions": [
                {"key": key, "version": version} for key, version in (conditions or {}).items()
            ],
            "writes": [{"key": key, "value": value} for key, value in writes.items()],
        }
        response = self.call_procedure("commit", request)
        return int(response["position"]) if response["status"] == "committed" else None

    def call_procedure(self, name: str, request: Mapping[str, object]) -> Any:
        """Return the response of procedure `name`. A retry has the same ids, so it applies once.

        Raise TimeoutError if no gateway answers in time; a commit may then still take effect.
        """
        body = json.dumps(request).encode()
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            connection = self._connections[0]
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
            self._connections.append(self._connections.pop(0))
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
