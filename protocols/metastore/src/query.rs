//! Reads at a cut: how a query is split over the shards, answered, and put together again.

use crate::limits::{MAX_PAGE_LENGTH, MAX_RESPONSE_BYTES, refuse_as_invalid};
use crate::log_page::{LogEntries, LogPage};
use crate::routing::{find_shard, find_tag};
use crate::{LogResponse, ReadResponse, ScanResponse, Shard};
use pavane::prelude::*;
use sequencer::{Frontier, Snapshot};
use two_phase_commit::{Item, Key, Page, PageLimit};

/// Each shard may return this multiple of an even share of a page.
const SHARE_FACTOR: usize = 2;
/// The items that a shard may return beyond that, for short scans.
const EXTRA_ITEM_COUNT: usize = 64;

/// What is read.
#[pavane::data]
pub enum Query {
    /// These keys.
    Keys(Vec<Key>),
    /// At most `length` keys with `prefix`, from `start` on.
    Range {
        prefix: Key,
        start: Key,
        length: usize,
    },
    /// At most `length` entries of the global log.
    Log { from: u64, length: usize },
}

/// One shard's part of a [`Query`].
#[pavane::data]
pub struct ShardQuery {
    query: Query,
    frontier: Frontier,
    byte_limit: usize,
}

/// The answer to a [`ShardQuery`].
#[pavane::data]
pub enum Answer {
    /// To `Keys` and `Range`.
    Items(Page<Item>),
    /// To `Log`.
    Fragments(LogPage),
}

/// The answers of all shards at one cut.
#[pavane::data]
pub struct Answers {
    first_position: u64,
    next_position: u64,
    answers: MemberMap<Answer>,
}

impl Query {
    pub(crate) fn create_range(prefix: Key, after: Option<Key>, limit: u32) -> Self {
        // The least key above another is that key with a zero byte appended.
        let start = after
            .map_or_else(Key::default, |after| [&after[..], &[0]].concat().into())
            .max(prefix.clone());
        Self::Range {
            prefix,
            start,
            length: clamp_length(limit),
        }
    }

    /// Returns the part of each shard that has something to contribute at `snapshot`.
    pub(crate) fn split_query(
        &self,
        snapshot: &Snapshot,
        context: &Context,
    ) -> MemberMap<ShardQuery> {
        let queries: MemberMap<Self> = match self {
            Self::Keys(keys) => {
                let mut keys_by_shard = MemberMap::<Vec<Key>>::new();
                for key in keys {
                    keys_by_shard
                        .get_or_default(find_shard(key, context))
                        .push(key.clone());
                }
                keys_by_shard
                    .into_iter_ordered::<Shard>()
                    .map(|(shard, keys)| (shard, Self::Keys(keys)))
                    .collect()
            }
            Self::Range {
                prefix,
                start,
                length,
            } => {
                let shards = match find_tag(prefix) {
                    Some(_) => [find_shard(prefix, context)].into_iter().collect(),
                    None => context.list_members::<Shard>(),
                };
                let length = (length * SHARE_FACTOR / shards.len() + EXTRA_ITEM_COUNT).min(*length);
                shards.map_members(|_| Self::Range {
                    prefix: prefix.clone(),
                    start: start.clone(),
                    length,
                })
            }
            &Self::Log { from, length } => {
                let length = length.min(snapshot.next_position.saturating_sub(from) as usize);
                let is_readable = length > 0 && from >= snapshot.first_position;
                let shards = snapshot
                    .frontiers
                    .select_members(|_, frontier| is_readable && frontier.end_position > from);
                shards.map_members(|_| Self::Log { from, length })
            }
        };
        let byte_limit = match self {
            Self::Keys(_) => MAX_RESPONSE_BYTES,
            _ => MAX_RESPONSE_BYTES * SHARE_FACTOR / queries.len().max(SHARE_FACTOR),
        };
        let create_part = |(shard, query)| {
            (
                shard,
                ShardQuery {
                    query,
                    frontier: snapshot.get_frontier(shard),
                    byte_limit,
                },
            )
        };
        queries
            .into_iter_ordered::<Shard>()
            .map(create_part)
            .collect()
    }
}

pub(crate) fn clamp_length(limit: u32) -> usize {
    (limit as usize).min(MAX_PAGE_LENGTH)
}

impl Shard {
    /// Holds once this shard serves, and has received its slices up to the query's cut.
    pub(crate) fn has_reached(&self, part: &ShardQuery) -> Condition {
        let participant = &self.grantor.participant;
        if !participant.source.is_serving() {
            return participant.source.can_serve();
        }
        let is_applied = participant.has_applied(&part.frontier);
        if is_applied.is_ready() {
            participant.source.is_covered(part.frontier.count)
        } else {
            is_applied
        }
    }

