//! Decides which followers are close enough to their leader to acknowledge its next entries.
//!
//! A follower that receives its appends in order, but late, cannot know its lag. So the command compares its log with the
//! commit index that the leader had at most `MAX_LAG` earlier.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::status::NodeReport;

/// The longest time for which commits may wait for a follower, once another replica has stopped.
const MAX_LAG: Duration = Duration::from_secs(1);

/// Compares successive reports of the same groups.
#[derive(Default)]
pub struct LagProbe {
    /// By the name of each leader, the time of one of its reports, and the commit index in that.
    commits: BTreeMap<String, (Instant, u64)>,
    /// The followers that have reached such an index.
    current_names: BTreeSet<String>,
}

impl LagProbe {
    /// Records the reports of one group, which were requested at `query_time`.
    pub fn record_reports(&mut self, replicas: &[NodeReport], query_time: Instant) {
        let Some((leader, commit_index)) = find_leader_commit(replicas) else {
            return;
        };
        let commit =
            (self.commits.entry(leader.name.clone())).or_insert((query_time, commit_index));
        if query_time > commit.0 + MAX_LAG {
            *commit = (query_time, commit_index);
        }
        let commit_index = commit.1;
        // A witness stores no entry while all full replicas acknowledge in time.
        let is_current = |replica: &&NodeReport| {
            !replica.is_catching_up()
                && (replica.is_witness()
                    || replica.gauges.get("log_last_index") >= Some(&commit_index))
        };
        let current = replicas.iter().filter(is_current);
        (self.current_names).extend(current.map(|replica| replica.name.clone()));
    }

    /// Returns whether `replica` is a voter among `replicas` that has lagged in all recorded reports.
    pub fn is_lagging(&self, replica: &NodeReport, replicas: &[NodeReport]) -> bool {
        replica.counts_in_quorums()
            && !self.current_names.contains(&replica.name)
            && (replica.is_catching_up() || find_leader_commit(replicas).is_some())
    }
}

fn find_leader_commit(replicas: &[NodeReport]) -> Option<(&NodeReport, u64)> {
    let leaders = (replicas.iter()).filter(|replica| replica.is_leader == Some(true));
    let leader = leaders.max_by_key(|leader| leader.term)?;
    Some((leader, *leader.gauges.get("log_commit_index")?))
}

#[cfg(test)]
mod tests {
    use super::super::status::tests::create_reports;
    use super::*;

    #[test]
    fn follower_counts_only_once_it_has_reached_a_recent_commit_index() {
        let (mut probe, start_time) = (LagProbe::default(), Instant::now());
        let replicas = &mut create_reports()[..3];
        replicas[0].is_leader = Some(true);
        // The leader commits one entry each millisecond. The followers are 0.5 s and 2 s behind it.
        for elapsed_ms in (0..10_000).step_by(100) {
            let commit_index = 5000 + elapsed_ms;
            for (replica, lag) in replicas.iter_mut().zip([0, 500, 2000]) {
                for name in ["log_commit_index", "log_last_index"] {
                    replica.gauges.insert(name.to_owned(), commit_index - lag);
                }
            }
            probe.record_reports(replicas, start_time + Duration::from_millis(elapsed_ms));
            let lags = [0, 1, 2].map(|index| probe.is_lagging(&replicas[index], replicas));
            assert_eq!(lags, [false, elapsed_ms < 500, true]);
        }
    }
}
