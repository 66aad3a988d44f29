//! Compares an installation by Bun with `bun.lock`.
//!
//! Bun keeps no record of an installation, so each dependency is resolved as Node does, and its version is compared.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::lock_files::{
    DEPENDENCY_KEYS, Installation, list_entries, normalize_version, read_yaml,
};

pub const BUN_LOCK_NAME: &str = "bun.lock";

pub fn differs_from_bun_lock(installation: &Installation<'_>) -> bool {
    // The format is JSON with trailing commas, which is valid YAML.
    let lock: Value = read_yaml(&installation.root.join(BUN_LOCK_NAME));
    let path = (installation.directory.strip_prefix(installation.root)).unwrap_or(Path::new(""));
    let workspace = &lock["workspaces"][&*path.to_string_lossy()];
    let has_other_specifier = installation.dependencies.iter().any(|dependency| {
        let locked = DEPENDENCY_KEYS.map(|key| workspace[key][dependency.name].as_str());
        (locked.iter().flatten()).all(|locked| !dependency.specifiers.contains(locked))
    });
    let member_name = workspace["name"].as_str().filter(|_| path != Path::new(""));
    let mut comparison = VersionComparison {
        packages: &lock["packages"],
        visited_directories: BTreeSet::new(),
    };
    let parents = Vec::from_iter(member_name);
    workspace.is_object()
        && (has_other_specifier
            || comparison.has_other_version(installation.directory, workspace, &parents))
}

struct VersionComparison<'a> {
    /// Each key is the path of a package in the hoisted tree, as in `debug/ms`.
    packages: &'a Value,
    visited_directories: BTreeSet<PathBuf>,
}

impl<'a> VersionComparison<'a> {
    /// Checks the direct and indirect dependencies of `entry`, which is installed in `directory` and has the key `parents`.
    fn has_other_version(
        &mut self,
        directory: &Path,
        entry: &'a Value,
        parents: &[&'a str],
    ) -> bool {
        let mut names = (DEPENDENCY_KEYS.iter()).flat_map(|key| list_entries(&entry[key]));
        names.any(|(name, _)| self.check_dependency(directory, name, parents) == Some(true))
    }

    /// Returns `None` if the dependency `name` is absent, local or already checked.
    fn check_dependency(
        &mut self,
        directory: &Path,
        name: &'a str,
        parents: &[&'a str],
    ) -> Option<bool> {
        let (key, entry) = (0..=parents.len()).rev().find_map(|length| {
            let key = [&parents[..length], &[name]].concat();
            let entry = self.packages.get(key.join("/"))?;
            Some((key, entry))
        })?;
        let directory = (directory.ancestors())
            .find_map(|path| path.join("node_modules").join(name).canonicalize().ok())
            .filter(|path| path.iter().any(|component| component == "node_modules"))?;
        let manifest: Value = read_yaml(&directory.join("package.json"));
        let (_, version) = entry[0].as_str()?.rsplit_once('@')?;
        let is_from_registry = version.starts_with(|character: char| character.is_ascii_digit());
        if is_from_registry
            && normalize_version(manifest["version"].as_str()?) != normalize_version(version)
        {
            return Some(true);
        }
        let details = entry.as_array()?.iter().find(|value| value.is_object())?;
        (self.visited_directories.insert(directory.clone()))
            .then(|| self.has_other_version(&directory, details, &key))
    }
}
