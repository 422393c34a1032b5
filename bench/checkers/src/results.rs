//! Collects the times of the runs, and prints them with the ratios.

use anyhow::{Result, ensure};

use crate::{Job, Specification, Tool};

/// The runs of one tool with one number of threads.
pub struct Series {
    pub tool: Tool,
    thread_count: usize,
    /// The states or executions of the last run, or `None` if it reached the time limit.
    count: Option<u64>,
    /// Sorted.
    seconds: Vec<f64>,
}

impl Series {
    pub fn new(tool: Tool, thread_count: usize) -> Self {
        Self {
            tool,
            thread_count,
            count: Some(0),
            seconds: Vec::new(),
        }
    }

    /// Returns whether no run has reached the time limit.
    pub fn is_finished(&self) -> bool {
        self.count.is_some()
    }

    /// Adds the count and the seconds of a run, or a run that reached `time_limit`.
    pub fn add_run(&mut self, result: Option<(u64, f64)>, time_limit: u32) {
        self.count = result.map(|result| result.0);
        self.seconds
            .push(result.map_or(time_limit.into(), |result| result.1));
        self.seconds.sort_by(f64::total_cmp);
    }

    fn get_median(&self) -> f64 {
        self.seconds[self.seconds.len() / 2]
    }
}

/// Prints one line for each series. A ratio compares with the fastest peer on at most as many threads.
pub fn print_results(job: &Job, all_series: &[Series]) -> Result<()> {
    let protocol = match job.specification {
        Specification::TwoPhase => format!("two-phase commit, {} managers", job.member_count),
        Specification::Paxos => format!(
            "Paxos, {} acceptors, {} ballots",
            job.member_count, job.ballot_count
        ),
    };
    let mode = if job.uses_reductions {
        "all reductions"
    } else {
        "hashing only"
    };
    println!("== {protocol}, {mode}");
    for series in all_series {
        let name = format!("{}/{}", series.tool.get_name(), series.thread_count);
        let (median, longest) = (
            series.get_median(),
            series.seconds[series.seconds.len() - 1],
        );
        let Some(count) = series.count else {
            println!("{name} over {longest} s");
            continue;
        };
        print!("{name} {count} in {median:.3} s");
        if series.seconds.len() > 1 {
            print!(" ({:.3}-{longest:.3})", series.seconds[0]);
        }
        let peers = all_series
            .iter()
            .filter(|other| other.tool.is_peer() && other.thread_count <= series.thread_count);
        let fastest = peers.min_by(|left, right| left.get_median().total_cmp(&right.get_median()));
        if let Some(peer) = fastest.filter(|_| !series.tool.is_peer()) {
            let bound = if peer.is_finished() { "" } else { "over " };
            print!(", {bound}{:.1}x the peers", peer.get_median() / median);
        }
        let is_baseline = |other: &&Series| {
            other.tool == series.tool && other.thread_count == 1 && other.is_finished()
        };
        if let Some(baseline) = all_series
            .iter()
            .find(is_baseline)
            .filter(|_| series.thread_count > 1)
        {
            print!(", speed-up {:.1}", baseline.get_median() / median);
        }
        println!();
    }
    // SPIN's parallel search can count a state twice when two threads race for it.
    let exact = all_series
        .iter()
        .filter(|series| series.tool != Tool::Spin || series.thread_count == 1);
    let counts = Vec::from_iter(exact.filter_map(|series| series.count));
    ensure!(
        job.uses_reductions || counts.iter().all(|&count| count == counts[0]),
        "the state counts are {counts:?}, expected equal ones"
    );
    Ok(())
}
