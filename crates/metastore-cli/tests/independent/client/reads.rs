//! Reads and scans.

use std::time::Duration;

use rand::prelude::*;
use serde::Deserialize;
use serde_json::json;

use super::{Client, FIRST_ATTEMPT_TIMEOUT};
use crate::history::Operation;
use crate::keys::{DATA_KEY_COUNT, LEASE_KEY, format_prefix};

#[derive(Deserialize)]
struct ResponseItem {
    key: String,
    value: Option<String>,
    version: Option<u64>,
}

#[derive(Deserialize)]
struct ItemsResponse {
    items: Vec<ResponseItem>,
    #[serde(default)]
    has_more: bool,
}

impl Client<'_> {
    pub fn issue_random_read(&mut self) {
        let gateway_index = self.index % self.gateways.len();
        let key_set = self.choose_key_set();
        // Short timeouts keep the client active during a fault; long ones observe delayed answers.
        let timeout = FIRST_ATTEMPT_TIMEOUT * if self.random.random_bool(0.1) { 10 } else { 1 };
        match self.random.random_range(0..10) {
            0 => self.scan_key_set(gateway_index, key_set, timeout),
            1 => self.read_log_end(gateway_index, timeout),
            choice => {
                let max_key_count = if choice < 4 { DATA_KEY_COUNT } else { 1 };
                let mut keys = self.choose_keys(max_key_count.min(2)..=max_key_count);
                if choice == 2 {
                    keys.push(LEASE_KEY);
                }
                self.read_keys(gateway_index, key_set, &keys, timeout);
            }
        }
    }

    /// Returns once every gateway has answered a read of every key of `key_set`.
    pub fn read_at_all_gateways(&mut self, key_set: usize) {
        let keys = Vec::from_iter(0..=LEASE_KEY);
        for gateway_index in 0..self.gateways.len() {
            self.run.retry_until_success("a read", |timeout| {
                self.read_keys(gateway_index, key_set, &keys, timeout)
            });
        }
    }

    /// Returns `None` if the attempt fails.
    pub fn read_keys(
        &mut self,
        gateway_index: usize,
        key_set: usize,
        keys: &[usize],
        timeout: Duration,
    ) -> Option<()> {
        let run = self.run;
        let names = Vec::from_iter(keys.iter().map(|&key| run.keys.get_key_name(key_set, key)));
        let call_time = run.recorder.get_time();
        let response: ItemsResponse =
            (self.call_gateway(gateway_index, "read", &json!({"keys": names}), timeout)).ok()?;
        let returned_names = response.items.iter().map(|item| item.key.as_str());
        assert_eq!(Vec::from_iter(returned_names), names);
        let name = match keys.len() {
            1 => "single-key read",
            _ => "multi-key read",
        };
        self.record_items(name, call_time, key_set, keys, &response.items);
        Some(())
    }

    /// Records each page as a read of the keys up to its last item, or of all remaining keys.
    fn scan_key_set(&mut self, gateway_index: usize, key_set: usize, timeout: Duration) {
        let get_name = |key| self.run.keys.get_key_name(key_set, key);
        let names: [&str; DATA_KEY_COUNT] = std::array::from_fn(get_name);
        let limit = *[1, 2, 3, 100, 100].choose(&mut self.random).unwrap();
        let mut start_key: usize = 0;
        loop {
            let after = start_key.checked_sub(1).map(|key| names[key]);
            let body = json!({"prefix": format_prefix(key_set), "after": after, "limit": limit});
            let call_time = self.run.recorder.get_time();
            let Ok(ItemsResponse { items, has_more }) =
                self.call_gateway(gateway_index, "scan", &body, timeout)
            else {
                return;
            };
            let mut remaining_keys = start_key..DATA_KEY_COUNT;
            assert!(
                items.len() <= limit
                    && (items.iter()).all(|item| remaining_keys.any(|key| names[key] == item.key)),
                "scan {body} returned too many keys, or an unknown, repeated or unordered one"
            );
            let end_key = match has_more {
                true => remaining_keys.start,
                false => DATA_KEY_COUNT,
            };
            let keys = Vec::from_iter(start_key..end_key);
            self.record_items("scan page", call_time, key_set, &keys, &items);
            if !has_more || items.is_empty() {
                return;
            }
            start_key = end_key;
        }
    }

    /// Records those of `keys` that `items` omits as absent.
    fn record_items(
        &mut self,
        name: &str,
        call_time: i64,
        key_set: usize,
        keys: &[usize],
        items: &[ResponseItem],
    ) {
        let items = keys.iter().map(|&key| {
            let key_name = self.run.keys.get_key_name(key_set, key);
            let item = items.iter().find(|item| item.key == key_name);
            let (value, version) =
                item.map_or((None, None), |item| (item.value.clone(), item.version));
            assert_eq!(
                value.is_some(),
                version.is_some(),
                "{key_name} has value {value:?} and version {version:?}"
            );
            self.versions[key_set][key] = version;
            (key, value.zip(version))
        });
        let operation = Operation::Read {
            key_set,
            items: items.collect(),
        };
        (self.run.recorder).record_operation(name, call_time, operation);
    }
}
