//! Makes sure that a project's installed npm packages are the ones that it declares.
//!
//! Node looks for a package in every ancestor directory. A checkout inside another one would thus
//! get the other's packages, and any project the versions from before a `git pull`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;
use syncsim_runner::text_file::read_text_file;

use super::bun_lock::{BINARY_LOCK_NAME, BUN_LOCK_NAME, differs_from_bun_lock, uses_binary_lock};
use super::command::run_tool;
use super::lock_files::{
    DEPENDENCY_KEYS, Installation, InstalledDependency, MAX_LOCK_FILE_BYTES, PNPM_LOCK_NAME,
    PNPM_RECORD_PATH, YARN_1_RECORD_PATH, YARN_2_RECORD_PATH, YARN_LOCK_NAME, is_version_range,
    read_yaml,
};
use super::manifest::MAX_MANIFEST_BYTES;
use syncsim_executor::ExecutorError::{self, InvalidInput};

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
const OTHER_LOCK_MARKERS: [(&str, &str); 4] = [
    ("pnpm", PNPM_LOCK_NAME),
    ("yarn", ".yarnrc.yml"),
    ("bun", BUN_LOCK_NAME),
    ("bun", BINARY_LOCK_NAME),
];
/// npm installs these too, and the other managers may not.
const PEER_DEPENDENCY_KEY: &str = "peerDependencies";

/// Runs `npm install` wherever the project in `directory` would otherwise get undeclared packages.
pub fn install_declared_packages(directory: &Path) -> Result<(), ExecutorError> {
    // An installation can link a local package that needs its own.
    let mut installed_roots = BTreeSet::new();
    while let Some(root) = (&list_outdated_directories(directory)? - &installed_roots).pop_first() {
        // npm would replace that manager's overrides, patches and links.
        if let Some(manager) = find_other_manager(&root) {
            let setting = if is_yarn_2_project(&root) {
                ", with `nodeLinker: node-modules` in .yarnrc.yml"
            } else if manager == "bun" && uses_binary_lock(&root) {
                ", and keep `bun` in PATH to read bun.lockb"
            } else {
                ""
            };
            return Err(InvalidInput(format!(
                "the packages of {} are missing or differ from package.json or the lock file; run `{manager} install` there{setting}",
                root.display()
            )));
        }
        let mut command = Command::new("npm");
        run_tool((command.args(["install", "--include=dev"])).current_dir(&root))?;
        installed_roots.insert(root);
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
    if !project.has_dependencies_within(project_root) || project.borrows_other_version(project_root)
    {
        roots.insert(project_root.to_owned());
    }
    // The project may import sources, and so packages, from the rest of its checkout.
    let ancestors = list_ancestors(&directory, checkout.or(Some(project_root)));
    let mut paths = Vec::from_iter(ancestors.map(Path::to_owned));
    let mut visited_paths = BTreeSet::from_iter(paths.clone());
    while let Some(path) = paths.pop() {
        let Ok(package) = Package::load(&path) else {
            continue;
        };
        let checkout = checkout.filter(|checkout| path.starts_with(checkout));
        let root = package.find_installation_root(checkout);
        let is_linked = !directory.starts_with(&path);
        if package.has_wrong_packages(checkout)
            || (is_linked && !package.has_dependencies_within("/".as_ref()))
        {
            roots.insert(root.to_owned());
        }
        let linked_paths = package.list_linked_directories(root);
        paths.extend(linked_paths.filter(|path| visited_paths.insert(path.clone())));
    }
    Ok(roots)
}

/// Returns the package manager of `root`, unless that is npm.
fn find_other_manager(root: &Path) -> Option<&'static str> {
    let has_npm_lock = LOCK_FILE_NAMES.iter().any(|name| root.join(name).exists());
    let lock_markers = OTHER_LOCK_MARKERS.into_iter().filter(|_| !has_npm_lock);
    let mut markers = OTHER_MANAGER_MARKERS.into_iter().chain(lock_markers);
    (markers.find_map(|(manager, path)| root.join(path).exists().then_some(manager)))
        .or_else(|| (!has_npm_lock && is_yarn_2_project(root)).then_some("yarn"))
}

fn is_yarn_2_project(root: &Path) -> bool {
    let lock = read_text_file(&root.join(YARN_LOCK_NAME), MAX_LOCK_FILE_BYTES);
    lock.is_ok_and(|text| text.lines().any(|line| line == "__metadata:"))
}

