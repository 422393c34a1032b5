//! A log for replicated roles whose failovers a test controls.
//!
//! One node that never fails stands for the majority of every group. A leader that was replaced
//! runs its role until that node refuses one of its batches.

use crate::peer::DELAY;
use pavane::prelude::*;
use std::collections::BTreeMap;

/// The committed entries of one group.
#[pavane::data]
#[derive(Default)]
pub struct Log {
    term: u64,
    last_index: u64,
    entries: BTreeMap<u64, Vec<u8>>,
}

/// The changes of a leader since its last batch.
#[pavane::data]
pub struct Batch {
    group_index: u32,
    term: u64,
    checkpoint_index: u64,
    payload: Vec<u8>,
}

choreography! {
    protocol Replication;

    /// Drives the replicated role of its node.
    role Replica[ordered] {
        /// The index of the group.
        group_index: u32,
    }

    /// Stores the logs.
    role Majority {
        /// By group index.
        logs: BTreeMap<u32, Log>,
    }

    /// Makes this replica the leader of a new term.
    on request lead(group_index: u32) at replica: Replica {
        replica.{
            self.group_index = group_index;
            context.get_port_mut().stop_role();
        }
        let store: Majority = replica.(context.get_single_member::<Majority>());
        replica.(group_index) -> store.index: u32;
        store.(self.start_term(index)) -> replica.log: Log;
        replica.{
            let port = context.get_port_mut();
            for (&index, payload) in &log.entries {
                port.apply_entry(index, payload);
            }
            port.start_role(log.term);
        }
    }

    on condition replicate at replica: Replica
        when (context.get_port().is_running() && context.get_port().has_batch())
    {
        let term: Option<u64> = replica.(context.get_port().get_term());
        let store: Majority = replica.(context.get_single_member::<Majority>());
        replica.(self.take_batch(context)) -> store.batch: Batch;
        store.(self.append_batch(batch)) -> replica.index: Option<u64>;
        if replica.(index.is_none()) {
            spawn step_down(term) at replica;
        }
        replica.{
            let port = context.get_port_mut();
            if let Some(index) = index.filter(|_| port.get_term() == term) {
                port.commit_batch(index);
            }
        }
    }

    /// Reads archived entries for the role.
    on condition supply at replica: Replica when (context.get_requested_index().is_some()) {
        let store: Majority = replica.(context.get_single_member::<Majority>());
        replica.(self.group_index) -> store.index: u32;
        store.(self.logs[&index].clone()) -> replica.log: Log;
        replica.{
            if let Some(first_index) = context.get_requested_index() {
                let indices = first_index..=context.get_port().get_applied_index();
                let payloads = indices.map_while(|index| log.entries.get(&index).cloned());
                context.supply_entries(payloads.map(Bytes::from).collect());
            }
        }
    }

    procedure step_down(term: Option<u64>) at replica: Replica {
        sleep replica.(DELAY);
        replica.{
            if context.get_port().get_term() == term {
                context.get_port_mut().stop_role();
            }
        }
    }
}

impl Replica {
    fn take_batch(&self, context: &mut Context) -> Batch {
        let port = context.get_port_mut();
        Batch {
            group_index: self.group_index,
            term: port.get_term().expect("the role runs"),
            checkpoint_index: port.get_checkpoint_index(),
            payload: port.take_batch().into(),
        }
    }
}

impl Majority {
    fn start_term(&mut self, group_index: u32) -> Log {
        let log = self.logs.entry(group_index).or_default();
        log.term += 1;
        log.clone()
    }

    /// Returns the last index of the log, or `None` if the term of `batch` has ended.
    fn append_batch(&mut self, batch: Batch) -> Option<u64> {
        let log = self.logs.get_mut(&batch.group_index);
        let log = log.filter(|log| log.term == batch.term)?;
        log.entries = log.entries.split_off(&batch.checkpoint_index);
        if !batch.payload.is_empty() {
            log.last_index += 1;
            log.entries.insert(log.last_index, batch.payload);
        }
        Some(log.last_index)
    }
}
