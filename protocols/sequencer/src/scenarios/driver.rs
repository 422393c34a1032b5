//! The smallest users of the sequencer: logs that only count their entries, and their clients.

use crate::{
    Batch, DirectVote, HistoryResponse, HistoryStatus, Origin, Progress, Report, Snapshot, Source,
    Transaction, TransactionId, Verdict,
};
use pavane::prelude::*;

/// The event of a position that an uncommitted entry of an old disk has got.
#[pavane::data]
pub struct ForkedPosition(pub u64);

choreography! {
    protocol SequencerDriver;
    use protocol crate::Sequencing;
    use protocol super::absence::AbsenceDriver;
    use role crate::Sequencer;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    role Writer[] {
        include source: crate::Source,
        durable count: Cell<u64>,
        /// The position of the last transaction, or 0.
        durable transaction_position: Cell<u64>,
        /// The base cut of the last `request_abort`.
        aborted_cut: Option<u64>,
        /// The index of the entry that `has_forked_disks` has added.
        forked_index: Option<u64>,
        /// Whether each restart finds one more entry, which the leader of that disk had not committed.
        parameter has_forked_disks: bool = false,
        /// The entries that have got a new version.
        durable renumbered_count: Cell<u64>,
        parameter renumbers_entries: bool = false,
        /// Whether each restart in a session begins the term after that of its disk, like an election.
        parameter raises_term: bool = false,
    }

    role Client[] {
        include subscriber: crate::Subscriber,
        watermark: pavane::Watermark,
        /// The last status of `watermark`, and whether the history had become shorter.
        verification: Option<(HistoryStatus, bool)>,
    }

    #[optional] node writer { Writer }
    #[optional] node replica { Leader, Replica, replicated Writer }
    node client { Client }
    node sequencer { Sequencer }

    on start restore at writer: Writer {
        writer.{
            // The leader of term 1 cannot have replaced an entry of its own.
            let is_own_entry = self.source.terms.source == 1 && *self.count == 0;
            if self.has_forked_disks && self.source.session.number > 0 && !is_own_entry {
                self.forked_index = Some(*self.count);
                *self.count += 1;
            }
            self.source.set_progress(get_progress(*self.count));
            if self.raises_term && self.source.session.number > 0 {
                self.source.pending_terms.source = self.source.terms.source + 1;
                self.source.begin_recovery(context);
            }
            if self.renumbers_entries {
                self.source.enable_renumbering();
            }
            if *self.transaction_position > 0 {
                self.source.restore_transactions(Vec::new(), *self.transaction_position, context);
            }
        }
    }

    on condition take_slices at writer: Writer when (!self.source.inbox.is_empty()) {
        writer.{
            while let Some(slice) = self.source.take_slice(|_| true) {
                if let Some(decision) = slice.decisions.last() {
                    self.transaction_position.set(decision.position);
                }
                if let Some(position) = self.forked_index.and_then(|index| slice.run.find_position(index)) {
                    context.emit(&ForkedPosition(position));
                }
            }
            self.source.publish_evidence(context);
        }
    }

    on condition renumber_entry at writer: Writer when (self.source.has_unproven_entry()) {
        writer.{ self.source.take_unproven_index(context); *self.renumbered_count += 1; }
    }

    /// Stands for `pavane cluster accept-loss` before the start of the sequencer.
    on timer accept_loss at sequencer: Sequencer every (Duration::MAX) when (!self.is_serving()) {
        sequencer.{ (self.accepts_loss, self.operator_time_ms, self.restore_time_ms) = (true, 1, 1); }
    }

    /// Stands for a failover, since a role without the log has no terms.
    on request raise_writer_term() at writer: Writer {
        writer.{ self.source.pending_terms.source += 1; }
    }

    on request raise_sequencer_term() at sequencer: Sequencer {
        sequencer.{ self.leader_term += 1; }
    }

    /// Stands for an uncommitted cut on the disk of a recovery. It only raises the abort floor of the only log.
    on timer add_forked_cut at sequencer: Sequencer every (Duration::MAX)
        when (!self.is_serving() && self.claims.is_empty())
    {
        sequencer.{
            let (mut batch, report) = (Batch::default(), Report { abort_floor: 1, ..Report::default() });
            batch.add_report(&self.ledger, context.get_single_member::<Writer>(), &report);
            let cut = batch.build_cut(&self.ledger, self.get_required_bytes(), 0);
            self.ledger.apply_change(cut);
        }
    }

    on request count_change() at writer: Writer {
        writer.{ self.source.count_change(context); }
    }

    on request announce_term() at writer: Writer {
        writer.{ self.source.announce_term(context); }
    }

    /// Takes the watermark of the only log.
    on request fetch_watermark() at client: Client {
        let writer: Writer = client.(context.get_single_member::<Writer>());
        writer.(self.source.get_watermark()) -> client.watermark: pavane::Watermark;
        client.{ self.watermark = watermark; }
    }

    /// Proposes a transaction with the base cut 0, after the entries of the only log.
    on request propose_transaction() at client: Client {
        let writer: Writer = client.(context.get_single_member::<Writer>());
        client.(()) -> writer._: () when (self.source.is_serving());
        let transaction: Transaction = writer.(Transaction {
            id: Default::default(),
            base_cut: 0,
            sources: context.list_members::<Writer>(),
            sessions: self.source.list_vote_sessions(context),
            uncovered: [(context.get_member(), self.source.progress)].into_iter().collect(),
            byte_count: 1,
        });
        let receiver: Client = writer.(client);
        writer.(transaction) -> receiver.transaction: Transaction;
        receiver.{ self.subscriber.proposals.push(transaction); }
    }

    /// Returns the length of the only log.
    on request count_entries() -> u64 at client: Client {
        let writer: Writer = client.(context.get_single_member::<Writer>());
        client.(()) -> writer._: () when (self.source.is_serving());
        writer.(*self.count) -> client.count: u64 timeout (self.subscriber.cut_timeout) else {
            refuse client.(Refusal::new(RefusalKind::Unavailable, "the writer did not answer"));
        }
        return client.(count);
    }

    /// Verifies the last watermark, and replaces it with the end of the history.
    on request verify_history() -> () at client: Client {
        let response: Option<HistoryResponse> = call crate::verify_watermarks(vec![self.watermark]) at client;
        client.{
            if let Some(HistoryResponse { status, watermark }) = response {
                self.verification = Some((status, watermark.count < self.watermark.count));
                self.watermark = watermark;
            }
        }
        return client.(());
    }

    /// Stands for a restart of the gateway through which the client has got its watermark.
    on request forget_evidence() at client: Client {
        client.{ self.subscriber.watermarks = Default::default(); context.notify(crate::verification::VERIFIED); self.subscriber.release_notices(context); }
    }

    on request ping_cluster() at client: Client {
        call crate::check_contact() at client;
    }

    /// Reports that the log is served only from `position`.
    on request drop_entries(position: u64) at writer: Writer {
        writer.{ self.source.set_log_start(position); }
    }

    on request verify_first_position(expected: u64) at client: Client {
        let snapshot: Option<Snapshot> = call crate::fetch_snapshot(false) at client;
        client.{ assert_eq!(snapshot.map(|snapshot| snapshot.first_position), Some(expected)); }
    }

    /// Commits a transaction of the only log, which stores no prepared part.
    on request commit_transaction() at client: Client {
        let writer: Writer = client.(context.get_single_member::<Writer>());
        writer.(self.source.list_vote_sessions(context)) -> client.sessions: MemberMap<Origin>;
        let transaction: Transaction = client.(Transaction {
            id: Default::default(),
            base_cut: 0,
            sources: context.list_members::<Writer>(),
            sessions,
            uncovered: MemberMap::new(),
            byte_count: 1,
        });
        let verdicts: Vec<Verdict> = call crate::decide(vec![transaction]) at client;
        client.{ assert!(matches!(verdicts[..], [Verdict::Committed { .. }])); }
    }

    on request request_abort(base_cut: u64) at writer: Writer {
        writer.{ self.source.request_abort(base_cut); self.aborted_cut = Some(base_cut); }
    }

    /// The only log votes for three transactions. Number 0 needs a second vote, and number 1 is aborted at once.
    on request cast_votes() at client: Client {
        client.{ (0..3).for_each(|number| self.subscriber.expect_verdict(create_id(number))); }
        let writer: Writer = client.(context.get_single_member::<Writer>());
        client.(()) -> writer._: ();
        writer.{
            for (number, source_count) in (0..).zip([2, 1, 1]) {
                let id = create_id(number);
                self.source.queue_vote(DirectVote { id, subscriber: client, base_cut: 0, source_count, byte_count: 1 });
            }
            self.source.cancel_vote(create_id(1));
        }
    }

    /// `expected` says for each transaction of `cast_votes` whether it has committed, if it has a verdict.
    on request verify_verdicts(expected: Vec<Option<bool>>) at client: Client {
        client.{
            let verdicts = self.subscriber.verdicts.values();
            let results = verdicts.map(|slot| slot.map(|(verdict, _)| matches!(verdict, Verdict::Committed { .. })));
            assert_eq!(Vec::from_iter(results), expected);
        }
    }

    /// Appends one entry to any log, and returns its position.
    on request append() -> u64 at client: Client {
        let writer: Writer = client.(context.choose_member(&context.list_members::<Writer>()));
        client.(()) -> writer._: () when (self.source.is_serving());
        writer.{
            *self.count += 1;
            self.source.set_progress(get_progress(*self.count));
        }
        writer.((self.source.get_origin(), *self.count - 1)) -> client.entry: (Origin, u64)
            timeout (self.subscriber.cut_timeout) else
        {
            refuse client.(Refusal::new(RefusalKind::Unknown, "the writer did not answer"));
        }
        wait client.(self.subscriber.is_covered(writer, entry.0, entry.1 + 1))
            timeout (self.subscriber.cut_timeout) else
        {
            refuse client.(Refusal::new(RefusalKind::Unknown, "no cut arrived"));
        }
        match client.(self.subscriber.find_position(writer, entry.0, entry.1)) {
            Some(position) => { return client.(position); }
            None => { refuse client.(Refusal::new(RefusalKind::Unknown, "the cut was missed")); }
        }
    }
}

fn create_id(number: u64) -> TransactionId {
    TransactionId {
        number,
        ..TransactionId::default()
    }
}

fn get_progress(count: u64) -> Progress {
    Progress {
        count,
        byte_count: count,
    }
}

/// Lists the position of each entry that `source` counts as covered.
pub fn list_positions(source: &Source) -> Vec<Option<u64>> {
    (0..source.get_covered_count())
        .map(|index| source.find_position(index))
        .collect()
}
