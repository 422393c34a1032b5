//! The positions in the global log, which a sequencer assigns and its sources store.

/// Identifies one attempt of a transaction, together with its subscriber.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct TransactionId {
    /// The boot nonce of the subscriber.
    pub boot_nonce: u64,
    /// Counts the subscriber's attempts.
    pub number: u64,
    /// Distinguishes the requests of subscribers with equal boot nonces.
    pub request_hash: u64,
}

/// Consecutive entries of one source that have consecutive positions.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Run {
    /// The local index of the first entry.
    pub first_index: u64,
    /// Its global position.
    pub first_position: u64,
    /// The number of entries.
    pub length: u64,
}

impl Run {
    /// Returns the index after the last entry.
    pub fn get_end_index(&self) -> u64 {
        self.first_index.saturating_add(self.length)
    }

    /// Returns the position after the last entry.
    pub fn get_end_position(&self) -> u64 {
        self.first_position.saturating_add(self.length)
    }

    /// Returns the position of the entry at `index`, if the run contains it.
    pub fn find_position(&self, index: u64) -> Option<u64> {
        let offset = index.checked_sub(self.first_index)?;
        (offset < self.length).then(|| self.first_position + offset)
    }
}

/// Tells a source that a transaction has committed.
#[pavane::data]
#[derive(Copy)]
pub struct Decision {
    /// The attempt that committed.
    pub id: TransactionId,
    /// The position of the transaction.
    pub position: u64,
    /// Exceeds the version of every earlier entry of the global log, provided that a source gives
    /// each of its own entries one more than its highest version or its version floor.
    pub version: u64,
}

/// What has become of a part of the history, from the best to the worst.
#[pavane::data(json)]
#[derive(Copy, PartialOrd, Ord)]
#[serde(rename_all = "snake_case")]
pub enum HistoryStatus {
    /// The current history contains it.
    Intact,
    /// An operator has discarded it, by a restore or by accepting a loss.
    Discarded,
    /// It is missing, and no operator has accepted that.
    Lost,
}

/// The result of a verification of watermarks.
#[pavane::data(json)]
#[derive(Copy)]
pub struct HistoryResponse {
    /// The worst status of the watermarks.
    pub status: HistoryStatus,
    /// The end of the current history.
    pub watermark: pavane::Watermark,
}

/// Hashes `sources` and this crate's own, without their unit tests, comment lines and whitespace. Code that gives stored
/// bytes their meaning compares the result with a declared one, since a sample shows only some edits.
pub fn hash_sources(sources: &[&str]) -> u64 {
    let remove_layout = |source: &str| {
        let code = source.split("\nmod tests {").next().unwrap_or_default();
        let lines = code
            .lines()
            .filter(|line| !line.trim_start().starts_with("//"));
        String::from_iter(lines.flat_map(str::split_whitespace))
    };
    let sources = sources.iter().copied().chain([include_str!("lib.rs")]);
    pavane::Recovery::derive_id(&Vec::from_iter(sources.map(remove_layout)))
}
