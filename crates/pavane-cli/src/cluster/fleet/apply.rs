//! `pavane cluster apply`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use control_plane::protocol::{apply, deploy, initialize};
use control_plane::{Credential, Deployment, MachineState, MoveCause, Target};
use pavane_runtime::config::{MachineSpec, Manifest, PermitScope, Topology};

use super::client::{ControllerClient, Refused};
use super::deployment::{Manifests, Plane};
use super::executables::{
    Download, describe_build, fetch_executable, list_executables, upload_executables,
};
use super::operations::Fleet;
use super::plan::{list_unavailable_machines, plan_rebalancing, plan_steps};
use super::tokens::{Token, TokenIssuer, draw_secret, get_token_path};
use super::{CONTROLLER_KIND, CONTROLLER_REPLICA_COUNT, FleetRecord, get_control_directory};
use crate::cluster::bootstrap::offer_permits;
use crate::cluster::builds::Build;
use crate::cluster::install::InstallArguments;
use crate::cluster::survey::ClusterStatus;
use crate::cluster::{Cluster, DirectoryArgument, TimeoutArgument, start_local_nodes};
use crate::files::{lock_directory, read_text};
use crate::output::{format_count, print_line};

const CONTROLLER_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args, Debug)]
#[command(mut_arg("topology", |argument| argument.required(true).help("The topology")))]
pub struct ApplyArguments {
    #[command(flatten)]
    pub directory: DirectoryArgument,
    /// Verifies the topology and prints the plan, and changes nothing
    #[arg(long)]
    dry_run: bool,
    /// Also moves nodes from the fuller machines to the emptier ones, such as those that were added
    #[arg(long)]
    rebalance: bool,
    /// Returns once the controller has the topology
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    timeout: TimeoutArgument,
    #[command(flatten)]
    install: InstallArguments,
}

/// A topology file, and what it needs.
struct Request {
    topology: Topology,
    text: String,
    kinds: BTreeSet<String>,
}

impl Request {
    fn create_target(&self, id: u64, build: Vec<control_plane::Executable>) -> Target {
        let machines = self.topology.machines.iter();
        Target {
            id,
            topology: self.text.clone(),
            machines: machines.map(|machine| machine.name.clone()).collect(),
            build,
            rebalanced_nodes: Vec::new(),
        }
    }
}

fn print_plan(steps: &[String]) -> Result<()> {
    print_line(if steps.is_empty() {
        "Plan: no change"
    } else {
        "Plan:"
    })?;
    (steps.iter()).try_for_each(|step| print_line(format_args!("  {step}")))
}

fn print_join_instructions(root: &Path, token_count: usize) -> Result<()> {
    print_line(format_args!(
        "Wrote {} to {}. On each of those machines, run: pavane agent --data-dir DIR --token MACHINE.token",
        format_count(token_count, "token"),
        root.join("tokens").display()
    ))
}

impl ApplyArguments {
    pub fn apply_topology(self) -> Result<()> {
        let path = self.install.topology.as_deref().expect("clap requires it");
        let text = read_text(path)?;
        let topology = Topology::parse(&text, path)?;
        let kinds = topology
            .groups
            .iter()
            .map(|group| group.kind.clone())
            .collect();
        let request = Request {
            topology,
            text,
            kinds,
        };
        let directory = self.directory.resolve_directory()?;
        let root = directory.get_root();
        let mut fleet = match FleetRecord::load(root)? {
            None if request.topology.machines.is_empty() => {
                return self.apply_locally(root, &request);
            }
            Some(record) if !record.is_creating => {
                let mut fleet = Fleet::open(root)?;
                self.change_target(&mut fleet, &request)?;
                fleet
            }
            record => match self.create_fleet(root, &request, record)? {
                Some(fleet) => fleet,
                None => return Ok(()),
            },
        };
        if self.dry_run {
            return Ok(());
        }
        invite_new_machines(&mut fleet, &request.topology)?;
        if fleet.is_operator() {
            // A backup includes the executables of its directory.
            let cluster = fleet.open_cluster()?;
            let download = Download::fetch(&mut fleet.client, root, &fleet.view.target.build)?;
            download.map_or(Ok(()), |download| download.install(&cluster))?;
        }
        if self.no_wait {
            return print_line(
                "The controller has the topology; `pavane cluster status` shows the progress",
            );
        }
        fleet.wait_for_convergence(self.timeout.get_duration(), true)
    }

