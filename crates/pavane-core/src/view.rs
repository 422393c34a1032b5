//! Values that stay encoded, so that a role can route or store them without decoding or allocating.

use crate::codec::create_error;
use crate::{ByteString, Context, Data, Refusal, RefusalKind, decode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io, marker::PhantomData};

/// A type that can be read in place. It must not contain a [`Member`](crate::Member).
pub trait Viewable: Data {
    /// Borrows the fields from their encoding.
    type View<'a>;

    /// Splits one value off `input`. It must accept exactly the bytes that decode, and take at least one.
    fn split_view<'a>(input: &mut &'a [u8]) -> Option<Self::View<'a>>;

    /// Returns the view of a value that fills `encoding`.
    #[inline]
    fn create_view(mut encoding: &[u8]) -> Option<Self::View<'_>> {
        Self::split_view(&mut encoding).filter(|_| encoding.is_empty())
    }
}

macro_rules! implement_integers {
    ($($type:ty),*) => {$(
        impl Viewable for $type {
            type View<'a> = Self;

            #[inline]
            fn split_view(input: &mut &[u8]) -> Option<Self> {
                let bytes;
                (bytes, *input) = input.split_first_chunk()?;
                Some(Self::from_le_bytes(*bytes))
            }
        }
    )*};
}

implement_integers!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);

impl Viewable for ByteString {
    type View<'a> = &'a [u8];

    #[inline]
    fn split_view<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
        let length = u32::split_view(input)?;
        input.split_off(..length as usize)
    }
}

impl<T: Viewable> Viewable for Option<T> {
    type View<'a> = Option<T::View<'a>>;

    #[inline]
    fn split_view<'a>(input: &mut &'a [u8]) -> Option<Self::View<'a>> {
        match u8::split_view(input)? {
            0 => Some(None),
            1 => T::split_view(input).map(Some),
            _ => None,
        }
    }
}

impl<T: Viewable> Viewable for Vec<T> {
    type View<'a> = SequenceView<'a, T>;

    #[inline]
    fn split_view<'a>(input: &mut &'a [u8]) -> Option<Self::View<'a>> {
        let (count, bytes) = (u32::split_view(input)? as usize, *input);
        (0..count).try_for_each(|_| T::split_view(input).map(drop))?;
        Some(SequenceView::new(
            count,
            &bytes[..bytes.len() - input.len()],
        ))
    }
}

/// Iterates over the views of the items of an encoded `Vec<T>`, or of an [`EncodedList`].
pub struct SequenceView<'a, T> {
    count: usize,
    bytes: &'a [u8],
    item_type: PhantomData<fn() -> T>,
}

impl<'a, T> SequenceView<'a, T> {
    #[inline]
    fn new(count: usize, bytes: &'a [u8]) -> Self {
        Self {
            count,
            bytes,
            item_type: PhantomData,
        }
    }

    /// Returns the encodings of the remaining items, without their count.
    #[inline]
    pub fn get_encoding(&self) -> &'a [u8] {
        self.bytes
    }
}

impl<T> Clone for SequenceView<'_, T> {
    #[inline]
    fn clone(&self) -> Self {
        Self::new(self.count, self.bytes)
    }
}

impl<'a, T: Viewable> Iterator for SequenceView<'a, T> {
    type Item = T::View<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.count = self.count.checked_sub(1)?;
        Some(T::split_view(&mut self.bytes).expect("each item was verified"))
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.count, Some(self.count))
    }
}

impl<T: Viewable> ExactSizeIterator for SequenceView<'_, T> {}

/// The encodings of values in one buffer of under 4 GiB. Sending or receiving it is one copy.
pub struct EncodedList<T> {
    bytes: Vec<u8>,
    /// The offset in `bytes` after each item.
    ends: Vec<u32>,
    item_type: PhantomData<fn() -> T>,
}

impl<T: Viewable> EncodedList<T> {
    /// Returns the number of items.
    #[inline]
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there are no items.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Allocates for `count` further items with `byte_count` bytes in all.
    pub fn reserve(&mut self, count: usize, byte_count: usize) {
        self.ends.reserve(count);
        self.bytes.reserve(byte_count);
    }

    /// Encodes and appends `item`.
    pub fn push(&mut self, item: &T) {
        encode_into(item, &mut self.bytes);
        self.end_item();
    }

    /// Appends an item whose `encoding` the caller has verified, as with [`Viewable::create_view`].
    #[inline]
    pub fn push_encoding(&mut self, encoding: &[u8]) {
        debug_assert!(
            T::create_view(encoding).is_some(),
            "`encoding` is malformed"
        );
        self.bytes.extend_from_slice(encoding);
        self.end_item();
    }

    #[inline]
    fn end_item(&mut self) {
        (self.ends).push(
            self.bytes
                .len()
                .try_into()
                .expect("an `EncodedList` has under 4 GiB"),
        );
    }

    /// Returns the size of all encodings.
    #[inline]
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the encoding of the item at `index`.
    #[inline]
    pub fn get_encoding(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |index| self.ends[index]);
        &self.bytes[start as usize..self.ends[index] as usize]
    }

    /// Returns the view of the item at `index`.
    #[inline]
    pub fn get_view(&self, index: usize) -> T::View<'_> {
        T::create_view(self.get_encoding(index)).expect("each item was verified")
    }

    /// Iterates over the views of the items.
    #[inline]
    pub fn iter_views(&self) -> SequenceView<'_, T> {
        SequenceView::new(self.len(), &self.bytes)
    }

    /// Decodes the item at `index`.
    pub fn decode_item(&self, index: usize) -> T {
        decode(self.get_encoding(index)).expect("an item that has a view decodes")
    }

    /// Decodes all items.
    pub fn decode_items(&self) -> Vec<T> {
        Vec::from_iter((0..self.len()).map(|index| self.decode_item(index)))
    }
}

