//! Decides whether a node may rely on its directory. It performs no I/O and reads no clock.

use super::superblock::DirectoryState;

/// Everything on which the [`Verdict`] depends.
#[derive(Clone, Copy, Debug)]
pub(super) struct DiskFacts {
    pub state: DirectoryState,
    /// The end of the write-ahead log.
    pub end_offset: u64,
    pub record: Option<RecordFacts>,
    /// [`crate::config::NodeEntry::generation`].
    pub generation: u64,
    /// [`crate::config::NodeEntry::min_data_generation`].
    pub min_data_generation: u64,
    pub has_durable_state: bool,
    pub has_acceptance: bool,
    /// Whether the directory has no superblock yet, and its release would use it without a progress record.
    pub has_legacy_trust: bool,
}

/// What the progress record says about the directory.
#[derive(Clone, Copy, Debug)]
pub(super) struct RecordFacts {
    pub has_same_lineage: bool,
    /// A record that was copied with the directory is as old as the directory.
    pub is_original: bool,
    pub is_directory_original: bool,
    /// Whether `end_offset` is the last synced offset. After a power loss it is only a lower bound.
    pub is_exact: bool,
    pub end_offset: u64,
    pub generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The directory has everything that the node has acknowledged.
    Current,
    /// The operator has accepted it as it is.
    Accepted,
    /// It was empty, and this machine has no record of the node. It is lost, unless a permit creates the node.
    Uncreated,
    /// It is lost, because the record that would show its age is missing or a copy.
    Unverified,
    /// It is lost, because it lacks or may lack acknowledged data.
    Outdated,
    /// It is a complete export, which needs its permit.
    Exported,
    /// It has been exported to another address than this process has.
    Disabled,
}

impl RecordFacts {
    fn covers(&self, end_offset: u64, min_data_generation: u64) -> bool {
        self.has_same_lineage
            && end_offset >= self.end_offset
            && self.generation >= min_data_generation
            && (self.is_directory_original || self.is_exact)
    }
}

pub(super) fn decide_verdict(facts: &DiskFacts) -> Verdict {
    let is_unwritten =
        facts.end_offset == 0 && facts.record.is_none_or(|record| record.end_offset == 0);
    let verdict = match (facts.state, facts.record) {
        _ if !facts.has_durable_state && is_unwritten && !facts.has_acceptance => Verdict::Current,
        (DirectoryState::Exported { generation, .. }, _) if facts.generation < generation => {
            Verdict::Disabled
        }
        _ if facts.has_acceptance => Verdict::Accepted,
        (
            DirectoryState::Exported {
                end_offset,
                generation,
            },
            record,
        ) => {
            let has_successor = generation < facts.min_data_generation
                || record.is_some_and(|record| {
                    !record.has_same_lineage && record.generation >= generation
                });
            match has_successor || facts.end_offset < end_offset {
                true => Verdict::Outdated,
                false => Verdict::Exported,
            }
        }
        (DirectoryState::Active, _) if facts.has_legacy_trust => Verdict::Current,
        (DirectoryState::Empty, None) => Verdict::Uncreated,
        (state, Some(record)) if record.is_original => {
            let end_offset = match state {
                DirectoryState::Refused { end_offset, .. } => end_offset.min(facts.end_offset),
                _ => facts.end_offset,
            };
            match record.covers(end_offset, facts.min_data_generation) {
                true => Verdict::Current,
                false => Verdict::Outdated,
            }
        }
        _ => Verdict::Unverified,
    };
    assert_invariants(facts, verdict);
    verdict
}

