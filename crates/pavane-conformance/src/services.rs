//! The procedures and local code that all [extended](crate::extension) programs share.

use crate::peer::*;

const FLAG: Signal = Signal::new("flag");

// The tags of a generated program are above 10.
const REPORT_TAG: u32 = 1;
const RECOVERY_TAG: u32 = 2;
const ALARM_TAG: u32 = 3;
const RESPONSE_TAG: u32 = 4;

choreography! {
    /// The procedures that every extended program uses.
    protocol Services;

    use role crate::peer::Peer;

    /// Records what a client got for its previous request, so that the state includes it.
    on request report(#[serde(default)] response: Option<u32>) at peer: Peer {
        peer.{ self.log(context, REPORT_TAG, &[&response.map_or(0, |value| value + 1)], 1); }
    }

    on start recover at peer: Peer {
        peer.{
            let has_lost_disk = context.get_recovery().has_lost_disk;
            if has_lost_disk || !self.flags.is_empty() {
                self.log(context, RECOVERY_TAG, &[&u32::from(has_lost_disk)], 1);
            }
        }
    }

    on timer expire(flag: u32) at peer: Peer from self.flag_timers {
        peer.{ self.set_flag(context, flag); }
    }

    on condition drain at peer: Peer when (!self.pending_flags.is_empty()) {
        peer.{
            let flag = self.pending_flags.remove(0);
            self.set_flag(context, flag);
        }
    }

    on timer ring at peer: Peer from self.alarm when (self.pending_flags.is_empty()) limit (2) {
        peer.{ self.log(context, ALARM_TAG, &[], 1); }
    }

    /// Ends a deferred request. The responder of an even result first travels to a peer and back.
    on condition answer at peer: Peer
        when (!self.responders.is_empty()) limit (2) interval (context.get_batch_interval())
    {
        let entry: (Responder<u32>, u32) = peer.(self.responders.remove(0));
        let half: Result<u32, ()> = call halve(entry.1) at peer;
        if peer.(half.is_err()) {
            peer.{ self.use_responder(context, entry); }
            return;
        }
        let relay: Peer = peer.(get_peer(1, context));
        peer.(entry) -> relay.held: (Responder<u32>, u32);
        relay.(held) -> peer.returned: (Responder<u32>, u32);
        peer.{ self.use_responder(context, returned); }
    }

    procedure halve(number: u32) -> Result<u32, ()> at peer: Peer {
        let half: u32 = peer.(number.is_multiple_of(2).then_some(number / 2).ok_or(()))?;
        return peer.(Ok(half));
    }

    /// The target of calls with a key.
    #[key(u32)]
    durable procedure compute(tag: u32) -> u32 at peer: Peer {
        yield peer;
        return peer.(self.log(context, tag, &[], 1));
    }
}

impl Peer {
    fn use_responder(&mut self, context: &mut Context, (responder, result): (Responder<u32>, u32)) {
        match self.log(context, RESPONSE_TAG, &[&result], 2) % 4 {
            0 => responder.respond(&result, context),
            1 => responder.refuse(Refusal::new(RefusalKind::Unknown, "refused"), context),
            2 => responder.respond_with_view(&result.to_le_bytes(), context),
            _ => {}
        }
    }

    /// Sets `flag`, and records that.
    pub fn set_flag(&mut self, context: &mut Context, flag: u32) {
        self.log(context, flag, &[], 1);
        self.flags.insert(flag, ());
        context.notify(FLAG.with(&flag));
    }

    /// Returns whether `flag` is set.
    pub fn has_flag(&self, flag: u32) -> bool {
        self.flags.contains_key(&flag)
    }

    /// Like [`Self::has_flag`], as a condition that is evaluated only after a notification.
    pub fn get_flag_condition(&self, flag: u32) -> Condition {
        FLAG.with(&flag).until(self.has_flag(flag))
    }

    /// Records `tag` and a stored payload, and applies the storage operations at `indices`.
    pub fn change_storage(&mut self, context: &mut Context, tag: u32, indices: &[u32]) {
        let payload = self.storage.read_first_payload(context);
        let value = self.log(context, tag, &[&payload], 1);
        for (&index, offset) in indices.iter().zip(0..) {
            self.storage.apply_operation(index, value + offset);
        }
    }
}
