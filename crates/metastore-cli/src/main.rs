//! The `metastore` command.

mod arguments;
mod commands;
mod output;
mod shards;

use std::process::ExitCode;

use clap::Parser;

/// Decoding the log allocates for every entry.
#[global_allocator]
static ALLOCATOR: pavane::runtime::Allocator = pavane::runtime::Allocator;

/// The exit code of a usage error or a failed request.
const ERROR_EXIT_CODE: u8 = 2;

#[tokio::main(worker_threads = 4)]
async fn main() -> ExitCode {
    match commands::run_command(arguments::Arguments::parse()).await {
        Ok(exit_code) => exit_code,
        Err(error) => {
            output::print_error(format_args!("error: {error:#}"));
            ExitCode::from(ERROR_EXIT_CODE)
        }
    }
}
