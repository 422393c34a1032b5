//! Pages of a scan: each shard's share, and how the shares are merged.

use crate::ScanResponse;
use two_phase_commit::{Item, Key, Page, PageLimit};

/// A scan's page ends at this limit, which keeps its steps near one millisecond.
pub(crate) const PAGE_LIMIT: PageLimit = PageLimit {
    length: 2048,
    byte_count: 1 << 20,
};

/// One shard's first items in a range.
#[pavane::data]
pub struct ScanPage {
    items: Vec<Item>,
    is_truncated: bool,
    /// The key and size of the next item, if it was read but did not fit.
    omitted_item: Option<(Key, usize)>,
}

/// What the shards' pages have shown about a range whose merged page was short.
#[pavane::data]
#[derive(Default)]
pub struct ScanHints {
    /// A key of the shard that holds most of the range, because its keys have one tag.
    pub(crate) dense_key: Option<Key>,
    /// The items up to this key fit in a page, although each exceeds its shard's share.
    pub(crate) last_large_key: Option<Key>,
}

pub(crate) fn count_item_bytes(item: &Item) -> usize {
    item.key.len() + item.value.as_ref().map_or(0, |value| value.len())
}

/// Returns how many of the first `length` items a shard must supply. Hashed keys are Poisson
/// distributed, and this is over three standard deviations above the mean.
pub(crate) fn compute_share(length: usize, shard_count: usize) -> usize {
    length.min(length / shard_count + (9 * length / shard_count).isqrt() + 3)
}

/// Returns how many of the elements with these sizes fit in `limit` bytes. The first always does.
pub(crate) fn count_fitting_elements(
    byte_counts: impl Iterator<Item = usize>,
    limit: usize,
) -> usize {
    let mut total = 0;
    let is_fitting = |&(index, byte_count): &(usize, usize)| {
        total += byte_count;
        index == 0 || total <= limit
    };
    byte_counts.enumerate().take_while(is_fitting).count()
}

/// Returns the greatest key up to which `elements`, which are keys and sizes, fit in `limit` bytes.
pub(crate) fn find_last_fitting<K: Ord>(mut elements: Vec<(K, usize)>, limit: usize) -> Option<K> {
    elements.sort_unstable();
    elements.truncate(count_fitting_elements(
        elements.iter().map(|element| element.1),
        limit,
    ));
    elements.pop().map(|element| element.0)
}

impl ScanPage {
    /// Keeps the items that fit in `byte_limit` or are at most `last_large_key`.
    pub(crate) fn new(page: Page<Item>, byte_limit: usize, last_large_key: Option<&Key>) -> Self {
        let (mut items, mut byte_count) = (page.elements, 0);
        let length = items.iter().position(|item| {
            byte_count += count_item_bytes(item);
            byte_count > byte_limit && Some(&item.key) > last_large_key
        });
        let omitted_item =
            length.map(|index| (items[index].key.clone(), count_item_bytes(&items[index])));
        items.truncate(length.unwrap_or(usize::MAX));
        Self {
            items,
            is_truncated: page.is_truncated || length.is_some(),
            omitted_item,
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.items.iter().map(count_item_bytes).sum()
    }

    /// Returns the key above which items of this shard may be missing. No other shard has that key.
    fn find_last_key(&self) -> Option<&Key> {
        let last_key = self
            .items
            .last()
            .filter(|_| self.is_truncated)
            .map(|item| &item.key);
        self.omitted_item.as_ref().map(|item| &item.0).or(last_key)
    }

    fn count_items_up_to(&self, last_key: Option<&Key>) -> usize {
        self.items
            .partition_point(|item| last_key.is_none_or(|last| item.key <= *last))
    }

    /// If a shard's share ended the merged page before `length` items, returns hints for another pass.
    pub(crate) fn find_hints(pages: &[&Self], length: usize) -> Option<ScanHints> {
        let last_key = pages.iter().filter_map(|page| page.find_last_key()).min()?;
        let count_items = |page: &Self| page.count_items_up_to(Some(last_key));
        let item_count: usize = pages.iter().map(|page| count_items(page)).sum();
        if item_count >= length {
            return None;
        }
        let dense_page = pages.iter().find(|page| 2 * count_items(page) > item_count);
        let omitted_items = pages.iter().filter_map(|page| page.omitted_item.clone());
        Some(ScanHints {
            dense_key: dense_page.map(|page| page.items[0].key.clone()),
            last_large_key: find_last_fitting(omitted_items.collect(), PAGE_LIMIT.byte_count),
        })
    }

    pub(crate) fn merge_pages(pages: Vec<Self>, length: usize) -> ScanResponse {
        let last_key = pages.iter().filter_map(Self::find_last_key).min().cloned();
        let mut items = Vec::new();
        for mut page in pages {
            page.items
                .truncate(page.count_items_up_to(last_key.as_ref()));
            items.append(&mut page.items);
        }
        items.sort_by(|left, right| left.key.cmp(&right.key));
        let fitting_count =
            count_fitting_elements(items.iter().map(count_item_bytes), PAGE_LIMIT.byte_count);
        let length = length.min(fitting_count).min(PAGE_LIMIT.length);
        let has_more = last_key.is_some() || length < items.len();
        items.truncate(length);
        ScanResponse { items, has_more }
    }
}
