//! The procedures and local code that all [extended](crate::extension) programs share.

use crate::peer::*;

const FLAG: Signal = Signal::new("flag");

// The tags of a generated program are above 10.
const REPORT_TAG: u32 = 1;
const RECOVERY_TAG: u32 = 2;

choreography! {
    protocol Services;

    use role crate::peer::Peer;

    /// Records what a client got for its previous request, so that the state includes it.
    on request report(response: Option<u32>) at peer: Peer {
        peer.{ self.log(context, REPORT_TAG, &[&response.map_or(0, |value| value + 1)], 1); }
    }

    on start recover at peer: Peer {
        peer.{
            if !self.flags.is_empty() {
                self.log(context, RECOVERY_TAG, &[], 1);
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

    /// The target of calls with a key.
    durable procedure compute(tag: u32) -> u32 at peer: Peer {
        yield peer;
        return peer.(self.log(context, tag, &[], 1));
    }
}

impl Peer {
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
