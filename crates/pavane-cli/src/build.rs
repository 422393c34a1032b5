//! `pavane build`.

use std::path::PathBuf;

use anyhow::Result;

use crate::harness::build_nodes;
use crate::output::{print_json, print_line};
use crate::workspace::PackageArguments;

#[derive(clap::Args, Debug)]
pub struct BuildArguments {
    /// Where to put the executables. Defaults to target/pavane/PACKAGE/bin
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Prints {"build_id", "executables": [{"kind", "path"}]}
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    package: PackageArguments,
}

pub fn run_build(arguments: BuildArguments) -> Result<()> {
    let package = arguments.package.select_package()?;
    let output_directory = arguments
        .output_dir
        .unwrap_or_else(|| package.get_output_directory().join("bin"));
    let (paths, build_id) = build_nodes(&package, &std::path::absolute(output_directory)?)?;
    if arguments.json {
        let executables: Vec<_> = paths
            .iter()
            .map(|(kind, path)| serde_json::json!({ "kind": kind, "path": path }))
            .collect();
        return print_json(
            &serde_json::json!({ "build_id": build_id, "executables": executables }),
        );
    }
    eprintln!("Build id: {build_id}");
    paths
        .values()
        .try_for_each(|path| print_line(path.display()))
}
