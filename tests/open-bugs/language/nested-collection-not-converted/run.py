"""A build that adds an `Option` field to the elements of a nested `Sequence` refuses its data."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_test

TOPOLOGY = '[[group]]\nkind = "broker"\n'


def run_experiment(is_control):
    source = (DIRECTORY / "protocol.rs").read_text()
    if is_control:
        source = source.replace("Sequence<Job>", "Vec<Job>")
    with Cluster("find-nested-collection", TOPOLOGY) as cluster:
        cluster.start_cluster(cluster.build_protocol("old", source))
        cluster.call_procedure("broker-0", "add_job", id=1)
        build = cluster.build_protocol("new", source.replace("// ADDED FIELD", "note: Option<String>,"))
        cluster.run_cluster_command("down", "--drain")
        if cluster.report_cluster_command("up", "--topology", "topology.toml", "--executables", build).returncode != 0:
            return True, "the build that adds an `Option` field refuses the data"
        job_count = cluster.call_procedure("broker-0", "add_job", id=2)
        return job_count != 2, f"the new build has {job_count} of 2 jobs"


run_test(run_experiment)
