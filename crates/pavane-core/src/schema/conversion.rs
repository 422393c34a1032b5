//! Converts the bytes of a stored type to those of the running build's type, by the names of fields
//! and variants. A conversion never drops data and never guesses a value.

use super::graph::{Decoder, Kind, Migrator, TypeGraph, TypeNode};
use super::unnamed_fields::{are_names_shifted, list_assignments};
use super::versions::Decisions;
use crate::codec::create_error;
use crate::durable::refuse_merged_keys;
use crate::{Data, Schema, SchemaHasher, decode, encode, encode_into};
use borsh::BorshDeserialize;
use std::collections::BTreeSet;
use std::io;
use xxhash_rust::xxh3::xxh3_64;

/// The source of one field of a converted record.
#[derive(Debug)]
enum Source {
    /// The stored field at this index.
    Stored(usize),
    /// The encoded value of an added field.
    Default(Vec<u8>, Decisions),
}

/// The conversion of one type. Numbers without a name are indices of other steps.
#[derive(Debug)]
enum Step {
    Copy(Decoder),
    WidenInteger {
        old_bytes: usize,
        new_bytes: usize,
        is_signed: bool,
    },
    /// Without a `count`, a `u32` precedes the elements.
    Repeat {
        count: Option<u32>,
        steps: Vec<usize>,
    },
    Record {
        steps: Vec<usize>,
        sources: Vec<Source>,
    },
    /// The stored tag, the new tag and the contents of each variant.
    Variants(Vec<(u8, u8, Option<usize>)>),
    Migrate(usize, Migrator, Decisions),
    /// A step in which fields or variants get other names.
    Rename(usize, Decisions),
}

impl Step {
    /// Whether its output equals its input, provided that this holds for the steps that it runs.
    fn preserves_bytes(&self) -> bool {
        match self {
            Self::Copy(_) | Self::Repeat { .. } | Self::Rename(..) => true,
            Self::WidenInteger {
                old_bytes,
                new_bytes,
                ..
            } => old_bytes == new_bytes,
            Self::Record { sources, .. } => (sources.iter().enumerate()).all(
                |(index, source)| matches!(*source, Source::Stored(stored) if stored == index),
            ),
            Self::Variants(variants) => variants.iter().all(|variant| variant.0 == variant.1),
            Self::Migrate(..) => false,
        }
    }
}

const ROLE_MIGRATION_HINT: &str =
    "declare `#[pavane(migrate(FIELD: OLD_TYPE => FUNCTION))]` on the role";

/// The conversions of the types that one durable field stores.
#[doc(hidden)]
#[derive(Debug, Default)]
pub struct Conversion {
    steps: Vec<Step>,
    /// The first step for each type. It is empty if no type has changed.
    roots: Vec<usize>,
}

impl Conversion {
    /// Plans the conversion of a field of the type `stored` to node `root` of `current`.
    ///
    /// # Errors
    /// The first difference that has no conversion.
    pub(crate) fn plan_field(
        stored: &TypeGraph,
        current: &TypeGraph,
        root: usize,
    ) -> Result<Self, String> {
        if current.is_same_type(stored, 0, root) {
            return Ok(Self::default());
        }
        let mut planner = Planner::new(stored, current);
        let (old, new) = (&stored.nodes[0], &current.nodes[root]);
        if current.is_legacy_type(stored, 0, root) {
            return Err(current.describe_legacy_type(stored, 0, root));
        }
        if (old.kind, new.kind) != (Kind::Container, Kind::Container) || old.name != new.name {
            return Err(format!(
                "{}; {ROLE_MIGRATION_HINT}",
                planner.describe_change(0, root)
            ));
        }
        if new.name == super::CUSTOM_CONTAINER {
            return match planner.plan_children(0, root) {
                Ok(_) if planner.steps.iter().all(Step::preserves_bytes) => Ok(Self::default()),
                _ => Err(format!(
                    "the `Records` of its `DurableSchema` have changed, and they may only gain variants with new tags; {ROLE_MIGRATION_HINT}"
                )),
            };
        }
        let roots = planner.plan_children(0, root)?;
        Ok(Self {
            steps: planner.steps,
            roots,
        })
    }

