"""Tests the client against mock gateways, and under signals and forks. It needs no cluster."""

import itertools
import json
import multiprocessing
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from io import BufferedIOBase
from pathlib import Path
from typing import Any
from unittest import mock

import metastore_client
from metastore_client import LogDiscardedError, MetastoreClient, RequestRefusedError

# Generous, since it only bounds a failing test.
TIMEOUT_SECONDS = 120
LINK_BYTES_PER_SECOND = 400_000
FINALIZER_PROGRAM = """
import atexit, sys
from metastore_client import MetastoreClient

class Registration:
    def __init__(self):
        self.client = MetastoreClient(sys.argv[1:])

    def __del__(self):
        print(self.client.commit_writes({"key": None}))

registration = Registration()
atexit.register(registration.client.commit_writes, {"key": "value"})
"""
COLLECTION_PROGRAM = """
import gc, sys
from metastore_client import MetastoreClient, _Balancer

client, positions = MetastoreClient(sys.argv[1:]), []
start_call = _Balancer.start_call

class Registration:
    def __del__(self):
        positions.append(client.commit_writes({"key": None}))

def collect_and_start(*arguments):
    gc.collect()
    return start_call(*arguments)

gc.disable()
registration = Registration()
registration.cycle = registration
del registration
_Balancer.start_call = collect_and_start
positions.append(client.commit_writes({"key": "value"}))
print(positions)
"""
# Both of its hooks run while the client's hooks hold up other threads, as a signal handler can.
FORK_PROGRAM = """
import os, sys

def raise_in_client(frame, *_):
    if frame.f_globals["__name__"] == "metastore_client":
        raise KeyboardInterrupt

def commit_key():
    print(client.commit_writes({"key": None}), flush=True)

os.register_at_fork(before=commit_key, after_in_parent=lambda: sys.settrace(raise_in_client))
from metastore_client import MetastoreClient, _OPENSSL_GUARD

client = MetastoreClient(sys.argv[1:], timeout_seconds=20)
send_request = client._send_request
client._send_request = lambda *arguments: _OPENSSL_GUARD.run_operation(int) or send_request(*arguments)
if not os.fork():
    os._exit(0)
sys.settrace(None)
commit_key()
"""
# A slow hook of another module makes the forks of its threads overlap.
OVERLAP_PROGRAM = """
import os, sys, threading, time
os.register_at_fork(before=lambda: time.sleep(0.05))
from metastore_client import MetastoreClient

def fork_children():
    while True:
        os.waitpid(os.fork() or os._exit(0), 0)
        has_forked.set()

has_forked = threading.Event()
for index in range(8):
    threading.Timer(index / 150, fork_children).start()
has_forked.wait()
try:
    print(MetastoreClient(sys.argv[1:]).commit_writes({"key": None}), flush=True)
finally:
    os._exit(0)
"""
IMPORT_PROGRAM = """
import sys
from metastore_client import MetastoreClient

modules = set(sys.modules)
MetastoreClient(sys.argv[1:]).commit_writes({"key": "value"})
print(set(sys.modules) - modules)
"""


def format_response(status: int, body: bytes = b'{"status": "committed", "position": 7}') -> bytes:
    return b"HTTP/1.1 %d Status\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)


def create_node_list(*nodes: tuple[str, int]) -> dict[str, object]:
    """Each of `nodes` is an address and a generation."""
    entries = [
        {"name": f"gateway-{index}", "address": address, "generation": generation}
        for index, (address, generation) in enumerate(nodes)
    ]
    return {"cluster_id": "1", "nodes": entries}


