//! Compares an installation by Yarn or pnpm with its lock file and with package.json.
//!
//! Each manager records what it has installed. A file that is absent or has an unknown format shows no difference.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use syncsim_runner::text_file::read_text_file;

pub const MAX_LOCK_FILE_BYTES: usize = 256 << 20;
pub const PNPM_LOCK_NAME: &str = "pnpm-lock.yaml";
pub const PNPM_RECORD_PATH: &str = "node_modules/.modules.yaml";
pub const YARN_1_RECORD_PATH: &str = "node_modules/.yarn-integrity";
pub const YARN_2_RECORD_PATH: &str = "node_modules/.yarn-state.yml";
pub const YARN_LOCK_NAME: &str = "yarn.lock";
pub const DEPENDENCY_KEYS: [&str; 3] = ["dependencies", "devDependencies", "optionalDependencies"];

/// A dependency of package.json that Node can resolve.
pub struct InstalledDependency<'a> {
    pub name: &'a str,
    /// One for each of `dependencies` and `devDependencies` that names it.
    pub specifiers: Vec<&'a str>,
    /// `None` for a symbolic link, or if `resolutions` may have selected another version.
    pub version: Option<String>,
    pub is_link: bool,
}

/// A package and the installation that it belongs to.
pub struct Installation<'a> {
    pub root: &'a Path,
    /// The package's directory, which is `root` or below it.
    pub directory: &'a Path,
    pub dependencies: Vec<InstalledDependency<'a>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct YarnEntry {
    pub version: String,
    #[serde(alias = "resolved")]
    resolution: String,
    dependencies: BTreeMap<String, String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Yarn1Record {
    top_level_patterns: Option<Vec<String>>,
    lockfile_entries: BTreeMap<String, String>,
}

