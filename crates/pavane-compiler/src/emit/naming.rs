//! The identifiers and types by which generated code refers to parts, states and frame values.

use super::procedure::ProcedureEmitter;
use crate::program::{ActionKind, BodyId, LoopId, MessageId, NameId, Procedure, list_counts};
use crate::project::{Fact, Graph, Local, Part, Projection, State, list_results};
use proc_macro2::{Span, TokenStream};
use quote::ToTokens;
use std::collections::{HashMap, HashSet};
use syn::Ident;
use syn::ext::IdentExt;

pub(super) fn create_ident(text: &str) -> Ident {
    Ident::new(text, Span::mixed_site())
}

fn convert_to_pascal_case(text: &str) -> String {
    let capitalize = |word: &str| {
        let mut characters = word.chars();
        let first = characters.next().map(|first| first.to_ascii_uppercase());
        first.into_iter().chain(characters).collect::<String>()
    };
    let words: String = text.split('_').map(capitalize).collect();
    // A leading underscore may be all that makes `text` an identifier.
    let prefix = if text.starts_with('_') { "_" } else { "" };
    format!("{prefix}{words}")
}

/// Returns `(a, b)` for up to 12 elements, the most for which a tuple implements `Debug`, and nests
/// the rest.
pub(super) fn emit_tuple(elements: &[TokenStream]) -> TokenStream {
    match elements
        .split_at_checked(11)
        .filter(|(_, rest)| rest.len() > 1)
    {
        Some((first, rest)) => {
            let rest = emit_tuple(rest);
            code!((#(#first,)* #rest))
        }
        None => code!((#(#elements,)*)),
    }
}

/// Returns a payload as a value, type or pattern: the value alone if no facts travel with it.
pub(super) fn emit_payload(
    value: TokenStream,
    facts: impl Iterator<Item = TokenStream>,
) -> TokenStream {
    let elements: Vec<_> = std::iter::once(value).chain(facts).collect();
    match &elements[..] {
        [value] => value.clone(),
        _ => emit_tuple(&elements),
    }
}

/// The items of one part.
pub(super) struct PartItems {
    pub frame_type: Ident,
    pub info_static: Ident,
    pub id_constant: Ident,
}

/// The texts after which the generated items of one block are named, without case and underscores.
#[derive(Default)]
pub(super) struct ItemNames(HashSet<String>);

impl ItemNames {
    /// Returns `base`, with a suffix if another text would give the same identifiers.
    pub fn allocate_text(&mut self, base: &str) -> String {
        let mut texts = std::iter::once(base.to_owned())
            .chain((2..).map(|count| format!("{base}_part_{count}")));
        let text = texts.find(|text| self.0.insert(text.replace('_', "").to_ascii_lowercase()));
        text.expect("the suffixes do not end")
    }
}

/// Names the items of each part after its procedure and name.
pub(super) fn name_parts(projection: &Projection, names: &mut ItemNames) -> Vec<PartItems> {
    let procedure = &projection.procedure;
    let name_part = |part: &Part| {
        let (procedure, name) = (
            procedure.header.name.unraw(),
            procedure[part.name].ident.unraw(),
        );
        let text = names.allocate_text(&format!("{procedure}_at_{name}"));
        PartItems {
            frame_type: create_ident(&convert_to_pascal_case(&text)),
            info_static: create_ident(&text.to_ascii_uppercase()),
            id_constant: create_ident(
                &names
                    .allocate_text(&format!("{text}_id"))
                    .to_ascii_uppercase(),
            ),
        }
    };
    projection.parts.iter().map(name_part).collect()
}

/// Emits the code of one part.
pub(super) struct PartEmitter<'a> {
    pub parent: &'a ProcedureEmitter<'a>,
    pub projection: &'a Projection,
    pub procedure: &'a Procedure,
    pub graph: &'a Graph,
    pub part: &'a Part,
    pub items: &'a PartItems,
    /// The variant of each state, by vertex.
    variants: HashMap<usize, Ident>,
    /// `self` and `context`, with the hygiene of the user's code.
    pub role: Ident,
    pub context: Ident,
}

impl<'a> PartEmitter<'a> {
    pub fn new(parent: &'a ProcedureEmitter<'a>, index: usize) -> Self {
        let projection = parent.projection;
        let (procedure, part) = (&projection.procedure, &projection.parts[index]);
        let variants = part.states.iter().enumerate().map(|(index, &vertex)| {
            (
                vertex,
                create_ident(&crate::describe::format_state_name(
                    procedure,
                    part.get_state(vertex),
                    index,
                )),
            )
        });
        let span = procedure.header.name.span();
        Self {
            parent,
            projection,
            procedure,
            graph: &projection.graphs[&part.body],
            part,
            items: &parent.parts[index],
            variants: variants.collect(),
            role: Ident::new("self", span),
            context: Ident::new("context", span),
        }
    }

    pub fn get_part_items(&self, body: BodyId, name: NameId) -> &'a PartItems {
        &self.parent.parts[self.projection.get_part_index(body, name)]
    }

    pub fn get_ident(&self, local: Local) -> Ident {
        let mut text = match local {
            Local::Variable(id) => return self.procedure[id].ident.clone(),
            Local::Fact(Fact::Name(name) | Fact::Started(name)) => {
                let ident = self.procedure[name].ident.unraw();
                match self.parent.repeated_names.contains(&name) {
                    true => format!("name_{}_of_{ident}", name.0),
                    false => format!("name_of_{ident}"),
                }
            }
            Local::Fact(Fact::Iteration(id)) => format!("loop_{}_index", id.0),
            Local::BlockResult(body) => format!("block_{}_result", body.0),
            Local::Counts(_) => "required_counts".into(),
        };
        // Hygiene does not apply to fields.
        while self.parent.variable_idents.contains(&text) {
            text.push('_');
        }
        create_ident(&text)
    }

    pub fn get_index_ident(&self, id: LoopId) -> Ident {
        self.get_ident(Local::Fact(Fact::Iteration(id)))
    }

    /// Returns `&[index, ...]`.
    pub fn emit_indices(&self, loops: Vec<LoopId>) -> TokenStream {
        let indices = loops.into_iter().map(|id| self.get_index_ident(id));
        code!(&[#(#indices),*])
    }

    /// Returns the value of a fact. A frame does not store its own name.
    pub fn emit_fact(&self, fact: Fact) -> TokenStream {
        let context = &self.context;
        match fact == Fact::Name(self.part.name) {
            true => code!(#context.get_name()),
            false => self.get_ident(Local::Fact(fact)).into_token_stream(),
        }
    }

    pub fn emit_type(&self, local: Local) -> TokenStream {
        let procedure = self.procedure;
        match local {
            Local::Variable(id) => procedure[id].ty.to_token_stream(),
            Local::Fact(Fact::Name(name)) if procedure.is_group_for(name, self.part.name) => {
                code!(pavane_core::GroupName)
            }
            Local::Fact(Fact::Name(_) | Fact::Started(_)) => code!(pavane_core::Name),
            Local::Fact(Fact::Iteration(_)) => code!(u64),
            Local::BlockResult(body) => {
                let results = self.emit_results(body, |local| self.emit_type(local));
                code!(::core::option::Option<#results>)
            }
            Local::Counts(action) => {
                let count = match &procedure[action].kind {
                    ActionKind::Gather { thresholds, .. } => list_counts(thresholds).count(),
                    _ => 0,
                };
                code!([usize; #count])
            }
        }
    }

    /// Returns a tuple with one element for each variable that this name returns from `body`.
    pub fn emit_results(
        &self,
        body: BodyId,
        emit_element: impl Fn(Local) -> TokenStream,
    ) -> TokenStream {
        let results = list_results(self.procedure, body, self.part.name).into_iter();
        emit_tuple(
            &results
                .map(Local::Variable)
                .map(emit_element)
                .collect::<Vec<_>>(),
        )
    }

    pub fn emit_payload_type(&self, message: MessageId) -> TokenStream {
        let facts = self.projection.points[&message].facts.iter();
        let types = facts.map(|&fact| self.emit_type(Local::Fact(fact)));
        emit_payload(self.procedure[message].ty.to_token_stream(), types)
    }

    /// Returns the pattern that binds `local` by value.
    pub fn emit_binding(&self, local: Local) -> TokenStream {
        let ident = self.get_ident(local);
        match local {
            Local::Variable(id) if !self.procedure[id].is_mutable => code!(#ident),
            Local::Fact(Fact::Name(_)) | Local::Counts(_) => code!(#ident),
            _ => code!(mut #ident),
        }
    }

    pub fn get_variant(&self, state: usize) -> &Ident {
        &self.variants[&state]
    }

    pub fn emit_variant_path(&self, state: usize) -> TokenStream {
        let (frame_type, variant) = (&self.items.frame_type, self.get_variant(state));
        code!(#frame_type::#variant)
    }

    /// Returns `{ a, b }` for the live values of `vertex`, each as `emit_field` gives it.
    pub fn emit_fields(
        &self,
        vertex: usize,
        emit_field: impl Fn(Local) -> TokenStream,
    ) -> TokenStream {
        let fields = self.part.vertices[vertex]
            .live
            .iter()
            .copied()
            .map(emit_field);
        code!({ #(#fields),* })
    }

    pub fn emit_field_names(&self, vertex: usize) -> TokenStream {
        self.emit_fields(vertex, |local| self.get_ident(local).into_token_stream())
    }

    pub fn emit_field_declarations(&self, vertex: usize) -> TokenStream {
        self.emit_fields(vertex, |local| {
            let (ident, ty) = (self.get_ident(local), self.emit_type(local));
            code!(#ident: #ty)
        })
    }

    /// Returns `state` as an expression of the variables in scope, or as a pattern that binds them.
    pub fn emit_state(&self, state: usize) -> TokenStream {
        let (path, fields) = (self.emit_variant_path(state), self.emit_field_names(state));
        code!(#path #fields)
    }

    /// Returns the action that `state` blocks at, unless that is a receive.
    pub fn get_blocking_kind(&self, state: usize) -> Option<&'a ActionKind> {
        match self.part.get_state(state) {
            State::Blocked(action) => Some(&self.procedure[*action].kind),
            _ => None,
        }
    }
}