    /// Returns `None` if this shard cannot serve the query's cut. A newer cut will do.
    pub(crate) fn answer_query(
        &mut self,
        part: &ShardQuery,
        context: &mut Context,
    ) -> Option<Answer> {
        if !self.has_reached(part).is_ready() {
            return None;
        }
        let participant = &mut self.grantor.participant;
        let get_limit = |length| PageLimit {
            length,
            byte_count: part.byte_limit,
        };
        match &part.query {
            Query::Keys(keys) => participant
                .read_keys_at(&part.frontier, keys, get_limit(keys.len()))
                .map(Answer::Items),
            Query::Range {
                prefix,
                start,
                length,
            } => participant
                .scan_keys_at(&part.frontier, prefix, start, get_limit(*length))
                .map(Answer::Items),
            &Query::Log { from, length } => {
                participant.apply_slices(context);
                participant
                    .read_log(from..from + length as u64, get_limit(length))
                    .map(|page| Answer::Fragments(LogPage::new(page)))
            }
        }
    }
}

fn count_item_bytes(item: &Item) -> usize {
    item.key.len() + item.value.as_ref().map_or(0, |value| value.len())
}

/// Returns how many of the elements with these sizes fit in a response. The first always does.
fn count_fitting_elements(byte_counts: impl Iterator<Item = usize>) -> usize {
    let mut total = 0;
    let is_fitting = |&(index, byte_count): &(usize, usize)| {
        total += byte_count;
        index == 0 || total <= MAX_RESPONSE_BYTES
    };
    byte_counts.enumerate().take_while(is_fitting).count()
}

impl Answers {
    /// Returns `None` unless every shard has answered.
    pub(crate) fn collect_replies(
        snapshot: &Snapshot,
        replies: Replies<Option<Answer>>,
    ) -> Option<Self> {
        if !replies.is_complete() {
            return None;
        }
        let replies = replies.into_map().into_iter_ordered::<Shard>();
        let answers = replies
            .map(|(shard, answer)| Some((shard, answer?)))
            .collect::<Option<_>>()?;
        Some(Self {
            first_position: snapshot.first_position,
            next_position: snapshot.next_position,
            answers,
        })
    }

    fn into_item_pages(self) -> impl Iterator<Item = (Member, Page<Item>)> {
        self.answers
            .into_iter_ordered::<Shard>()
            .map(|(shard, answer)| match answer {
                Answer::Items(page) => (shard, page),
                Answer::Fragments(_) => {
                    panic!("{shard:?} answered a query for keys with log entries")
                }
            })
    }

    pub(crate) fn merge_keys(
        self,
        keys: &[Key],
        context: &Context,
    ) -> Result<ReadResponse, Refusal> {
        let mut pages: MemberMap<_> = self
            .into_item_pages()
            .map(|(shard, page)| (shard, page.elements.into_iter()))
            .collect();
        let items: Vec<Item> = keys
            .iter()
            .map_while(|key| pages.get_mut(find_shard(key, context))?.next())
            .collect();
        if count_fitting_elements(items.iter().map(count_item_bytes)) < keys.len() {
            let message = format!(
                "the items exceed the limit of {MAX_RESPONSE_BYTES} bytes; read fewer keys at once"
            );
            return Err(refuse_as_invalid(message));
        }
        Ok(ReadResponse { items })
    }

    pub(crate) fn merge_range(self, limit: u32) -> ScanResponse {
        let pages: Vec<_> = self.into_item_pages().map(|pair| pair.1).collect();
        // Beyond the end of a truncated page, keys of its shard would be missing.
        let truncated = pages.iter().filter(|page| page.is_truncated);
        let last_key = truncated
            .filter_map(|page| Some(page.elements.last()?.key.clone()))
            .min();
        let mut items: Vec<Item> = pages.into_iter().flat_map(|page| page.elements).collect();
        items.sort_by(|left, right| left.key.cmp(&right.key));

        let complete = items
            .iter()
            .take_while(|item| last_key.as_ref().is_none_or(|last| item.key <= *last));
        let length =
            count_fitting_elements(complete.map(count_item_bytes)).min(clamp_length(limit));
        let has_more = last_key.is_some() || length < items.len();
        items.truncate(length);
        ScanResponse { items, has_more }
    }

    pub(crate) fn merge_log(self, from: u64, limit: u32) -> Result<LogResponse, Refusal> {
        let Self {
            first_position,
            next_position,
            answers,
        } = self;
        if from < first_position {
            let message = format!(
                "from is {from}, but the log is retained only from position {first_position}"
            );
            return Err(Refusal::new(RefusalKind::Expired, message));
        }
        let end = next_position.clamp(from, from.saturating_add(clamp_length(limit) as u64));
        let pages = answers
            .into_iter_ordered::<Shard>()
            .map(|(shard, answer)| match answer {
                Answer::Fragments(page) => page,
                Answer::Items(_) => panic!("{shard:?} answered a query for the log with keys"),
            });
        let entries = LogEntries::merge_pages(&Vec::from_iter(pages), from, end);
        Ok(LogResponse {
            entries,
            first_position,
            next_position,
        })
    }
}
