//! Reads at a cut: how a query is split over the shards, answered, and put together again.
//!
//! The size of a result is not known in advance. So the first pass over the shards has small limits,
//! and only a query that they cut short runs an extended pass, which is paced by its cost.

use crate::limits::{MAX_PAGE_LENGTH, MAX_RESPONSE_BYTES, refuse_as_invalid};
use crate::log_page::{self, LogMerge, LogPage};
use crate::query_pacer::{Cost, Lane};
use crate::routing::find_group;
use crate::scan_page::{
    self, ScanHints, ScanPage, compute_share, count_fitting_elements, count_item_bytes,
    find_last_fitting,
};
use crate::{ReadResponse, ScanResponse, Shard};
use pavane::{Watermark, prelude::*};
use sequencer::{Frontier, Snapshot};
use two_phase_commit::{Item, Key, Page, PageLimit, Scan, ShardMap, find_tag};

/// A first pass may return this many bytes for each element.
const FIRST_PASS_ELEMENT_BYTES: usize = 2 << 10;
/// A shard may always return this many bytes.
const MIN_SHARD_BYTES: usize = 32 << 10;
/// A shard may return this multiple of an even share of a scan's bytes.
const SHARE_FACTOR: usize = 2;
/// A shard may return a log page's bytes divided by this, or by the shard count if that is less,
/// because some shards take far more commits than others.
const MAX_LOG_DIVISOR: usize = 8;

// Estimates of the processor time at a gateway.
const SHARD_COST_NS: u64 = 2_000;
const ITEM_COST_NS: u64 = 800;
const LOG_ENTRY_COST_NS: u64 = 100;
const KIB_COST_NS: u64 = 500;
/// A first pass that costs more is in [`Lane::Long`].
const MAX_SHORT_COST_NS: u64 = 1_000_000;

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
    /// For a scan of all groups, the hashes that the gateway expects of this one. No key would show that some are missing.
    hashes: Option<Vec<two_phase_commit::HashInterval>>,
    frontier: Frontier,
    byte_limit: usize,
    extension: Option<Extension>,
}

/// What a pass that was cut short has shown about the result.
#[pavane::data]
#[derive(Default)]
pub struct Extension {
    /// A lower bound on its size.
    byte_count: usize,
    scan_hints: ScanHints,
    /// A page of the log cannot hold the entries after this position.
    last_position: Option<u64>,
}

/// The answer to a [`ShardQuery`].
#[pavane::data]
pub enum Answer {
    /// To `Keys`.
    Items(Page<Item>),
    /// To `Keys`: the items exceed the byte limit, and have about this size.
    LargeItems(usize),
    /// To `Range`.
    Range(ScanPage),
    /// To `Range`: the shard has yet to call [`Shard::continue_scan`]. It sends no such answer.
    UnfinishedRange(Box<Scan>),
    /// To `Log`.
    Fragments(LogPage),
    /// To `Log`: the first fragment exceeds the byte limit, and has this position and size.
    LargeFragment(u64, usize),
    /// To any: other readers have kept it waiting for the disk or for `reply_bytes_per_second`.
    Congested,
    /// To `Keys` or `Range`: the group's shards are not those of the gateway's map, or of the query's cut.
    WrongGroup,
}

/// The answers of all shards at one cut.
#[pavane::data]
pub struct Answers {
    first_position: u64,
    next_position: u64,
    /// The position up to which the shards were asked for the log.
    log_end: u64,
    pub(crate) watermark: Watermark,
    answers: MemberMap<Answer>,
}

/// The queries whose responses are pages.
#[pavane::data]
#[derive(Copy)]
pub enum PageKind {
    Scan,
    Log,
}

