//! The build that logs the changes.

#[pavane::data]
#[derive(Default)]
pub enum Task {
    #[default]
    Repair,
    Backup,
}

define_task_queue! {
    protocol Scheduling;
}
