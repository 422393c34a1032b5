"""Tests the client against a real cluster with mutual TLS. `pavane` must be on the PATH."""

import copy
import json
import multiprocessing
import pickle
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http import HTTPStatus
from pathlib import Path
from unittest import mock

import metastore_client
from metastore_client import (
    HistoryLostError,
    Item,
    LogDiscardedError,
    MetastoreClient,
    OtherClusterError,
    RequestRefusedError,
    _Balancer,
    _Call,
    _Duplication,
    _Gateway,
    increment_counter,
)

PROTOCOL_DIRECTORY = Path(__file__).resolve().parents[2] / "protocols" / "metastore"
# Generous, since it only bounds a failing test.
TIMEOUT_SECONDS = 120


class ConfigurationTest(unittest.TestCase):
    def test_malformed_addresses_are_refused(self) -> None:
        for address in ("db1", "http://db1:7000", "a:1,b:2", "db1:70000"):
            self.assertRaisesRegex(ValueError, "HOST:PORT", MetastoreClient, [address])
        self.assertRaises(TypeError, MetastoreClient, "db1:7000")
        self.assertEqual(MetastoreClient([" [::1]:7000"]).list_gateways(), ["[::1]:7000"])

    def test_log_recipe_starts_at_a_trimmed_log(self) -> None:
        def read_log(_: str, request: dict[str, int]) -> dict[str, object]:
            if request["from"] < 5:
                raise RequestRefusedError("expired")
            return {"entries": [], "first_position": 5, "next_position": 5}

        page = (PROTOCOL_DIRECTORY.parents[1] / "docs/store/recipes.md").read_text()
        recipe = page.split("## Follow the log")[1].split("```")[1].removeprefix("python")
        variables = {"client": mock.Mock(call_procedure=read_log)}
        exec(recipe, variables)
        self.assertEqual(variables["position"], 5)

    def test_intermediate_authority_is_a_trust_anchor(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name, issuer in (("root", None), ("ca", "root"), ("client", "ca")):
            command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
            command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem"
            command += f" -CA {issuer}.pem -CAkey {issuer}.key" if issuer else ""
            subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(directory / "client.pem", directory / "client.key")
        requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
        server = server_context.wrap_bio(requests, responses, server_side=True)
        client_context = metastore_client._load_tls_context(directory)
        client = client_context.wrap_bio(responses, requests, server_hostname="client")
        self.assertRaises(ssl.SSLWantReadError, client.do_handshake)
        self.assertRaises(ssl.SSLWantReadError, server.do_handshake)
        client.do_handshake()
        self.assertIsNotNone(client.getpeercert())


class ForkTest(unittest.TestCase):
    def start_handshake(self) -> socket.socket:
        """Return the server's end of a connection on which an attempt runs in the background."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        client = MetastoreClient(
            [f"127.0.0.1:{listener.getsockname()[1]}"],
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
            timeout_seconds=0.0,
            attempt_timeout_seconds=metastore_client.MAX_FORK_DELAY_SECONDS - 5,
        )
        self.assertRaises(TimeoutError, client.read_keys, ["key"])
        return self.enterContext(listener.accept()[0])

    def test_fork_waits_for_a_call_into_openssl_in_the_background(self) -> None:
        call_start, call_end, fork_end = (threading.Event() for _ in range(3))

        def run_handshake(_: object) -> None:
            call_start.set()
            fork_end.wait(1)
            call_end.set()
            raise ConnectionResetError

        self.enterContext(mock.patch("ssl.SSLSocket.do_handshake", run_handshake))
        self.start_handshake()
        self.assertTrue(call_start.wait(TIMEOUT_SECONDS))
        context = multiprocessing.get_context("fork")
        worker = context.Process(target=lambda: self.assertTrue(call_end.is_set()))
        worker.start()
        fork_end.set()
        worker.join()
        self.assertEqual(worker.exitcode, 0)

    def test_fork_does_not_wait_for_a_silent_gateway(self) -> None:
        connection = self.start_handshake()
        self.assertNotEqual(connection.recv(65536), b"")
        worker = multiprocessing.get_context("fork").Process()
        worker.start()
        worker.join()
        # An attempt that had ended would have closed the connection.
        self.assertRaises(BlockingIOError, connection.recv, 65536, socket.MSG_DONTWAIT)


class ClientTest(unittest.TestCase):
    data_directory: Path

    @classmethod
    def run_cluster_command(cls, *arguments: str | Path) -> None:
        command = ("pavane", "cluster", *arguments, "--data-dir", cls.data_directory)
        subprocess.run(command, cwd=PROTOCOL_DIRECTORY, check=True)

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.data_directory = directory / "data"
        topology = (PROTOCOL_DIRECTORY / "topologies" / "single.toml").read_text()
        (directory / "topology.toml").write_text(f"tls = true\n{topology}")
        cls.run_cluster_command("init", "--topology", directory / "topology.toml")
        cls.addClassCleanup(cls.run_cluster_command, "down")

    def setUp(self) -> None:
        self.run_cluster_command("up")
        self.client = self.create_client()

    def create_client(self, timeout_seconds: float = TIMEOUT_SECONDS) -> MetastoreClient:
        client = MetastoreClient.open_directory(self.data_directory, timeout_seconds)
        return self.enterContext(closing(client))

    def test_commit_applies_only_if_its_conditions_hold(self) -> None:
        position = self.client.commit_writes({"a": "é", "b": "2"}, {"a": None})
        self.assertIsNotNone(position)
        self.assertIsNone(self.client.commit_writes({"a": "3"}, {"a": None}))
        [first] = self.client.read_keys(["a"])
        self.assertEqual(first.value, "é")
        self.assertIsNotNone(self.client.commit_writes({"b": None}, {"a": first.version}))
        self.assertEqual(self.client.read_keys(["b", "a"]), [Item("b", None, None), first])

    def test_client_of_one_gateway_continues_at_a_discovered_one(self) -> None:
        addresses, context = self.client.list_gateways(), self.client._tls_context
        client = self.enterContext(
            closing(MetastoreClient(addresses[:1], context, TIMEOUT_SECONDS))
        )
        fixed_client = MetastoreClient(
            addresses[:1], context, TIMEOUT_SECONDS, uses_discovery=False
        )
        self.enterContext(closing(fixed_client)).read_keys(["key"])
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while client.list_gateways() != addresses and time.monotonic() < deadline:
            client.read_keys(["key"])
        self.assertEqual(fixed_client.list_gateways(), addresses[:1])
        self.assertEqual(client.list_gateways(), addresses)
        self.run_cluster_command("kill", "gateway-0")
        self.assertIsNotNone(client.commit_writes({"discovered": "value"}))

    def test_invalid_request_is_not_retried(self) -> None:
        with self.assertRaisesRegex(RequestRefusedError, "status 400"):
            self.client.commit_writes({"k" * 2000: "value"})

    def test_increments_apply_once_while_a_gateway_is_killed(self) -> None:
        def increment_repeatedly(client: MetastoreClient) -> list[int]:
            counts = []
            for _ in range(10):
                counts.append(increment_counter(client, "counter"))
                if counts[-1] == 5:
                    self.run_cluster_command("kill", "gateway-0")
            return counts

        with ThreadPoolExecutor(3) as executor:
            results = executor.map(increment_repeatedly, [self.create_client() for _ in range(3)])
        self.assertEqual(sorted(count for counts in results for count in counts), [*range(1, 31)])

    def test_silent_gateway_is_hedged_before_the_attempt_times_out(self) -> None:
        self.client._attempt_timeout_seconds = 2 * TIMEOUT_SECONDS
        for count, gateway in enumerate(("gateway-0", "gateway-1"), start=1):
            self.run_cluster_command("pause", gateway)
            try:
                self.assertEqual(increment_counter(self.client, "hedged"), count)
            finally:
                self.run_cluster_command("resume", gateway)

    def write_and_read_keys(self, prefix: str) -> None:
        for key in (f"{prefix}/{index}" for index in range(30)):
            self.assertIsNotNone(self.client.commit_writes({key: key}))
            [item] = self.client.read_keys([key])
            self.assertEqual((item.key, item.value), (key, key))

    def test_forked_processes_share_no_connection_or_client_id(self) -> None:
        position = self.client.commit_writes({"parent": ""})
        context = multiprocessing.get_context("fork")
        workers = [
            context.Process(target=self.write_and_read_keys, args=(f"process-{index}",))
            for index in range(8)
        ]
        for worker in workers:
            worker.start()
        self.write_and_read_keys("parent")
        for worker in workers:
            worker.join()
        self.assertEqual([worker.exitcode for worker in workers], [0] * 8)
        log = self.client.call_procedure("read_log", {"from": position, "limit": 1000})
        self.assertEqual(len({entry["client_id"] for entry in log["entries"]}), 9)

    def test_copied_and_pickled_clients_keep_their_certificates(self) -> None:
        self.client.commit_writes({"copied": "1"})
        for client in (copy.deepcopy(self.client), pickle.loads(pickle.dumps(self.client))):
            self.assertEqual(self.enterContext(closing(client)).read_keys(["copied"])[0].value, "1")

    def test_gateways_of_another_cluster_are_not_used(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        manifest = json.loads((self.data_directory / "cluster.json").read_text())
        (directory / "cluster.json").write_text(json.dumps(manifest | {"cluster_id": "1" * 32}))
        (directory / "tls").symlink_to(self.data_directory / "tls")
        with closing(MetastoreClient.open_directory(directory)) as client:
            self.assertRaises(OtherClusterError, client.commit_writes, {"foreign": "1"})
        self.assertIsNone(self.client.read_keys(["foreign"])[0].value)

    def test_threads_share_one_client(self) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.write_and_read_keys, (f"thread-{index}" for index in range(8))))

    def test_bytes_that_are_not_text_are_preserved(self) -> None:
        self.client.commit_writes({b"\xfe": b"\xff\x00"})
        [item] = self.client.read_keys([b"\xfe"])
        self.assertEqual((item.key, item.value), (b"\xfe", b"\xff\x00"))

    def test_values_that_exceed_the_socket_buffers_are_preserved(self) -> None:
        writes = {f"large-{index}": f"{index}-value;" * 125_000 for index in range(3)}
        self.client.commit_writes(writes)
        self.assertEqual(
            {item.key: item.value for item in self.client.read_keys([*writes])}, writes
        )

    def test_one_key_is_not_read_as_a_sequence_of_characters(self) -> None:
        with self.assertRaisesRegex(TypeError, "`keys`"):
            self.client.read_keys("ab")

    def test_request_times_out_without_a_gateway(self) -> None:
        self.run_cluster_command("kill", "gateway-0", "gateway-1")
        with self.assertRaisesRegex(TimeoutError, "`read` failed for 0.1 s"):
            self.create_client(timeout_seconds=0.1).read_keys(["a"])

    def test_rollback_is_refused_until_the_loss_is_accepted(self) -> None:
        nodes, snapshot = self.data_directory / "nodes", self.data_directory / "snapshot"
        self.client.commit_writes({"rollback": "old"})
        self.run_cluster_command("down")
        shutil.copytree(nodes, snapshot)
        record_pattern = "markers/*.progress/*[0-9]"
        records = {
            path.parent: path.read_bytes() for path in self.data_directory.glob(record_pattern)
        }
        self.run_cluster_command("up")
        self.client.commit_writes({"rollback": "new"})
        page = {"from": 1, "limit": 1}
        self.client.call_procedure("read_log", page)
        bounds_reader = self.create_client()
        bounds_reader.call_procedure("read_log", {"from": 1, "limit": 0})
        self.run_cluster_command("down")
        shutil.rmtree(nodes)
        for path in self.data_directory.glob(record_pattern):
            # As in a snapshot, the record stays an original: bytes 52 to 60 are its id.
            # Version 3 lacks the checksum in the last 8 bytes.
            old_record = (3).to_bytes(4, "little") + records[path.parent][4:-8]
            path.write_bytes(old_record[:52] + path.read_bytes()[52:60] + old_record[60:])
        snapshot.rename(nodes)
        self.run_cluster_command("up")
        self.assertRaises(HistoryLostError, self.client.read_keys, ["rollback"])
        self.assertRaises(HistoryLostError, self.client.commit_writes, {"rollback": "refused"})
        for command in ("down", "accept-loss", "up"):
            self.run_cluster_command(command)
        self.assertEqual(self.client.read_keys(["rollback"])[0].value, "old")
        for _ in range(2):
            self.assertRaises(LogDiscardedError, self.client.call_procedure, "read_log", page)
        self.assertRaises(LogDiscardedError, bounds_reader.call_procedure, "read_log", page)

    def test_all_attempts_of_an_assignment_have_one_generation(self) -> None:
        with mock.patch.object(self.client, "_run_call", side_effect=["7", "{}"]) as run_call:
            self.client.call_procedure("release_assigned_leases", {})
        self.assertEqual(
            [call.args[:2] for call in run_call.call_args_list],
            [
                ("get_assignment_generation", b"{}"),
                ("release_assigned_leases", b'{"generation": 7}'),
            ],
        )

    def test_program_prints_the_counter(self) -> None:
        command = (sys.executable, metastore_client.__file__, self.data_directory, "visits")
        outputs = [subprocess.check_output(command, text=True) for _ in range(2)]
        self.assertEqual(outputs, ["1\n", "2\n"])


class BalancerTest(unittest.TestCase):
    """The policy on a simulated clock. The first gateway is preferred."""

    def simulate_calls(self, fault: tuple[float, int | None], faulty_count: int) -> list[str]:
        """Return the first gateway of each call. There are 10 a second for 30 s.

        From 2 s to 10 s, `faulty_count` gateways answer with the latency and status of `fault`.
        """
        gateways = [_Gateway(name) for name in "abc"]
        balancer = _Balancer(gateways, 0)
        choices = []
        calls: list[_Call] = []
        responses: dict[int, list[tuple[_Call, _Gateway, int | None]]] = {}
        for tick in range(3000):
            now, attempts = tick / 100, []
            for call, gateway, status in responses.pop(tick, []):
                balancer.record_status(call, gateway, status, now)
                if status == HTTPStatus.OK and call in calls:
                    balancer.finish_call(call, gateway, now)
                    calls.remove(call)
            if tick % 10 == 0:
                call, targets = balancer.start_call(_Duplication.CHEAP, now)
                calls.append(call)
                choices.append(targets[0].address)
                attempts = [(call, gateway) for gateway in targets]
            for call in calls:
                decision = balancer.decide_attempt(call, now)
                if isinstance(decision, _Gateway):
                    attempts.append((call, decision))
            for call, gateway in attempts:
                is_faulty = tick in range(200, 1000) and gateway in gateways[:faulty_count]
                latency, status = fault if is_faulty else (0.02, HTTPStatus.OK)
                end_tick = tick + round(latency * 100)
                responses.setdefault(end_tick, []).append((call, gateway, status))
        self.assertEqual(calls, [])
        return choices

    def test_calls_leave_a_slow_silent_refusing_or_dead_gateway_and_return(self) -> None:
        for fault in ((0.4, 200), (100, 200), (0.01, 503), (0.01, None)):
            choices = self.simulate_calls(fault, faulty_count=1)
            self.assertNotIn("a", choices[40:100], fault)
            self.assertEqual({*choices[:20], *choices[-20:]}, {"a"}, fault)

    def count_open_attempts(self, call_count: int) -> int:
        """Return the maximum in 30 s, if every attempt fails after 5 s. Calls start 0.1 s apart."""
        balancer = _Balancer([_Gateway(name) for name in "ab"], 0)
        calls: list[_Call] = []
        attempts: dict[int, list[tuple[_Call, _Gateway]]] = {}
        max_count = 0
        for tick in range(3000):
            now, attempts[tick] = tick / 100, []
            for call, gateway in attempts.pop(tick - 500, []):
                balancer.record_status(call, gateway, None, now)
            if tick % 10 == 0 and len(calls) < call_count:
                call, targets = balancer.start_call(_Duplication.CHEAP, now)
                calls.append(call)
                attempts[tick] = [(call, gateway) for gateway in targets]
            for call in calls:
                if isinstance(decision := balancer.decide_attempt(call, now), _Gateway):
                    attempts[tick].append((call, decision))
            max_count = max(max_count, sum(map(len, attempts.values())))
        return max_count

    def test_failed_attempts_do_not_multiply_the_attempts_of_other_calls(self) -> None:
        # Each call has one attempt and one early retry. Each further one takes a token.
        self.assertLessEqual(self.count_open_attempts(64), 64 * 2 + 8 + 4 * 30)

    def test_slowdown_of_all_gateways_moves_no_call(self) -> None:
        self.assertEqual({*self.simulate_calls((0.4, 200), faulty_count=3)}, {"a"})


if __name__ == "__main__":
    unittest.main()
