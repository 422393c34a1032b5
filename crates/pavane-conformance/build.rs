//! Generates the programs of the tests.

#[allow(dead_code, reason = "only the full run uses the rest")]
#[path = "src/source/mod.rs"]
mod source;

#[path = "src/extension/mod.rs"]
mod extension;

use source::{
    FAULTY_SEEDS, FIRST_ENDING_SEED, PlantedBug, REGRESSION_SEEDS, REPAIRED_SEEDS,
    TESTED_ENDING_SEEDS,
};
use std::path::PathBuf;

const PROGRAM_COUNT: usize = 60;

/// The number of programs with marks, each of which merges two of the first [`PROGRAM_COUNT`].
const MARKED_COUNT: usize = 6;

/// Programs with short searches, in which every mechanism acts at least twice.
const EXTENDED_SEEDS: [u64; 14] = [
    31, 44, 61, 124, 178, 192, 238, 306, 335, 375, 378, 384, 428, 497,
];

fn list_valid_seeds(first_seed: u64) -> impl Iterator<Item = u64> {
    source::list_seeds(first_seed).filter(|&seed| source::find_refusal(seed).is_none())
}

fn emit_programs(seeds: impl Iterator<Item = u64>) -> String {
    source::emit_batch(&Vec::from_iter(
        seeds.map(|seed| (seed, source::emit_choreography(seed))),
    ))
}

fn emit_extended_programs(seeds: impl Iterator<Item = u64>) -> String {
    let emit_program = |seed| Some((seed, extension::emit_extended_choreography(seed)?));
    extension::emit_extended_batch(&Vec::from_iter(seeds.filter_map(emit_program)))
}

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed=src/source");
    println!("cargo::rerun-if-changed=src/extension");
    let directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let list_ending_seeds = || {
        list_valid_seeds(FIRST_ENDING_SEED).take_while(|seed| TESTED_ENDING_SEEDS.contains(seed))
    };
    let seeds = list_valid_seeds(0)
        .take(PROGRAM_COUNT)
        .chain(REGRESSION_SEEDS);
    std::fs::write(directory.join("Random.rs"), emit_programs(seeds))?;
    let pairs = source::list_marked_pairs(list_valid_seeds(0).take(PROGRAM_COUNT), MARKED_COUNT);
    std::fs::write(
        directory.join("Marked.rs"),
        source::emit_marked_batch(&pairs),
    )?;
    std::fs::write(
        directory.join("Repaired.rs"),
        emit_programs(REPAIRED_SEEDS.into_iter()),
    )?;
    std::fs::write(
        directory.join("Endings.rs"),
        emit_programs(list_ending_seeds()),
    )?;
    std::fs::write(
        directory.join("ExtendedEndings.rs"),
        emit_extended_programs(list_ending_seeds()),
    )?;
    for (bug, seeds) in PlantedBug::ALL.into_iter().zip(FAULTY_SEEDS) {
        let programs = seeds
            .iter()
            .filter_map(|&seed| Some((seed, bug.emit_items(seed)?)));
        let batch = source::emit_batch(&Vec::from_iter(programs));
        std::fs::write(directory.join(format!("{bug:?}.rs")), batch)?;
    }
    let batch = emit_extended_programs(EXTENDED_SEEDS.into_iter().chain(extension::SMALL_SEEDS));
    std::fs::write(directory.join("Extended.rs"), batch)
}
