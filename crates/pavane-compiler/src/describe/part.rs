//! The text of one part: its states, and the steps from each.

use super::statement::format_arm;
use crate::program::{ActionId, ActionKind, MessageId, MessageKind, Procedure};
use crate::project::{Fact, Instruction, Local, Part, Projection, State, VertexKind, Wake};
use std::collections::HashMap;

/// Returns the name of the state with `index` in [`Part::states`].
pub(crate) fn format_state_name(procedure: &Procedure, state: &State, index: usize) -> String {
    let kind = match state.get_action().map(|action| &procedure[action].kind) {
        None => return "Start".into(),
        Some(ActionKind::Gather { .. }) => "Gather",
        Some(ActionKind::Wait { .. }) => "Wait",
        Some(ActionKind::Sleep(_)) => "Sleep",
        Some(ActionKind::Yield) => "Yield",
        Some(ActionKind::Call(_)) => "Call",
        Some(ActionKind::Par(_)) => "Par",
        Some(_) => "Receive",
    };
    format!("{kind}{index}")
}

pub(super) fn format_part(projection: &Projection, part: &Part) -> String {
    let procedure = &projection.procedure;
    let states = part.states.iter().enumerate();
    let mut writer = Writer {
        projection,
        procedure,
        part,
        state_names: states
            .map(|(index, &state)| {
                (
                    state,
                    format_state_name(procedure, part.get_state(state), index),
                )
            })
            .collect(),
        output: String::new(),
    };
    let block = match part.body {
        Procedure::ROOT_BODY => String::new(),
        body => format!(" in par block {}", body.0),
    };
    writer.write_line(
        0,
        &format!(
            "{} at {}{block}",
            procedure.header.name, procedure[part.name].ident
        ),
    );
    for &state in &part.states {
        let values = writer.format_locals(part.vertices[state].live.iter().copied());
        writer.write_line(
            1,
            &format!("state {}({values})", writer.state_names[&state]),
        );
        for edge in &part.vertices[state].edges {
            writer.write_flow(&part.flows[&edge.target], 3);
        }
    }
    for (&head, flow) in &part.flows {
        if matches!(part.vertices[head].kind, VertexKind::Operation(_)) {
            writer.write_line(1, &format!("join {head}"));
            writer.write_flow(flow, 2);
        }
    }
    writer.output
}

struct Writer<'a> {
    projection: &'a Projection,
    procedure: &'a Procedure,
    part: &'a Part,
    state_names: HashMap<usize, String>,
    output: String,
}

impl Writer<'_> {
    fn write_line(&mut self, depth: usize, text: &str) {
        self.output
            .extend(std::iter::repeat_n("  ", depth).chain([text, "\n"]));
    }

    fn format_locals(&self, locals: impl Iterator<Item = Local>) -> String {
        let texts = locals.map(|local| match local {
            Local::Variable(id) => self.procedure[id].ident.to_string(),
            Local::Fact(Fact::Name(name) | Fact::Started(name)) => {
                format!("name {}", self.procedure[name].ident)
            }
            Local::Fact(Fact::Iteration(id)) => format!("index of loop {}", id.0),
            Local::BlockResult(body) => format!("result of block {}", body.0),
            Local::Counts(_) => "counts".into(),
        });
        texts.collect::<Vec<_>>().join(", ")
    }

    fn format_message(&self, id: MessageId) -> String {
        let (message, point) = (&self.procedure[id], &self.projection.points[&id]);
        let name = if message.kind == MessageKind::Label {
            "label"
        } else {
            &message.name
        };
        let facts = self.format_locals(point.facts.iter().copied().map(Local::Fact));
        match facts.is_empty() {
            true => format!("{name}#{}", point.index),
            false => format!("{name}#{} (with {facts})", point.index),
        }
    }

    fn format_wake(&self, wake: &Wake) -> String {
        let format_arrival = |action: ActionId| {
            let message = self.procedure[action]
                .kind
                .get_received_message()
                .expect("the action receives");
            format!(
                "{} from {}",
                self.format_message(message),
                self.procedure[self.procedure[message].sender].ident
            )
        };
        match wake {
            Wake::Continue => "continue".into(),
            Wake::Message(alternative) => format_arrival(alternative.action),
            Wake::Reply(action) => format_arrival(*action),
            Wake::Timeout(_) => "timeout".into(),
            Wake::EarlyTimeout(_) => "early timeout".into(),
            Wake::Condition => "condition".into(),
            Wake::Returned(_) => "return".into(),
            Wake::Interrupted(region) => self.procedure
                [self.procedure[self.procedure[*region].exits[0]].site]
                .text
                .clone(),
            Wake::Abandon => "abandonment".into(),
        }
    }

    fn write_flow(&mut self, flow: &[Instruction], depth: usize) {
        for instruction in flow {
            let (text, body) = match instruction {
                Instruction::Run { vertex, arms } => {
                    self.write_vertex(*vertex, arms, depth);
                    continue;
                }
                Instruction::Update(_) => continue,
                Instruction::StartTimeout(_) | Instruction::StartEarlyTimeout(_) => {
                    ("start timeout".into(), None)
                }
                Instruction::Suspend(vertex) => match self.state_names.get(vertex) {
                    Some(name) => (format!("end step in {name}"), None),
                    None => ("end frame".into(), None),
                },
                Instruction::Jump(join) => (format!("go to join {join}"), None),
                Instruction::Block { next, body } => (format!("block {next}"), Some(body)),
                Instruction::Break(next) => (format!("leave block {next}"), None),
                Instruction::Loop { header, body } => (format!("loop {header}"), Some(body)),
                Instruction::Continue(header) => (format!("continue loop {header}"), None),
            };
            self.write_line(depth, &text);
            self.write_flow(body.map_or(&[], Vec::as_slice), depth + 1);
        }
    }

    fn write_vertex(&mut self, vertex: usize, arms: &[Vec<Instruction>], depth: usize) {
        let (procedure, vertex) = (self.procedure, &self.part.vertices[vertex]);
        let action = match &vertex.kind {
            VertexKind::Operation(action) => Some(&procedure[*action]),
            VertexKind::Step { wake, .. } => {
                self.write_line(depth - 1, &format!("on {}", self.format_wake(wake)));
                None
            }
            _ => None,
        };
        match action.map(|action| (&action.kind, &procedure[action.site].text)) {
            None | Some((ActionKind::Arm { .. } | ActionKind::Leave(_), _)) => {}
            Some((&ActionKind::Send { message, .. }, _)) => {
                let receiver = &procedure[procedure[message].receiver].ident;
                self.write_line(
                    depth,
                    &format!("send {} to {receiver}", self.format_message(message)),
                );
            }
            Some((&ActionKind::Gather { message, .. }, _)) => {
                self.write_line(depth, &format!("gather {}", procedure[message].name));
            }
            Some((_, text)) => self.write_line(depth, text),
        }
        let is_branch =
            action.is_some_and(|action| matches!(action.kind, ActionKind::Branch { .. }));
        for (arm, edge) in arms.iter().zip(&vertex.edges) {
            match self.part.vertices[edge.target].kind {
                VertexKind::Operation(action) if is_branch => {
                    self.write_line(depth + 1, &format!("{} =>", format_arm(procedure, action)));
                }
                _ => self.write_line(depth + 1, "unless satisfied =>"),
            }
            self.write_flow(arm, depth + 2);
        }
    }
}