    pub(crate) fn is_identity(&self) -> bool {
        self.roots.is_empty()
    }

    /// Whether the field's type at `type_index` has kept its encoding.
    pub(crate) fn is_type_unchanged(&self, type_index: usize) -> bool {
        (self.roots.get(type_index)).is_none_or(|&root| matches!(self.steps[root], Step::Copy(_)))
    }

    /// Returns the decisions of the steps that can run.
    pub(crate) fn collect_decisions(&self) -> Decisions {
        let (mut pending, mut visited) = (self.roots.clone(), BTreeSet::new());
        let mut all = Decisions::default();
        while let Some(index) = pending.pop() {
            match &self.steps[index] {
                _ if !visited.insert(index) => {}
                Step::Copy(_) | Step::WidenInteger { .. } => {}
                Step::Repeat { steps, .. } => pending.extend(steps),
                Step::Record { steps, sources } => {
                    pending.extend(steps);
                    for source in sources {
                        if let Source::Default(.., decisions) = source {
                            all.merge(decisions);
                        }
                    }
                }
                Step::Variants(variants) => {
                    pending.extend(variants.iter().filter_map(|variant| variant.2))
                }
                Step::Migrate(step, _, decisions) | Step::Rename(step, decisions) => {
                    pending.push(*step);
                    all.merge(decisions);
                }
            }
        }
        all
    }

    /// Decodes a stored value of the field's type at `type_index`, and advances `input`. Also returns whether
    /// a migration has merged keys of a map or set in it, so that it lacks entries.
    #[inline]
    pub(crate) fn read_value<T: Data>(
        &self,
        type_index: usize,
        input: &mut &[u8],
    ) -> io::Result<(T, bool)> {
        self.read_traced_value(type_index, input, &mut Vec::new())
    }

    /// Like [`Self::read_value`]. Appends a hash of the argument of each migration to `hashes`.
    #[inline]
    pub(crate) fn read_traced_value<T: Data>(
        &self,
        type_index: usize,
        input: &mut &[u8],
        hashes: &mut Vec<u64>,
    ) -> io::Result<(T, bool)> {
        let Some(&root) = self.roots.get(type_index) else {
            return Ok((T::deserialize(input)?, false));
        };
        let (mut output, hash_count) = (Vec::new(), hashes.len());
        self.run_step(root, input, &mut output, hashes)?;
        let value = decode(&output)?;
        // Decoding keeps one of the entries with equal keys, by the new type's own comparison.
        let has_merged_keys =
            hashes.len() > hash_count && borsh::object_length(&value)? < output.len();
        Ok((value, has_merged_keys))
    }

    /// Like [`Self::read_value`], for a value of the first type that fills `bytes`.
    pub(crate) fn decode_value<T: Data>(&self, mut bytes: &[u8]) -> io::Result<(T, bool)> {
        let value = self.read_value(0, &mut bytes)?;
        decode::<()>(bytes).map(|()| value)
    }

