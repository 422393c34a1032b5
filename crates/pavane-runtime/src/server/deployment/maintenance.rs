//! Proves on request that a replica's disk syncs, and stores the moves that are proposed in its group.

use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::config::{ClusterId, ConfigError, load_checksummed, save_checksummed};
use crate::control::{DiskProof, MoveProposal};

const RECORD_VERSION: u32 = 1;

/// The file `maintenance` in a replica's directory.
#[derive(Serialize, Deserialize)]
struct MaintenanceRecord {
    cluster_id: ClusterId,
    /// See [`DiskProof::record_id`].
    record_id: u64,
    proposals: Vec<MoveProposal>,
}

/// Writes and syncs the record at `path`, with its previous contents if it has any.
fn rewrite_record(path: &Path, cluster_id: ClusterId) -> Result<DiskProof, ConfigError> {
    let record = load_checksummed::<MaintenanceRecord>(path, RECORD_VERSION)?
        .filter(|record| record.cluster_id == cluster_id)
        .unwrap_or_else(|| MaintenanceRecord {
            cluster_id,
            record_id: rand::random(),
            proposals: Vec::new(),
        });
    save_checksummed(path, RECORD_VERSION, &record)?;
    Ok(DiskProof {
        token: rand::random(),
        record_id: record.record_id,
        proposals: record.proposals,
    })
}

pub(super) struct DiskProber {
    path: PathBuf,
    cluster_id: ClusterId,
    /// The id and the start of the latest probe.
    latest_probe: Option<(u64, Instant)>,
    /// A probe has its own thread, so that the node keeps answering while its disk hangs.
    thread: Option<JoinHandle<Result<DiskProof, String>>>,
    result: Option<Result<DiskProof, String>>,
}

impl DiskProber {
    pub fn new(node_directory: &Path, cluster_id: ClusterId) -> Self {
        Self {
            path: node_directory.join("maintenance"),
            cluster_id,
            latest_probe: None,
            thread: None,
            result: None,
        }
    }

    /// Starts the probe `probe_id` unless it is the latest one, and returns its result once it has one.
    /// `write_start` is the start of the log's write in progress, which must not precede the probe.
    pub fn poll_probe(
        &mut self,
        probe_id: u64,
        write_start: Option<Instant>,
    ) -> Option<Result<DiskProof, String>> {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            let result = thread.join();
            self.result = Some(result.unwrap_or_else(|_| Err("the probe has panicked".to_owned())));
        }
        match self.latest_probe {
            _ if self.thread.is_some() => None,
            Some((id, start)) if id == probe_id => (self.result.clone())
                .filter(|_| write_start.is_none_or(|write_start| write_start >= start)),
            _ => {
                self.start_probe(probe_id);
                self.result.clone()
            }
        }
    }

    fn start_probe(&mut self, probe_id: u64) {
        (self.latest_probe, self.result) = (Some((probe_id, Instant::now())), None);
        let (path, cluster_id) = (self.path.clone(), self.cluster_id);
        let run_probe =
            move || rewrite_record(&path, cluster_id).map_err(|error| error.to_string());
        match (thread::Builder::new().name("disk-probe".to_owned())).spawn(run_probe) {
            Ok(thread) => self.thread = Some(thread),
            Err(error) => self.result = Some(Err(format!("cannot start a thread: {error}"))),
        }
    }

    /// Durably replaces the stored proposals, if `token` is that of the latest probe.
    pub fn store_proposals(
        &mut self,
        token: u64,
        proposals: Vec<MoveProposal>,
    ) -> Result<(), String> {
        let proof = match &mut self.result {
            Some(Ok(proof)) if proof.token == token => proof,
            _ => return Err("another command has probed it since, or it has restarted".to_owned()),
        };
        // A failed write may still have replaced the file.
        proof.proposals.clone_from(&proposals);
        let record = MaintenanceRecord {
            cluster_id: self.cluster_id,
            record_id: proof.record_id,
            proposals,
        };
        save_checksummed(&self.path, RECORD_VERSION, &record).map_err(|error| error.to_string())
    }
}

impl Drop for DiskProber {
    /// A late write would replace the proposals that the next start of the node stores.
    fn drop(&mut self) {
        _ = self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_for_proof(prober: &mut DiskProber, probe_id: u64) -> DiskProof {
        loop {
            if let Some(result) = prober.poll_probe(probe_id, None) {
                return result.unwrap();
            }
            thread::yield_now();
        }
    }

    #[test]
    fn later_probe_or_restart_voids_a_token_and_keeps_the_proposals() {
        let directory = tempfile::tempdir().unwrap();
        let create_prober = || DiskProber::new(directory.path(), ClusterId(1));
        let proposals = vec![MoveProposal {
            node_index: 1,
            generation: 2,
            record_ids: [3].into(),
        }];
        let mut prober = create_prober();
        let first = wait_for_proof(&mut prober, 1);
        (prober.store_proposals(first.token, proposals.clone())).unwrap();
        wait_for_proof(&mut prober, 2);
        // A delayed request of the first command does not make its token valid again.
        let repeated = wait_for_proof(&mut prober, 1);
        assert!(prober.store_proposals(first.token, Vec::new()).is_err());

        prober = create_prober();
        assert!(prober.store_proposals(repeated.token, Vec::new()).is_err());
        let last = wait_for_proof(&mut prober, 1);
        assert_eq!(
            (last.record_id, last.proposals),
            (first.record_id, proposals)
        );
    }

    #[test]
    fn probe_awaits_an_earlier_write_of_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let mut prober = DiskProber::new(directory.path(), ClusterId(1));
        let write_start = Instant::now() - std::time::Duration::from_millis(1);
        wait_for_proof(&mut prober, 1);
        assert!(prober.poll_probe(1, Some(write_start)).is_none());
        assert!(prober.poll_probe(1, Some(Instant::now())).is_some());
    }
}
