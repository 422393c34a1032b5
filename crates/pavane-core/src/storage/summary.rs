//! What each round needs to know about a role's durable fields, from one pass without dynamic dispatch.
//!
//! A role has dozens of fields, and a round changes few. A visit through `dyn Durable` takes about 60
//! instructions for each, whereas the generated code of [`FieldScan`] omits what a type cannot have.

use crate::{Durable, Field};

/// The fields that a visitor acts on. It may also be called with others.
#[derive(Clone, Copy)]
pub(crate) enum Selection<'a> {
    /// Those with pending changes.
    Changed,
    /// Those of a custom type, and those that spill payloads. No other acts on a sync.
    Active,
    /// The one with this name.
    Named(&'a [u8]),
}

/// A set of indices among the durable fields. Those from 63 on share a bit.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct FieldMask(u64);

impl FieldMask {
    #[inline(always)]
    fn get_bit(index: usize) -> u64 {
        1 << index.min(u64::BITS as usize - 1)
    }

    #[inline]
    pub fn contains_index(self, index: usize) -> bool {
        self.0 & Self::get_bit(index) != 0
    }
}

/// The combined results of some methods of [`Durable`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct FieldSummary {
    pub retained_offset: Option<u64>,
    pub retained_index: Option<u64>,
    pub phased_bytes: Option<u64>,
    pub unphased_bytes: u64,
    pub has_deferred_work: bool,
}

impl FieldSummary {
    #[inline(always)]
    pub fn add_field(&mut self, field: &dyn Durable) {
        let lower_bound = |bound: &mut Option<u64>, value: Option<u64>| {
            if let Some(value) = value {
                *bound = Some(value.min(bound.unwrap_or(u64::MAX)));
            }
        };
        lower_bound(&mut self.retained_offset, field.get_retained_offset());
        lower_bound(&mut self.retained_index, field.get_retained_index());
        if let Some(byte_count) = field.get_phased_bytes() {
            *self.phased_bytes.get_or_insert(0) += byte_count;
        }
        self.unphased_bytes += field.get_unphased_bytes();
        self.has_deferred_work |= field.has_deferred_work();
    }
}

/// Receives each durable field of a role, in the order of its visits.
#[doc(hidden)]
pub struct FieldScan<'a> {
    /// For each of them, the token of the value that it held at its last visit.
    tokens: &'a [u64],
    field_count: usize,
    /// Includes the fields that hold another value, which only a visit handles.
    pub(super) changed_fields: FieldMask,
    pub(super) active_fields: FieldMask,
    pub(super) summary: FieldSummary,
}

impl<'a> FieldScan<'a> {
    pub(super) fn new(tokens: &'a [u64]) -> Self {
        Self {
            tokens,
            field_count: 0,
            changed_fields: FieldMask::default(),
            active_fields: FieldMask::default(),
            summary: FieldSummary::default(),
        }
    }

    /// It is inlined, so that the calls on `field` are static.
    #[inline(always)]
    pub fn add_field(&mut self, field: Field) {
        let Field::Durable(field) = field else {
            return;
        };
        let index = self.field_count;
        self.field_count += 1;
        if field.has_changes() || field.get_identity().token != self.tokens[index] {
            self.changed_fields.0 |= FieldMask::get_bit(index);
        }
        if field.get_binding().is_none() || field.needs_offset() {
            self.active_fields.0 |= FieldMask::get_bit(index);
        }
        self.summary.add_field(field);
    }
}
