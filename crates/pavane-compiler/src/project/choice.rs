//! Knowledge of choice: finds the arms in which one name needs a label.
//!
//! The *options* of a node are the actions that the name could perform next from there. A choice
//! whose arms have the same options does not concern the name. Otherwise the name waits for all of
//! them at once, which is sound if each is a message that is sent only when it is really the next
//! action. An arm with any other option gets a label, which becomes its only option.

use super::graph::{Graph, NodeKind};
use super::signature::Signature;
use super::view::{END, View};
use crate::program::{ActionId, ActionKind, LoopId, MessageKind, NameId};
use rpds::RedBlackTreeSet;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

/// The options of a node, with what decides whether the name can wait for them beside others.
#[derive(Clone, Default)]
pub(super) struct Options {
    /// Each is an action of the name, an arm with a new label, the end of a loop (the name continues
    /// with the options of the next iteration), or [`END`]. The set is persistent, so that a chain
    /// of choices that each add one option takes linear time.
    pub nodes: RedBlackTreeSet<usize>,
    /// Whether each option is a message that belongs to one receive.
    are_messages: bool,
    /// The loops that the name counts, but whose index some message lacks.
    unindexed_loops: BTreeSet<LoopId>,
    /// The least number of groups that a sender is inside. A sender outside a group does not follow
    /// the choices of its members, so its message proves none of them.
    sender_depth: usize,
    /// Whether the name may have started before some option.
    is_started: bool,
    /// The signature of the timeout that all options share.
    timeout: Option<Rc<[String]>>,
}

impl Options {
    fn create_end() -> Self {
        Self {
            nodes: RedBlackTreeSet::new().insert(END),
            ..Self::default()
        }
    }

    fn add_options(&mut self, other: &Self) {
        other
            .nodes
            .iter()
            .for_each(|&node| self.nodes.insert_mut(node));
        self.are_messages &= other.are_messages;
        self.unindexed_loops.extend(&other.unindexed_loops);
        self.sender_depth = self.sender_depth.min(other.sender_depth);
        self.is_started |= other.is_started;
    }

    /// Returns whether the arrival of a message proves its option, in the iteration of `choice`.
    fn is_evidence(&self, graph: &Graph, choice: usize) -> bool {
        let mut loops = self.unindexed_loops.iter();
        self.are_messages && !loops.any(|id| graph.loops[id].is_on_cycle(choice))
    }
}

/// How a name learns that an arm was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BranchNotification {
    /// From a label that is sent for that purpose.
    Label,
    /// From the address of the next message that it receives anyway.
    Message,
    /// Its part starts inside the arm.
    Start,
}

#[derive(Default)]
pub(super) struct Inference {
    options: HashMap<usize, Rc<Options>>,
    /// The nodes after which the name needs a label that the graph does not have yet.
    pub new_labels: BTreeSet<usize>,
    /// The arms that the name learns of.
    pub informed_arms: BTreeMap<usize, BranchNotification>,
    /// The loops whose next iteration does not begin with a message that proves it.
    silent_loops: BTreeSet<LoopId>,
}

impl Inference {
    pub fn get_options(&self, node: usize) -> Rc<Options> {
        let options = self.options.get(&node).cloned();
        options.unwrap_or_else(|| Rc::new(Options::create_end()))
    }
}

/// Computes the options of every node of `view`, and the labels that they require.
pub(super) fn infer_labels(view: &View) -> Inference {
    let mut solver = Solver {
        view,
        result: Inference::default(),
    };
    // The end of a loop is visited before its start, so it is assumed not to be silent at first.
    loop {
        let silent_count = solver.result.silent_loops.len();
        for &node in view.nodes.keys().rev() {
            let options = solver.compute_options(node);
            solver.result.options.insert(node, options);
        }
        if solver.result.silent_loops.len() == silent_count {
            return solver.result;
        }
    }
}

/// Returns whether the action at `node` is a receive that can create the frame of its name.
pub(super) fn can_start_part(view: &View, node: usize) -> bool {
    let kind = view
        .get_own_action(node)
        .map(|action| &view.procedure[action].kind);
    matches!(kind, Some(ActionKind::Receive { message, timeout: None, .. })
        if view.graph.receive_nodes[message].len() == 1)
}

