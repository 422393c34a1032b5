"""Stores a decision in each of several durable frames, edits the code that reads it, and resumes the frames."""

from protocol_cluster import Cluster, HarnessError, wait_until

SOURCE = """#![allow(dead_code, unused_imports)]
use pavane::prelude::*;
ITEMS
choreography! {
    protocol Decisions;
    role Shard { durable is_released: Cell<bool>, durable outcomes: Cell<Vec<(String, bool)>> }
    node shard { Shard }
    PROCEDURES
    on request release() at shard: Shard { shard.{ *self.is_released = true; } }
    on request list_outcomes() -> Vec<(String, bool)> at shard: Shard { return shard.((*self.outcomes).clone()); }
}
"""
PROCEDURE = """
    durable procedure finish_NAME(code: u8) at shard: Shard { wait shard.(*self.is_released); STATEMENT }
    on request commit_NAME() at shard: Shard { let code: u8 = shard.(1); spawn finish_NAME(code) at shard; }
"""


def record_outcome(name, expression):
    """Returns a statement that records whether `expression` reads `code` as a commit."""
    return f'shard.{{ self.outcomes.push((String::from("{name}"), {expression})); }}'


def run_edit(package, statements, items, dependencies=("", ""), procedures=""):
    """`items` and `dependencies` are the old and new source outside the block, and of the crate `codes`."""
    procedures += "".join(
        PROCEDURE.replace("NAME", name).replace("STATEMENT", text)
        for name, text in statements.items()
    )
    sources = [SOURCE.replace("PROCEDURES", procedures).replace("ITEMS", text) for text in items]
    with Cluster(package, sources[0], '[[group]]\nkind = "shard"\n') as cluster:
        dependency = cluster.directory / "codes"
        (dependency / "src").mkdir(parents=True)
        (dependency / "Cargo.toml").write_text(
            '[package]\nname = "codes"\nversion = "0.1.0"\nedition = "2024"\n'
        )
        (dependency / "src/lib.rs").write_text(dependencies[0])
        with open(cluster.directory / "Cargo.toml", "a") as manifest:
            manifest.write('codes = { path = "codes" }\n' if dependencies[0] else "")
        cluster.start_cluster()
        for name in statements:
            cluster.call_procedure("shard-0", f"commit_{name}")
        cluster.run_cluster_command("kill", "shard-0")
        cluster.write_source(sources[1])
        (dependency / "src/lib.rs").write_text(dependencies[1])
        if refusal := cluster.try_start_cluster("compatible_edit"):
            return False, refusal
        cluster.call_procedure("shard-0", "release")
        if not wait_until(
            lambda: len(cluster.call_procedure("shard-0", "list_outcomes")) == len(statements), 10
        ):
            raise HarnessError("the stored instances did not end")
        aborted = [
            name
            for name, is_committed in cluster.call_procedure("shard-0", "list_outcomes")
            if not is_committed
        ]
        return bool(
            aborted
        ), f"the edited build started, and aborted the acknowledged commits {aborted}"
