//! Runs the interpreter once for each sequence of its choices.

use crate::behaviour::{Behaviour, Execution};
use crate::interpreter::{Interpreter, Stop};
use crate::program::Program;
use std::collections::BTreeSet;

/// The greatest number of runs in the search for one execution.
const RUN_LIMIT: usize = 20_000;

/// The search has no result, because it needed too many runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SearchLimit;

/// How far the names of an execution must have run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Completion {
    /// To the end, except inside an interrupted block.
    Whole,
    /// Each name may have stopped anywhere: after a crash, a loss or an abandonment.
    Prefix,
}

/// The behaviours of a program without faults.
#[derive(Clone, Debug, Default)]
pub struct Behaviours {
    /// Those in which every name runs to its end, and no block is interrupted.
    pub complete: BTreeSet<Behaviour>,
    /// Whether a name can wait for a message that the program itself withholds or discards.
    pub can_block: bool,
}

/// A depth-first enumeration of sequences of choices.
#[derive(Default)]
pub(crate) struct Choices {
    /// The selected option and the number of options of each choice of the current run.
    stack: Vec<(usize, usize)>,
    used_count: usize,
}

impl Choices {
    /// Returns an index below `option_count`.
    pub fn choose_option(&mut self, option_count: usize) -> Result<usize, Stop> {
        if option_count == 0 {
            return Err(Stop::Mismatch);
        }
        if self.used_count == self.stack.len() {
            self.stack.push((0, option_count));
        }
        self.used_count += 1;
        Ok(self.stack[self.used_count - 1].0)
    }

    /// Returns `false`, and in a later run `true` if `is_possible`.
    pub fn choose_flag(&mut self, is_possible: bool) -> bool {
        is_possible && self.choose_option(2) == Ok(1)
    }

    /// Selects the next sequence. Returns whether there is one.
    fn advance_sequence(&mut self) -> bool {
        self.used_count = 0;
        while let Some((option, option_count)) = self.stack.pop() {
            if option + 1 < option_count {
                self.stack.push((option + 1, option_count));
                return true;
            }
        }
        false
    }
}

/// Returns whether `run` returns true for some sequence of choices.
pub(crate) fn search_runs(
    run_limit: usize,
    mut run: impl FnMut(&mut Choices) -> bool,
) -> Result<bool, SearchLimit> {
    let mut choices = Choices::default();
    for _ in 0..run_limit {
        if run(&mut choices) {
            return Ok(true);
        }
        if !choices.advance_sequence() {
            return Ok(false);
        }
    }
    Err(SearchLimit)
}

/// Lists the behaviours that a projection of `program` must be able to show, if it has at most
/// `run_limit` paths.
pub fn list_behaviours(program: &Program, run_limit: usize) -> Result<Behaviours, SearchLimit> {
    let mut behaviours = Behaviours::default();
    search_runs(run_limit, |choices| {
        let mut interpreter = Interpreter::new(program, choices, None);
        if interpreter.run_program() {
            behaviours.complete.extend(interpreter.into_behaviour());
        } else {
            behaviours.can_block = true;
        }
        false
    })?;
    Ok(behaviours)
}

/// Returns whether `program` allows `execution`.
pub fn allows_execution(
    program: &Program,
    execution: &Execution,
    completion: Completion,
) -> Result<bool, SearchLimit> {
    search_runs(RUN_LIMIT, |choices| {
        Interpreter::new(program, choices, Some((execution, completion))).run_program()
    })
}
