//! The static description of a procedure, its trigger, and its interface to clients and callers.

use super::naming::{ItemNames, PartEmitter, PartItems, create_ident, name_parts};
use super::schema::{emit_result_schema_hash, emit_schema_hash, reject_custom_encoding};
use super::type_check::{TypeChecks, emit_public_field, has_derived_encoding};
use super::{emit_documented, emit_in_child_module};
use crate::ast::{self, Trigger, Versions};
use crate::local_code::{Usage, resolve_as_items};
use crate::program::{
    Action, ActionKind, Call, ExternalCallees, NameId, Procedure, RegionId, Statement,
};
use crate::project::{
    Local, Projection, can_hold_removed_timeout, describe_conflict, list_results,
};
use crate::source_text::format_tokens;
use proc_macro2::TokenStream;
use quote::ToTokens;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use syn::ext::IdentExt;
use syn::{Expr, Ident, Type};

/// The default `limit` of a request procedure.
const DEFAULT_REQUEST_LIMIT: usize = 65_536;

/// Appends the actions of `statements` and of their `par` blocks that are inside a `within` or `scope`.
fn collect_region_actions<'a>(
    procedure: &'a Procedure,
    statements: &[Statement],
    enclosing_regions: &[RegionId],
    actions: &mut [Vec<&'a Action>],
) {
    for statement in statements {
        let action = statement.get_action().map(|id| &procedure[id]);
        for region in enclosing_regions {
            actions[region.0].extend(action);
        }
        let mut blocks = statement.list_blocks();
        if let Some(ActionKind::Par(bodies)) = action.map(|action| &action.kind) {
            blocks.extend(bodies.iter().map(|&body| &procedure[body].statements[..]));
        }
        for (index, block) in blocks.into_iter().enumerate() {
            let mut regions = enclosing_regions.to_vec();
            if let (0, Statement::Region { action, .. }) = (index, statement)
                && let ActionKind::Enter(region) = procedure[*action].kind
            {
                regions.push(region);
            }
            collect_region_actions(procedure, block, &regions, actions);
        }
    }
}

