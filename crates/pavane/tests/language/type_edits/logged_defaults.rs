//! The replay of `Logged` changes depends on the default variant, and a converted value has no checksum.

use crate::cluster::Log;

/// Hides the `Task` of each build from the search that starts at `apply_change`, as separate crates would.
type Task = ();

#[pavane::data]
#[derive(Default)]
pub struct Tasks<T = Task>(Vec<T>);

impl<Task: pavane::Data + Default> pavane::Changeable for Tasks<Task> {
    /// The new length.
    type Change = u32;

    fn apply_change(&mut self, length: u32) {
        self.0.resize_with(length as usize, Default::default);
    }
}

macro_rules! define_task_queue {
    ($($header:tt)*) => {
        use super::Tasks;
        use crate::cluster::{Cluster, Log};

        pavane::choreography! {
            $($header)*
            role Queue { durable tasks: pavane::Logged<Tasks<Task>> }
            node queue { Queue }

            on request resize(length: u32) at a: Queue { a.{ self.tasks.apply_change(length); } }
        }

        /// Returns whether the tasks in `logs` are all repairs, and `logs` with two more changes.
        pub fn append_changes(logs: Vec<Log>) -> std::io::Result<(bool, Vec<Log>)> {
            let mut cluster = Cluster::recover(describe_system(), nodes::queue(), logs)?;
            let tasks = &cluster.nodes[0].get_role::<Queue>().unwrap().tasks;
            let has_only_repairs = tasks.0.iter().all(|task| *task == Task::Repair);
            for length in [10_000, 10_001] {
                cluster.send_request(0, resize::Request { length });
            }
            Ok((has_only_repairs, cluster.logs))
        }
    };
}

mod audits;
mod backups;
mod extended;
mod repairs;
mod stale_attributes;

fn log_repairs() -> Vec<Log> {
    repairs::append_changes(vec![Log::new()]).unwrap().1
}

#[test]
fn changes_are_replayed_with_the_same_default_variant() {
    assert!(repairs::append_changes(log_repairs()).unwrap().0);
    assert!(extended::append_changes(log_repairs()).unwrap().0);
}

#[test]
fn changes_are_not_replayed_with_another_default_variant() {
    let result = audits::append_changes(log_repairs()).map(drop);
    let error = result.expect_err("the replay has used another default");
    assert!(
        error.to_string().contains("default Task::Repair"),
        "{error}"
    );
}

#[test]
fn the_attributes_for_a_moved_default_accept_no_second_move() {
    let logs = backups::append_changes(log_repairs()).unwrap().1;
    let result = stale_attributes::append_changes(logs).map(drop);
    let error = result.expect_err("the replay has used another default");
    assert!(
        error.to_string().contains("edited default Task::Backup"),
        "{error}"
    );
}
