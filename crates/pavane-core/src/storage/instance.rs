//! A role's fields, with the knowledge of which values their log describes.

use super::summary::{FieldMask, FieldScan, FieldSummary, Selection};
use super::{IndexedVisitor, verification::Verifier};
use crate::durable::{discard_default_changes, is_custom_type, is_unbatched};
use crate::schema::Restriction;
use crate::version::EncodingScope;
use crate::{ClusterVersion, Durable, Field, RoleId, RoleSchema, RoleState, ValueIdentity};
use std::{any::Any, rc::Rc};

pub(crate) struct RoleInstance {
    state: Box<dyn RoleState>,
    /// `None` in the checker, which runs one build and keeps schemas out of its states.
    pub schema: Option<Rc<RoleSchema>>,
    /// The version of `schema`.
    pub version: ClusterVersion,
    /// Whether `schema` has restrictions.
    pub is_restricted: bool,
    /// For each durable field, the token of the value that it held at its last visit.
    tokens: Vec<u64>,
    last_token: u64,
    /// The indices of the durable fields among all.
    durable_indices: Vec<usize>,
    /// One for each field in the checker, and otherwise none.
    verifiers: Vec<Verifier>,
    /// The initial values of the parameters in the checker, whose states omit them.
    parameter_bits: Vec<u128>,
    /// Whether local code may have run since the last [`Self::verify_fields`].
    is_unverified: bool,
    /// Whether the changes of some field are taken after each step.
    pub has_unbatched_fields: bool,
}

impl RoleInstance {
    pub fn new(mut state: Box<dyn RoleState>, is_verified: bool) -> Self {
        let version = ClusterVersion::INITIAL;
        let schema = (!is_verified).then(|| Rc::new(RoleSchema::new(&mut *state, version)));
        let mut instance = Self {
            schema: None,
            version,
            is_restricted: false,
            state,
            tokens: Vec::new(),
            last_token: 0,
            durable_indices: Vec::new(),
            verifiers: Vec::new(),
            parameter_bits: Vec::new(),
            is_unverified: true,
            has_unbatched_fields: false,
        };
        instance.bind_fields();
        let mut has_unbatched_fields = false;
        instance.visit_durable(&mut |_, field| has_unbatched_fields |= is_unbatched(field));
        instance.has_unbatched_fields = has_unbatched_fields;
        instance.set_schema(schema);
        if is_verified {
            instance
                .state
                .visit_parameters(&mut |_, bits| instance.parameter_bits.push(bits));
            instance.state.visit_fields(&mut |name, field| {
                (instance.verifiers).push(Verifier::new(name, field));
            });
        }
        instance
    }

    fn set_schema(&mut self, schema: Option<Rc<RoleSchema>>) {
        self.is_restricted = schema
            .as_ref()
            .is_some_and(|schema| !schema.restrictions.is_empty());
        self.schema = schema;
    }

    /// Selects the fields and types of `version`. `create_state` returns the role on an empty disk.
    pub fn set_version(
        &mut self,
        version: ClusterVersion,
        create_state: impl FnOnce() -> Box<dyn RoleState>,
    ) {
        let previous_version = std::mem::replace(&mut self.version, version);
        if version != previous_version
            && (self.schema.as_ref()).is_some_and(|schema| !schema.get_marks().is_empty())
        {
            self.discard_absent_changes();
            self.set_schema(Some(Rc::new(RoleSchema::new(
                &mut *create_state(),
                version,
            ))));
            self.reset_absent_fields(|_| true);
        }
    }

    /// Undoes the changes of the fields that the version does not store.
    pub fn discard_absent_changes(&mut self) {
        self.reset_absent_fields(|field| field.has_changes());
    }

    fn reset_absent_fields(&mut self, is_selected: fn(&mut dyn Durable) -> bool) {
        let Some(schema) = self.schema.clone() else {
            return;
        };
        self.visit_all_durable(&mut |name, field| {
            if let Some(Restriction::Absent(encoding)) = schema.restrictions.get(name)
                && is_selected(field)
            {
                let identity = field.get_identity().clone();
                discard_default_changes(field);
                (field.decode_value(&mut encoding.as_slice()))
                    .expect("a field decodes its own encoding");
                *field.get_identity() = identity;
            }
        });
    }

    /// Replaces the fields with `state`, which is their state on an empty disk.
    pub fn reset_fields(&mut self, state: Box<dyn RoleState>) {
        (self.state, self.is_unverified) = (state, true);
        self.bind_fields();
        self.verifiers.iter_mut().for_each(Verifier::reset_value);
    }

    /// Gives the durable field `name` the value that it has in `initial`.
    pub fn reset_field(&mut self, name: &str, mut initial: Box<dyn RoleState>) {
        let mut bytes = Vec::new();
        initial.visit_fields(&mut |listed, field| {
            if let (true, Field::Durable(field)) = (listed == name, field) {
                discard_default_changes(field);
                field.encode_value(&mut bytes);
            }
        });
        self.state.visit_fields(&mut |listed, field| {
            if listed == name {
                let result = field.into_value().decode_value(&mut bytes.as_slice());
                result.expect("a field decodes its own encoding");
            }
        });
        self.accept_custom_values(|listed| listed == name);
    }

