//! Compares the reference page with the parameters of the store.

use std::collections::BTreeSet;

#[test]
fn reference_names_exactly_the_parameters() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/reference/settings.md"
    );
    let page = std::fs::read_to_string(path).unwrap();
    let (_, tables) = page.split_once("## Node parameters").unwrap();
    let first_cells = tables
        .lines()
        .filter_map(|line| line.strip_prefix('|')?.split('|').next());
    let documented =
        BTreeSet::from_iter(first_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)));
    let parameters = metastore::describe_system().list_parameters().into_iter();
    let defined = BTreeSet::from_iter(
        parameters.filter_map(|(_, info)| (!info.is_scenario_only).then_some(info.name)),
    );

    let differences = Vec::from_iter(defined.symmetric_difference(&documented));
    assert!(
        differences.is_empty(),
        "only the code or only the page has {differences:?}"
    );
}