impl Installation<'_> {
    pub fn is_outdated(&self) -> bool {
        // A project that has changed its manager may keep the records of an earlier one.
        let read_time = |path: &&str| self.root.join(path).metadata().ok()?.modified().ok();
        let paths = [YARN_1_RECORD_PATH, YARN_2_RECORD_PATH, PNPM_RECORD_PATH].into_iter();
        match paths.max_by_key(read_time) {
            Some(YARN_1_RECORD_PATH) => self.differs_from_yarn_1_lock(),
            Some(YARN_2_RECORD_PATH) => self.differs_from_yarn_2_lock(),
            _ => self.differs_from_pnpm_lock(),
        }
    }

    /// Returns the package's directory as a lock file names it.
    fn get_relative_directory(&self) -> String {
        match self.directory.strip_prefix(self.root) {
            Ok(path) if path != Path::new("") => path.to_string_lossy().into_owned(),
            _ => ".".into(),
        }
    }

    fn differs_from_yarn_1_lock(&self) -> bool {
        let record: Yarn1Record = read_yaml(&self.root.join(YARN_1_RECORD_PATH));
        let text = read_text_file(&self.root.join(YARN_LOCK_NAME), MAX_LOCK_FILE_BYTES);
        let lock = BTreeMap::from_iter(parse_yarn_1_lock(&text.unwrap_or_default()));
        let has_other_resolution = |(pattern, installed): (&String, &String)| {
            (lock.get(pattern)).is_some_and(|entry| entry.resolution != *installed)
        };
        let is_outdated = |dependency: &InstalledDependency| {
            let is_declared = |pattern: &String| self.matches_yarn_1_pattern(dependency, pattern);
            let entries = lock.iter().filter(|(pattern, _)| is_declared(pattern));
            (record.top_level_patterns.as_ref())
                .is_some_and(|patterns| !patterns.iter().any(is_declared))
                || has_other_version(dependency, entries.map(|(_, entry)| entry))
        };
        record.lockfile_entries.iter().any(has_other_resolution)
            || self.lacks_yarn_descriptor(&lock)
            || (self.dependencies.iter()).any(|it| !it.is_link && is_outdated(it))
    }

    /// Yarn 1 makes the path in a workspace member's specifier relative to the root.
    fn matches_yarn_1_pattern(&self, dependency: &InstalledDependency, pattern: &str) -> bool {
        let resolve_path = |directory: &Path, specifier: &str| {
            let path = specifier.strip_prefix("file:").unwrap_or(specifier);
            directory.join(path).canonicalize().ok()
        };
        let locked = (pattern.strip_prefix(dependency.name)).and_then(|it| it.strip_prefix('@'));
        locked.is_some_and(|locked| {
            dependency.specifiers.iter().any(|&declared| {
                let path = resolve_path(self.directory, declared);
                declared == locked || (path.is_some() && path == resolve_path(self.root, locked))
            })
        })
    }

    fn differs_from_yarn_2_lock(&self) -> bool {
        let lock: BTreeMap<String, YarnEntry> = read_yaml(&self.root.join(YARN_LOCK_NAME));
        let suffix = format!("@workspace:{}", self.get_relative_directory());
        let Some(workspace) = (lock.values()).find(|entry| entry.resolution.ends_with(&suffix))
        else {
            return false;
        };
        let record: BTreeMap<String, Value> = read_yaml(&self.root.join(YARN_2_RECORD_PATH));
        let resolutions = BTreeSet::from_iter(lock.values().map(|entry| &entry.resolution));
        let is_stale = |locator: &String| {
            locator != "__metadata" && !resolutions.contains(&remove_virtual_hash(locator))
        };
        let is_outdated = |dependency: &InstalledDependency| {
            let Some(locked) = workspace.dependencies.get(dependency.name) else {
                return true;
            };
            let range = locked.strip_prefix("npm:").unwrap_or(locked);
            let descriptors = [locked.clone(), format!("npm:{range}")]
                .map(|specifier| format!("{}@{specifier}", dependency.name));
            let has_descriptor = |key: &str| {
                key.split(", ")
                    .any(|part| descriptors.iter().any(|it| it == part))
            };
            let entries = lock.iter().filter(|(key, _)| has_descriptor(key));
            !(dependency.specifiers.iter()).any(|&declared| declared == locked || declared == range)
                || has_other_version(dependency, entries.map(|(_, entry)| entry))
        };
        record.keys().any(is_stale)
            || self.lacks_yarn_descriptor(&lock)
            || self.dependencies.iter().any(is_outdated)
    }

    /// Returns true if `lock` has a package, but not with the range that `resolutions` or a catalog gives it.
    fn lacks_yarn_descriptor(&self, lock: &BTreeMap<String, YarnEntry>) -> bool {
        let manifest: Value = read_yaml(&self.root.join("package.json"));
        let settings: Value = read_yaml(&self.root.join(".yarnrc.yml"));
        let resolutions = list_entries(&manifest["resolutions"]);
        let resolutions =
            Vec::from_iter(resolutions.map(|(key, range)| (key.trim_start_matches("**/"), range)));
        let catalog_ranges = (self.dependencies.iter())
            .filter(|dependency| {
                !resolutions
                    .iter()
                    .any(|(key, _)| key.contains(dependency.name))
            })
            .filter_map(|dependency| {
                let mut specifiers = dependency.specifiers.iter();
                let catalog = specifiers.find_map(|it| it.strip_prefix("catalog:"))?;
                Some((
                    dependency.name,
                    find_catalog_range(&settings, catalog, dependency.name),
                ))
            });
        let descriptors = Vec::from_iter(lock.keys().flat_map(|key| key.split(", ")));
        catalog_ranges
            .chain(resolutions.iter().copied())
            .any(|(name, range)| {
                let ranges = descriptors
                    .iter()
                    .filter_map(|it| it.strip_prefix(name)?.strip_prefix('@'));
                let ranges = Vec::from_iter(ranges.map(|it| it.trim_start_matches("npm:")));
                (range.as_str()).is_some_and(|range| {
                    is_version_range(range) && !ranges.is_empty() && !ranges.contains(&range)
                })
            })
    }

    /// Returns true if `lock` records other catalogs or overrides than the project has.
    fn has_other_pnpm_settings(&self, lock: &Value) -> bool {
        let manifest: Value = read_yaml(&self.root.join("package.json"));
        let settings: Value = read_yaml(&self.root.join("pnpm-workspace.yaml"));
        let has_other_range = |(catalog, entries): (&String, &Value)| {
            list_entries(entries).any(|(name, entry)| {
                let range = find_catalog_range(&settings, catalog, name);
                range.is_string() && *range != entry["specifier"]
            })
        };
        // Each version of pnpm reads only some of these, so one list that the lock file has suffices.
        let lists = [
            &settings["overrides"],
            &manifest["pnpm"]["overrides"],
            &manifest["resolutions"],
        ];
        let mut lists = lists.into_iter().filter(|list| list.is_object()).peekable();
        let is_locked = |list: &Value| {
            list_entries(list).all(|(key, range)| {
                !range.as_str().is_some_and(is_version_range) || lock["overrides"][key] == *range
            })
        };
        list_entries(&lock["catalogs"]).any(has_other_range)
            || (lock.is_object() && lists.peek().is_some() && !lists.any(is_locked))
    }

    /// Returns true if the dependency `name` resolves to an installed package that is not the locked `version`.
    ///
    /// `pnpm --filter OTHER add` copies every importer of the lock file into `record`, but links only those of `OTHER`.
    fn has_stale_pnpm_link(&self, name: &str, version: &str, record: &Value) -> bool {
        let Some(directory) = resolve_installed_package(self.directory, name) else {
            return false;
        };
        // The version of an alias starts with the package's name.
        let keys = [format!("{name}@{version}"), version.to_owned()];
        let snapshots = record["snapshots"].as_object();
        let without_peers = version.split(['(', '_']).next().unwrap_or_default();
        let number = without_peers.rsplit('@').next().unwrap_or_default();
        version.starts_with("link:")
            || snapshots.is_some_and(|it| !keys.iter().any(|key| it.contains_key(key)))
            || (!version.contains(':') && differs_from_version(&directory, number))
    }

    fn differs_from_pnpm_lock(&self) -> bool {
        let record: Value = read_yaml(&self.root.join(PNPM_RECORD_PATH));
        let store = record["virtualStoreDir"].as_str().unwrap_or(".pnpm");
        let installed: Value =
            read_yaml(&self.root.join("node_modules").join(store).join("lock.yaml"));
        let lock: Value = read_yaml(&self.root.join(PNPM_LOCK_NAME));
        let lock = if lock.is_null() { &installed } else { &lock };
        let directory = self.get_relative_directory();
        let overrides = Vec::from_iter(list_entries(&lock["overrides"]).map(|(key, _)| key));
        let is_outdated = |dependency: &InstalledDependency| {
            let name = dependency.name;
            let Some((specifier, version)) = find_pnpm_dependency(lock, &directory, name) else {
                return false;
            };
            let is_declared = (specifier.as_str()).is_none_or(|specifier| {
                dependency
                    .specifiers
                    .iter()
                    .any(|it| it.is_empty() || *it == specifier)
            });
            (!is_declared && !overrides.iter().any(|key| key.contains(name)))
                || find_pnpm_dependency(&installed, &directory, name)
                    .is_some_and(|(_, installed_version)| installed_version != version)
                || (version.as_str())
                    .is_some_and(|version| self.has_stale_pnpm_link(name, version, &installed))
        };
        // `pnpm --filter NAME remove` leaves entries that `lock` lacks. If a package depends on one, its own entry differs.
        let has_stale_entry = |section: &str| {
            list_entries(&installed[section]).any(|(key, entry)| {
                let locked = &lock[section][key];
                !locked.is_null()
                    && ["resolution", "dependencies", "optionalDependencies"]
                        .iter()
                        .any(|field| locked[field] != entry[field])
            })
        };
        let has_stale_dependency = |(directory, importer): (&str, &Value)| {
            let mut entries = (DEPENDENCY_KEYS.iter()).flat_map(|key| list_entries(&importer[key]));
            entries.any(|(name, _)| {
                let find_version = |lock| Some(find_pnpm_dependency(lock, directory, name)?.1);
                find_version(lock) != find_version(&installed)
            })
        };
        let mut importers = list_entries(&installed["importers"])
            .filter(|(directory, _)| !lock["importers"][directory].is_null())
            .map(|(directory, importer)| (directory.as_str(), importer))
            .chain([(".", &installed)]);
        self.dependencies.iter().any(is_outdated)
            || self.has_other_pnpm_settings(lock)
            || importers.any(has_stale_dependency)
            || ["packages", "snapshots"].into_iter().any(has_stale_entry)
    }
}

