//! The sequencer recovers without a writer that runs on the replicated log.

use super::driver::{append, nodes};
use crate::{Batch, Report, Sequencer, Source, SourcesOmitted};
use pavane::checker::prelude::*;
use pavane::prelude::*;
use replicated_log::{bootstrap_log, configure_log};

/// The event of a start of the sequencer.
#[pavane::data]
pub struct SequencerStarted;

choreography! {
    protocol AbsenceDriver;
    use protocol crate::SourceAbsence;
    use protocol replicated_log::ReplicatedLog;
    use role crate::Sequencer;
    use role super::driver::Writer;

    on start announce_start at sequencer: Sequencer {
        emit sequencer.(SequencerStarted);
    }

    /// Returns once a majority of the writer has stored cut 1.
    on request store_cut() -> () at writer: Writer {
        writer.{ self.source.request_abort(0); }
        wait writer.(self.source.applied.cut > 0);
        return writer.(());
    }

    /// Stands for a cut that trims the log, which has a slice for every source.
    on timer add_absent_slice at sequencer: Sequencer every (Duration::MAX) when (self.is_serving() && !self.absences.is_empty()) {
        sequencer.{
            let report = Report { abort_floor: 9, ..Report::default() };
            Batch::add_report(&mut self.batch, &self.ledger, context.get_single_member::<Source>(), &report);
        }
    }
}

fn create_group(name: &str, size: usize) -> Scenario {
    configure_log(
        Scenario::new(name)
            .limit_other_starts(0)
            .limit_other_timeouts(0),
    )
    .add_nodes(nodes::replica(), size)
    .add_nodes(nodes::sequencer(), 1)
    .add_nodes(nodes::client(), 1)
    .add_setup(bootstrap_log(Target::node("replica", 0)))
    .set_parameter("window_size", 1)
    .set_parameter("skips_evidence", true)
    .limit_starts("report_evidence", size - 1)
    .limit_starts("omit_absent_sources", 1)
    .limit_starts("catch_up", 0)
    .limit_starts("rejoin", 0)
    .set_engine(Engine::Decoupled)
    .expect_event("the writer is omitted", |_: &SourcesOmitted| true)
}

/// Only a majority of the writer need have the cut, and `disks` are those of one restart among its replicas.
fn create_rolled_back_cut(name: &str, size: usize, disks: &[Disk]) -> Scenario {
    create_group(name, size)
        .add_setup(Setup::exclude("take_slices"))
        .add_setup(Setup::request("replica", store_cut::Request {}))
        .limit_starts("open_session", 0)
        .allow_restarts("sequencer", 1, &[Disk::Old])
        .allow_restarts("replica", 1, disks)
        .add_monitor(
            "the replicas expose the loss of a cut that they had stored",
            |(is_stored, was_stored): &mut (bool, bool), observation: &Observation| {
                *is_stored |= observation.get_response::<store_cut::Request>().is_some();
                *was_stored |= *is_stored && observation.get_event::<SequencerStarted>().is_some();
                match observation.get_event::<SourcesOmitted>() {
                    Some(SourcesOmitted { cut_number: 0 }) if *was_stored => {
                        Err("the sequencer serves without cut 1".into())
                    }
                    _ => Ok(()),
                }
            },
        )
}

fn test_sequencer(predicate: fn(&Sequencer) -> bool) -> impl Fn(&NodeView) -> bool {
    move |node| node.get_role().is_some_and(predicate)
}

/// The writer is only cut off, and stores a cut of the lost history after its replicas have reported.
fn create_late_evidence(name: &str, size: usize) -> Scenario {
    create_group(name, size)
        .add_setup(Setup::exclude("take_slices"))
        .add_setup(Setup::request("replica", store_cut::Request {}))
        .allow_restarts("sequencer", 1, &[Disk::Old])
        .limit_starts("add_absent_slice", 1)
        .add_global_invariant(
            "no session continues a lost cut",
            |node| match node.get_role::<Sequencer>() {
                Some(sequencer) => Some((
                    false,
                    sequencer.ledger.cut_number
                        == sequencer
                            .ledger
                            .sources
                            .count_values(|record| record.abort_floor == 9)
                            as u64,
                )),
                None => (node.get_role::<Source>())
                    .filter(|source| source.session.number == 2 && source.applied.abort_floor == 1)
                    .map(|_| (true, true)),
            },
            |views: &[(bool, bool)]| {
                !views.contains(&(false, true)) || !views.contains(&(true, true))
            },
        )
        .add_pair_invariant(
            "a sequencer that is known to be behind serves nobody",
            |node| match node.get_role::<Sequencer>() {
                Some(sequencer) => sequencer.is_serving().then_some(true),
                None => super::has_mismatch(node, "the sequencer is behind").then_some(false),
            },
            |left: &bool, right| left == right,
        )
        .expect_node(
            "the sequencer stops",
            test_sequencer(|sequencer| sequencer.has_recovered() && !sequencer.is_serving()),
        )
}

/// All of the writer's replicas restart, and its group recovers after the sequencer.
fn create_power_loss() -> Scenario {
    create_group("absent-writer-after-power-loss", 2)
        .add_setup(Setup::request("client", append::Request {}))
        .allow_restarts("sequencer", 1, &[Disk::Intact])
        .allow_restarts_per_node("replica", 1, &[Disk::Intact])
        .limit_starts("recover", 1)
        .limit_starts("add_absent_slice", 1)
        .add_node_invariant("intact disks are never refused", |node| {
            !super::has_mismatch(node, "")
        })
        .add_node_invariant("a writer with a session is not absent", |node| {
            node.get_role::<Sequencer>().is_none_or(|sequencer| {
                let is_current =
                    |source, _: &_| sequencer.is_current(source, sequencer.get_session_id(source));
                sequencer.absences.select_members(is_current).is_empty()
            })
        })
        .expect_node(
            "the writer takes a cut from the time of its absence",
            |node| {
                node.get_role::<Source>()
                    .is_some_and(|source| source.applied.abort_floor == 9)
            },
        )
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_rolled_back_cut("absent-writer-3", 3, &[Disk::Intact, Disk::Empty]),
        create_rolled_back_cut("absent-writer-5", 5, &[Disk::Old]).set_suite(Suite::Extended),
        create_late_evidence("absent-writer-returns", 2),
        create_late_evidence("absent-writer-with-catch-up", 2)
            .limit_starts("catch_up", 1)
            .set_suite(Suite::Nightly),
        create_late_evidence("absent-writer-of-three-returns", 3).set_suite(Suite::Nightly),
        create_power_loss(),
        create_late_evidence("absent-writer-with-timeout", 2)
            .limit_starts("report_evidence", 2)
            .limit_timeouts(1)
            .set_suite(Suite::Nightly),
    ]
}
