//! A protocol of 14 nodes that loses a note in a crash. Its source, values and names contain markup.
//! </script><img src=x onerror="document.body.remove()"><!--

use pavane::checker::prelude::*;
use pavane::prelude::*;

const MARKUP: &str = "</script><img src=x><!--";

choreography! {
    protocol Notes;

    role Writer { is_stored: bool }
    role Replica[] { note: String }

    node writer { Writer }
    node replica { Replica }

    on request store(note: String) at writer: Writer {
        if writer.(note.is_empty()) {
            refuse writer.(Refusal::new(RefusalKind::Invalid, "<img src=x> is empty"));
        }
        let replicas: [Replica] = writer.(context.list_members::<Replica>());
        writer.(note) -> replicas.note: String;
        replicas.{ self.note = note; }
        replicas.(()) -> writer._: join () until majority;
        writer.{ self.is_stored = true; }
    }

    on request await_note() at replica: Replica {
        wait replica.(!self.note.is_empty());
    }

    on request ping() at writer: Writer {}
}

/// Returns whether the writer has answered, and whether the node holds the note.
fn get_view(node: &NodeView) -> Option<(bool, bool)> {
    Some((
        node.get_role::<Writer>()
            .is_some_and(|writer| writer.is_stored),
        node.get_role::<Replica>()
            .is_some_and(|replica| !replica.note.is_empty()),
    ))
}

pub fn list_scenarios() -> Vec<Scenario> {
    let has_majority = |views: &[(bool, bool)]| {
        !views.iter().any(|view| view.0) || views.iter().filter(|view| view.1).count() >= 7
    };
    let scenario = Scenario::new(&format!("crash{MARKUP}"))
        .add_nodes(nodes::writer(), 1)
        .add_nodes(nodes::replica(), 13)
        .add_request(
            "writer",
            store::Request {
                note: MARKUP.into(),
            },
        )
        .allow_restarts("replica", 1, &[Disk::Intact])
        .add_global_invariant(
            &format!("a majority holds {MARKUP}"),
            get_view,
            has_majority,
        );
    let deadlock = Scenario::new("deadlock")
        .add_nodes(nodes::writer(), 1)
        .add_nodes(nodes::replica(), 1)
        .add_request("replica", await_note::Request {})
        .add_client(
            Client::new()
                .send("writer", ping::Request {})
                .send("writer", ping::Request {}),
        );
    vec![scenario, deadlock]
}
