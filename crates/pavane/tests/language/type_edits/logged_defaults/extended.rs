//! A build that adds a variant and keeps the default.

#[pavane::data]
#[derive(Default)]
pub enum Task {
    Audit,
    #[default]
    Repair,
    Backup,
}

define_task_queue! {
    protocol Scheduling;
}
