//! The error for a build that is too large, which lists its largest files.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use syncsim_blob::{BlobListError, MAX_BUILD_BYTES};

use super::BuildLayout;
use crate::ExecutorError::{self, InvalidInput};

const LISTED_FILE_COUNT: usize = 10;

/// Adds up the sizes of a project's files before they are read.
#[derive(Default)]
pub struct SizeBudget {
    /// By device and inode, so that a file with several paths counts once.
    files: BTreeMap<(u64, u64), (u64, PathBuf)>,
    total_bytes: u64,
    /// It counts each path, as the memory for the files' content does.
    read_bytes: u64,
}

impl SizeBudget {
    /// Counts a file. One that cannot be read is left for its reader to report.
    pub fn add_file(&mut self, path: &Path) {
        if let Ok(metadata) = path.metadata() {
            let entry = (metadata.len(), path.components().collect());
            let previous = self.files.insert((metadata.dev(), metadata.ino()), entry);
            self.total_bytes += previous.map_or(metadata.len(), |_| 0);
            self.read_bytes += metadata.len();
        }
    }

    pub fn count_bytes(&self) -> u64 {
        self.read_bytes
    }

    pub fn check_limit(&self) -> Result<(), ExecutorError> {
        let size_bytes = self.total_bytes.max(self.read_bytes / 2);
        if size_bytes <= MAX_BUILD_BYTES {
            return Ok(());
        }
        let files = (self.files.values()).map(|(size, path)| (*size, path.display()));
        let problem = format!(
            "the build's files have at least {} bytes; the limit is {MAX_BUILD_BYTES}",
            self.read_bytes
        );
        Err(report_largest_files(problem, files))
    }
}

pub(super) fn report_invalid_size(error: BlobListError, layout: &BuildLayout) -> ExecutorError {
    let files = (layout.files.iter()).map(|(path, content)| (content.get_size(), path.as_str()));
    report_largest_files(
        error,
        files.chain([(layout.runner.get_size(), "the runner")]),
    )
}

fn report_largest_files(
    problem: impl Display,
    files: impl Iterator<Item = (u64, impl Display)>,
) -> ExecutorError {
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|(size_bytes, _)| std::cmp::Reverse(*size_bytes));
    let mut message = format!("{problem}. Its largest files are:");
    for (size_bytes, path) in files.iter().take(LISTED_FILE_COUNT) {
        let mebibytes = *size_bytes as f64 / f64::from(1 << 20);
        _ = write!(message, "\n{mebibytes:10.1} MiB  {path}");
    }
    InvalidInput(message)
}
