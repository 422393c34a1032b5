//! Compares the reference page with the definitions of the command.

use std::collections::BTreeSet;

use clap::CommandFactory;

fn collect_names(command: &clap::Command, names: &mut BTreeSet<String>) {
    let arguments = command
        .get_arguments()
        .filter(|argument| !argument.is_hide_set());
    names.extend(arguments.filter_map(|argument| Some(format!("--{}", argument.get_long()?))));
    for subcommand in command
        .get_subcommands()
        .filter(|subcommand| !subcommand.is_hide_set())
    {
        names.insert(subcommand.get_name().to_owned());
        collect_names(subcommand, names);
    }
}

#[test]
fn reference_names_exactly_the_commands_and_flags() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/reference/commands.md"
    );
    let page = std::fs::read_to_string(path).unwrap();
    let code_spans = page.split('`').skip(1).step_by(2);
    let words = code_spans.flat_map(|span| span.split(|c: char| !c.is_alphanumeric() && c != '-'));
    let documented = BTreeSet::from_iter(words.map(str::to_owned));
    let mut defined = BTreeSet::from(["--help".to_owned()]);
    collect_names(&crate::Command::command(), &mut defined);

    let missing = Vec::from_iter(defined.difference(&documented));
    let unknown = Vec::from_iter(
        documented
            .difference(&defined)
            .filter(|word| word.starts_with("--")),
    );
    assert!(
        missing.is_empty() && unknown.is_empty(),
        "the page lacks {missing:?}, and has the unknown flags {unknown:?}"
    );
}
