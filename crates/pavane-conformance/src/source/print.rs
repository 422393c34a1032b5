//! Prints a program as the contents of a `choreography!` block.

use pavane_semantics::program::*;
use std::ops::RangeInclusive;

/// Returns the source of `program`. Its local code calls [`crate::peer`].
pub fn print_program(program: &Program) -> String {
    run_printer(program).text
}

/// Returns the address of the innermost statement of `program` that covers `line` of its source,
/// counted from 1, or null.
pub(super) fn find_statement(program: &Program, line: usize) -> *const Statement {
    let mut statements = run_printer(program).statements.into_iter();
    let found = statements.find(|(lines, _)| lines.contains(&line));
    found.map_or(std::ptr::null(), |(_, statement)| statement)
}

fn run_printer(program: &Program) -> Printer {
    let mut printer = Printer::default();
    printer.add_line("protocol Random;");
    printer.add_line("use role pavane_conformance::peer::Peer;");
    printer.add_line("use role pavane_conformance::peer::OrderedPeer;");
    printer.add_line("node peer { OrderedPeer }");
    printer.add_line("on timer close at n0: Peer every (DELAY) { n0.{ self.is_closed = true; } }");
    let durable = if program.is_durable { "durable " } else { "" };
    for (index, procedure) in program.procedures.iter().enumerate() {
        let result = if procedure.has_result { " -> u32" } else { "" };
        let head = match index {
            0 => "on request run()".into(),
            _ => format!("procedure p{index}(mut v0: u32)"),
        };
        let names = procedure.group_flags.iter().enumerate().skip(1);
        let names = names
            .map(|(name, &is_group)| format!("n{name}: {}(v{name}: u32)", print_role(is_group)));
        let others = print_list(" with ", names, ", ");
        printer.add_line("#[allow(partial_gather)]");
        if program.awaits_labels {
            printer.add_line("#[await_labels]");
        }
        printer.add_block(
            &format!("{durable}{head}{result} at n0: Peer{others}"),
            &procedure.body,
        );
    }
    printer
}

fn print_role(is_group: bool) -> &'static str {
    if is_group { "[Peer]" } else { "Peer" }
}

/// Joins `items` after `prefix`, or returns nothing if there are none.
fn print_list(prefix: &str, items: impl Iterator<Item = String>, separator: &str) -> String {
    let text = Vec::from_iter(items).join(separator);
    if text.is_empty() {
        text
    } else {
        format!("{prefix}{text}")
    }
}

fn print_expression(expression: &Expression) -> String {
    match expression {
        Expression::Constant(value) => format!("{value}u32"),
        Expression::Variable(variable) => format!("v{variable}"),
        Expression::Logged {
            tag,
            inputs,
            option_count,
        } => {
            let inputs = print_list("", inputs.iter().map(|input| format!("&v{input}")), ", ");
            format!("self.log(context, {tag}, &[{inputs}], {option_count})")
        }
        Expression::Limited {
            counter,
            limit,
            inner,
        } => {
            format!(
                "limit_value({}, &mut v{counter}, {limit})",
                print_expression(inner)
            )
        }
    }
}

/// Prints up to the type of the message.
fn print_transfer(transfer: &Transfer, convert: impl Fn(String) -> String) -> String {
    let Transfer {
        sender, receiver, ..
    } = transfer;
    let value = print_expression(&transfer.value);
    let value = match transfer.is_optional {
        true => format!("(keep_odd({value}).map(|odd| {}))?", convert("odd".into())),
        false => format!("({})", convert(value)),
    };
    let variable = transfer
        .variable
        .map_or("_".into(), |variable| format!("v{variable}"));
    format!("n{sender}.{value} -> n{receiver}.{variable}")
}

fn print_threshold(threshold: &Threshold, variable: usize) -> String {
    let pattern = format!("0..{PATTERN_BOUND}");
    match (threshold.quorum, threshold.has_pattern) {
        (Quorum::Weight(minimum, maximum), _) => format!(
            "(({minimum}..={maximum}).contains(&v{variable}.list_sorted_values().into_iter().map(|value| value % 3).sum::<u32>()))"
        ),
        (Quorum::All, false) => "all".into(),
        (Quorum::All, true) => format!("all({pattern})"),
        (Quorum::Majority, false) => "majority".into(),
        (Quorum::Majority, true) => format!("majority({pattern})"),
        (Quorum::Count(count), false) => format!("count({count})"),
        (Quorum::Count(1), true) => format!("any({pattern})"),
        (Quorum::Count(count), true) => format!("count({count}, {pattern})"),
    }
}

#[derive(Default)]
struct Printer {
    text: String,
    indentation: usize,
    line_count: usize,
    /// The lines and the address of each statement, inner statements first.
    statements: Vec<(RangeInclusive<usize>, *const Statement)>,
}

impl Printer {
    fn add_line(&mut self, line: &str) {
        self.text += &format!("{}{line}\n", "    ".repeat(self.indentation));
        self.line_count += 1;
    }

    fn add_block(&mut self, head: &str, block: &[Statement]) {
        self.add_line(&format!("{head} {{"));
        self.indentation += 1;
        for statement in block {
            let first_line = self.line_count + 1;
            self.add_statement(statement);
            (self.statements).push((first_line..=self.line_count, statement));
        }
        self.indentation -= 1;
        self.add_line("}");
    }

