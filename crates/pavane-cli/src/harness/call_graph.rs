//! The references between the functions and constants of unoptimized LLVM IR.
//!
//! Each instance of a generic function is a symbol of its own, whose name has its type arguments.

use std::collections::{BTreeMap, HashMap, VecDeque};

/// A function, or a constant such as the table of a trait object's methods.
pub(super) struct Symbol {
    /// Demangled, like `<alloc::vec::Vec<u8> as core::clone::Clone>::clone`.
    pub name: String,
    /// The indices of the symbols that it calls, or whose address it takes.
    pub references: Vec<usize>,
}

pub(super) struct CallGraph {
    pub symbols: Vec<Symbol>,
}

fn list_symbol_names(line: &str) -> impl Iterator<Item = &str> {
    let is_delimiter = |character: char| !character.is_alphanumeric() && !"_.$".contains(character);
    let references = line.split('@').skip(1);
    references.filter_map(move |text| text.trim_start_matches('"').split(is_delimiter).next())
}

impl CallGraph {
    /// Links `modules`, the IR of one crate each.
    pub fn parse_modules(modules: &[String]) -> Self {
        let (mut symbols, mut indices) = (Vec::<Symbol>::new(), HashMap::new());
        for (module_index, module) in modules.iter().enumerate() {
            let mut definition = None;
            for line in module.lines() {
                if line.starts_with("define ") || line.starts_with('@') {
                    definition = None;
                } else if !line.starts_with(' ') {
                    continue;
                }
                for name in list_symbol_names(line) {
                    // A name like `vtable.0` is private to its module.
                    let scope = (!name.starts_with("_R")).then_some(module_index);
                    let index = *indices.entry((scope, name)).or_insert_with(|| {
                        symbols.push(Symbol {
                            name: format!("{:#}", rustc_demangle::demangle(name)),
                            references: Vec::new(),
                        });
                        symbols.len() - 1
                    });
                    match definition {
                        None => definition = Some(index),
                        Some(caller) => symbols[caller].references.push(index),
                    }
                }
            }
        }
        Self { symbols }
    }

    /// Maps the index of each symbol that a root reaches to that of the nearest root. A path ends at
    /// a symbol that satisfies `is_leaf`.
    pub fn find_reachable(
        &self,
        roots: impl IntoIterator<Item = usize>,
        is_leaf: impl Fn(&Symbol) -> bool,
    ) -> BTreeMap<usize, usize> {
        let mut pending = VecDeque::from_iter(roots.into_iter().map(|root| (root, root)));
        let mut reachable = BTreeMap::new();
        while let Some((index, root)) = pending.pop_front() {
            if reachable.contains_key(&index) {
                continue;
            }
            reachable.insert(index, root);
            let symbol = &self.symbols[index];
            if !is_leaf(symbol) {
                pending.extend(symbol.references.iter().map(|&next| (next, root)));
            }
        }
        reachable
    }

    /// Lists the indices of the symbols whose name satisfies `predicate`.
    pub fn select_symbols(&self, predicate: impl Fn(&str) -> bool) -> Vec<usize> {
        (0..self.symbols.len())
            .filter(|&index| predicate(&self.symbols[index].name))
            .collect()
    }
}
