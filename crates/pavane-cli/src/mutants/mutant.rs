//! One generated change of a source file.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use crate::files::get_line_number;
use crate::harness::Overlay;

#[derive(Debug)]
pub struct SourceFile {
    pub path: PathBuf,
    /// The directory of the crate that contains `path`.
    pub crate_directory: PathBuf,
    pub text: String,
}

/// How a mutant is selected in a build that contains many. See `pavane::mutant_selection`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Schema {
    /// The range is an expression, and this text of one line replaces it.
    Expression(String),
    /// The range is a `bool`, which is evaluated and then replaced with this value.
    Condition(bool),
    /// The range is an ordering comparison, whose operator is at this range.
    Comparison(Range<usize>),
    /// The range is Rust statements, which are skipped.
    Statements,
    /// The range is the body of a function, which returns this expression instead.
    Result(&'static str),
    /// The range is the condition of a `wait`.
    Wait,
    /// The range is a statement of a choreography in which only this name acts. It is skipped.
    Action(String),
    /// The range is a send up to its type. The receiver discards the message.
    Message,
    /// `Role.field`, which the checker resets at a restart. The source does not change.
    VolatileField(String),
    /// The mutant changes the projection, and needs a build of its own.
    Rebuild,
}

#[derive(Clone, Debug)]
pub struct Mutant {
    /// A hash of the crate, file, `item` and `change`, so it survives edits elsewhere.
    pub id: String,
    pub file: Arc<SourceFile>,
    /// The enclosing function, procedure or role.
    pub item: String,
    /// A description that is unique in `item`.
    pub change: String,
    /// The bytes of the file that `replacement` replaces.
    pub range: Range<usize>,
    pub replacement: String,
    /// The bytes of `item`.
    pub item_range: Range<usize>,
    pub schema: Schema,
}

impl Mutant {
    pub fn get_line_number(&self) -> usize {
        get_line_number(&self.file.text, self.range.start)
    }

    pub fn get_item_lines(&self) -> std::ops::RangeInclusive<usize> {
        let (text, range) = (&self.file.text, &self.item_range);
        get_line_number(text, range.start)..=get_line_number(text, range.end)
    }

    /// Returns the file with only this mutant applied.
    pub fn create_overlay(&self) -> Overlay {
        let mut text = self.file.text.clone();
        text.replace_range(self.range.clone(), &self.replacement);
        Overlay::from([(self.file.path.clone(), text)])
    }

    /// Returns the changed lines, each after `-` or `+`.
    pub fn format_diff(&self) -> String {
        let (text, Range { start, end }) = (&self.file.text, self.range.clone());
        let prefix = text[..start].rsplit('\n').next().unwrap_or_default();
        let suffix = text[end..].split('\n').next().unwrap_or_default();
        let format_lines = |sign, middle: &str| {
            let lines = format!("{prefix}{middle}{suffix}");
            String::from_iter((lines.trim_end().lines()).map(|line| format!("{sign}{line}\n")))
        };
        format_lines('-', &text[start..end]) + &format_lines('+', &self.replacement)
    }
}
