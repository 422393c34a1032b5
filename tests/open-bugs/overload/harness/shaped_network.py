"""Gives each machine of a cluster a network namespace, and a link of limited rate to one bridge. It needs root, `ip` and `tc`."""

import os
import subprocess
import sys
import time

from store_cluster import RELEASE_DIRECTORY, HarnessError

# Release 0.5.0 does not have the second setting.
RUNTIME_SETTINGS = "use_unix_sockets = false\n" + "allow_other_users = true" * (not RELEASE_DIRECTORY)
SUBNET = "127.42.0"


def enter_private_namespace():
    """Executes the script again in a new network namespace, so that no command changes the host's network."""
    if "HAS_PRIVATE_NAMESPACE" not in os.environ:
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            print("harness error: `unshare -n` failed; the script needs root")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"HAS_PRIVATE_NAMESPACE": "1"})
    run_commands([], "ip link set lo up")


def run_commands(prefix, commands):
    result = subprocess.run([*prefix, "sh", "-ec", commands], capture_output=True, text=True)
    if result.returncode:
        raise HarnessError(f"{commands!r} failed: {result.stderr}")


def describe_machines(kinds_by_machine):
    return "".join(
        f'[[machine]]\nname = "m{index}"\nhost = "{SUBNET}.{index + 1}"\nkinds = {kinds!r}\n'
        for index, kinds in enumerate(kinds_by_machine)
    )


class ShapedNetwork:
    def __init__(self, cluster):
        self.prefixes = {}
        prepare_namespace = (
            "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet; ip link set lo up; "
            "ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo; "
        )
        run_commands(
            [],
            prepare_namespace
            + f"ip link add name br0 type bridge; ip address add {SUBNET}.254/24 dev br0 scope global; ip link set br0 up",
        )
        for name, node in cluster.nodes.items():
            host = node["address"].rsplit(":", 1)[0]
            if host not in self.prefixes:
                cluster.other_processes.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "3600"]))
                while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                    time.sleep(0.01)
                self.prefixes[host], port = ["nsenter", "-n", "-t", str(holder.pid)], self.get_bridge_port(host)
                run_commands([], f"ip link add name {port} type veth peer name eth0 netns {holder.pid}; ip link set {port} master br0 up")
                run_commands(
                    self.prefixes[host], prepare_namespace + f"ip address add {host}/24 dev eth0 scope global; ip link set eth0 up"
                )
            cluster.command_prefixes[name] = self.prefixes[host]

    def get_bridge_port(self, host):
        return "port" + host.rsplit(".", 1)[1]

    def limit_rate(self, rate_mbit, hosts=None):
        """Limits both directions of each link, with a queue of 10 ms."""
        for host in hosts or self.prefixes:
            shaper = f"root tbf rate {rate_mbit}mbit burst {max(rate_mbit * 500, 16000)} latency 10ms"
            run_commands(self.prefixes[host], f"tc qdisc replace dev eth0 {shaper}")
            run_commands([], f"tc qdisc replace dev {self.get_bridge_port(host)} {shaper}")