    /// Ties the fields of custom types whose names satisfy `is_selected` to the values that they hold.
    pub fn accept_custom_values(&mut self, is_selected: impl Fn(&str) -> bool) {
        let mut tokens = self.tokens.iter();
        self.state.visit_durable_fields(&mut |name, field| {
            if let Field::Durable(field) = field {
                let token = *tokens.next().expect("a role has a fixed list of fields");
                if is_custom_type(field) && is_selected(name) {
                    field.get_identity().token = token;
                }
            }
        });
    }

    fn bind_fields(&mut self) {
        self.tokens.clear();
        self.durable_indices.clear();
        let mut field_count = 0;
        self.state.visit_fields(&mut |_, field| {
            self.last_token += 1;
            let mut token = self.last_token;
            if let Field::Durable(field) = field {
                if is_custom_type(field) {
                    discard_default_changes(field);
                    token |= ValueIdentity::CUSTOM_TOKEN_BIT;
                }
                field.get_identity().token = token;
                self.durable_indices.push(field_count);
                self.tokens.push(token);
            }
            field_count += 1;
        });
    }

    /// Makes the checker verify the undo of the next changes of each custom type, without an undo log.
    pub fn enable_undo_verification(&mut self) {
        let mut indices = self.durable_indices.iter();
        self.state.visit_durable_fields(&mut |_, field| {
            if let Field::Durable(field) = field {
                let index = *indices.next().expect("a role has a fixed list of fields");
                let identity = field.get_identity().clone();
                self.verifiers[index].enable_undo_verification(field);
                *field.get_identity() = identity;
            }
        });
    }

    #[inline]
    pub fn find_role(&mut self, id: RoleId) -> Option<&mut dyn Any> {
        self.is_unverified = true;
        self.state.find_role(id)
    }

    /// Returns whether local code may have run since the last call, or the last [`Self::verify_fields`].
    pub fn take_access_flag(&mut self) -> bool {
        std::mem::take(&mut self.is_unverified)
    }

    pub fn collect_gauges(&self, gauges: &mut Vec<crate::Gauge>) {
        self.state.collect_gauges(gauges);
    }

