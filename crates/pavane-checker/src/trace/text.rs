//! The text that `pavane replay` prints.

use std::fmt::{Display, Formatter, Result};

use pavane_html::{Change, Execution};

/// An execution as text.
pub(super) struct Transcript<'a>(pub &'a Execution);

impl Display for Transcript<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let execution = self.0;
        for (index, step) in execution.steps.iter().enumerate() {
            if execution.continuation_index == Some(index) {
                writeln!(
                    formatter,
                    "\nFaults stop here, and the budgets no longer apply."
                )?;
            }
            if execution.cycle_index == Some(index) {
                writeln!(formatter, "\nThe steps from here on can repeat for ever.")?;
            }
            let name = &execution.nodes[step.node].name;
            writeln!(formatter, "\n{:>3}. {name} {}", index + 1, step.description)?;
            for site in &step.sites {
                let prefix = match site.kind {
                    "crash point" => "blocked at ",
                    _ => "",
                };
                writeln!(
                    formatter,
                    "       {}  {prefix}{}",
                    site.location, site.description
                )?;
            }
            write_changes(formatter, &step.changes)?;
            for &message_index in &step.sent_indices {
                let message = &execution.messages[message_index];
                let verb = if message.is_request {
                    "next request:"
                } else {
                    "sends"
                };
                writeln!(formatter, "     {verb} {}", message.text)?;
            }
            for note in &step.notes {
                writeln!(formatter, "     {note}")?;
            }
            write_changes(formatter, &step.monitor_changes)?;
        }
        if execution.omitted_step_count > 0 {
            writeln!(
                formatter,
                "\n({} further steps)",
                execution.omitted_step_count
            )?;
        }
        if !execution.waiting_frames.is_empty() {
            writeln!(formatter, "\nStill waiting:")?;
        }
        for frame in &execution.waiting_frames {
            let (node_name, (name, value)) = (&execution.nodes[frame.node].name, &frame.field);
            let start = frame.step_index.map_or_else(
                || "the setup".to_owned(),
                |index| format!("step {}", index + 1),
            );
            writeln!(formatter, "     {node_name} since {start}: {name}: {value}")?;
        }
        let prefix = if execution.is_violation {
            "violation: "
        } else {
            ""
        };
        writeln!(formatter, "\n{prefix}{}", execution.result)
    }
}

fn write_changes(formatter: &mut Formatter<'_>, changes: &[Change]) -> Result {
    changes.iter().try_for_each(|change| {
        let name = &change.name;
        match (&change.before, &change.after) {
            (None, Some(value)) => writeln!(formatter, "     + {name}: {value}"),
            (Some(_), Some(value)) => writeln!(formatter, "     ~ {name}: {value}"),
            (_, None) => writeln!(formatter, "     - {name}"),
        }
    })
}
