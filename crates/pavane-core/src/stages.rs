//! The stages of a request, which the runtime times (journal/stage-timings.md).
//!
//! A step only names a stage, and no step can observe that. So the stages are not part of the state.

use crate::Context;

/// The bit of a token that makes the node report the stages of its request.
pub const TRACED_TOKEN_BIT: u64 = 1 << 62;

impl Context<'_> {
    /// Starts the stage `name` of the running `on request` instance, for `/metrics` and the
    /// `Server-Timing` header. It ends with the next stage or the response. In any other frame it has no effect.
    #[inline]
    pub fn begin_stage(&mut self, name: &'static str) {
        self.record_stage(self.services.token, name);
    }

    #[inline]
    pub(crate) fn record_stage(&mut self, token: Option<u64>, name: &'static str) {
        if let Some(token) = token.filter(|token| token & TRACED_TOKEN_BIT != 0) {
            self.environment.stages.push((token, name));
        }
    }
}
