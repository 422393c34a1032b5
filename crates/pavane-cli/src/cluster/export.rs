//! `export`, which moves stored data to another host.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use pavane_runtime::config::{ClusterDirectory, Manifest, NodeEntry, Topology};

use super::survey::ClusterStatus;
use super::{Cluster, DirectoryArgument, relocation, signal, summarize_items};
use crate::files::lock_directory;
use crate::output::{format_count, print_line};

#[derive(clap::Args, Debug)]
pub struct ExportArguments {
    /// The topology with the new hosts. Only its machines apply
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,
}

/// Returns whether `node` was on another machine at its last start in `directory`.
fn has_left_machine(directory: &ClusterDirectory, node: &NodeEntry) -> bool {
    let copy = ClusterDirectory::new(directory.get_node_directory(&node.name)).load_manifest();
    copy.is_ok_and(|copy| {
        (copy.nodes.iter()).any(|former| former.name == node.name && former.machine != node.machine)
    })
}

impl ExportArguments {
    /// It can be repeated after an interruption, and with a `cluster.json` that has the new hosts already.
    pub fn export_nodes(&self) -> Result<()> {
        let topology = Topology::load(&self.topology)?;
        let _lock = lock_directory(self.directory.open_cluster()?.directory.get_root())?;
        let mut previous = self.directory.open_cluster()?;
        let survey = ClusterStatus::run(&mut previous)?;
        survey.verify_agreement()?;
        let Manifest {
            nodes,
            machines,
            spare_machines,
            ..
        } = Manifest::resolve_topology(&topology, Some(&previous.manifest))?;
        ensure!(
            nodes.len() == previous.manifest.list_current_nodes().count(),
            "the topology adds nodes; add them with `pavane cluster init` before or after the export"
        );
        let mut manifest = Manifest {
            nodes,
            machines,
            spare_machines,
            ..previous.manifest.clone()
        };
        let build = previous.inspect_build();
        relocation::record_new_hosts(&previous, &survey, &mut manifest, &build, true)?;

        let Cluster { directory, .. } = &previous;
        let (mut sources, mut outdated_nodes) = (Vec::new(), Vec::new());
        for node in manifest.nodes.iter().filter(|node| node.is_exported) {
            let generation = directory.load_last_generation(&node.name, manifest.cluster_id)?;
            let generation = generation.unwrap_or(0);
            if directory.get_node_directory(&node.name).exists()
                && generation < node.data_move_generation
            {
                match generation < node.min_data_generation {
                    true => outdated_nodes.push(node),
                    false => sources.push(node),
                }
            }
        }
        // A move leaves such a directory behind. It is an error only on the machine that should have the current one.
        outdated_nodes.retain(|node| match sources.is_empty() {
            true => !has_left_machine(directory, node),
            false => sources.iter().any(|source| source.machine == node.machine),
        });
        sources.extend(outdated_nodes);
        ensure!(
            manifest != previous.manifest || manifest.nodes.iter().any(|node| node.is_exported),
            "the topology gives no node another host"
        );
        relocation::apply_new_addresses(&previous, &survey, &manifest, &build)?;
        let _node_locks = signal::lock_node_directories(&previous, sources.iter().copied())?;
        directory.install_manifest(&manifest)?;
        let (mut exported_count, mut omitted_names) = (0, Vec::new());
        let mut omits_hosted_node = false;
        for node in sources {
            match directory.export_node(&manifest, node)? {
                true => exported_count += 1,
                false => {
                    omits_hosted_node |= directory.has_hosted_node(&manifest, node)?;
                    omitted_names.push(node.name.clone());
                }
            }
            directory.record_placement(&node.name, &manifest)?;
        }
        print_line(format_args!(
            "Exported {}. Run this on each machine that gets another host. Then prepare the new host, copy nodes/ there, \
             run `pavane cluster up` there, and `pavane cluster bootstrap` on the old host",
            format_count(exported_count, "node")
        ))?;
        // A start with the wrong `--machine` leaves directories of nodes that were never hosted here.
        ensure!(
            omitted_names.is_empty() || exported_count > 0 && !omits_hosted_node,
            "the directories of these nodes are not their current ones, and were not exported: {}",
            summarize_items(omitted_names.into_iter(), ", ")
        );
        Ok(())
    }
}
