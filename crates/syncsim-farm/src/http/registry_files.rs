//! The copies of the registry that a process keeps, so that a restart does not undo a revocation.

use std::path::PathBuf;
use std::time::SystemTime;

use crate::config::ConfigError;
use crate::config::file::{Durability, PUBLIC_MODE, replace_file};
use crate::registry::SignedRegistry;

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
        let mut registries = Vec::<SignedRegistry>::new();
        let mut last_error = None;
        for path in &self.paths {
            match SignedRegistry::load(path) {
                Ok(registry) => registries.extend(registry),
                Err(error) => last_error = Some(error),
            }
        }
        // A copy may have been written again since.
        for copy in registries.clone() {
            for other in (registries.iter_mut()).filter(|other| other.as_str() == copy.as_str()) {
                other.received_at = other.received_at.min(copy.received_at);
            }
        }
        match last_error {
            Some(error) if registries.is_empty() => Err(error),
            _ => Ok(registries),
        }
    }

    /// Writes `registry` to each file that has no newer one. It is an error if none is writable.
    pub fn save(&self, registry: &SignedRegistry) -> Result<(), ConfigError> {
        let save_file = |path: &PathBuf| match SignedRegistry::load(path) {
            Ok(Some(saved)) if saved.as_str() == registry.as_str() || saved.replaces(registry) => {
                Ok(())
            }
            _ => replace_file(path, registry.as_str(), PUBLIC_MODE, Durability::Immediate),
        };
        self.paths
            .iter()
            .map(save_file)
            .reduce(Result::or)
            .unwrap_or(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::UNIX_EPOCH;

    use super::*;
    use crate::config::{FarmDirectory, FarmOptions};

    #[test]
    fn equal_copies_have_the_time_of_the_earliest() {
        let root = tempfile::tempdir().unwrap();
        let options = FarmOptions {
            store_addresses: vec!["127.0.0.1:1".to_owned()],
            teams: vec![Default::default()],
            worker_port: 0,
        };
        FarmDirectory::new(root.path()).generate(&options).unwrap();
        let paths = ["worker", "store-1"].map(|name| root.path().join(name).join("registry.json"));
        File::open(&paths[1])
            .unwrap()
            .set_modified(UNIX_EPOCH)
            .unwrap();
        let registries = RegistryFiles::new(paths.into()).load().unwrap();
        assert_eq!(registries[0].received_at, UNIX_EPOCH);
    }
}
