//! What a `call` or `spawn` in any crate uses of a procedure, for all of its variants.

use super::naming::{PartEmitter, create_ident, emit_tuple};
use super::procedure::{ProcedureEmitter, emit_result_type, emit_timeout_flags};
use super::splits::emit_split_info;
use crate::program::{ExternalCallees, Procedure};
use crate::project::{Fact, Local, describe_first_timeout};
use proc_macro2::TokenStream;
use quote::ToTokens;
use syn::Ident;
use syn::ext::IdentExt;

fn is_own_path(path: &syn::Path, name: &Ident) -> bool {
    let idents = Vec::from_iter(path.segments.iter().map(|segment| &segment.ident));
    matches!(idents[..], [module, last] if (module == "self" || module == "crate") && last == name)
}

/// Returns the timeout flags that the participant `index` has in any of `variants`.
fn emit_participant_flags(variants: &[ProcedureEmitter], index: usize) -> TokenStream {
    let (mut own_flags, mut callees) = (0, ExternalCallees::new());
    for variant in variants {
        let procedure = &variant.projection.procedure;
        let name = procedure[Procedure::ROOT_BODY].participants[index];
        let (flags, variant_callees) = describe_first_timeout(procedure, name);
        own_flags |= flags;
        for (key, (path, mask)) in variant_callees {
            // A path that names this procedure would make the constant cyclic.
            if !is_own_path(&path, &procedure.header.name) {
                callees.entry(key).or_insert((path, 0)).1 |= mask;
            }
        }
    }
    emit_timeout_flags(own_flags, &callees)
}

/// Returns the function that creates the frame of the participant `index`, in the variant of a version.
fn emit_frame_constructor(variants: &[ProcedureEmitter], index: usize) -> TokenStream {
    let procedure = &variants[0].projection.procedure;
    let body = &procedure[Procedure::ROOT_BODY];
    let name = body.participants[index];
    let others = body.participants.iter().filter(|&&other| other != name);
    let others = Vec::from_iter(others.map(|&other| Local::Fact(Fact::Name(other))));
    let emitter = PartEmitter::new(&variants[0], index);
    let name_types = Vec::from_iter(others.iter().map(|&local| emitter.emit_type(local)));
    let name_types = emit_tuple(&name_types);
    let parameters = body.parameters.iter().map(|&id| &procedure[id]);
    let (idents, types): (Vec<_>, Vec<_>) = parameters
        .filter(|variable| variable.owner == name)
        .map(|variable| (&variable.ident, &variable.ty))
        .unzip();
    let blocks = variants.iter().map(|variant| {
        let emitter = PartEmitter::new(variant, index);
        let emit_ident = |&local: &Local| emitter.get_ident(local).into_token_stream();
        let names = emit_tuple(&Vec::from_iter(others.iter().map(emit_ident)));
        let (info, start) = (&emitter.items.info_static, emitter.emit_state(0));
        let block = code!({
            let #names = __names;
            (&#info, ::std::boxed::Box::new(#start))
        });
        (&variant.versions_constant, block)
    });
    let selection = blocks.map(|(versions, block)| (Some(versions), block));
    let (_, selection) = selection
        .reduce(|(_, earlier), (versions, block)| {
            let code = code!({ if #versions.has_begun(__version) #block else #earlier });
            (None, code)
        })
        .expect("a procedure has a variant");
    let function = create_ident(&format!("create_frame_{index}"));
    code! {
        pub fn #function(
            __version: pavane_core::ClusterVersion,
            __names: #name_types,
            #(#idents: #types),*
        ) -> (&'static pavane_core::PartInfo, ::std::boxed::Box<dyn pavane_core::Frame>) #selection
    }
}

/// `variants` are in ascending order. Each participant has its own functions, so that an executable links
/// only the parts of its roles.
pub(super) fn emit_callee(variants: &[ProcedureEmitter]) -> TokenStream {
    let procedure = &variants[0].projection.procedure;
    let names = &procedure[Procedure::ROOT_BODY].participants;
    let participants = names.iter().enumerate().map(|(index, &name)| {
        let (role, role_constant) = (
            &procedure[name].role,
            create_ident(&format!("ROLE_{index}")),
        );
        let flags_constant = create_ident(&format!("TIMEOUT_FLAGS_{index}"));
        let flags = emit_participant_flags(variants, index);
        let split_info = emit_split_info(variants, index, name);
        let constructor = emit_frame_constructor(variants, index);
        code! {
            pub const #flags_constant: u8 = #flags;
            #split_info
            pub const #role_constant: pavane_core::RoleId = <#role as pavane_core::Role>::INFO.id;
            #constructor
        }
    });
    let (name, result) = (&procedure.header.name, emit_result_type(&procedure.header));
    let key_type =
        (variants.iter().rev()).find_map(|variant| variant.projection.procedure.key_type.as_ref());
    let (protocol, has_key_type) = (variants[0].protocol.to_string(), key_type.is_some());
    let (key_type, key_parameter) = match key_type {
        Some(ty) => (ty.to_token_stream(), None),
        None => (
            code!(Key),
            Some(code!(<Key: pavane_core::borsh::BorshSerialize + ?::core::marker::Sized>)),
        ),
    };
    let qualified_name = format!("{protocol}::{}", name.unraw());
    let versions = procedure.header.versions.emit_range();
    code! {
        #[doc(hidden)]
        #[allow(private_interfaces, clippy::too_many_arguments, clippy::ptr_arg)]
        impl #name {
            pub const PROTOCOL: &'static str = #protocol;
            pub const QUALIFIED_NAME: &'static str = #qualified_name;
            pub const VERSIONS: pavane_core::VersionRange = #versions;

            #(#participants)*

            pub const HAS_KEY_TYPE: bool = #has_key_type;

            pub fn encode_key #key_parameter(key: &#key_type, _: &pavane_core::KeyProbe<#key_type>) -> ::std::vec::Vec<u8> {
                pavane_core::encode(key)
            }

            pub fn take_result(payload: &[u8], context: &mut pavane_core::Context) -> ::std::io::Result<#result> {
                context.take_result(payload)
            }
        }
    }
}
