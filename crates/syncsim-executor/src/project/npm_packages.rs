//! Makes sure that a project's installed npm packages are the ones that it declares.
//!
//! Node looks for a package in every ancestor directory. A checkout inside another one would thus
//! get the other's packages, and any project the versions from before a `git pull`.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;
use syncsim_runner::text_file::read_text_file;

use super::command::run_tool;
use super::manifest::MAX_MANIFEST_BYTES;
use crate::ExecutorError::{self, InvalidInput};

const MANIFEST_NAME: &str = "package.json";
/// npm prefers the first.
const LOCK_FILE_NAMES: [&str; 2] = ["npm-shrinkwrap.json", "package-lock.json"];
/// npm's record of what it has installed, in the format of a lock file.
const INSTALLATION_RECORD_PATH: &str = "node_modules/.package-lock.json";
const MAX_LOCK_FILE_BYTES: usize = 256 << 20;
const DEPENDENCY_KEYS: [&str; 2] = ["dependencies", "devDependencies"];

/// Runs `npm install` wherever the project in `directory` would otherwise get undeclared packages.
pub fn install_declared_packages(directory: &Path) -> Result<(), ExecutorError> {
    for directory in list_outdated_directories(directory)? {
        let mut command = Command::new("npm");
        run_tool((command.args(["install", "--include=dev"])).current_dir(directory))?;
    }
    Ok(())
}

fn list_outdated_directories(directory: &Path) -> Result<Vec<PathBuf>, ExecutorError> {
    let directory = (directory.canonicalize()).map_err(|error| {
        InvalidInput(format!("cannot resolve {}: {error}", directory.display()))
    })?;
    let package = Package::load(&directory)?;
    let checkout = (directory.ancestors()).find(|path| path.join(".git").exists());
    let is_outside_checkout = |package: &Package| {
        checkout.is_some_and(|checkout| package.resolves_dependency_outside(checkout))
    };
    // The project may import sources, and so packages, from the rest of its checkout.
    let mut outdated_directories: Vec<PathBuf> = list_ancestors(&directory, checkout)
        .skip(1)
        .filter(|path| Package::load(path).is_ok_and(|parent| is_outside_checkout(&parent)))
        .map(Path::to_owned)
        .collect();
    if is_outside_checkout(&package) || !package.is_installed(checkout) {
        outdated_directories.push(directory);
    }
    Ok(outdated_directories)
}

/// Returns `directory` and its ancestors up to `checkout`.
fn list_ancestors<'a>(
    directory: &'a Path,
    checkout: Option<&'a Path>,
) -> impl Iterator<Item = &'a Path> {
    (directory.ancestors())
        .take_while(move |path| checkout.is_none_or(|checkout| path.starts_with(checkout)))
}

fn read_json(path: &Path, max_size_bytes: usize) -> Result<Value, ExecutorError> {
    (read_text_file(path, max_size_bytes).map_err(|error| error.to_string()))
        .and_then(|text| {
            serde_json::from_str(text.trim_start_matches('\u{feff}'))
                .map_err(|error| error.to_string())
        })
        .map_err(|problem| InvalidInput(format!("cannot read {}: {problem}", path.display())))
}

/// Returns the entries of the lock file in `directory` by path. Version 1 of the format has none.
fn read_locked_packages(directory: &Path) -> Option<Value> {
    let read_lock_file = |name| read_json(&directory.join(name), MAX_LOCK_FILE_BYTES).ok();
    let mut lock_file = LOCK_FILE_NAMES.into_iter().find_map(read_lock_file)?;
    Some(lock_file.get_mut("packages")?.take())
}

struct Package {
    /// Canonical.
    directory: PathBuf,
    manifest: Value,
}

impl Package {
    fn load(directory: &Path) -> Result<Self, ExecutorError> {
        Ok(Self {
            manifest: read_json(&directory.join(MANIFEST_NAME), MAX_MANIFEST_BYTES)?,
            directory: directory.to_owned(),
        })
    }

