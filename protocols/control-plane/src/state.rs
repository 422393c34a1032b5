//! The target, and what the controller tells its clients.

use pavane::prelude::*;
use pavane::{Gauge, Gauges};

use crate::{Assignment, Controller, Executable, FleetState, MachineReport, MachineStatus, Target};

pub(crate) fn refuse_as_invalid<T>(message: impl Into<String>) -> Result<T, Refusal> {
    Err(Refusal::new(RefusalKind::Invalid, message.into()))
}

pub(crate) fn refuse_as_unavailable<T>(message: String) -> Result<T, Refusal> {
    Err(Refusal::new(RefusalKind::Unavailable, message))
}

impl Gauges for Controller {
    fn list_gauges(&self) -> Vec<Gauge> {
        let machines = self.deployment.domains.keys();
        let problem_count = machines
            .filter_map(|name| Some(self.reports.get(name)?.problems.len()))
            .sum();
        [
            ("controller_agent_problems", problem_count),
            (
                "controller_suspected_machines",
                self.suspected_machines.len(),
            ),
            ("controller_moving_nodes", self.moving_nodes.len()),
            (
                "controller_healing_suspended",
                self.is_healing_suspended().into(),
            ),
        ]
        .map(|(name, value)| (name, value as u64))
        .into()
    }
}

impl Controller {
    pub(crate) fn set_target(&mut self, target: Target) -> Result<(), Refusal> {
        if target == *self.target {
            return Ok(());
        }
        let is_stored = |file: &Executable| {
            (0..file.chunk_count).all(|index| self.chunks.contains_key(&(file.hash.clone(), index)))
        };
        if target.id != self.target.id + 1 || !target.build.iter().all(is_stored) {
            return refuse_as_invalid(
                "another command has applied a topology in the meantime; run this one again",
            );
        }
        // The name of a machine that has left may be used again, but not its key.
        for machine in &target.machines {
            if self.is_retired(machine) {
                self.enrollments.remove(machine);
                self.reports.remove(machine);
            }
        }
        *self.target = target;
        *self.revision += 1;
        self.discard_unused_chunks();
        Ok(())
    }

    /// It also discards an upload that is in progress, whose target is then refused.
    pub(crate) fn discard_unused_chunks(&mut self) {
        let files = Vec::from_iter(self.target.build.iter().chain(&self.deployment.build));
        (self.chunks).retain(|(hash, _), _| files.iter().any(|file| file.hash == *hash));
    }

    pub(crate) fn change_running(&mut self, is_running: bool) {
        *self.is_down = !is_running;
        *self.revision += 1;
        if !is_running {
            self.restarts.retain(|_, _| false);
        }
    }

    pub(crate) fn handle_heartbeat(
        &mut self,
        machine: &String,
        known_revision: u64,
        report: MachineReport,
        context: &mut Context,
    ) -> Assignment {
        self.discard_used_invitation(machine);
        self.record_contact(machine, context);
        let mut obsolete_directories = report.stale_directories.clone();
        obsolete_directories.retain(|directory| self.is_obsolete(directory));
        self.reports.insert(machine.clone(), report);
        let is_news = known_revision != *self.revision && !self.deployment.nodes.is_empty();
        Assignment {
            revision: *self.revision,
            deployment: is_news.then(|| (*self.deployment).clone()),
            is_running: !*self.is_down,
            is_retired: self.is_retired(machine),
            restarts: self.grant_restarts(machine),
            obsolete_directories,
        }
    }

    pub(crate) fn describe_fleet(&self, known_revision: u64) -> FleetState {
        let describe_machine = |machine: &String| {
            let status = MachineStatus {
                state: self.get_machine_state(machine),
                report: self.reports.get(machine).cloned().unwrap_or_default(),
            };
            (machine.clone(), status)
        };
        let machines = (self.target.machines.iter()).chain(self.deployment.domains.keys());
        FleetState {
            revision: *self.revision,
            documents: (known_revision != *self.revision)
                .then(|| ((*self.target).clone(), (*self.deployment).clone())),
            is_running: !*self.is_down,
            machines: machines.map(describe_machine).collect(),
            moving_nodes: self.moving_nodes.keys().cloned().collect(),
            move_candidates: self.list_move_candidates(),
            restarting_nodes: self.restarts.keys().cloned().collect(),
            is_healing_suspended: self.is_healing_suspended(),
        }
    }
}