struct Solver<'a> {
    view: &'a View<'a>,
    result: Inference,
}

impl Solver<'_> {
    fn compute_options(&mut self, node: usize) -> Rc<Options> {
        let view = self.view;
        let kind = view.graph.nodes[node].kind;
        if view.get_own_action(node).is_some()
            || self.result.new_labels.contains(&node)
            || matches!(kind, NodeKind::LoopEnd(_))
        {
            return self.create_option(node);
        }
        let options = match view.nodes[&node].successors[..] {
            [] => self.result.get_options(END),
            [successor] => self.result.get_options(successor),
            ref arms => self.merge_arms(node, arms),
        };
        if let NodeKind::LoopStart(id) = kind
            && view.graph.is_participant(view.name, id)
            && (!options.is_evidence(view.graph, node) || options.timeout.is_some())
        {
            self.result.silent_loops.insert(id);
        }
        options
    }

    fn create_option(&self, node: usize) -> Rc<Options> {
        let (view, graph) = (self.view, self.view.graph);
        let action = graph.get_action(node).map(|action| &view.procedure[action]);
        let sender = action.and_then(|action| match action.kind {
            _ if self.result.new_labels.contains(&node) => Some(action.name),
            ActionKind::Receive { message, .. } if graph.receive_nodes[&message].len() == 1 => {
                Some(view.procedure[message].sender)
            }
            _ => None,
        });
        let is_unindexed =
            |&id: &LoopId| sender.is_some_and(|sender| !graph.can_know_iteration(sender, id));
        let get_depth = |name: &NameId| view.procedure[*name].groups.len();
        let sender_depth = match graph.nodes[node].kind {
            NodeKind::LoopEnd(id) => graph.loops[&id].participants.iter().map(get_depth).min(),
            _ => sender.as_ref().map(get_depth),
        };
        Rc::new(Options {
            sender_depth: sender_depth.unwrap_or_default(),
            nodes: RedBlackTreeSet::new().insert(node),
            are_messages: match graph.nodes[node].kind {
                NodeKind::LoopEnd(id) => !self.result.silent_loops.contains(&id),
                _ => sender.is_some(),
            },
            unindexed_loops: graph
                .list_counted_loops(node, view.name)
                .into_iter()
                .filter(is_unindexed)
                .collect(),
            is_started: view.nodes[&node].is_started,
            timeout: sender.and_then(|_| self.get_timeout(node)).map(Rc::from),
        })
    }

    fn merge_arms(&mut self, choice: usize, arms: &[usize]) -> Rc<Options> {
        loop {
            let options: Vec<_> = arms
                .iter()
                .map(|&arm| self.result.get_options(arm))
                .collect();
            let largest = options
                .iter()
                .max_by_key(|options| options.nodes.size())
                .unwrap_or(&options[0]);
            let others = Vec::from_iter(options.iter().filter(|other| !Rc::ptr_eq(other, largest)));
            if others.iter().all(|other| other.nodes == largest.nodes) {
                return largest.clone();
            }
            let mut union = Options::clone(largest);
            others.iter().for_each(|other| union.add_options(other));
            let mut has_new_label = false;
            for arm in self.list_conflicting_arms(choice, arms, &options, &union) {
                if self.result.new_labels.insert(arm) {
                    self.result.options.insert(arm, self.create_option(arm));
                    has_new_label = true;
                }
            }
            if !has_new_label {
                self.record_means(choice, arms, &options);
                return Rc::new(union);
            }
        }
    }

    /// Lists the arms whose options the name cannot wait for beside those of the other arms.
    fn list_conflicting_arms(
        &self,
        choice: usize,
        arms: &[usize],
        options: &[Rc<Options>],
        union: &Options,
    ) -> Vec<usize> {
        let view = self.view;
        let select_arms = |predicate: &dyn Fn(&Options) -> bool| {
            let selected = arms
                .iter()
                .zip(options)
                .filter(|(_, options)| predicate(options));
            Vec::from_iter(selected.map(|(&arm, _)| arm))
        };
        if !view.nodes[&choice].is_started {
            // A part that never starts needs no message, and a part starts only once.
            return select_arms(&|options| options.is_started);
        }
        // A message that a later statement also sends can overtake the one that comes first.
        let get_last = |options: &Options| {
            options
                .nodes
                .iter()
                .rev()
                .copied()
                .find(|&node| node != END)
        };
        let mut last_nodes =
            Vec::from_iter(options.iter().map(|options| get_last(options)).zip(arms));
        last_nodes.sort();
        let mut overtaking = BTreeSet::new();
        for (arm, own) in arms.iter().zip(options) {
            let last_of_others = last_nodes.iter().rev().find(|(_, other)| *other != arm);
            let reachable = view.list_reachable(
                *arm,
                last_of_others
                    .and_then(|(last, _)| *last)
                    .unwrap_or_default(),
            );
            overtaking.extend(
                reachable.filter(|node| union.nodes.contains(node) && !own.nodes.contains(node)),
            );
        }
        let can_overtake = |options: &Options| match options.nodes.size() < overtaking.len() {
            true => options.nodes.iter().any(|node| overtaking.contains(node)),
            false => overtaking.iter().any(|node| options.nodes.contains(node)),
        };
        let deciders = arms
            .iter()
            .filter(|&&arm| arm != END)
            .filter_map(|&arm| view.graph.get_action(arm));
        let decider_depths =
            deciders.map(|arm| view.procedure[view.procedure[arm].name].groups.len());
        let decider_depth = decider_depths.max().unwrap_or_default();
        let conflicting = select_arms(&|options| {
            !options.is_evidence(view.graph, choice)
                || options.sender_depth < decider_depth
                || can_overtake(options)
        });
        if conflicting.is_empty()
            && options
                .iter()
                .any(|options| options.timeout != union.timeout)
        {
            return select_arms(&|options| options.timeout.is_some());
        }
        conflicting
    }

    /// Returns a text that is equal for receives whose timeouts are interchangeable: the name does
    /// not know which of them timed out, so their arms must be the same local code.
    fn get_timeout(&self, option: usize) -> Option<Vec<String>> {
        let (view, procedure) = (self.view, self.view.procedure);
        let timeout = procedure[view.get_own_action(option)?].kind.get_timeout()?;
        let node = &view.graph.nodes[option];
        let mut signature = Signature::new(procedure);
        signature.add_code(timeout);
        let is_local = |&action: &ActionId| {
            use ActionKind::{Arm, Leave, Local, Spawn};
            matches!(
                procedure[action].kind,
                Arm { .. } | Leave(_) | Local(..) | Spawn { .. }
            )
        };
        let (mut index, arm_end) = (node.successors[0], node.successors[1]);
        while index < arm_end {
            let Some(action) = view.get_own_action(index).filter(is_local) else {
                return Some(vec![option.to_string()]);
            };
            signature.add_action(action);
            index = view.graph.nodes[index].successors[0];
        }
        signature.add_text(format!("{:?} {index}", node.innermost_loop));
        Some(signature.parts)
    }

    fn record_means(&mut self, choice: usize, arms: &[usize], options: &[Rc<Options>]) {
        let (view, procedure) = (self.view, self.view.procedure);
        let is_started = view.nodes[&choice].is_started;
        for (&arm, options) in arms.iter().zip(options) {
            let is_own_label = |&option: &usize| {
                let action = (option != END)
                    .then(|| view.get_own_action(option))
                    .flatten();
                let message =
                    action.and_then(|action| procedure[action].kind.get_received_message());
                message.is_some_and(|message| {
                    procedure[message].kind == MessageKind::Label
                        && view
                            .graph
                            .get_action(arm)
                            .is_some_and(|arm| procedure[arm].site == procedure[message].site)
                })
            };
            let means = match options.nodes.first() {
                Some(&END) | None => continue,
                Some(option) if is_own_label(option) => BranchNotification::Label,
                Some(_) if is_started => BranchNotification::Message,
                Some(_) => BranchNotification::Start,
            };
            self.result.informed_arms.insert(arm, means);
        }
    }
}
