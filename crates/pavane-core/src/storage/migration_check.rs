//! Refuses a migration whose result the log would not rebuild.
//!
//! The checker runs no migration, and a node notices no assignment to a part of a custom type. So
//! the changes that such a field reports are replayed on a copy of its earlier value.

use super::{RoleInstance, Storage, write_field_section};
use crate::codec::create_error;
use crate::durable::is_custom_type;
use crate::{Durable, Field, RoleState};
use std::{collections::BTreeMap, io};

impl Storage {
    /// Runs the migrations, and stages their changes of custom types. Returns whether there were any.
    pub(super) fn run_migrations(
        &mut self,
        instance: &mut RoleInstance,
        create_state: &dyn Fn() -> Box<dyn RoleState>,
    ) -> io::Result<bool> {
        let mut encodings = BTreeMap::new();
        let has_migrated = self.routes.run_migrations(instance, |instance| {
            instance.visit_durable(&mut |name, field| {
                if is_custom_type(field) && field.needs_migration_check() {
                    field.encode_value(encodings.entry(name).or_default());
                }
            });
        });
        instance.accept_custom_values(|name| encodings.contains_key(name));
        let mut lost_name = None;
        instance.visit_durable(&mut |name, field| {
            let Some(encoding) = encodings.remove(name) else {
                return;
            };
            let changes = match field.has_changes() {
                true => write_field_section(name, field, &mut self.staged_sections, None),
                false => None,
            };
            create_state().visit_fields(&mut |listed, copy| {
                if let (true, Field::Durable(copy)) = (listed == name, copy)
                    && !is_rebuilt(field, copy, &encoding, changes)
                {
                    lost_name.get_or_insert(name);
                }
            });
        });
        lost_name.map_or(Ok(has_migrated), |name| {
            Err(create_error(format!(
                "a migration has given `{name}` a value that its logged changes do not rebuild, so nothing is stored; change a field of your own `Durable` type through its methods, and do not assign it or its parts"
            )))
        })
    }
}

/// Returns whether `changes` lead from `encoding` to `field`. It overwrites `copy`.
fn is_rebuilt(
    field: &dyn Durable,
    copy: &mut dyn Durable,
    mut encoding: &[u8],
    changes: Option<&[u8]>,
) -> bool {
    let (mut expected, mut actual) = (Vec::new(), Vec::new());
    field.encode_value(&mut expected);
    let Some(changes) = changes else {
        return expected == encoding;
    };
    let result =
        (copy.decode_value(&mut encoding)).and_then(|()| copy.apply_changes(changes, None));
    copy.encode_value(&mut actual);
    result.is_ok() && actual == expected
}
