//! A derived `Ord` follows the order of variants and fields, so `apply_change` depends on it. A stored value does not.

use crate::cluster::{Cluster, Log};

#[pavane::data]
pub struct Jobs<K>(Vec<(K, u64)>);

impl<K> Default for Jobs<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: pavane::Data + Ord> pavane::Changeable for Jobs<K> {
    /// The new jobs, or `None` to take the least one.
    type Change = Option<Vec<(K, u64)>>;

    fn apply_change(&mut self, change: Self::Change) {
        self.0.sort();
        match change {
            Some(jobs) => self.0 = jobs,
            None => _ = self.0.remove(0),
        }
    }
}

macro_rules! define_build {
    ($name:ident { $($variant:ident),* }) => {
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            #[derive(PartialOrd, Ord)]
            pub enum Kind { $($variant),* }

            choreography! {
                protocol Scheduling;
                role Queue { durable jobs: Logged<super::Jobs<Kind>> }
                node queue { Queue }

                on request change(is_taken: bool) at a: Queue {
                    let jobs = a.((0..500).flat_map(|id| [(Kind::Repair, id), (Kind::Backup, id)]).collect());
                    a.{ self.jobs.apply_change((!is_taken).then_some(jobs)); }
                }
            }

            pub fn count_repairs(logs: Vec<super::Log>) -> std::io::Result<usize> {
                let mut cluster = super::Cluster::recover(describe_system(), nodes::queue(), logs)?;
                let jobs = &cluster.nodes[0].get_role::<Queue>().unwrap().jobs;
                Ok(jobs.0.iter().filter(|job| job.0 == Kind::Repair).count())
            }
        }
    };
}

define_build!(original { Repair, Backup });
define_build!(extended {
    Audit,
    Repair,
    Backup
});
define_build!(reordered { Backup, Repair });

/// Returns the log of a crashed node, whose last record is the delta of a taken repair.
fn take_job() -> Vec<Log> {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::queue(), 1);
    for is_taken in [false, true, true] {
        cluster.send_request(0, original::change::Request { is_taken });
    }
    assert!(cluster.logs[0].last().unwrap().1.len() < 200);
    cluster.logs
}

#[test]
fn a_value_is_kept_with_reordered_or_added_variants() {
    assert_eq!(reordered::count_repairs(take_job()).unwrap(), 498);
    assert_eq!(extended::count_repairs(take_job()).unwrap(), 498);
}

/// The replicas of a group read such a log during a rolling restart.
#[test]
fn builds_with_different_orders_read_the_records_of_each_other() {
    let (system, kind) = (reordered::describe_system(), reordered::nodes::queue());
    let mut cluster = Cluster::recover(system, kind, take_job()).unwrap();
    (0..3).for_each(|_| cluster.send_request(0, reordered::change::Request { is_taken: true }));
    cluster = Cluster::recover(
        original::describe_system(),
        original::nodes::queue(),
        cluster.logs,
    )
    .unwrap();
    (0..3).for_each(|_| cluster.send_request(0, original::change::Request { is_taken: true }));
    assert_eq!(
        cluster.nodes[0]
            .get_role::<original::Queue>()
            .unwrap()
            .jobs
            .0
            .len(),
        992
    );
    assert_eq!(reordered::count_repairs(cluster.logs.clone()).unwrap(), 495);
    assert_eq!(original::count_repairs(cluster.logs).unwrap(), 495);
}

mod migrated {
    use pavane::prelude::*;

    #[pavane::data]
    #[derive(PartialOrd, Ord)]
    #[pavane(migrate_from = super::original::Kind)]
    pub struct Kind {
        is_repair: bool,
    }

    impl From<super::original::Kind> for Kind {
        fn from(kind: super::original::Kind) -> Self {
            let is_repair = kind == super::original::Kind::Repair;
            Self { is_repair }
        }
    }

    choreography! {
        protocol Scheduling;
        role Queue { durable jobs: Logged<super::Jobs<Kind>> }
        node queue { Queue }

        on request take() at a: Queue { a.{ self.jobs.apply_change(None); } }
    }

    pub fn count_repairs(logs: Vec<super::Log>) -> std::io::Result<usize> {
        let mut cluster = super::Cluster::recover(describe_system(), nodes::queue(), logs)?;
        let jobs = &cluster.nodes[0].get_role::<Queue>().unwrap().jobs;
        Ok(jobs.0.iter().filter(|job| job.0.is_repair).count())
    }
}

#[test]
fn a_migration_converts_the_latest_value() {
    assert_eq!(migrated::count_repairs(take_job()).unwrap(), 498);
}

mod retired {
    pavane::choreography! {
        protocol Scheduling;
        #[pavane(migrate(jobs: pavane::Logged<super::Jobs<super::reordered::Kind>> => |_, _| ()))]
        role Queue { durable job_count: pavane::Cell<u64> }
        node queue { Queue }
    }
}

#[test]
fn a_migration_of_the_role_takes_no_value_with_reordered_variants() {
    let result = Cluster::recover(
        retired::describe_system(),
        retired::nodes::queue(),
        take_job(),
    );
    let error = result.err().expect("the build must refuse");
    assert!(error.to_string().contains("exactly the stored"), "{error}");
}
