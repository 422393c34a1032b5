//! The parameters of the node itself, which are overridden like those of a role named `Node`.

use crate::{Mode, ParameterInfo, Parameters};
use std::time::Duration;

/// The default of `Node.mailbox_limit`, the lowest limit on a number of messages or frames.
pub const DEFAULT_MAILBOX_LIMIT: usize = 1 << 10;

/// The longest time for which a message to a group waits for a leader.
pub const LEADER_HOLD_TIMEOUT: Duration = Duration::from_secs(5);

/// The settings by which a production node reclaims volatile frames and messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReclamationSettings {
    /// `Node.abandon_timeout`.
    pub abandon_timeout: Duration,
    /// A frame sends or passes on a keepalive only if its previous one, or its first step, is older than this.
    pub keepalive_interval: Duration,
    /// `Node.mailbox_limit`, which also bounds the later calls of one instance whose messages are kept.
    pub mailbox_limit: usize,
}

impl Settings {
    #[inline]
    pub fn get_keepalive_interval(&self) -> Duration {
        self.abandon_timeout / 8
    }
}

macro_rules! define_settings {
    ($($(#[$documentation:meta])* $name:ident: $type:ty = $production:expr, $checked:expr;)*) => {
        #[derive(Clone, Copy, Debug)]
        pub(crate) struct Settings {
            $($(#[$documentation])* pub $name: $type,)*
        }

        impl Settings {
            pub const ROLE_NAME: &str = "Node";
            pub const PARAMETERS: &[ParameterInfo] = &[$(ParameterInfo::of::<$type>(stringify!($name))),*];

            pub fn new(parameters: &Parameters, mode: Mode) -> Self {
                Self {$(
                    $name: parameters.get_or(
                        Self::ROLE_NAME,
                        stringify!($name),
                        if mode == Mode::Production { $production } else { $checked },
                    ),
                )*}
            }
        }
    };
}

// Each line gives the default in production, then in the checker.
define_settings! {
    /// The time after which a volatile frame stops waiting for a message, and after which the
    /// collector tests whether one can still reach a durable frame.
    abandon_timeout: Duration = Duration::from_secs(30), Duration::ZERO;
    /// The time between retransmissions of unacknowledged durable messages.
    retransmit_interval: Duration = Duration::from_millis(200), Duration::ZERO;
    /// The least number of logged bytes between two checkpoint passes, or in one cycle of phased ones.
    /// `u64::MAX` disables them.
    checkpoint_bytes: u64 = 8 << 20, u64::MAX;
    /// The bytes of changes in one cycle of phased passes, as a multiple of the size of the phased fields.
    checkpoint_growth: u64 = 2, 2;
    /// The least size of a checkpoint chunk.
    checkpoint_chunk_bytes: usize = 16 << 10, 16 << 10;
    /// The number of checkpoint bytes that accompany each byte of changes during a pass.
    checkpoint_ratio: usize = 2, 0;
    /// The payload bytes that a role accepts ahead of its storage before it sheds new instances.
    backlog_bytes: usize = 16 << 20, usize::MAX;
    /// The number of frames, or of unacknowledged messages, in one role at which it sheds new instances.
    frame_limit: usize = 1 << 20, 1 << 20;
    /// The number of buffered messages of a durable frame above which their senders pause.
    mailbox_limit: usize = DEFAULT_MAILBOX_LIMIT, DEFAULT_MAILBOX_LIMIT;
    /// The bytes of the buffered messages of a volatile frame at which it drops further ones.
    volatile_mailbox_bytes: usize = 1 << 30, 1 << 30;
    /// The number of unacknowledged messages of a durable frame at which it pauses.
    unacknowledged_limit: usize = 1 << 14, 1 << 14;
    /// The memory for durable messages to the members of a group after one member has acknowledged its copy.
    /// Within it they count toward neither `unacknowledged_limit` nor `frame_limit`.
    straggler_bytes: usize = 1 << 30, 1 << 30;
    /// Whether `Context::get_shortage` and `Context::is_congested` report anything. In a scenario, each call then has several results.
    reports_shortages: bool = true, false;
    /// Whether stored fields and roles that this build lacks are discarded instead of refused.
    drop_unknown_fields: bool = false, false;
}
