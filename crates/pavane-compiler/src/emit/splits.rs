//! The compile-time checks that a call of another choreography splits no atomic step.

use super::naming::create_ident;
use super::procedure::ProcedureEmitter;
use crate::program::{ActionId, ActionKind, Call, NameId};
use crate::project::ENCLOSED_FLAG;
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use std::collections::BTreeMap;
use syn::Ident;
use syn::ext::IdentExt;

impl ProcedureEmitter<'_> {
    /// Returns the `SplitInfo` of the part that the call `action` starts.
    fn emit_callee_info(&self, action: ActionId) -> TokenStream {
        let ActionKind::Call(Call { path, index, .. }) = &self.projection.procedure[action].kind
        else {
            unreachable!("only a call has a callee");
        };
        let function = Ident::new(&format!("get_split_info_{index}"), super::locate_at(path));
        code!(@path => #path::#function())
    }

    /// Refuses each call of another choreography that waits for a label or binding inside a step.
    pub(super) fn emit_atomicity_assertions(&self) -> TokenStream {
        let procedure = &self.projection.procedure;
        let emit_assertion = |&(action, flag): &(ActionId, u16)| {
            let name = procedure[action].name;
            let message = match flag {
                ENCLOSED_FLAG => "a name of this procedure or of its callees waits for a label or binding between a send and an earlier access to its state, such as one that begins all arms of a branch, so the `within` or `scope` around this call could split that atomic step; in the callee, write `yield` before that wait, if the send may be skipped".to_owned(),
                _ => format!(
                    "{} must wait for a label or binding inside this procedure or one of its callees, which would split an atomic step; write `yield {};` before and after the call, or before that wait inside a `within` or `scope`, if other steps may run in between",
                    procedure.describe_name(name),
                    procedure[name].ident,
                ),
            };
            let callee = self.emit_callee_info(action);
            let location = Ident::new("call", procedure[procedure[action].site].span);
            code!(@location => ::core::assert!(!#callee.has_split(#flag), #message);)
        };
        // One constant for each call reports only its first error.
        let calls = (self.projection.external_calls).chunk_by(|left, right| left.0 == right.0);
        let constants = calls.map(|flags| {
            let assertions = flags.iter().map(emit_assertion);
            code!(const _: () = { #(#assertions)* };)
        });
        constants.collect()
    }
}

/// Returns the function that exports the `SplitInfo` of `name`, the participant `index`, in any of `variants`.
pub(super) fn emit_split_info(
    variants: &[ProcedureEmitter],
    index: usize,
    name: NameId,
) -> TokenStream {
    let procedure_name = variants[0].projection.procedure.header.name.unraw();
    let id = xxhash_rust::xxh3::xxh3_64(
        format!("{}::{procedure_name} {index}", variants[0].protocol).as_bytes(),
    );
    let (mut flags, mut calls) = (0, BTreeMap::new());
    for variant in variants {
        let projection = variant.projection;
        flags |= projection.split_flags.get(&name).unwrap_or(&0);
        for call in (projection.relayed_flags.iter()).filter(|call| call.participant == name) {
            let (caller_flag, callee_flag) = (call.caller_flag, call.callee_flag);
            let callee = variant.emit_callee_info(call.action);
            let tuple = code!((#caller_flag, #callee, #callee_flag));
            calls.insert(format_tokens(&tuple), tuple);
        }
    }
    let calls = calls.into_values();
    let function = create_ident(&format!("get_split_info_{index}"));
    code! {
        pub const fn #function() -> &'static pavane_core::SplitInfo {
            static __SPLIT_INFO: pavane_core::SplitInfo = pavane_core::SplitInfo { id: #id, flags: #flags, calls: &[#(#calls),*] };
            &__SPLIT_INFO
        }
    }
}
