//! Creates, recognizes and deletes the files of the farm of one `syncsim run`.
//!
//! A farm from `farm init` has entries of the same names. Only the marker files tell them apart, so
//! one of those exists from before the first entry until after the last.

use std::path::{Path, PathBuf};

use syncsim_farm::config::{ClientConfig, ConfigFile, FarmDirectory, FarmOptions, StoreConfig};
use syncsim_farm::identity::TeamName;

use super::initialize_stores;
use crate::error::{CliError, CliResult};
use crate::output::{
    TEMPORARY_FILE_PREFIX, create_directory, get_parent_directory, remove_path, sync_path,
    write_file_atomically,
};
use crate::terminal::print_warning;

/// Exists once the farm is bootstrapped. No campaign is submitted before that.
const INITIALIZED_FILE_NAME: &str = "initialized";
/// Exists instead while the farm is created or deleted.
const DISPOSABLE_FILE_NAME: &str = "disposable";
/// Has the machine's boot ID from the resumption of a run until its orderly end.
const BOOT_ID_FILE_NAME: &str = "boot-id";
/// Every data directory of a store node has this file.
const STORE_IDENTITY_FILE_NAME: &str = "store.json";

/// Returns false if `directory` has no local farm, or one that could never elect a leader. A file
/// that cannot be read is an error, because it does not prove that the data is lost.
pub fn has_resumable_farm(directory: &Path) -> CliResult<bool> {
    if !is_existing(&directory.join(INITIALIZED_FILE_NAME))? {
        return Ok(false);
    }
    let farm = FarmDirectory::new(directory);
    let client_config = ClientConfig::load(&farm.get_client_config_path(&TeamName::default()))?;
    let store_count = client_config.farm.store_addresses.len() as u64;
    let mut intact_count = 0;
    for store in 1..=store_count {
        let config_path = farm.get_store_config_path(store);
        if is_existing(get_parent_directory(&config_path))? {
            let data_directory = StoreConfig::load(&config_path)?.data_directory;
            intact_count += u64::from(is_existing(&data_directory.join(STORE_IDENTITY_FILE_NAME))?);
        }
    }
    let has_majority = 2 * intact_count > store_count;
    if !has_majority {
        print_warning("the local farm has lost its data, so the campaign starts anew");
    }
    Ok(has_majority)
}

/// Tells the store nodes that no seed has ended the previous run, unless the machine went down during it.
pub fn record_resumption(directory: &Path, store_count: u64) -> CliResult<()> {
    let path = directory.join(BOOT_ID_FILE_NAME);
    let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    if std::fs::read(&path).map_or(true, |previous_id| previous_id == boot_id) {
        let farm = FarmDirectory::new(directory);
        let configs =
            (1..=store_count).map(|id| StoreConfig::load(&farm.get_store_config_path(id)));
        (configs.flatten()).for_each(|config| syncsim_store::record_orderly_stop(&config));
    }
    write_file_atomically(&path, &boot_id)
}

/// Keeps a later restart of the machine from counting against a seed.
pub fn record_orderly_end(directory: &Path) {
    _ = std::fs::remove_file(directory.join(BOOT_ID_FILE_NAME));
}

/// Replaces what an earlier local farm has left in `directory`. The new farm has no credentials.
pub fn create_local_farm(directory: &Path, store_addresses: Vec<String>) -> CliResult<()> {
    check_no_foreign_farm(directory)?;
    delete_local_farm(directory)?;
    create_directory(directory)?;
    write_file_atomically(&directory.join(DISPOSABLE_FILE_NAME), b"")?;
    let options = FarmOptions {
        store_addresses,
        teams: vec![TeamName::default()],
        worker_port: 0,
    };
    FarmDirectory::new(directory).generate_configs(&options)?;
    initialize_stores(directory, &options)?;
    rename_marker(directory, DISPOSABLE_FILE_NAME, INITIALIZED_FILE_NAME)
}

/// Returns an error if a local farm in `directory` would replace the files of another farm.
pub fn check_no_foreign_farm(directory: &Path) -> CliResult<()> {
    let is_temporary = |path: &PathBuf| {
        (path.file_name())
            .is_some_and(|name| name.to_string_lossy().starts_with(TEMPORARY_FILE_PREFIX))
    };
    if has_marker(directory)? || list_farm_entries(directory)?.iter().all(is_temporary) {
        return Ok(());
    }
    Err(CliError::InvalidInput(format!(
        "{} has a farm without the file `{INITIALIZED_FILE_NAME}` that `run` writes, so it is left \
         unchanged; move it, or choose another --output-directory",
        directory.display()
    )))
}