impl Query {
    pub(crate) fn get_page_kind(&self) -> Option<PageKind> {
        match self {
            Self::Keys(_) => None,
            Self::Range { .. } => Some(PageKind::Scan),
            Self::Log { .. } => Some(PageKind::Log),
        }
    }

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
        map: &ShardMap,
        snapshot: &Snapshot,
        extension: Option<&Extension>,
        first_pass_length: usize,
        context: &Context,
    ) -> MemberMap<ShardQuery> {
        let dense_key = extension.and_then(|extension| extension.scan_hints.dense_key.as_ref());
        let dense_shard = dense_key.map(|key| find_group(map, key, context));
        let queries: MemberMap<Self> = match self {
            Self::Keys(keys) => {
                let mut keys_by_shard = MemberMap::<Vec<Key>>::new();
                for key in keys {
                    keys_by_shard
                        .get_or_default(find_group(map, key, context))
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
                    Some(_) => [find_group(map, prefix, context)].into_iter().collect(),
                    None => MemberSet::from_iter(
                        map.iter_owners()
                            .map(|index| context.get_member_at::<Shard>(index)),
                    ),
                };
                let max_length =
                    extension.map_or(first_pass_length, |_| scan_page::PAGE_LIMIT.length);
                let length = max_length.min(*length);
                let share = compute_share(length, shards.len());
                shards.map_members(|shard| Self::Range {
                    prefix: prefix.clone(),
                    start: start.clone(),
                    length: if Some(shard) == dense_shard {
                        length
                    } else {
                        share
                    },
                })
            }
            &Self::Log { from, length } => {
                let last_position = extension.and_then(|extension| extension.last_position);
                let end = snapshot
                    .next_position
                    .min(last_position.map_or(u64::MAX, |last| last + 1));
                let length = length
                    .min(log_page::PAGE_LIMIT.length)
                    .min(end.saturating_sub(from) as usize);
                let is_readable = length > 0 && from >= snapshot.first_position;
                let shards = snapshot
                    .frontiers
                    .select_members(|_, frontier| is_readable && frontier.end_position > from);
                shards.map_members(|_| Self::Log { from, length })
            }
        };
        let shard_count = queries.len();
        let is_wide_scan = matches!(self, Self::Range { prefix, .. } if find_tag(prefix).is_none());
        let create_part = |(shard, query): (Member, Self)| {
            let sharing_count = if Some(shard) == dense_shard {
                1
            } else {
                shard_count
            };
            let part = ShardQuery {
                byte_limit: query.compute_byte_limit(sharing_count, extension.is_some()),
                query,
                hashes: is_wide_scan
                    .then(|| map.get_hashes(context.get_index::<Shard>(shard)).to_vec()),
                frontier: snapshot.get_frontier(shard),
                extension: extension.cloned(),
            };
            (shard, part)
        };
        queries
            .into_iter_ordered::<Shard>()
            .map(create_part)
            .collect()
    }

    fn count_elements(&self) -> usize {
        match self {
            Self::Keys(keys) => keys.len(),
            Self::Range { length, .. } | Self::Log { length, .. } => *length,
        }
    }

    /// Returns the limit of one shard's part, which is `self`.
    fn compute_byte_limit(&self, shard_count: usize, is_extended: bool) -> usize {
        let expected_bytes = if is_extended {
            usize::MAX
        } else {
            self.count_elements() * FIRST_PASS_ELEMENT_BYTES
        };
        MIN_SHARD_BYTES.max(match self {
            Self::Keys(_) => expected_bytes.min(MAX_RESPONSE_BYTES),
            Self::Range { .. } => expected_bytes.min(
                scan_page::PAGE_LIMIT.byte_count * SHARE_FACTOR / shard_count.max(SHARE_FACTOR),
            ),
            Self::Log { .. } => {
                expected_bytes.min(log_page::PAGE_LIMIT.byte_count)
                    / shard_count.min(MAX_LOG_DIVISOR)
            }
        })
    }

    /// Returns the cost of a pass with these `parts`, apart from the bytes that are not known yet.
    pub(crate) fn estimate_cost(
        &self,
        parts: &MemberMap<ShardQuery>,
        extension: Option<&Extension>,
    ) -> Cost {
        let counts = parts
            .iter_ordered::<Shard>()
            .map(|(_, part)| part.query.count_elements() as u64);
        let is_log = matches!(self, Self::Log { .. });
        let duration_ns = SHARD_COST_NS * parts.len() as u64
            + estimate_copy_cost(extension.map_or(0, |extension| extension.byte_count))
            + if is_log {
                LOG_ENTRY_COST_NS * counts.max().unwrap_or(0)
            } else {
                ITEM_COST_NS * counts.sum::<u64>()
            };
        let lane = match extension {
            _ if is_log => Lane::Log,
            None if duration_ns <= MAX_SHORT_COST_NS => Lane::Short,
            _ => Lane::Long,
        };
        Cost { lane, duration_ns }
    }
}

fn estimate_copy_cost(byte_count: usize) -> u64 {
    KIB_COST_NS * (byte_count >> 10) as u64
}

