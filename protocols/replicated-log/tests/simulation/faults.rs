//! Long seeded fault schedules: no acknowledged write is lost, and the group always recovers.

use crate::cluster::Cluster;
use crate::{SECOND, assert_value, start_group};
use pavane_core::ParameterValue;
use pavane_simulation::{Records, TICK};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use replicated_log::register::write;

/// Repeats a write at the present leader until it is acknowledged.
pub fn retry_write(cluster: &mut Cluster, key: u32, value: &str) {
    let mut token = None;
    cluster.run_until(10 * SECOND, |cluster| {
        if token.is_none() {
            let request = write::Request {
                key,
                value: value.into(),
            };
            token = cluster
                .find_leader()
                .map(|(_, leader)| cluster.send_request(leader, &request));
        }
        let response = token.and_then(|token| cluster.take_response::<write::Request>(token));
        token = token.filter(|_| response.is_none());
        response == Some(Ok(()))
    });
}

struct Schedule {
    cluster: Cluster,
    random: ChaCha8Rng,
    old_disks: Vec<Records>,
    /// Whether each replica has lost its disk and has not voted since. A majority never has.
    has_lost_disk: Vec<bool>,
}

impl Schedule {
    fn inject_fault(&mut self) {
        let Self {
            cluster,
            random,
            old_disks,
            has_lost_disk,
        } = self;
        let node_count = cluster.machines.len();
        let leader = cluster.find_leader().filter(|_| random.random_bool(0.4));
        let index = leader.map_or(random.random_range(0..node_count), |leader| leader.1);
        for (index, has_lost_disk) in has_lost_disk.iter_mut().enumerate() {
            let is_synced = !cluster.machines[index].has_unsynced_writes();
            *has_lost_disk &=
                !(is_synced && cluster.get_node(index).get_status().get_voting() == Some(true));
        }
        let can_lose_disk =
            has_lost_disk.iter().filter(|&&has_lost| has_lost).count() < (node_count - 1) / 2;
        match random.random_range(0..10) {
            0 => old_disks[index] = cluster.machines[index].copy_disk(),
            1 => cluster.machines[index].is_paused = true,
            2 => cluster.cut_links.extend(
                (0..node_count)
                    .filter(|_| random.random())
                    .map(|other| (index, other)),
            ),
            3 => cluster.cut_links.extend(
                (0..node_count)
                    .filter(|_| random.random())
                    .map(|other| (other, index)),
            ),
            4 => cluster.machines[index].sync_latency = random.random_range(1..300) * TICK,
            kind @ 5..=7 => {
                cluster.kill_node(index);
                if kind > 5 && can_lose_disk {
                    has_lost_disk[index] = true;
                    cluster.machines[index].replace_disk(if kind == 6 {
                        Records::new()
                    } else {
                        old_disks[index].clone()
                    });
                }
                cluster.start_node(index);
            }
            _ => self.end_faults(),
        }
    }

    fn end_faults(&mut self) {
        self.cluster.cut_links.clear();
        for machine in &mut self.cluster.machines {
            (machine.is_paused, machine.sync_latency) = (false, 2 * TICK);
        }
    }
}

/// Returns the number of acknowledged writes.
fn run_schedule(
    seed: u64,
    (node_count, witness_count): (usize, usize),
    max_queued_write_count: usize,
) -> usize {
    let parameters = [
        ("checkpoint_bytes", ParameterValue::Integer(2000)),
        ("checkpoint_chunk_bytes", ParameterValue::Integer(100)),
        ("chunk_bytes", ParameterValue::Integer(2000)),
        ("apply_bytes", ParameterValue::Integer(2000)),
    ];
    let mut schedule = Schedule {
        cluster: match witness_count {
            0 => start_group(node_count, seed, &parameters).0,
            _ => {
                crate::witnesses::start_with_witnesses(node_count, witness_count, seed, &parameters)
            }
        },
        random: ChaCha8Rng::seed_from_u64(seed),
        old_disks: vec![Records::new(); node_count],
        has_lost_disk: vec![false; node_count],
    };
    for machine in &mut schedule.cluster.machines {
        machine.max_queued_write_count = max_queued_write_count;
    }
    let mut tokens = Vec::new();
    for _ in 0..40 {
        schedule.inject_fault();
        for _ in 0..schedule.random.random_range(0..40) {
            if let Some((_, leader)) = schedule.cluster.find_leader() {
                let key = tokens.len() as u32;
                tokens.push(schedule.cluster.send_request(
                    leader,
                    &write::Request {
                        key,
                        value: key.to_string(),
                    },
                ));
            }
            schedule
                .cluster
                .run_for(schedule.random.random_range(1..40) * TICK);
        }
    }
    schedule.end_faults();
    let cluster = &mut schedule.cluster;
    cluster.run_for(4 * SECOND);
    assert!(
        cluster.are_all_voting(),
        "a replica is not voting with seed {seed}"
    );
    let mut write_count = 0;
    for (key, token) in (0..).zip(tokens) {
        if cluster.take_response::<write::Request>(token) == Some(Ok(())) {
            assert_value(cluster, key, &key.to_string());
            write_count += 1;
        }
    }
    write_count
}

/// `SEED_COUNT` in the environment runs more schedules.
fn run_schedules(sizes: [(usize, usize); 4], max_queued_write_count: usize) {
    let seed_count: u64 = std::env::var("SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let write_count: usize = (0..seed_count)
        .inspect(|seed| println!("seed {seed}"))
        .map(|seed| run_schedule(seed, sizes[seed as usize % 4], max_queued_write_count))
        .sum();
    println!("{write_count} acknowledged writes");
    assert!(write_count as u64 > 100 * seed_count);
}

#[test]
fn acknowledged_writes_survive_random_faults() {
    run_schedules([(3, 0), (5, 0), (4, 0), (2, 0)], 0);
}

#[test]
fn acknowledged_writes_survive_random_faults_with_queued_records() {
    run_schedules([(3, 0), (5, 0), (4, 0), (2, 0)], 8);
}

#[test]
fn acknowledged_writes_survive_random_faults_with_witnesses() {
    run_schedules([(5, 2), (3, 1), (5, 1), (4, 1)], 0);
}