    fn run_step(
        &self,
        index: usize,
        input: &mut &[u8],
        output: &mut Vec<u8>,
        hashes: &mut Vec<u64>,
    ) -> io::Result<()> {
        match &self.steps[index] {
            Step::Copy(decode) => {
                let start = *input;
                decode(input)?;
                output.extend_from_slice(&start[..start.len() - input.len()]);
            }
            &Step::WidenInteger {
                old_bytes,
                new_bytes,
                is_signed,
            } => {
                let bytes = input
                    .split_off(..old_bytes)
                    .ok_or(io::ErrorKind::UnexpectedEof)?;
                let is_negative = is_signed && bytes[old_bytes - 1] >= 0x80;
                output.extend_from_slice(bytes);
                output.extend(std::iter::repeat_n(
                    0xff * u8::from(is_negative),
                    new_bytes - old_bytes,
                ));
            }
            Step::Repeat { count, steps } => {
                let count = match *count {
                    Some(count) => count,
                    None => u32::deserialize(input).inspect(|count| encode_into(count, output))?,
                };
                for _ in 0..count {
                    steps
                        .iter()
                        .try_for_each(|&step| self.run_step(step, input, output, hashes))?;
                }
            }
            Step::Record { steps, sources } => {
                let (mut fields, mut offsets) = (Vec::new(), vec![0]);
                for &step in steps {
                    self.run_step(step, input, &mut fields, hashes)?;
                    offsets.push(fields.len());
                }
                for source in sources {
                    match source {
                        &Source::Stored(index) => {
                            output.extend(&fields[offsets[index]..offsets[index + 1]])
                        }
                        Source::Default(bytes, ..) => output.extend(bytes),
                    }
                }
            }
            Step::Variants(variants) => {
                let tag = u8::deserialize(input)?;
                let variant = variants.iter().find(|variant| variant.0 == tag);
                let &(_, new_tag, step) =
                    variant.ok_or_else(|| create_error(format!("unknown variant {tag}")))?;
                output.push(new_tag);
                step.map_or(Ok(()), |step| self.run_step(step, input, output, hashes))?;
            }
            &Step::Rename(step, _) => self.run_step(step, input, output, hashes)?,
            &Step::Migrate(step, migrate, _) => {
                let mut previous = Vec::new();
                self.run_step(step, input, &mut previous, hashes)?;
                hashes.push(xxh3_64(&previous));
                migrate(&previous, output)?;
            }
        }
        Ok(())
    }
}

/// Stands for the nodes of a step that [`Planner::plan_type`] never reuses.
const NO_PAIR: (usize, usize) = (usize::MAX, usize::MAX);

struct Planner<'a> {
    stored: &'a TypeGraph,
    current: &'a TypeGraph,
    steps: Vec<Step>,
    /// The stored and the current node of each step.
    pairs: Vec<(usize, usize)>,
}

/// Returns what follows a value of the type at `index` in `input`, or `None` if nothing decodes that type.
pub(super) fn skip_value<'a>(
    graph: &TypeGraph,
    index: usize,
    mut input: &'a [u8],
) -> Option<io::Result<&'a [u8]>> {
    let mut planner = Planner::new(graph, graph);
    let root = planner.plan_type(index, index).ok()?;
    let conversion = Conversion {
        steps: planner.steps,
        roots: vec![root],
    };
    Some(
        conversion
            .run_step(root, &mut input, &mut Vec::new(), &mut Vec::new())
            .map(|()| input),
    )
}

/// Returns whether an integer type is signed, and its size in bytes.
pub(super) fn parse_integer(node: &TypeNode) -> Option<(bool, usize)> {
    let bit_count = match node.name.strip_prefix(['i', 'u'])? {
        "size" => 64,
        digits => digits
            .parse()
            .ok()
            .filter(|count| [8, 16, 32, 64, 128].contains(count))?,
    };
    Some((node.name.starts_with('i'), bit_count / 8))
}

impl<'a> Planner<'a> {
    fn new(stored: &'a TypeGraph, current: &'a TypeGraph) -> Self {
        Self {
            stored,
            current,
            steps: Vec::new(),
            pairs: Vec::new(),
        }
    }

    fn describe_change(&self, old: usize, new: usize) -> String {
        let (old_text, new_text) = (
            self.stored.describe_type(old),
            self.current.describe_type(new),
        );
        match old_text == new_text {
            true => format!("the contents of {old_text} have changed"),
            false => format!("the stored type is {old_text}, and this build has {new_text}"),
        }
    }

    /// Returns the index of the step from the stored node `old` to the current node `new`.
    fn plan_type(&mut self, old: usize, new: usize) -> Result<usize, String> {
        if let Some(index) = self.pairs.iter().position(|&pair| pair == (old, new)) {
            return Ok(index);
        }
        // The placeholder ends the recursion of a recursive type.
        let index = self.add_step((old, new), Step::Variants(Vec::new()));
        self.steps[index] = self.create_step(old, new).inspect_err(|_| {
            self.steps.truncate(index);
            self.pairs.truncate(index);
        })?;
        Ok(index)
    }

