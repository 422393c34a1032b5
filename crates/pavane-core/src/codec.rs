//! The canonical encoding (Borsh), and type-erased access to it.

use crate::exposure::{self, hide_exposure};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{any::Any, fmt::Debug, io};

/// The bounds on every field, variable and message.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is sent, stored or emitted: put `#[pavane::data]` before the definition of each of your types in it"
)]
pub trait Data: Debug + BorshSerialize + BorshDeserialize + 'static {}

#[diagnostic::do_not_recommend]
impl<T: Debug + BorshSerialize + BorshDeserialize + 'static> Data for T {}

/// The bounds on an event. As one trait, they give one error. Only a type with a complete encoding has a schema.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is emitted: put `#[pavane::data]` before the definition of each of your types in it",
    note = "use `pavane::InclusiveBounds` for `RangeInclusive`, `pavane::SocketAddress` for `SocketAddr` and `pavane::UnscopedAddressV6` for `SocketAddrV6`, whose encodings omit state"
)]
pub trait EventData: Data {}

#[diagnostic::do_not_recommend]
impl<T: Data + crate::Schema> EventData for T {}

/// The object-safe form of [`Data`].
pub trait Value: Debug {
    /// Appends the canonical encoding to `output`.
    fn encode_value(&self, output: &mut Vec<u8>);
    /// Like [`Self::encode_value`], with an error instead of a panic if Borsh refuses the value.
    fn try_encode_value(&self, output: &mut Vec<u8>) -> io::Result<()>;
    /// Replaces the value with the one at the start of `input`, and advances `input`.
    fn decode_value(&mut self, input: &mut &[u8]) -> io::Result<()>;
    /// Returns the value, unless its type borrows.
    #[doc(hidden)]
    fn get_any(&mut self) -> Option<&mut dyn Any> {
        None
    }
    /// Exchanges the value with `other`, if both have one type that does not borrow. Returns whether it has.
    #[doc(hidden)]
    fn swap_value(&mut self, _other: &mut dyn Value) -> bool {
        false
    }
}

impl<T: Data> Value for T {
    fn encode_value(&self, output: &mut Vec<u8>) {
        encode_into(self, output);
    }

    fn try_encode_value(&self, output: &mut Vec<u8>) -> io::Result<()> {
        hide_exposure(|| self.serialize(output))
    }

    fn decode_value(&mut self, input: &mut &[u8]) -> io::Result<()> {
        *self = T::deserialize(input)?;
        Ok(())
    }

    fn get_any(&mut self) -> Option<&mut dyn Any> {
        Some(self)
    }

    fn swap_value(&mut self, other: &mut dyn Value) -> bool {
        let other = other.get_any().and_then(|other| other.downcast_mut());
        other.map(|other| std::mem::swap(self, other)).is_some()
    }
}

/// The payload of a checked node's panic at a volatile value without an encoding, with a description.
/// A production node runs with that value, so the panic is a limit of the checker.
#[derive(Debug)]
pub struct MissingEncoding(pub String);

/// Panics with a [`MissingEncoding`] for `subject`, which Borsh refuses because of `cause`.
#[cold]
pub(crate) fn raise_missing_encoding(subject: &str, cause: &str) -> ! {
    std::panic::panic_any(MissingEncoding(format!(
        "the checker stores each state as its encoding, but {subject} has none: {cause}"
    )))
}

/// Like [`exposure::encode_into`], for bytes that no protocol code reads.
pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, output: &mut impl io::Write) {
    hide_exposure(|| exposure::encode_into(value, output));
}

/// Like [`exposure::encode`], for bytes that no protocol code reads.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    hide_exposure(|| exposure::encode(value))
}

/// Decodes a value that fills `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    T::try_from_slice(bytes)
}

pub(crate) fn create_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// Returns whether two `Debug` texts are equal, apart from the order of the items within braces, in
/// which equal hash tables differ.
pub(crate) fn is_same_text(left: &str, right: &str) -> bool {
    left == right || sort_items(&mut left.chars()) == sort_items(&mut right.chars())
}

/// Returns `text` up to its first unmatched closing bracket, with the items within braces sorted.
fn sort_items(text: &mut std::str::Chars) -> String {
    let (mut items, mut item) = (Vec::new(), String::new());
    while let Some(character) = text.next() {
        match character {
            ',' => items.push(std::mem::take(&mut item)),
            ' ' => {}
            '"' | '\'' => {
                item.push(character);
                while let Some(quoted) = text.next().filter(|&quoted| quoted != character) {
                    item.push(quoted);
                    item.extend((quoted == '\\').then(|| text.next()).flatten());
                }
            }
            '(' | '[' | '{' => item += &format!("{character}{})", sort_items(text)),
            ')' | ']' => break,
            '}' => {
                items.push(std::mem::take(&mut item));
                items.sort_unstable();
                break;
            }
            _ => item.push(character),
        }
    }
    items.push(item);
    items.join(",")
}

/// In place of a length that does not fit below it. The length follows as a `u64`.
const LONG_LENGTH_MARKER: u32 = u32::MAX;

/// Splits a slice that [`write_slice`] wrote off the start of `input`, without copying.
#[inline]
pub fn read_slice<'a>(input: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    let length = match u32::deserialize(input)? {
        LONG_LENGTH_MARKER => usize::deserialize(input)?,
        length => length as usize,
    };
    let slice = input.split_off(..length);
    slice.ok_or_else(|| create_error(format!("length {length} exceeds the remaining input")))
}

/// Appends what `write` produces, preceded by its length, which is a `u32` below 4 GiB.
#[inline]
pub fn write_slice<R>(output: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> R) -> R {
    output.extend_from_slice(&[0; 4]);
    let start = output.len();
    let result = write(output);
    let length = output.len() - start;
    let short_length = u32::try_from(length).unwrap_or(LONG_LENGTH_MARKER);
    output[start - 4..start].copy_from_slice(&short_length.to_le_bytes());
    if short_length == LONG_LENGTH_MARKER {
        output.splice(start..start, encode(&length));
    }
    result
}

/// Operations on the encoding of one type.
#[derive(Clone, Copy, Debug)]
pub struct Codec {
    /// Returns the `Debug` text of an encoded value.
    pub describe: fn(&[u8]) -> io::Result<String>,
    /// Decodes and encodes again, which makes renamed bytes canonical.
    pub canonicalize: fn(&[u8]) -> io::Result<Vec<u8>>,
}

impl Codec {
    /// Returns the codec of `T`.
    pub const fn of<T: Data>() -> Self {
        Self {
            describe: |bytes| Ok(format!("{:?}", decode::<T>(bytes)?)),
            canonicalize: |bytes| Ok(encode(&decode::<T>(bytes)?)),
        }
    }
}
