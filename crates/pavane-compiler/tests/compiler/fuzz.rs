//! No input makes the compiler panic, and whatever it emits is Rust.

use crate::diagnostics::FIXTURES;
use pavane_compiler::diagnostic::Severity;
use pavane_compiler::{Options, compile_choreography};
use proc_macro2::{Group, TokenStream, TokenTree};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const VALID_SOURCE: &str = include_str!("fixtures/valid.pavane");

/// Returns the number of inputs of each test. `PAVANE_FUZZ_COUNT` raises it for a long run.
fn get_input_count() -> u64 {
    std::env::var("PAVANE_FUZZ_COUNT").map_or(1_500, |text| text.parse().unwrap())
}

/// Returns whether `tokens` has no errors.
fn check_input(tokens: TokenStream, seed: u64) -> bool {
    let input = std::panic::AssertUnwindSafe(tokens.clone());
    let result = std::panic::catch_unwind(move || {
        let compilation = compile_choreography(input.clone(), Options::default());
        let is_valid = compilation
            .diagnostics
            .iter()
            .all(|item| item.severity != Severity::Error);
        if is_valid {
            syn::parse2::<syn::File>(compilation.into_tokens()).unwrap();
        }
        is_valid
    });
    result.unwrap_or_else(|_| panic!("the input of seed {seed} fails:\n{tokens}"))
}

fn collect_tokens(tokens: TokenStream, pool: &mut Vec<TokenTree>) {
    for token in tokens {
        if let TokenTree::Group(group) = &token {
            collect_tokens(group.stream(), pool);
        }
        pool.push(token);
    }
}

/// Deletes, repeats, swaps or replaces tokens at the position that `countdown` reaches first.
fn mutate_tokens(
    tokens: TokenStream,
    countdown: &mut isize,
    pool: &[TokenTree],
    random: &mut ChaCha8Rng,
) -> TokenStream {
    let mut tokens = Vec::from_iter(tokens);
    for index in 0..tokens.len() {
        *countdown -= 1;
        if *countdown == 0 {
            let end = random.random_range(index + 1..=tokens.len().min(index + 12));
            let is_similar = |other: &&TokenTree| {
                std::mem::discriminant(*other) == std::mem::discriminant(&tokens[index])
            };
            let similar = Vec::from_iter(pool.iter().filter(is_similar));
            match random.random_range(0..6) {
                0 => drop(tokens.drain(index..end)),
                1 => drop(tokens.splice(index..index, tokens[index..end].to_vec())),
                2 => tokens.swap(index, end - 1),
                3 => tokens.insert(index, pool.choose(random).unwrap().clone()),
                _ => tokens[index] = (*similar.choose(random).unwrap()).clone(),
            }
            break;
        }
        if let TokenTree::Group(group) = &tokens[index] {
            tokens[index] = Group::new(
                group.delimiter(),
                mutate_tokens(group.stream(), countdown, pool, random),
            )
            .into();
        }
    }
    tokens.into_iter().collect()
}

#[test]
fn mutated_sources_compile_or_get_diagnostics() {
    assert!(check_input(VALID_SOURCE.parse().unwrap(), 0));
    let mut valid_count = 0;
    for seed in 0..get_input_count() {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let source = if seed % 2 == 0 {
            VALID_SOURCE
        } else {
            FIXTURES.choose(&mut random).unwrap()
        };
        let (mut tokens, mut pool): (TokenStream, _) = (source.parse().unwrap(), Vec::new());
        collect_tokens(tokens.clone(), &mut pool);
        for _ in 0..random.random_range(1..=3) {
            let mut countdown = random.random_range(1..=pool.len()) as isize;
            tokens = mutate_tokens(tokens, &mut countdown, &pool, &mut random);
        }
        valid_count += u64::from(check_input(tokens, seed));
    }
    assert!(
        valid_count > get_input_count() / 100,
        "only {valid_count} mutants reached the projection"
    );
}

/// Returns statements that parse, over few names, so that many of them reach the projection.
fn generate_block(depth: usize, random: &mut ChaCha8Rng) -> String {
    const SIMPLE: [&str; 11] = [
        "@.{ f(); }",
        "@.{ f(@); }",
        "@.(1) -> @._: u32;",
        "@.(1) -> @.x: u32 when (f(@));",
        "yield @;",
        "let n: R = @.(m);",
        "let g: [R] = @.(m);",
        "g.(1) -> @.xs: u32 until any;",
        "call p::q() at @ with n;",
        "wait @.(c);",
        "sleep @.(d);",
    ];
    const COMPOUND: [&str; 9] = [
        "if @.(c) $",
        "if @.(c) $ else $",
        "match @.(c) { 0 => $ 1 => $ _ => $ }",
        "'l: while @.(c) $",
        "loop $",
        "@.(1) -> @._: u32 timeout (d) else $",
        "within @.(d) $ else $",
        "scope @.(c) $ cleanup { f(); }",
        "par $ and $",
    ];
    let mut templates = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
        match depth > 0 && random.random_bool(0.5) {
            true => *COMPOUND.choose(random).unwrap(),
            false => *SIMPLE.choose(random).unwrap(),
        }
    }));
    templates.extend(
        ["break;", "continue;", "break 'l;", "return;", "return;"].get(random.random_range(0..30)),
    );
    let text = templates.concat();
    let pieces = text.chars().map(|character| match character {
        '@' => ["a", "a", "a", "a", "b", "b", "n", "n", "g"]
            .choose(random)
            .unwrap()
            .to_string(),
        '$' => generate_block(depth - 1, random),
        _ => character.to_string(),
    });
    format!("{{ {} }}", pieces.collect::<String>())
}

#[test]
fn random_statements_compile_or_get_diagnostics() {
    let mut valid_count = 0;
    for seed in 0..get_input_count() {
        let block = generate_block(3, &mut ChaCha8Rng::seed_from_u64(seed));
        let source = format!(
            "protocol P; role R[] {{}} procedure p() at a: R with b: R {{ let n: R = a.(m); let g: [R] = a.(m); 'l: while a.(c) {block} }}"
        );
        valid_count += u64::from(check_input(source.parse().unwrap(), seed));
    }
    assert!(
        valid_count > get_input_count() / 10,
        "only {valid_count} programs reached the projection"
    );
}

#[test]
fn unusual_identifiers_are_valid_everywhere() {
    for name in ["_1", "__", "r#type", "größe", "名前", "Self_"] {
        let source = format!(
            "protocol {name}; role {name} {{ {name}: u8 }} node {name} {{ {name} }}
             on request {name}({name}: u8) at {name}: {name} {{
                 let other: {name} = {name}.(member);
                 {name}.({name}) -> other.{name}: u8;
                 other.{{ println!(\"{{{name}}} {{1a}} {{:é$}} {{²}}\"); }}
                 other.(1) -> {name}._: u8;
             }}"
        );
        assert!(check_input(source.parse().unwrap(), 0), "{name}");
    }
}
