#!/usr/bin/env python3
"""Roll four edits of the store out, back and out again under verified load, with one node down.

The edits are a field of a message, a step of a procedure, a replicated field and a log line. After
the finalization, the absent node returns with the old build, and then with the new one. The exit
code is 1 if a request has failed or has a wrong answer. Run `cargo build --release` first.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from measure_cluster import PACKAGE, PROGRAMS, ROOT, STORE, list_nodes, run_pavane

ABSENT_NODE = "shard-0-4"
# A group of three replicas with one absent has no majority while another restarts.
TOPOLOGY = """group = [
    { kind = "shard", count = 2, replicas = 5 },
    { kind = "sequencer", replicas = 3 },
    { kind = "gateway", count = 2 },
]"""
PROTOCOL_PATH = "protocols/two-phase-commit/src/lib.rs"
# The file, the text before which the edit goes, and the edit.
EDITS = [
    (PROTOCOL_PATH, "protocol TwoPhaseCommit;", "#[version(2)]"),
    (
        "protocols/two-phase-commit/src/batch.rs",
        "/// The keys whose newest values are read.",
        "#[since(2)] pub trace_id: Option<u64>,",
    ),
    (
        "protocols/metastore/src/lib.rs",
        "let retry: Requests =",
        'gateway.{ eprintln!("retrying a batch"); }',
    ),
    (
        PROTOCOL_PATH,
        "/// The keys that it accepts.",
        "#[since(2)] durable traced_count: Cell<u64>,",
    ),
    (
        PROTOCOL_PATH,
        "coordinator.(batch) -> participant.mut batch: Batch;",
        "#[since(2)] coordinator.{ batch.trace_id = (!batch.commits.is_empty()).then_some(7); }",
    ),
    (
        PROTOCOL_PATH,
        "let reports_at_once: bool =",
        "#[since(2)] participant.{ if batch.trace_id == Some(7) { *self.traced_count += 1; } }",
    ),
    (
        PROTOCOL_PATH,
        "/// Drives commits and reads. It may be lost",
        """#[since(2)] on request count_traced_batches() -> u64 at participant: Participant {
            return participant.(*self.traced_count);
        }""",
    ),
]


def insert_text(path: Path, position: str, text: str) -> None:
    source = path.read_text()
    if source.count(position) != 1:
        sys.exit(f"{path} has {source.count(position)} occurrences of `{position}`; expected 1")
    path.write_text(source.replace(position, f"{text}\n{position}"))


def build_executables(checkout: Path, output: Path) -> str:
    """Build the store of `checkout` into `output`, and return its build id."""
    paths = [f"--manifest-path={checkout / 'Cargo.toml'}", f"--output-dir={output}"]
    return str(json.loads(run_pavane("build", "--json", *PACKAGE, *paths))["build_id"])


def build_both_versions(directory: Path) -> None:
    checkout = directory / "checkout"
    for name in ("crates", "examples", "protocols"):
        shutil.copytree(ROOT / name, checkout / name, dirs_exist_ok=True)
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(ROOT / name, checkout)
    ids = [build_executables(checkout, directory / "old")]
    for path, position, text in EDITS:
        insert_text(checkout / path, position, text)
    ids.append(build_executables(checkout, directory / "new"))
    declaration = f"compatible-builds = {json.dumps([ids])}"
    insert_text(checkout / "protocols/metastore/Cargo.toml", "scenario-feature =", declaration)
    build_executables(checkout, directory / "new")


def count_traced_batches(data_directory: Path) -> list[int]:
    """Return the value of the new replicated field in each group of shards."""
    nodes = list_nodes(data_directory)
    leaders = [node for node in nodes if node["kind"] == "shard" and node["is_leader"]]
    urls = (f"http://{node['http_address']}/v1/count_traced_batches" for node in leaders)
    return [json.load(urllib.request.urlopen(url, b"{}", timeout=10)) for url in urls]


def run_upgrade(directory: Path, data_directory: Path) -> None:
    start_time = time.monotonic()

    def run_step(*arguments: str | Path) -> None:
        print(f"{time.monotonic() - start_time:.0f} s:", *arguments, flush=True)
        run_pavane("cluster", *arguments, "--data-dir", data_directory)

    install = ["init", f"--executables={directory}/new", f"--topology={directory}/store.toml"]
    for step in (install, ["rollback"], install):
        run_step(*step)
        run_step("restart")
    run_step("finalize")
    command = [f"{directory}/old/shard", "--node", ABSENT_NODE, "--data-dir", str(data_directory)]
    old_node = subprocess.run(command, check=False, capture_output=True, text=True, timeout=60)
    print(f"The old build exits with {old_node.returncode}: {old_node.stderr.splitlines()[-1]}")
    run_step("start", ABSENT_NODE)
    run_step("status", "--wait")
    print(f"The new field of each group is {count_traced_batches(data_directory)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=5_000, help="commits/s")
    parser.add_argument("--duration", type=int, default=120, help="seconds; covers all steps")
    parser.add_argument("--directory", type=Path, default=ROOT / "target/upgrade")
    parser.add_argument("--reuse-builds", action="store_true", help="of an earlier run")
    options = parser.parse_args()
    directory = options.directory.resolve()
    if not options.reuse_builds:
        build_both_versions(directory)
    (directory / "store.toml").write_text(TOPOLOGY)

    with tempfile.TemporaryDirectory(dir=directory) as name, tempfile.TemporaryFile() as output:
        bench = [str(PROGRAMS / "metastore"), "bench", "--json", "--data-dir", name]
        bench += [f"--workload={STORE / 'workloads/small.toml'}", "--key-count=50000"]
        try:
            source = ["--executables", directory / "old", "--topology", directory / "store.toml"]
            run_pavane("cluster", "up", *source, "--data-dir", name)
            run_pavane("cluster", "kill", ABSENT_NODE, "--data-dir", name)
            bench += [f"--rate={options.rate}"]
            subprocess.run([*bench, "--duration=1"], check=True, stdout=subprocess.DEVNULL)
            bench += [f"--duration={options.duration}", "--reuse-keys", "--read-back"]
            with subprocess.Popen(bench, stdout=output) as load:
                time.sleep(5)
                end_time = time.monotonic() + options.duration - 5
                run_upgrade(directory, Path(name))
                if time.monotonic() > end_time:
                    sys.exit(f"the steps took longer than --duration {options.duration}")
        finally:
            run_pavane("cluster", "down", "--data-dir", name)
        output.seek(0)
        report = json.load(output)
    outcomes = ("refusal_count", "timeout_count", "drop_count")
    failed_count = sum(row[outcome] for row in report["operations"] for outcome in outcomes)
    print(
        f"commits/s={report['commits_per_second']:.0f} p99={report['commit_p99_ms']}"
        f" worst={report['commit_max_ms']} failed={failed_count}"
        f" violations={report['violation_count']} unverified={report['unverified_count']}"
    )
    sys.exit(1 if failed_count or load.returncode else 0)


if __name__ == "__main__":
    main()
