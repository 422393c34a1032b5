//! A primary-backup store (Alsberg and Day). A write is acknowledged once every backup has it.

use pavane::checker::prelude::*;
use pavane::prelude::*;

/// A value, and the position of its write in the primary's order.
#[pavane::data]
pub struct Versioned {
    /// Increases with each write.
    pub version: u64,
    /// The value.
    pub value: String,
}

/// Keeps the newest version of each key, in whatever order the writes arrive.
fn store_newer(table: &mut Table<String, Versioned>, key: String, entry: Versioned) {
    if table
        .get(&key)
        .is_none_or(|stored| stored.version < entry.version)
    {
        table.insert(key, entry);
    }
}

choreography! {
    protocol PrimaryBackup;

    role Primary {
        durable last_version: Cell<u64>,
        /// The writes that every backup has.
        durable data: Table<String, Versioned>,
    }
    role Backup[] {
        durable data: Table<String, Versioned>,
    }

    node primary { Primary }
    node backup { Backup }

    durable on request put(key: String, value: String) -> u64 at primary: Primary {
        primary.{ *self.last_version += 1; }
        let entry: Versioned = primary.(Versioned { version: *self.last_version, value });
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.((key.clone(), entry.clone())) -> backups.write: (String, Versioned);
        backups.(store_newer(&mut self.data, write.0, write.1)) -> primary._: join () until all;
        primary.{ store_newer(&mut self.data, key, entry.clone()); }
        return primary.(entry.version);
    }

    on request get(key: String) -> Option<String> at primary: Primary {
        return primary.(self.data.get(&key).map(|entry| entry.value.clone()));
    }
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let create_put = |value: &str| put::Request {
        key: "k".into(),
        value: value.into(),
    };
    let model = SequentialModel::new(None::<String>)
        .add_operation(|value, request: &put::Request, _| {
            *value = Some(request.value.clone());
            true
        })
        .add_operation(|value, _: &get::Request, response| {
            response.is_none_or(|read| read == value)
        });
    let get_versions = |node: &NodeView| {
        let primary = node
            .get_role::<Primary>()
            .map(|primary| (true, primary.data.get("k").map(|entry| entry.version)));
        primary.or_else(|| {
            node.get_role::<Backup>()
                .map(|backup| (false, backup.data.get("k").map(|entry| entry.version)))
        })
    };
    let scenario = Scenario::new("two-writes")
        .add_nodes(nodes::primary(), 1)
        .add_nodes(nodes::backup(), 2)
        .add_request("primary", create_put("a"))
        .add_client(
            Client::new()
                .send("primary", create_put("b"))
                .send("primary", get::Request { key: "k".into() }),
        )
        .allow_restarts("primary", 1, &[Disk::Intact])
        .allow_restarts("backup", 1, &[Disk::Intact])
        .require_linearizability(model)
        .add_pair_invariant(
            "no backup is behind the primary",
            get_versions,
            |left: &(bool, Option<u64>), right| !left.0 || left.1 <= right.1,
        );
    vec![scenario]
}
