//! The directory of `--known-failures`.

use std::path::{Path, PathBuf};

use syncsim_executor::Build;
use syncsim_gate::{SavedFailure, SeedKey};

use crate::error::{CliError, CliResult};
use crate::input::{list_failure_files, list_saved_failures, load_failure, rewrite_kinds};
use crate::output::{CampaignRecord, list_masked_files};

/// Reads `directory` with its subdirectories, or the failures of an output directory. An empty directory is valid: a
/// team without known failures keeps its command.
pub fn load_known_failures(
    directory: &Path,
    current_build: &Build,
) -> CliResult<Vec<SavedFailure>> {
    let paths = match CampaignRecord::load(directory) {
        Ok(Some(_)) => [
            list_failure_files(directory)?,
            list_masked_files(directory)?,
        ]
        .concat(),
        _ => list_saved_failures(directory)?,
    };
    let checkout_paths = current_build.load_checkout_paths()?;
    let load_file = |path: &PathBuf| {
        let mut file = load_failure(path)?;
        rewrite_kinds(&checkout_paths, &mut file);
        let seed_key = SeedKey::from(&file);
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
            seed_key,
            is_from_current_build: file.build == current_build.get_digest(),
        })
    };
    paths.iter().map(load_file).collect()
}
