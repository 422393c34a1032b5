//! The Mermaid sequence diagram of a protocol. Dotted arrows are the projection's own messages.

use super::statement::format_arm;
use crate::program::{ActionKind, BodyId, MessageKind, NameId, Procedure};
use crate::project::{Graph, NodeKind, Projection};
use std::collections::BTreeSet;
use std::ops::Range;

/// Replaces the characters that end or escape a Mermaid statement.
fn escape_text(text: &str) -> String {
    let escape = |character| match character {
        '#' | ';' | '<' | '>' | '&' | '%' => format!("#{};", character as u32),
        '\n' => " ".into(),
        _ => character.to_string(),
    };
    text.chars().map(escape).collect()
}

pub(super) fn format_diagram(projections: &[Projection]) -> String {
    let mut output = String::from("sequenceDiagram\n");
    let mut declared = BTreeSet::new();
    let mut lines = Vec::new();
    for projection in projections {
        let procedure = &projection.procedure;
        for part in &projection.parts {
            let (name, id) = (
                &procedure[part.name],
                format_participant(procedure, part.name),
            );
            if declared.insert(id.clone()) {
                let role = name.get_role_name();
                let role = if name.is_group {
                    format!("[{role}]")
                } else {
                    role.to_string()
                };
                output += &format!("    participant {id} as {}: {role}\n", name.ident);
            }
        }
        let initiator = format_participant(procedure, Procedure::INITIATOR);
        lines.push((
            1,
            format!("Note over {initiator}: {}", procedure.header.name),
        ));
        let mut writer = Writer {
            projection,
            lines: &mut lines,
            drawn_bodies: BTreeSet::new(),
        };
        writer.write_body(Procedure::ROOT_BODY, 1);
    }
    output.extend(
        lines
            .iter()
            .map(|(depth, line)| format!("{}{line}\n", "    ".repeat(*depth))),
    );
    output
}

fn format_participant(procedure: &Procedure, name: NameId) -> String {
    format!(
        "{}_{}",
        procedure[name].get_role_name(),
        syn::ext::IdentExt::unraw(&procedure[name].ident)
    )
}

struct Writer<'a> {
    projection: &'a Projection,
    lines: &'a mut Vec<(usize, String)>,
    drawn_bodies: BTreeSet<BodyId>,
}

impl Writer<'_> {
    fn write_body(&mut self, body: BodyId, depth: usize) {
        let graph = &self.projection.graphs[&body];
        self.write_nodes(graph, 0..graph.nodes.len(), depth);
    }

    /// Writes a box with one section for each heading, unless no section has any content.
    fn write_box<T>(
        &mut self,
        sections: Vec<(String, T)>,
        depth: usize,
        mut write: impl FnMut(&mut Self, T),
    ) {
        let (start, section_count) = (self.lines.len(), sections.len());
        for (heading, content) in sections {
            self.lines.push((depth, heading));
            write(self, content);
        }
        if self.lines.len() == start + section_count {
            self.lines.truncate(start);
        } else {
            self.lines.push((depth, "end".into()));
        }
    }

    fn write_nodes(&mut self, graph: &Graph, nodes: Range<usize>, depth: usize) {
        let mut index = nodes.start;
        while index < nodes.end {
            let node = &graph.nodes[index];
            let mut sections = Vec::new();
            let mut end = node.end;
            if let NodeKind::LoopStart(id) = node.kind {
                end = graph.loops[&id].end;
                sections.push(("loop".to_string(), index + 1..end));
            } else if let Some(action) = graph.get_action(index) {
                self.write_action(action, depth);
                let procedure = &self.projection.procedure;
                let ends = node.successors.iter().copied().skip(1).chain([end]);
                for (&start, end) in node
                    .successors
                    .iter()
                    .zip(ends)
                    .filter(|_| node.end > index + 1)
                {
                    let arm = graph
                        .get_action(start)
                        .filter(|&arm| matches!(procedure[arm].kind, ActionKind::Arm { .. }));
                    let heading = match (sections.is_empty(), arm) {
                        (true, Some(arm)) => format!("alt {}", procedure[procedure[arm].site].text),
                        (true, None) => format!("alt {}", procedure[procedure[action].site].text),
                        (false, arm) => {
                            format!("else {}", arm.map_or("", |arm| format_arm(procedure, arm)))
                        }
                    };
                    sections.push((escape_text(&heading), start..end));
                }
            }
            self.write_box(sections, depth, |writer, nodes| {
                writer.write_nodes(graph, nodes, depth + 1)
            });
            index = end;
        }
    }

    fn write_action(&mut self, action: crate::program::ActionId, depth: usize) {
        let procedure = &self.projection.procedure;
        let action = &procedure[action];
        let name = format_participant(procedure, action.name);
        match &action.kind {
            ActionKind::Send { message, .. } => {
                let message = &procedure[*message];
                let (arrow, text) = match message.kind {
                    MessageKind::Label => ("-->>", "label"),
                    MessageKind::Activation | MessageKind::Binding => {
                        ("-->>", message.name.as_str())
                    }
                    _ => ("->>", message.name.as_str()),
                };
                let receiver = format_participant(procedure, message.receiver);
                self.lines.push((
                    depth,
                    format!("{name}{arrow}{receiver}: {}", escape_text(text)),
                ));
            }
            ActionKind::Call(crate::program::Call { index: 0, .. }) | ActionKind::Spawn { .. } => {
                self.lines.push((
                    depth,
                    format!(
                        "Note over {name}: {}",
                        escape_text(&procedure[action.site].text)
                    ),
                ));
            }
            ActionKind::Par(_) => {
                // Each name has an action with its own blocks; the first draws those of all.
                let siblings = procedure
                    .actions
                    .iter()
                    .filter(|other| other.site == action.site);
                let bodies = siblings.flat_map(|other| match &other.kind {
                    ActionKind::Par(bodies) => bodies.as_slice(),
                    _ => &[],
                });
                let bodies = BTreeSet::from_iter(
                    bodies
                        .copied()
                        .filter(|&body| self.drawn_bodies.insert(body)),
                );
                let headings = std::iter::once("par")
                    .chain(std::iter::repeat("and"))
                    .map(String::from);
                self.write_box(headings.zip(bodies).collect(), depth, |writer, body| {
                    writer.write_body(body, depth + 1)
                });
            }
            _ => {}
        }
    }
}