    /// Returns the directory of the executables that the arguments name, or else of those in `root`.
    fn find_executables(&self, root: &Path, request: &Request) -> Result<PathBuf> {
        let installed = root.join("bin");
        if let Some(kind) = request.kinds.first()
            && !self.install.names_build()
            && installed.exists()
        {
            return self
                .install
                .validate_topology(&installed.join(kind))
                .map(|()| installed);
        }
        let directory = self.install.prepare_executables(&request.kinds)?;
        Ok(directory.expect("a topology selects the current package"))
    }

    /// Returns the manifest that `init` would write.
    fn preview_manifest(
        &self,
        root: &Path,
        request: &Request,
        executables: &Path,
    ) -> Result<Manifest> {
        let topology = Topology {
            scalable_kinds: Build::inspect(executables, request.kinds.clone())
                .list_scalable_kinds(),
            ..request.topology.clone()
        };
        let previous = Cluster::find(&Plane::Data.get_directory(root))?;
        Ok(Manifest::resolve_topology(
            &topology,
            previous.as_ref().map(|cluster| &cluster.manifest),
        )?)
    }

    fn apply_locally(&self, root: &Path, request: &Request) -> Result<()> {
        if !self.dry_run {
            return start_local_nodes(
                &self.install,
                &self.directory,
                None,
                self.timeout.get_duration(),
            );
        }
        let executables = self.install.prepare_executables(&request.kinds)?;
        let manifest = self.preview_manifest(root, request, &executables.unwrap_or_default())?;
        print_plan(&[format!(
            "run {} on this host",
            format_count(manifest.nodes.len(), "node")
        )])
    }

