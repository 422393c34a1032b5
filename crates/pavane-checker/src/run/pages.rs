//! Writes the HTML pages, with the source files that they show.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use pavane_html::{Coverage, Execution, ScenarioCoverage, SourceEdit, Sources};
use similar::{Algorithm, DiffTag, capture_diff_slices};

use super::SOURCE_PATH_VARIABLE;
use super::{CheckArguments, ReplayArguments, ScenarioReport, Verdict, get_trace_directory};
use crate::trace::{Replay, ReplayEnd};

/// Reads those of `files` that exist.
pub(super) fn load_sources<'a>(files: impl Iterator<Item = &'a str>) -> Sources {
    let configured = std::env::var_os(SOURCE_PATH_VARIABLE);
    let mut directories = Vec::from_iter(configured.iter().flat_map(std::env::split_paths));
    // A test runs in its package, and its paths are relative to the workspace.
    let current_directory = std::env::current_dir().unwrap_or_default();
    directories.extend(current_directory.ancestors().map(Path::to_owned));
    let load_file = |file: &str| {
        // The last directory is the root, which finds an absolute path.
        let read_file = |directory: &PathBuf| {
            std::fs::read_to_string(directory.join(file.trim_start_matches('/'))).ok()
        };
        Some((file.to_owned(), directories.iter().find_map(read_file)?))
    };
    BTreeSet::from_iter(files)
        .into_iter()
        .filter_map(load_file)
        .collect()
}

/// Returns the viewer, which marks where `sources` differ from the last configured directory.
pub(super) fn render_viewer(mut execution: Execution, sources: &Sources) -> String {
    let configured = std::env::var_os(SOURCE_PATH_VARIABLE).unwrap_or_default();
    // There is a second directory only under a mutation.
    let original_directory = std::env::split_paths(&configured).skip(1).last();
    for (file, text) in sources {
        let read_original =
            |directory: &PathBuf| std::fs::read_to_string(directory.join(file)).ok();
        let Some(original) = original_directory.as_ref().and_then(read_original) else {
            continue;
        };
        let [old_lines, new_lines] = [&original, text].map(|text| Vec::from_iter(text.lines()));
        let edits = capture_diff_slices(Algorithm::Myers, &old_lines, &new_lines).into_iter();
        execution
            .source_edits
            .extend(
                edits
                    .filter(|edit| edit.tag() != DiffTag::Equal)
                    .map(|edit| SourceEdit {
                        file: file.clone(),
                        first_line: edit.new_range().start + 1,
                        line_count: edit.new_range().len(),
                        removed_lines: old_lines[edit.old_range()]
                            .iter()
                            .map(|&line| line.to_owned())
                            .collect(),
                    }),
            );
    }
    execution.render_page(sources)
}

pub(super) fn get_viewer_path(trace_path: &Path) -> PathBuf {
    match trace_path.extension() {
        Some(extension) if extension == "json" => trace_path.with_extension("html"),
        _ => trace_path.with_added_extension("html"),
    }
}

pub(super) fn write_page(path: &Path, page: &str) -> Result<(), String> {
    let result = path.parent().map_or(Ok(()), std::fs::create_dir_all);
    let result = result.and_then(|()| std::fs::write(path, page));
    result.map_err(|error| format!("cannot write {}: {error}", path.display()))
}

/// Returns the path of the viewer, if `arguments` ask for one.
pub(super) fn write_viewer(
    replay: &Replay,
    arguments: &ReplayArguments,
) -> Result<Option<PathBuf>, String> {
    let path = match &arguments.html {
        Some(path) => path.clone(),
        // The viewer beside the trace still shows the violation, which changed code cannot.
        None if arguments.no_html || matches!(replay.end, ReplayEnd::Diverged(_)) => {
            return Ok(None);
        }
        None => get_viewer_path(&arguments.trace),
    };
    let steps = replay.execution.steps.iter();
    let sites = steps.flat_map(|step| step.sites.iter().chain(&step.receive_site));
    let sources = load_sources(sites.map(|site| site.file));
    write_page(&path, &render_viewer(replay.execution.clone(), &sources))?;
    Ok(Some(path))
}

/// Returns the path of the coverage report.
pub(super) fn write_coverage(
    package: &str,
    reports: &[ScenarioReport],
    arguments: &CheckArguments,
) -> Result<PathBuf, String> {
    let convert_report = |report: &ScenarioReport| ScenarioCoverage {
        name: report.name.clone(),
        is_complete: report.result == Verdict::Passed,
        sites: report.sites.clone(),
    };
    let coverage = Coverage {
        title: package.to_owned(),
        scenarios: reports.iter().map(convert_report).collect(),
    };
    let sites = reports.iter().flat_map(|report| &report.sites);
    let sources = load_sources(sites.map(|covered| covered.site.file));
    let path = get_trace_directory(arguments).join("coverage.html");
    write_page(&path, &coverage.render_page(&sources))?;
    Ok(path)
}
