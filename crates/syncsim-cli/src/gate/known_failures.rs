//! The directory of `--known-failures`.

use std::path::{Path, PathBuf};

use syncsim_executor::Build;
use syncsim_gate::{SavedFailure, SeedKey};

use crate::error::{CliError, CliResult};
use crate::input::{list_failure_files, list_saved_failures, load_failure};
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
        let file = load_failure(path)?;
        let seed_key = SeedKey::from(&file);
        let mut failure = file.shrunk_failure.ok_or_else(|| {
            CliError::InvalidInput(format!(
                "known failure {} has no shrunk plan; run syncsim shrink on it",
                path.display()
            ))
        })?;
        // The kinds in a file of an earlier release have the name of the checkout.
        checkout_paths.rewrite_kind(failure.violation.oracle, &mut failure.violation.kind);
        let problem_members = file.problem_members.into_iter().map(|mut member| {
            checkout_paths.rewrite_kind(member.oracle, &mut member.kind);
            member
        });
        Ok(SavedFailure {
            name: path
                .strip_prefix(directory)
                .unwrap_or(path)
                .display()
                .to_string(),
            failure,
            problem_members: problem_members.collect(),
            seed_key,
            is_from_current_build: file.build == current_build.get_digest(),
        })
    };
    paths.iter().map(load_file).collect()
}
