//! What is observed of an execution.

/// One evaluation of an [`Expression::Logged`](crate::program::Expression::Logged).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    /// The tag of the expression.
    pub tag: u32,
    /// Its value.
    pub value: u32,
}

/// The entries of one frame: one member of one name, in one call or `par` block.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct History {
    /// The node of the frame.
    pub node: u32,
    /// The entries, in order. There is at least one.
    pub entries: Vec<Entry>,
}

/// The histories of all frames, sorted. It omits how the frames interleave.
pub type Behaviour = Vec<History>;

/// An execution of the projected program.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Execution {
    /// The histories, each with the indices of its entries in the log of its node.
    pub histories: Vec<(History, Vec<usize>)>,
    /// The response, if the client received one.
    pub response: Option<u32>,
}

impl Execution {
    /// Returns the sorted histories.
    pub fn to_behaviour(&self) -> Behaviour {
        let mut histories = Vec::from_iter(self.histories.iter().map(|pair| pair.0.clone()));
        histories.sort();
        histories
    }
}
