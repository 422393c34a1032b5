//! Extends the random programs with the constructs that the reference semantics has no values for.
//!
//! The differential test compares two drivers of one compiled program, so it needs no reference. The
//! build script includes this module too.

mod features;
#[cfg(test)]
mod tests;

use crate::source::{FIRST_ENDING_SEED, generate_program, print_program, resolve_splits};
use pavane_compiler::{Options, compile_choreography, diagnostic::Severity};
use pavane_semantics::program::NODE_COUNT;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The number of operations of `Storage::apply_operation`.
const OPERATION_COUNT: u32 = 16;

/// Above the names, variables and tags of a generated program.
const FIRST_TAG: u32 = 1_000;

/// Small programs with a pipeline or a round trip, which the planted differences need. They get no
/// statement of `features`.
pub const SMALL_SEEDS: [u64; 5] = [336, 357, 450, 523, 611];

const NODE_ITEMS: &str = "\
use protocol pavane_conformance::services::Services;
use protocol pavane_conformance::replication::Replication;
use role pavane_conformance::replication::Majority;
use role pavane_conformance::replication::Replica;
#[scalable] node peer { ROLE }
node replica { Replica, replicated ROLE }
#[optional] node majority { Majority }";

/// The guard keeps the number of starts finite, and small.
const CLOSE_PROCEDURE: &str = "on timer close at n0: Peer every (DELAY) \
    when (!self.is_closed && !self.records.is_empty()) { n0.{ self.is_closed = true; } }";

/// Gives a program a second version, which also changes the encoding of its addresses.
const UPGRADE_PROCEDURE: &str =
    "#[since(2)] on upgrade record_upgrade at n0: Peer { n0.{ self.log(context, 3000, &[], 1); } }";

/// Returns the contents of the `choreography!` block of `seed`.
pub fn print_extended_program(seed: u64) -> String {
    let source = print_program(&generate_program(seed));
    let mut extender = Extender {
        random: ChaCha8Rng::seed_from_u64(!seed),
        last_tag: FIRST_TAG,
    };
    let site_count = source.lines().filter_map(find_acting_name).count();
    // Each run of an ending has two clients, whose search a further statement makes much longer.
    let is_ending = seed >= FIRST_ENDING_SEED;
    let probability = (2.5 / site_count as f64).min(f64::from(!is_ending));
    let mut features = Extender {
        random: ChaCha8Rng::seed_from_u64(seed ^ 1 << 63),
        last_tag: 2 * FIRST_TAG,
    };
    let has_features = !SMALL_SEEDS.contains(&seed) && !is_ending;
    let is_symmetric = has_features && features.random.random_bool(0.35);
    let has_responders = has_features && features.random.random_bool(0.25);
    // Only the arms of a common `return` repeat a line of the request's last statement.
    let mut returns = source
        .lines()
        .rev()
        .filter(|line| line.contains("return n0"));
    let last_return = returns.next();
    let refusing_line =
        last_return.filter(|_| seed.is_multiple_of(2) && returns.next() == last_return);
    let role = if is_symmetric { "Peer" } else { "OrderedPeer" };
    let (mut lines, mut is_in_request) = (Vec::new(), false);
    for line in source.lines() {
        let name = find_acting_name(line);
        if let Some(name) = name.filter(|_| extender.random.random_bool(probability)) {
            lines.push(extender.print_statements(name));
        }
        if let Some(name) =
            name.filter(|_| has_features && features.random.random_bool(probability / 2.0))
        {
            lines.push(features.print_feature(name));
        }
        is_in_request &= line.starts_with(' ');
        match name {
            _ if line.starts_with("node peer") => lines.push(NODE_ITEMS.replace("ROLE", role)),
            _ if line.starts_with("on timer close") => {
                lines.extend(source.contains("scope ").then(|| CLOSE_PROCEDURE.into()));
            }
            _ if line.contains("on request run") => {
                is_in_request = true;
                let clauses = has_features.then(|| features.print_request_clauses());
                let header = line.replace('{', clauses.unwrap_or_default()) + "{";
                lines.extend([header, extender.print_prologue()])
            }
            Some(name) if line.trim_start().starts_with("sleep ") => {
                lines.push(format!("{line} {name}.{{ self.sleep_count += 1; }}"));
            }
            _ if refusing_line == Some(line) => lines.push(print_refusal(line)),
            _ if is_in_request && has_responders => lines.push(features.defer_result(line)),
            _ => lines.push(line.into()),
        }
    }
    if has_features && seed % 16 == 13 {
        lines[0].insert_str(0, "#[version(2)] ");
        lines.push(UPGRADE_PROCEDURE.into());
    }
    resolve_splits(lines.join("\n") + "\n")
}

