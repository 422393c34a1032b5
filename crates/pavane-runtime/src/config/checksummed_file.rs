//! Small files that hold an XXH3 checksum of 8 bytes, and then a JSON object with a `version`.

use std::path::Path;
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{ConfigError, write_file_atomically};

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    contents: T,
}

pub(crate) fn encode_checksummed(version: u32, contents: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_vec(&Versioned { version, contents })
        .expect("the contents are a struct whose maps have string or integer keys");
    [&xxh3_64(&json).to_le_bytes()[..], &json].concat()
}

/// Returns `None` if `bytes` are damaged, and an error if they are intact and above `max_version`.
pub(crate) fn decode_checksummed<T: DeserializeOwned>(
    bytes: &[u8],
    max_version: u32,
) -> Result<Option<T>, String> {
    let json = match bytes.split_first_chunk() {
        Some((checksum, json)) if xxh3_64(json).to_le_bytes() == *checksum => json,
        _ => return Ok(None),
    };
    match serde_json::from_slice::<Versioned<()>>(json) {
        Ok(Versioned { version, .. }) if version > max_version => Err(format!(
            "version {version} is not supported; expected at most {max_version}"
        )),
        _ => Ok(serde_json::from_slice(json).ok()),
    }
}

/// Returns `None` if the file is missing or damaged.
pub(crate) fn load_checksummed<T: DeserializeOwned>(
    path: &Path,
    max_version: u32,
) -> Result<Option<T>, ConfigError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(ConfigError::from_io(path, error)),
        Ok(bytes) => decode_checksummed(&bytes, max_version)
            .map_err(|message| ConfigError::from_message(path, message)),
    }
}

/// Replaces the file atomically and durably.
pub(crate) fn save_checksummed(
    path: &Path,
    version: u32,
    contents: &impl Serialize,
) -> Result<(), ConfigError> {
    write_file_atomically(path, &encode_checksummed(version, contents), 0o600)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn only_an_intact_file_has_a_later_version() {
        let bytes = encode_checksummed(1, &json!({ "field": 7 }));
        let contents: Value = decode_checksummed(&bytes, 1).unwrap().unwrap();
        assert_eq!(contents["field"], 7);
        for bit_index in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(decode_checksummed::<Value>(&damaged, 1), Ok(None));
        }
        let error = decode_checksummed::<Value>(&bytes, 0).unwrap_err();
        assert_eq!(error, "version 1 is not supported; expected at most 0");
    }
}