    fn list_dependencies<'a>(&'a self, key: &str) -> impl Iterator<Item = (&'a String, &'a Value)> {
        self.manifest[key].as_object().into_iter().flatten()
    }

    /// Returns the directory in whose `node_modules` Node finds the package `name`.
    fn find_provider(&self, name: &str) -> Option<&Path> {
        (self.directory.ancestors()).find(|path| path.join("node_modules").join(name).exists())
    }

    fn resolves_dependency_outside(&self, root: &Path) -> bool {
        (DEPENDENCY_KEYS.iter())
            .flat_map(|key| self.list_dependencies(key))
            .filter_map(|(name, _)| self.find_provider(name))
            .any(|provider| !provider.starts_with(root))
    }

    /// Returns the root of the package's workspace, or else its own directory.
    fn find_installation_root<'a>(&'a self, checkout: Option<&'a Path>) -> &'a Path {
        let has_file = |path: &Path, name| path.join(name).exists();
        let is_workspace = |path: &&Path| {
            has_file(path, "pnpm-workspace.yaml")
                || Self::load(path).is_ok_and(|parent| !parent.manifest["workspaces"].is_null())
        };
        let has_lock_file = (LOCK_FILE_NAMES.iter()).any(|name| has_file(&self.directory, name));
        let workspace = list_ancestors(&self.directory, checkout).find(is_workspace);
        (workspace.filter(|_| !has_lock_file)).unwrap_or(&self.directory)
    }

    /// A missing package of `devDependencies` is accepted, because most of those are not bundled.
    fn is_installed(&self, checkout: Option<&Path>) -> bool {
        let root = self.find_installation_root(checkout);
        let is_provided =
            |name: &str| (self.find_provider(name)).is_some_and(|path| path.starts_with(root));
        if !(self.list_dependencies("dependencies")).all(|(name, _)| is_provided(name)) {
            return false;
        }
        match read_locked_packages(root) {
            Some(packages) => {
                !self.resolves_dependency_outside(root)
                    && self.matches_lock_entry(root, &packages)
                    && has_locked_versions(root, &packages)
            }
            None => !self.has_version_outside_range(),
        }
    }

    fn matches_lock_entry(&self, root: &Path, packages: &Value) -> bool {
        let path = self.directory.strip_prefix(root).unwrap_or(root);
        let entry = &packages[&*path.to_string_lossy()];
        // Of a package that is declared under both keys, npm records one.
        let is_locked = |(name, range): (&String, &Value)| {
            DEPENDENCY_KEYS.iter().any(|key| entry[key][name] == *range)
        };
        (DEPENDENCY_KEYS.iter())
            .flat_map(|key| self.list_dependencies(key))
            .filter(|(name, _)| self.find_provider(name).is_some())
            .all(is_locked)
    }

    /// Asks npm, which can also read an installation by Yarn or pnpm, except for their own protocols.
    fn has_version_outside_range(&self) -> bool {
        let is_range = |range: &Value| {
            range
                .as_str()
                .is_some_and(|text| !text.contains([':', '/']))
        };
        let names: Vec<&String> = (DEPENDENCY_KEYS.iter())
            .flat_map(|key| self.list_dependencies(key))
            .filter(|(name, range)| is_range(range) && self.find_provider(name).is_some())
            .map(|(name, _)| name)
            .collect();
        if names.is_empty() {
            return false;
        }
        let output = Command::new("npm")
            .args(["ls", "--json", "--include=dev"])
            .current_dir(&self.directory)
            .stdin(Stdio::null())
            .output();
        let stdout = output.map(|output| output.stdout).unwrap_or_default();
        let tree: Value = serde_json::from_slice(&stdout).unwrap_or_default();
        // A member of a workspace is listed as a dependency of the root.
        let member = &tree["dependencies"][self.manifest["name"].as_str().unwrap_or_default()];
        let is_invalid =
            |node: &Value, name: &str| !node["dependencies"][name]["invalid"].is_null();
        (names.iter()).any(|name| is_invalid(&tree, name) || is_invalid(member, name))
    }
}

