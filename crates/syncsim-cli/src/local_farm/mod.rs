//! Farm nodes as processes on this machine.
//!
//! Each node `NAME` has the files `NAME.pid` and `NAME.log` in the farm's directory.

mod directory;
mod node;
mod process;
mod supervisor;

use std::path::Path;
use std::time::Duration;

use syncsim_farm::config::{ConfigFile, FarmDirectory, FarmOptions, StoreConfig};

pub use self::directory::{
    check_free_disk_space, check_no_foreign_farm, check_run_is_active, delete_local_farm,
};
pub use self::node::{LocalNode, list_worker_nodes};
pub use self::process::{
    NodeProcess, ProcessIdFile, count_cores, exit_with_parent, list_node_processes,
    raise_open_file_limit,
};
pub use self::supervisor::LocalFarm;
use crate::error::CliResult;
use crate::output::sync_tree;

/// Generates the certificates and configuration files of a farm, and bootstraps its store nodes.
pub fn create_farm(directory: &Path, options: &FarmOptions, validity: Duration) -> CliResult<()> {
    FarmDirectory::new(directory).generate_with_validity(options, validity)?;
    initialize_stores(directory, options)
}

/// Bootstraps the store nodes of a generated farm, and syncs all of `directory`.
fn initialize_stores(directory: &Path, options: &FarmOptions) -> CliResult<()> {
    let farm = FarmDirectory::new(directory);
    for store in 1..=options.store_addresses.len() as u64 {
        syncsim_store::initialize_store(&StoreConfig::load(&farm.get_store_config_path(store))?)?;
    }
    sync_tree(directory)
}
