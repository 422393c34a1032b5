//! What the stored data of a role depends on besides fingerprints and schemas: the code outside the
//! `choreography!` block, and the types of keys. A role starts only if this build agrees on both.

use super::{Host, Surroundings};
use crate::codec::create_error;
use crate::renamed_code::merge_hashes;
use crate::{
    CodeHashes, KeyType, OutsideCode, PartId, PartInfo, ProcedureInfo, Table, decode,
    describe_edits, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::io;

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct CodeRow {
    hashes: CodeHashes,
    key_type: Option<u64>,
}

#[derive(Default)]
pub(super) struct StoredCode {
    /// By `Protocol::procedure` or `Role.field`. Version 0.4.0 and earlier ones stored none.
    pub rows: Table<String, CodeRow>,
    key_types: Vec<KeyType>,
    /// The procedures that have the row of this build.
    recorded_procedures: BTreeSet<*const ProcedureInfo>,
    /// The rows of the `Logged` fields, until the first record takes them.
    field_rows: Vec<(String, CodeRow)>,
}

impl StoredCode {
    fn get_row(&self, name: &str) -> CodeRow {
        self.rows.get(name).cloned().unwrap_or_default()
    }

    fn set_row(&mut self, name: String, row: CodeRow) {
        if row != self.get_row(&name) {
            self.rows.insert(name, row);
        }
    }

    fn list_key_types(&self, procedure: &ProcedureInfo) -> impl Iterator<Item = &KeyType> {
        let name = procedure.format_name();
        self.key_types.iter().filter(move |ty| ty.callee == name)
    }

    fn create_row(&self, procedure: &ProcedureInfo) -> CodeRow {
        CodeRow {
            hashes: procedure.compute_code_hashes(),
            key_type: self.list_key_types(procedure).next().map(KeyType::get_hash),
        }
    }

    /// Must precede each record.
    pub fn record_fields(&mut self) {
        while let Some((name, row)) = self.field_rows.pop() {
            self.set_row(name, row);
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

fn refuse_procedure(procedure: &ProcedureInfo, cause: &str) -> io::Error {
    create_error(format!(
        "cannot resume a stored instance that runs procedure `{}`: {cause}; or start the previous build on all nodes, and stop it once none has `has_durable_work` in its status",
        procedure.format_name()
    ))
}

/// Fails unless `code` applies the changes of the field `name` like the build that wrote `stored_row`.
fn verify_replay(
    name: &str,
    stored_row: Option<&CodeRow>,
    code: &OutsideCode,
    reordering_hashes: Option<(u32, u32)>,
) -> io::Result<()> {
    let edits = stored_row.and_then(|row| describe_edits(&row.hashes, &code.compute_hashes()));
    match edits.or_else(|| code.describe_reordering(name, reordering_hashes?)) {
        None => Ok(()),
        Some(cause) => Err(create_error(format!(
            "cannot apply the logged changes of `{name}`: {cause}; or start the previous build and stop it gracefully, which logs the value whole; in a replicated group, stop the clients, then the leader, then its followers"
        ))),
    }
}

impl Host {
    /// Stores the rows for the procedure of `part`, which may leave a durable frame or message.
    pub(super) fn record_procedure(&mut self, part: &PartInfo) {
        let code = &mut self.stored_code;
        if self.role.state.schema.is_none()
            || code
                .recorded_procedures
                .contains(&std::ptr::from_ref(part.procedure))
        {
            return;
        }
        for procedure in part.procedure.list_readers() {
            if code.recorded_procedures.insert(procedure) {
                code.set_row(procedure.format_name(), code.create_row(procedure));
            }
        }
    }

    /// Fails if another `apply_change` has logged changes whose result no checksum confirms.
    pub(super) fn verify_replayed_fields(&mut self) -> io::Result<()> {
        let Some(schema) = self.role.state.schema.clone() else {
            return Ok(());
        };
        let mut fields = Vec::new();
        self.role.state.visit_durable(&mut |name, field| {
            fields.extend(
                field
                    .is_replay_verified()
                    .map(|is_verified| (name, is_verified, field.get_replay_reordering())),
            );
        });
        self.stored_code.field_rows.clear();
        for (name, is_verified, reordering_hash) in fields {
            let code = schema.replay_code.get(name).copied().unwrap_or_default();
            let hashes = code.compute_hashes();
            let targets = schema.targets.iter().filter(|target| target.name == name);
            let mut names =
                std::iter::once(name).chain(targets.filter_map(|target| target.previous_name));
            let stored = names.find_map(|name| self.stored_code.rows.get(name));
            if !is_verified {
                verify_replay(name, stored, &code, reordering_hash)?;
            }
            let row = CodeRow {
                hashes,
                key_type: None,
            };
            self.stored_code.field_rows.push((name.to_owned(), row));
        }
        Ok(())
    }

    /// Like [`Self::verify_replayed_fields`], for the fields that migrations will consume.
    pub(super) fn verify_retired_fields(&self) -> io::Result<()> {
        for (name, code, value) in self.storage.list_retired_fields() {
            if value.is_replay_verified() == Some(false) {
                let stored_row = self.stored_code.rows.get(name);
                verify_replay(name, stored_row, code, value.get_replay_reordering())?;
            }
        }
        Ok(())
    }

    /// Fails if this build would read a loaded frame or an unacknowledged message differently.
    pub(super) fn verify_stored_instances(
        &mut self,
        surroundings: &Surroundings,
    ) -> io::Result<()> {
        if self.role.state.schema.is_none() {
            return Ok(());
        }
        self.stored_code.key_types = self.get_program().list_key_types();
        let converted_keys = self.convert_keys()?;
        let entries = self.entries.slots.iter().map(|(_, entry)| entry);
        let frame_parts = entries
            .filter(|entry| !entry.is_tombstone())
            .map(|entry| entry.part.id);
        let ids =
            BTreeSet::from_iter(frame_parts.chain(self.services.channels.list_addressed_parts()));
        let code = &mut self.stored_code;
        code.recorded_procedures.clear();
        let parts = self
            .role
            .program
            .parts
            .iter()
            .filter(|part| ids.iter().any(|id| id.has_same_procedure(part.id)));
        for procedure in parts.flat_map(|part| part.procedure.list_readers()) {
            if !code.recorded_procedures.insert(procedure) {
                continue;
            }
            let name = procedure.format_name();
            let (mut row, current) = (code.get_row(&name), code.create_row(procedure));
            if let Some(cause) = describe_edits(&row.hashes, &current.hashes) {
                return Err(refuse_procedure(procedure, &cause));
            }
            row.hashes = merge_hashes(&row.hashes, current.hashes);
            row.key_type = current.key_type.or(row.key_type);
            code.set_row(name, row);
            self.has_stepped = true;
        }
        for (slot, key) in converted_keys {
            self.entries.replace_key(slot, key);
            self.store_frame(surroundings, slot);
        }
        Ok(())
    }

    /// Returns the slot and the new key of each instance whose key has another encoding in this build.
    fn convert_keys(&self) -> io::Result<Vec<(usize, Vec<u8>)>> {
        let (code, mut converted_keys) = (&self.stored_code, Vec::new());
        for (slot, entry) in self.entries.slots.iter() {
            if let Some(key) = entry.get_key()
                && let Some(ty) = code.list_key_types(entry.part.procedure).next()
            {
                let row = code.rows.get(ty.callee);
                let (procedure, stored_hash) =
                    (entry.part.procedure, row.and_then(|row| row.key_type));
                let current_key = match stored_hash {
                    Some(hash) => procedure
                        .schema
                        .is_same_hash(hash, ty.get_hash())
                        .then(|| key.clone()),
                    None => code.convert_untyped_key(entry.part.procedure, key),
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
