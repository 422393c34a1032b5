//! Compares the executions of random schedules with the global program, through `pavane-semantics`.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use pavane_core::{Activity, ActivityKind, Name, PartId, ProcedureInfo, System, encode};
use pavane_semantics::trace::{Entry, History, Outline, Procedure, allows_instance, list_frames};
use serde::{Deserialize, Serialize};

use crate::machine::NodeInput;
use crate::random::list_steps_without_continuation;
use crate::search::SearchOptions;
use crate::semantics::{Semantics, Step};
use crate::system::SystemMachine;
use crate::transitions::{Cause, Transitions};

/// The site that an initiator marks when it starts.
const HEADER_SITE: u32 = 0;

/// The result of `pavane check --conformance` for one scenario.
#[derive(Debug, Default, Serialize)]
pub struct ConformanceReport {
    /// The name of the scenario.
    pub name: String,
    /// The schedules that ran.
    pub schedule_count: u64,
    /// The instances that follow one path of the global program.
    pub instance_count: u64,
    /// The actions of those instances.
    pub action_count: u64,
    /// The instances without a verdict: a fault undid some of their steps, or they have too many paths.
    pub undecided_count: u64,
    /// The first instance that the global program does not allow, or the first failed step.
    pub violation: Option<String>,
}

#[derive(Deserialize)]
struct Projection {
    protocol: String,
    procedures: Vec<NamedOutline>,
}

#[derive(Deserialize)]
struct NamedOutline {
    name: String,
    outline: Outline,
}

/// The global program of each part.
struct Programs {
    procedures: HashMap<u64, (&'static ProcedureInfo, Procedure)>,
    /// The key in `procedures`, and the name of the part.
    parts: HashMap<PartId, (u64, &'static str)>,
}

impl Programs {
    fn new(system: &System, machine: &SystemMachine) -> Self {
        let mut outlines = HashMap::new();
        for protocol in system.list_protocols() {
            let projection: Projection = serde_json::from_str(protocol.projection_json)
                .expect("the compiler wrote the projection");
            for NamedOutline { name, outline } in projection.procedures {
                outlines.insert((projection.protocol.clone(), name), outline);
            }
        }
        let mut programs = Self {
            procedures: HashMap::new(),
            parts: HashMap::new(),
        };
        for part in machine.list_parts() {
            let info = part.procedure;
            let key = xxhash_rust::xxh3::xxh3_64(&encode(&(info.protocol, info.name)));
            programs.parts.insert(part.id, (key, part.name));
            if let Some(outline) = outlines.remove(&(info.protocol.into(), info.name.into())) {
                // Merged receives share one timeout arm, whose text begins with either of them.
                let get_text = |text: &'static str| {
                    if text.ends_with("=> timeout") {
                        "timeout"
                    } else {
                        text
                    }
                };
                let site_texts = info.sites.iter().map(|site| get_text(site.text)).collect();
                programs.procedures.insert(
                    key,
                    (
                        info,
                        Procedure {
                            outline,
                            site_texts,
                        },
                    ),
                );
            }
        }
        programs
    }
}

/// The histories of the frames of one execution.
#[derive(Default)]
struct Recording<'a> {
    histories: Vec<History<'a>>,
    /// Beside each history: its frame, its part once it has acted, and the start of its next entry.
    frames: Vec<(Name, Option<PartId>, Entry)>,
    /// The latest history of each encoded name. An instance that sends nothing frees its address.
    indices: BTreeMap<Vec<u8>, usize>,
    roots: Vec<usize>,
}

impl<'a> Recording<'a> {
    fn add_history(&mut self, name: Name) -> usize {
        self.indices.insert(encode(&name), self.histories.len());
        self.histories.push(History::default());
        self.frames.push((name, None, Entry::default()));
        self.histories.len() - 1
    }

