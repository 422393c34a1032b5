//! The smallest users of the sequencer: logs that only count their entries, and their clients.

use crate::{HistoryResponse, HistoryStatus, Progress, SessionId, Source};
use pavane::prelude::*;

choreography! {
    protocol SequencerDriver;
    use protocol crate::Sequencing;
    use role crate::Sequencer;

    role Writer[] {
        include source: crate::Source,
        durable count: Cell<u64>,
    }

    role Client[] {
        include subscriber: crate::Subscriber,
        watermark: pavane::Watermark,
        /// The last status of `watermark`, and whether the history had become shorter.
        verification: Option<(HistoryStatus, bool)>,
    }

    node writer { Writer }
    node client { Client }
    node sequencer { Sequencer }

    on start restore at writer: Writer {
        writer.{ self.source.set_progress(get_progress(*self.count)); }
    }

    on condition take_slices at writer: Writer when (!self.source.inbox.is_empty()) {
        writer.{ while self.source.take_slice(|_| false).is_some() {} }
    }

    /// Stands for `pavane cluster accept-loss` before the start of the sequencer.
    on timer accept_loss at sequencer: Sequencer every (Duration::MAX) when (!self.is_serving()) {
        sequencer.{ (self.accepts_loss, self.operator_time_ms, self.restore_time_ms) = (true, 1, 1); }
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

    /// Appends one entry to any log, and returns its position.
    on request append() -> u64 at client: Client {
        let writer: Writer = client.(context.choose_member(&context.list_members::<Writer>()));
        client.(()) -> writer._: () when (self.source.is_serving());
        writer.{
            *self.count += 1;
            self.source.set_progress(get_progress(*self.count));
        }
        writer.((self.source.get_session_id(), *self.count - 1)) -> client.entry: (SessionId, u64)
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
