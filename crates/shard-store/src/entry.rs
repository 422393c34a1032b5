//! One version of one key.

use crate::{ByteString, Item, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use pavane::read_slice;
use std::{fmt, io};

/// A key with a value and its version, borrowed from wherever it is stored.
#[derive(Clone, Copy, BorshSerialize)]
pub struct Entry<'a> {
    /// Versions start at 1. 0 stands for the absence of the key.
    pub version: u64,
    /// The key.
    pub key: &'a [u8],
    /// Empty if the key is absent.
    pub value: &'a [u8],
}

/// Refuses a stored key whose length the table cannot represent.
#[inline]
pub fn check_key(key: &[u8]) -> io::Result<&[u8]> {
    match u16::try_from(key.len()) {
        Ok(_) => Ok(key),
        Err(_) => Err(io::Error::other(format!("a key has {} bytes", key.len()))),
    }
}

impl<'a> Entry<'a> {
    /// Returns the entry of a key that has no value.
    #[inline]
    pub fn create_absent(key: &'a [u8]) -> Self {
        Self {
            version: 0,
            key,
            value: &[],
        }
    }

    /// Returns the entry that `write` will create, with an arbitrary version.
    pub fn predict_entry(write: &'a Write) -> Self {
        Self {
            version: write.value.is_some().into(),
            key: &write.key,
            value: write.value.as_deref().unwrap_or_default(),
        }
    }

    /// Reads the Borsh encoding of an entry without copying.
    pub fn read_entry(input: &mut &'a [u8]) -> io::Result<Self> {
        Ok(Self {
            version: u64::deserialize(input)?,
            key: check_key(read_slice(input)?)?,
            value: read_slice(input)?,
        })
    }

    /// Appends the Borsh encoding, with fewer writes than the derived one.
    #[inline]
    pub fn write_entry(self, output: &mut Vec<u8>) {
        let header = u128::from(self.version) | u128::from(self.key.len() as u32) << u64::BITS;
        output.extend_from_slice(&header.to_le_bytes()[..size_of::<u64>() + size_of::<u32>()]);
        output.extend_from_slice(self.key);
        output.extend_from_slice(&(self.value.len() as u32).to_le_bytes());
        output.extend_from_slice(self.value);
    }

    /// Returns the length of [`Self::write_entry`].
    #[inline]
    pub fn count_encoded_bytes(self) -> usize {
        size_of::<u64>() + 2 * size_of::<u32>() + self.count_bytes()
    }

    /// Returns the version, or `None` if the key is absent.
    #[inline]
    pub fn get_version(self) -> Option<u64> {
        (self.version > 0).then_some(self.version)
    }

    /// Returns the length of the key and the value.
    #[inline]
    pub fn count_bytes(self) -> usize {
        self.key.len() + self.value.len()
    }

    /// Copies the entry.
    pub fn to_item(self) -> Item {
        let version = self.get_version();
        Item {
            key: self.key.into(),
            value: version.map(|_| self.value.into()),
            version,
        }
    }
}

impl fmt::Debug for Entry<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (key, value) = (ByteString::from(self.key), ByteString::from(self.value));
        match self.version {
            0 => write!(formatter, "{key:?} absent"),
            version => write!(formatter, "{key:?} = {value:?} @{version}"),
        }
    }
}
