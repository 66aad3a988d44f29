//! Detects the changes of source files that Cargo misses.
//!
//! Cargo compiles a file again only if its modification time is later than the previous compilation. `cp -p`, `rsync`,
//! `tar` and `mv` can replace a file with an older one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::build_scripts::BuildScript;

/// Cargo never changes a downloaded package, which is in one of these directories of its home.
const IMMUTABLE_DIRECTORIES: [&str; 2] = ["registry/src", "git/checkouts"];
/// An editor may rename a file this long after it has written it.
const MAX_RENAME_DELAY: Duration = Duration::from_secs(1);

#[derive(PartialEq, Serialize, Deserialize)]
struct FileVersion {
    digest: String,
    modification_time: SystemTime,
}

#[derive(Serialize, Deserialize)]
struct SourceRecord {
    /// Of the latest build.
    start_time: SystemTime,
    /// `None` if that build was interrupted.
    end_time: Option<SystemTime>,
    /// The sources of all builds so far, as they were at `start_time`.
    files: BTreeMap<PathBuf, FileVersion>,
    /// By the executable of a [`BuildScript`], the digest of its inputs at `start_time`.
    #[serde(default)]
    script_digests: BTreeMap<PathBuf, String>,
}

/// The directories into which Cargo writes for one workspace, and which nothing else uses.
pub struct ArtifactDirectories<'a> {
    pub workspace_root: &'a Path,
    /// The target directory is the first.
    pub paths: Vec<PathBuf>,
}

impl ArtifactDirectories<'_> {
    /// Calls `build`, after deleting all artifacts if Cargo could take an outdated one for current.
    /// No other command changes the artifacts until the returned file is closed.
    pub fn track_sources<T>(&self, build: impl FnOnce() -> T) -> io::Result<(T, File)> {
        let record_path = self.paths[0].with_extension("json");
        fs::create_dir_all(record_path.parent().unwrap_or(&record_path))?;
        let mut options = File::options();
        let mut file = (options.read(true).write(true).create(true)).open(&record_path)?;
        // Like Cargo, this continues on a file system without locks.
        _ = file.lock();
        let text = io::read_to_string(&file)?;
        let previous: Option<SourceRecord> = serde_json::from_str(&text).ok();
        let mut record = SourceRecord {
            start_time: SystemTime::now(),
            end_time: None,
            files: BTreeMap::new(),
            script_digests: BTreeMap::new(),
        };
        for script in self.add_sources(&mut record) {
            let digest = compute_digest(&script.list_inputs());
            let path = script.executable_path;
            let previous_digest = previous
                .as_ref()
                .and_then(|it| it.script_digests.get(&path));
            if previous_digest != Some(&digest) && path.exists() {
                fs::remove_file(&path)?;
            }
            record.script_digests.insert(path, digest);
        }
        let is_stale = match previous {
            Some(previous) => {
                previous.has_undetected_change(&record) || previous.has_undetected_deletion()
            }
            None => !text.is_empty(),
        };
        if is_stale {
            for path in self.paths.iter().filter(|path| path.exists()) {
                fs::remove_dir_all(path)?;
            }
        }
        record.save_to_file(&mut file)?;
        let result = build();
        record.end_time = Some(SystemTime::now());
        for script in self.add_sources(&mut record) {
            if record.script_digests.contains_key(&script.executable_path) {
                continue;
            }
            // A new script may have run before a change during this build.
            let paths = script.list_inputs();
            if (paths.iter()).all(|path| read_change_time(path) < Some(record.start_time)) {
                (record.script_digests).insert(script.executable_path, compute_digest(&paths));
            }
        }
        record.save_to_file(&mut file)?;
        Ok((result, file))
    }

    /// Adds the files that the dep-info files of rustc and Cargo name, unless `record` has them. Returns the build scripts
    /// of local packages whose inputs no such file names.
    fn add_sources(&self, record: &mut SourceRecord) -> Vec<BuildScript> {
        let cargo_home = (std::env::var_os("CARGO_HOME").map(PathBuf::from))
            .or_else(|| Some(std::env::home_dir()?.join(".cargo")));
        let mut other_directories = self.paths.clone();
        for home in cargo_home.iter().map(|home| self.workspace_root.join(home)) {
            other_directories.extend(IMMUTABLE_DIRECTORIES.map(|name| home.join(name)));
        }
        let is_source = |path: &Path| !other_directories.iter().any(|it| path.starts_with(it));
        let mut paths = BTreeSet::new();
        let mut scripts = Vec::new();
        for directory in &self.paths {
            let entries = WalkDir::new(directory).into_iter().filter_entry(|entry| {
                !["incremental", ".fingerprint", "out"]
                    .iter()
                    .any(|name| entry.file_name() == *name)
            });
            for entry in entries.flatten() {
                if entry.path().extension().is_some_and(|it| it == "d") {
                    let text = fs::read_to_string(entry.path()).unwrap_or_default();
                    let sources = Vec::from_iter(
                        parse_dep_info(&text).map(|it| self.workspace_root.join(it)),
                    );
                    let source = sources.first().filter(|path| is_source(path));
                    scripts
                        .extend(source.and_then(|it| BuildScript::from_dep_info(entry.path(), it)));
                    paths.extend(sources);
                }
            }
        }
        // A build script can depend on a directory.
        let list_files = |path: &PathBuf| {
            (WalkDir::new(path).into_iter()).filter_entry(|entry| {
                let is_generated =
                    entry.file_name() == ".git" || entry.path().join("CACHEDIR.TAG").exists();
                is_source(entry.path()) && !is_generated
            })
        };
        for entry in paths.iter().flat_map(list_files).flatten() {
            let path = entry.into_path();
            if path.to_str().is_some()
                && !record.files.contains_key(&path)
                && let Some(version) = read_version(&path)
            {
                record.files.insert(path, version);
            }
        }
        scripts
    }
}