    fn add_step(&mut self, pair: (usize, usize), step: Step) -> usize {
        self.pairs.push(pair);
        self.steps.push(step);
        self.steps.len() - 1
    }

    /// Migrates `old` from the version of `new` that it equals. If there is none, converts it to `new`.
    fn create_step(&mut self, old: usize, new: usize) -> Result<Step, String> {
        let (stored, current) = (self.stored, self.current);
        let chain = Vec::from_iter(current.list_versions(new));
        let is_equal = |&version: &usize| current.is_same_type(stored, old, version);
        let Some(position) = chain.iter().position(is_equal) else {
            let step = self.convert_structure(old, new);
            let sources = chain[1..].iter();
            let sources =
                sources.map(|&source| (source, self.convert_structure(old, source).err()));
            return current.reject_inexact_sources(stored, old, Some(step), sources.collect());
        };
        let mut step = match current.find_decoder(chain[position]) {
            Some(decode) => Step::Copy(decode),
            None => self.convert_structure(old, chain[position])?,
        };
        let description = (old, current.encode_own_structure(chain[position]));
        let mut decisions = Decisions::new(&description, true);
        for &version in chain[..position].iter().rev() {
            let (_, migrate) = (current.nodes[version].code.migration).expect("a version follows");
            let previous = self.add_step(NO_PAIR, step);
            step = Step::Migrate(previous, migrate, std::mem::take(&mut decisions));
        }
        Ok(step)
    }

    fn convert_structure(&mut self, old: usize, new: usize) -> Result<Step, String> {
        let (old_node, new_node) = (&self.stored.nodes[old], &self.current.nodes[new]);
        if self.current.is_legacy_type(self.stored, old, new) {
            return Err(self.current.describe_legacy_type(self.stored, old, new));
        }
        let step = match new_node.kind {
            kind if kind != old_node.kind => None,
            Kind::Struct | Kind::Enum if self.current.is_exchanged(self.stored, old, new) => None,
            Kind::Struct | Kind::Variant => Some(self.convert_fields(old, new_node)?),
            Kind::Enum => Some(self.convert_variants(old_node, new_node)?),
            Kind::Named if old_node.name == new_node.name => self.convert_arguments(old, new)?,
            Kind::Named => parse_integer(old_node)
                .zip(parse_integer(new_node))
                .and_then(|((is_signed, old_bytes), (is_new_signed, new_bytes))| {
                    let is_wider = match is_signed == is_new_signed {
                        true => new_bytes >= old_bytes,
                        false => is_new_signed && new_bytes > old_bytes,
                    };
                    is_wider.then_some(Step::WidenInteger {
                        old_bytes,
                        new_bytes,
                        is_signed,
                    })
                }),
            Kind::Opaque | Kind::Container | Kind::Field => None,
        };
        let step = step.map(|step| self.add_renamings(old, new_node, step));
        step.ok_or_else(|| {
            format!("{}; declare a migration with `#[pavane(migrate_from = OLD_TYPE)]` on a type around it, or `#[pavane(migrate(...))]` on the role", self.describe_change(old, new))
        })
    }

    /// Returns `step`, from the stored node `old` to `new`, with a decision for each renamed child.
    fn add_renamings(&mut self, old: usize, new: &TypeNode, step: Step) -> Step {
        let (old_node, mut decisions) = (&self.stored.nodes[old], Decisions::default());
        for child in new.children.iter().map(|&child| &self.current.nodes[child]) {
            if child.code.previous_name.is_some()
                && let Some(index) = self.find_source(old_node, child)
                && self.stored.nodes[old_node.children[index]].name != child.name
            {
                decisions.merge(&Decisions::new(&(old, index, &child.name), true));
            }
        }
        match decisions.is_declared {
            true => Step::Rename(self.add_step(NO_PAIR, step), decisions),
            false => step,
        }
    }

