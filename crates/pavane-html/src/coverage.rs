//! The data of the coverage report.

use serde::Serialize;

use crate::{Site, Sources, Template};

const TEMPLATE: Template = Template {
    body: include_str!("../assets/coverage.html"),
    style: include_str!("../assets/coverage.css"),
    script: include_str!("../assets/coverage.js"),
};

/// What the searches of one protocol crate reached.
#[derive(Clone, Debug, Serialize)]
pub struct Coverage {
    /// The package.
    pub title: String,
    /// The scenarios that ran.
    pub scenarios: Vec<ScenarioCoverage>,
}

impl Coverage {
    /// Returns the report's HTML file.
    pub fn render_page(&self, sources: &Sources) -> String {
        TEMPLATE.render_page(self, sources)
    }
}

/// What the search of one scenario reached.
#[derive(Clone, Debug, Serialize)]
pub struct ScenarioCoverage {
    /// The scenario.
    pub name: String,
    /// Whether the search was complete, so that an unreached site is unreachable within its budgets.
    pub is_complete: bool,
    /// The sites of the roles that the scenario runs.
    pub sites: Vec<CoveredSite>,
}

/// A site, and whether a search reached it.
#[derive(Clone, Debug, Serialize)]
pub struct CoveredSite {
    /// Identifies the site across scenarios.
    pub key: String,
    /// The site.
    #[serde(flatten)]
    pub site: Site,
    /// Whether some step reached it.
    pub is_reached: bool,
}
