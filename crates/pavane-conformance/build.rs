//! Generates the programs of the tests.

#[allow(dead_code, reason = "only the full run uses the rest")]
#[path = "src/source/mod.rs"]
mod source;

#[path = "src/extension/mod.rs"]
mod extension;

use source::{FAULTY_SEEDS, PlantedBug, REGRESSION_SEEDS};
use std::path::PathBuf;

const PROGRAM_COUNT: usize = 60;

/// Programs with short searches, in which every mechanism acts at least twice.
const EXTENDED_SEEDS: [u64; 14] = [
    31, 44, 61, 124, 178, 192, 238, 306, 335, 375, 378, 384, 428, 497,
];

fn list_extended_programs() -> Vec<(u64, String)> {
    let seeds = EXTENDED_SEEDS.into_iter().chain(extension::SMALL_SEEDS);
    let emit_program = |seed| Some((seed, extension::emit_extended_choreography(seed)?));
    seeds.filter_map(emit_program).collect()
}

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed=src/source");
    println!("cargo::rerun-if-changed=src/extension");
    let directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let seeds = source::list_seeds(0)
        .filter(|&seed| source::find_refusal(seed).is_none())
        .take(PROGRAM_COUNT)
        .chain(REGRESSION_SEEDS);
    let programs = Vec::from_iter(seeds.map(|seed| (seed, source::emit_choreography(seed))));
    std::fs::write(directory.join("Random.rs"), source::emit_batch(&programs))?;
    for (bug, seeds) in PlantedBug::ALL.into_iter().zip(FAULTY_SEEDS) {
        let programs = seeds
            .iter()
            .filter_map(|&seed| Some((seed, bug.emit_items(seed)?)));
        let batch = source::emit_batch(&Vec::from_iter(programs));
        std::fs::write(directory.join(format!("{bug:?}.rs")), batch)?;
    }
    let batch = extension::emit_extended_batch(&list_extended_programs());
    std::fs::write(directory.join("Extended.rs"), batch)
}
