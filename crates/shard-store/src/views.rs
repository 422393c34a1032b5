//! Commits that are read in their encoding, without an allocation.

use crate::{ClientId, Commit, Condition, Key, Value, Write};
use pavane::{SequenceView, Viewable};

/// A borrowed [`Condition`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ConditionView<'a> {
    /// [`Condition::key`].
    pub key: &'a [u8],
    /// [`Condition::version`].
    pub version: Option<u64>,
}

/// A borrowed [`Write`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WriteView<'a> {
    /// [`Write::key`].
    pub key: &'a [u8],
    /// [`Write::value`].
    pub value: Option<&'a [u8]>,
}

/// A borrowed [`Commit`].
#[derive(Clone)]
pub struct CommitView<'a> {
    /// [`Commit::client_id`].
    pub client_id: &'a [u8],
    /// [`Commit::request_id`].
    pub request_id: u64,
    conditions: SequenceView<'a, Condition>,
    writes: SequenceView<'a, Write>,
}

impl Viewable for Condition {
    type View<'a> = ConditionView<'a>;

    #[inline]
    fn split_view<'a>(input: &mut &'a [u8]) -> Option<ConditionView<'a>> {
        Some(ConditionView {
            key: Key::split_view(input)?,
            version: Option::<u64>::split_view(input)?,
        })
    }
}

impl Viewable for Write {
    type View<'a> = WriteView<'a>;

    #[inline]
    fn split_view<'a>(input: &mut &'a [u8]) -> Option<WriteView<'a>> {
        Some(WriteView {
            key: Key::split_view(input)?,
            value: Option::<Value>::split_view(input)?,
        })
    }
}

impl Viewable for Commit {
    type View<'a> = CommitView<'a>;

    #[inline]
    fn split_view<'a>(input: &mut &'a [u8]) -> Option<CommitView<'a>> {
        Some(CommitView {
            client_id: ClientId::split_view(input)?,
            request_id: u64::split_view(input)?,
            conditions: Vec::<Condition>::split_view(input)?,
            writes: Vec::<Write>::split_view(input)?,
        })
    }
}

impl Commit {
    /// Makes this the commit of `view`, and keeps the allocations that it can.
    #[inline]
    pub fn assign_view(&mut self, view: &CommitView) {
        self.client_id.assign_bytes(view.client_id);
        self.request_id = view.request_id;
        self.conditions.clear();
        self.conditions
            .extend(view.iter_conditions().map(|view| Condition {
                key: view.key.into(),
                version: view.version,
            }));
        let writes = view.iter_writes();
        self.writes.resize_with(writes.len(), || Write {
            key: Key::default(),
            value: None,
        });
        for (write, view) in self.writes.iter_mut().zip(writes) {
            write.key.assign_bytes(view.key);
            match view.value {
                Some(value) => write.value.get_or_insert_default().assign_bytes(value),
                None => write.value = None,
            }
        }
    }
}

impl<'a> CommitView<'a> {
    /// Iterates over [`Commit::conditions`].
    #[inline]
    pub fn iter_conditions(&self) -> SequenceView<'a, Condition> {
        self.conditions.clone()
    }

    /// Iterates over [`Commit::writes`].
    #[inline]
    pub fn iter_writes(&self) -> SequenceView<'a, Write> {
        self.writes.clone()
    }

    /// Like [`Commit::iter_keys`].
    #[inline]
    pub fn iter_keys(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let written = self.iter_writes().map(|write| write.key);
        written.chain(self.iter_conditions().map(|condition| condition.key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn view_has_the_fields_of_its_commit_and_needs_every_byte() {
        let commit = Commit {
            client_id: "client".into(),
            request_id: 7,
            conditions: vec![
                Condition {
                    key: "a".into(),
                    version: Some(3),
                },
                Condition {
                    key: "".into(),
                    version: None,
                },
            ],
            writes: vec![
                Write {
                    key: "b".into(),
                    value: None,
                },
                Write {
                    key: "c".into(),
                    value: Some("value".into()),
                },
            ],
        };
        let bytes = pavane::encode(&commit);
        let view = Commit::create_view(&bytes).unwrap();
        let mut copy = commit.clone();
        copy.client_id = "a client id that needs an allocation".into();
        copy.writes.extend(commit.writes.clone());
        copy.writes.reverse();
        copy.assign_view(&view);
        assert_eq!(copy, commit);
        assert!(view.iter_keys().eq(commit.iter_keys().map(|key| &**key)));
        assert!((0..bytes.len()).all(|length| Commit::create_view(&bytes[..length]).is_none()));
        assert!(Commit::create_view(&[&bytes[..], &[0]].concat()).is_none());
    }
}
