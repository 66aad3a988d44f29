//! The directory of `--known-failures`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::Serialize;
use syncsim_runner::failure::{FailureSignature, ShrunkFailure};

use crate::error::{CliError, CliResult};
use crate::input::{list_failure_files, list_saved_failures, load_failure};
use crate::output::CampaignRecord;

#[derive(Serialize)]
pub struct SavedFailure {
    /// Relative to the directory.
    pub name: String,
    pub failure: ShrunkFailure,
    pub problem_members: BTreeSet<FailureSignature>,
}

/// Reads `directory` with its subdirectories, or the failures of an output directory. An empty directory is valid: a
/// team without known failures keeps its command.
pub fn load_known_failures(directory: &Path) -> CliResult<Vec<SavedFailure>> {
    let paths = match CampaignRecord::load(directory) {
        Ok(Some(_)) => list_failure_files(directory)?,
        _ => list_saved_failures(directory)?,
    };
    let load_file = |path: &PathBuf| {
        let file = load_failure(path)?;
        let failure = file.shrunk_failure.ok_or_else(|| {
            CliError::InvalidInput(format!(
                "known failure {} has no shrunk plan; run syncsim shrink on it",
                path.display()
            ))
        })?;
        Ok(SavedFailure {
            name: path
                .strip_prefix(directory)
                .unwrap_or(path)
                .display()
                .to_string(),
            failure,
            problem_members: file.problem_members,
        })
    };
    paths.iter().map(load_file).collect()
}
