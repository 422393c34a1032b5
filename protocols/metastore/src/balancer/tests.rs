//! The balancer beside a model of the groups, in which each move ends at once.

use two_phase_commit::{Key, Load, OwnedShards, Reassignment, Reassignments, compute_shard_index};

use super::*;

struct Model {
    balancer: Balancer,
    initial_count: usize,
    /// The first of them stay.
    group_count: usize,
    staying_count: usize,
    reassignments: Reassignments,
    revisions: BTreeMap<u32, u64>,
    /// The groups whose shards have changed in the last round.
    changed_indices: BTreeSet<u32>,
    cancels_moves: bool,
    /// One element for each hundred operations of a second.
    keys: Vec<Key>,
}

impl Model {
    fn new(group_count: usize, keys: impl Iterator<Item = String>) -> Self {
        Self {
            balancer: Balancer::default(),
            initial_count: group_count,
            group_count,
            staying_count: group_count,
            reassignments: Reassignments::default(),
            revisions: BTreeMap::new(),
            changed_indices: BTreeSet::new(),
            cancels_moves: false,
            keys: keys.map(Key::from).collect(),
        }
    }

    fn report_load(&self, index: u32) -> GroupLoad {
        let shards = OwnedShards::create_initial(index as usize, self.initial_count, 1)
            .apply_reassignments(&self.reassignments);
        let keys = self.keys.iter().filter(|key| shards.contains_key(key));
        let samples = keys.map(|key| {
            (
                key.clone(),
                Load {
                    operation_count: 100,
                    byte_count: 0,
                },
            )
        });
        GroupLoad {
            index,
            revision: self.revisions.get(&index).copied().unwrap_or(0),
            hashes: shards.get_hashes().to_vec(),
            window: (!self.changed_indices.contains(&index))
                .then(|| LoadWindow::new(samples, 1000)),
            is_added: index as usize >= self.initial_count,
            is_leaving: index as usize >= self.staying_count,
            is_moving: false,
            is_full: false,
        }
    }

    fn list_reports(&self) -> Vec<GroupLoad> {
        (0..self.group_count as u32)
            .map(|index| self.report_load(index))
            .collect()
    }

    /// Returns the number of moves.
    fn run_rounds(&mut self, round_count: u32) -> usize {
        let mut move_count = 0;
        for _ in 0..round_count {
            let (epoch, reports) = (self.balancer.begin_round() + 1, self.list_reports());
            self.changed_indices.clear();
            for order in self.balancer.plan_moves(&reports, self.staying_count, true) {
                move_count += 1;
                *self.revisions.entry(order.source_index).or_default() += 1;
                if !self.cancels_moves {
                    assert!(
                        self.changed_indices.insert(order.source_index)
                            && self.changed_indices.insert(order.target_index)
                    );
                    let (interval, group_index) = (order.interval, order.target_index);
                    self.reassignments.add_reassignment(Reassignment {
                        interval,
                        epoch,
                        group_index,
                    });
                }
            }
        }
        move_count
    }

    /// Returns each group's share of the hashes, as a percentage of the mean.
    fn list_hash_percentages(&self) -> Vec<u128> {
        let reports = self.list_reports().into_iter();
        reports
            .map(|group| (100 * group.count_hashes() * self.staying_count as u128) >> 64)
            .collect()
    }
}

fn generate_keys() -> impl Iterator<Item = String> {
    (0..).map(|number| format!("key{number}"))
}

#[test]
fn load_of_one_group_spreads_within_five_minutes_and_then_rests() {
    for group_count in [2, 3, 7, 64] {
        let keys =
            generate_keys().filter(|key| compute_shard_index(key.as_bytes(), group_count) == 1);
        let mut model = Model::new(group_count, keys.take(2000));
        assert_eq!(model.run_rounds(OVERLOAD_ROUND_COUNT - 1), 0);
        assert!(model.run_rounds(30) < 2 * group_count);
        assert_eq!(model.run_rounds(30), 0);
        let max_rate = model
            .list_reports()
            .iter()
            .filter_map(GroupLoad::compute_rate)
            .max();
        assert!(
            max_rate <= Some(200_000 * OVERLOAD_PERCENT / 100 / group_count as u64),
            "{group_count}: {max_rate:?}"
        );
    }
}

#[test]
fn one_hot_tag_and_a_light_load_move_nothing() {
    let tagged_keys = (0..900).map(|number| format!("{{hot}}{number}"));
    let mut model = Model::new(4, tagged_keys.chain(generate_keys().take(100)));
    assert_eq!(model.run_rounds(40), 0);
    let keys = generate_keys().filter(|key| compute_shard_index(key.as_bytes(), 4) == 0);
    assert_eq!(Model::new(4, keys.take(10)).run_rounds(40), 0);
}

#[test]
fn hashes_follow_the_number_of_groups() {
    for key_count in [0, 5000] {
        let mut model = Model::new(4, generate_keys().take(key_count));
        (model.group_count, model.staying_count) = (7, 7);
        assert!(model.run_rounds(20) <= 8);
        let percentages = model.list_hash_percentages();
        assert!(
            percentages
                .iter()
                .all(|percent| (90..130).contains(percent)),
            "{percentages:?}"
        );
        model.staying_count = 2;
        model.run_rounds(10);
        let percentages = model.list_hash_percentages();
        assert!(
            percentages[..2]
                .iter()
                .all(|percent| (80..120).contains(percent)),
            "{percentages:?}"
        );
        assert!(
            model.list_reports()[2..]
                .iter()
                .all(|group| group.hashes.is_empty())
        );
        assert_eq!(model.run_rounds(30), 0);
    }
}

#[test]
fn cancelled_move_is_repeated_only_after_its_cooldown() {
    let mut model = Model::new(2, generate_keys().take(0));
    (model.staying_count, model.cancels_moves) = (1, true);
    assert_eq!(model.run_rounds(COOLDOWN_ROUND_COUNT as u32), 1);
    assert_eq!(model.run_rounds(2), 1);
}
