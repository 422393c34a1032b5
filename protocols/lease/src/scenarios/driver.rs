//! Holders that acquire one lease, hand it off, and write to other shards under its token.

use crate::{Grant, Holder, Terms, Transfer, get_lease_key};
use pavane::prelude::*;
use two_phase_commit::scenarios::first_attempt;
use two_phase_commit::{ClientId, Commit, Condition, Key, Outcome, Plan, Write};

const DATA_KEY: &str = "data";

/// The event of a committed fenced write.
#[pavane::data]
pub struct FencedWrite {
    pub token: u64,
    pub position: u64,
}

/// The event of a fenced write that was refused.
#[pavane::data]
pub struct StaleToken;

choreography! {
    protocol LeaseDriver;
    use protocol crate::Leasing;
    use protocol first_attempt::FirstAttempts;
    use role sequencer::Sequencer;

    role Gateway[] {
        include initiator: first_attempt::Initiator,
        include relay: crate::Relay,
    }

    role LeaseShard {
        include grantor: crate::Grantor,
    }

    role DataShard[] {
        include participant: two_phase_commit::Participant,
    }

    role User[] {
        include holder: crate::Holder,
        write_count: u64,
    }

    /// Receives every cut, as each gateway of the store does.
    role CutReader[] {
        include subscriber: sequencer::Subscriber,
    }

    node coordinator { Gateway }
    node sequencer { Sequencer }
    node lease_shard { LeaseShard }
    node data_shard { DataShard }
    node user { User }
    node cut_reader { CutReader }
    node reading_user { User, CutReader }

    on request take_lease(request_id: u64) -> bool at user: User {
        let shard: Member = user.(context.get_single_member::<LeaseShard>());
        let is_acquired: bool =
            call crate::acquire(shard, create_transfer("take", request_id, None, true)) at user;
        return user.(is_acquired);
    }

    /// Stands for a failover, since a role without the log has no terms.
    on request raise_term() at shard: LeaseShard {
        shard.{ self.grantor.participant.source.pending_terms.source += 1; }
        shard.{ self.grantor.participant.source.announce_term(context); }
    }

    on timer pass_lease at user: User every (Duration::from_secs(1)) when (!self.holder.grants.is_empty()) {
        let grant: Grant = user.(self.get_grant());
        let recipient: Member = user.(context.choose_member(&context.list_members::<Holder>().exclude(user)));
        let transfer: Transfer = user.(create_transfer("pass", grant.token, Some(grant.token), true));
        call crate::hand_off(grant.shard, transfer, recipient) at user;
    }

    on timer drop_lease at user: User every (Duration::from_secs(1)) when (!self.holder.grants.is_empty()) {
        let grant: Grant = user.(self.get_grant());
        let transfer: Transfer = user.(create_transfer("drop", grant.token, Some(grant.token), false));
        call crate::release(grant.shard, transfer) at user;
    }

    on timer write_data at user: User every (Duration::from_secs(1)) when (!self.holder.grants.is_empty()) {
        user.{ self.write_count += 1; }
        let coordinator: Gateway = user.(context.get_single_member::<Gateway>());
        user.((self.get_grant().token, self.write_count)) -> coordinator.write: (u64, u64);
        call commit_write(write.0, write.1) at coordinator;
    }

    /// Like `write_data`, for a user that waits for the end of its previous write.
    on timer write_and_wait at user: User every (Duration::from_secs(1))
        when (!self.holder.grants.is_empty()) limit (1)
    {
        user.{ self.write_count += 1; }
        let coordinator: Gateway = user.(context.get_single_member::<Gateway>());
        user.((self.get_grant().token, self.write_count)) -> coordinator.write: (u64, u64);
        call commit_write(write.0, write.1) at coordinator;
        // The timeout keeps the checker from abandoning this receive, which would overlap two writes.
        coordinator.(()) -> user._: () timeout (Duration::from_secs(60)) else {}
    }

    procedure commit_write(token: u64, request_id: u64) at coordinator: Gateway {
        let plan: Plan = coordinator.(plan_write(token, request_id, context));
        let outcome: Outcome = call first_attempt::run_transaction(plan) at coordinator;
        coordinator.{
            match outcome {
                Outcome::Committed { position, .. } => context.emit(&FencedWrite { token, position }),
                Outcome::Conflict => context.emit(&StaleToken),
                Outcome::Expired | Outcome::Refused(_) | Outcome::Reused | Outcome::Unknown => {}
            }
        }
    }
}

impl User {
    fn get_grant(&self) -> Grant {
        self.holder.grants[&get_key()].clone()
    }
}

fn get_key() -> Key {
    get_lease_key(b"disk")
}

fn create_transfer(
    client_id: &str,
    request_id: u64,
    token: Option<u64>,
    is_held: bool,
) -> Transfer {
    let terms = is_held.then(|| Terms {
        holder: "user".into(),
        ttl_ms: 1000,
    });
    Transfer {
        client_id: client_id.into(),
        request_id,
        key: get_key(),
        token,
        terms,
    }
}

/// Returns the client id of the writes under `token`.
pub fn get_writer_id(token: u64) -> ClientId {
    format!("write-{token}").into()
}

/// The write goes to every data shard, and its condition to the shard of the lease.
fn plan_write(token: u64, request_id: u64, context: &Context) -> Plan {
    let ids = Commit {
        client_id: get_writer_id(token),
        request_id,
        conditions: Vec::new(),
        writes: Vec::new(),
    };
    let write = Write {
        key: DATA_KEY.into(),
        value: Some(token.to_string().into()),
    };
    let mut parts = context.list_members::<DataShard>().map_members(|_| Commit {
        writes: vec![write.clone()],
        ..ids.clone()
    });
    let (home, fence) = (
        context.get_single_member::<LeaseShard>(),
        Condition {
            key: get_key(),
            version: Some(token),
        },
    );
    parts.insert(
        home,
        Commit {
            conditions: vec![fence],
            ..ids
        },
    );
    Plan::from_parts(&parts, home)
}
