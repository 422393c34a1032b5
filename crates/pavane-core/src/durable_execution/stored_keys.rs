//! The types of the keys of stored instances. A role starts only if a call would still join each of them.

use super::stored_build::refuse_procedure;
use crate::executor::RoleExecutor;
use crate::{KeyType, PartId, ProcedureInfo, Table, decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyRow {
    /// Only version 0.5.0 stored any.
    legacy_code_hashes: BTreeMap<String, u32>,
    key_type: Option<u64>,
}

#[derive(Default)]
pub(crate) struct StoredKeys {
    /// By `Protocol::procedure`. Version 0.4.0 and earlier ones stored none.
    pub rows: Table<String, KeyRow>,
    key_types: Vec<KeyType>,
    /// The procedures that have the row of this build.
    recorded_procedures: BTreeSet<*const ProcedureInfo>,
}

impl StoredKeys {
    fn list_key_types(&self, procedure: &ProcedureInfo) -> impl Iterator<Item = &KeyType> {
        let name = procedure.format_name();
        self.key_types.iter().filter(move |ty| ty.callee == name)
    }

    /// Stores the key type of `procedure`, if it has one.
    pub fn record_procedure(&mut self, procedure: &ProcedureInfo) {
        if !self.recorded_procedures.insert(procedure) {
            return;
        }
        let row = KeyRow {
            key_type: self.list_key_types(procedure).next().map(KeyType::get_hash),
            ..KeyRow::default()
        };
        let name = procedure.format_name();
        if row.key_type.is_some() && self.rows.get(&name) != Some(&row) {
            self.rows.insert(name, row);
        }
    }

    /// Returns the one key of this build that equals `stored_key`, which was stored without its type.
    fn convert_untyped_key(&self, procedure: &ProcedureInfo, stored_key: &[u8]) -> Option<Vec<u8>> {
        let (id, bytes): (PartId, Vec<u8>) = decode(stored_key).ok()?;
        let list_readings = |has_literals| {
            let types = self.list_key_types(procedure);
            BTreeSet::from_iter(types.filter_map(|ty| ty.convert_untyped_key(&bytes, has_literals)))
        };
        let mut readings = [false, true].into_iter().map(list_readings);
        Some(encode(&(
            id,
            readings.find(|keys| keys.len() == 1)?.first()?,
        )))
    }
}

impl RoleExecutor {
    /// Returns the slot and the new key of each instance whose key has another encoding in this build.
    pub(crate) fn convert_keys(&mut self) -> io::Result<Vec<(usize, Vec<u8>)>> {
        self.durable.stored_keys.key_types = self.get_program().list_key_types();
        self.durable.stored_keys.recorded_procedures.clear();
        let (keys, mut converted_keys) = (&self.durable.stored_keys, Vec::new());
        for (slot, entry) in self.frames.slots.iter() {
            if let Some(key) = entry.get_key()
                && let Some(ty) = keys.list_key_types(entry.part.procedure).next()
            {
                let row = keys.rows.get(ty.callee);
                let (procedure, stored_hash) =
                    (entry.part.procedure, row.and_then(|row| row.key_type));
                let current_key = match stored_hash {
                    Some(hash) => procedure
                        .schema
                        .is_same_hash(hash, ty.get_hash())
                        .then(|| key.clone()),
                    None => keys.convert_untyped_key(entry.part.procedure, key),
                };
                let current_key = current_key.ok_or_else(|| {
                    let suggestion = stored_hash.map(|hash| {
                        crate::schema::suggest_legacy_id(hash, ty.get_hash(), procedure.name)
                    });
                    let cause =
                        "its key type has changed, so no call would join it; restore that type";
                    refuse_procedure(
                        procedure,
                        &format!("{cause}{}", suggestion.unwrap_or_default()),
                    )
                })?;
                converted_keys.extend((current_key != *key).then_some((slot, current_key)));
            }
        }
        Ok(converted_keys)
    }
}
