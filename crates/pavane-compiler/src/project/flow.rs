//! Turns the operations of a machine into structured code, without duplicating any.
//!
//! A *segment* is the code that is reachable only through one vertex: the start of a step, or a
//! *join* at which several steps meet. Inside a segment the code nests as in the source.

use super::graph::Graph;
use super::machine::{Edge, Update, Vertex, VertexKind};
use crate::program::{ActionId, ActionKind, Procedure};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Instructions in order. Vertices are referred to by index.
pub(crate) type Flow = Vec<Instruction>;

pub(crate) enum Instruction {
    /// Runs a step's start or an operation. A branch has a flow for each arm. Another vertex with
    /// two edges has one, for the case that control cannot continue.
    Run {
        vertex: usize,
        arms: Vec<Flow>,
    },
    Update(Update),
    StartTimeout(ActionId),
    /// Starts the timeout of a later action, which evaluates its duration again.
    StartEarlyTimeout(ActionId),
    /// Ends the step in a state, or ends the frame.
    Suspend(usize),
    /// Continues at a join.
    Jump(usize),
    /// Code that [`Instruction::Break`] leaves for the vertex after it.
    Block {
        next: usize,
        body: Flow,
    },
    Break(usize),
    /// Code that repeats from the vertex `header`.
    Loop {
        header: usize,
        body: Flow,
    },
    Continue(usize),
}

/// Returns the code of each segment, by its first vertex.
pub(super) fn structure_machine(
    procedure: &Procedure,
    graph: &Graph,
    vertices: &[Vertex],
) -> BTreeMap<usize, Flow> {
    let get_node = |vertex: &Vertex| match vertex.kind {
        VertexKind::Operation(action) => Some(graph.action_nodes[&action]),
        VertexKind::Step { .. } => Some(0),
        _ => None,
    };
    let nodes: Vec<_> = vertices.iter().map(get_node).collect();
    let mut order: Vec<_> = (0..vertices.len())
        .filter(|&index| nodes[index].is_some())
        .collect();
    order.sort_by_key(|&index| nodes[index]);
    let mut structurer = Structurer {
        procedure,
        graph,
        vertices,
        heads: assign_segments(vertices, &nodes, &order),
        nodes,
        loop_ends: HashMap::new(),
        breaks: Vec::new(),
    };
    let mut segments = BTreeMap::<_, Vec<_>>::new();
    for &index in &order {
        segments
            .entry(structurer.heads[index])
            .or_default()
            .push(index);
        for edge in &vertices[index].edges {
            if structurer.heads[edge.target] == structurer.heads[index]
                && structurer.is_backward(index, edge)
            {
                let [source, header] =
                    [index, edge.target].map(|vertex| structurer.nodes[vertex].unwrap_or_default());
                let mut loops = graph
                    .list_loops(source)
                    .into_iter()
                    .rev()
                    .map(|id| &graph.loops[&id]);
                let loop_end = loops
                    .find(|entry| entry.contains_node(header))
                    .map_or(source, |entry| entry.end);
                let end = structurer.loop_ends.entry(edge.target).or_default();
                *end = loop_end.max(*end);
            }
        }
    }
    let segments = segments.into_iter();
    segments
        .map(|(head, members)| (head, structurer.structure_sequence(&members, None)))
        .collect()
}

/// Returns the first vertex of each vertex's segment.
fn assign_segments(vertices: &[Vertex], nodes: &[Option<usize>], order: &[usize]) -> Vec<usize> {
    let mut loop_joins = BTreeSet::new();
    loop {
        let join_count = loop_joins.len();
        let mut heads: Vec<Option<usize>> = vec![None; vertices.len()];
        let mut new_joins = Vec::new();
        for &index in order {
            let head = heads[index]
                .filter(|_| !loop_joins.contains(&index))
                .unwrap_or(index);
            heads[index] = Some(head);
            for target in vertices[index].edges.iter().map(|edge| edge.target) {
                if nodes[target].is_none() || heads[target] == Some(head) {
                    continue;
                } else if nodes[target] <= nodes[index] {
                    new_joins.push(target);
                } else {
                    heads[target] = Some(heads[target].map_or(head, |_| target));
                }
            }
        }
        loop_joins.extend(new_joins);
        if loop_joins.len() == join_count {
            return heads
                .into_iter()
                .enumerate()
                .map(|(index, head)| head.unwrap_or(index))
                .collect();
        }
    }
}

struct Structurer<'a> {
    procedure: &'a Procedure,
    graph: &'a Graph,
    vertices: &'a [Vertex],
    /// The position of each step and operation in program order.
    nodes: Vec<Option<usize>>,
    heads: Vec<usize>,
    /// The last node of the loop at each header, until that loop is being structured.
    loop_ends: HashMap<usize, usize>,
    /// The targets of the breaks so far.
    breaks: Vec<usize>,
}

