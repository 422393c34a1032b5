//! Turns the end of each request into statistics, claims for the verifier, and a history line.

use std::io;

use metastore_api::CommitResponse;

use super::generator::{Arrival, Body, Generator};
use super::history::{HistoryBuffer, HistoryResult};
use super::run::Run;
use super::statistics::{Outcome, Statistics};
use super::verifier::{Answers, ReadItem, SendPoint, SentCommit, ViolationKind, Write};
use super::wire::ItemReader;
use metastore_client::balancer::Attempts;

/// An outstanding request.
pub struct Request {
    pub arrival: Arrival,
    pub sent: SendPoint,
    pub attempts: Attempts,
    /// The attempts that may take effect: those that were sent, and not refused as without effect.
    pub undecided_count: u32,
    /// Whether a gateway refused the last attempt.
    pub is_refused: bool,
    /// When the balancer is next asked about it; 0 before the first time.
    pub decision_time_us: u64,
}

impl Request {
    pub fn new(arrival: Arrival, sent: SendPoint, attempts: Attempts) -> Self {
        Self {
            arrival,
            sent,
            attempts,
            undecided_count: 0,
            is_refused: false,
            decision_time_us: 0,
        }
    }

    fn as_commit(&self) -> Option<SentCommit<'_>> {
        let Body::Commit {
            identity,
            conditions,
            writes,
        } = &self.arrival.body
        else {
            return None;
        };
        Some(SentCommit {
            identity: *identity,
            sent: self.sent,
            conditions,
            writes,
        })
    }
}

pub struct Recorder<'a> {
    run: &'a Run,
    start_us: u64,
    pub statistics: Statistics,
    history: Option<HistoryBuffer<'a>>,
    answers: Answers,
    /// The items of the last read.
    items: Vec<ReadItem>,
    unpublished_position: Option<u64>,
    unpublished_writes: Vec<(Write, u64)>,
}

impl<'a> Recorder<'a> {
    pub fn new(
        run: &'a Run,
        start_us: u64,
        statistics: Statistics,
        history: Option<HistoryBuffer<'a>>,
    ) -> Self {
        Self {
            run,
            start_us,
            statistics,
            history,
            answers: Answers::default(),
            items: Vec::new(),
            unpublished_position: None,
            unpublished_writes: Vec::new(),
        }
    }

    pub fn record_response(&mut self, request: &Request, payload: &[u8], now_us: u64) {
        let recorded = match request.as_commit() {
            Some(commit) => self.record_commit(request, commit, payload, now_us),
            None => self.record_read(request, payload, now_us),
        };
        if recorded.is_none() {
            self.answers
                .violations
                .add(ViolationKind::MalformedResponse, || {
                    let name = &self.run.workload.operations
                        [request.arrival.operation_index as usize]
                        .name;
                    format!(
                        "the response to {name} is not valid for its request: {}",
                        payload[..payload.len().min(200)].escape_ascii()
                    )
                });
            self.record_failure(request, Outcome::Refused, now_us);
        }
    }

    /// Records a request that has no result.
    pub fn record_failure(&mut self, request: &Request, outcome: Outcome, now_us: u64) {
        let may_be_applied = request.undecided_count > 0;
        if let Some(commit) = request.as_commit().filter(|_| may_be_applied) {
            self.answers.add_unknown_outcome(commit);
        }
        self.statistics.record_outcome(
            &request.arrival,
            outcome,
            now_us.saturating_sub(self.start_us),
        );
        if let Some(history) = &mut self.history {
            history.add_line(
                request,
                now_us,
                if may_be_applied {
                    HistoryResult::Unknown
                } else {
                    HistoryResult::NoEffect
                },
            );
        }
    }

    fn record_commit(
        &mut self,
        request: &Request,
        commit: SentCommit,
        payload: &[u8],
        now_us: u64,
    ) -> Option<()> {
        let (outcome, result) = match pavane::decode(payload).ok()? {
            CommitResponse::Committed { position, version } => {
                self.answers.add_commit(commit, position, version);
                self.unpublished_position = self.unpublished_position.max(Some(position));
                self.unpublished_writes
                    .extend(commit.writes.iter().map(|&write| (write, version)));
                (
                    Outcome::Succeeded,
                    HistoryResult::Committed { position, version },
                )
            }
            CommitResponse::Conflict => {
                self.answers.add_conflict(commit, now_us);
                (Outcome::Conflicted, HistoryResult::Conflict)
            }
        };
        self.statistics
            .record_outcome(&request.arrival, outcome, now_us - self.start_us);
        if let Some(history) = &mut self.history {
            history.add_line(request, now_us, result);
        }
        Some(())
    }

