//! The limits on requests. A request beyond one is refused as invalid, and has no effect.

/// The length of a key. It also bounds a lease's key and its holder's name.
pub const MAX_KEY_BYTES: usize = 1024;
/// The length of a client id.
pub const MAX_CLIENT_ID_BYTES: usize = 128;
/// The length of a value.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The total length of the keys and values of a commit.
pub const MAX_COMMIT_BYTES: usize = 4 << 20;
/// The number of keys in a read, and of conditions and of writes in a commit.
pub const MAX_KEY_COUNT: usize = 10_000;
/// The `limit` of a scan or log read. A higher one means this one, and a page may be shorter.
pub const MAX_PAGE_LENGTH: usize = 65_536;
/// The total length of the keys and values in the response to a read. Pages end far below it.
pub const MAX_RESPONSE_BYTES: usize = 16 << 20;
/// The number of watermarks in a `verify_history`.
pub const MAX_WATERMARK_COUNT: usize = 16;
/// The time to live of a lease: one year.
pub const MAX_TTL_MS: u64 = 365 * 24 * 3600 * 1000;
