//! The successor of `backups.rs`, which keeps its attributes and moves the default again.

#[pavane::data]
#[derive(Default)]
pub enum Task {
    Repair,
    Backup,
    Scrub,
    #[default]
    Audit,
}

define_task_queue! {
    #[compatible_edit("default Task::Backup", from = 0x00000001, to = 0x00000002)]
    #[compatible_edit("default Task::Repair", from = 0x00000002, to = 0x00000001)]
    protocol Scheduling;
}
