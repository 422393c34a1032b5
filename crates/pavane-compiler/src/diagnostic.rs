//! Errors and warnings as data, so that every pass can collect them all before it fails.

use proc_macro2::Span;
use std::fmt;

/// Whether a diagnostic stops the compilation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// No code is generated for the procedure.
    Error,
    /// The program is valid, but probably does not do what its author expects.
    Warning,
}

/// One message about the source.
#[derive(Clone, Debug)]
pub struct Diagnostic {
    /// Whether the compilation stops.
    pub severity: Severity,
    /// The token that the message is about.
    pub span: Span,
    /// What is wrong.
    pub message: String,
    /// How to correct it.
    pub hint: Option<String>,
}

impl Diagnostic {
    /// Creates an error without a hint.
    pub fn new(span: Span, message: impl Into<String>) -> Self {
        Self {
            severity: Severity::Error,
            span,
            message: message.into(),
            hint: None,
        }
    }

    /// Sets the hint.
    pub fn set_hint(&mut self, hint: impl Into<String>) -> &mut Self {
        self.hint = Some(hint.into());
        self
    }

    /// Returns the line of the span, starting at 1.
    pub fn get_line(&self) -> usize {
        self.span.start().line
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)?;
        match &self.hint {
            Some(hint) => write!(formatter, "\nhelp: {hint}"),
            None => Ok(()),
        }
    }
}

/// The diagnostics of one compilation.
#[derive(Clone, Debug, Default)]
pub struct Diagnostics {
    items: Vec<Diagnostic>,
    error_count: usize,
}

impl Diagnostics {
    /// Adds an error, and returns it so that the caller can set a hint.
    pub fn add_error(&mut self, span: Span, message: impl Into<String>) -> &mut Diagnostic {
        self.error_count += 1;
        self.items.push_mut(Diagnostic::new(span, message))
    }

    /// Adds a warning, and returns it so that the caller can set a hint.
    pub fn add_warning(&mut self, span: Span, message: impl Into<String>) -> &mut Diagnostic {
        self.items.push_mut(Diagnostic {
            severity: Severity::Warning,
            ..Diagnostic::new(span, message)
        })
    }

    /// Adds each message of a parser error.
    pub fn add_syntax_error(&mut self, error: syn::Error) {
        for error in error {
            self.add_error(error.span(), error.to_string());
        }
    }

    /// Adds the diagnostics of each version. One that only some versions have names the first of them.
    pub(crate) fn add_versions(&mut self, versions: Vec<(u16, Self)>) {
        let mut occurrences = std::collections::BTreeMap::new();
        let version_count = versions.len();
        for (version, diagnostics) in versions {
            self.error_count += diagnostics.error_count;
            for item in diagnostics.into_sorted() {
                let key = (item.span.start(), item.message.clone());
                occurrences.entry(key).or_insert((item, version, 0)).2 += 1;
            }
        }
        for (mut item, version, count) in occurrences.into_values() {
            if count < version_count {
                item.message = format!("in version {version}, {}", item.message);
            }
            self.items.push(item);
        }
    }

    /// Returns the number of errors so far.
    pub fn get_error_count(&self) -> usize {
        self.error_count
    }

    /// Returns the diagnostics in source order, without repetitions.
    pub fn into_sorted(mut self) -> Vec<Diagnostic> {
        let get_key = |item: &Diagnostic| (item.span.start(), item.message.clone());
        self.items.sort_by_cached_key(get_key);
        self.items.dedup_by_key(|item| get_key(item));
        self.items
    }
}
