//! Projection bugs that the test must detect. They change what the compiler reads or writes, so
//! the compiler itself contains none.

use super::{compile_source, generate_program, print_program};
use pavane_semantics::list_step_predecessors;
use pavane_semantics::program::{Block, Expression, Program, Statement, Target};
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{Expr, ExprAssign, File, parse_quote};

/// A kind of projection bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// The decider does not send one label.
    DroppedLabel,
    /// Two different actions of one name, in two arms, are merged as if they were identical.
    WrongMerge,
    /// A frame saves another of its states than the one that it blocks in.
    WrongResumePoint,
    /// The initiator blocks between two actions of one step.
    SplitStep,
}

impl PlantedBug {
    /// All kinds.
    pub const ALL: [Self; 4] = [
        Self::DroppedLabel,
        Self::WrongMerge,
        Self::WrongResumePoint,
        Self::SplitStep,
    ];

    /// Returns the faulty Rust items for the program of `seed`, or `None` if it has no site for this bug.
    pub fn emit_items(self, seed: u64) -> Option<String> {
        let mut program = generate_program(seed);
        if self == Self::WrongMerge && !merge_different_actions(&mut program.procedures[0].body) {
            return None;
        }
        if self == Self::SplitStep {
            split_first_step(&mut program)?;
        }
        let compilation = compile_source(&print_program(&program)).ok()?;
        let mut file: File = syn::parse2(compilation.items).expect("the compiler emits items");
        let is_planted = match self {
            Self::DroppedLabel => {
                // Without activations, every message without a value is a label.
                let mut procedures = compilation.projection["procedures"].as_array()?.iter();
                let mut remover = LabelRemover::default();
                remover.visit_file_mut(&mut file);
                remover.removed.is_some()
                    && procedures.all(|procedure| procedure["activation_count"] == 0)
            }
            Self::WrongMerge | Self::SplitStep => true,
            Self::WrongResumePoint => {
                let mut replacer = StateReplacer::default();
                replacer.visit_file_mut(&mut file);
                replacer.has_replaced
            }
        };
        is_planted.then(|| file.into_token_stream().to_string())
    }
}

/// Inserts a `sleep` before the first statement of the request that continues a step of the initiator.
fn split_first_step(program: &mut Program) -> Option<()> {
    let predecessors = list_step_predecessors(program);
    let body = &mut program.procedures[0].body;
    let index = body.iter().position(|statement| match statement {
        Statement::Local { name: 0, value, .. }
        | Statement::Branch {
            decider: 0, value, ..
        }
        | Statement::Return(Some(value)) => {
            matches!(value, Expression::Logged { tag, .. } if predecessors.contains_key(tag))
        }
        _ => false,
    })?;
    let (name, is_sleep) = (0, true);
    body.insert(index, Statement::Pause { name, is_sleep });
    Some(())
}

/// Copies an action of a name other than the decider over a different one in the next arm. The
/// compiler then emits what a projection that confuses the two would emit.
fn merge_different_actions(block: &mut Block) -> bool {
    block.iter_mut().any(|statement| {
        let Statement::Branch { decider, arms, .. } = statement else {
            return false;
        };
        let [first, second, ..] = &mut arms[..] else {
            return false;
        };
        let get_actor = |statement: &Statement| match statement {
            Statement::Local {
                name,
                target: Target::Discard,
                ..
            } if name != decider => Some(*name),
            _ => None,
        };
        let mut pairs = first.iter().zip(second).take(1);
        let pair = pairs.find(|(left, right)| {
            get_actor(left).is_some()
                && get_actor(left) == get_actor(right)
                && format!("{left:?}") != format!("{right:?}")
        });
        pair.map(|(left, right)| right.clone_from(left)).is_some()
    })
}

/// Removes each copy of the first send without a value.
#[derive(Default)]
struct LabelRemover {
    removed: Option<String>,
}

impl VisitMut for LabelRemover {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        if let Expr::MethodCall(call) = expression
            && call.method == "send"
            && call
                .args
                .last()
                .is_some_and(|payload| print_tokens(payload) == "& ()")
            && *self.removed.get_or_insert_with(|| print_tokens(call)) == print_tokens(call)
        {
            *expression = parse_quote!(());
        }
        visit_mut::visit_expr_mut(self, expression);
    }
}

/// Replaces one saved state by an earlier one of the same frame type with the same fields.
#[derive(Default)]
struct StateReplacer {
    states: Vec<syn::ExprStruct>,
    has_replaced: bool,
}

impl VisitMut for StateReplacer {
    fn visit_expr_assign_mut(&mut self, assignment: &mut ExprAssign) {
        let Expr::Struct(state) = &mut *assignment.right else {
            return;
        };
        if self.has_replaced || print_tokens(&assignment.left) != "* frame" {
            return;
        }
        let describe_shape = |state: &syn::ExprStruct| {
            (
                print_tokens(&state.path.segments[0]),
                print_tokens(&state.fields),
            )
        };
        let is_replacement = |other: &&syn::ExprStruct| {
            describe_shape(other) == describe_shape(state)
                && print_tokens(&other.path) != print_tokens(&state.path)
        };
        match self.states.iter().find(is_replacement) {
            Some(other) => (state.path, self.has_replaced) = (other.path.clone(), true),
            None => self.states.push(state.clone()),
        }
    }
}

fn print_tokens(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string()
}
