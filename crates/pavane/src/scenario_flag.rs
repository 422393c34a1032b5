//! Parameters that a topology cannot set.

use pavane_core::{Parameter, ParameterValue};

/// The type of a boolean `parameter` that only a scenario can override. A topology that names it is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScenarioFlag(pub bool);

impl Parameter for ScenarioFlag {
    const IS_SCENARIO_ONLY: bool = true;

    fn convert_value(value: ParameterValue) -> Option<Self> {
        bool::convert_value(value).map(Self)
    }

    fn get_bits(&self) -> u128 {
        self.0.get_bits()
    }
}
