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
    /// Also builds the executables of this package, which embed nodes, into target/pavane/PACKAGE/hosts
    #[arg(long = "host", value_name = "HOST_PACKAGE")]
    host_packages: Vec<String>,
    /// Prints {"build_id", "executables": [{"kind", "path"}], "hosts": {NAME: PATH}}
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
    let output_directory = std::path::absolute(output_directory)?;
    let build = build_nodes(&package, &output_directory, &arguments.host_packages)?;
    if arguments.json {
        let executables: Vec<_> = build
            .node_paths
            .iter()
            .map(|(kind, path)| serde_json::json!({ "kind": kind, "path": path }))
            .collect();
        return print_json(
            &serde_json::json!({ "build_id": build.id, "executables": executables, "hosts": build.host_paths }),
        );
    }
    eprintln!("Build id: {}", build.id);
    (build.node_paths.values())
        .chain(build.host_paths.values())
        .try_for_each(|path| print_line(path.display()))
}
