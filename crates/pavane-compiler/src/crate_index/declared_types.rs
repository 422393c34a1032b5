//! The types that a crate declares for its fields, constants, results and aliases.

use super::implicit_calls::list_idents;
use super::{CrateIndex, FOREIGN_MODULE};
use quote::ToTokens;
use std::collections::BTreeMap;
use syn::{
    GenericArgument, Generics, ImplItem, Item, PathArguments, PathSegment, ReturnType, Type,
};

/// The name of a primitive type whose width is unknown.
const UNKNOWN_PRIMITIVE: &str = "{primitive}";

/// The types of other crates that dereference to their argument.
const POINTER_TYPES: [&str; 5] = ["Arc", "Box", "Cell", "Logged", "Rc"];

/// Ends the resolution of a cyclic alias, which rustc reports.
const MAX_ALIAS_DEPTH: usize = 16;

/// A type without its references.
#[derive(Clone, PartialEq)]
pub(super) struct TypePath {
    /// The first identifier of the path.
    root: String,
    pub name: String,
    /// The module in which `name` resolves.
    module: usize,
    pub last_argument: Option<Box<TypePath>>,
    /// The identifiers in each generic argument.
    pub argument_idents: Vec<Vec<String>>,
}

impl TypePath {
    pub fn from_name(module: usize, name: &(impl ToString + ?Sized)) -> Self {
        let mut ty = Self {
            root: name.to_string(),
            name: name.to_string(),
            module,
            last_argument: None,
            argument_idents: Vec::new(),
        };
        if ty.is_primitive() {
            ty.module = FOREIGN_MODULE;
        }
        ty
    }

    pub fn create_unknown_primitive() -> Self {
        Self::from_name(FOREIGN_MODULE, UNKNOWN_PRIMITIVE)
    }

    /// Returns `None` for an associated type.
    pub fn from_segments(module: usize, segments: &[&PathSegment]) -> Option<Self> {
        let (last, parents) = segments.split_last()?;
        if (parents.iter()).any(|parent| parent.ident.to_string().starts_with(char::is_uppercase)) {
            return None;
        }
        let mut ty = Self::from_name(module, &last.ident);
        if let Some(root) = parents.first() {
            (ty.root, ty.module) = (root.ident.to_string(), FOREIGN_MODULE);
        }
        if let PathArguments::AngleBracketed(arguments) = &last.arguments
            && let Some(GenericArgument::Type(argument)) = arguments.args.last()
        {
            ty.last_argument = Self::from_type(module, argument).map(Box::new);
            let arguments = arguments.args.iter().map(ToTokens::to_token_stream);
            ty.argument_idents = arguments.map(list_idents).collect();
        }
        Some(ty)
    }

    /// An array or a slice counts as a `Vec`.
    pub fn from_type(module: usize, ty: &Type) -> Option<Self> {
        match ty {
            Type::Path(ty) if ty.qself.is_none() => {
                Self::from_segments(module, &Vec::from_iter(&ty.path.segments))
            }
            Type::Reference(syn::TypeReference { elem, .. })
            | Type::Group(syn::TypeGroup { elem, .. })
            | Type::Paren(syn::TypeParen { elem, .. }) => Self::from_type(module, elem),
            Type::Array(syn::TypeArray { elem, .. }) | Type::Slice(syn::TypeSlice { elem, .. }) => {
                Some(Self {
                    last_argument: Self::from_type(module, elem).map(Box::new),
                    argument_idents: vec![list_idents(elem.to_token_stream())],
                    ..Self::from_name(module, "Vec")
                })
            }
            _ => None,
        }
    }

    pub fn is_primitive(&self) -> bool {
        self.get_integer_layout().is_some()
            || [UNKNOWN_PRIMITIVE, "bool", "char", "f32", "f64"].contains(&self.name.as_str())
    }

    /// Returns whether the integer is signed, and the number of its other bits.
    fn get_integer_layout(&self) -> Option<(bool, u32)> {
        let bit_count = match self.name.strip_prefix(['i', 'u'])? {
            "size" => 64,
            digits @ ("8" | "16" | "32" | "64" | "128") => digits.parse().ok()?,
            _ => return None,
        };
        let is_signed = self.name.starts_with('i');
        Some((is_signed, bit_count - u32::from(is_signed)))
    }

    /// Returns whether a cast to `target` keeps every value of this type.
    pub fn is_cast_lossless(&self, target: &Self) -> bool {
        match (self.get_integer_layout(), target.get_integer_layout()) {
            (Some(source), Some(target)) => source.0 <= target.0 && source.1 <= target.1,
            _ => self.name == "bool",
        }
    }
}

/// The module and the type, if it is known, of each declaration. The keys are `type Name`, `CONSTANT`,
/// `function()`, `Type.field`, `Type::CONSTANT` and `Type::function()`.
#[derive(Default)]
pub(super) struct DeclaredTypes(BTreeMap<String, Vec<(usize, Option<TypePath>)>>);