/// Returns false if one of the locked `packages` is installed with another version or content.
fn has_locked_versions(root: &Path, packages: &Value) -> bool {
    let record = read_json(&root.join(INSTALLATION_RECORD_PATH), MAX_LOCK_FILE_BYTES);
    let record = record.unwrap_or_default();
    let is_current = |(path, locked): (&String, &Value)| {
        let directory = root.join(path);
        // A link is a member of the workspace, or the user's choice with `npm link`.
        if !path.contains("node_modules/") || directory.is_symlink() || !directory.exists() {
            return true;
        }
        let recorded = &record["packages"][path];
        let differs = |installed: &Value, key: &str| {
            (locked[key].as_str().zip(installed[key].as_str()))
                .is_some_and(|(locked, installed)| locked != installed)
        };
        let is_git = (locked["resolved"].as_str()).is_some_and(|url| url.starts_with("git"));
        match recorded.is_null() {
            true => !Package::load(&directory)
                .is_ok_and(|package| differs(&package.manifest, "version")),
            false => {
                !differs(recorded, "version")
                    && !differs(recorded, if is_git { "resolved" } else { "integrity" })
            }
        }
    };
    packages.as_object().into_iter().flatten().all(is_current)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    struct Tree(tempfile::TempDir);

    impl Tree {
        /// The checkout `current` has version 2.0.0 of `library`.
        fn create() -> Self {
            let tree = Self(tempfile::tempdir().unwrap());
            tree.write_project("current", "dependencies", "2.0.0");
            tree.install_library("current", "2.0.0");
            tree
        }

        fn write_json(&self, path: &str, value: Value) {
            let path = self.0.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, value.to_string()).unwrap();
        }

        fn write_project(&self, directory: &str, key: &str, range: &str) {
            self.write_json(&format!("{directory}/.git"), json!(null));
            let manifest = json!({key: {"library": range}});
            self.write_json(&format!("{directory}/package.json"), manifest);
        }

        fn write_lock_file(&self, path: &str, range: &str, entry: Value) {
            let root = json!({"dependencies": {"library": range}});
            self.write_json(
                path,
                json!({"packages": {"": root, "node_modules/library": entry}}),
            );
        }

        fn install_library(&self, directory: &str, version: &str) {
            let path = format!("{directory}/node_modules/library/package.json");
            self.write_json(&path, json!({"name": "library", "version": version}));
        }

        #[track_caller]
        fn assert_outdated(&self, directory: &str, expected: &[&str]) {
            let root = self.0.path().canonicalize().unwrap();
            let expected = Vec::from_iter(expected.iter().map(|path| root.join(path)));
            assert_eq!(
                list_outdated_directories(&root.join(directory)).unwrap(),
                expected
            );
        }
    }

    #[test]
    fn checkout_never_uses_the_packages_of_another() {
        let tree = Tree::create();
        tree.assert_outdated("current", &[]);
        tree.write_project("sibling", "dependencies", "1.0.0");
        tree.assert_outdated("current/../sibling", &["sibling"]);
        for key in DEPENDENCY_KEYS {
            tree.write_project("current/nested", key, "1.0.0");
            tree.assert_outdated("current/nested", &["current/nested"]);
        }
        tree.write_json("current/nested/engine/package.json", json!({}));
        tree.assert_outdated("current/nested/engine", &["current/nested"]);
        tree.install_library("current/nested", "1.0.0");
        tree.assert_outdated("current/nested/engine", &[]);
    }

    #[test]
    fn changed_range_or_lock_file_needs_an_installation() {
        let tree = Tree::create();
        tree.write_project("current", "dependencies", "^3.0.0");
        tree.assert_outdated("current", &["current"]);
        let lock_path = "current/package-lock.json";
        tree.write_lock_file(lock_path, "^2.0.0", json!({"version": "2.0.0"}));
        tree.assert_outdated("current", &["current"]);
        tree.write_project("current", "dependencies", "^2.0.0");
        tree.assert_outdated("current", &[]);
        tree.write_lock_file(lock_path, "^2.0.0", json!({"version": "2.1.0"}));
        tree.assert_outdated("current", &["current"]);

        let create_entry = |integrity| json!({"version": "2.0.0", "integrity": integrity});
        let record_path = format!("current/{INSTALLATION_RECORD_PATH}");
        tree.write_lock_file(&record_path, "^2.0.0", create_entry("a"));
        tree.write_lock_file(lock_path, "^2.0.0", create_entry("a"));
        tree.assert_outdated("current", &[]);
        tree.write_lock_file(lock_path, "^2.0.0", create_entry("b"));
        tree.assert_outdated("current", &["current"]);
    }

    #[test]
    fn member_of_a_workspace_uses_the_packages_of_its_root() {
        let tree = Tree::create();
        let manifest = json!({"name": "engine", "dependencies": {"library": "2.0.0"}});
        tree.write_json("current/engine/package.json", manifest);
        tree.assert_outdated("current/engine", &["current/engine"]);
        tree.write_json("current/package.json", json!({"workspaces": ["engine"]}));
        let link = tree.0.path().join("current/node_modules/engine");
        std::os::unix::fs::symlink("../engine", link).unwrap();
        tree.assert_outdated("current/engine", &[]);
        tree.install_library("current", "1.0.0");
        tree.assert_outdated("current/engine", &["current/engine"]);
    }
}
