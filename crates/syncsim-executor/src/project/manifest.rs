//! What every form of `syncsim.toml` has in common.

use std::fmt::Display;
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::ExecutorError::{self, InvalidInput};

pub const MANIFEST_NAME: &str = "syncsim.toml";
const MANIFEST_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
#[error("version is {0}, expected {MANIFEST_VERSION}")]
pub struct UnsupportedVersion(u32);

pub fn check_version(version: u32) -> Result<(), UnsupportedVersion> {
    match version {
        MANIFEST_VERSION => Ok(()),
        _ => Err(UnsupportedVersion(version)),
    }
}

/// Returns the keys that select the manifest's form. The table is empty if the file is unreadable.
pub fn read_manifest_table(directory: &Path) -> toml::Table {
    let text = read_manifest_text(directory).unwrap_or_default();
    text.parse().unwrap_or_default()
}

pub fn read_manifest_text(directory: &Path) -> Result<String, ExecutorError> {
    std::fs::read_to_string(directory.join(MANIFEST_NAME))
        .map_err(|error| report_manifest_problem(directory, error))
}

/// Parses the manifest in `directory`, and checks it with `validate`.
pub fn read_manifest<T: DeserializeOwned, E: Display>(
    directory: &Path,
    validate: impl FnOnce(&T) -> Result<(), E>,
) -> Result<T, ExecutorError> {
    let manifest = toml::from_str(&read_manifest_text(directory)?)
        .map_err(|error| report_manifest_problem(directory, error))?;
    validate(&manifest).map_err(|problem| report_manifest_problem(directory, problem))?;
    Ok(manifest)
}

/// Returns an error that names the manifest in `directory`.
pub fn report_manifest_problem(directory: &Path, problem: impl Display) -> ExecutorError {
    let path = directory.join(MANIFEST_NAME);
    InvalidInput(format!("{}: {problem}", path.display()))
}
