//! The planned operations of an operator, and failovers under contention.

use std::sync::atomic::{AtomicBool, Ordering};

use rand::prelude::*;

use super::{Fault, Nemesis};
use crate::client::Client;
use crate::cluster::Node;

const HOT_WRITER_COUNT: usize = 8;
/// Bounds the history that one writer adds, and its run after a panic of the nemesis.
const MAX_HOT_COMMIT_COUNT: usize = 1000;

impl Nemesis<'_> {
    pub(super) fn run_move(&mut self, mut targets: Vec<&Node>) {
        targets.dedup_by_key(|node| node.group.clone());
        if self.random.random_bool(0.5) {
            self.run.cluster.apply_action("kill", targets.clone());
            for node in &targets {
                std::fs::remove_dir_all(&node.data_directory).unwrap();
            }
        }
        self.run.cluster.apply_action("move", targets);
    }

    pub(super) fn run_hot_keys(&mut self, targets: &[&Node]) {
        let run = self.run;
        let key_set = self.random.random_range(0..self.probes.len());
        let is_stopping = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            let key_lists: [&[usize]; 4] = [&[0, 1], &[1, 2], &[0, 1, 2], &[0]];
            for keys in key_lists.into_iter().cycle().take(HOT_WRITER_COUNT) {
                let mut client = Client::new(run);
                scope.spawn(move || {
                    for _ in (0..MAX_HOT_COMMIT_COUNT)
                        .take_while(|_| !is_stopping.load(Ordering::Relaxed))
                    {
                        client.require_commit(key_set, keys);
                    }
                });
            }
            self.commit_on_all_shards();
            run.cluster.apply_action("restart", targets.to_vec());
            self.run_restart(Fault::Kill, targets);
            self.commit_on_all_shards();
            is_stopping.store(true, Ordering::Relaxed);
        });
    }
}
