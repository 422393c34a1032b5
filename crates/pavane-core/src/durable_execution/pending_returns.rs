//! The result of a keyed instance that has ended while one of its callers was suspended.
//!
//! That caller stores the result, and is ready to continue with it once its suspension ends.

use crate::codec::create_error;
use crate::executor::{RoleExecutor, StepContext};
use crate::frames::entry::Entry;
use crate::schema::suggest_legacy_id;
use crate::{PartId, PartInfo, Wake};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingReturn {
    callee: PartId,
    /// The hash of the type of `result`. No part id includes it.
    result_schema: u64,
    /// `None` if the keyed instance was abandoned.
    result: Option<Vec<u8>>,
}

impl Entry {
    #[inline]
    pub fn get_pending_return(&self) -> Option<&PendingReturn> {
        self.extras.as_ref()?.pending_return.as_deref()
    }
}

impl RoleExecutor {
    /// Stores the `result` of `callee` with its suspended caller at `slot`.
    #[cold]
    pub(crate) fn store_pending_return(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        callee: &PartInfo,
        result: Option<&[u8]>,
    ) {
        self.frames.slots[slot].get_extras().pending_return = Some(Box::new(PendingReturn {
            callee: callee.id,
            result_schema: callee.procedure.result_schema.get(),
            result: result.map(<[u8]>::to_vec),
        }));
        self.watch_condition(step_context, slot);
        self.store_frame(step_context, slot);
    }

    /// Resumes the frame at `slot` with `pending`. The scopes of its callers have been tested.
    #[cold]
    pub(crate) fn deliver_pending_return(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        pending: &PendingReturn,
    ) -> io::Result<()> {
        let wake = (pending.result.as_deref()).map_or(Wake::Abandon, |payload| Wake::Returned {
            branch: 0,
            payload,
        });
        let wake = self.cancel_interrupted_children(step_context, slot, wake);
        self.run_frame(step_context, slot, wake)
    }

    /// Fails if this build would decode `pending`, which a frame of `procedure` has stored, as another type.
    pub(crate) fn verify_pending_return(
        &self,
        procedure: &str,
        pending: &PendingReturn,
    ) -> io::Result<()> {
        let mut parts = self.get_program().list_all_parts();
        let mut suggestion = String::new();
        if let Some(part) = parts.find(|part| part.id.has_same_procedure(pending.callee)) {
            let (callee, stored) = (part.procedure, pending.result_schema);
            let current = callee.result_schema.get();
            if callee.schema.is_same_hash(stored, current) {
                return Ok(());
            }
            suggestion = suggest_legacy_id(stored, current, callee.name);
        }
        Err(create_error(format!(
            "cannot resume a stored instance of procedure `{procedure}`: the result type of its finished keyed call has changed; start the previous build, and end the suspension with `pavane cluster resolve`{suggestion}"
        )))
    }
}