impl SourceRecord {
    fn has_undetected_change(&self, current: &Self) -> bool {
        current.files.iter().any(|(path, version)| {
            let time = version.modification_time;
            let is_detected = || match self.end_time {
                Some(end_time) if time > end_time => true,
                // Cargo has compiled the file either before it was written, or with this content.
                _ => time > self.start_time && was_written_in_place(path, time),
            };
            let is_changed = match self.files.get(path) {
                Some(previous) => previous != version,
                // The file was missing, or an interrupted build has not recorded it.
                None => read_change_time(path).is_some_and(|it| it > self.start_time),
            };
            is_changed && !is_detected()
        })
    }

    /// In a directory that a build script watches, Cargo detects a deletion only by the directory's later time.
    fn has_undetected_deletion(&self) -> bool {
        self.files.keys().filter(|path| !path.exists()).any(|path| {
            let metadata = path.ancestors().find_map(|parent| parent.metadata().ok());
            let time = metadata.and_then(|metadata| metadata.modified().ok());
            time <= Some(self.end_time.unwrap_or(self.start_time))
        })
    }

    fn save_to_file(&self, file: &mut File) -> io::Result<()> {
        let bytes = serde_json::to_vec(self)?;
        file.rewind()?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)
    }
}

fn compute_digest(paths: &[PathBuf]) -> String {
    let mut hasher = blake3::Hasher::new();
    for path in paths {
        let digest = read_version(path).map(|version| version.digest);
        hasher.update(format!("{path:?} {digest:?}\n").as_bytes());
    }
    hasher.finalize().to_string()
}

fn read_version(path: &Path) -> Option<FileVersion> {
    let metadata = path.metadata().ok().filter(fs::Metadata::is_file)?;
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path).ok()?).ok()?;
    Some(FileVersion {
        digest: hasher.finalize().to_string(),
        modification_time: metadata.modified().ok()?.max(SystemTime::UNIX_EPOCH),
    })
}

/// Returns the inode's `ctime`, which no program can set.
fn read_change_time(path: &Path) -> Option<SystemTime> {
    let metadata = path.metadata().ok()?;
    let seconds = metadata.ctime().try_into().ok()?;
    Some(SystemTime::UNIX_EPOCH + Duration::new(seconds, metadata.ctime_nsec() as u32))
}

fn was_written_in_place(path: &Path, modification_time: SystemTime) -> bool {
    read_change_time(path).is_some_and(|time| time <= modification_time + MAX_RENAME_DELAY)
}

/// Returns the prerequisites of the Makefile rules in `text`.
fn parse_dep_info(text: &str) -> impl Iterator<Item = String> {
    let rules = text.lines().filter(|line| !line.starts_with('#'));
    let lists = rules.filter_map(|line| Some(line.split_once(": ")?.1.replace("\\ ", "\0")));
    lists.flat_map(|list| {
        let paths = list.split(' ').filter(|path| !path.is_empty());
        Vec::from_iter(paths.map(|path| path.replace('\0', " ")))
    })
}