/// Returns `None` if `ty` has a parameter of `generics`.
fn read_concrete_type(module: usize, ty: &Type, generics: &[&Generics]) -> Option<TypePath> {
    let idents = list_idents(ty.to_token_stream());
    let mut parameters = generics.iter().flat_map(|generics| generics.type_params());
    let is_generic = parameters.any(|parameter| idents.contains(&parameter.ident.to_string()));
    TypePath::from_type(module, ty).filter(|_| !is_generic)
}

fn read_result_type(
    module: usize,
    signature: &syn::Signature,
    outer_generics: &Generics,
) -> Option<TypePath> {
    let ReturnType::Type(_, ty) = &signature.output else {
        return None;
    };
    read_concrete_type(module, ty, &[outer_generics, &signature.generics])
}

impl DeclaredTypes {
    pub fn add_declaration(&mut self, module: usize, key: String, ty: Option<TypePath>) {
        self.0.entry(key).or_default().push((module, ty));
    }

    pub fn add_item(&mut self, module: usize, item: &Item) {
        let mut declare = |key, ty| self.add_declaration(module, key, ty);
        match item {
            Item::Struct(item) => {
                let name = &item.ident;
                for key in [format!("type {name}"), format!("{name}()")] {
                    declare(key, Some(TypePath::from_name(module, name)));
                }
                for (member, field) in item.fields.members().zip(&item.fields) {
                    let ty = read_concrete_type(module, &field.ty, &[&item.generics]);
                    declare(format!("{name}.{}", member.to_token_stream()), ty);
                }
            }
            Item::Enum(item) => {
                let name = &item.ident;
                let variants = item.variants.iter().flat_map(|variant| {
                    ["", "()"].map(|suffix| format!("{name}::{}{suffix}", variant.ident))
                });
                for key in variants.chain([format!("type {name}")]) {
                    declare(key, Some(TypePath::from_name(module, name)));
                }
            }
            Item::Type(item) => {
                let ty = read_concrete_type(module, &item.ty, &[&item.generics]);
                declare(format!("type {}", item.ident), ty);
            }
            Item::Const(syn::ItemConst { ident, ty, .. })
            | Item::Static(syn::ItemStatic { ident, ty, .. }) => {
                declare(ident.to_string(), TypePath::from_type(module, ty));
            }
            Item::Fn(item) => {
                let ty = read_result_type(module, &item.sig, &Generics::default());
                declare(format!("{}()", item.sig.ident), ty);
            }
            Item::Impl(block) => {
                let Some(owner) = TypePath::from_type(module, &block.self_ty) else {
                    return;
                };
                for item in &block.items {
                    let (member, ty) = match item {
                        ImplItem::Fn(item) => (
                            format!("{}()", item.sig.ident),
                            read_result_type(module, &item.sig, &block.generics),
                        ),
                        ImplItem::Const(item) => (
                            item.ident.to_string(),
                            read_concrete_type(module, &item.ty, &[&block.generics]),
                        ),
                        _ => continue,
                    };
                    let ty = ty.map(|ty| if ty.name == "Self" { owner.clone() } else { ty });
                    declare(format!("{}::{member}", owner.name), ty);
                }
            }
            _ => {}
        }
    }
}

impl CrateIndex {
    /// Returns the type on which the declarations of `key` agree: those in `module`, or else all.
    fn find_declared_type(&self, module: usize, key: &str) -> Option<TypePath> {
        let mut declarations = Vec::from_iter(self.types.declarations.0.get(key)?);
        if declarations.iter().any(|pair| pair.0 == module) {
            declarations.retain(|pair| pair.0 == module);
        }
        let ty = &declarations.first()?.1;
        ty.clone()
            .filter(|_| declarations.iter().all(|pair| pair.1 == *ty))
    }

    /// Returns the type of the declaration whose key is the name of `path` followed by `suffix`.
    pub(super) fn find_member_type(&self, path: &TypePath, suffix: &str) -> Option<TypePath> {
        if self.dependencies.provides_name(&path.root) {
            return None;
        }
        self.resolve_type(self.find_declared_type(path.module, &format!("{}{suffix}", path.name))?)
    }

    /// Lists the types of all declarations whose key ends with `suffix`.
    pub(super) fn list_member_types(&self, suffix: &str) -> Vec<TypePath> {
        (self.types.declarations.0.iter())
            .filter(|(key, _)| key.ends_with(suffix))
            .flat_map(|(_, declarations)| declarations)
            .filter_map(|(_, ty)| self.resolve_type(ty.clone()?))
            .collect()
    }

    /// Follows aliases and pointers.
    pub(super) fn resolve_type(&self, mut ty: TypePath) -> Option<TypePath> {
        for _ in 0..MAX_ALIAS_DEPTH {
            let key = format!("type {}", ty.name);
            if self.dependencies.provides_name(&ty.root) {
                return Some(ty);
            } else if self.types.declarations.0.contains_key(&key) {
                let target = self.find_declared_type(ty.module, &key)?;
                if target.name == ty.name {
                    return Some(target);
                }
                ty = target;
            } else if POINTER_TYPES.contains(&ty.name.as_str()) {
                ty = *ty.last_argument?;
            } else {
                return Some(ty);
            }
        }
        None
    }
}
