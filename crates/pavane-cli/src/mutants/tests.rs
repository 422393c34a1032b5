use clap::Parser;
use pavane_compiler::compile_choreography;

use super::schemata::Instrumentation;
use super::*;
use crate::files::update_file;

const CHOREOGRAPHY: &str = "choreography! {
    protocol Vote;
    /// A comment with a multi-byte character: µ.
    role Peer[] { durable count: Cell<u32>, is_open: bool }
    durable on request vote() at a: Peer when (self.is_open) {
        let group: [Peer] = a.(context.list_group());
        a.(1) -> group.x: u32;
        group.{ *self.count += x; }
        group.(()) -> a.votes: join () until majority;
        wait a.(self.is_open);
        assert a.(*self.count > 0);
        match a.(self.get_state()) { State::On => { emit a.(1); } State::Off => { yield a } }
    }
}";

const LOCAL_CODE: &str = "const IS_ON: bool = 1 < 2;
impl Log {
    fn add_entry(&mut self, term: u64) -> Option<u64> {
        if let Some(last) = self.last && term<last { return None; }
        self.term = term.max(1);
        Some(self.count + 1)
    }
}
const fn is_empty(count: u64) -> bool { count == 0 }
pub fn list_scenarios() -> Vec<Scenario> { create_scenarios(true) }
#[cfg(test)]
mod checks { fn is_valid() -> bool { true } }";

fn generate_from_text(text: &str) -> Vec<Mutant> {
    let (path, crate_directory) = ("/vote/src/lib.rs".into(), "/vote".into());
    generator::generate_mutants(SourceFile {
        path,
        crate_directory,
        text: text.to_owned(),
    })
    .unwrap()
}

fn list_changes(text: &str) -> Vec<String> {
    let mutants = generate_from_text(text).into_iter();
    Vec::from_iter(mutants.map(|mutant| format!("{}: {}", mutant.item, mutant.change)))
}

fn list_ids(mutants: Vec<Mutant>) -> BTreeSet<String> {
    mutants.into_iter().map(|mutant| mutant.id).collect()
}

#[test]
fn choreography_has_mutants_of_durability_messages_quorums_waits_and_arms() {
    let expected = [
        "Peer: make `count` volatile",
        "vote: make the procedure volatile",
        "vote: make `self.is_open` true",
        "vote: make `self.is_open` false",
        "vote: discard the message `group.x: u32`",
        "vote: delete `*self.count += x;`",
        "vote: lower the quorum `majority` to `any`",
        "vote: do not wait for `self.is_open`",
        "vote: exchange the arms `State::On` and `State::Off`",
        "vote: delete `emit a.(1);`",
        "vote: delete `yield a`",
    ];
    assert_eq!(list_changes(CHOREOGRAPHY), expected);
}

#[test]
fn local_code_has_mutants_but_constants_scenarios_and_tests_have_none() {
    let expected = [
        "return `None`",
        "delete `if let Some(last) = self.last && term<last { return None; }`",
        "make `term<last` true",
        "make `term<last` false",
        "replace `<` with `<=` in `term<last`",
        "delete `self.term = term.max(1);`",
        "replace `max` with `min` in `term.max(1)`",
        "delete `+ 1` in `self.count + 1`",
    ];
    assert_eq!(
        list_changes(LOCAL_CODE),
        expected.map(|change| format!("Log::add_entry: {change}"))
    );
    assert_eq!(
        generate_from_text(LOCAL_CODE)[7].format_diff(),
        "-        Some(self.count + 1)\n+        Some(self.count)\n"
    );
}