    fn plan_children(&mut self, old: usize, new: usize) -> Result<Vec<usize>, String> {
        let (old_children, new_children) = (
            &self.stored.nodes[old].children,
            &self.current.nodes[new].children,
        );
        if old_children.len() != new_children.len() {
            return Err(self.describe_change(old, new));
        }
        let pairs = old_children.iter().zip(new_children);
        pairs.map(|(&old, &new)| self.plan_type(old, new)).collect()
    }

    /// Converts the arguments of a standard type. Returns `None` if its encoding is not known.
    fn convert_arguments(&mut self, old: usize, new: usize) -> Result<Option<Step>, String> {
        let mut steps = self.plan_children(old, new)?;
        let name = self.current.nodes[new].name.as_str();
        let (name, suffix) = name.split_once(' ').unwrap_or((name, ""));
        let mut add_step = |step| self.add_step(NO_PAIR, step);
        let create_record = |steps: Vec<usize>| Step::Record {
            sources: (0..steps.len()).map(Source::Stored).collect(),
            steps,
        };
        let create_option = |step| Step::Variants(vec![(0, 0, None), (1, 1, Some(step))]);
        Ok(Some(match (name, steps.as_slice()) {
            ("sequence" | "set" | "array", [_]) | ("map" | "Table", [_, _]) => Step::Repeat {
                count: suffix.parse().ok(),
                steps,
            },
            ("MemberMap" | "Replies", [_]) => {
                steps.insert(0, add_step(Step::Copy(super::decode_type::<crate::Member>)));
                let map = Step::Repeat { count: None, steps };
                match name {
                    "Replies" => create_record(vec![
                        add_step(map),
                        add_step(Step::Copy(super::decode_type::<u32>)),
                    ]),
                    _ => map,
                }
            }
            ("Option", &[step]) => create_option(step),
            ("Joined", &[step]) => create_record(vec![
                add_step(create_option(step)),
                add_step(Step::Copy(super::decode_type::<u32>)),
            ]),
            ("Sequence", [_]) => create_record(vec![
                add_step(Step::Copy(super::decode_type::<u64>)),
                add_step(Step::Repeat { count: None, steps }),
            ]),
            ("Logged", &[step]) => {
                create_record(vec![step, add_step(Step::Copy(super::decode_type::<bool>))])
            }
            ("Result", &[value, error]) => {
                Step::Variants(vec![(0, 0, Some(error)), (1, 1, Some(value))])
            }
            ("Range" | "RangeInclusive", &[step]) => create_record(vec![step, step]),
            ("tuple" | "Max" | "Min" | "Cell", [_, ..]) => create_record(steps),
            _ => return Ok(None),
        }))
    }

    /// Returns the index, among the children of `old`, of the field or variant that became `new`.
    fn find_source(&self, old: &TypeNode, new: &TypeNode) -> Option<usize> {
        let find_name = |name: &str| {
            let mut children = old.children.iter().map(|&child| &self.stored.nodes[child]);
            children.position(|child| child.kind == new.kind && child.name == name)
        };
        find_name(&new.name).or_else(|| find_name(new.code.previous_name?))
    }

    /// Pairs each child of `new` with its source. Each child of `old` must be the source of one.
    fn match_children(
        &self,
        old: &TypeNode,
        new: &TypeNode,
        noun: &str,
    ) -> Result<Vec<(usize, Option<usize>)>, String> {
        let find_source =
            |&child: &usize| (child, self.find_source(old, &self.current.nodes[child]));
        let matches = Vec::from_iter(new.children.iter().map(find_source));
        for (index, &child) in old.children.iter().enumerate() {
            let (name, owner) = (&self.stored.nodes[child].name, &new.name);
            match matches.iter().filter(|pair| pair.1 == Some(index)).count() {
                1 => {}
                0 => {
                    return Err(format!(
                        "`{owner}` lacks the stored {noun} `{name}`; mark its successor `#[pavane(renamed_from = \"{name}\")]`, or the type `#[pavane(migrate_from = OLD_TYPE)]`"
                    ));
                }
                _ => {
                    return Err(format!(
                        "`{owner}` has several successors of the stored {noun} `{name}`"
                    ));
                }
            }
        }
        Ok(matches)
    }

