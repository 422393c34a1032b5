//! The result of one scenario, as JSON and as text.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;

use pavane_html::CoveredSite;
use serde::Serialize;

use super::diagnosis::Diagnosis;
use crate::machine::{Site, ViewPropertyKind};
use crate::scenario::Scenario;
use crate::search::{Engine, Exploration};
use crate::transitions::Transitions;
use crate::violation::Violation;

/// The verdict on one scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every ordering within the budgets was covered, and every property holds.
    Passed,
    /// A limit other than a budget ended the search, and no property failed until then.
    Incomplete,
    /// A property failed.
    Violation,
}

/// One budget of a scenario.
#[derive(Clone, Debug, Serialize)]
pub struct BoundReport {
    /// What it limits.
    pub name: String,
    /// The limit, or [`Self::UNLIMITED`].
    pub limit: u16,
    /// The number of states in which it disabled a step.
    pub cutoff_count: u64,
}

impl BoundReport {
    /// The [`Self::limit`] of a fault that only other budgets limit.
    pub const UNLIMITED: u16 = u16::MAX;
}

impl fmt::Display for BoundReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, limit, .. } = self;
        match (self.limit, self.cutoff_count) {
            (Self::UNLIMITED, _) => write!(formatter, "{name} unlimited"),
            (_, 0) => write!(formatter, "{name} <= {limit}"),
            (_, count) => write!(
                formatter,
                "{name} <= {limit} (cut off in {})",
                format_count(count, "state")
            ),
        }
    }
}

/// One property that a search checks.
#[derive(Clone, Debug, Serialize)]
pub struct PropertyReport {
    /// Its class, such as `invariant` or `deadlock freedom`.
    pub kind: &'static str,
    /// The name that the scenario gives it.
    pub name: Option<String>,
}

/// Lists the properties of `scenario` that its search has checked, grouped by kind.
pub(super) fn list_properties(
    scenario: &Scenario,
    has_checked_quiescence: bool,
) -> Vec<PropertyReport> {
    let list_views = |is_selected: fn(ViewPropertyKind) -> bool| {
        let checks = scenario.view_checks.iter();
        checks.filter_map(move |check| is_selected(check.kind).then_some(&check.name))
    };
    let invariants =
        (scenario.node_invariants.iter().map(|check| &check.name)).chain(list_views(|kind| {
            kind.is_pairwise() || kind == ViewPropertyKind::Global
        }));
    let (models, monitors): (Vec<_>, Vec<_>) = scenario
        .monitors
        .iter()
        .partition(|monitor| monitor.is_linearizability);
    let mut properties = vec![("assertions", None)];
    properties.extend(invariants.map(|name| ("invariant", Some(name))));
    properties.extend(
        monitors
            .iter()
            .map(|monitor| ("monitor", Some(&monitor.name))),
    );
    properties.extend(models.first().map(|_| ("linearizability", None)));
    properties.extend(
        scenario
            .goals
            .iter()
            .map(|goal| ("reachability goal", Some(&goal.0))),
    );
    if has_checked_quiescence {
        properties.push(("deadlock freedom", None));
        let has_failures = scenario
            .limits
            .permanent_failures
            .values()
            .any(|&count| count > 0);
        let kind = if has_failures {
            "progress with failed nodes"
        } else {
            "progress"
        };
        properties.extend(scenario.fair_procedures.iter().map(|_| (kind, None)));
        let goals = list_views(|kind| kind == ViewPropertyKind::Progress);
        properties.extend(goals.map(|name| ("progress goal", Some(name))));
    }
    let create_report = |(kind, name): (_, Option<&String>)| PropertyReport {
        kind,
        name: name.cloned(),
    };
    properties.into_iter().map(create_report).collect()
}

/// The coverage of one kind of site.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CoverageReport {
    /// The number of sites that some step reached.
    pub reached_count: usize,
    /// Their locations and texts, so that the reports of a suite can be merged.
    pub reached: Vec<String>,
    /// Those of the others.
    pub unreached: Vec<String>,
}