fn refuse_as_too_large() -> Refusal {
    refuse_as_invalid(format!(
        "the items exceed the limit of {MAX_RESPONSE_BYTES} bytes; read fewer keys at once"
    ))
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

    /// Holds unless other readers of the log have filled the queue of the disk.
    pub(crate) fn can_load(&self, part: &ShardQuery) -> Condition {
        let Query::Log { from, length } = part.query else {
            return Condition::Ready;
        };
        (self.grantor.participant).can_request_log(from..from + length as u64)
    }

    /// Holds unless the answer may be large, and must wait for `reply_bytes_per_second` or the link to `gateway`,
    /// or takes long to restore, and must wait for the next turn.
    pub(crate) fn can_answer(&self, part: &ShardQuery, gateway: Member) -> Condition {
        let can_read = self.grantor.participant.can_read_at(&part.frontier);
        if !can_read.is_ready() && !matches!(part.query, Query::Log { .. }) {
            return can_read;
        }
        if part.byte_limit <= MIN_SHARD_BYTES && part.extension.is_none() {
            return Condition::Ready;
        }
        self.grantor.participant.can_reply_to(gateway)
    }

    /// Returns whether the query is for a part of the log that must first be loaded from the disk.
    pub(crate) fn begin_loading(&mut self, part: &ShardQuery, context: &mut Context) -> bool {
        if let Query::Log { from, length } = part.query
            && self.has_reached(part).is_ready()
        {
            (self.grantor.participant).request_log(
                from..from + length as u64,
                part.byte_limit,
                context,
            );
        }
        !self.has_loaded(part).is_ready()
    }

    pub(crate) fn has_loaded(&self, part: &ShardQuery) -> Condition {
        let Query::Log { from, length } = part.query else {
            return Condition::Ready;
        };
        (self.grantor.participant).has_loaded_log(from..from + length as u64, part.byte_limit)
    }

    /// Returns `None` if this shard cannot serve the query's cut. A newer cut will do.
    pub(crate) fn answer_query(&mut self, part: &ShardQuery, gateway: Member) -> Option<Answer> {
        if !self.can_answer(part, gateway).is_ready() || !self.can_load(part).is_ready() {
            return Some(Answer::Congested);
        }
        self.count_answer(part, None)
    }

    /// Continues the scan of an `answer` that [`is_unfinished`].
    pub(crate) fn continue_scan(
        &mut self,
        part: &ShardQuery,
        answer: Option<Answer>,
    ) -> Option<Answer> {
        let Some(Answer::UnfinishedRange(scan)) = answer else {
            panic!("answer is {answer:?}, but an unfinished scan is expected");
        };
        self.count_answer(part, Some(*scan))
    }

    /// Reads the answer, and counts it toward `reply_bytes_per_second`.
    fn count_answer(&mut self, part: &ShardQuery, scan: Option<Scan>) -> Option<Answer> {
        let answer = self.read_answer(part, scan)?;
        if !matches!(answer, Answer::LargeItems(_)) {
            self.grantor.participant.count_reply(answer.count_bytes());
        }
        Some(answer)
    }

    /// Whether the gateway has split the query by this group's shards, and those are the ones of its cut.
    fn owns_query(&self, part: &ShardQuery) -> bool {
        let owned_shards = &self.grantor.participant.owned_shards;
        let is_owned = match (&part.query, &part.hashes) {
            (Query::Keys(keys), _) => keys.iter().all(|key| owned_shards.contains_key(key)),
            (Query::Range { .. }, Some(hashes)) => hashes == owned_shards.get_hashes(),
            (Query::Range { prefix, .. }, None) => owned_shards.contains_key(prefix),
            // An entry stays at the group that has written it.
            (Query::Log { .. }, _) => return true,
        };
        is_owned && self.grantor.participant.had_shards_at(&part.frontier)
    }

    fn read_answer(&mut self, part: &ShardQuery, scan: Option<Scan>) -> Option<Answer> {
        if !self.has_reached(part).is_ready() {
            return None;
        } else if !self.owns_query(part) {
            return Some(Answer::WrongGroup);
        }
        let participant = &mut self.grantor.participant;
        let get_limit = |length| PageLimit {
            length,
            byte_count: part.byte_limit,
        };
        match &part.query {
            Query::Keys(keys) => {
                let page = participant.read_keys_at(&part.frontier, keys, get_limit(keys.len()))?;
                let is_large = page.is_truncated
                    || page
                        .elements
                        .first()
                        .is_some_and(|item| count_item_bytes(item) > part.byte_limit);
                if !is_large || part.extension.is_some() {
                    return Some(Answer::Items(page));
                }
                let count_bytes = |key: &Key| {
                    key.len()
                        + participant
                            .get_newest(key)
                            .map_or(0, |newest| newest.0.len())
                };
                Some(Answer::LargeItems(keys.iter().map(count_bytes).sum()))
            }
            Query::Range {
                prefix,
                start,
                length,
            } => {
                let last_large_key = part
                    .extension
                    .as_ref()
                    .and_then(|extension| extension.scan_hints.last_large_key.as_ref());
                let mut limit = get_limit(*length);
                if last_large_key.is_some() {
                    limit.byte_count = scan_page::PAGE_LIMIT.byte_count;
                }
                let scan = scan.unwrap_or_else(|| Scan::new(start.clone()));
                let scan = participant.scan_keys_at(&part.frontier, prefix, scan, limit)?;
                if !scan.is_finished() {
                    return Some(Answer::UnfinishedRange(Box::new(scan)));
                }
                Some(Answer::Range(ScanPage::new(
                    scan.page,
                    part.byte_limit,
                    last_large_key,
                )))
            }
            // `has_reached` also counts the slices that have arrived and are not applied.
            Query::Log { .. } if participant.source.applied.count < part.frontier.count => None,
            &Query::Log { from, length } => {
                let page =
                    LogPage::read_page(participant, from..from + length as u64, get_limit(length))?;
                Some(match page.describe_first_fragment() {
                    Some((position, byte_count))
                        if byte_count > part.byte_limit && part.extension.is_none() =>
                    {
                        Answer::LargeFragment(position, byte_count)
                    }
                    _ => Answer::Fragments(page),
                })
            }
        }
    }
}