class GatewayFaultTest(unittest.TestCase):
    def setUp(self) -> None:
        self.bodies: list[bytes] = []
        self.client_ports: list[int] = []
        self.node_list = b"<html>"

    def start_gateway(
        self, respond: Callable[[BufferedIOBase], object], host: str = "127.0.0.1"
    ) -> str:
        """Return the address of a server that calls `respond`, and disconnects if that raises."""
        test = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                self.wfile.write(format_response(200, test.node_list))

            def do_POST(self) -> None:
                test.bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
                test.client_ports.append(self.client_address[1])
                try:
                    respond(self.wfile)
                except OSError:
                    self.close_connection = True

        server = self.enterContext(ThreadingHTTPServer((host, 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return f"{host}:{server.server_port}"

    def start_constant_gateway(self, status: int) -> str:
        return self.start_gateway(lambda output: output.write(format_response(status)))

    def create_client(self, *addresses: str) -> MetastoreClient:
        client = MetastoreClient(addresses, None, TIMEOUT_SECONDS, 2 * TIMEOUT_SECONDS)
        return self.enterContext(closing(client))

    def assert_first_response_is_retried(self, first_response: bytes) -> None:
        def respond(output: BufferedIOBase) -> None:
            output.write(format_response(200) if self.bodies[1:] else first_response)
            raise ConnectionAbortedError

        client = self.create_client(self.start_gateway(respond))
        self.assertEqual(client.commit_writes({"key": "value"}), 7)
        self.assertEqual(self.bodies[0], self.bodies[1])

    def test_commit_is_repeated_with_its_ids_after_status_408(self) -> None:
        self.assert_first_response_is_retried(format_response(408))

    def test_commit_is_repeated_after_any_failure_of_a_proxy(self) -> None:
        for status in (502, 520, 302):
            self.bodies.clear()
            self.assert_first_response_is_retried(format_response(status, b"Bad Gateway"))

    def test_refusal_does_not_cover_an_attempt_with_an_unknown_outcome(self) -> None:
        for failure in (b"", format_response(503, b"<html>"), format_response(504)):
            for status in (403, 410, 507):
                responses = [format_response(200), format_response(status), failure]

                def respond(output: BufferedIOBase, responses: list[bytes] = responses) -> None:
                    output.write(responses.pop())
                    raise ConnectionAbortedError

                client = self.create_client(self.start_gateway(respond))
                self.assertEqual(client.commit_writes({"key": "value"}), 7)

    def test_refusal_waits_for_an_open_attempt(self) -> None:
        for status, expected in ((200, type(None)), (507, RequestRefusedError)):
            self.bodies.clear()
            is_refusal_handled = threading.Event()

            def respond(
                output: BufferedIOBase,
                status: int = status,
                event: threading.Event = is_refusal_handled,
            ) -> None:
                is_hedge = len(self.bodies) > 1
                if not is_hedge:
                    event.wait(TIMEOUT_SECONDS)
                output.write(format_response(507 if is_hedge else status))

            def record_status(*arguments: Any, event: threading.Event = is_refusal_handled) -> None:
                original(*arguments)
                event.set()

            client = self.create_client(*(self.start_gateway(respond) for _ in range(2)))
            original = metastore_client._Balancer.record_status
            with (
                mock.patch.object(metastore_client._Balancer, "record_status", record_status),
                ThreadPoolExecutor() as executor,
            ):
                call = executor.submit(client.commit_writes, {"key": "value"})
                self.assertIsInstance(call.exception(), expected)

    def test_refusal_after_attempts_without_effect_is_the_result(self) -> None:
        unavailable = format_response(503, b'{"kind":"unavailable","message":""}')
        responses = [format_response(507), format_response(429), unavailable]
        address = self.start_gateway(lambda output: output.write(responses.pop()))
        with self.assertRaisesRegex(RequestRefusedError, "status 507"):
            self.create_client(address).commit_writes({"key": "value"})

    def test_commit_is_repeated_after_a_truncated_head(self) -> None:
        self.assert_first_response_is_retried(b"HTTP/1.1 200 OK\r\n")

    def test_node_without_the_procedure_is_left_for_a_gateway(self) -> None:
        addresses = [self.start_constant_gateway(status) for status in (404, 200, 404)]
        for _ in range(20):
            self.assertEqual(self.create_client(*addresses).commit_writes({"key": "value"}), 7)
        with self.assertRaisesRegex(RequestRefusedError, "status 404"):
            self.create_client(addresses[0], addresses[2]).commit_writes({"key": "value"})

    def test_list_from_behind_a_proxy_is_ignored(self) -> None:
        proxy, gateway = (self.start_constant_gateway(200) for _ in range(2))
        self.node_list = json.dumps(create_node_list((gateway, 0))).encode()
        client = self.create_client(proxy)
        self.assertEqual(client.commit_writes({"key": "value"}), 7)
        self.assertEqual(client.list_gateways(), [proxy])

    def test_discovered_addresses_require_their_cluster_and_a_stale_list_undoes_no_move(
        self,
    ) -> None:
        endpoints = [metastore_client._Endpoint("b:1", None)]
        for node, expected in ((("a:1", 0), "a:1"), (("c:1", 1), "c:1"), (("a:1", 0), "c:1")):
            node_list = create_node_list(node, ("b:1", 0))
            endpoints = metastore_client._merge_node_list(endpoints, node_list)
            targets = [(endpoint.address, endpoint.cluster_id) for endpoint in endpoints]
            self.assertEqual(targets, [("b:1", None), (expected, "1")])

    def test_probe_of_a_gateway_that_is_down_leaves_the_discovery_due(self) -> None:
        client = self.create_client(*(self.start_constant_gateway(200) for _ in range(2)))
        process = client._get_process()
        dead, healthy = process.balancer.gateways
        dead.mark_down(time.monotonic())
        with mock.patch.object(client, "_send_request", wraps=client._send_request) as send_request:
            for gateway in (dead, healthy):
                client._discover_gateways(process, gateway)
        self.assertEqual([call.args[1] for call in send_request.call_args_list], [healthy])

    def test_timeout_of_an_idle_connection_closes_the_others(self) -> None:
        client = self.create_client(self.start_constant_gateway(200))
        connections = [mock.Mock(**{"send.side_effect": TimeoutError}) for _ in range(3)]
        client._get_process().balancer.gateways[0].idle_connections.extend(connections)
        with mock.patch("metastore_client._is_readable", return_value=False):
            self.assertEqual(client.commit_writes({"key": "value"}), 7)
        self.assertEqual(sum(connection.send.call_count for connection in connections), 1)

    def test_refused_verification_of_an_applied_commit_is_no_refusal(self) -> None:
        client = self.create_client(self.start_constant_gateway(200))
        failures = [metastore_client._Response(403, "<html>"), None]
        with mock.patch.object(client, "_verify_log", side_effect=failures):
            self.assertEqual(client.commit_writes({"key": "value"}), 7)

    def test_server_name_of_an_absolute_host_has_no_final_dot(self) -> None:
        context = mock.Mock()
        connection = metastore_client._TlsConnection("store.test.:1", TIMEOUT_SECONDS, context)
        with mock.patch.object(connection, "_connect_socket"):
            connection.connect()
        self.assertEqual(context.wrap_socket.call_args.kwargs["server_hostname"], "store.test")

    def test_stalled_response_is_hedged(self) -> None:
        test_end, stall_ends = threading.Event(), []
        stalls: list[threading.Event] = []

        def respond(output: BufferedIOBase) -> None:
            response = format_response(200)
            output.write(response[:-1])
            with suppress(IndexError):
                stall_ends.append(stalls.pop().wait(TIMEOUT_SECONDS / 4))
            output.write(response[-1:])

        client = self.create_client(self.start_gateway(respond), self.start_gateway(respond))
        self.addCleanup(test_end.set)
        client.commit_writes({"key": "value"})
        stalls.append(test_end)
        self.assertEqual(client.commit_writes({"key": "value"}), 7)
        self.assertEqual(stall_ends, [])

    def test_hedges_leave_a_slow_link_to_the_response_that_is_arriving(self) -> None:
        body = b'"%s"' % (b"v" * 3_000_000)
        link, chunk_sizes = threading.Lock(), []

        def respond(output: BufferedIOBase) -> None:
            output.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
            for start in range(0, len(body), 8192):
                with link:
                    time.sleep(8192 / LINK_BYTES_PER_SECOND)
                chunk_sizes.append(output.write(body[start : start + 8192]))

        client = self.create_client(self.start_gateway(respond), self.start_gateway(respond))
        self.assertEqual(len(client.call_procedure("scan", {})), len(body) - 2)
        self.assertLess(sum(chunk_sizes), 1.5 * len(body))

    def test_two_slow_gateways_do_not_keep_a_call_from_a_third(self) -> None:
        body, indices, completed = b'"%s"' % (b"v" * 3_000_000), itertools.count(), []

        def respond(output: BufferedIOBase) -> None:
            index = next(indices)
            output.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
            for start in range(0, len(body) - 1, 8192):
                time.sleep(0.05 if index < 2 else 0)
                output.write(body[start : min(start + 8192, len(body) - 1)])
            completed.append(index)
            output.write(body[-1:])

        addresses = [self.start_gateway(respond) for _ in range(3)]
        self.create_client(*addresses).call_procedure("scan", {})
        self.assertGreaterEqual(completed[0], 2)

    def start_slow_gateway(self, duration_seconds: float) -> str:
        """Return the address of a server that sends a string of 3 MB in `duration_seconds`."""
        body = b'"%s"' % (b"v" * 3_000_000)

        def respond(output: BufferedIOBase) -> None:
            output.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
            for start in range(0, len(body), 32768):
                output.write(body[start : start + 32768])
                time.sleep(duration_seconds * 32768 / len(body))

        return self.start_gateway(respond)

    def test_slow_response_gets_few_hedges_at_many_gateways(self) -> None:
        client = self.create_client(*(self.start_slow_gateway(20) for _ in range(24)))
        self.assertEqual(len(client.call_procedure("scan", {})), 3_000_000)
        self.assertLessEqual(len(self.bodies), 5)

    def test_slow_response_is_hedged_at_another_host(self) -> None:
        addresses = [self.start_slow_gateway(20) for _ in range(40)]
        address = self.start_gateway(lambda output: output.write(format_response(200)), "127.0.0.2")
        response = self.create_client(address, *addresses).call_procedure("scan", {})
        self.assertEqual(type(response), dict)

    def test_late_answer_to_a_large_request_is_taken(self) -> None:
        def respond(output: BufferedIOBase) -> None:
            time.sleep(7)
            output.write(format_response(200))

        client = MetastoreClient([self.start_gateway(respond)], None, 30, TIMEOUT_SECONDS)
        self.assertEqual(self.enterContext(closing(client)).commit_writes({"k": "v" * 20_000}), 7)
        self.assertLessEqual(len(self.bodies), 2)

    def test_timeout_does_not_mark_a_gateway_that_answers_other_calls_as_down(self) -> None:
        client = MetastoreClient(["127.0.0.1:1"], None, TIMEOUT_SECONDS, 0.0, uses_discovery=False)
        names = []

        def answer_request(*arguments: Any) -> metastore_client._Response:
            names.append(arguments[2])
            if names == ["commit"]:
                with ThreadPoolExecutor() as executor:
                    executor.submit(client.call_procedure, "read", {}).result()
                return metastore_client._Response(None, "timed out")
            return metastore_client._Response(200, "{}")

        self.enterContext(mock.patch.object(client, "_post_request", answer_request))
        with mock.patch.object(metastore_client._Gateway, "mark_down") as mark_down:
            client.call_procedure("commit", {})
        mark_down.assert_not_called()

    def test_descendant_with_the_same_process_id_opens_its_own_connection(self) -> None:
        client = self.create_client(self.start_constant_gateway(200))
        client.commit_writes({"key": "value"})
        process_id = os.getpid()

        def commit_as_ancestor() -> None:
            with mock.patch("os.getpid", return_value=process_id):
                client.commit_writes({"key": "value"})

        parent_ports = set(self.client_ports)
        self.run_in_child(commit_as_ancestor)
        self.assertNotIn(self.client_ports[-1], parent_ports)

    def assert_program_prints(self, program: str, expected: bytes) -> None:
        """Run `program` with the address of a gateway."""
        command = [sys.executable, "-Wignore", "-c", program, self.start_constant_gateway(200)]
        directory, timeout = Path(__file__).parent, TIMEOUT_SECONDS / 2
        process = subprocess.run(command, cwd=directory, capture_output=True, timeout=timeout)
        self.assertEqual((process.stdout, process.stderr), (expected, b""))

    def test_call_at_the_exit_of_the_interpreter_returns(self) -> None:
        self.assert_program_prints(FINALIZER_PROGRAM, b"7\n")

    def test_call_of_a_finalizer_on_a_thread_that_holds_the_lock_returns(self) -> None:
        self.assert_program_prints(COLLECTION_PROGRAM, b"[7, 7]\n")

    def test_call_and_exception_during_a_fork_block_no_call(self) -> None:
        self.assert_program_prints(FORK_PROGRAM, b"7\n7\n")

    def test_overlapping_forks_do_not_starve_a_call(self) -> None:
        self.assert_program_prints(OVERLAP_PROGRAM, b"7\n")

    def test_call_imports_no_module_whose_lock_a_child_could_inherit(self) -> None:
        self.assert_program_prints(IMPORT_PROGRAM, b"set()\n")

    def test_call_ends_at_its_timeout_while_a_name_lookup_hangs(self) -> None:
        test_end = threading.Event()
        self.addCleanup(test_end.set)
        lookup_ends = []

        def resolve_host(*_: object, **__: object) -> None:
            lookup_ends.append(test_end.wait(TIMEOUT_SECONDS / 4))
            raise ConnectionRefusedError

        with mock.patch("socket.getaddrinfo", resolve_host), self.assertRaises(TimeoutError):
            MetastoreClient(["store.test:1"], timeout_seconds=0.05).commit_writes({"key": "value"})
        self.assertEqual(lookup_ends, [])

    def test_gateway_that_is_given_by_name_lists_fallbacks(self) -> None:
        given, other = (self.start_constant_gateway(200) for _ in range(2))
        self.node_list = json.dumps(create_node_list((given, 0), (other, 0))).encode()
        client = self.create_client(given.replace("127.0.0.1", "localhost"))
        self.assertEqual(client.commit_writes({"key": "value"}), 7)
        self.assertIn(other, client.list_gateways())

    def test_new_connection_uses_the_replaced_certificates(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        client = MetastoreClient(["127.0.0.1:1"], initial := mock.Mock())
        client._tls_directory, replaced = directory, mock.Mock()
        for name in ("ca.pem", "client.pem"):
            (directory / name).touch()
        # The first load finds a copy in progress.
        with mock.patch("metastore_client._load_tls_context", side_effect=[OSError, replaced]):
            connections: list[Any] = [client._create_connection("127.0.0.1:1") for _ in range(3)]
        contexts = [connection._tls_context for connection in connections]
        self.assertEqual(contexts, [initial, replaced, replaced])

    def run_in_child(self, function: Callable[[], None]) -> None:
        child = multiprocessing.get_context("fork").Process(target=function)
        child.start()
        child.join(TIMEOUT_SECONDS / 4)
        self.addCleanup(child.kill)
        self.assertEqual(child.exitcode, 0)

    def test_signal_handler_calls_the_client_during_a_call(self) -> None:
        client = self.create_client(self.start_constant_gateway(200))
        start_call = metastore_client._Balancer.start_call

        def commit_with_signal() -> None:
            positions, signals = [], [signal.SIGUSR1]
            signal.signal(signals[0], lambda *_: positions.append(client.commit_writes({"b": ""})))

            def signal_and_start(*arguments: Any) -> object:
                if signals:
                    signal.pthread_kill(threading.main_thread().ident or 0, signals.pop())
                return start_call(*arguments)

            with mock.patch.object(metastore_client._Balancer, "start_call", signal_and_start):
                positions.append(client.commit_writes({"a": ""}))
            self.assertEqual(positions, [7, 7])

        self.run_in_child(commit_with_signal)

    def test_tls_runs_only_on_threads_that_get_no_signal_and_never_end(self) -> None:
        """A thread that ends during a fork, or that an exception interrupts, can keep a lock."""
        thread_ids = []

        def record_thread(*_: object, **__: object) -> None:
            thread_ids.append(threading.get_native_id())
            raise ConnectionResetError

        context = mock.Mock(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), wrap_socket=record_thread)
        client = MetastoreClient([self.start_constant_gateway(200)], context, 0.05)
        while len(thread_ids) < 10:
            self.assertRaises(TimeoutError, client.read_keys, ["key"])
        self.assertNotIn(threading.get_native_id(), thread_ids)
        self.assertLessEqual(set(map(str, thread_ids)), set(os.listdir("/proc/self/task")))


class RestoreTest(unittest.TestCase):
    """One response arrives late from a mock store, in which each new epoch discards the others."""

    def setUp(self) -> None:
        self.watermark, self.delayed_name = "a-0-9", ""
        self.delay_start, self.delay_end = threading.Event(), threading.Event()
        self.executor = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(self.delay_end.set)
        self.client = MetastoreClient(["127.0.0.1:1"], None, TIMEOUT_SECONDS, uses_discovery=False)
        self.enterContext(mock.patch.object(self.client, "_post_request", self.answer_request))
        self.enterContext(mock.patch("metastore_client.MAX_HEDGE_SECONDS", TIMEOUT_SECONDS))

    def answer_request(self, *arguments: Any) -> metastore_client._Response:
        _, _, name, body, _ = arguments
        is_intact = set(json.loads(body).get("watermarks", ())) <= {self.watermark}
        history = {"status": "intact" if is_intact else "discarded", "watermark": self.watermark}
        if name == self.delayed_name and not self.delay_start.is_set():
            self.delay_start.set()
            self.delay_end.wait()
        return metastore_client._Response(200, json.dumps(history), history["watermark"])

    def send_request(self, name: str) -> object:
        return self.client.call_procedure(name, {"limit": 1})

    def start_delayed_call(self, name: str, delayed_name: str) -> Callable[[], None]:
        """Return a function that delivers the response to `delayed_name`, and awaits the call."""
        self.delayed_name = delayed_name
        future = self.executor.submit(self.send_request, name)
        self.assertTrue(self.delay_start.wait(TIMEOUT_SECONDS))

        def finish_call() -> None:
            self.delay_end.set()
            future.result()

        return finish_call

    def test_first_page_that_arrives_after_a_restore_is_not_continued(self) -> None:
        finish_call = self.start_delayed_call("read_log", "read_log")
        self.watermark = "b-1-5"
        self.send_request("scan")
        finish_call()
        self.assertRaises(LogDiscardedError, self.send_request, "read_log")

    def test_late_verification_does_not_fail_a_reader_of_the_new_log(self) -> None:
        self.send_request("scan")
        self.watermark = "b-1-5"
        finish_call = self.start_delayed_call("read_log", "verify_history")
        page = self.send_request("read_log")
        finish_call()
        self.assertEqual(self.send_request("read_log"), page)

    def test_late_scan_of_the_old_history_does_not_fail_a_reader_of_the_new_log(self) -> None:
        finish_call = self.start_delayed_call("scan", "scan")
        self.watermark = "b-1-5"
        page = self.send_request("read_log")
        finish_call()
        self.assertEqual(self.send_request("read_log"), page)


class RollbackTest(unittest.TestCase):
    def test_last_watermark_of_an_idle_client_is_saved(self) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=directory))
        watermark_file = metastore_client._WatermarkFile("cluster")
        for watermark in ("a-0-1", "a-0-2"):
            watermark_file.update_record(watermark, False)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while metastore_client._WatermarkFile("cluster").record[0] != "a-0-2":
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def test_watermark_of_another_client_is_replaced_unless_it_is_lost(self) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=directory))
        self.enterContext(mock.patch("metastore_client.SAVE_INTERVAL_SECONDS", 0))

        def read_at(client: MetastoreClient, watermark: str, lost: str = "") -> None:
            def answer_request(*arguments: Any) -> metastore_client._Response:
                is_lost = lost in json.loads(arguments[3]).get("watermarks", ())
                history = {"status": "lost" if is_lost else "intact", "watermark": watermark}
                return metastore_client._Response(200, json.dumps(history), watermark)

            with mock.patch.object(client, "_post_request", answer_request):
                client.call_procedure("scan", {})

        for cluster_id, lost, expected in (("intact", "none", "b-0-7"), ("lost", "a-0-5", "a-0-5")):
            service, command = (
                MetastoreClient(["127.0.0.1:1"], cluster_id=cluster_id, uses_discovery=False)
                for _ in range(2)
            )
            read_at(service, "a-0-1")
            read_at(command, "a-0-5")
            read_at(service, "b-0-7", lost)
            self.assertEqual(metastore_client._WatermarkFile(cluster_id).record[0], expected)

    def test_new_client_detects_the_loss_of_what_an_earlier_one_has_seen(self) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=directory))
        names = []

        def run_client(watermark: str, cluster_id: str = "first") -> None:
            def answer_request(*arguments: Any) -> metastore_client._Response:
                names.append(arguments[2])
                return metastore_client._Response(200, '{"status": "lost"}', watermark)

            client = MetastoreClient(["127.0.0.1:1"], cluster_id=cluster_id, uses_discovery=False)
            with mock.patch.object(client, "_post_request", answer_request):
                client.call_procedure("scan", {})

        run_client("a-0-9")
        run_client("b-0-1", "second")
        for _ in range(2):
            self.assertRaises(metastore_client.HistoryLostError, run_client, "b-0-1")
        self.assertEqual(names, ["scan"] * 3 + ["verify_history"] * 2)


if __name__ == "__main__":
    unittest.main()