/// The result of one scenario.
#[derive(Clone, Debug, Serialize)]
pub struct ScenarioReport {
    /// The scenario, with its size.
    pub name: String,
    /// The verdict.
    pub result: Verdict,
    /// The number of nodes, without the clients.
    pub node_count: usize,
    /// The number of clients.
    pub client_count: usize,
    /// The largest number of protocol messages between distinct nodes in flight.
    pub peak_in_flight: usize,
    /// The number of explored states.
    pub state_count: u64,
    /// The number of explored transitions.
    pub transition_count: u64,
    /// The number of executions, if the engine enumerates them.
    pub execution_count: Option<u64>,
    /// The length of the longest explored path.
    pub depth: u64,
    /// The wall time.
    pub elapsed_seconds: f64,
    /// The trace of the violation.
    pub trace_path: Option<PathBuf>,
    /// The HTML viewer of that trace.
    pub viewer_path: Option<PathBuf>,
    /// A trace that reaches `peak_in_flight`.
    pub peak_trace_path: Option<PathBuf>,
    /// The failed property.
    pub violation: Option<Violation>,
    /// Why the search is incomplete.
    pub incomplete_reason: Option<String>,
    /// The largest smaller scenarios that pass, if a limit has ended the search.
    pub completed_bounds: Vec<super::CompletedBound>,
    /// The engine.
    pub engine: Engine,
    /// The reductions that were on.
    pub reductions: Vec<&'static str>,
    /// The contracts that the result assumes. It is compositional if there is one.
    pub contracts: Vec<String>,
    /// Whether deadlocks, leaked frames and progress were checked.
    pub has_checked_quiescence: bool,
    /// The properties that were checked.
    pub properties: Vec<PropertyReport>,
    /// The inputs from `context` that the code has read, and of which it got only some values.
    pub sampled_values: BTreeSet<&'static str>,
    /// Whether the scenario has accepted samples in place of needed variants, or of the choices in its setup.
    pub has_omitted_variants: bool,
    /// The requests, timers and conditions of which neither the setup nor the search has run a statement.
    pub unstarted_procedures: BTreeSet<String>,
    /// Every budget.
    pub bounds: Vec<BoundReport>,
    /// Whether each `sometimes` property was reached.
    pub sometimes: BTreeMap<String, bool>,
    /// The coverage of statements, branches and crash points.
    pub coverage: BTreeMap<&'static str, CoverageReport>,
    /// Every site that `coverage` counts, for the HTML report.
    #[serde(skip)]
    pub sites: Vec<CoveredSite>,
    /// An estimate of the base-10 logarithm of the number of orderings within the budgets.
    pub estimated_orderings_log10: Option<f64>,
    /// An upper bound on the probability that a hash collision hid a state.
    pub collision_probability: f64,
    /// What makes an incomplete search large.
    pub diagnosis: Option<Diagnosis>,
    /// Remarks of the engine.
    pub notes: Vec<String>,
    /// What the user should change, although the verdict is valid.
    pub warnings: Vec<String>,
}

