//! Orders the entries of many logs into one gapless global log, as in Scalog (Ding et al., 2020).
//!
//! Each [`Source`] appends entries to its own log and reports how many it has. The [`Sequencer`]
//! stores *cuts*. A cut gives positions first to the newly reported entries of each source, then to
//! the transactions that it decides. Each [`Subscriber`] receives the cuts, and so learns the
//! position of an entry without asking anyone.
//!
//! Cuts are pushed in the step that creates them. On a replicated sequencer, an answer to a later
//! request would wait for a second majority round.

mod batch;
mod ledger;
mod scenarios;
mod source;
mod subscriber;
mod types;

pub use batch::Batch;
pub use ledger::{Cut, Ledger};
pub use scenarios::{describe_system, list_scenarios, nodes};
pub use source::AppliedState;
pub use types::*;

use pavane::prelude::*;
use std::collections::{BTreeMap, VecDeque};

choreography! {
    protocol Sequencing;

    /// Assigns global positions and decides transactions.
    role Sequencer {
        /// The sum of all cuts.
        durable ledger: Logged<Ledger>,
        /// What has arrived since the last cut. Sources repeat their reports if it is lost.
        batch: Batch,
        /// The least time between two cuts.
        parameter cut_interval: Duration = Duration::from_millis(1),
        /// The least number of bytes of the global log that sources retain.
        parameter retained_bytes: u64 = 256 << 20,
    }

    /// Owns one local log. The role that includes it calls [`Source::set_progress`] at its start and
    /// after each append, and applies the slices that [`Source::take_slice`] returns.
    role Source[] {
        /// The last slice that was taken.
        durable applied: Cell<AppliedState>,
        /// The positions of the local entries.
        durable runs: Sequence<Run>,
        /// The slices that follow `applied`, without a gap. The sequencer keeps its own copy.
        inbox: VecDeque<Slice>,
        /// The length of the local log.
        progress: Progress,
        /// The abort floor that was requested and has not yet arrived in a slice, or 0.
        requested_floor: u64,
        /// Whether the sequencer has yet to be told of a change.
        is_report_due: bool,
        /// Whether a prepared transaction waits for its decision.
        has_prepared: bool,
        /// The time between two requests for missing slices.
        parameter pull_interval: Duration = Duration::from_millis(50),
    }

    /// Learns positions from the cuts. It may miss any of them.
    role Subscriber[] {
        /// The number of the newest cut that was received.
        cut_number: u64,
        /// The recent runs of each source by index, with gaps where a cut was missed.
        runs: MemberMap<VecDeque<Run>>,
        /// The verdicts that frames wait for.
        verdicts: BTreeMap<TransactionId, Option<Verdict>>,
        /// The number in the last transaction id.
        attempt_count: u64,
        /// The longest wait for a cut.
        parameter cut_timeout: Duration = Duration::from_millis(500),
    }

    /// Tells the sequencer of new entries, or asks it to raise the abort floor.
    on condition report at source: Source when (self.is_report_due) {
        let sequencer: Sequencer = source.(context.get_single_member::<Sequencer>());
        source.(self.take_report()) -> sequencer.report: Report;
        sequencer.{ self.batch.add_report(&self.ledger, source, &report); }
    }

    /// Stores the next cut. Subscribers get all of it; a source gets its slice, if it has one.
    on condition create_cut at sequencer: Sequencer
        when (self.batch.is_cut_needed()) interval (self.cut_interval)
    {
        let batch: Batch = sequencer.(std::mem::take(&mut self.batch));
        let cut: Cut = sequencer.(batch.build_cut(&self.ledger, self.retained_bytes));
        sequencer.{ self.ledger.apply_change(cut.clone()); }

        let subscribers: [Subscriber] = sequencer.(context.list_members::<Subscriber>());
        sequencer.(|subscriber| batch.build_notice(&cut, subscriber)) -> subscribers.notice: Notice;
        subscribers.{ self.handle_notice(&notice, context); }

        let sources: [Source] = sequencer.(cut.slices.list_members());
        sequencer.(|source| cut.slices[source]) -> sources.slice: Slice;
        sources.{ self.handle_slice(slice, context); }
    }

    /// Recovers from lost reports and slices, while the source expects a slice.
    on timer pull at source: Source every (self.pull_interval) when (self.is_slice_expected()) {
        let sequencer: Sequencer = source.(context.get_single_member::<Sequencer>());
        source.((self.take_report(), self.get_received_cut())) -> sequencer.request: (Report, u64);
        sequencer.{ self.batch.add_report(&self.ledger, source, &request.0); }

        // A second name for the source, so that no frame waits for an answer that may not come.
        let receiver: Source = sequencer.(source);
        sequencer.(self.ledger.list_slices(source, request.1))? -> receiver.slices: Vec<Slice>;
        receiver.{
            for slice in slices {
                self.handle_slice(slice, context);
            }
        }
    }

    /// Asks for a prepared transaction to be committed. Call it at most once for each id.
    procedure decide(transaction: Transaction) -> Verdict at subscriber: Subscriber {
        let id: TransactionId = subscriber.(transaction.id);
        subscriber.{ self.verdicts.insert(id, None); }
        let sequencer: Sequencer = subscriber.(context.get_single_member::<Sequencer>());
        subscriber.(transaction) -> sequencer.transaction: Transaction;
        sequencer.{ self.batch.add_transaction(&self.ledger, subscriber, &transaction, context); }

        wait subscriber.(self.has_verdict(id)) timeout (self.cut_timeout) else {
            return subscriber.(self.take_verdict(id));
        }
        return subscriber.(self.take_verdict(id));
    }

    /// Returns the end of the global log at some time after the call, or `None` after a timeout.
    procedure fetch_snapshot() -> Option<Snapshot> at subscriber: Subscriber {
        let sequencer: Sequencer = subscriber.(context.get_single_member::<Sequencer>());
        subscriber.(()) -> sequencer._: ();
        sequencer.(self.ledger.get_snapshot()) -> subscriber.snapshot: Snapshot
            timeout (self.cut_timeout) else
        {
            return subscriber.(None);
        }
        return subscriber.(Some(snapshot));
    }
}