    fn record_read(&mut self, request: &Request, payload: &[u8], now_us: u64) -> Option<()> {
        let mut reader = ItemReader::new(payload)?;
        self.items.clear();
        match &request.arrival.body {
            Body::Read { keys } if keys.len() == reader.item_count as usize => {
                for &key in keys {
                    let (_, item) = reader
                        .read_item()
                        .filter(|(text, _)| self.run.keys.parse_key(text) == Some(key))?;
                    self.items.extend(self.answers.verify_item(key, item));
                }
            }
            Body::Scan { keys } => {
                // A scan also claims that the keys that it omits are absent.
                let mut next_key = keys.start;
                let first_text = self.run.keys.format_key(keys.start);
                let prefix = &first_text[..self.run.keys.get_group_prefix_length()];
                let mut last_text = None;
                for _ in 0..reader.item_count {
                    let (text, item) = reader.read_item()?;
                    if !text.starts_with(prefix) || last_text.replace(text) >= Some(text) {
                        return None;
                    }
                    // An earlier run may have left further keys with the prefix.
                    let Some(key) = self.run.keys.parse_key(text) else {
                        continue;
                    };
                    self.items
                        .extend((next_key..key).map(ReadItem::from_absent_key));
                    self.items
                        .extend(self.answers.verify_item(key, Some(item?)));
                    next_key = key + 1;
                }
                if !reader.read_has_more()? {
                    self.items
                        .extend((next_key..keys.end).map(ReadItem::from_absent_key));
                } else if last_text.is_none() {
                    // A client could not continue after an empty page.
                    return None;
                }
            }
            _ => return None,
        }
        self.answers.add_read(request.sent, &self.items, now_us);
        self.statistics.record_outcome(
            &request.arrival,
            Outcome::Succeeded,
            now_us - self.start_us,
        );
        if let Some(history) = &mut self.history {
            history.add_line(request, now_us, HistoryResult::Read { items: &self.items });
        }
        Some(())
    }

    /// Shares the acknowledged positions and versions. In one loop, the cache misses overlap.
    pub fn publish_observations(&mut self, generator: &mut Generator) {
        if let Some(position) = self.unpublished_position.take() {
            self.run.record_position(position);
        }
        for (write, version) in self.unpublished_writes.drain(..) {
            self.run
                .record_write(write.key, version, write.nonce.is_some());
            if write.nonce.is_none() {
                generator.recycle_key(write.key);
            }
        }
    }

    /// Returns the answers since the last call, and writes their history lines.
    pub fn take_answers(&mut self) -> io::Result<Answers> {
        self.history
            .as_mut()
            .map(HistoryBuffer::flush_lines)
            .transpose()?;
        Ok(self.answers.take_answers())
    }
}

#[cfg(test)]
mod tests {
    use metastore_api::{Item, ReadResponse, ScanResponse};
    use smallvec::smallvec;

    use super::*;
    use crate::bench::verifier::{KeyState, Verifier};
    use crate::workload::{Nonce, Workload, append_value};

    /// Answers `body` with the present `keys`, in a store that has only keys 0 and 2.
    fn list_violations(body: Body, keys: &[u32]) -> Vec<ViolationKind> {
        list_page_violations(body, keys, false)
    }

    fn list_page_violations(body: Body, keys: &[u32], has_more: bool) -> Vec<ViolationKind> {
        let run = Run::new(
            Workload::parse(include_str!(
                "../../../../protocols/metastore/workloads/file-system.toml"
            ))
            .unwrap(),
            4,
        );
        let build_item = |&key: &u32| {
            let mut value = Vec::new();
            append_value(&mut value, key, Nonce::MIN, 32);
            Item {
                key: run.keys.format_key(key).into(),
                value: Some(value.into()),
                version: Some(1),
            }
        };
        let items = keys.iter().map(build_item).collect();
        let payload = match body {
            Body::Scan { .. } => pavane::encode(&ScanResponse { items, has_more }),
            _ => pavane::encode(&ReadResponse { items }),
        };
        let arrival = Arrival {
            scheduled_us: 0,
            operation_index: 0,
            client_offset: 0,
            shard: 0,
            body,
        };
        let mut recorder = Recorder::new(&run, 0, Statistics::new(&run, 1_000), None);
        recorder.record_response(
            &Request::new(arrival, run.get_send_point(), Attempts::default()),
            &payload,
            1,
        );
        let present = KeyState::from_value(1, Nonce::MIN);
        let mut verifier = Verifier::new(
            vec![present, KeyState::INITIAL, present, KeyState::INITIAL],
            0,
            0,
        );
        verifier.add_answers(recorder.take_answers().unwrap());
        verifier.finish(true).0.0.into_keys().collect()
    }

    #[test]
    fn read_must_answer_exactly_its_keys() {
        assert_eq!(
            list_violations(
                Body::Read {
                    keys: smallvec![2, 0]
                },
                &[2, 0]
            ),
            []
        );
        for keys in [&[0, 2][..], &[2], &[2, 0, 0]] {
            assert_eq!(
                list_violations(
                    Body::Read {
                        keys: smallvec![2, 0]
                    },
                    keys
                ),
                [ViolationKind::MalformedResponse]
            );
        }
    }

    #[test]
    fn partial_page_claims_only_the_keys_up_to_its_last() {
        let check_page = |keys| list_page_violations(Body::Scan { keys: 0..4 }, keys, true);
        assert_eq!(check_page(&[0]), []);
        assert_eq!(check_page(&[2]), [ViolationKind::WrongRead]);
        assert_eq!(check_page(&[]), [ViolationKind::MalformedResponse]);
    }

    #[test]
    fn scan_must_return_every_present_key_in_order() {
        assert_eq!(list_violations(Body::Scan { keys: 0..4 }, &[0, 2]), []);
        assert_eq!(
            list_violations(Body::Scan { keys: 0..4 }, &[2, 0]),
            [ViolationKind::MalformedResponse]
        );
        for keys in [&[0][..], &[2], &[0, 1, 2]] {
            assert_eq!(
                list_violations(Body::Scan { keys: 0..4 }, keys),
                [ViolationKind::WrongRead]
            );
        }
    }
}
