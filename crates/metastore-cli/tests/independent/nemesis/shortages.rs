//! A store that fills its `disk_limit_bytes`, while the recording clients continue.

use rand::distr::Alphanumeric;
use rand::prelude::*;
use serde_json::json;

use super::Nemesis;
use crate::client::Client;

const VALUE_BYTES: usize = 128 << 10;
/// Their values exceed the limit of the topology.
const MAX_KEY_COUNT: usize = 1024;

impl Nemesis<'_> {
    /// Writes or deletes a key that no check follows. The tag puts all of them on one shard. Returns false if that is full.
    fn write_filler(&mut self, index: usize, has_value: bool) -> bool {
        let value = has_value.then(|| {
            String::from_iter(
                (&mut self.random)
                    .sample_iter(Alphanumeric)
                    .take(VALUE_BYTES)
                    .map(char::from),
            )
        });
        let request_id = self.run.recorder.get_time();
        let body = json!({"client_id": "filler", "request_id": request_id, "writes": [{"key": format!("{{filler}}{index}"), "value": value}]});
        let cluster = self.run.cluster;
        let mut connection = cluster.create_connection(cluster.list_gateways()[0]);
        self.run
            .retry_until_success("a write of the filler", |timeout| {
                match connection.post_json("/v1/commit", &body, timeout).ok()? {
                    (200, _) => Some(true),
                    (507, _) => Some(false),
                    (429 | 500 | 503 | 504, _) => None,
                    (code, response) => {
                        panic!("status {code}: {}", String::from_utf8_lossy(&response))
                    }
                }
            })
    }

    /// Fills a shard, overwrites its keys, and deletes them. It must then take half of them again, without and with a failover.
    pub fn run_shortages(&mut self) {
        for has_failover in [false, true] {
            println!(
                "{:.3} s: Shortage",
                self.run.recorder.get_time() as f64 / 1e9
            );
            self.run.recorder.add_count("fault: Shortage", 1);
            let key_count = (0..MAX_KEY_COUNT).find(|&index| !self.write_filler(index, true));
            let key_count = key_count.expect("the shard refuses growth");
            assert!(key_count >= 8, "the shard is full after {key_count} keys");
            (0..4 * key_count).for_each(|index| _ = self.write_filler(index % key_count, true));
            self.run_probes(Client::read_at_all_gateways);
            if has_failover {
                let nodes = self.run.cluster.query_status(&[]);
                let leaders = Vec::from_iter(
                    nodes
                        .iter()
                        .filter(|node| node.kind == "shard" && node.is_leader == Some(true)),
                );
                self.run.cluster.apply_action("kill", leaders.clone());
                self.run_probes(Client::read_at_all_gateways);
                self.run.cluster.apply_action("start", leaders);
            }
            self.delete_fillers(key_count);
            let run = self.run;
            for index in 0..key_count / 2 {
                run.retry_until_success("a write to the emptied shard", |_| {
                    self.write_filler(index, true).then_some(())
                });
            }
            self.delete_fillers(key_count / 2);
            self.run.cluster.query_status(&["--wait"]);
            self.verify_service();
        }
    }

    fn delete_fillers(&mut self, key_count: usize) {
        for index in 0..key_count {
            assert!(
                self.write_filler(index, false),
                "a deletion is refused as full"
            );
        }
    }
}
