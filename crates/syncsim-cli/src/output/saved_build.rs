//! The build file in a `builds/` directory.
//!
//! It is read-only, and a hard link to the same build of another output directory if the disk has
//! one. A directory that is moved, copied or archived thus still has the whole file.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use syncsim_executor::{Build, find_user_cache_directory};
use syncsim_runner::BuildDigest;

use super::file::{AtomicFile, TEMPORARY_FILE_PREFIX, create_directory, sync_path};
use super::paths::BUILDS_DIRECTORY_NAME;
use crate::error::CliResult;

const READ_ONLY_MODE: u32 = 0o444;
/// A parent with more entries, such as `/tmp`, is not searched to its end.
const MAX_SIBLING_COUNT: usize = 4096;

/// Opens the build at `path`. The error says why that is not the build with `digest`.
pub fn open_saved_build(path: &Path, digest: BuildDigest) -> Result<Build, String> {
    match Build::open(path) {
        Ok(build) if build.get_digest() == digest => Ok(build),
        Ok(build) => Err(format!(
            "its digest is {}, not {digest}",
            build.get_digest()
        )),
        Err(error) => {
            let message = error.to_string();
            let prefix = format!("{}: ", path.display());
            Err(message.strip_prefix(&prefix).unwrap_or(&message).into())
        }
    }
}

/// Saves `build` in `directory`, which is the `builds/` of an output directory.
pub fn save_build(directory: &Path, build: &Build) -> CliResult<()> {
    let digest = build.get_digest();
    let path = directory.join(digest.to_string());
    create_directory(directory)?;
    let is_saved = open_saved_build(&path, digest).is_ok()
        || list_other_copies(directory, digest).any(|other| link_build(&other, &path, digest));
    if !is_saved {
        let mut file = AtomicFile::create(&path)?;
        file.write_with(|writer| {
            let output = writer.get_ref().as_file();
            let mode = output.metadata()?.mode() & READ_ONLY_MODE;
            // Some file systems have no modes.
            _ = output.set_permissions(Permissions::from_mode(mode));
            build.write_to(writer)
        })?;
        file.commit()?;
    }
    record_location(&path);
    sync_path(directory)
}

/// Returns where the user saved the build last, and its paths in the neighboring output directories.
fn list_other_copies(directory: &Path, digest: BuildDigest) -> impl Iterator<Item = PathBuf> {
    let name = digest.to_string();
    let recorded_path =
        get_locations_directory().and_then(|locations| locations.join(&name).read_link().ok());
    let siblings = directory.join("../..").read_dir().into_iter().flatten();
    let get_path = move |entry: fs::DirEntry| entry.path().join(BUILDS_DIRECTORY_NAME).join(&name);
    (recorded_path.into_iter()).chain(siblings.flatten().take(MAX_SIBLING_COUNT).map(get_path))
}

/// Returns false unless `source` is an intact, read-only file of this user on the disk of `path`.
fn link_build(source: &Path, path: &Path, digest: BuildDigest) -> bool {
    let is_shareable = source.symlink_metadata().is_ok_and(|metadata| {
        metadata.is_file()
            && metadata.permissions().readonly()
            && metadata.uid() == rustix::process::geteuid().as_raw()
    });
    let mut builder = tempfile::Builder::new();
    builder.prefix(TEMPORARY_FILE_PREFIX);
    let create_link = |link: &Path| fs::hard_link(source, link);
    is_shareable
        && (builder.make_in(path.parent().unwrap_or(path), create_link)).is_ok_and(|link| {
            open_saved_build(link.path(), digest).is_ok() && link.persist(path).is_ok()
        })
}

/// It has a symbolic link to the latest saved file of each build, and may be deleted at any time.
fn get_locations_directory() -> Option<PathBuf> {
    Some(find_user_cache_directory()?.join("saved-builds"))
}

/// A failure only costs a later output directory a copy.
fn record_location(path: &Path) -> Option<()> {
    let directory = get_locations_directory()?;
    fs::create_dir_all(&directory).ok()?;
    let link = directory.join(path.file_name()?);
    for entry in directory.read_dir().ok()?.flatten() {
        if entry.path() == link || !entry.path().exists() {
            _ = fs::remove_file(entry.path());
        }
    }
    symlink(path.canonicalize().ok()?, link).ok()
}
