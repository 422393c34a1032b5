//! What a restart finds: logged changes, the checker's tests of them, and changed types.

#[path = "../language/cluster.rs"]
#[allow(dead_code)]
mod cluster;

#[macro_use]
mod migrations;

mod ambiguities;
mod changes;
mod completed_migrations;
mod custom_records;
mod custom_types;
mod default_values;
mod edited_changes;
mod hidden_timers;
mod huge_migrations;
mod key_order;
mod large_records;
mod legacy_enums;
mod legacy_types;
mod many_fields;
mod migrated_keys;
mod names;
mod namesakes;
mod parameters;
mod record_sizes;
mod rolling_migrations;
mod standard_types;
mod types;
mod undo;
mod verification;
