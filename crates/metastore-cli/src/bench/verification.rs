//! The thread that feeds the verifier.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::log_reader::LostEntry;
use super::verifier::{Answers, LogSegment, Verifier, ViolationKind, Violations};
use metastore_client::StoreError;

/// Larger batches make fewer wakeups.
const REPLAY_INTERVAL: Duration = Duration::from_millis(10);
/// The entries and answers that may wait for the replay, about 6 GB. Past it, verification fails.
const MAX_BACKLOG_COUNT: usize = 100_000_000;

pub enum Input {
    /// No outstanding or later request of the worker has a floor below `min_floor`.
    Answers {
        worker_index: usize,
        min_floor: u64,
        answers: Answers,
    },
    Log(LogSegment),
    /// The log was read to its end after the last answer, or cannot be followed.
    LogEnd(anyhow::Result<()>),
}

/// The verifier's verdict.
#[derive(Default, Deserialize, Serialize)]
pub struct Verification {
    pub violations: Violations,
    /// The answers that could not be checked against the log, because of `log_error`.
    pub unverified_count: u64,
    pub log_error: Option<String>,
}

impl Verification {
    pub fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        self.unverified_count += other.unverified_count;
        self.log_error = self.log_error.take().or(other.log_error);
    }
}

/// Runs `verifier` until every sender of `inputs` is dropped.
pub fn verify_inputs(
    mut verifier: Verifier,
    worker_count: usize,
    inputs: Receiver<Input>,
) -> Verification {
    let mut min_floors = vec![0; worker_count];
    let log_result = 'replay: loop {
        let Ok(first_input) = inputs.recv() else {
            break Err(anyhow::anyhow!("the log reader stopped"));
        };
        for input in std::iter::once(first_input).chain(inputs.try_iter()) {
            match input {
                Input::Answers {
                    worker_index,
                    min_floor,
                    answers,
                } => {
                    min_floors[worker_index] = min_floor;
                    verifier.add_answers(answers);
                }
                Input::Log(segment) => verifier.add_log_segment(segment),
                Input::LogEnd(result) => break 'replay result,
            }
        }
        if verifier.count_backlog() > MAX_BACKLOG_COUNT {
            break Err(anyhow::anyhow!(
                "more than {MAX_BACKLOG_COUNT} entries and answers waited for the verifier; raise --process-count"
            ));
        }
        verifier.replay_log(min_floors.iter().copied().min().unwrap_or(0));
        std::thread::sleep(REPLAY_INTERVAL);
    };
    let (mut violations, mut unverified_count) = verifier.finish(log_result.is_ok());
    let log_error = log_result.err();
    let is_loss = |error: &&anyhow::Error| {
        error.is::<LostEntry>() || matches!(error.downcast_ref(), Some(StoreError::HistoryLost(_)))
    };
    if let Some(error) = log_error.as_ref().filter(is_loss) {
        violations.add(ViolationKind::LostCommit, || error.to_string());
    }
    for input in inputs {
        if let Input::Answers { answers, .. } = input {
            unverified_count += answers.count_claims() as u64;
            violations.merge(answers.violations);
        }
    }
    Verification {
        violations,
        unverified_count,
        log_error: log_error.map(|error| format!("{error:#}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_history_is_a_violation() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let error = StoreError::HistoryLost(Default::default());
        sender.send(Input::LogEnd(Err(error.into()))).unwrap();
        drop(sender);
        let verification = verify_inputs(Verifier::new(Vec::new(), 0, 0), 1, receiver);
        assert_eq!(verification.violations.get_count(), 1);
    }
}
