//! The Mermaid sequence diagram of a protocol. Dotted arrows are the projection's own messages.

use super::statement::format_arm;
use crate::program::{
    ActionId, ActionKind, BodyId, Jump, MessageKind, NameId, Procedure, Statement,
};
use crate::project::{Graph, NodeKind, Projection};
use crate::source_text::format_tokens;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use syn::ext::IdentExt;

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
                let title = escape_text(&format!("{}: {role}", name.ident));
                output += &format!("    participant {id} as {title}\n");
            }
        }
        let initiator = format_participant(procedure, Procedure::INITIATOR);
        lines.push((
            1,
            format!(
                "Note over {initiator}: procedure {}",
                procedure.header.name.unraw()
            ),
        ));
        let mut jumps = HashMap::new();
        for body in &procedure.bodies {
            collect_jumps(&body.statements, &mut jumps);
        }
        let mut writer = Writer {
            jumps,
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
        procedure[name].get_role_name().unraw(),
        procedure[name].ident.unraw()
    )
}

/// Adds the keyword of the jump that ends `block` and each block inside it, by its first action.
fn collect_jumps(block: &[Statement], jumps: &mut HashMap<ActionId, &'static str>) {
    if let [Statement::Action(first), .., Statement::Jump(jump)] = block {
        let keyword = match jump {
            Jump::Break(_) => "break",
            Jump::Continue(_) => "continue",
            Jump::Return => "return",
        };
        jumps.insert(*first, keyword);
    }
    for inner in block.iter().flat_map(Statement::list_blocks) {
        collect_jumps(inner, jumps);
    }
}

struct Writer<'a> {
    jumps: HashMap<ActionId, &'static str>,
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
                let first = graph.get_action(nodes.start);
                writer.write_nodes(graph, nodes, depth + 1);
                writer.write_jump(first, depth + 1);
            });
            index = end;
        }
    }

    /// Notes the jump that ends the block which starts with `first`.
    fn write_jump(&mut self, first: Option<ActionId>, depth: usize) {
        if let Some((&first, keyword)) = first.and_then(|first| self.jumps.get_key_value(&first)) {
            let procedure = &self.projection.procedure;
            let name = format_participant(procedure, procedure[first].name);
            self.lines
                .push((depth, format!("Note over {name}: {keyword}")));
        }
    }

    fn write_action(&mut self, action: ActionId, depth: usize) {
        let procedure = &self.projection.procedure;
        let action = &procedure[action];
        let name = format_participant(procedure, action.name);
        match &action.kind {
            ActionKind::Send { message, .. } => {
                let message = &procedure[*message];
                let (arrow, text) = match message.kind {
                    MessageKind::Label => ("-->>", "label".into()),
                    MessageKind::Activation | MessageKind::Binding => {
                        ("-->>", message.name.clone())
                    }
                    _ if message.name == "_" => ("->>", format_tokens(&message.ty)),
                    _ => ("->>", message.name.clone()),
                };
                let receiver = format_participant(procedure, message.receiver);
                self.lines.push((
                    depth,
                    format!("{name}{arrow}{receiver}: {}", escape_text(&text)),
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
