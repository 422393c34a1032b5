//! What frames do, for the checker's comparison with the global program.

use crate::{Context, FrameId, Member, Name, PartId, PartInfo, Wake};

/// One thing that a frame did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Activity {
    /// The frame.
    pub name: Name,
    /// Its part.
    pub part: PartId,
    /// What it did.
    pub kind: ActivityKind,
}

/// The kind of an [`Activity`]. A message is given by a hash of its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivityKind {
    /// It began the action of the global program at this site.
    Action(u32),
    /// It bound or called this frame.
    Child(Name),
    /// It sent this message.
    Send(u64),
    /// It consumed this message, which is not a label or a gather reply.
    Receive(u64),
    /// It consumed this gather reply.
    Reply(u64),
    /// One of its timeouts expired, or its `sleep` ended.
    Timeout,
    /// It was abandoned, collected or cancelled, or a frame that it called was.
    Abandonment,
}

pub(crate) fn hash_address(sender: Member, to: Name, point: u16, iteration: &[u64]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&crate::encode(&(sender, to, point, iteration)))
}

impl Context<'_> {
    /// Records an activity of the running frame, if [`Node::set_tracing`](crate::Node::set_tracing) is on.
    #[inline]
    pub(crate) fn trace_activity(&mut self, create_kind: impl FnOnce(Member) -> ActivityKind) {
        if self.environment.is_tracing {
            let name = self.get_name();
            let activity = Activity {
                name,
                part: self.part.id,
                kind: create_kind(name.member),
            };
            self.environment.observations.activities.push(activity);
        }
    }

    #[inline]
    pub(crate) fn trace_child(&mut self, frame: FrameId) {
        self.trace_activity(|member| ActivityKind::Child(Name { member, frame }));
    }

    #[inline]
    pub(crate) fn trace_wake(&mut self, wake: Wake) {
        if self.environment.is_tracing {
            self.record_wake(wake);
        }
    }

    #[cold]
    fn record_wake(&mut self, wake: Wake) {
        match wake {
            Wake::Timeout(_) => self.trace_activity(|_| ActivityKind::Timeout),
            Wake::Abandon => self.trace_activity(|_| ActivityKind::Abandonment),
            _ => {}
        }
        let PartInfo { points, .. } = self.part;
        if let Wake::Message {
            point,
            sender,
            iteration,
            ..
        } = wake
            && let info = &points[usize::from(point)]
            && !info.is_label
        {
            let hash = hash_address(sender, self.get_name(), point, iteration);
            self.trace_activity(|_| {
                if info.is_gather {
                    ActivityKind::Reply(hash)
                } else {
                    ActivityKind::Receive(hash)
                }
            });
        }
    }
}