    fn add_activity(&mut self, Activity { name, part, kind }: Activity, programs: &'a Programs) {
        let is_start = kind == ActivityKind::Action(HEADER_SITE);
        let known = self.indices.get(&encode(&name)).copied();
        let index = known
            .filter(|&index| !is_start || self.frames[index].1.is_none())
            .unwrap_or_else(|| {
                // A frame that is neither known nor starting belongs to an instance of the setup.
                self.roots.extend(is_start.then_some(self.histories.len()));
                self.add_history(name)
            });
        self.frames[index].1 = Some(part);
        self.histories[index].procedure = Some(&programs.procedures[&programs.parts[&part].0].1);
        let child = match kind {
            ActivityKind::Child(child) => Some(self.add_history(child)),
            _ => None,
        };
        let (entries, next) = (
            &mut self.histories[index].entries,
            &mut self.frames[index].2,
        );
        match (kind, entries.last_mut()) {
            (ActivityKind::Action(site), _) if !is_start => entries.push(Entry {
                site: site as usize,
                ..std::mem::take(next)
            }),
            (ActivityKind::Receive(hash), _) => next.consumed.push(hash),
            (ActivityKind::Reply(hash), _) => next.replies.push(hash),
            (ActivityKind::Send(hash), Some(last)) => last.sent.push(hash),
            (ActivityKind::Child(_), Some(last)) => last.children.extend(child),
            _ => {}
        }
    }

    fn describe_instance(&self, root: usize, programs: &Programs) -> String {
        let mut text = String::new();
        for frame in list_frames(&self.histories, root) {
            let (name, Some(part), _) = &self.frames[frame] else {
                continue;
            };
            let (key, part_name) = programs.parts[part];
            let info = programs.procedures[&key].0;
            text += &format!("\n  {}.{part_name} at {:?}", info.name, name.member);
            for entry in &self.histories[frame].entries {
                let site = &info.sites[entry.site];
                text += &format!("\n    {}:{} {}", info.file, site.line, site.text);
            }
        }
        text
    }
}

/// Runs `steps` again, without the memo, and lists what the frames do.
fn list_activities(transitions: &Transitions, steps: &[Step]) -> Vec<Activity> {
    let semantics = Semantics::new(transitions);
    let mut state = semantics
        .create_initial_state()
        .expect("the schedule began in this state");
    let mut activities = Vec::new();
    for &step in steps {
        if let Some(cause) = step.input.get_cause() {
            let input = match cause {
                Cause::Action(index) => NodeInput::Action(index),
                Cause::Message(id) => NodeInput::Message(&transitions.get_message(id).bytes),
            };
            let node = step.node as usize;
            let bytes = &transitions.get_state(state.nodes[node]).bytes;
            let mut outcomes = transitions.get_machine().run_input(node, bytes, input);
            activities.append(&mut outcomes[step.outcome as usize].activities);
        }
        let enabled = semantics
            .find_step(&state, step)
            .expect("the schedule took this step");
        semantics
            .apply_step(&mut state, &enabled)
            .expect("the schedule passed");
    }
    activities
}

/// Checks every instance that starts in one of the random schedules of `options`.
pub fn check_conformance(
    system: &System,
    machine: SystemMachine,
    options: &SearchOptions,
) -> ConformanceReport {
    let programs = Programs::new(system, &machine);
    let has_disk_faults = machine.has_disk_faults();
    let machine = Arc::new(machine.enable_tracing());
    let mut report = ConformanceReport::default();
    for index in 0..options.schedule_count {
        report.schedule_count += 1;
        let transitions = Transitions::with_watchdog(machine.clone(), Arc::default(), 0);
        let steps = match list_steps_without_continuation(&transitions, options, index) {
            Ok(steps) => steps,
            Err(violation) => {
                report.violation = Some(format!(
                    "schedule {index} fails by itself, so run `pavane check` first: {violation}"
                ));
                return report;
            }
        };
        let mut recording = Recording::default();
        for activity in list_activities(&transitions, &steps) {
            recording.add_activity(activity, &programs);
        }
        for &root in &recording.roots {
            let frames = list_frames(&recording.histories, root);
            // An old disk, or a failover, makes a durable frame repeat steps whose outputs never left.
            let can_repeat = |&frame: &usize| {
                let name = recording.frames[frame].0;
                name.frame.is_durable()
                    && (has_disk_faults
                        || name.member.get_group_index().is_some()
                        || machine.has_failovers(name.member))
            };
            match allows_instance(&recording.histories, root) {
                Ok(true) => {
                    report.instance_count += 1;
                    let counts = frames
                        .iter()
                        .map(|&frame| recording.histories[frame].entries.len() as u64);
                    report.action_count += counts.sum::<u64>();
                }
                Ok(false) if !frames.iter().any(can_repeat) => {
                    let instance = recording.describe_instance(root, &programs);
                    report.violation = Some(format!(
                        "in schedule {index}, these frames follow no path of the global program:{instance}"
                    ));
                    return report;
                }
                _ => report.undecided_count += 1,
            }
        }
    }
    report
}