    /// Gives a new cluster, or one that has run without, a controller. It can be repeated after any step.
    /// Returns `None` for a dry run.
    fn create_fleet(
        &self,
        root: &Path,
        request: &Request,
        record: Option<FleetRecord>,
    ) -> Result<Option<Fleet>> {
        let executables = self.find_executables(root, request)?;
        let target = request.create_target(1, list_executables(&executables, &request.kinds)?);
        let control_directory = get_control_directory(root);
        let previous_control = record
            .is_some()
            .then(|| control_directory.load_manifest())
            .transpose()?;
        let control =
            (request.topology).derive_controller(CONTROLLER_KIND, CONTROLLER_REPLICA_COUNT)?;
        let mut manifests = Manifests {
            data: self.preview_manifest(root, request, &executables)?,
            control: Manifest::resolve_topology(&control, previous_control.as_ref())?,
        };
        let restart_advice =
            "if no node of the cluster has run, delete its directories and begin again";
        ensure!(
            previous_control.is_none_or(|previous| (previous.tls, &previous.nodes)
                == (manifests.control.tls, &manifests.control.nodes)),
            "the controller is being created, and this topology changes its machines; {restart_advice}"
        );
        let mut stored = Deployment::default();
        let deployment = manifests
            .clone()
            .deploy_target(&target, &request.topology)?;
        if let Some(cluster) =
            Cluster::find(&Plane::Data.get_directory(root))?.filter(|_| record.is_none())
        {
            for node in &cluster.manifest.nodes {
                ensure!(
                    !cluster.directory.has_hosted_node(&cluster.manifest, node)?,
                    "node `{}` has run in {}, which an agent cannot share with the operator; copy cluster.json, tls/ and bin/ to a new directory, and run this command there",
                    node.name,
                    root.display()
                );
            }
            stored = Deployment {
                domains: Default::default(),
                ..deployment.clone()
            };
            stored
                .nodes
                .retain(|name, _| cluster.manifest.find_node(name).is_some());
        }
        print_plan(&plan_steps(
            &stored,
            &deployment,
            &target,
            &BTreeSet::new(),
        )?)?;
        if self.dry_run {
            return Ok(None);
        }

        let install = self.install.with_executables(executables);
        manifests.data = install
            .install_cluster(Plane::Data.get_directory(root))?
            .manifest;
        let mut record = match record {
            Some(record) => record,
            None => create_controller(root, &manifests.control)?,
        };
        let issuer = TokenIssuer {
            root,
            manifests: &manifests,
        };
        let mut tokens = Vec::new();
        for machine in &request.topology.machines {
            let stored = Token::load(&get_token_path(root, &machine.name)).ok();
            let stored = stored.filter(|token| {
                (&token.machine, token.control.cluster_id)
                    == (machine, manifests.control.cluster_id)
            });
            tokens.push(stored.map_or_else(|| issuer.create_token(machine, true), Ok)?);
        }
        tokens
            .iter()
            .try_for_each(|token| issuer.save_token(token).map(drop))?;
        print_join_instructions(root, tokens.len())?;

        self.wait_for_controller(root, &manifests, &record.credential)?;
        let mut fleet = Fleet::connect(root, record.credential.clone())?;
        if fleet.view.deployment.nodes.is_empty() {
            let target = Target {
                id: fleet.view.target.id + 1,
                ..target.clone()
            };
            upload_executables(&mut fleet.client, &root.join("bin"), &target.build)?;
            let deployment = manifests
                .clone()
                .deploy_target(&target, &request.topology)?;
            fleet.submit_request(|credential| apply::Request { credential, target })?;
            let base_revision = fleet.view.state.revision;
            fleet.submit_request(|credential| deploy::Request {
                credential,
                base_revision,
                deployment,
                cause: MoveCause::Proposed,
            })?;
        }
        ensure!(
            (&fleet.view.target.topology, &fleet.view.target.build)
                == (&target.topology, &target.build),
            "an interrupted command has given the controller another topology or build; first repeat that command"
        );
        issuer.invite_machines(&mut fleet.client, &tokens)?;
        record.is_creating = false;
        record.save(root)?;
        fleet.refresh_view()?;
        Ok(Some(fleet))
    }

    /// Delivers the permits of the controller's replicas, and makes `credential` the operator's.
    fn wait_for_controller(
        &self,
        root: &Path,
        manifests: &Manifests,
        credential: &Credential,
    ) -> Result<()> {
        let cluster = manifests.open_cluster(Plane::Control, root);
        let machines = cluster
            .manifest
            .nodes
            .iter()
            .filter_map(|node| node.machine.as_deref());
        let machines = Vec::from_iter(machines).join(", ");
        print_line(format_args!("Waiting for the controller, on {machines}"))?;
        let mut client = ControllerClient::new(root, credential.clone())?;
        let (request, timeout) = (
            initialize::Request {
                key: credential.key.clone(),
            },
            self.timeout.get_duration(),
        );
        let deadline = Instant::now() + timeout;
        loop {
            offer_permits(&cluster, PermitScope::ThisBoot)?;
            match client.call_within(&request, Duration::ZERO) {
                Err(error) if !error.is::<Refused>() && Instant::now() < deadline => {
                    std::thread::sleep(CONTROLLER_POLL_INTERVAL)
                }
                result => {
                    return result.with_context(|| {
                        format!("start the agents of {machines}, and repeat this command")
                    });
                }
            }
        }
    }

