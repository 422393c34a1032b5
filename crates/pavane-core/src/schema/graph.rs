//! The structure of a type as a graph, in which a recursive type is a cycle.

use crate::codec::create_error;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{any::TypeId, io};

/// Advances the input past one value.
pub(crate) type Decoder = fn(&mut &[u8]) -> io::Result<()>;
/// Appends the encoding of a value, given that of its previous type.
pub(crate) type Migrator = fn(&[u8], &mut Vec<u8>) -> io::Result<()>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    /// A type whose name determines its encoding. The children are its arguments.
    Named,
    /// Only stored by versions up to 0.5.0: a type without a schema. The children are its arguments, and the detail is a sample.
    Opaque,
    /// The type of a durable field. The children are the types that it stores. See [`super::formats`] for the detail.
    Container,
    /// The children are fields.
    Struct,
    /// The children are variants.
    Enum,
    /// The children are fields, and the detail is the tag.
    Variant,
    /// The only child is the type.
    Field,
}

/// What only the running build knows about a node.
#[derive(Clone, Debug, Default)]
pub(crate) struct Code {
    pub rust_name: &'static str,
    pub type_id: Option<TypeId>,
    /// The source file of a definition.
    pub file: &'static str,
    /// Whether a definition has a field with marks.
    pub has_marks: bool,
    /// The source line of a field.
    pub line: u32,
    /// The nodes of the other definitions with this `rust_name`.
    pub namesakes: Vec<usize>,
    /// The encoder of the value that an added field has in older data.
    pub encode_default: Option<fn(&mut Vec<u8>)>,
    pub previous_name: Option<&'static str>,
    /// Whether this enum encodes its discriminants. Versions up to 0.5.0 stored variant indices as the tags
    /// of some such enums, depending on the spelling of the attribute in the build that wrote the data.
    pub has_discriminant_tags: bool,
    /// The node of the previous type, and the conversion from it.
    pub migration: Option<(usize, Migrator)>,
}

impl Code {
    pub fn set_type<T: ?Sized>(&mut self) {
        self.rust_name = std::any::type_name::<T>();
        self.type_id = Some(super::get_type_id::<T>());
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TypeNode {
    pub kind: Kind,
    pub name: String,
    pub detail: String,
    pub children: Vec<usize>,
    #[borsh(skip)]
    pub code: Code,
}

impl TypeNode {
    pub fn is_definition(&self) -> bool {
        matches!(self.kind, Kind::Struct | Kind::Enum)
    }
}

/// The types of a build, or the stored type of one field. The root of the latter is node 0.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TypeGraph {
    pub nodes: Vec<TypeNode>,
    /// By [`Code::type_id`].
    #[borsh(skip)]
    pub decoders: BTreeMap<TypeId, Decoder>,
    /// The arguments of the `legacy_types` attributes.
    #[borsh(skip)]
    pub legacy_ids: BTreeSet<u32>,
}

impl TypeGraph {
    /// Decodes a stored type, and verifies that its references are valid.
    pub fn decode_stored(bytes: &[u8]) -> io::Result<Self> {
        let graph: Self = crate::decode(bytes)?;
        let is_valid = |node: &TypeNode| {
            node.children.iter().all(|&child| child < graph.nodes.len())
                && (node.kind != Kind::Field || node.children.len() == 1)
        };
        match !graph.nodes.is_empty() && graph.nodes.iter().all(is_valid) {
            true => Ok(graph),
            false => Err(create_error("a stored schema is malformed")),
        }
    }

    /// Returns the stored form of the type at `root`. With `is_original` it is the type before all
    /// of its declared changes, which data without a schema has.
    pub fn extract_type(&self, root: usize, is_original: bool) -> Self {
        let resolve = |index| match is_original {
            true => self.list_versions(index).last().unwrap_or(index),
            false => index,
        };
        let (mut sources, mut graph) = (vec![resolve(root)], Self::default());
        while let Some(&source) = sources.get(graph.nodes.len()) {
            let mut node = self.nodes[source].clone();
            let code = std::mem::take(&mut node.code);
            if is_original {
                // Version 0.3.0 stored a hash of this form.
                node.detail.truncate(node.get_plain_detail().len());
                (node.children).retain(|&child| self.nodes[child].code.encode_default.is_none());
                node.name = code.previous_name.map_or(node.name, str::to_owned);
                if node.is_definition() {
                    node.name.clear();
                }
            }
            for child in &mut node.children {
                let source = resolve(*child);
                *child = sources
                    .iter()
                    .position(|&listed| listed == source)
                    .unwrap_or_else(|| {
                        sources.push(source);
                        sources.len() - 1
                    });
            }
            graph.nodes.push(node);
        }
        graph
    }

