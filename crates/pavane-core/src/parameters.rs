//! Constants that a topology or a scenario can override.

use std::{collections::BTreeMap, time::Duration};

/// The value of one parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParameterValue {
    /// A non-negative integer.
    Integer(u64),
    /// A boolean.
    Boolean(bool),
    /// A duration.
    Duration(Duration),
}

/// A type that a `parameter` field can have.
pub trait Parameter: Sized {
    /// Returns `value` as this type, or `None` if it has another type or is out of range.
    fn convert_value(value: ParameterValue) -> Option<Self>;

    /// Returns a number that differs between the values of this type.
    fn get_bits(&self) -> u128;
}

macro_rules! implement_parameter {
    ($variant:ident, $get_bits:expr, $($target:ty),*) => {$(
        impl Parameter for $target {
            fn convert_value(value: ParameterValue) -> Option<Self> {
                let ParameterValue::$variant(value) = value else { return None };
                value.try_into().ok()
            }

            fn get_bits(&self) -> u128 {
                let get_bits: fn(&Self) -> u128 = $get_bits;
                get_bits(self)
            }
        }
    )*};
}

implement_parameter!(
    Integer,
    |value| *value as u128,
    u8,
    u16,
    u32,
    u64,
    usize,
    i32,
    i64
);
implement_parameter!(Boolean, |value| u128::from(*value), bool);
implement_parameter!(Duration, Duration::as_nanos, Duration);

/// The declaration of one parameter.
#[derive(Clone, Copy, Debug)]
pub struct ParameterInfo {
    /// The name of the field.
    pub name: &'static str,
    /// Whether a value fits the type of the field.
    pub accepts_value: fn(ParameterValue) -> bool,
}

impl ParameterInfo {
    /// Declares the parameter `name` of type `T`.
    pub const fn of<T: Parameter>(name: &'static str) -> Self {
        Self {
            name,
            accepts_value: |value| T::convert_value(value).is_some(),
        }
    }
}

/// Overrides by name. `Role.field` takes precedence over `field`, which applies to every role.
/// [`crate::System::validate_parameters`] rejects unknown names and wrong types.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parameters(pub BTreeMap<String, ParameterValue>);

impl Parameters {
    /// Returns the override of `field` in `role`, or `default`.
    pub fn get_or<T: Parameter>(&self, role: &str, field: &str, default: T) -> T {
        // The checker calls this for each parameter of each state that it decodes.
        let is_qualified_name = |name: &str| {
            name.len() == role.len() + 1 + field.len()
                && name.split_once('.') == Some((role, field))
        };
        let qualified = self
            .0
            .iter()
            .find(|entry| is_qualified_name(entry.0))
            .map(|entry| entry.1);
        match qualified.or_else(|| self.0.get(field)) {
            Some(&value) => T::convert_value(value)
                .unwrap_or_else(|| panic!("parameter {role}.{field} cannot be {value:?}")),
            None => default,
        }
    }
}
