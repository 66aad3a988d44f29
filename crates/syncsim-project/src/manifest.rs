//! What every form of `syncsim.toml` has in common.

use std::fmt::Display;
use std::path::Path;

use serde::de::DeserializeOwned;
use syncsim_process::manifest::{HOST_KEY, HOST_NAME};
use syncsim_runner::text_file::read_text_file;

use syncsim_executor::ExecutorError::{self, InvalidInput};

pub const MANIFEST_NAME: &str = "syncsim.toml";
/// It leaves room for the largest schema, which a manifest may hold.
pub const MAX_MANIFEST_BYTES: usize = 8 << 20;
const MAX_QUOTED_CHARACTER_COUNT: usize = 300;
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
    read_text_file(&directory.join(MANIFEST_NAME), MAX_MANIFEST_BYTES)
        .map_err(|error| report_manifest_problem(directory, error))
}

/// Parses the manifest in `directory`, and checks it with `validate`.
pub fn read_manifest<T: DeserializeOwned, E: Display>(
    directory: &Path,
    validate: impl FnOnce(&T) -> Result<(), E>,
) -> Result<T, ExecutorError> {
    let manifest = toml::from_str(&read_manifest_text(directory)?)
        .map_err(|error| report_syntax_error(directory, &error))?;
    validate(&manifest).map_err(|problem| report_manifest_problem(directory, problem))?;
    Ok(manifest)
}

/// Checks that the manifest in `directory`, if there is one, is readable and selects a known form.
pub fn check_manifest_form(directory: &Path) -> Result<(), ExecutorError> {
    let path = directory.join(MANIFEST_NAME);
    if path.symlink_metadata().is_err() {
        return Ok(());
    }
    if !path.is_file() {
        return Err(report_manifest_problem(
            directory,
            "it is not a regular file",
        ));
    }
    let table: toml::Table = (read_manifest_text(directory)?.parse())
        .map_err(|error| report_syntax_error(directory, &error))?;
    match table.get(HOST_KEY) {
        Some(host) if host.as_str() != Some(HOST_NAME) => Err(report_manifest_problem(
            directory,
            format_args!(
                "host is {:.100}, expected \"{HOST_NAME}\", or no such key for an engine that speaks \
                 the stdio protocol",
                host.to_string()
            ),
        )),
        _ => Ok(()),
    }
}

/// Checks that each of `paths`, which the manifest's `key` lists, exists.
pub fn check_listed_files<'a>(
    directory: &Path,
    key: &str,
    paths: impl IntoIterator<Item = &'a Path>,
) -> Result<(), ExecutorError> {
    for path in paths {
        if let Err(error) = directory.join(path).metadata() {
            let problem = format_args!("{key} has {path:?}, which cannot be read: {error}");
            return Err(report_manifest_problem(directory, problem));
        }
    }
    Ok(())
}

/// The parser's own text quotes the whole line, however long it is.
fn report_syntax_error(directory: &Path, error: &toml::de::Error) -> ExecutorError {
    let text = error.to_string();
    let lines = text
        .lines()
        .map(|line| format!("{line:.MAX_QUOTED_CHARACTER_COUNT$}"));
    report_manifest_problem(directory, Vec::from_iter(lines).join("\n"))
}

/// Returns an error that names the manifest in `directory`.
pub fn report_manifest_problem(directory: &Path, problem: impl Display) -> ExecutorError {
    let path = directory.join(MANIFEST_NAME);
    InvalidInput(format!("{}: {problem}", path.display()))
}
