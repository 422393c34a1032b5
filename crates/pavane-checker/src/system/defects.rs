//! Unsound variants of the machine's reductions, which the differential tests must detect.

/// A planted mistake.
#[cfg(test)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Defect {
    /// Replies are counted although code reads their senders.
    IgnoredSenderReads,
    /// Replies are counted although a frame keeps them with their senders.
    IgnoredStoredSenders,
    /// The end of a frame is inert although it frees a slot in a `limit`.
    IgnoredLimits,
    /// The end of a frame is inert although it releases a permit.
    IgnoredPermits,
    /// The end of a frame is inert although it releases a key.
    IgnoredKeys,
    /// The end of an instance of a timer is inert.
    IgnoredTimers,
    /// A restart is inert although code reads the nonce.
    InertNonces,
    /// A restart keeps a nonce that code has read.
    IgnoredNonceReads,
    /// A restart keeps the nonce, and so the messages of the node to itself.
    IgnoredLocalMessages,
    /// A request gets the id of an instance that has ended.
    ReusedRequestIds,
    /// The memo of a step ignores what it can read of the replicated role.
    IgnoredPortView,
    /// The memo of a restart ignores the disk.
    IgnoredDisk,
}

/// Whether the scenario of the machine plants the named [`Defect`]. Constant outside tests.
macro_rules! has_defect {
    ($machine:expr, $defect:ident) => {{
        #[cfg(test)]
        let is_planted = $machine.scenario.defect == Some($crate::system::Defect::$defect);
        #[cfg(not(test))]
        let is_planted = false;
        is_planted
    }};
}
pub(super) use has_defect;
