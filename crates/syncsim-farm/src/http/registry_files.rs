//! The copies of the registry that a process keeps, so that a restart does not undo a revocation.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::policy::Policy;
use crate::config::ConfigError;
use crate::config::file::{Durability, PUBLIC_MODE, read_text, replace_file};
use crate::registry::{HolderRecords, SignedRegistry};

const RETAINED_RECORDS_FILE_NAME: &str = "retained-revocations.json";

/// Other processes may write the same files, and some of them may be read-only.
#[derive(Default)]
pub(super) struct RegistryFiles {
    paths: Vec<PathBuf>,
    /// The modification time of each file at the last call of [`Self::load_changed`].
    modification_times: Vec<Option<SystemTime>>,
}

impl RegistryFiles {
    pub fn new(paths: Vec<PathBuf>) -> Self {
        Self {
            paths,
            modification_times: Vec::new(),
        }
    }

    /// Returns the intact copies, or none if no file has changed since the last call.
    pub fn load_changed(&mut self) -> Vec<SignedRegistry> {
        let read_time = |path: &PathBuf| {
            path.metadata()
                .and_then(|metadata| metadata.modified())
                .ok()
        };
        let modification_times: Vec<_> = self.paths.iter().map(read_time).collect();
        if modification_times == self.modification_times {
            return Vec::new();
        }
        let registries = self.load();
        // A file that is being copied is incomplete, and must be read again.
        if registries.is_ok() {
            self.modification_times = modification_times;
        }
        registries.unwrap_or_default()
    }

    /// Returns the intact copies. It is an error if there are only damaged ones.
    pub fn load(&self) -> Result<Vec<SignedRegistry>, ConfigError> {
        load_copies(&self.paths, SignedRegistry::load)
    }

    /// Like [`Self::load`], for [`Policy::retained_records`].
    pub fn load_retained_records(&self) -> Result<Vec<HolderRecords>, ConfigError> {
        load_copies(&self.list_retained_paths(), |path| {
            let text = path.exists().then(|| read_text(path)).transpose()?;
            (text.as_deref().map(serde_json::from_str).transpose())
                .map_err(|error| ConfigError::from_message(path, error))
        })
    }

    /// Writes the registry of `policy` to each file that has no newer one, after its retained
    /// records. It is an error if no file is writable.
    pub fn save(&self, policy: &Policy) -> Result<(), ConfigError> {
        let Some(registry) = &policy.registry else {
            return Ok(());
        };
        if !policy.retained_records.is_empty() {
            let text = serde_json::to_string(&policy.retained_records).expect("keys are strings");
            save_copies(&self.list_retained_paths(), &text, |_| false)?;
        }
        save_copies(
            &self.paths,
            registry.as_str(),
            |path| matches!(SignedRegistry::load(path), Ok(Some(saved)) if saved.replaces(registry)),
        )
    }

    fn list_retained_paths(&self) -> Vec<PathBuf> {
        let get_sibling = |path: &PathBuf| path.with_file_name(RETAINED_RECORDS_FILE_NAME);
        let mut paths = Vec::from_iter(self.paths.iter().map(get_sibling));
        paths.dedup();
        paths
    }
}

fn load_copies<T>(
    paths: &[PathBuf],
    load: impl Fn(&Path) -> Result<Option<T>, ConfigError>,
) -> Result<Vec<T>, ConfigError> {
    let mut copies = Vec::new();
    let mut last_error = None;
    for path in paths {
        match load(path) {
            Ok(copy) => copies.extend(copy),
            Err(error) => last_error = Some(error),
        }
    }
    match last_error {
        Some(error) if copies.is_empty() => Err(error),
        _ => Ok(copies),
    }
}

fn save_copies(
    paths: &[PathBuf],
    text: &str,
    has_newer_copy: impl Fn(&Path) -> bool,
) -> Result<(), ConfigError> {
    let save_file = |path: &PathBuf| match read_text(path) {
        Ok(saved_text) if saved_text == text || has_newer_copy(path) => Ok(()),
        _ => replace_file(path, text, PUBLIC_MODE, Durability::Immediate),
    };
    (paths.iter().map(save_file).reduce(Result::or)).unwrap_or(Ok(()))
}
