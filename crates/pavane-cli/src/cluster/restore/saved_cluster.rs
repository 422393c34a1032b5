//! What one backup holds, or the backups of all machines of an earlier release.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pavane_runtime::backup::{ImageChunk, Source, convert_node_directory};
use pavane_runtime::config::{ClusterDirectory, Manifest, NodeEntry};

use crate::cluster::backup::index::{BackupIndex, get_data_path};
use crate::cluster::bootstrap::list_durable_nodes;
use crate::cluster::builds::Build;
use crate::cluster::summarize_items;
use crate::files::{read_bytes, update_file};

/// A part of a node's image.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum ImagePart {
    File(PathBuf),
    /// A directory in a backup of version 1.
    NodeDirectory(PathBuf),
}

pub struct SavedCluster {
    pub manifest: Manifest,
    pub time_ms: u64,
    /// By the name of each node whose data is saved.
    pub parts: BTreeMap<String, Vec<ImagePart>>,
    /// The directory of the executables, unless they are of an earlier release.
    pub executables: Option<PathBuf>,
}

impl ImagePart {
    /// Returns false if the saved node had never written.
    fn has_data(&self) -> Result<bool> {
        Ok(match self {
            Self::File(path) => {
                let mut empty_frame = Vec::new();
                ImageChunk::Records(0, Vec::new()).write_frame(&mut empty_frame)?;
                path.metadata()?.len() > empty_frame.len() as u64
            }
            Self::NodeDirectory(path) => pavane_wal::Directory::find_end_offset(path)? != Some(0),
        })
    }

    pub fn write_chunks(&self, output: &mut impl Write) -> Result<()> {
        let (Self::File(path) | Self::NodeDirectory(path)) = self;
        let result = match self {
            Self::File(_) => {
                File::open(path).and_then(|mut file| io::copy(&mut file, output).map(drop))
            }
            Self::NodeDirectory(_) => convert_node_directory(path, output),
        };
        result.with_context(|| format!("cannot copy {}", path.display()))
    }
}

fn load_backup(root: &Path) -> Result<(BackupIndex, Manifest)> {
    let (index, temporary) = (BackupIndex::load(root)?, tempfile::tempdir()?);
    index.verify_checksums(root)?;
    let directory = ClusterDirectory::new(temporary.path());
    update_file(
        &directory.get_manifest_path(),
        serde_json::to_vec(&index.manifest)?,
    )?;
    let mut manifest = (directory.load_manifest())
        .with_context(|| format!("{} has an invalid manifest", root.display()))?;
    ClusterDirectory::new(root).merge_recorded_placements(&mut manifest);
    Ok((index, manifest))
}

/// Whether the empty log of `node` at `path`, in a backup of version 1, had never been written.
fn is_unwritten(path: &Path, node: &NodeEntry, index: &BackupIndex, manifest: &Manifest) -> bool {
    let record = read_bytes(&path.join("empty-log.json")).unwrap_or_default();
    let record: serde_json::Value = serde_json::from_slice(&record).unwrap_or_default();
    // Release 0.3.0, which wrote no checksums, did not list the nodes with data either.
    !index.checksums.is_empty()
        && record["is_lost"] != true
        && !manifest.bootstrapped_groups.contains(&node.name)
        && !manifest.bootstrapped_groups.contains(node.get_group_name())
}

impl SavedCluster {
    /// Reads the backups at `roots`, and verifies their checksums.
    pub fn load(roots: &[PathBuf]) -> Result<Self> {
        let mut backups = Result::<Vec<_>>::from_iter(roots.iter().map(|root| load_backup(root)))?;
        if backups.iter().all(|(index, _)| index.version == 1) {
            return Self::merge_machine_backups(roots, &backups);
        }
        ensure!(
            roots.len() == 1,
            "a backup of this release holds the whole cluster, so pass only one"
        );
        let (root, (index, manifest)) = (&roots[0], backups.remove(0));
        let list_parts = |node: &NodeEntry| {
            let paths =
                [Source::Records, Source::Entries].map(|source| get_data_path(node, source));
            let paths = paths
                .into_iter()
                .filter(|path| index.checksums.contains_key(path));
            (
                node.name.clone(),
                paths.map(|path| ImagePart::File(root.join(path))).collect(),
            )
        };
        let saved_nodes = manifest
            .nodes
            .iter()
            .filter(|node| index.node_names.contains(&node.name));
        Ok(Self {
            parts: saved_nodes.map(list_parts).collect(),
            manifest,
            time_ms: index.time_ms,
            executables: Some(root.join("bin")),
        })
    }

