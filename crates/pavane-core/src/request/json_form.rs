//! Refuses the values that `serde_json` writes as `null` although they are present.

use serde::ser::{self, Error as _, Serialize, Serializer};
use serde_json::{Error, Result};

/// Like [`serde_json::to_vec`], but fails for a float that is not finite, and for `Some` of a `null`.
pub(super) fn format_json(value: &impl Serialize) -> Result<Vec<u8>> {
    verify_nulls(value)?;
    serde_json::to_vec(value)
}

/// Fails for the values for which [`format_json`] does.
pub(super) fn verify_nulls(value: &impl Serialize) -> Result<()> {
    value.serialize(NullCheck::default())
}

#[derive(Default)]
struct NullCheck {
    is_inside_some: bool,
}

macro_rules! accept_values {
    ($result:ty = $value:expr; $($method:ident($($parameter:ty),*))*) => {
        $(fn $method(self $(, _: $parameter)*) -> Result<$result> {
            Ok($value)
        })*
    };
}

impl Serializer for NullCheck {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    accept_values! { () = ();
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_unit_variant(&str, u32, &str)
    }
    accept_values! { Self = Self::default();
        serialize_seq(Option<usize>) serialize_map(Option<usize>) serialize_tuple(usize)
        serialize_tuple_struct(&str, usize) serialize_tuple_variant(&str, u32, &str, usize)
        serialize_struct(&str, usize) serialize_struct_variant(&str, u32, &str, usize)
    }

    fn serialize_f32(self, value: f32) -> Result<()> {
        self.serialize_f64(value.into())
    }

    fn serialize_f64(self, value: f64) -> Result<()> {
        match value.is_finite() {
            true => Ok(()),
            false => Err(Error::custom(format!(
                "the float {value} would be written as null; use an enum"
            ))),
        }
    }

    fn serialize_unit(self) -> Result<()> {
        match self.is_inside_some {
            true => Err(Error::custom(
                "`Some` of `None` or of a unit would be written as null, like `None`; use an enum or a bool",
            )),
            false => Ok(()),
        }
    }

    fn serialize_none(self) -> Result<()> {
        self.serialize_unit()
    }

    fn serialize_unit_struct(self, _: &str) -> Result<()> {
        self.serialize_unit()
    }

    fn serialize_some<T: ?Sized + Serialize>(self, value: &T) -> Result<()> {
        value.serialize(Self {
            is_inside_some: true,
        })
    }

    fn serialize_newtype_struct<T: ?Sized + Serialize>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: ?Sized + Serialize>(
        self,
        _: &str,
        _: u32,
        _: &str,
        value: &T,
    ) -> Result<()> {
        value.serialize(Self::default())
    }
}

macro_rules! check_elements {
    ($($compound:ident { $($method:ident($($key:ty)?))* })*) => {
        $(impl ser::$compound for NullCheck {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: ?Sized + Serialize>(&mut self, $(_: $key,)? value: &T) -> Result<()> {
                value.serialize(Self::default())
            })*

            fn end(self) -> Result<()> {
                Ok(())
            }
        })*
    };
}

check_elements! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key() serialize_value() }
    SerializeStruct { serialize_field(&str) }
    SerializeStructVariant { serialize_field(&str) }
}
