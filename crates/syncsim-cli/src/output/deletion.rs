//! Deletes a campaign's results, and no file that syncsim did not write.

use std::path::{Path, PathBuf};

use syncsim_core::id::Seed;
use syncsim_farm::id::SeedRange;

use super::file::{remove_files, remove_path};
use super::paths::*;
use super::paths::{HANGS_DIRECTORY_NAME, get_relative_hang_path};
use super::record::CampaignRecord;
use crate::error::{CliError, CliResult};
use crate::local_farm::{check_no_foreign_farm, delete_local_farm};

/// Deletes the results of `saved` in `directory`, to make room for those of `requested`.
///
/// Nothing is deleted if another file has the name of one of `requested`'s failure files.
pub fn delete_results(
    directory: &Path,
    saved: &CampaignRecord,
    requested: &CampaignRecord,
) -> CliResult<()> {
    let saved_failure_paths = list_failure_paths(directory, saved.get_possible_seeds());
    let foreign_path = list_failure_paths(directory, requested.get_possible_seeds())
        .into_iter()
        .find(|path| saved_failure_paths.binary_search(path).is_err());
    if let Some(path) = foreign_path {
        return Err(CliError::InvalidInput(format!(
            "{} is no result of the saved campaign, and the new one may write a file of that name; \
             move it, or choose another --output-directory",
            path.display()
        )));
    }
    let farm_directory = directory.join(FARM_DIRECTORY_NAME);
    if requested.farm.is_none() {
        check_no_foreign_farm(&farm_directory)?;
    }
    for name in RESULT_FILE_NAMES.into_iter().chain(PROVENANCE_FILE_NAMES) {
        remove_path(&directory.join(name))?;
    }
    if saved.file_digests.contains_key(LINE_COVERAGE_FILE_NAME) {
        remove_path(&directory.join(LINE_COVERAGE_FILE_NAME))?;
    }
    delete_masked_failures(directory)?;
    remove_files(
        &[
            COMPARISON_FILE_NAME,
            COSTS_FILE_NAME,
            GATE_PROGRESS_FILE_NAME,
            PROBLEM_IDS_FILE_NAME,
        ]
        .map(|name| directory.join(name)),
    )?;
    remove_files(&saved_failure_paths)?;
    remove_files(&[directory
        .join(BUILDS_DIRECTORY_NAME)
        .join(saved.get_build_name())])?;
    delete_local_farm(&farm_directory)
}

/// Deletes the files that an earlier check of known failures wrote.
pub fn delete_masked_failures(directory: &Path) -> CliResult<()> {
    let is_result = |path: &PathBuf| {
        let get_name = || {
            let (seed, number) = path.file_stem()?.to_str()?.split_once('-')?;
            Some(get_relative_masked_path(
                Seed(seed.parse().ok()?),
                number.parse().ok()?,
            ))
        };
        get_name().is_some_and(|name| path.ends_with(name))
    };
    let entries = directory.join(MASKED_DIRECTORY_NAME).read_dir();
    let paths = entries
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    remove_files(&Vec::from_iter(paths.filter(is_result)))
}

/// Returns the existing paths that a campaign of `seeds` would write in `failures/` and `hangs/`, sorted.
fn list_failure_paths(directory: &Path, seeds: SeedRange) -> Vec<PathBuf> {
    let is_result = |path: &PathBuf| {
        let seed = (path.file_stem()).and_then(|stem| stem.to_str()?.parse().ok().map(Seed));
        seed.is_some_and(|seed| {
            let names = [
                get_relative_failure_path(seed),
                get_relative_hang_path(seed),
            ];
            seeds.get_index(seed).is_some() && names.iter().any(|name| path.ends_with(name))
        })
    };
    let entries =
        [FAILURES_DIRECTORY_NAME, HANGS_DIRECTORY_NAME].map(|name| directory.join(name).read_dir());
    let entries = entries.into_iter().flatten().flatten().flatten();
    let mut paths: Vec<_> = entries
        .map(|entry| entry.path())
        .filter(is_result)
        .collect();
    paths.sort();
    paths
}
