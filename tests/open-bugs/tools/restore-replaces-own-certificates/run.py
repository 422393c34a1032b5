"""`restore` into a new directory replaces the operator's own certificates. `--control` runs `init` instead."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from store_cluster import CURRENT_RELEASE, Cluster, Workspace, create_topology, run_test


def create_certificates(directory):
    """Writes the five files that security.md lists under "Your own authority"."""
    directory.mkdir(parents=True)
    key_options = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 400"
    commands = [f"openssl req -x509 {key_options} -subj /CN=company -keyout ../../company.key -out ca.pem"]
    for name, extension in (("node", "serverAuth,clientAuth -addext subjectAltName=DNS:node.pavane.invalid"), ("client", "clientAuth")):
        commands.append(
            f"openssl req -x509 {key_options} -subj /CN={name} -CA ca.pem -CAkey ../../company.key -keyout {name}.key "
            f"-out {name}.pem -addext basicConstraints=CA:FALSE -addext extendedKeyUsage={extension}"
        )
    for command in commands:
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def find_bug(is_control):
    with Workspace() as workspace:
        original = Cluster(workspace, "original").create(create_topology(shard_count=1, uses_tls=True))
        original.run_command("backup", workspace.root / "backup")
        cluster, topology_path = Cluster(workspace, "new"), workspace.write_topology("new", create_topology(shard_count=1, uses_tls=True))
        create_certificates(cluster.directory / "tls")
        expected = (cluster.directory / "tls/ca.pem").read_text()
        command = ["init"] if is_control else ["restore", workspace.root / "backup"]
        print(cluster.run_command(*command, "--topology", topology_path, "--executables", CURRENT_RELEASE.executables).stdout)
        cluster.run_command("up")
        if expected not in (cluster.directory / "tls/ca.pem").read_text():
            return "the cluster has a new authority of Pavane, and does not accept the certificates that were put into tls/"
        return None


run_test(find_bug)
