"""Installs certificates of another authority as the manual says, and then adds a machine. It needs `openssl`."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from machines import OPERATOR, run_test


KEY_OPTIONS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def install_own_certificates(cluster):
    directory, tls_directory = cluster.root / "own", cluster.get_directory(OPERATOR) / "tls"
    directory.mkdir()

    def run_openssl(arguments):
        subprocess.run(f"openssl {arguments}", shell=True, check=True, cwd=directory, capture_output=True)

    def issue_certificate(stem, names):
        (directory / "extensions").write_text(f"extendedKeyUsage=serverAuth,clientAuth\nsubjectAltName={names}\n")
        run_openssl(f"req {KEY_OPTIONS} -keyout {tls_directory}/{stem}.key -out request.csr -subj /CN={stem}")
        run_openssl(
            "x509 -req -in request.csr -CA ca.pem -CAkey ca.key -CAcreateserial -days 200 -extfile extensions "
            f"-out {tls_directory}/{stem}.pem"
        )

    run_openssl(f"req -x509 {KEY_OPTIONS} -keyout ca.key -out ca.pem -subj /CN=own -days 200")
    with open(tls_directory / "ca.pem", "a") as file:
        file.write((directory / "ca.pem").read_text())
    cluster.run_command(OPERATOR, "certificates", "install")
    for machine in "abc":
        issue_certificate("node", f"DNS:node.pavane.invalid,IP:{cluster.get_host(machine)}")
        issue_certificate("client", "DNS:client")
        cluster.run_command(OPERATOR, "certificates", "install", "--machine", machine)


def test_added_machine(cluster, is_control):
    cluster.create_machines("abc")
    cluster.start_cluster("abc", cluster.write_topology("abc", shard_count=1))
    if not is_control:
        install_own_certificates(cluster)
    init = cluster.run_init(OPERATOR, cluster.write_topology("abcd", shard_count=1), check=False)
    move = cluster.run_command(OPERATOR, "move", "gateway-0", "--to", "b", check=False)
    return bool(init.returncode or move.returncode), (
        f"`init` with a further machine exits with {init.returncode}, and `move` of a gateway with {move.returncode}"
    )


run_test(test_added_machine)
