//! Lists the failure files that a team has saved.

use std::io;
use std::path::{Path, PathBuf};

/// It ends the search in a cycle of symbolic links.
const MAX_DIRECTORY_DEPTH: usize = 16;
/// Files with these extensions are documentation.
const TEXT_EXTENSIONS: [&str; 2] = ["md", "txt"];
/// The subdirectory with the builds that failure files name.
const BUILDS_DIRECTORY_NAME: &str = "builds";

/// The files of a directory and its subdirectories, in sorted order.
#[derive(Debug, Default)]
pub struct FailureDirectory {
    /// The files whose names end with `.json`, in any case.
    pub failure_paths: Vec<PathBuf>,
    /// The other files, except for documentation, builds and hidden entries such as `.git`.
    pub ignored_paths: Vec<PathBuf>,
}

impl FailureDirectory {
    pub fn read(directory: &Path) -> io::Result<Self> {
        let mut listing = Self::default();
        listing.add_directory(directory, 0)?;
        Ok(listing)
    }

    fn add_directory(&mut self, directory: &Path, depth: usize) -> io::Result<()> {
        if depth > MAX_DIRECTORY_DEPTH {
            return Err(io::Error::other(format!(
                "{} is more than {MAX_DIRECTORY_DEPTH} levels below it",
                directory.display()
            )));
        }
        let entries = directory.read_dir()?.map(|entry| Ok(entry?.path()));
        let mut paths = entries.collect::<io::Result<Vec<PathBuf>>>()?;
        paths.sort();
        for path in paths {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let has_extension = |expected: &&str| {
                (path.extension()).is_some_and(|extension| extension.eq_ignore_ascii_case(expected))
            };
            let is_build = directory.ends_with(BUILDS_DIRECTORY_NAME)
                && name.parse::<crate::BuildDigest>().is_ok();
            // macOS keeps a file's attributes in `._NAME`, and Emacs its lock in `.#NAME`.
            let is_companion = name.starts_with("._") || name.starts_with(".#");
            if has_extension(&"json") && !path.is_dir() && !is_companion {
                self.failure_paths.push(path);
            } else if name.starts_with('.') || is_build {
            } else if path.is_dir() {
                self.add_directory(&path, depth + 1)?;
            } else if !TEXT_EXTENSIONS.iter().any(has_extension) {
                self.ignored_paths.push(path);
            }
        }
        Ok(())
    }
}