impl ScenarioReport {
    /// Creates the report without what only the runner knows: names, paths and times.
    pub(super) fn new(
        transitions: &Transitions,
        engine: Engine,
        exploration: &Exploration,
    ) -> Self {
        let layout = transitions.get_layout();
        let budgets = layout
            .budgets
            .iter()
            .enumerate()
            .filter(|(_, budget)| !budget.name.is_empty());
        let bounds = budgets.map(|(index, budget)| BoundReport {
            name: budget.name.clone(),
            limit: budget.limit,
            cutoff_count: exploration.cutoff_counts.get(index).copied().unwrap_or(0),
        });
        let goals = layout.goals.iter().enumerate();
        let (reached_sites, mut coverage) = (
            transitions.list_reached_sites(),
            BTreeMap::<_, CoverageReport>::new(),
        );
        let convert_site = |site: Site| CoveredSite {
            key: format!("{:x}", site.id),
            is_reached: reached_sites.contains(&site.id),
            site: site.into(),
        };
        let sites = transitions.get_machine().list_sites();
        let sites = Vec::from_iter(sites.into_iter().map(convert_site));
        for CoveredSite {
            site, is_reached, ..
        } in &sites
        {
            let entry = coverage.entry(site.kind).or_default();
            let sites = if *is_reached {
                &mut entry.reached
            } else {
                &mut entry.unreached
            };
            sites.push(format!("{} {}", site.location, site.description));
            entry.reached_count = entry.reached.len();
        }
        // Fingerprints keep 126 bits. Under symmetry, nodes are also compared by 64-bit colours.
        let (states, nodes) = (exploration.state_count as f64, layout.nodes.len() as f64);
        let colour_pairs = if exploration.reductions.contains(&"symmetry") {
            states * nodes * nodes
        } else {
            0.0
        };
        let violation = exploration
            .counterexample
            .as_ref()
            .map(|found| found.violation.clone());
        Self {
            name: String::new(),
            result: match (&violation, &exploration.incomplete_reason) {
                (Some(_), _) => Verdict::Violation,
                (None, Some(_)) => Verdict::Incomplete,
                (None, None) => Verdict::Passed,
            },
            node_count: layout.nodes.len(),
            client_count: 0,
            peak_in_flight: exploration.peak_in_flight,
            state_count: exploration.state_count,
            transition_count: exploration.transition_count,
            execution_count: exploration.execution_count,
            depth: exploration.depth,
            elapsed_seconds: 0.0,
            trace_path: None,
            viewer_path: None,
            peak_trace_path: None,
            incomplete_reason: exploration
                .incomplete_reason
                .clone()
                .filter(|_| violation.is_none()),
            completed_bounds: Vec::new(),
            violation,
            engine,
            reductions: exploration.reductions.clone(),
            contracts: Vec::new(),
            has_checked_quiescence: exploration.has_checked_quiescence && layout.checks_quiescence,
            properties: Vec::new(),
            sampled_values: BTreeSet::new(),
            has_omitted_variants: false,
            unstarted_procedures: BTreeSet::new(),
            bounds: bounds.collect(),
            sometimes: goals
                .map(|(i, name)| (name.clone(), transitions.get_reached_goals() >> i & 1 == 1))
                .collect(),
            coverage,
            sites,
            estimated_orderings_log10: None,
            collision_probability: states * states / 2f64.powi(127) + colour_pairs / 2f64.powi(65),
            diagnosis: None,
            notes: exploration.notes.clone(),
            warnings: Vec::new(),
        }
    }

    pub(super) fn set_incomplete(&mut self, reason: String) {
        (self.result, self.violation) = (Verdict::Incomplete, None);
        self.incomplete_reason = Some(reason);
    }

    /// Returns what a pass claims: its properties, and the values that it has only sampled.
    fn format_claims(&self) -> String {
        let kinds = self
            .properties
            .chunk_by(|left, right| left.kind == right.kind);
        let kinds = kinds.map(|properties| match &properties[0] {
            PropertyReport { kind, name: None } => (*kind).to_owned(),
            PropertyReport { kind, .. } => format_count(properties.len() as u64, kind),
        });
        let mut text = format!(": {}", Vec::from_iter(kinds).join(", "));
        if !self.sampled_values.is_empty() {
            text += &format!(
                "; sampled: {}",
                Vec::from_iter(self.sampled_values.iter().copied()).join(", ")
            );
        }
        text
    }

    fn write_headline(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_passed = self.result == Verdict::Passed;
        let qualifier = if is_passed && !self.contracts.is_empty() {
            ", compositional"
        } else {
            ""
        };
        let claims = if is_passed {
            self.format_claims()
        } else {
            String::new()
        };
        let verdict = match self.result {
            Verdict::Passed if self.has_omitted_variants => match self.has_checked_quiescence {
                true => "passed, sampled",
                false => "passed, safety only, sampled",
            },
            Verdict::Passed if self.has_checked_quiescence => "passed, complete",
            Verdict::Passed => "passed, safety only",
            Verdict::Incomplete => "INCOMPLETE",
            Verdict::Violation => "VIOLATION",
        };
        let Self {
            name,
            node_count,
            client_count,
            state_count,
            ..
        } = self;
        writeln!(
            formatter,
            "{name}: {verdict}{qualifier} ({:.1} s, {}, {}, {}){claims}",
            self.elapsed_seconds,
            format_count(*node_count as u64, "node"),
            format_count(*client_count as u64, "client"),
            format_count(*state_count, "state"),
        )?;
        self.violation
            .iter()
            .try_for_each(|violation| writeln!(formatter, "  {violation}"))?;
        self.incomplete_reason
            .iter()
            .try_for_each(|reason| writeln!(formatter, "  {reason}"))?;
        (self.completed_bounds.iter()).try_for_each(|bound| writeln!(formatter, "  {bound}"))?;
        self.trace_path.iter().try_for_each(|path| {
            writeln!(formatter, "  replay it: pavane replay {}", path.display())
        })?;
        self.viewer_path.iter().try_for_each(|path| {
            writeln!(formatter, "  view it in a browser: {}", path.display())
        })?;
        if is_passed && !self.unstarted_procedures.is_empty() {
            let names = Vec::from_iter(self.unstarted_procedures.iter().map(String::as_str));
            writeln!(formatter, "  never started: {}", names.join(", "))?;
        }
        self.warnings
            .iter()
            .try_for_each(|warning| writeln!(formatter, "  warning: {warning}"))
    }