/// Returns the `return` statement on `line` as a `refuse` that evaluates the same expression.
fn print_refusal(line: &str) -> String {
    let value = line.trim_start().trim_start_matches("return n0.");
    format!("refuse n0.({{ {value} Refusal::new(RefusalKind::Unknown, \"refused\") }});")
}

/// Returns the `choreography!` block of `seed`, unless the compiler refuses it.
pub fn emit_extended_choreography(seed: u64) -> Option<String> {
    let source = print_extended_program(seed);
    let tokens = source
        .parse()
        .expect("a printed program consists of Rust tokens");
    let diagnostics = compile_choreography(tokens, Options::default()).diagnostics;
    let is_valid = diagnostics
        .iter()
        .all(|diagnostic| diagnostic.severity != Severity::Error);
    is_valid.then(|| format!("choreography! {{\n{source}}}"))
}

/// Returns the name that evaluates the first expression of the statement that starts on `line`.
fn find_acting_name(line: &str) -> Option<&str> {
    let end = [".(", ".{"]
        .iter()
        .filter_map(|start| line.find(start))
        .min()?;
    let name = line[..end].rsplit(' ').next()?;
    let is_name = name.strip_prefix('n')?.parse::<usize>().is_ok();
    (is_name && line.starts_with(' ') && !line.trim_start().starts_with("else")).then_some(name)
}

struct Extender {
    random: ChaCha8Rng,
    last_tag: u32,
}

impl Extender {
    fn allocate_tag(&mut self) -> u32 {
        self.last_tag += 1;
        self.last_tag
    }

    /// Returns the statements that start the request.
    fn print_prologue(&mut self) -> String {
        let tag = self.allocate_tag();
        match self.random.random_range(0..12) {
            0 => format!(
                "if n0.(self.log(context, {tag}, &[], 2) % 2 == 0) \
                 {{ refuse n0.(Refusal::new(RefusalKind::Unknown, \"refused\")); }}"
            ),
            1..4 => format!("n0.{{ self.change_storage(context, {tag}, &[0, 0]); }}"),
            _ => String::new(),
        }
    }

    /// Returns statements that are valid wherever `name` acts.
    fn print_statements(&mut self, name: &str) -> String {
        let tag = self.allocate_tag();
        let record = format!("{name}.{{ self.log(context, {tag}, &[&v{tag}], 1); }}");
        match self.random.random_range(0..16) {
            0 => format!("let v{tag}: u32 = choose {name}.(vec![1, 2]); {record}"),
            1 => format!(
                "let mut v{tag}: Option<u32> = {name}.(Some(0)); \
                 while let Some(flag{tag}) = {name}.(v{tag}.take()) {{ assert {name}.(!self.has_flag(flag{tag})); }} \
                 if let None = {name}.(v{tag}) {{ emit {name}.({tag}u32); }}"
            ),
            2 => format!(
                "let v{tag}: u32 = call pavane_conformance::services::compute({tag}) at {name} key (0u32); {record}"
            ),
            3 => self.print_flag_setter(name, tag) + &self.print_wait(name, tag),
            4 | 5 => self.print_pipeline(name, tag),
            6 | 7 => self.print_round_trip(name, tag),
            _ => {
                let mut indices = vec![0; self.random.random_range(0..3)];
                for _ in 0..self.random.random_range(1..3) {
                    indices.push(self.random.random_range(0..OPERATION_COUNT));
                }
                format!("{name}.{{ self.change_storage(context, {tag}, &{indices:?}); }}")
            }
        }
    }

