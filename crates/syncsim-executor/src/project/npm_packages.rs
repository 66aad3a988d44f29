//! Makes sure that a project's installed npm packages are the ones that it declares.
//!
//! Node looks for a package in every ancestor directory. A checkout inside another one would thus
//! get the other's packages, and any project the versions from before a `git pull`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;
use syncsim_runner::text_file::read_text_file;

use super::command::run_tool;
use super::lock_files::{
    Installation, InstalledDependency, MAX_LOCK_FILE_BYTES, PNPM_LOCK_NAME, PNPM_RECORD_PATH,
    YARN_1_RECORD_PATH, YARN_2_RECORD_PATH,
};
use super::manifest::MAX_MANIFEST_BYTES;
use crate::ExecutorError::{self, InvalidInput};

const MANIFEST_NAME: &str = "package.json";
/// npm prefers the first.
const LOCK_FILE_NAMES: [&str; 2] = ["npm-shrinkwrap.json", "package-lock.json"];
/// npm's record of what it has installed, in the format of a lock file.
const INSTALLATION_RECORD_PATH: &str = "node_modules/.package-lock.json";
/// Each manager with a file that only its installations have.
const OTHER_MANAGER_MARKERS: [(&str, &str); 3] = [
    ("pnpm", PNPM_RECORD_PATH),
    ("yarn", YARN_1_RECORD_PATH),
    ("yarn", YARN_2_RECORD_PATH),
];
/// Each manager with a file of a project whose locked versions npm ignores. It honors those of Yarn 1.
const OTHER_LOCK_MARKERS: [(&str, &str); 2] = [("pnpm", PNPM_LOCK_NAME), ("yarn", ".yarnrc.yml")];
const DEPENDENCY_KEYS: [&str; 2] = ["dependencies", "devDependencies"];

/// Runs `npm install` wherever the project in `directory` would otherwise get undeclared packages.
pub fn install_declared_packages(directory: &Path) -> Result<(), ExecutorError> {
    for directory in list_outdated_directories(directory)? {
        // npm would replace that manager's overrides, patches and links.
        if let Some(manager) = find_other_manager(&directory) {
            return Err(InvalidInput(format!(
                "the packages of {} are missing or differ from package.json or the lock file; run `{manager} install` there",
                directory.display()
            )));
        }
        let mut command = Command::new("npm");
        run_tool((command.args(["install", "--include=dev"])).current_dir(directory))?;
    }
    Ok(())
}

/// Returns the roots of the installations, the outermost first.
fn list_outdated_directories(directory: &Path) -> Result<BTreeSet<PathBuf>, ExecutorError> {
    let directory = (directory.canonicalize()).map_err(|error| {
        InvalidInput(format!("cannot resolve {}: {error}", directory.display()))
    })?;
    let project = Package::load(&directory)?;
    let checkout = (directory.ancestors()).find(|path| path.join(".git").exists());
    let project_root = project.find_installation_root(checkout);
    let mut roots = BTreeSet::new();
    if !project.has_dependencies_within(project_root) {
        roots.insert(project_root.to_owned());
    }
    // The project may import sources, and so packages, from the rest of its checkout.
    for path in list_ancestors(&directory, checkout.or(Some(project_root))) {
        if let Ok(package) = Package::load(path)
            && package.has_wrong_packages(checkout)
        {
            roots.insert(package.find_installation_root(checkout).to_owned());
        }
    }
    Ok(roots)
}

/// Returns the package manager of `root`, unless that is npm.
fn find_other_manager(root: &Path) -> Option<&'static str> {
    let has_npm_lock = LOCK_FILE_NAMES.iter().any(|name| root.join(name).exists());
    let lock_markers = OTHER_LOCK_MARKERS.into_iter().filter(|_| !has_npm_lock);
    let mut markers = OTHER_MANAGER_MARKERS.into_iter().chain(lock_markers);
    markers.find_map(|(manager, path)| root.join(path).exists().then_some(manager))
}

/// Returns whether Yarn or pnpm may install a version outside the declared range. `npm ls` cannot tell.
fn has_other_overrides(root: &Path) -> bool {
    let pnpm_lock = read_text_file(&root.join(PNPM_LOCK_NAME), MAX_LOCK_FILE_BYTES);
    pnpm_lock.is_ok_and(|text| text.lines().any(|line| line == "overrides:"))
        || Package::load(root).is_ok_and(|package| !package.manifest["resolutions"].is_null())
}