    fn add_statement(&mut self, statement: &Statement) {
        let line = match statement {
            Statement::Local {
                name,
                target,
                value,
            } => {
                let value = print_expression(value);
                match target {
                    Target::Discard => format!("n{name}.{{ {value}; }}"),
                    Target::Assign(variable) => format!("n{name}.{{ v{variable} = {value}; }}"),
                    Target::Declare {
                        variable,
                        is_mutable,
                    } => {
                        let keyword = if *is_mutable { "let mut" } else { "let" };
                        format!("{keyword} v{variable}: u32 = n{name}.({value});")
                    }
                }
            }
            Statement::Bind {
                name,
                is_group,
                binder,
                value,
            } => {
                let function = if *is_group { "list_peers" } else { "get_peer" };
                let (role, value) = (print_role(*is_group), print_expression(value));
                format!("let n{name}: {role} = n{binder}.({function}({value}, context));")
            }
            Statement::Send {
                transfer,
                is_scatter,
                has_guard,
                timeout,
            } => {
                let mut line = print_transfer(transfer, |value| match is_scatter {
                    true => format!("|member| {value} + get_node(member, context)"),
                    false => value,
                }) + ": u32";
                if let Some(variable) = transfer.variable.filter(|_| *has_guard) {
                    line += &format!(" when (v{variable} % 3 != 0)");
                }
                match timeout {
                    Some(block) => return self.add_block(&(line + " timeout (DELAY) else"), block),
                    None => line + ";",
                }
            }
            Statement::Gather {
                transfer,
                is_join,
                thresholds,
                has_timeout,
            } => {
                let variable = transfer.variable.expect("a gather has a variable");
                let transfer = match is_join {
                    true => {
                        print_transfer(transfer, |value| format!("Max({value})"))
                            + ": join Max<u32>"
                    }
                    false => print_transfer(transfer, |value| value) + ": u32",
                };
                let timeout = has_timeout.then(|| "timeout (DELAY)".into());
                let thresholds = thresholds
                    .iter()
                    .map(|threshold| print_threshold(threshold, variable))
                    .chain(timeout);
                format!("{transfer}{};", print_list(" until ", thresholds, " or "))
            }
            Statement::Branch {
                decider,
                value,
                arms,
            } => return self.add_branch(*decider, value, arms),
            Statement::Loop { label, body, .. } => {
                return match &body[..] {
                    [
                        Statement::Branch {
                            decider,
                            value,
                            arms,
                        },
                    ] if matches!(arms[0][..], [Statement::Break(target)] if target == *label) => {
                        let value = print_expression(value);
                        self.add_block(
                            &format!("'l{label}: while n{decider}.({value} % 2 == 1)"),
                            &arms[1],
                        )
                    }
                    _ => self.add_block(&format!("'l{label}: loop"), body),
                };
            }
            Statement::Break(label) => format!("break 'l{label};"),
            Statement::Continue(label) => format!("continue 'l{label};"),
            Statement::Return(None) => "return;".into(),
            Statement::Return(Some(value)) => format!("return n0.({});", print_expression(value)),
            Statement::Pause {
                name,
                is_sleep: true,
            } => format!("sleep n{name}.(DELAY);"),
            Statement::Pause {
                name,
                is_sleep: false,
            } => format!("yield n{name};"),
            Statement::Wait {
                name,
                variable,
                timeout,
            } => {
                let head = format!("wait n{name}.(v{variable} % 2 == 1) timeout (DELAY) else");
                return self.add_block(&head, timeout);
            }
            Statement::Region {
                owner,
                is_scope,
                body,
                handler,
            } => {
                let (head, keyword) = match is_scope {
                    true => (format!("scope n{owner}.(!self.is_closed)"), "cleanup"),
                    false => (format!("within n{owner}.(DELAY)"), "else"),
                };
                self.add_block(&head, body);
                match &handler[..] {
                    [
                        Statement::Local {
                            target: Target::Assign(variable),
                            value,
                            ..
                        },
                    ] if *is_scope => {
                        format!("cleanup {{ v{variable} = {}; }}", print_expression(value))
                    }
                    [Statement::Local { value, .. }] if *is_scope => {
                        format!("cleanup {{ {}; }}", print_expression(value))
                    }
                    _ => return self.add_block(keyword, handler),
                }
            }
            Statement::Par(blocks) => {
                for (index, block) in blocks.iter().enumerate() {
                    self.add_block(if index == 0 { "par" } else { "and" }, block);
                }
                return;
            }
            Statement::Call {
                procedure,
                arguments,
                result,
                is_spawn,
            } => {
                let head = match result {
                    Some(variable) => format!("let v{variable}: u32 = call"),
                    None => (if *is_spawn { "spawn" } else { "call" }).into(),
                };
                let (caller, argument) = (arguments[0].0, print_expression(&arguments[0].1));
                let others = arguments[1..]
                    .iter()
                    .map(|(name, value)| format!("n{name}({})", print_expression(value)));
                format!(
                    "{head} p{procedure}({argument}) at n{caller}{};",
                    print_list(" with ", others, ", ")
                )
            }
        };
        self.add_line(&line);
    }

    fn add_branch(&mut self, decider: Name, value: &Expression, arms: &[Block]) {
        let value = format!("{} % {}", print_expression(value), arms.len());
        if let [first, second] = arms {
            self.add_block(&format!("if n{decider}.({value} == 0)"), first);
            return self.add_block("else", second);
        }
        self.add_line(&format!("match n{decider}.({value}) {{"));
        self.indentation += 1;
        for (index, arm) in arms.iter().enumerate() {
            let pattern = if index + 1 == arms.len() {
                "_".into()
            } else {
                index.to_string()
            };
            self.add_block(&format!("{pattern} =>"), arm);
        }
        self.indentation -= 1;
        self.add_line("}");
    }
}
