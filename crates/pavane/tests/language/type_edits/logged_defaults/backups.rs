//! A build that adds a variant and moves the default, with the attributes for that.

#[pavane::data]
#[derive(Default)]
pub enum Task {
    Repair,
    #[default]
    Backup,
    Scrub,
}

define_task_queue! {
    #[compatible_edit("default Task::Backup", from = 0x00000001, to = 0x00000002)]
    #[compatible_edit("default Task::Repair", from = 0x00000002, to = 0x00000001)]
    protocol Scheduling;
}
