//! From a seed to Rust source. The build script includes this module too, for the quick tests.

mod generate;
mod marked;
mod planted_bug;
mod print;

pub use generate::{generate_program, resolve_splits};
pub use marked::{emit_marked_batch, list_marked_pairs};
pub use planted_bug::PlantedBug;
pub use print::print_program;

use pavane_compiler::diagnostic::{Diagnostic, Severity};
use pavane_compiler::{Compilation, Options, compile_choreography};
use pavane_semantics::list_behaviours;

/// The greatest number of fault-free paths through a tested program.
pub const PATH_LIMIT: usize = 48;

/// Programs that once exposed a bug of the projection or of the conformance check.
pub const REGRESSION_SEEDS: [u64; 17] = [
    2080, 2972, 6340, 7101, 7133, 7491, 7904, 7977, 7995, 8025, 8454, 9735, 11130, 11852, 13309,
    14048, 14206,
];

/// Programs in which an inserted receive splits a step unless the compiler repairs the projection.
pub const REPAIRED_SEEDS: [u64; 10] = [23, 87, 131, 231, 251, 287, 355, 393, 562, 728];

/// A search for programs with a site for each bug would slow down every build.
pub const FAULTY_SEEDS: [&[u64]; 4] = [&[28, 75], &[824, 1068], &[1, 2, 3, 5, 16, 17], &[1, 2, 3]];

/// From this seed on, a program has only bindings and local code before one of the endings that its seed selects in
/// turn: a result that all arms share, early timeouts in arms, or an early timeout in a loop.
pub const FIRST_ENDING_SEED: u64 = 600_000_000;

/// Those of them that `cargo test` runs.
pub const TESTED_ENDING_SEEDS: std::ops::Range<u64> = FIRST_ENDING_SEED..FIRST_ENDING_SEED + 30;

/// Returns the compiler's output for `source`, or its first error.
fn compile_source(source: &str) -> Result<Compilation, Diagnostic> {
    let tokens = source
        .parse()
        .expect("a printed program consists of Rust tokens");
    let compilation = compile_choreography(tokens, Options::default());
    let mut diagnostics = compilation.diagnostics.iter();
    match diagnostics.find(|diagnostic| diagnostic.severity == Severity::Error) {
        Some(error) => Err(error.clone()),
        None => Ok(compilation),
    }
}

/// Lists the seeds from `first_seed` whose programs are small enough to explore exhaustively.
pub fn list_seeds(first_seed: u64) -> impl Iterator<Item = u64> {
    (first_seed..).filter(|&seed| list_behaviours(&generate_program(seed), PATH_LIMIT).is_ok())
}

/// Returns the error with which the compiler refuses the program of `seed`.
pub fn find_refusal(seed: u64) -> Option<String> {
    compile_source(&print_program(&generate_program(seed)))
        .err()
        .map(|error| error.message)
}

/// Returns the `choreography!` block of `seed`.
pub fn emit_choreography(seed: u64) -> String {
    format!(
        "choreography! {{\n{}}}",
        print_program(&generate_program(seed))
    )
}

/// Lists the first `count` seeds whose programs have a site for `bug`, with their faulty items.
pub fn list_faulty_programs(bug: PlantedBug, count: usize) -> Vec<(u64, String)> {
    let programs = list_seeds(0).filter_map(|seed| Some((seed, bug.emit_items(seed)?)));
    programs.take(count).collect()
}

/// Returns one module for each seed and its items, and `fn list_subjects() -> Vec<Subject>`.
pub fn emit_batch(programs: &[(u64, String)]) -> String {
    let (mut modules, mut subjects) = (String::new(), String::new());
    for (seed, items) in programs {
        modules += &format!(
            "#[allow(warnings, clippy::all)]\nmod seed_{seed} {{\nuse pavane_conformance::peer::*;\n{items}\n}}\n"
        );
        subjects += &format!(
            "pavane_conformance::Subject::new({seed}, seed_{seed}::describe_system(), seed_{seed}::nodes::peer(), seed_{seed}::run::Request {{}}),\n"
        );
    }
    format!(
        "{modules}fn list_subjects() -> Vec<pavane_conformance::Subject> {{ vec![\n{subjects}] }}\n"
    )
}
