//! A register that a primary copies to all of its backups before it acknowledges a write.

use pavane::prelude::*;

mod scenarios;

pub use scenarios::list_scenarios;

/// A value and the number of the write that stored it.
#[pavane::data(json)]
#[derive(Copy, Default)]
pub struct Versioned {
    pub version: u64,
    pub value: u64,
}

choreography! {
    protocol Register;

    role Primary {
        durable last_version: Cell<u64>,
        /// The newest write that every backup has stored.
        durable committed: Cell<Versioned>,
        parameter write_timeout: Duration = Duration::from_secs(2),
    }

    role Backup[] {
        durable stored: Cell<Versioned>,
    }

    node primary { Primary }
    node backup { Backup }

    /// Stores `value` and returns its version.
    on request write(value: u64) -> u64 at primary: Primary {
        let update: Versioned = primary.(self.assign_version(value));
        let backups: [Backup] = primary.(context.list_members::<Backup>());
        primary.(update) -> backups.update: Versioned;
        backups.{ store_if_newer(&mut self.stored, update); }
        backups.(()) -> primary.acknowledgements: join () until all or timeout (self.write_timeout);
        if primary.(!acknowledgements.is_met()) {
            refuse primary.(Refusal::new(RefusalKind::Unknown, "a backup did not answer"));
        }
        primary.{ store_if_newer(&mut self.committed, update); }
        return primary.(update.version);
    }

    /// Returns the newest committed write.
    on request read() -> Versioned at primary: Primary {
        return primary.(*self.committed);
    }
}

impl Primary {
    fn assign_version(&mut self, value: u64) -> Versioned {
        let version = *self.last_version + 1;
        self.last_version.set(version);
        Versioned { version, value }
    }
}

/// Messages can overtake each other, so an older write may arrive last.
fn store_if_newer(cell: &mut Cell<Versioned>, update: Versioned) {
    if update.version > cell.version {
        cell.set(update);
    }
}
