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
    /// Whether one of the modules has its body.
    pub is_defined: bool,
    /// Whether it converts a pointer to an integer that is no discriminant or difference of pointers.
    pub reads_address: bool,
    /// Whether it calls a function pointer, or a method of a trait object.
    pub has_indirect_call: bool,
}

pub(super) struct CallGraph {
    pub symbols: Vec<Symbol>,
}

/// Returns the type arguments at the start of `code`, and the code after them.
pub(super) fn split_type_arguments(code: &str) -> Option<(Vec<&str>, &str)> {
    let code = code.trim_start_matches(':').strip_prefix('<')?;
    let (mut depth, mut start, mut arguments) = (0, 0, Vec::new());
    for (offset, character) in code.char_indices() {
        match character {
            '>' if code[..offset].ends_with('-') => {}
            ',' | '>' if depth == 0 => {
                arguments.push(code[start..offset].trim_start());
                start = offset + 1;
                if character == '>' {
                    return Some((arguments, &code[start..]));
                }
            }
            '<' | '(' | '[' => depth += 1,
            '>' | ')' | ']' => depth -= 1,
            _ => {}
        }
    }
    None
}

/// Removes what precedes the first path in the name of a symbol.
pub(super) fn trim_to_path(name: &str) -> &str {
    name.trim_start_matches(['<', '&'])
        .trim_start_matches("mut ")
}

pub(super) fn get_crate_name(symbol_name: &str) -> &str {
    trim_to_path(symbol_name)
        .split("::")
        .next()
        .unwrap_or_default()
}

fn list_symbol_names(line: &str) -> impl Iterator<Item = &str> {
    let is_delimiter = |character: char| !character.is_alphanumeric() && !"_.$".contains(character);
    let references = line.split('@').skip(1);
    references.filter_map(move |text| text.trim_start_matches('"').split(is_delimiter).next())
}

/// Returns whether `line` converts a pointer to an integer, other than in rustc's own code for a niche,
/// a distance or an assertion of alignment. That uses the result at once, in one of `next_lines`.
fn is_address_read<'a>(line: &str, next_lines: impl Iterator<Item = &'a str>) -> bool {
    let Some((register, _)) = line.trim_start().split_once(" = ptrtoint ") else {
        return false;
    };
    let has_register = |line: &&str| line.split([' ', ',']).any(|word| word == register);
    let mut uses = next_lines.take(2).filter(has_register);
    !uses.any(|line| {
        ["= icmp ", "= sub ", "= and "]
            .iter()
            .any(|operation| line.contains(operation))
    })
}

/// Returns whether `line` calls a register, like `%_0 = call i8 %2(ptr %1)`.
fn is_indirect_call(line: &str) -> bool {
    let mut words = line.split(' ');
    words.any(|word| word == "call" || word == "invoke")
        && words
            .find(|word| word.starts_with(['%', '@']) && word.contains('('))
            .is_some_and(|callee| callee.starts_with('%'))
}

impl CallGraph {
    /// Links `modules`, the IR of one crate each.
    pub fn parse_modules(modules: &[String]) -> Self {
        let (mut symbols, mut indices) = (Vec::<Symbol>::new(), HashMap::new());
        for (module_index, module) in modules.iter().enumerate() {
            let mut definition = None;
            let mut lines = module.lines();
            while let Some(line) = lines.next() {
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
                            is_defined: false,
                            reads_address: false,
                            has_indirect_call: false,
                        });
                        symbols.len() - 1
                    });
                    match definition {
                        None => {
                            definition = Some(index);
                            symbols[index].is_defined = true;
                        }
                        Some(caller) => symbols[caller].references.push(index),
                    }
                }
                if let Some(index) = definition {
                    symbols[index].reads_address |= is_address_read(line, lines.clone());
                    symbols[index].has_indirect_call |= is_indirect_call(line);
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

    /// Lists the indices of the symbols of `crate_names`.
    pub fn select_crate_symbols(&self, crate_names: &[String]) -> Vec<usize> {
        self.select_symbols(|name| {
            crate_names
                .iter()
                .any(|other| other == get_crate_name(name))
        })
    }

    /// Lists the indices of the symbols whose name satisfies `predicate`.
    pub fn select_symbols(&self, predicate: impl Fn(&str) -> bool) -> Vec<usize> {
        (0..self.symbols.len())
            .filter(|&index| predicate(&self.symbols[index].name))
            .collect()
    }
}

/// Compiles `source` as the crate `name` in `directory`, and returns its IR.
#[cfg(test)]
pub(super) fn compile_crate(directory: &tempfile::TempDir, name: &str, source: &str) -> String {
    std::fs::write(directory.path().join("lib.rs"), source).unwrap();
    let status = std::process::Command::new("rustc")
        .args(
            "lib.rs --edition=2024 --crate-type=lib --emit=link,mir --cap-lints=allow -L."
                .split(' '),
        )
        .args(crate::harness::CALL_GRAPH_FLAGS.split(' '))
        .args(["--crate-name", name])
        .current_dir(directory)
        .status();
    assert!(status.unwrap().success());
    std::fs::read_to_string(directory.path().join(format!("{name}.ll"))).unwrap()
}