    pub fn list_roles<'a>(&'a self, roles: &mut Vec<&'a dyn Any>) {
        self.state.list_roles(roles);
    }

    /// Like [`RoleState::visit_fields`]. A durable field that holds another value has changes.
    ///
    /// # Panics
    /// If that field has a custom type.
    pub fn visit_fields(&mut self, visit: &mut dyn FnMut(&'static str, Field)) {
        self.visit_with(
            |state, visit| state.visit_fields(visit),
            |_, _| true,
            |_, name, field| visit(name, field),
        );
    }

    /// Like [`Self::visit_fields`], for the durable fields that the version stores, in its encoding.
    #[inline]
    pub fn visit_durable(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable)) {
        if !self.is_restricted {
            return self.visit_all_durable(visit);
        }
        let (schema, version) = (
            self.schema.clone().expect("only a schema has restrictions"),
            self.version,
        );
        self.visit_all_durable(&mut |name, field| match schema.restrictions.get(name) {
            None => visit(name, field),
            Some(Restriction::Absent(_)) => {}
            Some(Restriction::FewerFields) => {
                let _scope = EncodingScope::enter(version);
                visit(name, field);
            }
        });
    }

    fn visit_all_durable(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable)) {
        self.visit_with(
            |state, visit| state.visit_durable_fields(visit),
            |_, _| true,
            |_, name, field| {
                if let Field::Durable(field) = field {
                    visit(name, field);
                }
            },
        );
    }

    /// Whether each visit must reach every field, for the checker's verification or the restrictions of a version.
    #[inline]
    fn needs_full_visits(&self) -> bool {
        self.is_restricted || !self.verifiers.is_empty()
    }

    #[inline]
    fn scan_fields(&mut self) -> FieldScan<'_> {
        let mut scan = FieldScan::new(&self.tokens);
        self.state.scan_durable_fields(&mut scan);
        scan
    }

    /// Combines the fields of [`Self::visit_durable`].
    pub fn summarize_fields(&mut self) -> FieldSummary {
        if !self.needs_full_visits() {
            return self.scan_fields().summary;
        }
        let mut summary = FieldSummary::default();
        self.visit_durable(&mut |_, field| summary.add_field(field));
        summary
    }

    /// See [`super::DurableFields::visit_selected`]. Returns the number of fields of [`Self::visit_durable`].
    pub fn visit_selected(&mut self, selection: Selection, visit: &mut IndexedVisitor) -> usize {
        if self.needs_full_visits() {
            let mut field_count = 0;
            self.visit_durable(&mut |name, field| {
                visit(field_count, name, field);
                field_count += 1;
            });
            return field_count;
        }
        let mask = match selection {
            Selection::Changed => self.scan_fields().changed_fields,
            Selection::Active => self.scan_fields().active_fields,
            Selection::Named(selected) => {
                self.visit_durable_if(|_, name| name.as_bytes() == selected, visit);
                FieldMask::default()
            }
        };
        if mask != FieldMask::default() {
            self.visit_durable_if(|index, _| mask.contains_index(index), visit);
        }
        self.tokens.len()
    }

    fn visit_durable_if(
        &mut self,
        is_selected: impl Fn(usize, &str) -> bool,
        visit: &mut IndexedVisitor,
    ) {
        self.visit_with(
            |state, visit| state.visit_durable_fields(visit),
            is_selected,
            |index, name, field| {
                if let Field::Durable(field) = field {
                    visit(index, name, field);
                }
            },
        );
    }

    /// `is_selected` and `visit` get the index of a durable field among those, and its name.
    fn visit_with(
        &mut self,
        traverse: impl FnOnce(&mut dyn RoleState, &mut dyn FnMut(&'static str, Field)),
        is_selected: impl Fn(usize, &str) -> bool,
        mut visit: impl FnMut(usize, &'static str, Field),
    ) {
        let mut visit_field = |index: usize, name, field: Field| {
            let Field::Durable(field) = field else {
                return visit(index, name, field);
            };
            let (token, verifier) = (
                &mut self.tokens[index],
                self.verifiers.get_mut(self.durable_indices[index]),
            );
            let mut visit = |name, field: Field| visit(index, name, field);
            let is_custom = match field.get_binding() {
                Some(binding) => {
                    if binding.identity.token != *token {
                        self.last_token += 1;
                        *token = self.last_token;
                        (binding.identity.token, binding.is_replaced) = (*token, true);
                    }
                    false
                }
                None => {
                    verify_identity(name, field, *token);
                    // The visit may take the pending changes, which makes each earlier clone stale.
                    self.last_token += 1;
                    *token = self.last_token | ValueIdentity::CUSTOM_TOKEN_BIT;
                    true
                }
            };
            match verifier {
                Some(verifier) => visit_verified((name, field), verifier, *token, &mut visit),
                None => {
                    visit(name, Field::Durable(field));
                    // A method such as `apply_chunk` may assign to `self`.
                    if is_custom {
                        field.get_identity().token = *token;
                    }
                }
            }
        };
        let mut index = 0;
        traverse(&mut *self.state, &mut |name, field| match field {
            Field::Volatile(_) => visit_field(index, name, field),
            Field::Durable(_) => {
                index += 1;
                if is_selected(index - 1, name) {
                    visit_field(index - 1, name, field);
                }
            }
        });
    }

    /// Verifies in the checker that each field equals its encoding, and has no unlogged change.
    ///
    /// # Panics
    /// With the name of the field and both values, if not.
    pub fn verify_fields(&mut self) {
        if !self.take_access_flag() {
            return;
        }
        let mut initial_bits = self.parameter_bits.iter();
        self.state.visit_parameters(&mut |name, bits| {
            assert!(
                initial_bits.next().is_none_or(|&initial| initial == bits),
                "local code changes the parameter `{name}`, which is a constant; keep the changing value in a field"
            );
        });
        let (mut verifiers, mut tokens) = (self.verifiers.iter_mut(), self.tokens.iter());
        self.state
            .visit_fields(&mut |name, field| match (verifiers.next(), field) {
                (None, _) => {}
                (Some(verifier), Field::Volatile(field)) => verifier.verify_encoding(field),
                (Some(verifier), Field::Durable(field)) => {
                    let token = *tokens.next().expect("a role has a fixed list of fields");
                    if is_custom_type(field) {
                        verify_identity(name, field, token);
                    }
                    let is_replaced = field.get_identity().token != token;
                    // Pending changes are verified when they are taken.
                    if !is_replaced && !field.has_changes() {
                        verifier.verify_unchanged(field);
                        field.get_identity().token = token;
                    }
                }
            });
    }
}

#[inline(never)]
fn visit_verified(
    (name, field): (&'static str, &mut dyn Durable),
    verifier: &mut Verifier,
    token: u64,
    visit: &mut dyn FnMut(&'static str, Field),
) {
    visit(name, Field::Durable(&mut verifier.wrap_field(field)));
    // The checker decodes values in place, which is no change.
    field.get_identity().token = token;
}

/// Refuses an assignment to the field `name` of a custom type. Such a value has no form that a node could log whole.
#[inline]
fn verify_identity(name: &str, field: &mut dyn Durable, token: u64) {
    assert!(
        field.get_identity().token == token,
        "local code has given durable field `{name}` another value, which its logged changes do not rebuild; change a field of your own `Durable` type through its methods, and do not assign, take or swap it"
    );
}