    /// Lists the node `index`, and the chain of the types that it migrates from.
    pub fn list_versions(&self, index: usize) -> impl Iterator<Item = usize> {
        let get_previous = |&index: &usize| Some(self.nodes[index].code.migration?.0);
        std::iter::successors(Some(index), get_previous).take(self.nodes.len())
    }

    pub fn find_decoder(&self, index: usize) -> Option<Decoder> {
        self.decoders.get(&self.nodes[index].code.type_id?).copied()
    }

    /// Returns the name of a type with marks that is inside an `EncodedList`, whose bytes no version restricts.
    pub fn find_encoded_marks(&self) -> Option<&str> {
        let is_list = |&index: &usize| {
            (self.nodes[index].kind, &*self.nodes[index].name) == (Kind::Named, "EncodedList")
        };
        let (mut pending, mut visited) = (
            Vec::from_iter((0..self.nodes.len()).filter(is_list)),
            BTreeSet::new(),
        );
        while let Some(node) = pending.pop().map(|index| &self.nodes[index]) {
            if node.code.has_marks {
                return Some(&node.name);
            }
            pending.extend(node.children.iter().filter(|&&child| visited.insert(child)));
        }
        None
    }

    /// Returns whether a node is a `Timer` or `Timers`.
    pub fn has_timer(&self) -> bool {
        let mut named = self.nodes.iter().filter(|node| node.kind == Kind::Named);
        named.any(|node| matches!(&*node.name, "Timer" | "Timers"))
    }

    /// Returns the name of the type at `index` and of its arguments, for messages.
    pub fn describe_type(&self, index: usize) -> String {
        let TypeNode {
            kind,
            name,
            children,
            ..
        } = &self.nodes[index];
        let detail = self.nodes[index].get_plain_detail();
        let arguments = Vec::from_iter(
            children
                .iter()
                .map(|&child| self.nodes[child].name.as_str()),
        );
        let sample = if detail.is_empty() {
            String::new()
        } else {
            format!(" (such as {detail})")
        };
        match kind {
            Kind::Struct => format!("struct `{name}`"),
            Kind::Enum => format!("enum `{name}`"),
            Kind::Container if name == super::CUSTOM_CONTAINER => "your `Durable` type".to_owned(),
            _ if arguments.is_empty() => format!("`{name}`{sample}"),
            _ => format!("`{name}<{}>`", arguments.join(", ")),
        }
    }

    /// Returns whether the bytes of node `old` of `stored` mean the same as those of node `new`.
    pub fn is_same_type(&self, stored: &Self, old: usize, new: usize) -> bool {
        let (mut pending, mut visited) = (vec![(old, new)], BTreeSet::new());
        while let Some(pair) = pending.pop() {
            let (old, new) = (&stored.nodes[pair.0], &self.nodes[pair.1]);
            if self.is_declared_legacy_type(stored, pair.0, pair.1) {
                continue;
            }
            let is_same = match (old.kind, new.kind) {
                // A type of the library, such as `NonZeroU32`, that had no schema in version 0.5.0.
                (Kind::Opaque, Kind::Named) => old.name == new.name,
                (Kind::Container, Kind::Container) => old.name == new.name,
                _ if old.kind != new.kind || old.detail != new.detail => false,
                _ if old.is_definition() => !self.is_exchanged(stored, pair.0, pair.1),
                _ => old.name == new.name,
            };
            if !is_same || old.children.len() != new.children.len() {
                return false;
            }
            if visited.insert(pair) {
                pending.extend((old.children.iter().copied()).zip(new.children.iter().copied()));
            }
        }
        true
    }

    /// Returns whether two definitions are different types that both builds have, and not one type
    /// that was renamed.
    pub fn is_exchanged(&self, stored: &Self, old: usize, new: usize) -> bool {
        let has_name = |graph: &Self, name: &str| {
            (graph.nodes.iter()).any(|node| node.is_definition() && node.name == name)
        };
        let (old_name, new_name) = (&stored.nodes[old].name, &self.nodes[new].name);
        old_name != new_name && has_name(self, old_name) && has_name(stored, new_name)
    }
}
