"""A cluster with each machine in a network namespace. The calling process is the router, so run it under `isolated`."""

import asyncio
import json
import subprocess
import tempfile
import time
from pathlib import Path

from store_cluster import EXECUTABLES, PAVANE, Cluster, HarnessError, HttpClient, create_tls_context


def run_command(text):
    subprocess.run(text.split(), check=True)


def get_host(index):
    return f"10.44.{index}.2"


def add_namespace(index):
    for arguments in (
        f"netns add m{index}",
        f"link add port{index} type veth peer name eth0 netns m{index}",
        f"address add 10.44.{index}.1/24 dev port{index}",
        f"link set port{index} up",
        f"-n m{index} address add {get_host(index)}/24 dev eth0",
        f"-n m{index} link set eth0 up",
        f"-n m{index} link set lo up",
        f"-n m{index} route add default via 10.44.{index}.1",
    ):
        run_command(f"ip {arguments}")


def set_rules(rules):
    """Replaces the router's nftables rules for forwarded packets."""
    script = (
        "table inet relay\nflush table inet relay\ntable inet relay { chain forward { type filter hook forward priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def create_link_rules(first, second, verdict="drop"):
    return [
        f"ip saddr {get_host(source)} ip daddr {get_host(target)} {verdict}"
        for source, target in ((first, second), (second, first))
    ]


def limit_rate(index, kbit_per_s, latency_ms=100):
    """Limits the packets to the machine `index`."""
    run_command(
        f"tc qdisc replace dev port{index} root tbf rate {kbit_per_s}kbit burst 32kb latency {latency_ms}ms"
    )


class RoutedCluster(Cluster):
    def __init__(
        self,
        machine_count=3,
        shard_count=3,
        replica_count=3,
        gateway_count=3,
        storage_count=0,
        parameters="",
        runtime="",
        use_host_names=False,
    ):
        if len(Path("/proc/net/dev").read_text().splitlines()) > 3 and subprocess.check_output(
            ["ip", "route"]
        ):
            raise HarnessError("the network namespace has routes; run the script under `isolated`")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.directory = Path(tempfile.mkdtemp(prefix="relay-", dir="/dev/shm"))
        self.data_directory, self.processes = self.directory / "data", {}
        topology = f'[parameters]\n{parameters}\n[runtime]\n{runtime}\n[[group]]\nkind = "shard"\ncount = {shard_count}\nreplicas = {replica_count}\n'
        topology += f'[[group]]\nkind = "sequencer"\nreplicas = {replica_count}\n[[group]]\nkind = "gateway"\ncount = {gateway_count}\n'
        if storage_count:
            topology += f'[[group]]\nkind = "storage"\ncount = {storage_count}\n'
        for index in range(machine_count):
            add_namespace(index)
            topology += f'[[machine]]\nname = "m{index}"\nhost = "{f"m{index}.test" if use_host_names else get_host(index)}"\n'
        if use_host_names:
            # `isolated` gives this process a private mount namespace.
            (self.directory / "hosts").write_text(
                "".join(f"{get_host(index)} m{index}.test\n" for index in range(machine_count))
            )
            run_command(f"mount --bind {self.directory}/hosts /etc/hosts")
        (self.directory / "topology.toml").write_text(topology)
        subprocess.run(
            [
                PAVANE,
                "cluster",
                "init",
                "--executables",
                EXECUTABLES,
                "--topology",
                self.directory / "topology.toml",
                "--data-dir",
                self.data_directory,
            ],
            check=True,
            capture_output=True,
        )
        self.nodes = {
            node["name"]: node
            for node in json.loads((self.data_directory / "cluster.json").read_text())["nodes"]
        }
        self.gateways = [
            node["address"] for node in self.nodes.values() if node["kind"] == "gateway"
        ]
        self.client = HttpClient(create_tls_context(self.data_directory))

    def list_machine_nodes(self, index):
        return [name for name, node in self.nodes.items() if node["machine"] == f"m{index}"]

    def start_nodes(self, names):
        for name in names:
            if name not in self.processes:
                node = self.nodes[name]
                command = [
                    "nsenter",
                    f"--net=/run/netns/{node['machine']}",
                    self.data_directory / "bin" / node["kind"],
                    "--data-dir",
                    self.data_directory,
                    "--node",
                    name,
                ]
                with open(self.directory / f"{name}.log", "ab") as log:
                    self.processes[name] = subprocess.Popen(
                        command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                    )

    def count_log_lines(self, text):
        return sum(
            path.read_text(errors="replace").count(text) for path in self.directory.glob("*.log")
        )

    async def measure_recovery(self, tags, timeout_s, gateway_indices=None, value="v"):
        """Returns the seconds until a commit, for each gateway index and shard index. It is None after `timeout_s`."""
        start_time = time.monotonic()

        async def commit_key(gateway_index, tag):
            while (remaining_s := start_time + timeout_s - time.monotonic()) > 0:
                if (
                    await self.commit(
                        {f"{tag}/{gateway_index}": value}, None, gateway_index, remaining_s
                    )
                )[0] == 200:
                    return round(time.monotonic() - start_time, 1)
                await asyncio.sleep(0.02)

        pairs = [
            (gateway_index, shard_index)
            for gateway_index in gateway_indices or range(len(self.gateways))
            for shard_index in range(len(tags))
        ]
        return dict(
            zip(
                pairs,
                await asyncio.gather(
                    *(
                        commit_key(gateway_index, tags[shard_index])
                        for gateway_index, shard_index in pairs
                    )
                ),
            )
        )

    def load_nodes(self):
        self.nodes = {
            node["name"]: node
            for node in json.loads((self.data_directory / "cluster.json").read_text())["nodes"]
        }