/// Returns false for a tag such as `latest`, a path, and a specifier with a protocol.
pub fn is_version_range(specifier: &str) -> bool {
    specifier.starts_with(|character: char| !character.is_alphabetic() && character != '$')
        && !specifier.contains([':', '/'])
}

/// `settings` are those of pnpm-workspace.yaml or .yarnrc.yml.
fn find_catalog_range<'a>(settings: &'a Value, catalog: &str, name: &str) -> &'a Value {
    match catalog {
        "" | "default" if settings["catalog"].is_object() => &settings["catalog"][name],
        _ => &settings["catalogs"][catalog][name],
    }
}

/// Returns true if there are `entries`, and none has the installed version of `dependency`.
fn has_other_version<'a>(
    dependency: &InstalledDependency,
    entries: impl Iterator<Item = &'a YarnEntry>,
) -> bool {
    let versions = Vec::from_iter(entries.map(|entry| &entry.version));
    dependency.version.as_ref().is_some_and(|installed| {
        !versions.is_empty()
            && (versions.iter()).all(|it| normalize_version(it) != normalize_version(installed))
    })
}

/// Returns the canonical directory of the package `name` as Node finds it from `directory`, or `None` if it is absent or local.
pub fn resolve_installed_package(directory: &Path, name: &str) -> Option<PathBuf> {
    (directory.ancestors())
        .find_map(|path| path.join("node_modules").join(name).canonicalize().ok())
        .filter(|path| {
            let mut parents = path.ancestors().skip(1).take(2);
            parents.any(|parent| parent.ends_with("node_modules"))
        })
}

