//! A build that adds a variant and makes it the default.

#[pavane::data]
#[derive(Default)]
pub enum Task {
    Repair,
    Backup,
    #[default]
    Audit,
}

define_task_queue! {
    protocol Scheduling;
}