pub(crate) fn is_unfinished(answer: &Option<Answer>) -> bool {
    matches!(answer, Some(Answer::UnfinishedRange(_)))
}

impl Answer {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Items(page) => page.elements.iter().map(count_item_bytes).sum(),
            Self::Range(page) => page.count_bytes(),
            Self::Fragments(page) => page.count_bytes(),
            Self::LargeItems(byte_count) | Self::LargeFragment(_, byte_count) => *byte_count,
            Self::UnfinishedRange(_) | Self::Congested | Self::WrongGroup => 0,
        }
    }
}

impl Answers {
    /// Returns `None` unless every shard has answered.
    pub(crate) fn collect_replies(
        snapshot: &Snapshot,
        parts: &MemberMap<ShardQuery>,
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
            watermark: snapshot.watermark,
            log_end: match parts
                .iter_ordered::<Shard>()
                .next()
                .map(|(_, part)| &part.query)
            {
                Some(&Query::Log { from, length }) => from + length as u64,
                _ => 0,
            },
            answers,
        })
    }

    /// Adds the groups that have answered [`Answer::WrongGroup`] to `groups`. Returns whether there are any.
    pub(crate) fn collect_refusing_groups(&self, groups: &mut MemberSet) -> bool {
        let answers = self
            .answers
            .iter_ordered::<Shard>()
            .filter(|pair| matches!(pair.1, Answer::WrongGroup));
        answers.inspect(|pair| _ = groups.insert(pair.0)).count() > 0
    }

    fn iter_answers(&self) -> impl Iterator<Item = &Answer> {
        self.answers.iter_ordered::<Shard>().map(|pair| pair.1)
    }

    fn count_bytes(&self) -> usize {
        self.iter_answers().map(Answer::count_bytes).sum()
    }

    /// Returns the cost of the bytes that the estimate of a pass with `extension` did not include.
    pub(crate) fn compute_extra_cost(&self, lane: Lane, extension: Option<&Extension>) -> Cost {
        let known_bytes = extension.map_or(0, |extension| extension.byte_count);
        Cost {
            lane,
            duration_ns: estimate_copy_cost(self.count_bytes().saturating_sub(known_bytes)),
        }
    }

    /// Returns `None` if these answers to `query` suffice.
    pub(crate) fn plan_extension(
        &self,
        query: &Query,
        is_extended: bool,
    ) -> Result<Option<Extension>, Refusal> {
        if self
            .iter_answers()
            .any(|answer| *answer == Answer::Congested)
        {
            let message = "too many large reads wait at a shard";
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        let mut extension = Extension {
            byte_count: self.count_bytes(),
            ..Extension::default()
        };
        match query {
            Query::Keys(_) if extension.byte_count > MAX_RESPONSE_BYTES => {
                Err(refuse_as_too_large())
            }
            Query::Keys(_) => {
                let is_short = self
                    .iter_answers()
                    .any(|answer| matches!(answer, Answer::LargeItems(_)));
                Ok(is_short.then_some(extension))
            }
            Query::Range { length, .. } => {
                let pages = Vec::from_iter(self.iter_answers().map(|answer| match answer {
                    Answer::Range(page) => page,
                    _ => panic!("a shard answered a scan with {answer:?}"),
                }));
                // An extended pass is empty only if its first key was deleted after the previous pass.
                let length = if is_extended { 1.min(*length) } else { *length };
                Ok(
                    ScanPage::find_hints(&pages, length).map(|scan_hints| Extension {
                        scan_hints,
                        ..extension
                    }),
                )
            }
            Query::Log { from, .. } => {
                let (mut large_fragments, mut is_truncated) = (Vec::new(), false);
                for answer in self.iter_answers() {
                    match answer {
                        &Answer::LargeFragment(position, byte_count) => {
                            large_fragments.push((position, byte_count))
                        }
                        Answer::Fragments(page) => is_truncated |= page.find_end().is_some(),
                        _ => panic!("a shard answered a log read with {answer:?}"),
                    }
                }
                let page_bytes = log_page::PAGE_LIMIT.byte_count;
                let first_pass_bytes =
                    self.log_end.saturating_sub(*from) as usize * FIRST_PASS_ELEMENT_BYTES;
                let is_short = !large_fragments.is_empty()
                    || (is_truncated && !is_extended && first_pass_bytes < page_bytes);
                if large_fragments
                    .iter()
                    .map(|fragment| fragment.1)
                    .sum::<usize>()
                    > page_bytes
                {
                    extension.last_position = find_last_fitting(large_fragments, page_bytes);
                }
                extension.byte_count = extension.byte_count.min(page_bytes);
                Ok(is_short.then_some(extension))
            }
        }
    }

    pub(crate) fn merge_keys(
        self,
        map: &ShardMap,
        keys: &[Key],
        context: &Context,
    ) -> Result<ReadResponse, Refusal> {
        let shards = Vec::from_iter(self.answers.iter_ordered::<Shard>().map(|pair| pair.0));
        let mut pages: MemberMap<_> = self
            .answers
            .into_iter_ordered::<Shard>()
            .map(|(shard, answer)| match answer {
                Answer::Items(page) => (shard, page.elements.into_iter().peekable()),
                _ => panic!("{shard:?} answered a read with {answer:?}"),
            })
            .collect();
        let take_item = |key: &Key| {
            // The map may have changed since the query was split.
            let mut shards = [find_group(map, key, context)]
                .into_iter()
                .chain(shards.iter().copied());
            shards.find_map(|shard| pages.get_mut(shard)?.next_if(|item| item.key == *key))
        };
        let items: Vec<Item> = keys.iter().map_while(take_item).collect();
        if count_fitting_elements(items.iter().map(count_item_bytes), MAX_RESPONSE_BYTES)
            < keys.len()
        {
            return Err(refuse_as_too_large());
        }
        Ok(ReadResponse { items })
    }

    pub(crate) fn merge_range(self, limit: u32) -> ScanResponse {
        let pages = self
            .answers
            .into_iter_ordered::<Shard>()
            .map(|(shard, answer)| match answer {
                Answer::Range(page) => page,
                _ => panic!("{shard:?} answered a scan with {answer:?}"),
            });
        ScanPage::merge_pages(pages.collect(), clamp_length(limit))
    }

    pub(crate) fn begin_log_merge(self, from: u64) -> Result<(LogMerge, Watermark), Refusal> {
        let Self {
            first_position,
            next_position,
            log_end,
            watermark,
            answers,
        } = self;
        if from < first_position {
            let message = format!(
                "from is {from}, but the log is retained only from position {first_position}"
            );
            return Err(Refusal::new(RefusalKind::Expired, message));
        }
        let pages = answers
            .into_iter_ordered::<Shard>()
            .map(|(shard, answer)| match answer {
                Answer::Fragments(page) => page,
                _ => panic!("{shard:?} answered a log read with {answer:?}"),
            });
        let log_bounds = (first_position, next_position);
        let merge = LogMerge::new(pages.collect(), from..log_end, log_bounds);
        Ok((merge, watermark))
    }
}