/// Returns true if `version` is one of a registry, and the package in `directory` has another.
pub fn differs_from_version(directory: &Path, version: &str) -> bool {
    let manifest = read_manifest(directory);
    version.starts_with(|character: char| character.is_ascii_digit())
        && (manifest["version"].as_str())
            .is_some_and(|installed| normalize_version(installed) != normalize_version(version))
}

/// Returns null unless `directory` has a valid package.json.
pub fn read_manifest(directory: &Path) -> Value {
    let text = read_text_file(&directory.join("package.json"), MAX_LOCK_FILE_BYTES);
    serde_json::from_str(text.unwrap_or_default().trim_start_matches('\u{feff}'))
        .unwrap_or_default()
}

/// A manifest's version may have a prefix `v` or build metadata, which a registry removes.
fn normalize_version(text: &str) -> &str {
    let core = text.split('+').next().unwrap_or_default();
    core.trim_start_matches(['v', '='])
}

/// Returns the specifier and the version of the dependency `name` of the package in `directory`.
fn find_pnpm_dependency<'a>(
    lock: &'a Value,
    directory: &str,
    name: &str,
) -> Option<(&'a Value, &'a Value)> {
    // Before version 9 of the format, only a workspace has `importers`.
    let importer = match lock["importers"].is_null() && directory == "." {
        true => lock,
        false => &lock["importers"][directory],
    };
    let entry = (DEPENDENCY_KEYS.iter()).find_map(|key| importer[key].get(name))?;
    Some(match entry.is_object() {
        true => (&entry["specifier"], &entry["version"]),
        false => (&importer["specifiers"][name], entry),
    })
}

pub fn list_entries(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

/// A package with peer dependencies is installed as `NAME@virtual:HASH#REFERENCE`, and locked as `NAME@REFERENCE`.
fn remove_virtual_hash(locator: &str) -> String {
    let parts = (locator.split_once("@virtual:"))
        .and_then(|(name, rest)| Some((name, rest.split_once('#')?.1)));
    parts.map_or(locator.into(), |(name, reference)| {
        format!("{name}@{reference}")
    })
}

/// Returns the last document of the file, or the default value.
pub fn read_yaml<T: DeserializeOwned + Default>(path: &Path) -> T {
    let text = read_text_file(path, MAX_LOCK_FILE_BYTES).unwrap_or_default();
    let document = text.rsplit("\n---\n").next().unwrap_or_default();
    serde_norway::from_str(document).unwrap_or_default()
}

/// Returns each pattern with its entry, without the dependencies. The format is not YAML, and Bun can repeat a pattern.
pub fn parse_yarn_1_lock(text: &str) -> Vec<(String, YarnEntry)> {
    let mut entries = Vec::<(String, YarnEntry)>::new();
    let mut first_index = 0;
    for line in text.lines() {
        if let Some(header) = line.strip_suffix(':').filter(|_| !line.starts_with(' ')) {
            first_index = entries.len();
            let patterns = header.split(", ").map(|part| part.trim_matches('"'));
            entries.extend(patterns.map(|pattern| (pattern.to_owned(), YarnEntry::default())));
        } else if let Some((key, value)) = line.strip_prefix("  ").and_then(|it| it.split_once(' '))
        {
            for (_, entry) in &mut entries[first_index..] {
                match key {
                    "version" => entry.version = value.trim_matches('"').to_owned(),
                    "resolved" => entry.resolution = value.trim_matches('"').to_owned(),
                    _ => {}
                }
            }
        }
    }
    entries
}
