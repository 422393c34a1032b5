//! Conformance of any protocol's executions, with its local Rust uninterpreted.
//!
//! The histories of an instance's frames must be the restrictions of one path through the global
//! program, and each receive must have consumed the message of its own send on that path.

mod walk;

use crate::search::{Choices, SearchLimit, search_runs};
use serde::Deserialize;

/// The greatest number of paths that are tried for one instance.
const RUN_LIMIT: usize = 5_000;

/// The control flow of a procedure before projection.
#[derive(Clone, Debug, Deserialize)]
pub struct Outline {
    /// The names. Those of the header come first.
    pub names: Vec<NameOutline>,
    /// The statements.
    pub body: Vec<Statement>,
    /// The timeouts that fire before their name has learnt the arm.
    pub early_timeouts: Vec<EarlyTimeout>,
}

/// The entries that record the expiry of a timeout, which has no effect but to run its block. A name
/// that has not learnt the arm records them also if its path has another timeout, or none.
#[derive(Clone, Debug, Deserialize)]
pub struct EarlyTimeout {
    /// The sites of the entries.
    pub sites: Vec<usize>,
    /// The sites that take their place on each other path.
    pub equivalents: Vec<Vec<usize>>,
}

/// One name of an [`Outline`].
#[derive(Clone, Debug, Deserialize)]
pub struct NameOutline {
    /// Whether the name is a group.
    pub is_group: bool,
}

/// Something that one name does. Actions with the same text are interchangeable.
#[derive(Clone, Debug, Deserialize)]
pub struct Action {
    /// An index into [`Outline::names`].
    pub name: usize,
    /// The index of the statement or arm in [`Procedure::site_texts`].
    pub site: usize,
}

/// A statement of an [`Outline`].
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Statement {
    /// An action that concerns no other name.
    Local(Action),
    /// `action` binds `name`.
    Bind { action: Action, name: usize },
    /// `action` sends `message`.
    Send { action: Action, message: usize },
    /// `name` receives `message`.
    Receive { name: usize, message: usize },
    /// `action` gathers the replies `message`.
    Gather { action: Action, message: usize },
    /// A name performs the action of one arm, and its statements follow.
    Choice(Vec<(Action, Vec<Statement>)>),
    /// The name of `interruption` can leave `body` at any point: by that action and `handler`, or,
    /// with `has_cleanup`, by the cleanup alone if it is abandoned or leaves an outer block.
    Region {
        body: Vec<Statement>,
        interruption: Action,
        handler: Vec<Statement>,
        has_cleanup: bool,
    },
    /// Repeats `body`.
    Loop { label: usize, body: Vec<Statement> },
    /// Each member of `owner` runs `body` for itself.
    PerMember { owner: usize, body: Vec<Statement> },
    /// Each participant of a call, in the order of the callee's header.
    Call(Vec<Action>),
    /// Each of `actions` starts one frame for each of its listed `blocks`.
    Par {
        actions: Vec<(Action, Vec<usize>)>,
        blocks: Vec<(usize, Vec<Statement>)>,
    },
    /// Leaves the loop with this label.
    Break(usize),
    /// Starts the next iteration of the loop with this label.
    Continue(usize),
    /// Ends the procedure.
    Return,
}

/// A procedure of the traced system.
#[derive(Clone, Debug)]
pub struct Procedure {
    /// The global program.
    pub outline: Outline,
    /// What identifies each site. Merged statements have equal texts.
    pub site_texts: Vec<&'static str>,
}

/// One action of a frame. Messages are given by a hash of their address.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    /// The site of the action.
    pub site: usize,
    /// The messages other than gather replies that the frame consumed since its previous action.
    pub consumed: Vec<u64>,
    /// The gather replies that it consumed since its previous action.
    pub replies: Vec<u64>,
    /// The messages that it sent before its next action.
    pub sent: Vec<u64>,
    /// The frames that the action bound or called, as indices of histories.
    pub children: Vec<usize>,
}

/// The actions of one frame, which may be none.
#[derive(Clone, Debug, Default)]
pub struct History<'a> {
    /// The procedure of the frame, if it has acted.
    pub procedure: Option<&'a Procedure>,
    /// The actions, in order.
    pub entries: Vec<Entry>,
}

/// Lists the frames of the instance whose first frame is `root`.
pub fn list_frames(histories: &[History], root: usize) -> Vec<usize> {
    let (mut frames, mut pending) = (Vec::new(), vec![root]);
    while let Some(frame) = pending.pop() {
        if !frames.contains(&frame) {
            frames.push(frame);
            pending.extend(
                histories[frame]
                    .entries
                    .iter()
                    .flat_map(|entry| &entry.children),
            );
        }
    }
    frames
}

/// Returns `history` with the entries of each early timeout replaced as `choices` selects.
fn replace_early_timeouts<'a>(history: &History<'a>, choices: &mut Choices) -> History<'a> {
    let procedure = history.procedure;
    let timeouts = procedure.map_or(&[][..], |procedure| &procedure.outline.early_timeouts);
    let (mut entries, mut rest) = (Vec::new(), &history.entries[..]);
    // The messages that the frame consumed before the entries that were replaced by none.
    let mut inputs = Entry::default();
    while let Some(first) = rest.first() {
        inputs.consumed.extend(&first.consumed);
        inputs.replies.extend(&first.replies);
        let replacement = timeouts
            .iter()
            .filter(|timeout| {
                let sites = rest
                    .iter()
                    .take(timeout.sites.len())
                    .map(|entry| &entry.site);
                sites.eq(&timeout.sites)
            })
            .flat_map(|timeout| {
                timeout
                    .equivalents
                    .iter()
                    .map(|sites| (timeout.sites.len(), sites))
            })
            .find(|_| choices.choose_flag(true));
        let Some((entry_count, sites)) = replacement else {
            let Entry {
                consumed, replies, ..
            } = std::mem::take(&mut inputs);
            entries.push(Entry {
                consumed,
                replies,
                ..first.clone()
            });
            rest = &rest[1..];
            continue;
        };
        entries.extend(sites.iter().map(|&site| Entry {
            site,
            ..std::mem::take(&mut inputs)
        }));
        rest = &rest[entry_count..];
    }
    History { procedure, entries }
}

/// Returns whether the global program allows the instance whose first frame is `root`.
pub fn allows_instance(histories: &[History], root: usize) -> Result<bool, SearchLimit> {
    let frames = list_frames(histories, root);
    let mut replaced = vec![History::default(); histories.len()];
    search_runs(RUN_LIMIT, |choices| {
        let mut entry_count = 0;
        for &frame in &frames {
            replaced[frame] = replace_early_timeouts(&histories[frame], choices);
            entry_count += replaced[frame].entries.len();
        }
        walk::walk_instance(&replaced, root, entry_count, choices)
    })
}
