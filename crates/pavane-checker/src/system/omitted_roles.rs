//! The unreplicated roles of a kind, which `run_unreplicated` omits. They must be those of its log.

use std::collections::BTreeSet;

use pavane_core::{NodeKind, PartInfo, RoleId, RoleProgram};

use super::plan::{Plan, get_procedure_key};
use crate::scenario::Scenario;

fn list_omitted_programs(kind: &NodeKind) -> Vec<&RoleProgram> {
    let programs = kind.programs.iter();
    let has_log = programs.clone().any(|program| program.role.is_replicated);
    (programs.filter(|program| has_log && !program.role.is_replicated)).collect()
}

fn format_role_names(programs: &[&RoleProgram]) -> String {
    let names = programs.iter().map(|program| program.role.info.name);
    format!("`{}`", Vec::from_iter(names).join("`, `"))
}

/// The procedures that can run in a scenario: all but those whose starts it limits to 0.
struct EnabledProcedures<'a> {
    plan: &'a Plan,
    scenario: &'a Scenario,
}

impl EnabledProcedures<'_> {
    fn list_parts(&self, program: &RoleProgram) -> Vec<&'static PartInfo> {
        let limits = self.scenario.limits.starts.iter();
        let disabled_keys = Vec::from_iter(
            limits
                .filter(|(_, limit)| *limit == 0)
                .flat_map(|(name, _)| self.plan.find_procedure(name)),
        );
        let parts = program.parts.iter().copied();
        (parts.filter(|part| !disabled_keys.contains(&get_procedure_key(part)))).collect()
    }

    fn share_procedure(&self, left: &RoleProgram, right: &RoleProgram) -> bool {
        let [left, right] = [left, right].map(|program| {
            BTreeSet::from_iter(self.list_parts(program).into_iter().map(get_procedure_key))
        });
        !left.is_disjoint(&right)
    }

    /// Returns whether one protocol starts the procedures of `programs`, and those connect all of them.
    fn is_one_protocol(&self, programs: &[&RoleProgram]) -> bool {
        let mut remaining = programs.to_vec();
        let mut connected = Vec::from_iter(remaining.pop());
        while let Some(program) = connected.pop() {
            connected
                .extend(remaining.extract_if(.., |other| self.share_procedure(program, other)));
        }
        let parts = programs.iter().flat_map(|program| self.list_parts(program));
        let protocols = parts.filter_map(|part| part.trigger.map(|_| part.procedure.protocol));
        remaining.is_empty() && BTreeSet::from_iter(protocols).len() <= 1
    }
}

impl Plan {
    /// Fails if an omitted role can have a purpose other than the log. A log is one protocol, and
    /// affects the roles that run only through its port.
    pub(super) fn verify_omitted_roles(&self, scenario: &Scenario) -> Result<(), String> {
        let enabled = EnabledProcedures {
            plan: self,
            scenario,
        };
        let running = Vec::from_iter(self.groups.iter().flat_map(|(kind, _)| {
            let omits_roles = !list_omitted_programs(kind).is_empty();
            (kind.programs.iter()).filter(move |program| program.role.is_replicated || !omits_roles)
        }));
        for (kind, _) in &self.groups {
            let omitted = list_omitted_programs(kind);
            let is_involved = |program: &&_| {
                running
                    .iter()
                    .any(|other| enabled.share_procedure(program, other))
            };
            if omitted.iter().any(is_involved) || !enabled.is_one_protocol(&omitted) {
                return Err(format!(
                    "`run_unreplicated` would omit the roles {} of `{}`, which are not only its log; \
                     run that kind with its log, or host its other roles on a kind of their own",
                    format_role_names(&omitted),
                    kind.name
                ));
            }
        }
        Ok(())
    }

    /// Lists the roles that no node runs, because the scenario omits them.
    pub(super) fn list_omitted_roles(&self) -> Vec<RoleId> {
        let (mut omitted, mut running) = (Vec::new(), Vec::new());
        for (kind, _) in &self.groups {
            let has_omissions = !self.membership.is_replication_enabled()
                && !list_omitted_programs(kind).is_empty();
            for program in kind.programs.iter() {
                let ids = program
                    .role
                    .info
                    .list_roles()
                    .into_iter()
                    .map(|role| role.id);
                match has_omissions && !program.role.is_replicated {
                    true => omitted.extend(ids),
                    false => running.extend(ids),
                }
            }
        }
        omitted.retain(|role| !running.contains(role));
        omitted
    }

    /// Lists what a pass assumes about the omitted roles.
    pub(super) fn list_omission_contracts(&self) -> BTreeSet<String> {
        let groups = self.groups.iter();
        (groups.filter(|_| !self.membership.is_replication_enabled()))
            .map(|(kind, _)| list_omitted_programs(kind))
            .filter(|omitted| !omitted.is_empty())
            .map(|omitted| {
                format!(
                    "the omitted roles {} only implement the log",
                    format_role_names(&omitted)
                )
            })
            .collect()
    }
}
