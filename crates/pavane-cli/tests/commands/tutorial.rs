//! Follows the tutorial and the guide to upgrades, whose code blocks say what to do by their info string.
//!
//! | Info string | Action |
//! |---|---|
//! | `sh`, `sh exit=N` | Runs the commands, and expects that exit code |
//! | `text` | Expects these lines, in order, in the last output. `...` matches any text |
//! | `diff file=PATH` | Applies the change |
//! | `LANGUAGE file=PATH` | Writes the file |

use crate::*;

/// Lists the info string and the text of each fenced block.
fn list_blocks(markdown: &str) -> impl Iterator<Item = (&str, &str)> {
    let blocks = markdown.split("```").skip(1).step_by(2);
    blocks.map(|block| block.split_once('\n').unwrap())
}

/// Returns the side of `diff` without the lines that begin with `omitted_prefix`.
fn extract_side(diff: &str, omitted_prefix: char) -> String {
    let lines = diff
        .lines()
        .filter(|line| !line.starts_with(omitted_prefix));
    lines
        .flat_map(|line| [line.get(1..).unwrap_or(""), "\n"])
        .collect()
}

#[track_caller]
fn assert_lines_occur(output: &str, expected: &str) {
    let mut remaining = output;
    for fragment in expected.lines().flat_map(|line| line.split("...")) {
        let Some((_, rest)) = remaining.split_once(fragment) else {
            panic!("expected {fragment:?} of\n{expected}\nin:\n{output}");
        };
        remaining = rest;
    }
}

/// Follows the page `file_name`, which creates the package `package_name`. Returns the number of its shell blocks.
fn follow_guide(file_name: &str, package_name: &str) -> usize {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/guide");
    let markdown = fs::read_to_string(directory.join(file_name)).unwrap();
    let parent = tempfile::tempdir().unwrap();
    let project = Project {
        package_name: Some(package_name.to_owned()),
        directory: parent.path().join(package_name),
        parent,
    };
    // Each block runs in a new shell, which inherits the exports and the directory of the last one.
    // A block that fails ends its background process, which would keep the output pipes open.
    let prelude = "touch \"$STATE\"; . \"$STATE\"; PATH=$PAVANE_DIRECTORY:$PATH\n\
                   trap '[ $? = 0 ] || kill $! 2>/dev/null || true; { export -p; echo cd \\\"$PWD\\\"; } > \"$STATE\"' EXIT\n";
    let template = create_command(project.parent.path(), "");
    let (mut output, mut command_count) = (String::new(), 0);
    for (info, text) in list_blocks(&markdown) {
        let (language, option) = info.split_once(' ').unwrap_or((info, ""));
        match (language, option.split_once('=')) {
            ("text", None) => assert_lines_occur(&output, text),
            ("diff", Some(("file", file))) => {
                project.replace_text(file, &extract_side(text, '+'), &extract_side(text, '-'))
            }
            (_, Some(("file", file))) => fs::write(project.directory.join(file), text).unwrap(),
            ("sh", exit @ (None | Some(("exit", _)))) => {
                let mut shell = Command::new("sh");
                shell
                    .args(["-e", "-c", &format!("{prelude}{text}")])
                    .current_dir(project.parent.path())
                    .envs(
                        template
                            .get_envs()
                            .filter_map(|(name, value)| Some((name, value?))),
                    )
                    .env("STATE", project.parent.path().join("shell-state"))
                    .env("PAVANE_DIRECTORY", Path::new(PAVANE_PATH).parent().unwrap())
                    .env_remove("PAVANE_TRACE_DIRECTORY");
                let expected_exit_code = exit.map_or(0, |(_, code)| code.parse().unwrap());
                output = run_command(&mut shell, expected_exit_code).stdout;
                command_count += 1;
            }
            _ => panic!("unknown info string `{info}`"),
        }
    }
    command_count
}

#[test]
fn tutorial_works_as_written() {
    let command_count = follow_guide("tutorial.md", "tickets");
    assert!(command_count >= 10, "only {command_count} blocks ran");
}

#[test]
fn guide_to_upgrades_works_as_written() {
    assert_eq!(follow_guide("upgrading.md", "authors"), 6);
}