    /// A peer starts a new frame on the member of `name`, which a deposed leader can run. That frame
    /// may withhold its reply, so that `name` is abandoned or collected.
    fn print_round_trip(&mut self, name: &str, tag: u32) -> String {
        let (node, option_count) = (
            self.random.random_range(0..NODE_COUNT),
            self.random.random_range(1..3),
        );
        format!(
            "let relay{tag}: Peer = {name}.(get_peer({node}, context));\n\
             {name}.{{ self.log(context, {tag}, &[&1], 1); }}\n\
             {name}.(context.get_member()) -> relay{tag}.origin{tag}: Member;\n\
             let echo{tag}: Peer = relay{tag}.(origin{tag});\n\
             relay{tag}.(0) -> echo{tag}._: u32;\n\
             let v{tag}: u32 = echo{tag}.(self.log(context, {tag}, &[], 1));\n\
             echo{tag}.((context.choose({option_count}) == 0).then_some(v{tag}))? -> {name}._: u32;"
        )
    }

    fn print_flag_setter(&mut self, name: &str, flag: u32) -> String {
        match self.random.random_range(0..4) {
            0 => format!("{name}.{{ self.flag_timers.set({flag}, DELAY, context); }}\n"),
            1 => format!("{name}.{{ self.pending_flags.push({flag}); }}\n"),
            _ => format!("{name}.{{ self.set_flag(context, {flag}); }}\n"),
        }
    }

    fn print_wait(&mut self, name: &str, flag: u32) -> String {
        let method = if self.random.random() {
            "has_flag"
        } else {
            "get_flag_condition"
        };
        let (head, tag) = (
            format!("wait {name}.(self.{method}({flag}))"),
            self.allocate_tag(),
        );
        match self.random.random_bool(0.25) {
            true => format!(
                "{head} timeout (DELAY) else {{ {name}.{{ self.log(context, {tag}, &[], 1); }} }}\n"
            ),
            false => head + ";\n",
        }
    }

    /// `name` sends to a consumer that waits for a later action of `name`, so flow control can stop both.
    fn print_pipeline(&mut self, name: &str, flag: u32) -> String {
        let (consumer, setter) = (format!("consumer{flag}"), format!("setter{flag}"));
        let node = self.random.random_range(0..NODE_COUNT);
        let print_send = |receiver: &str| format!("{name}.(0) -> {receiver}._: u32;\n");
        let print_start = |receiver: &str| {
            format!("let {receiver}: Peer = {name}.(get_peer({node}, context));\n")
                + &print_send(receiver)
        };
        let mut text = print_start(&consumer) + &self.print_wait(&consumer, flag);
        text += &print_send(&consumer).repeat(self.random.random_range(0..4));
        text += &format!("yield {name};\n{}", print_start(&setter));
        text += &self.print_flag_setter(&setter, flag);
        let tag = self.allocate_tag();
        text + &format!("{consumer}.(self.log(context, {tag}, &[], 1)) -> {name}._: u32;")
    }
}

/// Returns one module for each seed and its items, and `fn list_subjects() -> Vec<differential::Subject>`.
pub fn emit_extended_batch(programs: &[(u64, String)]) -> String {
    let (mut modules, mut subjects) = (String::new(), String::new());
    for (seed, items) in programs {
        modules += &format!(
            "#[allow(warnings, clippy::all)]\nmod seed_{seed} {{\nuse pavane_conformance::peer::*;\n{items}\n\
             pub fn create_subject() -> super::Subject {{\n\
             let kinds = [nodes::peer(), nodes::replica(), nodes::majority()];\n\
             super::Subject::new({seed}, describe_system(), kinds, run::Request {{}})\n}}\n}}\n"
        );
        subjects += &format!("seed_{seed}::create_subject(),\n");
    }
    format!(
        "use pavane_conformance::differential::Subject;\n{modules}fn list_subjects() -> Vec<Subject> {{ vec![\n{subjects}] }}\n"
    )
}