impl Structurer<'_> {
    fn is_backward(&self, source: usize, edge: &Edge) -> bool {
        self.nodes[edge.target].is_some() && self.nodes[edge.target] <= self.nodes[source]
    }

    fn count_before(&self, members: &[usize], end: usize) -> usize {
        members.partition_point(|&member| self.nodes[member] < Some(end))
    }

    fn get_branch_node(&self, vertex: usize) -> Option<&super::graph::Node> {
        match self.vertices[vertex].kind {
            VertexKind::Operation(action)
                if matches!(self.procedure[action].kind, ActionKind::Branch { .. }) =>
            {
                Some(&self.graph.nodes[self.graph.action_nodes[&action]])
            }
            _ => None,
        }
    }

    /// Returns the number of `members` that belong to the statement that starts with the first.
    fn count_statement(&self, members: &[usize]) -> usize {
        let mut end = self.loop_ends.get(&members[0]).map_or(0, |end| end + 1);
        let mut count = 0;
        while count == 0 || count < self.count_before(members, end) {
            let member = members[count];
            end = end.max(self.get_branch_node(member).map_or(0, |node| node.end));
            end = end.max(self.loop_ends.get(&member).map_or(0, |end| end + 1));
            count += 1;
        }
        count
    }

    /// Structures `members`, after which control falls through to `follow`.
    fn structure_sequence(&mut self, mut members: &[usize], follow: Option<usize>) -> Flow {
        let mut flow = Flow::new();
        // For each target of a break, the start of the first statement in `flow` that has one.
        let mut block_starts = HashMap::new();
        while let Some(&first) = members.first() {
            if let Some(start) = block_starts.remove(&first) {
                let body = flow.split_off(start);
                flow.push(Instruction::Block { next: first, body });
                block_starts
                    .values_mut()
                    .for_each(|other| *other = start.min(*other));
            }
            let (statement, rest) = members.split_at(self.count_statement(members));
            let (start, break_count) = (flow.len(), self.breaks.len());
            if self.loop_ends.remove(&first).is_some() {
                let body = self.structure_sequence(statement, Some(first));
                flow.push(Instruction::Loop {
                    header: first,
                    body,
                });
            } else {
                self.structure_statement(statement, rest.first().copied().or(follow), &mut flow);
            }
            for &target in &self.breaks[break_count..] {
                if self.nodes[target]
                    >= rest
                        .first()
                        .map_or(Some(usize::MAX), |&next| self.nodes[next])
                {
                    block_starts.entry(target).or_insert(start);
                }
            }
            members = rest;
        }
        flow
    }

    fn structure_statement(&mut self, members: &[usize], follow: Option<usize>, flow: &mut Flow) {
        let vertex = members[0];
        let edges = &self.vertices[vertex].edges;
        if let Some(node) = self.get_branch_node(vertex) {
            let ends: Vec<_> = node.successors[1..]
                .iter()
                .copied()
                .chain([node.end])
                .collect();
            let mut rest = &members[1..];
            let arms = ends.into_iter().map(|end| {
                let arm = rest
                    .split_off(..self.count_before(rest, end))
                    .unwrap_or_default();
                self.structure_sequence(arm, follow)
            });
            let arms = arms.collect();
            flow.push(Instruction::Run { vertex, arms });
        } else if let Some((last, others)) = edges.split_last() {
            let arms = others
                .iter()
                .map(|edge| self.structure_edge(vertex, edge, None))
                .collect();
            flow.push(Instruction::Run { vertex, arms });
            flow.extend(self.structure_edge(vertex, last, follow));
        } else {
            flow.push(Instruction::Run {
                vertex,
                arms: Vec::new(),
            });
        }
    }

    fn structure_edge(&mut self, source: usize, edge: &Edge, follow: Option<usize>) -> Flow {
        let target = edge.target;
        let mut flow: Flow = edge
            .updates
            .iter()
            .copied()
            .map(Instruction::Update)
            .collect();
        flow.extend(
            edge.timeout
                .map(|action| match &self.vertices[target].kind {
                    VertexKind::State(state) if state.get_action() != Some(action) => {
                        Instruction::StartEarlyTimeout(action)
                    }
                    _ => Instruction::StartTimeout(action),
                }),
        );
        if self.nodes[target].is_none() {
            flow.push(Instruction::Suspend(target));
        } else if self.heads[target] != self.heads[source] {
            flow.push(Instruction::Jump(target));
        } else if follow != Some(target) && self.is_backward(source, edge) {
            flow.push(Instruction::Continue(target));
        } else if follow != Some(target) {
            self.breaks.push(target);
            flow.push(Instruction::Break(target));
        }
        flow
    }
}
