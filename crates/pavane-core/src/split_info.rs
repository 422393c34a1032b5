//! The graph of calls in which rustc searches for an atomic step that a caller's `within` or `scope` could split.
//!
//! A macro sees one `choreography!`. Constants that included those of their callees would be cyclic if two
//! choreographies call each other, so the graph consists of statics.

/// The greatest number of pairs of a part and a flag that one search visits.
const MAX_VISIT_COUNT: usize = 4096;

/// One participant of a `procedure`. The compiler defines the flags, each of which describes a kind of caller.
#[doc(hidden)]
pub struct SplitInfo {
    /// A hash of the qualified name of the procedure and the index of the participant.
    pub id: u64,
    /// The callers for which the procedure's own statements split a step.
    pub flags: u16,
    /// The flag of a caller, a callee, and the flag that this procedure then has as its caller.
    pub calls: &'static [(u16, &'static SplitInfo, u16)],
}

impl SplitInfo {
    /// Returns whether the part or one of its callees, at any depth, splits a step of a caller with `flag`.
    pub const fn has_split(&'static self, flag: u16) -> bool {
        let mut queue = [(self, flag); MAX_VISIT_COUNT];
        let (mut index, mut count) = (0, 1);
        while index < count {
            let (info, flag) = queue[index];
            if info.flags & flag != 0 {
                return true;
            }
            let mut calls = info.calls;
            while let [(caller_flag, callee, callee_flag), rest @ ..] = calls {
                if *caller_flag == flag && !contains(queue.split_at(count).0, callee, *callee_flag)
                {
                    assert!(
                        count < MAX_VISIT_COUNT,
                        "this call inside a `within` or `scope` reaches too many procedures"
                    );
                    queue[count] = (callee, *callee_flag);
                    count += 1;
                }
                calls = rest;
            }
            index += 1;
        }
        false
    }
}

const fn contains(mut visits: &[(&SplitInfo, u16)], info: &SplitInfo, flag: u16) -> bool {
    while let [(visited_info, visited_flag), rest @ ..] = visits {
        if visited_info.id == info.id && *visited_flag == flag {
            return true;
        }
        visits = rest;
    }
    false
}
