//! The counterexample viewer and the coverage report, as self-contained HTML pages.
//!
//! A page is a fixed template with its data as JSON. Its script inserts that data only as text
//! nodes, so no string of the user is ever parsed as markup. A page loads nothing from the network.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod coverage;
mod execution;

use std::collections::BTreeMap;

use serde::Serialize;

pub use coverage::{Coverage, CoveredSite, ScenarioCoverage};
pub use execution::{
    Change, Execution, Field, Message, MessageEnd, Node, SourceEdit, Step, StepKind, WaitingFrame,
};

/// The text of each source file, by [`Site::file`]. A page shows the sites of a missing file without context.
pub type Sources = BTreeMap<String, String>;

/// A statement, branch or crash point of a choreography.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Site {
    /// `statement`, `branch` or `crash point`.
    pub kind: &'static str,
    /// The source file, as `file!()` gives it.
    pub file: &'static str,
    /// The line, from 1.
    pub line: u32,
    /// The file and line, in a form that is the same on every machine.
    pub location: String,
    /// The procedure and the start of the source text.
    pub description: String,
}

/// The parts of one kind of page.
struct Template {
    body: &'static str,
    style: &'static str,
    script: &'static str,
}

impl Template {
    fn render_page(&self, data: &impl Serialize, sources: &Sources) -> String {
        let json = serde_json::json!({ "data": data, "sources": sources }).to_string();
        // `<` occurs only inside JSON strings. Unescaped, `</script` or `<!--` would end the element.
        let json = json.replace('<', "\\u003c");
        format!(
            "<!doctype html>\n<html lang=\"en\">\n<head>\n<meta charset=\"utf-8\">\n\
             <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n\
             <meta http-equiv=\"Content-Security-Policy\" content=\"default-src 'none'; \
             style-src 'unsafe-inline'; script-src 'unsafe-inline'\">\n\
             <title>Pavane</title>\n<style>\n{}{}</style>\n</head>\n<body>\n\
             <noscript>This page needs JavaScript.</noscript>\n{}\
             <script id=\"page-data\" type=\"application/json\">{json}</script>\n\
             <script>\n{}{}</script>\n</body>\n</html>\n",
            include_str!("../assets/common.css"),
            self.style,
            self.body,
            include_str!("../assets/common.js"),
            self.script,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markup_in_the_data_cannot_end_its_element() {
        let text = "</script><!-- <b>&amp; \u{2028}\"\\";
        let execution = Execution {
            title: text.to_owned(),
            ..Execution::default()
        };
        let page = execution.render_page(&Sources::from([(text.to_owned(), text.to_owned())]));
        let (_, rest) = page.split_once("application/json\">").unwrap();
        let (json, rest) = rest.split_once('<').unwrap();
        assert!(rest.starts_with("/script>\n<script>"));
        let value: serde_json::Value = serde_json::from_str(json).unwrap();
        assert_eq!(value["data"]["title"], text);
        assert_eq!(value["sources"][text], text);
    }
}
