//! A replica of the projected log, built with the same settings as the hand-written one.

#[global_allocator]
static ALLOCATOR: pavane_runtime::Allocator = pavane_runtime::Allocator;

fn main() {
    pavane_runtime::run_main(
        replicated_log::describe_system(),
        replicated_log::nodes::replica(),
    )
}
