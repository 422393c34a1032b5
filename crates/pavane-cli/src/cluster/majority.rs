//! Refuses a planned operation that would take a replica group below its voting majority.

use anyhow::{Result, ensure};

use super::status::{NodeReport, is_same_group, list_problems};
use super::summarize_items;

pub fn get_majority(replicas: &[NodeReport]) -> usize {
    replicas.len() / 2 + 1
}

/// Verifies that each group in `reports` with a replica that `is_stopping` has a voting majority
/// among its other replicas. A single node has no majority to lose.
pub fn verify_majorities(
    reports: &[NodeReport],
    is_stopping: impl Fn(&NodeReport) -> bool,
) -> Result<()> {
    for replicas in reports
        .chunk_by(is_same_group)
        .filter(|group| group.len() > 1)
    {
        let (stopping, others): (Vec<_>, Vec<_>) =
            replicas.iter().partition(|replica| is_stopping(replica));
        let voting_count = others
            .iter()
            .filter(|replica| replica.counts_in_quorums())
            .count();
        ensure!(
            stopping.is_empty() || voting_count >= get_majority(replicas),
            "without {}, only {voting_count} of the {} replicas of group {} would vote, and its majority is {}{}",
            summarize_items(stopping.iter().map(|node| format!("`{}`", node.name)), ", "),
            replicas.len(),
            replicas[0].group.as_deref().unwrap_or_default(),
            get_majority(replicas),
            String::from_iter(
                list_problems(replicas)
                    .iter()
                    .map(|text| format!("\n  {text}"))
            )
        );
    }
    Ok(())
}
