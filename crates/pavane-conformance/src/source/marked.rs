//! Merges two random programs into one with marks, whose version 1 is the first and version 2 the second.

use super::{generate_program, print_program};

/// A procedure as [`print_program`] prints it.
struct Procedure {
    /// The attributes, and the header up to its brace.
    header: String,
    body: String,
}

/// Returns the items before the procedures, and the procedures, of which the first is the request.
fn split_program(seed: u64) -> (String, Vec<Procedure>) {
    const FIRST_ATTRIBUTE: &str = "#[allow(partial_gather)]\n";
    let source = print_program(&generate_program(seed));
    let mut sections = source.split(FIRST_ATTRIBUTE);
    let items = sections.next().expect("a split has a section").to_owned();
    let procedures = sections.map(|section| {
        let (header, body) = section.split_once(" {\n").expect("a procedure has a body");
        Procedure {
            header: format!("{FIRST_ATTRIBUTE}{header}"),
            body: format!("{{\n{body}"),
        }
    });
    (items, procedures.collect())
}

/// Returns the `choreography!` block for `seeds`, unless their requests have different headers.
///
/// Procedures with equal headers become variants of one. The others of version 1 get the prefix `former_`.
pub fn emit_marked_choreography(seeds: [u64; 2]) -> Option<String> {
    let [(items, mut old), (_, new)] = seeds.map(split_program);
    let is_shared = Vec::from_iter((0..old.len()).map(|index| {
        new.get(index)
            .is_some_and(|other| other.header == old[index].header)
    }));
    is_shared[0].then_some(())?;
    for index in (0..old.len()).filter(|&index| !is_shared[index]) {
        for text in old
            .iter_mut()
            .flat_map(|procedure| [&mut procedure.header, &mut procedure.body])
        {
            *text = text.replace(&format!(" p{index}("), &format!(" former_p{index}("));
        }
    }
    let mut source = format!("#[version(2)]\n{items}");
    for (index, Procedure { header, body }) in old.iter().enumerate() {
        source += &match is_shared[index] {
            true => format!(
                "{header} {{\n#[until(2)] {body}#[since(2)] {}}}\n",
                new[index].body
            ),
            false => format!("#[until(2)]\n{header} {body}"),
        };
    }
    for (index, Procedure { header, body }) in new.iter().enumerate() {
        if is_shared.get(index) != Some(&true) {
            source += &format!("#[since(2)]\n{header} {body}");
        }
    }
    Some(format!("choreography! {{\n{source}}}"))
}

/// Lists up to `count` disjoint pairs of `seeds` that `emit_marked_choreography` merges, and that share a callee
/// if any two of the remaining ones do.
pub fn list_marked_pairs(seeds: impl Iterator<Item = u64>, count: usize) -> Vec<[u64; 2]> {
    let programs = Vec::from_iter(seeds.map(|seed| (seed, split_program(seed).1)));
    let mut candidates = Vec::new();
    for (index, (old_seed, old)) in programs.iter().enumerate() {
        for (new_seed, new) in programs[index + 1..]
            .iter()
            .filter(|(_, new)| new[0].header == old[0].header)
        {
            let shared_count = (old.iter().zip(new))
                .filter(|(old, new)| old.header == new.header)
                .count();
            candidates.push((std::cmp::Reverse(shared_count), [*old_seed, *new_seed]));
        }
    }
    candidates.sort_unstable();
    let mut pairs = Vec::<[u64; 2]>::new();
    for (_, pair) in candidates {
        if pairs.len() < count && !pairs.as_flattened().iter().any(|seed| pair.contains(seed)) {
            pairs.push(pair);
        }
    }
    pairs
}

/// Returns one module for each pair, and `fn list_subjects() -> Vec<Subject>` with a subject for each version.
pub fn emit_marked_batch(pairs: &[[u64; 2]]) -> String {
    let (mut modules, mut subjects) = (String::new(), String::new());
    for (index, &seeds) in pairs.iter().enumerate() {
        let items = emit_marked_choreography(seeds).expect("the requests have one header");
        modules += &format!(
            "#[allow(warnings, clippy::all)]\nmod pair_{index} {{\nuse pavane_conformance::peer::*;\n{items}\n}}\n"
        );
        for (number, seed) in (1..).zip(seeds) {
            subjects += &format!(
                "pavane_conformance::Subject::select_version({seed}, pair_{index}::describe_system(), pair_{index}::nodes::peer(), pair_{index}::run::Request {{}}, {number}),\n"
            );
        }
    }
    format!(
        "{modules}fn list_subjects() -> Vec<pavane_conformance::Subject> {{ vec![\n{subjects}] }}\n"
    )
}