    /// Like [`Self::match_children`], by the order and the types of the fields.
    fn match_unnamed_fields(
        &mut self,
        old: &TypeNode,
        new: &TypeNode,
    ) -> Result<Vec<(usize, Option<usize>)>, String> {
        let assignments = list_assignments((self.stored, old), (self.current, new), |old, new| {
            self.plan_type(old, new).is_ok()
        });
        match &assignments[..] {
            [sources] => Ok((new.children.iter().copied())
                .zip(sources.iter().copied())
                .collect()),
            _ => Err(format!(
                "the stored data does not show which of the unnamed fields of `{}` it has; delete `#[pavane(added)]` from those that it has, or declare `#[pavane(migrate_from = OLD_TYPE)]`",
                new.name
            )),
        }
    }

    fn convert_fields(&mut self, old_index: usize, new: &TypeNode) -> Result<Step, String> {
        let (stored, current) = (self.stored, self.current);
        let old = &stored.nodes[old_index];
        let (mut steps, mut sources) = (vec![0; old.children.len()], Vec::new());
        let matches = match are_names_shifted((stored, old), (current, new)) {
            true => self.match_unnamed_fields(old, new)?,
            false => self.match_children(old, new, "field")?,
        };
        for (child, source) in matches {
            let field = &current.nodes[child];
            let location = format!("field `{}` of `{}`", field.name, new.name);
            let is_optional = current.nodes[field.children[0]].name == "Option";
            let create_default = |bytes: Vec<u8>| {
                let description = (
                    old_index,
                    field.code.previous_name.unwrap_or(&field.name),
                    &bytes,
                );
                let decisions = Decisions::new(&description, field.code.encode_default.is_some());
                Source::Default(bytes, decisions)
            };
            sources.push(match (source, field.code.encode_default) {
                (Some(index), _) => {
                    let step = self.plan_type(stored.nodes[old.children[index]].children[0], field.children[0]);
                    steps[index] = step.map_err(|error| format!("in {location}, {error}"))?;
                    Source::Stored(index)
                }
                (None, Some(encode_default)) => {
                    let mut bytes = Vec::new();
                    encode_default(&mut bytes);
                    create_default(bytes)
                }
                (None, None) if is_optional => create_default(vec![0]),
                (None, None) => return Err(format!(
                    "the stored data lacks {location}; mark it `#[pavane(added)]` or `#[pavane(added = VALUE)]`"
                )),
            });
        }
        Ok(Step::Record { steps, sources })
    }

    fn convert_variants(&mut self, old: &TypeNode, new: &TypeNode) -> Result<Step, String> {
        let mut variants = Vec::new();
        for (child, source) in self.match_children(old, new, "variant")? {
            let Some(index) = source else { continue };
            let get_tag = |node: &TypeNode| node.detail.parse().or(Err("a tag is malformed"));
            let old_tag = get_tag(&self.stored.nodes[old.children[index]])?;
            let step = self.plan_type(old.children[index], child)?;
            variants.push((old_tag, get_tag(&self.current.nodes[child])?, Some(step)));
        }
        Ok(Step::Variants(variants))
    }
}

/// Returns what a durable field that stored `old` holds once its type is `New`, for tests of migrations.
///
/// # Errors
/// The difference for which a node would refuse the data.
pub fn convert_stored<Old: Data + Schema, New: Data + Schema>(old: &Old) -> io::Result<New> {
    let [mut stored, mut current] = [(); 2].map(|()| SchemaHasher::for_storage());
    let (old_root, root) = (
        stored.describe_type::<Old>(),
        current.describe_type::<New>(),
    );
    let stored = stored.graph.extract_type(old_root, false);
    let mut planner = Planner::new(&stored, &current.graph);
    let roots = vec![planner.plan_type(0, root).map_err(create_error)?];
    let conversion = Conversion {
        steps: planner.steps,
        roots,
    };
    let (value, has_merged_keys) = conversion.decode_value(&encode(old))?;
    refuse_merged_keys(has_merged_keys).map(|()| value)
}
