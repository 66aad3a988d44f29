//! Compares an installation by Bun with `bun.lock`, or with the binary `bun.lockb` of Bun before 1.2.
//!
//! Bun keeps no record of an installation, so each dependency is resolved as Node does, and its version is compared.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;

use super::lock_files::{
    DEPENDENCY_KEYS, Installation, differs_from_version, list_entries, parse_yarn_1_lock,
    read_manifest, read_yaml, resolve_installed_package,
};

pub const BUN_LOCK_NAME: &str = "bun.lock";
pub const BINARY_LOCK_NAME: &str = "bun.lockb";

/// Bun prefers the text format if a project has both.
pub fn uses_binary_lock(root: &Path) -> bool {
    root.join(BINARY_LOCK_NAME).exists() && !root.join(BUN_LOCK_NAME).exists()
}

pub fn differs_from_bun_lock(installation: &Installation<'_>) -> bool {
    if uses_binary_lock(installation.root) {
        return !installation.dependencies.is_empty()
            && print_binary_lock(installation.root)
                .is_none_or(|text| differs_from_printed_lock(installation.directory, &text));
    }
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

/// Returns the lock file in the format of Yarn 1, or `None` if `bun` is missing or cannot read it.
fn print_binary_lock(root: &Path) -> Option<String> {
    let mut command = Command::new("bun");
    command.arg(BINARY_LOCK_NAME).current_dir(root);
    let output = command.stdin(Stdio::null()).output().ok()?;
    (output.status.success()).then(|| String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Checks the direct and indirect dependencies of the package in `directory` against the `text` of `print_binary_lock`.
pub fn differs_from_printed_lock(directory: &Path, text: &str) -> bool {
    let mut versions = BTreeMap::<String, Vec<String>>::new();
    for (pattern, entry) in parse_yarn_1_lock(text) {
        versions.entry(pattern).or_default().push(entry.version);
    }
    let mut directories = vec![directory.to_owned()];
    let mut visited_directories = BTreeSet::new();
    while let Some(parent) = directories.pop() {
        let manifest = read_manifest(&parent);
        let is_direct = parent == directory;
        // A bundled package comes with its parent, whatever the lock file says.
        let bundled = ["bundleDependencies", "bundledDependencies"].map(|key| &manifest[key]);
        if !is_direct && (bundled.iter()).any(|value| **value == true || value[0].is_string()) {
            continue;
        }
        let keys = (DEPENDENCY_KEYS.iter()).filter(|key| is_direct || **key != "devDependencies");
        for (name, specifier) in keys.flat_map(|key| list_entries(&manifest[key])) {
            let Some((path, specifier)) =
                resolve_installed_package(&parent, name).zip(specifier.as_str())
            else {
                continue;
            };
            // Bun prints an alias under the name of its package.
            let aliased_name =
                (specifier.strip_prefix("npm:")).and_then(|rest| Some(rest.rsplit_once('@')?.0));
            let is_outdated =
                match versions.get(&format!("{}@{specifier}", aliased_name.unwrap_or(name))) {
                    Some(versions) => versions.iter().all(|it| differs_from_version(&path, it)),
                    None => is_direct && specifier.starts_with("file:"),
                };
            if is_outdated {
                return true;
            }
            directories.extend(visited_directories.insert(path.clone()).then_some(path));
        }
    }
    false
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
        let directory = resolve_installed_package(directory, name)?;
        let (_, version) = entry[0].as_str()?.rsplit_once('@')?;
        if differs_from_version(&directory, version) {
            return Some(true);
        }
        let details = entry.as_array()?.iter().find(|value| value.is_object())?;
        (self.visited_directories.insert(directory.clone()))
            .then(|| self.has_other_version(&directory, details, &key))
    }
}