fn assert_invariants(facts: &DiskFacts, verdict: Verdict) {
    let is_exported = matches!(facts.state, DirectoryState::Exported { .. });
    let is_proven = facts.record.is_some_and(|record| {
        record.is_original && record.has_same_lineage && facts.end_offset >= record.end_offset
    });
    let is_valid = match verdict {
        Verdict::Current if facts.has_durable_state => {
            !is_exported && (is_proven || facts.has_legacy_trust)
        }
        Verdict::Accepted => facts.has_acceptance,
        // A permit discards the log.
        Verdict::Uncreated => facts.state == DirectoryState::Empty && facts.record.is_none(),
        Verdict::Exported | Verdict::Disabled => is_exported,
        Verdict::Current | Verdict::Unverified | Verdict::Outdated => true,
    };
    assert!(is_valid, "the verdict {verdict:?} contradicts {facts:?}");
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD: RecordFacts = RecordFacts {
        has_same_lineage: true,
        is_original: true,
        is_directory_original: true,
        is_exact: true,
        end_offset: 100,
        generation: 1,
    };
    const FACTS: DiskFacts = DiskFacts {
        state: DirectoryState::Active,
        end_offset: 100,
        record: Some(RECORD),
        generation: 2,
        min_data_generation: 1,
        has_durable_state: true,
        has_acceptance: false,
        has_legacy_trust: false,
    };
    const EXPORTED: DirectoryState = DirectoryState::Exported {
        end_offset: 100,
        generation: 2,
    };

    fn create_refused_state(end_offset: u64) -> DirectoryState {
        DirectoryState::Refused {
            end_offset,
            file_ids: [0; 2],
        }
    }

    #[track_caller]
    fn assert_verdict(expected: Verdict, change: impl FnOnce(&mut DiskFacts, &mut RecordFacts)) {
        let (mut facts, mut record) = (FACTS, RECORD);
        change(&mut facts, &mut record);
        facts.record = facts.record.and(Some(record));
        assert_eq!(decide_verdict(&facts), expected);
    }

    #[test]
    fn directory_is_current_only_if_an_original_record_covers_it() {
        use Verdict::*;
        assert_verdict(Current, |_, _| {});
        assert_verdict(Current, |facts, _| facts.end_offset = 200);
        assert_verdict(Current, |_, record| record.is_exact = false);
        assert_verdict(Current, |_, record| record.is_directory_original = false);
        assert_verdict(Outdated, |_, record| {
            (record.is_directory_original, record.is_exact) = (false, false)
        });
        assert_verdict(Outdated, |facts, _| facts.end_offset = 99);
        assert_verdict(Outdated, |facts, _| facts.min_data_generation = 2);
        assert_verdict(Outdated, |_, record| record.has_same_lineage = false);
        assert_verdict(Unverified, |_, record| record.is_original = false);
        assert_verdict(Unverified, |facts, _| facts.record = None);
        assert_verdict(Unverified, |facts, _| {
            (facts.record, facts.end_offset) = (None, 0)
        });
    }

    #[test]
    fn refused_directory_counts_without_its_later_appends() {
        for (end_offset, expected) in [(99, Verdict::Outdated), (100, Verdict::Current)] {
            assert_verdict(expected, |facts, _| {
                (facts.state, facts.end_offset) = (create_refused_state(end_offset), 200)
            });
        }
    }

    #[test]
    fn export_is_usable_only_whole_at_its_destination_and_without_a_successor() {
        use Verdict::*;
        let assert_export = |expected, change: fn(&mut DiskFacts, &mut RecordFacts)| {
            assert_verdict(expected, |facts, record| {
                facts.state = EXPORTED;
                change(facts, record);
            })
        };
        assert_export(Exported, |_, _| {});
        assert_export(Exported, |facts, _| facts.record = None);
        assert_export(Exported, |_, record| record.has_same_lineage = false);
        assert_export(Outdated, |_, record| {
            (record.has_same_lineage, record.generation) = (false, 2)
        });
        assert_export(Outdated, |facts, _| facts.end_offset = 99);
        assert_export(Outdated, |facts, _| facts.min_data_generation = 3);
        assert_export(Accepted, |facts, _| facts.has_acceptance = true);
        assert_export(Disabled, |facts, _| {
            (facts.generation, facts.has_acceptance) = (1, true)
        });
    }

    #[test]
    fn invariants_hold_for_all_facts_and_the_loss_of_a_record_adds_no_trust() {
        let states = [
            DirectoryState::Empty,
            DirectoryState::Active,
            create_refused_state(100),
            EXPORTED,
        ];
        for bits in 0..1_u64 << 16 {
            let get_field = |index: u32, width: u32| bits >> index & ((1 << width) - 1);
            let is_set = |index| get_field(index, 1) == 1;
            let mut facts = DiskFacts {
                state: states[get_field(0, 2) as usize],
                end_offset: 50 * get_field(2, 2),
                generation: 1 + get_field(4, 1),
                min_data_generation: get_field(5, 2),
                has_durable_state: is_set(7),
                has_acceptance: is_set(8),
                has_legacy_trust: is_set(9),
                record: None,
            };
            let is_current_without_record = decide_verdict(&facts) == Verdict::Current;
            facts.record = Some(RecordFacts {
                has_same_lineage: is_set(10),
                is_original: is_set(11),
                is_directory_original: is_set(12),
                is_exact: is_set(13),
                end_offset: 100 * get_field(14, 1),
                generation: 1 + get_field(15, 1),
            });
            let is_current = decide_verdict(&facts) == Verdict::Current;
            assert!(is_current || !is_current_without_record || !facts.has_durable_state);
        }
    }
}
