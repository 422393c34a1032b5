//! `pavane project`: prints the projection that the compiler embeds in a protocol crate.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::harness::describe_system;
use crate::output::{print_json, print_line};
use crate::workspace::PackageArguments;

#[derive(clap::Args, Debug)]
pub struct ProjectArguments {
    /// Prints only this role's program, and the branches that it learns of
    #[arg(long, value_name = "ROLE")]
    role: Option<String>,
    /// Prints JSON
    #[arg(long)]
    json: bool,
    /// Prints a Mermaid sequence diagram of each protocol, as Markdown
    #[arg(long, conflicts_with_all = ["json", "role"])]
    mermaid: bool,
    #[command(flatten)]
    package: PackageArguments,
}

/// One protocol, in the JSON format of `pavane-compiler`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Projection {
    protocol: String,
    roles: Vec<RoleProgram>,
    choices: Vec<Choice>,
    mermaid: String,
    /// The fields that only the JSON output has.
    #[serde(flatten)]
    other_fields: Map<String, Value>,
}

#[derive(Debug, Serialize, Deserialize)]
struct RoleProgram {
    name: String,
    program: String,
}

#[derive(Debug, Serialize, Deserialize)]
struct Choice {
    procedure: String,
    line: u32,
    text: String,
    decider: String,
    arms: Vec<Arm>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Arm {
    text: String,
    informed: Vec<InformedName>,
}

#[derive(Debug, Serialize, Deserialize)]
struct InformedName {
    name: String,
    role: String,
    by: BranchNotification,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum BranchNotification {
    Label,
    Message,
    Start,
}

fn format_arm(arm: &Arm) -> String {
    let format_informed = |InformedName { name, role, by }: &InformedName| {
        let means = match by {
            BranchNotification::Label => "a label",
            BranchNotification::Message => "its next message",
            BranchNotification::Start => "the message that starts it",
        };
        format!("{name} ({role}) learns from {means}")
    };
    let informed: Vec<_> = arm.informed.iter().map(format_informed).collect();
    let informed = if informed.is_empty() {
        "no other name is told".to_owned()
    } else {
        informed.join("; ")
    };
    format!("    {}: {informed}", arm.text)
}

fn print_projection(projection: &Projection) -> Result<()> {
    for RoleProgram { name, program } in &projection.roles {
        print_line(format_args!(
            "== {}: role {name}\n\n{}\n",
            projection.protocol,
            program.trim_end()
        ))?;
    }
    if !projection.choices.is_empty() {
        print_line(format_args!("== {}: branches\n", projection.protocol))?;
    }
    for Choice {
        procedure,
        line,
        text,
        decider,
        arms,
    } in &projection.choices
    {
        let arms: Vec<_> = arms.iter().map(format_arm).collect();
        print_line(format_args!(
            "{procedure}, line {line}, decided by {decider}: {text}\n{}\n",
            arms.join("\n")
        ))?;
    }
    Ok(())
}

fn select_role(projections: &mut Vec<Projection>, role: &str) -> Result<()> {
    let roles = projections.iter().flat_map(|projection| &projection.roles);
    let names: BTreeSet<_> = roles.map(|role| role.name.as_str()).collect();
    ensure!(
        names.contains(role),
        "unknown role `{role}`; expected one of: {}",
        Vec::from_iter(names).join(", ")
    );
    projections.retain_mut(|projection| {
        projection.roles.retain(|program| program.name == role);
        projection.choices.retain(|choice| {
            choice
                .arms
                .iter()
                .flat_map(|arm| &arm.informed)
                .any(|name| name.role == role)
        });
        !projection.roles.is_empty()
    });
    Ok(())
}

pub fn run_project(arguments: ProjectArguments) -> Result<()> {
    let mut projections = describe_system(&arguments.package.select_package()?)?.projections;
    if let Some(role) = &arguments.role {
        select_role(&mut projections, role)?;
    }
    if arguments.json {
        return print_json(&serde_json::json!({ "protocols": projections }));
    }
    if arguments.mermaid {
        return projections.iter().try_for_each(
            |Projection {
                 protocol, mermaid, ..
             }| {
                print_line(format_args!(
                    "## {protocol}\n\n```mermaid\n{}\n```\n",
                    mermaid.trim_end()
                ))
            },
        );
    }
    projections.iter().try_for_each(print_projection)
}
