//! How a change alters a store's contents, on the leader and on a follower.

use crate::key_table::{KeyPrefetch, PREFETCH_KEY_COUNT};
use crate::legacy_outcomes::LegacyOutcome;
use crate::outcomes::{Link, RecordedOutcome};
use crate::record::{Change, Payload, Record, read_change};
use crate::{Contents, Entry, Location};
use global_order::{Decision, TransactionId};
use smallvec::SmallVec;
use std::io;

impl Contents {
    /// Applies encoded changes in groups, and overlaps the cache misses of each group.
    pub(crate) fn apply_changes(&mut self, mut input: &[u8]) -> io::Result<()> {
        let mut group = Vec::new();
        while !input.is_empty() {
            self.read_group(&mut input, &mut group)?;
            for change in group.drain(..) {
                match self.is_restoring_parts && !matches!(change, Change::Converted(_)) {
                    true => self.apply_to_parts(change),
                    false => self.apply_change(change, |_, _| ())?,
                }
            }
        }
        Ok(())
    }

    /// Moves some changes from `input` to `group`, and starts to load what they touch.
    fn read_group<'a>(&self, input: &mut &'a [u8], group: &mut Vec<Change<'a>>) -> io::Result<()> {
        let (mut prefetch, mut ids) = (
            self.table.begin_prefetch(),
            SmallVec::<[_; PREFETCH_KEY_COUNT]>::new(),
        );
        group.reserve(PREFETCH_KEY_COUNT.min(input.len() / size_of::<Change>()));
        while !input.is_empty() && group.len() < PREFETCH_KEY_COUNT {
            let change = read_change(input)?;
            match &change {
                Change::Commit { payload, .. } => self.prefetch_payload(payload, &mut prefetch),
                Change::Decision(decision, _) => ids.push(decision.id),
                _ => {}
            }
            group.push(change);
        }
        self.prefetch_parts(ids.into_iter(), &mut prefetch);
        Ok(())
    }

    #[inline]
    fn prefetch_payload(&self, payload: &Payload, prefetch: &mut KeyPrefetch) {
        (self.outcomes.queue).prefetch_bucket(payload.get_request_key(), &mut prefetch.lines);
        for entry in payload.iter_writes().map_while(Result::ok) {
            prefetch.add_write(entry.key, entry.value.len());
        }
    }

    /// Adds what the commit of the parts `ids` touches to `prefetch`, and starts its loads.
    pub(crate) fn prefetch_parts(
        &self,
        ids: impl Iterator<Item = TransactionId>,
        prefetch: &mut KeyPrefetch,
    ) {
        let parts = SmallVec::<[_; PREFETCH_KEY_COUNT]>::from_iter(
            ids.filter_map(|id| self.parts.get(&id)),
        );
        (parts.iter()).for_each(|part| prefetch.lines.add_slice(part.get_bytes()));
        prefetch.lines.start_loads();
        for part in parts {
            self.prefetch_payload(&part.decode_prefix().payload, prefetch);
        }
        prefetch.start_loads();
    }

    /// Applies only the effect of `change` on the parts.
    fn apply_to_parts(&mut self, change: Change) {
        match change {
            Change::Prepare(id, part) => _ = self.parts.insert(id, part),
            Change::Decision(Decision { id, .. }, _) | Change::Other(Record::Abort(id)) => {
                _ = self.parts.remove(&id)
            }
            _ => {}
        }
    }

    /// Applies a change, and passes each entry that it replaces, and its phase, to `observe`.
    #[inline]
    pub(crate) fn apply_change(
        &mut self,
        change: Change,
        observe: impl FnMut(Entry, u8),
    ) -> io::Result<()> {
        match change {
            Change::Commit {
                location,
                link,
                payload,
            } => self.apply_commit(location, link, payload, observe)?,
            Change::Prepare(..) => self.apply_to_parts(change),
            Change::Decision(decision, link) => self.apply_decision(decision, link, observe)?,
            Change::Converted(bytes) => self.apply_changes(&bytes)?,
            Change::Other(Record::Renumber(renumbering)) => {
                self.apply_renumbering(&renumbering, |_, _| ())?
            }
            Change::Other(record) => self.apply_record(record),
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn apply_commit(
        &mut self,
        location: Location,
        link: Option<Link>,
        payload: Payload,
        mut observe: impl FnMut(Entry, u8),
    ) -> io::Result<()> {
        for entry in payload.iter_writes() {
            self.table.set_entry(entry?, self.phase, &mut observe);
        }
        match location {
            Location::Index(index) => self.singles.push(index, payload.bytes),
            Location::Position(position) => self.transactions.push(position, payload.bytes),
        }
        let (location, version) = (Some(location), payload.version);
        match link {
            Some(Link::Queue {
                index,
                content_hash,
            }) => {
                let key = payload.get_request_key();
                let outcome = RecordedOutcome::new(key, content_hash, location, version);
                self.outcomes.queue.push_back(index, outcome);
            }
            Some(Link::Legacy {
                index,
                client_number,
            }) => {
                let outcome = LegacyOutcome {
                    request_id: payload.request_id,
                    location,
                    version,
                };
                self.legacy_outcomes
                    .queue
                    .insert(index, (client_number, outcome));
            }
            None => {}
        }
        Ok(())
    }

    fn apply_decision(
        &mut self,
        decision: Decision,
        link: Option<Link>,
        observe: impl FnMut(Entry, u8),
    ) -> io::Result<()> {
        let Decision {
            id,
            position,
            version,
        } = decision;
        let part = self.parts.remove(&id).ok_or_else(|| {
            io::Error::other(format!("the committed part {id:?} is not prepared"))
        })?;
        let mut bytes = Vec::with_capacity(part.get_bytes().len());
        (part.decode_prefix().payload).write_with_version(version, &mut bytes);
        self.apply_commit(
            Location::Position(position),
            link,
            Payload::read_payload(&bytes)?,
            observe,
        )
    }

    pub(crate) fn apply_record(&mut self, record: Record) {
        let legacy = &mut self.legacy_outcomes;
        match record {
            Record::LegacyConflict { link, request_id } => {
                let outcome = LegacyOutcome {
                    request_id,
                    location: None,
                    version: 0,
                };
                legacy
                    .queue
                    .insert(link.index, (link.client_number, outcome));
            }
            Record::LegacyClient { number, client_id } => {
                legacy.clients.insert(number, (client_id, None));
            }
            Record::LegacyTrim { start } => legacy.drop_prefix(start),
            Record::LegacyEviction(eviction) => {
                legacy.apply_eviction(*eviction, &mut self.outcomes)
            }
            Record::MigrateOutcomes => std::mem::take(legacy).migrate_outcomes(&mut self.outcomes),
            Record::AddConflict {
                index,
                key,
                content_hash,
            } => {
                let outcome = RecordedOutcome::new(key, content_hash, None, 0);
                self.outcomes.queue.push_back(index, outcome);
            }
            Record::ForgetClients(floors) => {
                for key in floors {
                    self.outcomes.forget_client(key);
                }
            }
            Record::TrimOutcomes { start } => self.outcomes.drop_prefix(start, |_| ()),
            Record::TrimHistory { index, position } => {
                self.singles.drop_prefix(index);
                self.transactions.drop_prefix(position);
            }
            Record::Abort(id) => _ = self.parts.remove(&id),
            Record::Import { first_index, delta } => self.apply_import(first_index, &delta),
            Record::EndSpan { .. } => {}
            Record::Renumber(_) => unreachable!("apply_change applies it"),
            Record::Compressed
            | Record::Packed
            | Record::Commit
            | Record::LegacyCommit { .. }
            | Record::Prepare
            | Record::Decision => {
                unreachable!("read_change decodes these")
            }
        }
    }
}
