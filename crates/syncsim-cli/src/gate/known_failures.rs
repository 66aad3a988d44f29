//! The directory of `--known-failures`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::Serialize;
use syncsim_runner::failure::{FailureSignature, ShrunkFailure};

use crate::error::{CliError, CliResult};
use crate::input::{is_json_path, list_directory, list_failure_files, load_failure};
use crate::output::CampaignRecord;
use crate::terminal::print_warning;

/// It ends the search in a cycle of symbolic links.
const MAX_DIRECTORY_DEPTH: usize = 16;
/// Files with these extensions are documentation. Any other file that is not read gets a warning.
const TEXT_EXTENSIONS: [&str; 2] = ["md", "txt"];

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
    let mut paths = Vec::new();
    match CampaignRecord::load(directory) {
        Ok(Some(_)) => paths = list_failure_files(directory)?,
        _ => collect_json_paths(directory, 0, &mut paths)?,
    }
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

/// Adds the paths in sorted order. Hidden entries, such as `.git` and `.gitkeep`, are skipped unless they are JSON files.
fn collect_json_paths(directory: &Path, depth: usize, paths: &mut Vec<PathBuf>) -> CliResult<()> {
    if depth > MAX_DIRECTORY_DEPTH {
        return Err(CliError::InvalidInput(format!(
            "{} is more than {MAX_DIRECTORY_DEPTH} levels below the directory of --known-failures",
            directory.display()
        )));
    }
    let mut entries = list_directory(directory)?;
    entries.sort();
    for path in entries {
        let is_hidden =
            (path.file_name()).is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
        let extension = path.extension().unwrap_or_default();
        if is_json_path(&path) && !path.is_dir() {
            paths.push(path);
        } else if path.is_dir() && !is_hidden {
            collect_json_paths(&path, depth + 1, paths)?;
        } else if !is_hidden
            && !TEXT_EXTENSIONS
                .iter()
                .any(|text| extension.eq_ignore_ascii_case(text))
        {
            print_warning(format_args!(
                "{} is not read as a known failure, because its name does not end with .json",
                path.display()
            ));
        }
    }
    Ok(())
}