/// Returns the `RegionInfo` of a region with `actions`.
fn emit_region(actions: &[&Action]) -> TokenStream {
    let sites = BTreeSet::from_iter(
        (actions.iter())
            .flat_map(|action| action.merged_sites.iter().chain([&action.site]))
            .map(|site| site.0 as u32),
    );
    let callees = actions.iter().filter_map(|action| match &action.kind {
        ActionKind::Call(Call {
            path, key: None, ..
        }) => Some(code!(@path => #path::QUALIFIED_NAME)),
        _ => None,
    });
    code!(pavane_core::RegionInfo { sites: &[#(#sites),*], callees: &[#(#callees),*] })
}

pub(super) fn emit_result_type(header: &ast::Procedure) -> TokenStream {
    header
        .result
        .as_ref()
        .map_or(code!(()), ToTokens::to_token_stream)
}

/// Returns the public item that stands for a request or a callable procedure.
pub(super) fn emit_interface(
    choreography: &ast::Choreography,
    source: &ast::Procedure,
    type_checks: &TypeChecks,
) -> TokenStream {
    let (protocol, name) = (&choreography.name, &source.name);
    let list_attributes = |names: &[&str]| {
        let attributes = source.attributes.iter();
        Vec::from_iter(
            attributes
                .filter(|attribute| names.iter().any(|name| attribute.path().is_ident(name)))
                .cloned(),
        )
    };
    let documentation = emit_documented(
        &list_attributes(&["doc"]),
        &format!("The procedure `{name}`."),
    );
    match source.trigger {
        Trigger::Call => code! {
            #documentation
            #[allow(non_camel_case_types)]
            #[derive(Debug)]
            pub enum #name {}
        },
        Trigger::Request => match &choreography.request_module {
            Some(module) => emit_request_import(protocol, source, module),
            None => emit_request_module(
                protocol,
                source,
                type_checks,
                &documentation,
                &list_attributes(&["derive", "serde"]),
            ),
        },
        _ => TokenStream::new(),
    }
}

/// Hashes the header of a request. It is encoded by position, and another protocol may have a request of its name.
fn hash_signature(protocol: &Ident, source: &ast::Procedure) -> u64 {
    let variables = (source.participants[0].parameters.iter()).map(|parameter| &parameter.variable);
    let names = Vec::from_iter(
        variables
            .clone()
            .map(|variable| format_tokens(&variable.name)),
    );
    let spellings = Vec::from_iter(
        variables
            .flat_map(|variable| &variable.ty)
            .map(format_tokens),
    );
    let result = format_tokens(&emit_result_type(source));
    xxhash_rust::xxh3::xxh3_64(format!("{protocol} {names:?} {spellings:?} {result}").as_bytes())
}

/// Re-exports the request that `module` declares, and asserts that it has the header of `source`.
fn emit_request_import(
    protocol: &Ident,
    source: &ast::Procedure,
    module: &syn::Path,
) -> TokenStream {
    let (name, hash, result) = (
        &source.name,
        hash_signature(protocol, source),
        emit_result_type(source),
    );
    let variables = (source.participants[0].parameters.iter()).map(|parameter| &parameter.variable);
    let (fields, types): (Vec<_>, Vec<_>) = variables
        .map(|variable| (&variable.name, &variable.ty))
        .unzip();
    let message = format!(
        "the protocol's name, the parameters or the result of `{name}` differ from those in its `requests!` block"
    );
    let assertion = quote::quote_spanned!(name.span()=> ::core::assert!(#name::SIGNATURE_HASH == #hash, #message));
    code! {@name =>
        #[doc(inline)]
        pub use #module::#name;
        const _: () = #assertion;
        // Equal spellings may name different types.
        #[allow(clippy::type_complexity)]
        const _: fn(#name::Request, <#name::Request as ::pavane::Call>::Response) -> (#(#types,)* #result,) =
            |_request, response| (#(_request.#fields,)* response,);
    }
}

fn emit_request_module(
    protocol: &Ident,
    source: &ast::Procedure,
    type_checks: &TypeChecks,
    documentation: &TokenStream,
    attributes: &[syn::Attribute],
) -> TokenStream {
    let (name, name_text) = (&source.name, source.name.unraw().to_string());
    let parameters = &source.participants[0].parameters;
    let get_checked_type = |parameter: &ast::Parameter| {
        let ty = parameter.variable.ty.as_ref()?;
        Some(match has_derived_encoding(parameter) {
            true => type_checks.wrap_type(ty),
            false => ty.clone(),
        })
    };
    let fields = parameters.iter().map(|parameter| {
        let (name, ty) = (&parameter.variable.name, get_checked_type(parameter));
        let ty = emit_in_child_module(&ty, "Request");
        let attributes = emit_documented(
            &parameter.attributes,
            &format!("The parameter `{}`.", format_tokens(name)),
        );
        let plain = emit_in_child_module(&parameter.variable.ty, "Request");
        emit_public_field(&attributes, name, &plain, &ty)
    });
    let result = emit_result_type(source);
    let types = parameters
        .iter()
        .flat_map(|parameter| &parameter.variable.ty);
    let fingerprint = hash_signature(protocol, source);
    let checked_types = (parameters.iter().filter_map(get_checked_type))
        .chain(source.result.iter().map(|ty| type_checks.wrap_type(ty)));
    let schema = emit_schema_hash(types.chain(&source.result).zip(checked_types), &[]);
    let errors = parameters.iter().filter_map(|parameter| {
        let error =
            reject_custom_encoding(&parameter.attributes, &parameter.variable.name).err()?;
        Some(error.into_compile_error())
    });
    let result =
        (source.result.as_ref()).map_or(result, |ty| type_checks.wrap_type(ty).into_token_stream());
    let request_text = format!("The parameters of `{name}`.");
    code! {@name =>
        #(#errors)*
        #documentation
        pub mod #name {
            #[allow(unused_imports)]
            use super::*;

            #[doc(hidden)]
            #[allow(dead_code)]
            pub const SIGNATURE_HASH: u64 = #fingerprint;

            #[doc = #request_text]
            #[derive(
                Clone,
                Debug,
                ::pavane::borsh::BorshSerialize,
                ::pavane::borsh::BorshDeserialize,
                ::pavane::serde::Serialize,
                ::pavane::serde::Deserialize,
            )]
            #[borsh(crate = "::pavane::borsh")]
            #[serde(crate = "::pavane::serde", deny_unknown_fields)]
            #(#attributes)*
            pub struct Request { #(#fields),* }
        }

        impl ::pavane::Call for #name::Request {
            type Response = #result;
            const NAME: &'static str = #name_text;

            fn get_fingerprint() -> u64 {
                static SCHEMA: ::pavane::__private::SchemaHash = #schema;
                #fingerprint ^ SCHEMA.get()
            }
        }
    }
}

/// Lists the types in messages and frames, once each. The fingerprint has their positions.
pub(super) fn list_encoded_types(projection: &Projection) -> impl Iterator<Item = &Type> {
    let procedure = &projection.procedure;
    let (mut types, mut variables) = (Vec::new(), BTreeSet::new());
    for part in &projection.parts {
        types.extend(part.messages.iter().map(|&id| &procedure[id].ty));
        variables.extend(list_results(procedure, part.body, part.name));
        let states = part.states.iter().map(|&state| &part.vertices[state]);
        for local in states.flat_map(|state| &state.live) {
            if let Local::Variable(id) = local {
                variables.insert(*id);
            }
        }
    }
    types.extend(variables.into_iter().flat_map(|id| &procedure[id].ty));
    let by_spelling = types.into_iter().map(|ty| (format_tokens(ty), ty));
    BTreeMap::from_iter(by_spelling).into_values()
}

/// Returns a constant expression for `own_flags` and the timeout flags that `callees` add.
pub(super) fn emit_timeout_flags(own_flags: u8, callees: &ExternalCallees) -> TokenStream {
    let terms = callees.iter().map(|((_, index), (path, flags))| {
        let constant = Ident::new(&format!("TIMEOUT_FLAGS_{index}"), super::locate_at(path));
        code!(@path => (#path::#constant, #flags))
    });
    code!(pavane_core::merge_timeout_flags(#own_flags, &[#(#terms),*]))
}

/// Emits the code of one variant of a procedure.
pub(super) struct ProcedureEmitter<'a> {
    pub projection: &'a Projection,
    pub parts: Vec<PartItems>,
    pub info_static: Ident,
    /// The versions of the instances that run this variant, and the constant that holds them.
    pub versions: Versions,
    pub versions_constant: Ident,
    /// The names whose identifier an earlier name of the procedure also has.
    pub repeated_names: HashSet<NameId>,
    /// The identifiers of the variables, which no other field of a frame may have.
    pub variable_idents: HashSet<String>,
    pub is_broadcast: bool,
    pub can_hold_removed_timeout: bool,
    pub protocol: &'a Ident,
    schema: TokenStream,
    result_schema: TokenStream,
}

impl<'a> ProcedureEmitter<'a> {
    pub fn new(
        protocol: &'a Ident,
        projection: &'a mut Projection,
        versions: Versions,
        type_checks: &TypeChecks,
        is_broadcast: bool,
    ) -> Self {
        let header = &projection.procedure.header;
        let types = list_encoded_types(projection).map(|ty| (ty, type_checks.wrap_type(ty)));
        let schema = emit_schema_hash(types, &header.attributes);
        let is_callable = matches!(header.trigger, Trigger::Call);
        let result_schema =
            emit_result_schema_hash(header.result.as_ref().filter(|_| is_callable), type_checks);
        type_checks.wrap_types(projection);
        let procedure = &projection.procedure;
        let mut idents = HashSet::new();
        let names = (0..procedure.names.len()).map(NameId);
        let mut emitter = Self {
            projection,
            parts: Vec::new(),
            info_static: create_ident("INFO"),
            versions,
            versions_constant: create_ident("VERSIONS"),
            repeated_names: names
                .filter(|&name| !idents.insert(&procedure[name].ident))
                .collect(),
            variable_idents: (procedure.variables.iter())
                .map(|variable| variable.ident.unraw().to_string())
                .collect(),
            is_broadcast,
            can_hold_removed_timeout: can_hold_removed_timeout(procedure),
            protocol,
            schema,
            result_schema,
        };
        emitter.name_items(&mut ItemNames::default());
        emitter
    }

    /// Gives the items identifiers that `item_names` does not have yet.
    pub fn name_items(&mut self, item_names: &mut ItemNames) {
        self.parts = name_parts(self.projection, item_names);
        let name = self.projection.procedure.header.name.unraw();
        [self.info_static, self.versions_constant] = ["info", "versions"].map(|suffix| {
            let text = item_names.allocate_text(&format!("{name}_procedure_{suffix}"));
            create_ident(&text.to_ascii_uppercase())
        });
    }

    pub fn emit_procedure(&self) -> TokenStream {
        let (constant, range) = (&self.versions_constant, self.versions.emit_range());
        let code = self.emit_code();
        code!(const #constant: pavane_core::VersionRange = #range; #code)
    }

    /// Returns the items that do not depend on [`Self::versions`].
    pub fn emit_code(&self) -> TokenStream {
        let procedure = &self.projection.procedure;
        let (protocol, name) = (
            self.protocol.to_string(),
            procedure.header.name.unraw().to_string(),
        );
        let (fingerprint, is_durable) = (self.projection.fingerprint, procedure.header.is_durable);
        let declared_versions = procedure.header.versions.emit_range();
        let previous_fingerprint = self.projection.previous_fingerprint;
        let (versions, is_upgrade) = (&self.versions_constant, procedure.header.is_upgrade);
        let sites = procedure.sites.iter().zip(&self.projection.site_hashes).map(|(site, hash)| {
            let kind = if site.is_branch { code!(Branch) } else { code!(Statement) };
            let (line, text) = (site.span.start().line as u32, &site.text);
            code!(pavane_core::SiteInfo { kind: pavane_core::SiteKind::#kind, line: #line, hash: #hash, text: #text })
        });
        let (has_returns, roles) = (
            procedure.has_returns,
            procedure.names.iter().map(|name| &name.role),
        );
        let mut region_actions = vec![Vec::new(); procedure.regions.len()];
        collect_region_actions(
            procedure,
            &procedure[Procedure::ROOT_BODY].statements,
            &[],
            &mut region_actions,
        );
        let regions = region_actions.iter().map(|actions| emit_region(actions));
        let is_recurring = matches!(
            procedure.header.trigger,
            Trigger::Condition { .. } | Trigger::Periodic { .. } | Trigger::Timer { .. }
        );
        let is_never_shed = procedure.has_attribute("never_shed");
        let has_only_plain_receives = procedure.has_only_plain_receives();
        let can_leave_names_waiting = procedure.can_leave_names_waiting();
        let result_schema = &self.result_schema;
        let (schema, has_several_names) = (&self.schema, procedure.names.len() > 1);
        let callees = procedure
            .actions
            .iter()
            .filter_map(|action| match &action.kind {
                // Each participant has an action.
                ActionKind::Call(call) if call.index == 0 => {
                    let (path, is_keyed) = (&call.path, call.key.is_some());
                    Some(code!(@path => (#path::QUALIFIED_NAME, #is_keyed)))
                }
                _ => None,
            });
        let spawned = (procedure.actions.iter()).filter_map(|action| match &action.kind {
            ActionKind::Spawn { path, .. } => Some(code!(@path => #path::QUALIFIED_NAME)),
            _ => None,
        });
        let layout_hash = self.projection.layout_hash;
        let qualified_name = format!("{protocol}::{name}");
        let ids = self.parts.iter().zip(0..=u8::MAX).map(|(items, index)| {
            let id = &items.id_constant;
            code!(const #id: pavane_core::PartId = pavane_core::PartId::new(#qualified_name, #layout_hash, #index);)
        });
        let (mut parts, mut first_points) = (Vec::new(), Vec::new());
        for index in 0..self.parts.len() {
            let (emitter, index) = (PartEmitter::new(self, index), index as u8);
            first_points.extend(
                emitter
                    .list_first_points()
                    .into_iter()
                    .map(|point| code!((#index, #point))),
            );
            parts.push(emitter.emit_part());
        }
        let (info_static, assertions) = (&self.info_static, self.emit_timeout_assertions());
        let atomicity_assertions = self.emit_atomicity_assertions();
        code! {
            static #info_static: pavane_core::ProcedureInfo = pavane_core::ProcedureInfo {
                protocol: #protocol,
                name: #name,
                file: ::core::file!(),
                declared_versions: #declared_versions,
                versions: #versions,
                fingerprint: #fingerprint,
                previous_fingerprint: #previous_fingerprint,
                schema: #schema,
                result_schema: #result_schema,
                is_durable: #is_durable,
                is_recurring: #is_recurring,
                is_upgrade: #is_upgrade,
                is_never_shed: #is_never_shed,
                has_several_names: #has_several_names,
                callees: &[#(#callees),*],
                spawned_procedures: &[#(#spawned),*],
                roles: &[#(<#roles as pavane_core::Role>::INFO.id),*],
                regions: &[#(#regions),*],
                has_returns: #has_returns,
                has_only_plain_receives: #has_only_plain_receives,
                can_leave_names_waiting: #can_leave_names_waiting,
                first_points: &[#(#first_points),*],
                sites: &[#(#sites),*],
            };
            #(#ids)*
            #(#parts)*
            #assertions
            #atomicity_assertions
        }
    }

    /// Refuses each call of another choreography whose timeout a wait for a label would disable.
    fn emit_timeout_assertions(&self) -> TokenStream {
        let procedure = &self.projection.procedure;
        let calls = self
            .projection
            .parts
            .iter()
            .flat_map(|part| &part.uncovered_calls);
        let assertions = calls
            .filter(|call| *call.1 != 0)
            .map(|(&action, &refused_flags)| {
                let mut callees = procedure.external_callees[&action].clone();
                callees
                    .values_mut()
                    .for_each(|callee| callee.1 &= refused_flags);
                let flags = emit_timeout_flags(0, &callees);
                let reason = "it is inside a procedure of another `choreography!`";
                let message = describe_conflict(procedure, (action, reason)).join("; ");
                let location = Ident::new("call", procedure[procedure[action].site].span);
                code!(@location => const _: () = ::core::assert!(#flags == 0, #message);)
            });
        assertions.collect()
    }

    /// Returns the statements that register the parts of `HostedRole`.
    pub fn emit_registrations(&self) -> TokenStream {
        let mut parts_by_role = BTreeMap::<_, (_, Vec<_>)>::new();
        for (part, items) in self.projection.parts.iter().zip(&self.parts) {
            let role = &self.projection.procedure[part.name].role;
            let entry = parts_by_role
                .entry(format_tokens(role))
                .or_insert((role, Vec::new()));
            entry.1.push(&items.info_static);
        }
        let registrations = parts_by_role.into_values().map(|(role, parts)| {
            code! {
                if const { HostedRole::INFO.id.0 == <#role as pavane_core::Role>::INFO.id.0 } {
                    parts.extend([#(&#parts),*]);
                }
            }
        });
        registrations.collect()
    }
}

/// A function of the role for an expression of a header.
pub(super) struct HeaderMethod {
    pub signature: TokenStream,
    pub body: TokenStream,
}

impl PartEmitter<'_> {
    /// Returns the `TriggerInfo` of the part, and adds the methods that it calls to `methods`.
    pub(super) fn emit_trigger(
        &self,
        steps_trait: &Ident,
        methods: &mut Vec<HeaderMethod>,
    ) -> Option<TokenStream> {
        let header = &self.procedure.header;
        if (self.part.body, self.part.name) != (Procedure::ROOT_BODY, Procedure::INITIATOR) {
            return None;
        }
        let (role, context, role_type) = (
            &self.role,
            &self.context,
            &self.procedure[self.part.name].role,
        );
        let mut emit_expression = |name: &str,
                                   ty: TokenStream,
                                   expression: Option<&Expr>,
                                   default: TokenStream| {
            let Some(expression) = expression else {
                return code!(|_, _| #default);
            };
            let (name, initiator) = (create_ident(name), &self.procedure[self.part.name].ident);
            let expression = resolve_as_items(expression, vec![(initiator.clone(), Usage::Callee)]);
            let expression = crate::local_code::resolve_implicit_variables(expression, role.span());
            methods.push(HeaderMethod {
                signature: code!(fn #name(&#role, #[allow(unused_variables)] #context: &pavane_core::Context) -> #ty),
                body: code!(#[allow(unused_variables)] let #initiator = #context.get_member(); #expression),
            });
            code!(|role, context| <#role_type as #steps_trait>::#name(role.downcast_ref().expect("the role of the part"), context))
        };
        let (duration, zero) = (
            code!(::core::time::Duration),
            code!(::core::time::Duration::ZERO),
        );
        let parameters = self.procedure[Procedure::ROOT_BODY].parameters.iter();
        let parameters: Vec<_> = parameters.map(|&id| &self.procedure[id]).collect();
        let (mut default_limit, mut decoding) = (code!(1), TokenStream::new());
        let kind = match &header.trigger {
            Trigger::Call => return None,
            Trigger::Start => code!(Start),
            Trigger::Condition { interval } => {
                let interval = emit_expression("get_interval", duration, interval.as_ref(), zero);
                code!(Condition(#interval))
            }
            Trigger::Periodic { period } => {
                let period = emit_expression("get_period", duration, Some(period), zero);
                code!(Periodic(#period))
            }
            Trigger::Request => {
                let (name, idents) = (
                    &header.name,
                    parameters.iter().map(|parameter| &parameter.ident),
                );
                default_limit = code!(#DEFAULT_REQUEST_LIMIT);
                decoding = match self.procedure.has_attribute("encoded") {
                    true => code!(_ = input;),
                    false => {
                        code!(let #name::Request { #(#idents),* } = pavane_core::decode_request(input)?;)
                    }
                };
                code!(Request(pavane_core::RequestInfo::of::<#name::Request>()))
            }
            Trigger::Timer { .. } => {
                if let Some(key) = parameters.first() {
                    let (ident, ty) = (&key.ident, &key.ty);
                    default_limit = code!(usize::MAX);
                    decoding = code!(let #ident: #ty = pavane_core::decode(input)?;);
                }
                code!(Timer(|role| <#role_type as #steps_trait>::get_timer(role.downcast_mut().expect("the role of the part"))))
            }
        };
        let guard = emit_expression(
            "is_enabled",
            code!(bool),
            header.guard.as_ref(),
            code!(true),
        );
        let limit = emit_expression(
            "get_limit",
            code!(usize),
            header.limit.as_ref(),
            default_limit,
        );
        if let Trigger::Timer { field } = &header.trigger {
            let ty = match parameters.first().map(|key| &key.ty) {
                Some(key) => code!(pavane_core::Timers<#key>),
                None => code!(pavane_core::Timer),
            };
            methods.push(HeaderMethod {
                signature: code!(fn get_timer(&mut #role) -> &mut #ty),
                body: code!(@field => &mut #field),
            });
        }
        let start = self.emit_state(0);
        Some(code! {
            pavane_core::TriggerInfo {
                kind: pavane_core::TriggerKind::#kind,
                guard: #guard,
                limit: #limit,
                create: |input| {
                    #decoding
                    ::core::result::Result::Ok(::std::boxed::Box::new(#start))
                },
            }
        })
    }
}
