# A page of the log evicted its own spans

**Found by** a model that wrote none of the code, testing overload and outages.

**How it showed.** After the sequencer had been down for 11 s under load, the page with that outage's last commits was refused for as long as a reader retried.

**Cause.** The first cut after an outage makes one span that exceeds the cache. Loading any later span of the page evicted it, and loading it again evicted another.

**Fix.** The cache keeps the spans of each page that is still loading. Splitting the span was rejected: its entries are in the stored format, and existing archives have such spans.

**Tests.** `a_page_keeps_its_spans_although_one_exceeds_the_cache` in the archive's tests. `a_full_cache_drops_only_its_oldest_spans` had required a page to lose its first span, and now evicts it with a later page.

**Cost.** The cache can exceed 24 MiB by the pages that are loading, which have at most 64 queued spans.