/// Returns the directory in whose `node_modules` Node finds the package `name` from `directory`.
fn find_provider<'a>(directory: &'a Path, name: &str) -> Option<&'a Path> {
    (directory.ancestors()).find(|path| path.join("node_modules").join(name).exists())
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

    fn resolves_dependency_outside(&self, root: &Path) -> bool {
        (DEPENDENCY_KEYS.iter())
            .flat_map(|key| self.list_dependencies(key))
            .filter_map(|(name, _)| find_provider(&self.directory, name))
            .any(|provider| !provider.starts_with(root))
    }

    /// Returns the root of the package's workspace, or else its own directory.
    fn find_installation_root<'a>(&'a self, checkout: Option<&'a Path>) -> &'a Path {
        let has_file = |path: &Path, name| path.join(name).exists();
        let is_workspace = |path: &&Path| {
            has_file(path, "pnpm-workspace.yaml")
                || Self::load(path).is_ok_and(|parent| !parent.manifest["workspaces"].is_null())
        };
        let has_lock_file = (LOCK_FILE_NAMES.into_iter())
            .chain(OTHER_MANAGER_MARKERS.map(|(_, path)| path))
            .any(|name| has_file(&self.directory, name));
        let workspace = list_ancestors(&self.directory, checkout).find(is_workspace);
        (workspace.filter(|_| !has_lock_file)).unwrap_or(&self.directory)
    }

    /// A missing package of `devDependencies` is accepted, because most of those are not bundled.
    fn has_dependencies_within(&self, root: &Path) -> bool {
        self.list_dependencies("dependencies").all(|(name, _)| {
            find_provider(&self.directory, name).is_some_and(|path| path.starts_with(root))
        })
    }

    /// Returns whether an import could succeed with another package than the declared one.
    fn has_wrong_packages(&self, checkout: Option<&Path>) -> bool {
        let root = self.find_installation_root(checkout);
        if let Some(checkout) = checkout {
            // Any member of a workspace may have declared a package that an outer checkout has.
            let borrows_packages = !self.manifest["workspaces"].is_null()
                && !root.join("node_modules").exists()
                && find_provider(checkout, "").is_some_and(|path| path != checkout);
            if borrows_packages || self.resolves_dependency_outside(checkout) {
                return true;
            }
        }
        match read_locked_packages(root).filter(|_| find_other_manager(root).is_none()) {
            Some(packages) => {
                !self.matches_lock_entry(root, &packages) || !has_locked_versions(root, &packages)
            }
            None => {
                (find_other_manager(root).is_some() && self.load_installation(root).is_outdated())
                    || (!has_other_overrides(root) && self.has_version_outside_range())
            }
        }
    }

    fn load_installation<'a>(&'a self, root: &'a Path) -> Installation<'a> {
        let has_overrides = has_other_overrides(root);
        let load_dependency = |(name, _): (&'a String, _)| {
            let path = (find_provider(&self.directory, name)?.join("node_modules")).join(name);
            let is_link = path.is_symlink();
            let package = Self::load(&path)
                .ok()
                .filter(|_| !is_link && !has_overrides);
            Some(InstalledDependency {
                name,
                specifiers: (DEPENDENCY_KEYS.iter().chain(&["optionalDependencies"]))
                    .filter_map(|key| self.manifest[key][name].as_str())
                    .collect(),
                version: package.and_then(|it| Some(it.manifest["version"].as_str()?.to_owned())),
                is_link,
            })
        };
        Installation {
            root,
            directory: &self.directory,
            dependencies: (DEPENDENCY_KEYS.iter())
                .flat_map(|key| self.list_dependencies(key))
                .filter_map(load_dependency)
                .collect(),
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
            .filter(|(name, _)| find_provider(&self.directory, name).is_some())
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
            .filter(|(name, range)| {
                is_range(range) && find_provider(&self.directory, name).is_some()
            })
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
        let Some((parent, name)) = path.rsplit_once("node_modules/") else {
            return true;
        };
        // A link is a member of the workspace, or the user's choice with `npm link`.
        if directory.is_symlink() {
            return true;
        }
        // An absent package fails the build if it is needed, unless another of its name takes its place.
        if !directory.exists() {
            let parent = root.join(parent);
            return !parent.exists() || find_provider(&parent, name).is_none();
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
            let expected = BTreeSet::from_iter(expected.iter().map(|path| root.join(path)));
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
        tree.assert_outdated("current/engine", &["current"]);
    }

    #[test]
    fn absent_package_of_the_lock_file_is_not_replaced_by_an_outer_one() {
        let tree = Tree::create();
        tree.write_json("current/package.json", json!({"workspaces": ["engine"]}));
        tree.write_json("current/engine/package.json", json!({}));
        let write_lock_file = |directory: &str, path: &str| {
            let lock_file = json!({"packages": {path: {"version": "2.0.0"}}});
            tree.write_json(&format!("{directory}/package-lock.json"), lock_file);
        };
        write_lock_file("current", "node_modules/absent/node_modules/library");
        tree.assert_outdated("current/engine", &[]);
        write_lock_file("current", "engine/node_modules/library");
        tree.assert_outdated("current/engine", &["current"]);

        tree.write_json("current/nested/.git", json!(null));
        tree.write_json("current/nested/engine/package.json", json!({}));
        tree.write_json(
            "current/nested/package.json",
            json!({"workspaces": ["core"]}),
        );
        tree.assert_outdated("current/nested/engine", &["current/nested"]);
        tree.write_json("current/nested/package.json", json!({}));
        write_lock_file("current/nested", "node_modules/library");
        tree.assert_outdated("current/nested/engine", &["current/nested"]);
    }

    #[test]
    fn packages_of_the_enclosing_application_are_checked() {
        let tree = Tree::create();
        tree.write_json("current/adapter/package.json", json!({}));
        tree.assert_outdated("current/adapter", &[]);
        tree.write_project("current", "dependencies", "3.0.0");
        tree.assert_outdated("current/adapter", &["current"]);
    }

    #[test]
    fn installation_of_another_manager_is_never_changed() {
        let tree = Tree::create();
        let directory = tree.0.path().join("current");
        tree.write_project("current", "dependencies", "3.0.0");
        tree.write_json("current/node_modules/.modules.yaml", json!({}));
        let error = install_declared_packages(&directory).unwrap_err();
        assert!(error.to_string().contains("pnpm install"), "{error}");
        std::fs::write(
            directory.join("pnpm-lock.yaml"),
            "overrides:\n  library: 2.0.0\n",
        )
        .unwrap();
        tree.assert_outdated("current", &[]);
        std::fs::remove_dir_all(directory.join("node_modules")).unwrap();
        let error = install_declared_packages(&directory).unwrap_err();
        assert!(error.to_string().contains("pnpm install"), "{error}");
    }

    /// The files are those of Yarn 1.22, Yarn 4 and pnpm 9, without the fields that are not read.
    #[test]
    fn changed_specifier_or_lock_file_of_another_manager_needs_an_installation() {
        let yarn_1_record = r#"{"topLevelPatterns": ["library@file:a.tgz"], "lockfileEntries":
            {"library@file:a.tgz": "file:a.tgz#digest1", "ms@^2": "https://host/ms-2.1.3.tgz"}}"#;
        let yarn_1_lock = "\"library@file:a.tgz\":\n  version \"2.0.0\"\n  resolved \"file:a.tgz#digest1\"\n\n\
            ms@^2, ms@^2.1:\n  version \"2.1.3\"\n  resolved \"https://host/ms-2.1.3.tgz\"\n";
        let yarn_2_record = "__metadata: {version: 1}\n\"engine@workspace:.\": {}\n\
            \"library@file:a.tgz#digest1\": {}\n\"ms@virtual:37f9#npm:2.1.3\": {}\n";
        let yarn_2_lock = "__metadata: {version: 8}\n\
            \"engine@workspace:.\": {resolution: \"engine@workspace:.\", dependencies: {library: \"file:a.tgz\"}}\n\
            \"library@file:a.tgz\": {version: 2.0.0, resolution: \"library@file:a.tgz#digest1\"}\n\
            \"ms@npm:^2\": {version: 2.1.3, resolution: \"ms@npm:2.1.3\"}\n";
        let pnpm_lock = "importers: {.: {dependencies: {library: {specifier: 'file:a.tgz', version: 'file:a.tgz'}}}}\n\
            packages:\n  library@file:a.tgz: {resolution: {integrity: digest1}}\n  ms@2.1.3: {}\n";
        let pnpm_records = [
            (PNPM_RECORD_PATH, "virtualStoreDir: ."),
            ("node_modules/lock.yaml", pnpm_lock),
        ];
        for (lock_name, lock, records) in [
            (
                "yarn.lock",
                yarn_1_lock,
                &[(YARN_1_RECORD_PATH, yarn_1_record)][..],
            ),
            (
                "yarn.lock",
                yarn_2_lock,
                &[(YARN_2_RECORD_PATH, yarn_2_record)],
            ),
            (PNPM_LOCK_NAME, pnpm_lock, &pnpm_records),
        ] {
            let tree = Tree::create();
            let write_file = |path: &str, text: &str| {
                std::fs::write(tree.0.path().join("current").join(path), text).unwrap();
            };
            for (path, text) in records {
                write_file(path, text);
            }
            for (specifier, (old_text, new_text), expected) in [
                ("file:a.tgz", ("", ""), &[][..]),
                ("file:b.tgz", ("", ""), &["current"]),
                ("file:b.tgz", ("a.tgz", "b.tgz"), &["current"]),
                ("file:a.tgz", ("digest1", "digest2"), &["current"]),
                ("file:a.tgz", ("2.1.3", "2.1.4"), &["current"]),
            ] {
                tree.write_project("current", "dependencies", specifier);
                write_file(lock_name, &lock.replace(old_text, new_text));
                tree.assert_outdated("current", expected);
            }
        }
    }
}