/// Durably deletes what a local farm has written in `directory`, and `directory` if that leaves it
/// empty. Any other farm is left alone.
pub fn delete_local_farm(directory: &Path) -> CliResult<()> {
    if !has_marker(directory)? {
        return Ok(());
    }
    if is_existing(&directory.join(INITIALIZED_FILE_NAME))? {
        rename_marker(directory, INITIALIZED_FILE_NAME, DISPOSABLE_FILE_NAME)?;
    }
    (list_farm_entries(directory)?.iter()).try_for_each(|path| remove_path(path))?;
    sync_path(directory)?;
    remove_path(&directory.join(DISPOSABLE_FILE_NAME))?;
    match std::fs::remove_dir(directory) {
        Ok(()) => sync_path(get_parent_directory(directory)),
        Err(_) => sync_path(directory),
    }
}

/// Returns an error if the farm in `directory` grants no lease, which only its log would say.
pub fn check_free_disk_space(directory: &Path) -> CliResult<()> {
    let config = StoreConfig::load(&FarmDirectory::new(directory).get_store_config_path(1))?;
    let required_bytes = config.admission.get_min_leasing_disk_bytes();
    let statistics = rustix::fs::statvfs(directory)
        .map_err(|error| CliError::from_io("measure the disk of", directory)(error.into()))?;
    let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    if available_bytes >= required_bytes {
        return Ok(());
    }
    Err(CliError::Incomplete(format!(
        "the disk of {} has {} MiB free, and the local farm needs {} MiB; free some space, and the \
         same command resumes the campaign",
        directory.display(),
        available_bytes >> 20,
        required_bytes >> 20
    )))
}

/// Returns an error if `directory` has the farm of a `run` that has ended and deleted its keys.
pub fn check_run_is_active(directory: &Path) -> CliResult<()> {
    if !has_marker(directory)? {
        return Ok(());
    }
    let config_path = FarmDirectory::new(directory).get_client_config_path(&TeamName::default());
    if is_existing(&ClientConfig::load(&config_path)?.farm.private_key_file)? {
        return Ok(());
    }
    Err(CliError::Incomplete(format!(
        "the local farm in {} is not running; repeat its `syncsim run` to resume the campaign",
        directory.display()
    )))
}

fn has_marker(directory: &Path) -> CliResult<bool> {
    Ok(directory.is_dir()
        && (is_existing(&directory.join(INITIALIZED_FILE_NAME))?
            || is_existing(&directory.join(DISPOSABLE_FILE_NAME))?))
}

fn rename_marker(directory: &Path, old_name: &str, new_name: &str) -> CliResult<()> {
    let path = directory.join(old_name);
    std::fs::rename(&path, directory.join(new_name)).map_err(CliError::from_io("rename", &path))?;
    sync_path(directory)
}

fn is_existing(path: &Path) -> CliResult<bool> {
    path.try_exists().map_err(CliError::from_io("read", path))
}

fn list_farm_entries(directory: &Path) -> CliResult<Vec<PathBuf>> {
    if !is_existing(directory)? {
        return Ok(Vec::new());
    }
    let entries = (directory.read_dir())
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .map_err(CliError::from_io("read", directory))?;
    Ok((entries.iter())
        .filter(|entry| is_farm_entry(&entry.file_name().to_string_lossy()))
        .map(|entry| entry.path())
        .collect())
}

fn is_farm_entry(name: &str) -> bool {
    let node_name = (name.strip_suffix(".pid").or(name.strip_suffix(".log"))).unwrap_or(name);
    let node_number = (node_name.strip_prefix("store-")).or(node_name.strip_prefix("worker-"));
    ["authority", "clients", "worker", BOOT_ID_FILE_NAME].contains(&name)
        || name.starts_with(TEMPORARY_FILE_PREFIX)
        || node_number.is_some_and(|number| number.parse::<u32>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reboot_during_the_previous_run_makes_its_end_a_crash() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        create_local_farm(path, vec!["127.0.0.1:1".to_owned()]).unwrap();
        let is_stop_orderly = || {
            record_resumption(path, 1).unwrap();
            std::fs::remove_file(path.join("store-1/data/stopped")).is_ok()
        };
        let reboot = || std::fs::write(path.join(BOOT_ID_FILE_NAME), "other boot").unwrap();
        assert!(is_stop_orderly() && is_stop_orderly());
        reboot();
        assert!(!is_stop_orderly());
        reboot();
        record_orderly_end(path);
        assert!(is_stop_orderly());
    }
}