    /// Each replica keeps its own log. The group's first recovery compares them, as in the release that wrote them.
    fn merge_machine_backups(
        roots: &[PathBuf],
        backups: &[(BackupIndex, Manifest)],
    ) -> Result<Self> {
        let mut manifest = backups[0].1.clone();
        for (root, (_, other)) in roots.iter().zip(backups) {
            let create_message = || {
                format!(
                    "{} and {} are of different clusters",
                    roots[0].display(),
                    root.display()
                )
            };
            ensure!(other.cluster_id == manifest.cluster_id, create_message());
            (manifest.merge_placement(&other.get_placement()))
                .map_err(anyhow::Error::msg)
                .with_context(create_message)?;
            manifest
                .bootstrapped_groups
                .extend(other.bootstrapped_groups.clone());
        }
        let mut parts = BTreeMap::new();
        for node in &manifest.nodes {
            let mut directories = Vec::new();
            for (root, (index, _)) in roots.iter().zip(backups) {
                let backup = ClusterDirectory::new(root);
                let path = backup.get_node_directory(&node.name);
                let generation = backup
                    .load_last_generation(&node.name, manifest.cluster_id)?
                    .unwrap_or(0);
                if index.node_names.contains(&node.name)
                    && let Some(end_offset) = pavane_wal::Directory::find_end_offset(&path)?
                    && generation >= node.min_data_generation
                    && (end_offset > 0 || is_unwritten(&path, node, index, &manifest))
                {
                    directories.push((generation, end_offset, path));
                }
            }
            // A machine's backup also has the directories that were left behind on it, or copied to it.
            if let Some((_, _, path)) = directories.into_iter().max() {
                parts.insert(node.name.clone(), vec![ImagePart::NodeDirectory(path)]);
            }
        }
        let time_ms = backups
            .iter()
            .map(|(index, _)| index.time_ms)
            .fold(0, u64::max);
        Ok(Self {
            manifest,
            time_ms,
            parts,
            executables: None,
        })
    }

    /// Whether `node` existed at the time of the backup, which lacks its data.
    pub fn is_lost(&self, node: &NodeEntry) -> bool {
        self.manifest.find_node(&node.name).is_some() && !self.parts.contains_key(&node.name)
    }

    /// The logs in a backup of version 1 have the generations of their replicas, under which one with a lower
    /// generation in the restored `manifest` would count as replaced.
    pub fn keep_stored_generations(&self, manifest: &mut Manifest) {
        if self.is_legacy() {
            let nodes = manifest.nodes.iter_mut().zip(&self.manifest.nodes);
            for (node, saved) in nodes.filter(|(node, _)| node.group.is_some()) {
                node.generation = saved.generation;
            }
        }
    }

    fn is_legacy(&self) -> bool {
        (self.parts.values().flatten()).any(|part| matches!(part, ImagePart::NodeDirectory(_)))
    }

    /// The first recovery compares the logs of a backup of version 1, which needs all of them on full replicas.
    pub fn verify_witnesses(&self, manifest: &Manifest) -> Result<()> {
        ensure!(
            !self.is_legacy() || !manifest.nodes.iter().any(|node| node.is_witness),
            "nothing was restored: a backup of release 0.5.0 or earlier needs a topology without `witnesses`. Restore it \
             with one, start and back up that cluster, and restore the new backup with `witnesses`"
        );
        Ok(())
    }

    /// Fails if the backup has data of a node that stores nothing in `build`, and so would get no image.
    pub fn verify_durable_kinds(&self, manifest: &Manifest, build: &Build) -> Result<()> {
        for node in &manifest.nodes {
            let is_stateless = list_durable_nodes(std::slice::from_ref(node), build).is_empty();
            let parts = self.parts.get(&node.name).filter(|_| is_stateless);
            for part in parts.into_iter().flatten() {
                let parameters = manifest.get_parameters(&node.kind);
                ensure!(
                    parameters.get_or("Node", "drop_unknown_fields", false) || !part.has_data()?,
                    "nothing was restored: the backup has data of node `{}`, whose kind has no durable state in this build. \
                     Select the saved build with --executables, or set the parameter `drop_unknown_fields` to discard that data",
                    node.name
                );
            }
        }
        Ok(())
    }

    /// Fails if a group or node of the restored `manifest` would refuse to serve for lack of data.
    pub fn verify_completeness(&self, manifest: &Manifest, build: &Build) -> Result<()> {
        let mut names = Vec::new();
        for nodes in manifest
            .list_groups()
            .filter(|nodes| !nodes[0].is_removed())
        {
            let (kind, mut lost_nodes) = (&nodes[0].kind, list_durable_nodes(nodes, build));
            lost_nodes.retain(|node| self.is_lost(node));
            let (is_replicated, has_only_copy) = (build.descriptions.get(kind))
                .map_or((true, false), |kind| {
                    (kind.is_replicated, kind.has_unreplicated_data)
                });
            if is_replicated && 2 * lost_nodes.len() >= nodes.len()
                || has_only_copy && !manifest.get_settings(kind).allow_lost_disk
            {
                names.extend(lost_nodes.iter().map(|node| node.name.clone()));
            }
        }
        ensure!(
            names.is_empty(),
            "nothing was restored: the backup has no data of {}. Pass the backups of all machines; if one is lost, \
             pass --allow-incomplete, and run `pavane cluster accept-loss` after the first start",
            summarize_items(names.into_iter(), ", ")
        );
        Ok(())
    }
}
