//! Bounds the work on one procedure, which can be a product of its names, statements, variables and
//! nesting. A step is the visit of one node of the graph for one name.

/// The steps that one procedure may take. See `journal/knowledge-of-choice.md`.
pub const MAX_PROJECTION_STEP_COUNT: usize = 3_000_000;

/// The steps that a vertex of a state machine, or an added message, counts for.
pub(super) const VERTEX_STEP_COUNT: usize = 16;
/// The steps that one value of a state counts for.
pub(super) const STORED_VALUE_STEP_COUNT: usize = 4;

/// The steps that a procedure has taken.
#[derive(Default)]
pub(super) struct Budget {
    step_count: usize,
}

impl Budget {
    /// Counts `step_count` more steps. Returns `None` once the limit is exceeded.
    pub fn charge_steps(&mut self, step_count: usize) -> Option<()> {
        self.step_count = self.step_count.saturating_add(step_count);
        (!self.is_exhausted()).then_some(())
    }

    pub fn is_exhausted(&self) -> bool {
        self.step_count > MAX_PROJECTION_STEP_COUNT
    }
}
