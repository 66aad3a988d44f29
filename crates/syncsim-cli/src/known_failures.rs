//! The directory of `--known-failures`.

use std::path::Path;

use syncsim_farm::id::Digest;
use syncsim_runner::failure::ShrunkFailure;

use crate::error::{CliError, CliResult};
use crate::input::{list_failure_files, load_failure};

/// The shrunk failures of a directory, with their file names.
pub struct KnownFailureFiles {
    pub failures: Vec<(String, ShrunkFailure)>,
    /// Equal for directories with equal names and plans.
    pub digest: String,
}

impl KnownFailureFiles {
    /// An empty directory is valid: a team without known failures keeps its command.
    pub fn load(directory: &Path) -> CliResult<Self> {
        let load_file = |path: &Path| {
            let name = path.file_name().unwrap_or_default().display().to_string();
            let failure = load_failure(path)?.shrunk_failure.ok_or_else(|| {
                CliError::InvalidInput(format!(
                    "known failure {} has no shrunk plan; run syncsim shrink on it",
                    path.display()
                ))
            })?;
            Ok((name, failure))
        };
        let paths = list_failure_files(directory)?;
        let failures = paths.iter().map(|path| load_file(path));
        let failures: Vec<_> = failures.collect::<CliResult<_>>()?;
        let content = serde_json::to_vec(&failures).expect("a failure has a JSON encoding");
        Ok(Self {
            digest: Digest::from_content(&content).to_string(),
            failures,
        })
    }
}
