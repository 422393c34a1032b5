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
    /// Whether only a scenario may override a field of this type.
    const IS_SCENARIO_ONLY: bool = false;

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
    i8,
    i16,
    i32,
    i64,
    i128,
    isize
);
implement_parameter!(Integer, |value| *value, u128);
implement_parameter!(Boolean, |value| u128::from(*value), bool);
implement_parameter!(Duration, Duration::as_nanos, Duration);

/// The declaration of one parameter.
#[derive(Clone, Copy, Debug)]
pub struct ParameterInfo {
    /// The name of the field.
    pub name: &'static str,
    /// Whether a value fits the type of the field.
    pub accepts_value: fn(ParameterValue) -> bool,
    /// [`Parameter::IS_SCENARIO_ONLY`].
    pub is_scenario_only: bool,
}

impl ParameterInfo {
    /// Declares the parameter `name` of type `T`.
    pub const fn of<T: Parameter>(name: &'static str) -> Self {
        Self {
            name,
            accepts_value: |value| T::convert_value(value).is_some(),
            is_scenario_only: T::IS_SCENARIO_ONLY,
        }
    }

    /// Describes the values that fit the type of the field.
    pub(crate) fn describe_values(&self) -> String {
        let mut maxima = (0..u64::BITS).map(|shift| u64::MAX >> shift);
        if let Some(maximum) =
            maxima.find(|&value| (self.accepts_value)(ParameterValue::Integer(value)))
        {
            format!("an integer without a unit, up to {maximum}")
        } else if (self.accepts_value)(ParameterValue::Duration(Duration::from_secs(1))) {
            "a duration with a unit, such as \"600s\"".to_owned()
        } else if (self.accepts_value)(ParameterValue::Boolean(true)) {
            "true or false".to_owned()
        } else {
            "a value that its type accepts".to_owned()
        }
    }
}

impl crate::System {
    /// Like [`Self::validate_parameters`], for the overrides of a cluster.
    ///
    /// # Errors
    /// Also if one names a parameter that only a scenario may override.
    pub fn validate_cluster_parameters(&self, parameters: &Parameters) -> Result<(), String> {
        self.validate_parameters(parameters)?;
        let hosted = self.kinds.iter().flat_map(|kind| kind.roles);
        for role in hosted.flat_map(|role| role.info.list_roles()) {
            for info in role.parameters.iter().filter(|info| info.is_scenario_only) {
                let names = [info.name.to_owned(), format!("{}.{}", role.name, info.name)];
                if let Some(name) = names.iter().find(|&name| parameters.0.contains_key(name)) {
                    return Err(format!(
                        "parameter `{name}` is only for scenarios, and would void the guarantees of a cluster; remove it"
                    ));
                }
            }
        }
        Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parameter_describes_the_values_of_its_type() {
        for (info, expected) in [
            (ParameterInfo::of::<u8>("count"), "up to 255"),
            (ParameterInfo::of::<Duration>("timeout"), "a duration"),
            (ParameterInfo::of::<bool>("flag"), "true or false"),
        ] {
            assert!(info.describe_values().contains(expected), "{}", info.name);
        }
    }
}
