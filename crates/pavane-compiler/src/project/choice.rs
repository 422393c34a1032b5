//! Knowledge of choice: finds the arms in which one name needs a label.
//!
//! The *options* of a node are the actions that the name could perform next from there. A choice
//! whose arms have the same options does not concern the name. Otherwise the name waits for all of
//! them at once, which is sound if each is a message that is sent only when it is really the next
//! action. An arm with any other option gets a label, which becomes its only option.

use super::graph::NodeKind;
use super::merge::{describe_code, get_signature};
use super::view::{END, Reachability, View};
use crate::program::{ActionKind, LoopId, MessageKind, NameId};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

/// Nodes of the graph: an action of the name, an arm with a new label, the end of a loop (the name
/// continues with the options of the next iteration), or [`END`].
pub(super) type Options = Rc<BTreeSet<usize>>;

/// How a name learns that an arm was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Means {
    /// From a label that is sent for that purpose.
    Label,
    /// From the address of the next message that it receives anyway.
    Message,
    /// Its part starts inside the arm.
    Start,
}

#[derive(Default)]
pub(super) struct Inference {
    pub options: HashMap<usize, Options>,
    /// The nodes after which the name needs a label that the graph does not have yet.
    pub new_labels: BTreeSet<usize>,
    /// The arms that the name learns of.
    pub informed_arms: BTreeMap<usize, Means>,
    /// The loops whose next iteration does not begin with a message that proves it.
    silent_loops: BTreeSet<LoopId>,
}

impl Inference {
    pub fn get_options(&self, node: usize) -> Options {
        match self.options.get(&node) {
            Some(options) => options.clone(),
            None => Rc::new(BTreeSet::from([END])),
        }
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
    fn compute_options(&mut self, node: usize) -> Options {
        let view = self.view;
        let kind = view.graph.nodes[node].kind;
        if view.get_own_action(node).is_some()
            || self.result.new_labels.contains(&node)
            || matches!(kind, NodeKind::LoopEnd(_))
        {
            return Rc::new(BTreeSet::from([node]));
        }
        let options = match view.nodes[&node].successors[..] {
            [] => self.result.get_options(END),
            [successor] => self.result.get_options(successor),
            ref arms => self.merge_arms(node, arms),
        };
        if let NodeKind::LoopStart(id) = kind
            && view.graph.is_participant(view.name, id)
            && !options
                .iter()
                .all(|&option| self.is_evidence(option, node) && self.get_timeout(option).is_none())
        {
            self.result.silent_loops.insert(id);
        }
        options
    }

    fn merge_arms(&mut self, choice: usize, arms: &[usize]) -> Options {
        loop {
            let options: Vec<_> = arms
                .iter()
                .map(|&arm| self.result.get_options(arm))
                .collect();
            if options
                .iter()
                .all(|other| Rc::ptr_eq(other, &options[0]) || *other == options[0])
            {
                return options[0].clone();
            }
            let union: BTreeSet<usize> = options
                .iter()
                .flat_map(|options| options.iter().copied())
                .collect();
            let conflicts = self.find_conflicts(choice, arms, &options, &union);
            let mut has_new_label = false;
            for (&arm, options) in arms.iter().zip(&options) {
                if !options.is_disjoint(&conflicts) && self.result.new_labels.insert(arm) {
                    self.result
                        .options
                        .insert(arm, Rc::new(BTreeSet::from([arm])));
                    has_new_label = true;
                }
            }
            if !has_new_label {
                self.record_means(choice, arms, &options);
                return Rc::new(union);
            }
        }
    }

    /// Returns the options that the name cannot wait for together with the others.
    fn find_conflicts(
        &self,
        choice: usize,
        arms: &[usize],
        options: &[Options],
        union: &BTreeSet<usize>,
    ) -> BTreeSet<usize> {
        let view = self.view;
        let all = union.iter().copied();
        if !view.nodes[&choice].is_started {
            // A part that never starts needs no message, and a part starts only once.
            return all
                .filter(|&option| option != END && view.nodes[&option].is_started)
                .collect();
        }
        let mut conflicts: BTreeSet<_> = all
            .clone()
            .filter(|&option| !self.is_evidence(option, choice))
            .collect();
        // A message that a later statement also sends can overtake the one that comes first.
        for (&arm, own) in arms.iter().zip(options) {
            let mut reachability = Reachability::new(view, arm);
            let others = union.difference(own).copied();
            conflicts.extend(
                others.filter(|&option| option != END && reachability.is_reachable(option)),
            );
        }
        if conflicts.is_empty() {
            let timeouts: Vec<_> = all.clone().map(|option| self.get_timeout(option)).collect();
            if timeouts.iter().any(|timeout| *timeout != timeouts[0]) {
                conflicts.extend(
                    all.zip(timeouts)
                        .filter_map(|(option, timeout)| timeout.map(|_| option)),
                );
            }
        }
        conflicts
    }

    /// Returns the sender of the message that `option` waits for, unless several receives share it.
    fn get_sender(&self, option: usize) -> Option<NameId> {
        let (procedure, graph) = (self.view.procedure, self.view.graph);
        let action = &procedure[graph.get_action(option)?];
        match action.kind {
            _ if self.result.new_labels.contains(&option) => Some(action.name),
            ActionKind::Receive { message, .. } if graph.receive_nodes[&message].len() == 1 => {
                Some(procedure[message].sender)
            }
            _ => None,
        }
    }

    /// Returns whether the arrival of a message proves `option`, for the iteration of `choice`.
    fn is_evidence(&self, option: usize, choice: usize) -> bool {
        let graph = self.view.graph;
        if option == END {
            return false;
        }
        if let NodeKind::LoopEnd(id) = graph.nodes[option].kind {
            return !self.result.silent_loops.contains(&id);
        }
        self.get_sender(option).is_some_and(|sender| {
            let mut loops = graph.list_counted_loops(option, self.view.name).into_iter();
            loops.all(|id| {
                !graph.loops[&id].is_on_cycle(choice) || graph.can_know_iteration(sender, id)
            })
        })
    }

    /// Returns a text that is equal for receives whose timeouts are interchangeable: the name does
    /// not know which of them timed out, so their arms must be the same local code.
    fn get_timeout(&self, option: usize) -> Option<String> {
        let (view, procedure) = (self.view, self.view.procedure);
        let timeout = procedure[view.get_own_action(option)?].kind.get_timeout()?;
        let node = &view.graph.nodes[option];
        let mut text = format!(
            "{} {:?}",
            describe_code(procedure, timeout),
            node.innermost_loop
        );
        let (mut index, arm_end) = (node.successors[0], node.successors[1]);
        while index < arm_end {
            let signature =
                view.get_own_action(index)
                    .and_then(|action| match procedure[action].kind {
                        ActionKind::Arm { .. } => Some(String::new()),
                        ActionKind::Leave(region) => Some(format!("{region:?}")),
                        ActionKind::Local(..) | ActionKind::Spawn { .. } => {
                            get_signature(procedure, action)
                        }
                        _ => None,
                    });
            let Some(signature) = signature else {
                return Some(option.to_string());
            };
            text += &signature;
            index = view.graph.nodes[index].successors[0];
        }
        Some(format!("{text} {index}"))
    }

    fn record_means(&mut self, choice: usize, arms: &[usize], options: &[Options]) {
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
            let means = match options.first() {
                Some(&END) | None => continue,
                Some(option) if is_own_label(option) => Means::Label,
                Some(_) if is_started => Means::Message,
                Some(_) => Means::Start,
            };
            self.result.informed_arms.insert(arm, means);
        }
    }
}
