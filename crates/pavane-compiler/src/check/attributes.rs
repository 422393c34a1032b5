//! Refuses the attributes that no pass uses. Those of roles, fields and node kinds go to rustc.

use crate::ast::{Choreography, Trigger};
use crate::diagnostic::Diagnostics;
use crate::source_text::format_tokens;
use syn::spanned::Spanned;
use syn::{Attribute, Meta};

/// Reports each attribute of a procedure or parameter that would have no effect.
pub(crate) fn check_attributes(choreography: &Choreography, diagnostics: &mut Diagnostics) {
    for procedure in &choreography.procedures {
        // With `use requests`, the attributes of a request's struct are in its `requests!` block.
        let defines_request =
            matches!(procedure.trigger, Trigger::Request) && choreography.request_module.is_none();
        for attribute in &procedure.attributes {
            let is_used = match format_tokens(attribute.path()).as_str() {
                "doc" | "allow" | "warn" | "deny" | "pavane" => true,
                "await_labels" | "never_shed" => matches!(attribute.meta, Meta::Path(_)),
                crate::project::MASK_ATTRIBUTE => attribute.parse_args::<syn::LitInt>().is_ok(),
                "derive" | "serde" => defines_request,
                "encoded" => {
                    matches!(procedure.trigger, Trigger::Request)
                        && !procedure.is_durable
                        && matches!(attribute.meta, Meta::Path(_))
                }
                "key" => matches!(procedure.trigger, Trigger::Call),
                _ => false,
            };
            if !is_used {
                report_attribute(attribute, "this procedure", diagnostics);
            }
        }
        let participants = procedure.participants.iter().filter(|_| !defines_request);
        for parameter in participants.flat_map(|participant| &participant.parameters) {
            reject_attributes(&parameter.attributes, "this parameter", diagnostics);
        }
    }
}

/// Reports each attribute in a `requests!` block that does not apply to the struct of a request.
pub(crate) fn check_declared_attributes(block: &Choreography, diagnostics: &mut Diagnostics) {
    reject_attributes(&block.attributes, "a `requests!` block", diagnostics);
    for attribute in block
        .procedures
        .iter()
        .flat_map(|request| &request.attributes)
    {
        if !["doc", "derive", "serde"]
            .iter()
            .any(|name| attribute.path().is_ident(name))
        {
            report_attribute(attribute, "a request in `requests!`", diagnostics);
        }
    }
}

/// Reports each of `attributes` but doc comments.
pub(crate) fn reject_attributes(
    attributes: &[Attribute],
    target: &str,
    diagnostics: &mut Diagnostics,
) {
    for attribute in attributes {
        if !attribute.path().is_ident("doc") {
            report_attribute(attribute, target, diagnostics);
        }
    }
}

fn report_attribute(attribute: &Attribute, target: &str, diagnostics: &mut Diagnostics) {
    let text = format_tokens(&attribute.meta);
    let message = format!("the attribute `#[{text}]` does not apply to {target}");
    let hint = match attribute.path().is_ident("cfg") {
        true => "put the item into a `choreography!` of its own, with `#[cfg]` before that block",
        false => {
            "a procedure takes `allow`, `warn`, `deny`, `await_labels`, `never_shed`, `since` and `until`; a `procedure` also `key`, and a request `derive`, `serde` and, unless it is durable, `encoded`"
        }
    };
    diagnostics
        .add_error(attribute.span(), message)
        .set_hint(hint);
}
