//! The checker encodes volatile fields too, so it names one whose value Borsh refuses.

use pavane::checker::prelude::*;
use pavane::prelude::*;

use crate::support::check_with;

choreography! {
    protocol Encodings;

    role Queue { commands: Vec<()> }
    role Meter { mean: f64 }

    node queue { Queue }
    node meter { Meter }

    on start measure at meter: Meter {
        yield meter;
        meter.{ self.mean = f64::NAN; }
    }
}

#[test]
fn a_field_without_an_encoding_is_named_with_the_cause() {
    for (kind, field, cause) in [
        (nodes::queue(), "`Queue.commands`", "zero-sized"),
        (nodes::meter(), "`Meter.mean`", "NaN"),
    ] {
        let scenario = Scenario::new("encodings").add_nodes(kind, 1);
        let text = check_with(describe_system(), scenario, |_| {})
            .0
            .to_string();
        assert!(text.contains(field) && text.contains(cause), "{text}");
    }
}