/// Returns true if `path`, which is relative to `root`, matches the patterns of the workspace in `root`.
fn is_workspace_member(root: &Path, path: &Path) -> bool {
    let pnpm_workspace: Value = read_yaml(&root.join("pnpm-workspace.yaml"));
    if pnpm_workspace["packages"].is_null() && root.join("pnpm-workspace.yaml").exists() {
        return true;
    }
    let manifest = Package::load(root)
        .map(|package| package.manifest)
        .unwrap_or_default();
    let lists = [
        &pnpm_workspace["packages"],
        &manifest["workspaces"],
        &manifest["workspaces"]["packages"],
    ];
    let patterns = lists.into_iter().filter_map(Value::as_array).flatten();
    let options = glob::MatchOptions {
        require_literal_separator: true,
        ..glob::MatchOptions::new()
    };
    patterns
        .filter_map(Value::as_str)
        .fold(false, |is_member, text| {
            let pattern = text
                .trim_start_matches('!')
                .trim_start_matches("./")
                .trim_end_matches('/');
            match glob::Pattern::new(pattern) {
                // The library lacks the syntax for alternatives.
                _ if pattern.contains(['{', '(']) => is_member || !text.starts_with('!'),
                Ok(pattern) if pattern.matches_path_with(path, options) => !text.starts_with('!'),
                _ => is_member,
            }
        })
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

    /// Returns the directory whose installation covers the package: the root of its workspace, that of a lock file which
    /// lists it, or else its own.
    fn find_installation_root<'a>(&'a self, checkout: Option<&'a Path>) -> &'a Path {
        let covers_package = |root: &&Path| {
            let path = self.directory.strip_prefix(root).unwrap_or(root);
            let is_locked = |packages: Value| !packages[&*path.to_string_lossy()].is_null();
            is_workspace_member(root, path) || read_locked_packages(root).is_some_and(is_locked)
        };
        let has_lock_file = (LOCK_FILE_NAMES.into_iter())
            .chain(OTHER_MANAGER_MARKERS.map(|(_, path)| path))
            .any(|name| self.directory.join(name).exists());
        let mut roots = list_ancestors(&self.directory, checkout).skip(1);
        let root = (!has_lock_file).then(|| roots.find(covers_package));
        root.flatten().unwrap_or(&self.directory)
    }

    fn list_all_dependencies(&self) -> impl Iterator<Item = (&String, &Value)> {
        (DEPENDENCY_KEYS.iter()).flat_map(|key| self.list_dependencies(key))
    }

    /// Returns the canonical directory of the dependency `name` if Node finds it through a link to a local package.
    fn find_link_target(&self, name: &str) -> Option<PathBuf> {
        let path = find_provider(&self.directory, name)?.join("node_modules");
        let target = path.join(name).canonicalize().ok()?;
        let is_installed = target
            .parent()?
            .ancestors()
            .take(2)
            .any(|it| it.ends_with("node_modules"));
        (!is_installed).then_some(target)
    }

    /// Returns the local packages that it depends on, except those that `npm link` has added from outside `root`.
    fn list_linked_directories(&self, root: &Path) -> impl Iterator<Item = PathBuf> {
        self.list_all_dependencies()
            .filter_map(move |(name, specifier)| {
                let prefixes = ["file:", "link:", "./", "../"];
                let is_path = prefixes
                    .iter()
                    .any(|prefix| specifier.as_str().is_some_and(|it| it.starts_with(prefix)));
                (self.find_link_target(name)).filter(|target| is_path || target.starts_with(root))
            })
    }

    /// Returns true if a dependency would come from outside `root`, from a package that has not declared it alike.
    fn borrows_other_version(&self, root: &Path) -> bool {
        self.list_all_dependencies().any(|dependency| {
            let is_declared =
                |owner: Self| owner.list_all_dependencies().any(|it| it == dependency);
            find_provider(&self.directory, dependency.0).is_some_and(|path| {
                !path.starts_with(root) && !Self::load(path).is_ok_and(is_declared)
            })
        })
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
            // The links in another checkout's `node_modules` lead to that checkout's members.
            let borrows_members = root.join("node_modules").is_symlink()
                && (self.list_all_dependencies())
                    .filter_map(|(name, _)| self.find_link_target(name))
                    .any(|target| !target.starts_with(checkout));
            if borrows_packages || borrows_members || self.resolves_dependency_outside(checkout) {
                return true;
            }
        }
        if let Some(manager) = find_other_manager(root) {
            let installation = self.load_installation(root);
            // npm can read such an installation too, except for tags and the manager's own protocols.
            return installation.is_outdated()
                || (manager == "bun" && differs_from_bun_lock(&installation))
                || (!has_other_overrides(root) && self.has_invalid_dependency(is_version_range));
        }
        let is_outdated = match read_locked_packages(root) {
            Some(packages) => {
                !self.matches_lock_entry(root, &packages)
                    || !has_locked_versions(root, checkout.unwrap_or(root), &packages)
            }
            None => !has_other_overrides(root) && self.has_invalid_dependency(|_| true),
        };
        is_outdated || self.has_unapplied_override()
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
                specifiers: (DEPENDENCY_KEYS.iter())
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
        let list_keys = || DEPENDENCY_KEYS.into_iter().chain([PEER_DEPENDENCY_KEY]);
        // Of a package that is declared under several keys, npm may record one.
        let is_locked =
            |(name, range): (&String, &Value)| list_keys().any(|key| entry[key][name] == *range);
        (list_keys().flat_map(|key| self.list_dependencies(key)))
            .filter(|(name, _)| find_provider(&self.directory, name).is_some())
            .all(is_locked)
    }

    /// Returns the installed packages as `npm ls` prints them.
    fn read_installed_tree(&self, options: &[&str]) -> Value {
        let output = Command::new("npm")
            .args(["ls", "--json", "--include=dev"])
            .args(options)
            .current_dir(&self.directory)
            .stdin(Stdio::null())
            .output();
        let stdout = output.map(|output| output.stdout).unwrap_or_default();
        serde_json::from_slice(&stdout).unwrap_or_default()
    }

    /// Asks npm about the dependencies whose specifier `is_checked` accepts.
    fn has_invalid_dependency(&self, is_checked: fn(&str) -> bool) -> bool {
        let names: Vec<&String> = (self.list_all_dependencies())
            .filter(|(name, specifier)| {
                // The managers differ in which of two specifiers applies.
                specifier.as_str().is_some_and(is_checked)
                    && (self.list_all_dependencies())
                        .all(|other| other.0 != *name || other.1 == *specifier)
                    && find_provider(&self.directory, name).is_some()
            })
            .map(|(name, _)| name)
            .collect();
        if names.is_empty() {
            return false;
        }
        let tree = self.read_installed_tree(&[]);
        // A member of a workspace is listed as a dependency of the root.
        let member = &tree["dependencies"][self.manifest["name"].as_str().unwrap_or_default()];
        let is_invalid =
            |node: &Value, name: &str| !node["dependencies"][name]["invalid"].is_null();
        (names.iter()).any(|name| is_invalid(&tree, name) || is_invalid(member, name))
    }

    /// The lock file does not record `overrides`. Other invalid packages, such as conflicting peers, do not count.
    fn has_unapplied_override(&self) -> bool {
        fn has_invalid_package(node: &Value, overrides: &str) -> bool {
            (node["dependencies"].as_object().into_iter().flatten()).any(|(name, child)| {
                let is_overridden = || {
                    ['"', '@']
                        .iter()
                        .any(|end| overrides.contains(&format!("\"{name}{end}")))
                };
                (!child["invalid"].is_null() && is_overridden())
                    || has_invalid_package(child, overrides)
            })
        }
        let overrides = &self.manifest["overrides"];
        !overrides.is_null()
            && has_invalid_package(
                &self.read_installed_tree(&["--all"]),
                &overrides.to_string(),
            )
    }
}

/// Returns false if one of the locked `packages` is installed with another version, content or link target.
fn has_locked_versions(root: &Path, checkout: &Path, packages: &Value) -> bool {
    let record = read_json(&root.join(INSTALLATION_RECORD_PATH), MAX_LOCK_FILE_BYTES);
    let record = record.unwrap_or_default();
    let is_current = |(path, locked): (&String, &Value)| {
        let directory = root.join(path);
        let Some((parent, name)) = path.rsplit_once("node_modules/") else {
            return true;
        };
        if let Ok(target) = directory.canonicalize() {
            if locked["link"] == true {
                let locked_target = root.join(locked["resolved"].as_str().unwrap_or_default());
                return locked_target.canonicalize().is_ok_and(|it| it == target);
            }
            // A link that leaves the checkout is the user's choice with `npm link`.
            if directory.is_symlink() && record["packages"][path]["link"] == true {
                return !target.starts_with(checkout)
                    || target.starts_with(root.join("node_modules"));
            } else if directory.is_symlink() {
                return true;
            }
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
mod tests;
