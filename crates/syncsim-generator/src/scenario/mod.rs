//! Scenario files: sizes and distributions from which each seed's plan is generated.

mod keys;
mod limits;
mod sections;
mod warnings;

use std::ops::Range;

use toml::de::{DeTable, DeValue};

pub use self::keys::{
    MAX_EDIT_COUNT, MAX_ENTRY_COUNT, MAX_FAULT_COUNT, MAX_NOTEBOOK_COUNT, MAX_WEIGHT,
};
pub use self::sections::{
    Access, Bulk, ClientClass, Clocks, Connectivity, Crashes, Devices, FaultPoints, Network,
    NetworkOverride, NotebookTier, Phase, Scenario, Services, Sessions, Settlement, Storage,
    Upgrades, Workload,
};

pub const SCENARIO_VERSION: u32 = 1;
pub const MAX_SCENARIO_BYTES: usize = 1 << 20;
/// The number of characters of a line that an error message quotes.
const MAX_QUOTED_LENGTH: usize = 120;

/// An invalid scenario file. The message names the line and the value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ScenarioError {
    pub message: String,
    /// The byte range of the offending text.
    pub span: Option<Range<usize>>,
}

impl ScenarioError {
    fn new(text: &str, span: Option<Range<usize>>, problem: &str) -> Self {
        let problem = problem.trim_end();
        let Some(prefix) = span.as_ref().and_then(|span| text.get(..span.start)) else {
            return Self {
                message: problem.to_owned(),
                span: None,
            };
        };
        let line_index = prefix.matches('\n').count();
        let line = text.lines().nth(line_index).unwrap_or_default().trim();
        let is_printable = |character: &char| !character.is_control() && *character != '\u{feff}';
        let line: String = line
            .chars()
            .filter(is_printable)
            .take(MAX_QUOTED_LENGTH)
            .collect();
        Self {
            message: format!("line {} (`{line}`): {problem}", line_index + 1),
            span,
        }
    }
}

impl Scenario {
    pub const PRESET_NAMES: [&str; 4] = ["release", "quick", "wide", "bulk"];

    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        Self::parse_with_limit(text, MAX_SCENARIO_BYTES)
    }

    /// Like [`Scenario::parse`], for a text of up to `max_size_bytes`. That of [`Scenario::to_toml`] has every default, so
    /// it can be longer than its source.
    pub fn parse_with_limit(text: &str, max_size_bytes: usize) -> Result<Self, ScenarioError> {
        if text.len() > max_size_bytes {
            let problem = format!(
                "the scenario has {} bytes; the limit is {max_size_bytes}",
                text.len()
            );
            return Err(ScenarioError::new(text, None, &problem));
        }
        let convert_error =
            |error: toml::de::Error| ScenarioError::new(text, error.span(), error.message());
        let document = DeTable::parse(text).map_err(convert_error)?;
        // Every key has a default, so a truncated file would otherwise pass as a fault-free scenario.
        if document.get_ref().is_empty() {
            return Err(ScenarioError::new(
                text,
                None,
                "the scenario is empty; it needs at least one key, such as `version = 1`",
            ));
        }
        let document = DeValue::Table(document.into_inner());
        let locate_error = |error: keys::InvalidValue| {
            ScenarioError::new(
                text,
                find_span(&document, &error.path),
                &describe_value(&error),
            )
        };
        // A newer version has unknown keys, and the version is the more useful error.
        let version = toml::from_str::<VersionHeader>(text)
            .map_err(convert_error)?
            .version;
        if let Some(version) = version {
            limits::check_scenario(&Self {
                version,
                ..Self::default()
            })
            .map_err(locate_error)?;
        }
        let scenario = toml::from_str(text).map_err(convert_error)?;
        limits::check_scenario(&scenario).map_err(locate_error)?;
        Ok(scenario)
    }

    /// Checks the limits of a scenario that did not come from [`Scenario::parse`].
    pub fn validate(&self) -> Result<(), ScenarioError> {
        limits::check_scenario(self)
            .map_err(|error| ScenarioError::new("", None, &describe_value(&error)))
    }

    /// Returns the scenario file of a preset.
    pub fn get_preset_text(name: &str) -> Option<&'static str> {
        match name {
            "release" => Some(include_str!("presets/release.toml")),
            "quick" => Some(include_str!("presets/quick.toml")),
            "wide" => Some(include_str!("presets/wide.toml")),
            "bulk" => Some(include_str!("presets/bulk.toml")),
            _ => None,
        }
    }

    pub fn get_preset(name: &str) -> Option<Self> {
        Self::get_preset_text(name).map(|text| Self::parse(text).expect("every preset is valid"))
    }

    /// Returns a scenario file that states every key and parses to an equal scenario.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a valid scenario has a TOML encoding")
    }
}

#[derive(serde::Deserialize)]
struct VersionHeader {
    version: Option<u32>,
}

fn describe_value(error: &keys::InvalidValue) -> String {
    format!("invalid `{}`: {}", error.path, error.problem)
}

/// Returns the span of the value at the dotted `path`, or of its nearest ancestor in the file.
fn find_span(document: &DeValue<'_>, path: &str) -> Option<Range<usize>> {
    let mut value = document;
    let mut span = None;
    for key in path.split('.') {
        let child = match key.parse::<usize>() {
            Ok(index) => value.get(index),
            Err(_) => value.get(key),
        };
        let Some(child) = child else { break };
        (value, span) = (child.get_ref(), Some(child.span()));
    }
    span
}
