//! Merges all log reads into one log, and requires that each is a slice of it.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::history::{Counts, LogEntry, Operation, Record, add_count};

pub struct ObservedLog<'a> {
    /// Without the entries of the background load.
    pub entries: BTreeMap<u64, &'a LogEntry>,
    /// The positions that the background load displaced from the retained log before any read.
    pub unread_ranges: Vec<Range<u64>>,
}

pub fn merge_log_reads<'a>(
    records: &'a [Record],
    start_position: u64,
    counts: &mut Counts,
) -> Result<ObservedLog<'a>> {
    let mut pages = Vec::from_iter(records.iter().filter_map(|record| match &record.operation {
        Operation::ReadLog(page) if !page.positions.is_empty() => Some(page),
        _ => None,
    }));
    pages.sort_by_key(|page| page.positions.start);
    let all_entries = pages.iter().flat_map(|page| &page.entries);
    let entries = BTreeMap::from_iter(all_entries.map(|entry| (entry.position, entry)));
    let mut unread_ranges = Vec::new();
    let mut end_position = start_position;
    for page in &pages {
        let positions = page.positions.clone();
        ensure!(
            page.first_position <= positions.start && positions.end <= page.next_position,
            "a log read returned the positions {positions:?}, outside of its bounds {:?}",
            page.first_position..page.next_position
        );
        let mut returned_entries = page.entries.iter();
        for (_, &entry) in entries.range(positions.clone()) {
            let returned_entry = returned_entries.next();
            ensure!(
                returned_entry == Some(entry),
                "one log read returned {entry:?}, and another {returned_entry:?}"
            );
        }
        if positions.start > end_position {
            unread_ranges.push(end_position..positions.start);
        }
        end_position = end_position.max(positions.end);
    }
    let unread_count: usize = unread_ranges.iter().cloned().map(Iterator::count).sum();
    let read_count = (end_position - start_position) as usize - unread_count;
    add_count(counts, "one order: log reads that agree", pages.len());
    add_count(counts, "one order: positions read", read_count);
    add_count(counts, "not verified: unread positions", unread_count);
    Ok(ObservedLog {
        entries,
        unread_ranges,
    })
}