    /// Returns one line for each site that was not reached, unless a violation ended the search.
    pub fn format_unreached_sites(&self) -> String {
        let kinds = self.coverage.iter().filter(|_| self.trace_path.is_none());
        kinds
            .flat_map(|(kind, coverage)| {
                coverage
                    .unreached
                    .iter()
                    .map(move |site| format!("    unreached {kind}: {site}\n"))
            })
            .collect()
    }

    fn write_statistics(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "  {} transitions", self.transition_count)?;
        self.execution_count
            .iter()
            .try_for_each(|count| write!(formatter, ", {count} executions"))?;
        writeln!(
            formatter,
            ", depth {}, peak of {} messages in flight",
            self.depth, self.peak_in_flight
        )?;
        write!(
            formatter,
            "  engine {}",
            format!("{:?}", self.engine).to_lowercase()
        )?;
        if !self.reductions.is_empty() {
            write!(formatter, " with {}", self.reductions.join(", "))?;
        }
        if let Some(logarithm) = self.estimated_orderings_log10 {
            write!(
                formatter,
                "; an estimated 10^{logarithm:.0} orderings; collision probability {:.0e}",
                self.collision_probability
            )?;
        }
        writeln!(formatter)?;
        self.notes
            .iter()
            .try_for_each(|note| writeln!(formatter, "  note: {note}"))
    }
}

pub(super) fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// The alternate form, `{:#}`, also prints the statistics, bounds and coverage of a search that is not incomplete.
impl fmt::Display for ScenarioReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_headline(formatter)?;
        let is_verbose = formatter.alternate() || self.result == Verdict::Incomplete;
        if is_verbose {
            self.write_statistics(formatter)?;
        }
        if !is_verbose || self.trace_path.is_some() {
            return Ok(());
        }
        for PropertyReport { kind, name } in &self.properties {
            if let Some(name) = name.as_ref().filter(|_| formatter.alternate()) {
                writeln!(formatter, "  {kind}: {name}")?;
            }
        }
        self.contracts
            .iter()
            .try_for_each(|contract| writeln!(formatter, "  assumes: {contract}"))?;
        if !self.has_checked_quiescence {
            writeln!(
                formatter,
                "  not checked: deadlocks, leaked frames and progress"
            )?;
        }
        let bounds = self.bounds.iter().map(BoundReport::to_string);
        writeln!(formatter, "  bounds: {}", Vec::from_iter(bounds).join("; "))?;
        for (name, _) in self
            .sometimes
            .iter()
            .filter(|(_, is_reached)| !**is_reached)
        {
            writeln!(formatter, "  not reached: {name}")?;
        }
        let describe = |(kind, coverage): (_, &CoverageReport)| {
            format!(
                "{kind} {}/{}",
                coverage.reached_count,
                coverage.reached_count + coverage.unreached.len()
            )
        };
        writeln!(
            formatter,
            "  coverage: {}",
            Vec::from_iter(self.coverage.iter().map(describe)).join(", ")
        )?;
        let Some(diagnosis) = &self.diagnosis else {
            return Ok(());
        };
        let (state_count, message_count) = (diagnosis.node_state_count, diagnosis.message_count);
        writeln!(
            formatter,
            "  {state_count} node states and {message_count} messages. The fields with the most values:"
        )?;
        diagnosis
            .fields
            .iter()
            .try_for_each(|(name, count)| writeln!(formatter, "    {count:>9}  {name}"))?;
        writeln!(formatter, "  The lines that begin the most transitions:")?;
        diagnosis
            .lines
            .iter()
            .try_for_each(|(name, count)| writeln!(formatter, "    {count:>9}  {name}"))?;
        (diagnosis.causes.iter())
            .try_for_each(|cause| writeln!(formatter, "  likely cause: {cause}."))
    }
}