    /// Verifies the change and prints its plan, and unless this is a dry run gives it to the controller.
    fn change_target(&self, fleet: &mut Fleet, request: &Request) -> Result<()> {
        let (current, topology) = (fleet.view.target.clone(), &request.topology);
        let executables = self
            .install
            .names_build()
            .then(|| self.find_executables(&fleet.root, request))
            .transpose()?;
        let files = match &executables {
            Some(directory) => list_executables(directory, &request.kinds)?,
            None => {
                let directory = tempfile::tempdir()?;
                let file = current.build.iter().min_by_key(|file| file.chunk_count);
                let file = file.context("the controller has no build")?;
                let path =
                    fetch_executable(&mut fleet.client, &fleet.root, file, directory.path())?;
                self.install.validate_topology(&path)?;
                current.build.clone()
            }
        };
        let mut target = request.create_target(current.id, files);

        let mut cluster = fleet.open_cluster()?;
        let survey = ClusterStatus::run(&mut cluster)?;
        let mut manifests = Manifests::parse(&fleet.view.deployment)?;
        manifests.data = cluster.manifest.clone();
        let unavailable_machines = list_unavailable_machines(&fleet.view.state);
        let resolved = manifests.resolve_topology(
            topology,
            &describe_build(&target.build)?,
            &unavailable_machines,
        )?;
        ensure!(
            survey.accepts_nodes(&resolved.data.nodes[cluster.manifest.nodes.len()..]),
            "the running build cannot work beside the added nodes; first apply the new build, and then add them"
        );
        if let Some(directory) = executables
            .as_ref()
            .filter(|_| target.build != current.build)
        {
            let updated = resolved.open_cluster(Plane::Data, &fleet.root);
            Build::inspect(directory, request.kinds.clone())
                .verify_compatibility(&updated, &survey)?;
        }
        let is_added = |machine: &&MachineSpec| !current.machines.contains(&machine.name);
        if let Some(machine) = topology
            .machines
            .iter()
            .find(is_added)
            .filter(|_| fleet.is_operator())
        {
            let (root, manifests) = (&fleet.root, &resolved);
            TokenIssuer { root, manifests }.verify_authorities(machine)?;
        }
        if self.rebalance {
            let unbalanced = resolved.clone().deploy_target(&target, topology)?;
            target.rebalanced_nodes = plan_rebalancing(&unbalanced, &unavailable_machines)?;
        }
        target.id += u64::from(target != current);
        let next = resolved.deploy_target(&target, topology)?;
        print_plan(&plan_steps(
            &fleet.view.deployment,
            &next,
            &target,
            &unavailable_machines,
        )?)?;
        if self.dry_run {
            return Ok(());
        }
        if let Some(directory) = executables.filter(|_| target.build != current.build) {
            let mut files = target.build.clone();
            files.retain(|file| !current.build.contains(file));
            upload_executables(&mut fleet.client, &directory, &files)?;
        }
        fleet.submit_request(|credential| apply::Request { credential, target })
    }
}

/// Writes `control/` and then `fleet.json`. Until the latter exists, no token does.
fn create_controller(root: &Path, manifest: &Manifest) -> Result<FleetRecord> {
    let _lock = lock_directory(root)?;
    ensure!(
        !super::is_managed(root),
        "another command is creating the controller"
    );
    let directory = get_control_directory(root);
    ensure!(
        !directory.get_root().join("nodes").exists(),
        "{} has a replica of an earlier controller; delete it",
        directory.get_root().display()
    );
    _ = std::fs::remove_dir_all(directory.get_root());
    directory.install_manifest(manifest)?;
    for node in &manifest.nodes {
        directory.issue_permit(manifest.cluster_id, &node.name, 0)?;
    }
    let credential = Credential {
        machine: None,
        key: draw_secret()?,
    };
    let record = FleetRecord::new(credential, None);
    record.save(root).map(|()| record)
}

fn invite_new_machines(fleet: &mut Fleet, topology: &Topology) -> Result<()> {
    let machines = Vec::from_iter(topology.machines.iter().filter(|machine| {
        let status = fleet.view.state.machines.get(&machine.name);
        status.is_some_and(|status| status.state == MachineState::Uninvited)
    }));
    if machines.is_empty() {
        return Ok(());
    }
    if !fleet.is_operator() {
        return print_line(
            "For each added machine, run `pavane cluster token MACHINE` in the operator's directory",
        );
    }
    let (root, manifests) = (&fleet.root, &Manifests::parse(&fleet.view.deployment)?);
    for machine in &machines {
        TokenIssuer { root, manifests }.issue_token(&mut fleet.client, machine)?;
    }
    print_join_instructions(root, machines.len())
}
