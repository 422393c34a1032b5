//! Local code that reads what the runtime observes, or reports to the runtime.

use crate::peer::*;

/// The name of the gauge that counts the records.
pub const RECORD_GAUGE: &str = "records";

impl pavane::Gauges for Peer {
    fn list_gauges(&self) -> Vec<pavane::Gauge> {
        vec![(RECORD_GAUGE, self.records.len() as u64)]
    }
}

impl Peer {
    /// Records the hint at `index`. The checker has three samples of a duration or a pressure, so
    /// only its comparison with a threshold is recorded.
    pub fn record_hint(&mut self, context: &mut Context, tag: u32, index: u32) {
        let (member, payloads) = (context.get_member(), &self.storage.payloads);
        let value: u32 = match index {
            0 | 1 => context.get_rank().map_or(0, |rank| rank + 1),
            2 => context.is_stopping().into(),
            3 => {
                let is_disconnected = |other| context.is_disconnected(other);
                context.list_group().select_members(is_disconnected).len() as u32
            }
            4 => context.is_batch_due(member).is_ready().into(),
            5 => {
                let payload = payloads.poll_payload(payloads.get_range().start, context);
                payload.is_ready().into()
            }
            6 => (context.draw_duration(DELAY, DELAY * 3) > DELAY * 2).into(),
            7 => context.get_recent_sync_delay(DELAY).is_zero().into(),
            8 => (context.get_idle_time() > DELAY / 50).into(),
            9 => context.get_batch_interval().is_zero().into(),
            10 => (context.align_interval(DELAY) > DELAY / 2).into(),
            11 => (context.get_machine_pressure().steal_permille > 500).into(),
            _ => panic!("there is no hint at index {index}"),
        };
        self.log(context, tag, &[&value], 1);
    }

    /// Records whether the supplied entries change a field. Their number would depend on batching.
    pub fn record_archived_changes(&mut self, context: &mut Context, tag: u32) {
        let (_, changes) = context.take_entry_changes("Storage.sum");
        self.log(context, tag, &[&u32::from(changes.is_empty())], 1);
    }

    /// Records the id of this member, which refutes symmetry.
    pub fn record_member_id(&mut self, context: &mut Context, tag: u32) {
        let member = context.get_member();
        let index = member.get_group_index().or(member.get_node_index());
        self.log(context, tag, &[&(index.unwrap_or(0) as u32)], 1);
    }

    /// Records `tag`, reports a problem and interrupts the node's requests.
    pub fn report_problem(&mut self, context: &mut Context, tag: u32) {
        self.log(context, tag, &[], 1);
        let text = context.format_member(context.get_member());
        context.set_problem(Some(text.clone()));
        context.log_notice(text);
        context.interrupt_requests("the program reported a problem");
    }
}
