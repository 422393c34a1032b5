"""`init` accepts a rolling deployment of `migrate_from`, after which the replicas of the old build cannot serve."""

import re
import sys
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(DIRECTORY.parent / "harness"))
from protocol_cluster import Cluster, run_test, wait_until

TOPOLOGY = '[[group]]\nkind = "directory"\nreplicas = 3\n'
NEW_PLAN = """
#[pavane::data]
pub enum OldPlan { Free, Paid, Trial }

#[pavane::data]
#[pavane(migrate_from = OldPlan)]
pub enum Plan { Free, Paid }

impl From<OldPlan> for Plan {
    fn from(old: OldPlan) -> Self {
        if old == OldPlan::Paid { Self::Paid } else { Self::Free }
    }
}
"""


def run_experiment(is_control):
    old_source = (DIRECTORY / "protocol.rs").read_text()
    new_source = old_source + "// An edit.\n" if is_control else re.sub("// BEGIN PLAN.*// END PLAN", NEW_PLAN, old_source, flags=re.S)
    with Cluster("find-rolling-migration", TOPOLOGY) as cluster:
        cluster.start_cluster(cluster.build_protocol("old", old_source))
        for start in range(0, 20_000, 1000):
            cluster.call_procedure(cluster.wait_for_leader("directory-0"), "add_users", start=start, count=1000)
        init_arguments = ["init", "--topology", "topology.toml", "--executables", cluster.build_protocol("new", new_source)]
        declaration = re.search(r"`(compatible-builds = .*?)`", cluster.report_cluster_command(*init_arguments).stderr)
        if not declaration:
            return False, "`init` offers no declaration"
        cluster.build_protocol("new", new_source, declaration[1])
        if cluster.report_cluster_command(*init_arguments).returncode != 0:
            return False, "`init` refuses the rolling deployment"
        # As when `restart` runs on the machine of the preferred leader first.
        first_node = cluster.wait_for_leader("directory-0")
        cluster.report_cluster_command("restart", first_node, "--timeout", 20)
        wait_until(lambda: cluster.find_leader("directory-0") == first_node, 30)
        time.sleep(10)
        cluster.report_cluster_command("status")
        other_nodes = [name for name in cluster.addresses if name != first_node]
        result = cluster.report_cluster_command("restart", *other_nodes, "--timeout", 20)
        cluster.report_cluster_command("status")
        return result.returncode != 0, f"`restart` of the other replicas exited with {result.returncode}"


run_test(run_experiment)
