//! A derived `Ord` follows the order of variants and fields, so that order can change what a replay computes.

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
    ($name:ident { $($variant:ident),* } $($attribute:tt)*) => {
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            #[derive(PartialOrd, Ord)]
            pub enum Kind { $($variant),* }

            choreography! {
                $($attribute)*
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
define_build!(declared { Backup, Repair } #[compatible_edit("types of Queue.jobs", from = 0xafc2d20d, to = 0xb5a3f95f)]);

fn take_job(is_stopped_gracefully: bool) -> Vec<Log> {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::queue(), 1);
    for is_taken in [false, true] {
        cluster.send_request(0, original::change::Request { is_taken });
    }
    if is_stopped_gracefully {
        cluster.nodes[0].handle_stop_request();
        cluster.advance_time(std::time::Duration::ZERO);
    }
    cluster.logs
}

#[test]
fn changes_are_replayed_with_reordered_variants_only_after_a_declaration() {
    let error = reordered::count_repairs(take_job(false)).expect_err("the build must refuse");
    let attribute = r#"("types of Queue.jobs", from = 0xafc2d20d, to = 0xb5a3f95f)"#;
    assert!(error.to_string().contains(attribute), "{error}");
    assert_eq!(declared::count_repairs(take_job(false)).unwrap(), 500);
}

define_build!(appended {
    Repair,
    Backup,
    Audit
});
define_build!(appended_declared { Backup, Repair, Audit } #[compatible_edit("types of Queue.jobs", from = 0xafc2d20d, to = 0x3782470b)]);
define_build!(appended_undeclared {
    Backup,
    Repair,
    Audit
});

#[test]
fn one_attribute_serves_nodes_whose_stored_types_differ_by_an_added_variant() {
    let mut cluster = Cluster::start(appended::describe_system(), appended::nodes::queue(), 1);
    for is_taken in [false, true] {
        cluster.send_request(0, appended::change::Request { is_taken });
    }
    for logs in [cluster.logs, take_job(false)] {
        assert_eq!(appended::count_repairs(logs.clone()).unwrap(), 499);
        assert!(appended_undeclared::count_repairs(logs.clone()).is_err());
        assert_eq!(appended_declared::count_repairs(logs).unwrap(), 500);
    }
}

#[test]
fn a_variant_that_is_added_after_a_declared_reordering_needs_no_declaration() {
    let (system, kind) = (declared::describe_system(), declared::nodes::queue());
    let mut cluster = Cluster::recover(system, kind, take_job(false)).unwrap();
    cluster.send_request(0, declared::change::Request { is_taken: true });
    assert_eq!(
        appended_undeclared::count_repairs(cluster.logs).unwrap(),
        500
    );
}

#[test]
fn a_graceful_stop_or_an_added_variant_needs_no_declaration() {
    assert_eq!(reordered::count_repairs(take_job(true)).unwrap(), 499);
    assert_eq!(extended::count_repairs(take_job(false)).unwrap(), 499);
    assert_eq!(original::count_repairs(take_job(false)).unwrap(), 499);
}

macro_rules! define_width {
    ($name:ident, $integer:ty) => {
        mod $name {
            pavane::choreography! {
                protocol Scheduling;
                role Queue { durable jobs: pavane::Logged<super::Jobs<$integer>> }
                node queue { Queue }

                on request fill() at a: Queue { a.{ self.jobs.apply_change(Some(vec![(1, 1); 1_000])); } }
            }
        }
    };
}

define_width!(narrow, u16);
define_width!(wide, u32);

#[test]
fn changes_are_not_replayed_with_a_widened_integer() {
    let mut cluster = Cluster::start(narrow::describe_system(), narrow::nodes::queue(), 1);
    (0..2).for_each(|_| cluster.send_request(0, narrow::fill::Request {}));
    let result = Cluster::recover(wide::describe_system(), wide::nodes::queue(), cluster.logs);
    let error = result.err().expect("the build must refuse").to_string();
    assert!(error.contains("types of Queue.jobs"), "{error}");
}

macro_rules! define_widths {
    ($name:ident, $first:ty, $second:ty $(, $($attribute:tt)*)?) => {
        mod $name {
            pavane::choreography! {
                $($($attribute)*)?
                protocol Scheduling;
                role Queue { durable jobs: pavane::Logged<super::Jobs<($first, $second)>> }
                node queue { Queue }

                on request fill() at a: Queue { a.{ self.jobs.apply_change(Some(vec![((1, 1), 1); 1_000])); } }
            }

            /// Recovers `logs`, and returns them with two more changes.
            pub fn append_changes(logs: Vec<super::Log>) -> std::io::Result<Vec<super::Log>> {
                let mut cluster = super::Cluster::recover(describe_system(), nodes::queue(), logs)?;
                (0..2).for_each(|_| cluster.send_request(0, fill::Request {}));
                Ok(cluster.logs)
            }
        }
    };
}

define_widths!(both_narrow, u16, u16);
define_widths!(first_declared, u32, u16, #[compatible_edit("types of Queue.jobs", from = 0xffa41a9c, to = 0x3923e678)]);
define_widths!(stale_attribute, u32, u32, #[compatible_edit("types of Queue.jobs", from = 0xffa41a9c, to = 0x3923e678)]);
define_widths!(no_attribute, u32, u32);
define_widths!(second_declared, u32, u32, #[compatible_edit("types of Queue.jobs", from = 0xce4d9606, to = 0xbf64ef57)]);
define_widths!(both_declared, u32, u32,
    #[compatible_edit("types of Queue.jobs", from = 0xce4d9606, to = 0xbf64ef57)]
    #[compatible_edit("types of Queue.jobs", from = 0x0a8728e3, to = 0xbf64ef57)]
);

fn widen_first_integer() -> Vec<Log> {
    let logs = both_narrow::append_changes(vec![Log::new()]).unwrap();
    first_declared::append_changes(logs).unwrap()
}

#[test]
fn a_second_widening_is_refused_without_an_attribute() {
    let result = no_attribute::append_changes(widen_first_integer()).map(drop);
    let error = result.expect_err("the build must refuse").to_string();
    assert!(error.contains("types of Queue.jobs"), "{error}");
}

#[test]
fn the_attribute_of_a_second_widening_does_not_accept_the_first() {
    second_declared::append_changes(widen_first_integer()).unwrap();
    let logs = both_narrow::append_changes(vec![Log::new()]).unwrap();
    assert!(second_declared::append_changes(logs.clone()).is_err());
    both_declared::append_changes(logs).unwrap();
    both_declared::append_changes(widen_first_integer()).unwrap();
}

#[test]
fn a_second_widening_is_refused_with_the_attribute_of_the_first() {
    let result = stale_attribute::append_changes(widen_first_integer());
    assert!(
        result.is_err(),
        "the attribute has accepted another widening"
    );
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
fn changes_are_not_replayed_on_a_migrated_value() {
    assert_eq!(migrated::count_repairs(take_job(true)).unwrap(), 499);
    let error = migrated::count_repairs(take_job(false)).expect_err("the build must refuse");
    assert!(error.to_string().contains("types of Queue.jobs"), "{error}");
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
fn a_migration_of_the_role_takes_no_value_that_was_replayed_with_reordered_variants() {
    let recover = |logs| {
        Cluster::recover(retired::describe_system(), retired::nodes::queue(), logs).map(drop)
    };
    for logs in [take_job(true), take_job(false)] {
        let error = recover(logs).expect_err("the build must refuse");
        assert!(error.to_string().contains("exactly the stored"), "{error}");
    }
}
