//! Header clauses, deferred responses, hints and the rarer forms of statements.

use super::Extender;
use rand::Rng;

/// The number of values that `Peer::record_hint` can read.
const HINT_COUNT: u32 = 12;

const GATHERS: [&str; 7] = [
    "(VALUE) -> TARGET: u32 until any",
    "(VALUE % 2) -> TARGET: u32 until all(0) or any(1)",
    "(VALUE) -> TARGET: u32 until count(0)",
    "({ VALUE; }) -> TARGET: join () until majority",
    "(Min(VALUE)) -> TARGET: join Min<u32> until any or timeout (DELAY)",
    "(keep_odd(VALUE).map(Max)) -> TARGET: join Option<Max<u32>> until all",
    "((Max(VALUE), Min(1))) -> TARGET: join (Max<u32>, Min<u32>) until count(2)",
];

impl Extender {
    /// Returns the guard and the limit of the request.
    pub(super) fn print_request_clauses(&mut self) -> &'static str {
        match self.random.random_range(0..8) {
            0 => "when (self.records.len() % 2 == 0) ",
            1 => "limit (1) ",
            2 => "when (self.flags.is_empty()) limit (1) ",
            _ => "",
        }
    }

    /// Returns the `return` statement on `line` as a `defer`, or any other line as it is.
    pub(super) fn defer_result(&mut self, line: &str) -> String {
        let Some(value) = line.trim_start().strip_prefix("return n0") else {
            return line.into();
        };
        let tag = self.allocate_tag();
        format!(
            "let v{tag}: u32 = n0{value} defer n0.(|responder| self.responders.push((responder, v{tag})));"
        )
    }

    /// Returns statements that are valid wherever `name` acts.
    pub(super) fn print_feature(&mut self, name: &str) -> String {
        let tag = self.allocate_tag();
        let value = format!("self.log(context, {tag}, &[], 2)");
        let record = format!("{name}.{{ self.log(context, {tag}, &[&v{tag}], 1); }}");
        match self.random.random_range(0..17) {
            0 => format!(
                "let mut v{tag}: u32 = {name}.(0); loop {{ {name}.{{ v{tag} += 1; }} \
                 match {name}.({value} % 2) {{ 0 if v{tag} < 2 => {{ continue; }} _ => {{ break; }} }} }} {record}"
            ),
            1 => format!(
                "let v{tag} = {name}.({value}); assert {name}.(v{tag} < u32::MAX, \"the value is {{}}\", v{tag}); {record}"
            ),
            2 => format!(
                "scope {name}.(!self.has_flag({tag})) {{ {} yield {name}; {name}.{{ {value}; }} }}",
                self.print_flag_setter(name, tag)
            ),
            3 => format!(
                "{name}.{{ self.alarm.set(DELAY, context); }} yield {name}; \
                 {name}.{{ if {value} % 2 == 0 {{ self.alarm.cancel(); }} }}"
            ),
            4 => format!(
                "let other{tag}: Peer = {name}.(get_peer({tag}, context)); \
                 wait {name}.(context.is_batch_due(other{tag})); {name}.(1) -> other{tag}.mut v{tag}: u32; \
                 other{tag}.{{ v{tag} += 1; self.log(context, {tag}, &[&v{tag}], 1); }}"
            ),
            5 => format!("{name}.{{ self.report_problem(context, {tag}); }}"),
            6 | 7 => format!("{name}.{{ self.record_member_id(context, {tag}); }}"),
            8..11 => {
                let gather = GATHERS[self.random.random_range(0..GATHERS.len())]
                    .replace("VALUE", &value)
                    .replace("TARGET", &format!("{name}.v{tag}"));
                let mask = [0b0110, 0b1110, 0b0011][self.random.random_range(0..3)];
                format!(
                    "let group{tag}: [Peer] = {name}.(list_peers({mask}, context)); group{tag}.{gather}; {record}"
                )
            }
            11 => format!(
                "{name}.{{ self.change_storage(context, {tag}, &[0]); }} \
                 wait {name}.(context.get_entry_range().is_none_or(|range| range.end > 1)); \
                 if {name}.(context.get_entry_range().is_some()) {{ {name}.{{ context.request_entries(1); }} \
                 wait {name}.(context.has_supplied_entries()) timeout (DELAY) else {{}} \
                 {name}.{{ self.record_archived_changes(context, {tag}); }} }}"
            ),
            // The durations of one step vary together in the checker, so each read gets its own step.
            _ => format!(
                "yield {name}; {name}.{{ self.record_hint(context, {tag}, {}); }}",
                self.random.random_range(0..HINT_COUNT)
            ),
        }
    }
}
