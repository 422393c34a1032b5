//! Gives a new cluster, or one that has run without, a controller. It can be repeated after any step.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use control_plane::protocol::{apply, initialize};
use control_plane::{Credential, Deployment};
use pavane_runtime::config::{Manifest, PermitScope};

use super::apply::{ApplyArguments, Request};
use super::client::{CALL_TIMEOUT, ControllerClient, Refused};
use super::deployment::{Manifests, Plane};
use super::executables::{list_executables, upload_executables};
use super::operations::Fleet;
use super::plan::{plan_steps, print_plan};
use super::tokens::{Token, TokenIssuer, get_token_path, print_join_instructions};
use super::{CONTROLLER_KIND, CONTROLLER_REPLICA_COUNT, FleetRecord, get_control_directory};
use crate::cluster::Cluster;
use crate::cluster::bootstrap::offer_permits;
use crate::files::lock_directory;
use crate::output::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// `stored_record` is that of an interrupted command. Returns `None` for a dry run.
pub(super) fn create_fleet(
    arguments: &ApplyArguments,
    request: &Request,
    stored_record: Option<FleetRecord>,
) -> Result<Option<Fleet>> {
    let (root, topology, is_new) = (&request.root, &request.topology, stored_record.is_none());
    let mut record = stored_record.map_or_else(FleetRecord::for_operator, Ok)?;
    let files = list_executables(
        &request.executables,
        &request.kinds,
        record.get_signing_key()?,
    )?;
    let target = request.create_target(1);
    let mut manifests = Manifests {
        data: request.preview_manifest()?,
        control: resolve_controller(request, is_new)?,
    };
    let deployment = manifests.clone().deploy_target(&target, topology, &files)?;
    let stored = match Cluster::find(&Plane::Data.get_directory(root))? {
        Some(cluster) if is_new => select_stored_nodes(&cluster, deployment.clone())?,
        _ => Deployment::default(),
    };
    print_plan(&plan_steps(
        &stored,
        &deployment,
        &target,
        &BTreeSet::new(),
    )?)?;
    if arguments.dry_run {
        return Ok(None);
    }

    let timeout = arguments.timeout.get_duration();
    let install = (arguments.install).with_executables(request.executables.clone());
    manifests.data = (install.install_cluster(Plane::Data.get_directory(root), timeout)?).manifest;
    if is_new {
        create_controller(root, &manifests.control, &record)?;
    }
    let issuer = TokenIssuer {
        root,
        manifests: &manifests,
        verifying_key: &record.verifying_key,
    };
    let tokens = write_tokens(&issuer, request)?;
    wait_for_controller(
        &manifests.open_cluster(Plane::Control, root),
        root,
        &record.credential,
        timeout,
    )?;
    let mut fleet = Fleet::connect(root, record.clone(), CALL_TIMEOUT)?;
    if fleet.view.deployment.nodes.is_empty() {
        upload_executables(&mut fleet.client, &root.join("bin"), &files)?;
        let deployment = manifests.clone().deploy_target(&target, topology, &files)?;
        let (base_revision, target) = (fleet.view.state.revision, target.clone());
        fleet.submit_request(|credential| apply::Request {
            credential,
            base_revision,
            target,
            deployment,
        })?;
    }
    ensure!(
        (&fleet.view.target, &fleet.view.deployment.build) == (&target, &files),
        "an interrupted command has given the controller another topology or build; first repeat that command"
    );
    issuer.invite_machines(&mut fleet.client, &tokens)?;
    record.is_creating = false;
    record.save(root)?;
    fleet.refresh_view()?;
    Ok(Some(fleet))
}

fn resolve_controller(request: &Request, is_new: bool) -> Result<Manifest> {
    let previous = (!is_new)
        .then(|| get_control_directory(&request.root).load_manifest())
        .transpose()?;
    let topology =
        (request.topology).derive_controller(CONTROLLER_KIND, CONTROLLER_REPLICA_COUNT)?;
    let manifest = Manifest::resolve_topology(&topology, previous.as_ref())?;
    ensure!(
        previous.is_none_or(
            |previous| (previous.tls, &previous.nodes) == (manifest.tls, &manifest.nodes)
        ),
        "the controller is being created, and this topology changes its machines; \
         if no node of the cluster has run, delete its directories and begin again"
    );
    Ok(manifest)
}

/// Returns the part of `deployment` that `cluster` already has.
fn select_stored_nodes(cluster: &Cluster, mut deployment: Deployment) -> Result<Deployment> {
    for node in &cluster.manifest.nodes {
        ensure!(
            !cluster.directory.has_hosted_node(&cluster.manifest, node)?,
            "node `{}` has run in {}, which an agent cannot share with the operator; copy cluster.json, tls/ and bin/ to a new directory, and run this command there",
            node.name,
            cluster.directory.get_root().display()
        );
    }
    deployment.domains.clear();
    (deployment.nodes).retain(|name, _| cluster.manifest.find_node(name).is_some());
    Ok(deployment)
}

/// Writes `control/` and then `fleet.json`. Until the latter exists, no token does.
fn create_controller(root: &Path, manifest: &Manifest, record: &FleetRecord) -> Result<()> {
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
    record.save(root)
}

/// It keeps the tokens of an interrupted command, which agents may already have.
fn write_tokens(issuer: &TokenIssuer, request: &Request) -> Result<Vec<Token>> {
    let (mut tokens, cluster_id) = (Vec::new(), issuer.manifests.control.cluster_id);
    for machine in &request.topology.machines {
        tokens.push(
            match Token::load(&get_token_path(issuer.root, &machine.name)) {
                Ok(token)
                    if (&token.machine, token.control.cluster_id) == (machine, cluster_id) =>
                {
                    token
                }
                _ => {
                    let token = issuer.create_token(machine, true)?;
                    issuer.save_token(&token).map(|_| token)?
                }
            },
        );
    }
    print_join_instructions(issuer.root, tokens.len()).map(|()| tokens)
}

/// Delivers the permits of the replicas of `controller`, and makes `credential` the operator's.
fn wait_for_controller(
    controller: &Cluster,
    root: &Path,
    credential: &Credential,
    timeout: Duration,
) -> Result<()> {
    let nodes = controller.manifest.nodes.iter();
    let machines = Vec::from_iter(nodes.filter_map(|node| node.machine.as_deref())).join(", ");
    print_line(format_args!("Waiting for the controller, on {machines}"))?;
    let mut client = ControllerClient::new(root, credential.clone())?;
    let (key, deadline) = (credential.key.clone(), Instant::now() + timeout);
    let request = initialize::Request { key };
    loop {
        offer_permits(controller, PermitScope::ThisBoot)?;
        match client.call_within(&request, Duration::ZERO) {
            Err(error) if !error.is::<Refused>() && Instant::now() < deadline => {
                std::thread::sleep(POLL_INTERVAL)
            }
            result => {
                return result.with_context(|| {
                    format!("start the agents of {machines}, and repeat this command")
                });
            }
        }
    }
}