#[test]
fn each_mutant_and_the_schemata_parse_project_and_keep_their_line_count() {
    for text in [CHOREOGRAPHY, LOCAL_CODE] {
        let mutants = generate_from_text(text);
        let schemata = Instrumentation::new(&mutants, &(0..mutants.len()).collect()).overlay;
        assert_eq!(
            schemata[&mutants[0].file.path].lines().count(),
            text.lines().count()
        );
        for (_, mutated) in mutants
            .iter()
            .flat_map(Mutant::create_overlay)
            .chain(schemata)
        {
            if let syn::Item::Macro(item) = &syn::parse_file(&mutated).expect(&mutated).items[0] {
                let compilation = compile_choreography(item.mac.tokens.clone(), Default::default());
                assert!(
                    compilation.diagnostics.is_empty(),
                    "{:?}\n{mutated}",
                    compilation.diagnostics
                );
            }
        }
    }
}

#[test]
fn ids_are_unique_and_survive_an_edit_elsewhere() {
    let ids = list_ids(generate_from_text(LOCAL_CODE));
    let edited_ids = list_ids(generate_from_text(&format!(
        "fn flush_twice() {{ flush(); flush(); }}\n{LOCAL_CODE}"
    )));
    assert!(ids.is_subset(&edited_ids));
    assert_eq!(edited_ids.len(), ids.len() + 2);
}

#[test]
fn partitions_divide_a_seeded_sample() {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        arguments: MutantsArguments,
    }

    let select_ids = |flags: &str| {
        let arguments =
            Command::parse_from(format!("mutants --sample 5 {flags}").split(' ')).arguments;
        list_ids(
            arguments
                .select_mutants(generate_from_text(CHOREOGRAPHY))
                .unwrap(),
        )
    };
    let [first, second] = ["--partition 1/2", "--partition 2/2"].map(select_ids);
    assert_eq!((first.len(), second.len()), (3, 2));
    assert_eq!(&first | &second, select_ids("--seed 0"));
    assert_ne!(select_ids("--seed 1"), select_ids("--seed 0"));
}

#[test]
fn log_resumes_after_a_truncated_line_and_only_with_the_same_inputs() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let open_log = |input_hash, should_resume| {
        ResultLog::open(file.path(), input_hash, should_resume).unwrap()
    };
    let result = MutantResult::from(Outcome::Caught);
    for id in ["first", "truncated"] {
        open_log(1, true).0.append_result(id, &result).unwrap();
    }
    let byte_count = file.as_file().metadata().unwrap().len();
    file.as_file().set_len(byte_count - 3).unwrap();
    open_log(1, true).0.append_result("last", &result).unwrap();
    assert!(open_log(1, true).1.keys().eq(["first", "last"]));
    assert!(open_log(1, false).1.is_empty());
    assert!(open_log(2, true).1.is_empty());
}

#[test]
fn explanation_needs_a_reason_and_matches_only_its_mutants() {
    let directory = tempfile::tempdir().unwrap();
    let count_matches = |keys: &str| {
        let text = format!("[[survivor]]\nfile = '/vote/src/lib.rs'\n{keys}");
        update_file(&directory.path().join(survivor_file::FILE_NAME), text).unwrap();
        let (entries, mutants) = (
            load_explanations(directory.path()).ok()?,
            generate_from_text(CHOREOGRAPHY),
        );
        Some(
            mutants
                .iter()
                .filter(|mutant| entries[0].matches_mutant(mutant))
                .count(),
        )
    };
    assert_eq!(count_matches("reason = 'metrics'"), Some(11));
    assert_eq!(count_matches("reason = 'metrics'\nitem = 'vote'"), Some(10));
    assert_eq!(
        count_matches("reason = 'metrics'\nchanges = ['delete `yield a`']"),
        Some(1)
    );
    assert_eq!(count_matches("reason = ' '"), None);
}

#[test]
fn a_diff_has_the_grouping_of_the_tested_expression() {
    let mutants = generate_from_text("fn compute_price() -> Price { base - count * rebate }");
    assert!(
        mutants[1]
            .format_diff()
            .ends_with("{ base - (count + rebate) }\n"),
        "{}",
        mutants[1].format_diff()
    );
}