impl<T> Default for EncodedList<T> {
    fn default() -> Self {
        Self {
            bytes: Vec::new(),
            ends: Vec::new(),
            item_type: PhantomData,
        }
    }
}

impl<T> Clone for EncodedList<T> {
    fn clone(&self) -> Self {
        Self {
            bytes: self.bytes.clone(),
            ends: self.ends.clone(),
            item_type: PhantomData,
        }
    }
}

impl<T> PartialEq for EncodedList<T> {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl<T> Eq for EncodedList<T> {}

impl<'a, T: Viewable> FromIterator<&'a T> for EncodedList<T> {
    fn from_iter<I: IntoIterator<Item = &'a T>>(items: I) -> Self {
        let mut list = Self::default();
        items.into_iter().for_each(|item| list.push(item));
        list
    }
}

impl<T: Viewable> fmt::Debug for EncodedList<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.decode_items().fmt(formatter)
    }
}

impl<T> BorshSerialize for EncodedList<T> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes.serialize(writer)
    }
}

impl<T: Viewable> BorshDeserialize for EncodedList<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        /// Sizes the first allocation of `ends`.
        const EXPECTED_ITEM_BYTES: usize = 16;
        const MAX_EXPECTED_COUNT: usize = 256;

        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        let mut ends =
            Vec::with_capacity(MAX_EXPECTED_COUNT.min(bytes.len() / EXPECTED_ITEM_BYTES));
        let mut input = &bytes[..];
        while !input.is_empty() {
            T::split_view(&mut input).ok_or_else(|| {
                create_error(format!("item {} of a list is malformed", ends.len()))
            })?;
            ends.push((bytes.len() - input.len()) as u32);
        }
        Ok(Self {
            bytes,
            ends,
            item_type: PhantomData,
        })
    }
}

impl<'a> Context<'a> {
    /// Returns the encoded parameters of an `on request` procedure, as the client has sent them.
    ///
    /// # Panics
    /// Outside the first step of such a procedure that is not durable, or in one that it calls.
    #[inline]
    pub fn get_parameters(&self) -> &'a [u8] {
        (self.parameters).expect(
            "`get_parameters` is called in the first step of a volatile `on request` procedure",
        )
    }

    /// Returns the view of [`Self::get_parameters`]. `T` has the fields of the request, or is its only one.
    ///
    /// # Errors
    /// [`RefusalKind::Invalid`] if they are malformed.
    #[inline]
    pub fn view_parameters<T: Viewable>(&self) -> Result<T::View<'a>, Refusal> {
        T::create_view(self.get_parameters()).ok_or_else(|| self.refuse_parameters::<T>())
    }

    #[cold]
    fn refuse_parameters<T: Data>(&self) -> Refusal {
        let error =
            decode::<T>(self.get_parameters()).expect_err("a value that decodes has a view");
        refuse_as_malformed(self.part.procedure.name, &error)
    }
}

#[cold]
pub(crate) fn refuse_as_malformed(procedure_name: &str, error: &io::Error) -> Refusal {
    Refusal::new(
        RefusalKind::Invalid,
        format!("malformed parameters of `{procedure_name}`: {error}"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;
    use proptest::prelude::*;

    type Item = Vec<Option<ByteString>>;

    fn convert_view(view: SequenceView<Option<ByteString>>) -> Item {
        Vec::from_iter(view.map(|value| value.map(ByteString::from)))
    }

    fn generate_items() -> impl Strategy<Value = Vec<Item>> {
        let string = prop::collection::vec(0..3_u8, 0..5).prop_map(ByteString::from);
        prop::collection::vec(prop::collection::vec(prop::option::of(string), 0..4), 0..4)
    }

    proptest! {
        #[test]
        fn list_keeps_its_items(items in generate_items()) {
            let list: EncodedList<Item> = decode(&encode(&EncodedList::from_iter(&items))).unwrap();
            prop_assert_eq!(&Vec::from_iter(list.iter_views().map(convert_view)), &items);
            prop_assert_eq!(&Vec::from_iter((0..list.len()).map(|index| convert_view(list.get_view(index)))), &items);
            prop_assert_eq!(list.decode_items(), items);
        }

        #[test]
        fn damaged_encoding_has_a_view_exactly_if_it_decodes(
            items in generate_items(),
            index in any::<prop::sample::Index>(),
            byte in prop::option::of(0..4_u8),
        ) {
            let mut bytes = encode(&items.concat());
            let index = index.index(bytes.len());
            bytes.splice(index..=index, byte);
            let item = decode::<Item>(&bytes).ok();
            prop_assert_eq!(&Item::create_view(&bytes).map(convert_view), &item);
            if let Ok(list) = decode::<EncodedList<Item>>(&encode(&bytes)) {
                prop_assert_eq!(encode(&EncodedList::from_iter(&list.decode_items())), encode(&bytes));
            } else {
                prop_assert!(item.is_none());
            }
        }
    }
}
