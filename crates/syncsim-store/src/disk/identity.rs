//! `store.json`: the format version of a data directory, and the node that it belongs to.

use serde::{Deserialize, Serialize};
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{ClusterId, StoreId};

use super::Disk;
use crate::error::StoreError;

const FILE_NAME: &str = "store.json";
const TEMPORARY_FILE_NAME: &str = "store.json.new";
const MAX_FILE_BYTES: u64 = 4096;
/// The highest version of the log entries and rows that the directory may hold. Those of all
/// earlier versions stay readable, so a migration only raises this number.
const FORMAT_VERSION: u32 = ProtocolVersion::CURRENT.0 as u32;

/// A node's position in its farm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub cluster_id: ClusterId,
    pub node_id: StoreId,
    pub node_count: u64,
}

#[derive(Serialize, Deserialize)]
struct IdentityFile {
    format_version: u32,
    identity: NodeIdentity,
    /// Whether the node may write the first log entry of a new farm.
    is_bootstrap: bool,
}

#[derive(Deserialize)]
struct FormatVersion {
    format_version: u32,
}

fn read_identity_file(disk: &dyn Disk) -> Result<Option<IdentityFile>, StoreError> {
    let Some(file) = disk.open_file(FILE_NAME)? else {
        return Ok(None);
    };
    let mut text = vec![0; file.get_length()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(0, &mut text)?;
    let describe = |error| StoreError::Corrupt(format!("{FILE_NAME}: {error}"));
    let FormatVersion { format_version } = serde_json::from_slice(&text).map_err(describe)?;
    if !(1..=FORMAT_VERSION).contains(&format_version) {
        return Err(StoreError::Config(format!(
            "the data directory has format version {format_version}, but this program reads \
             versions 1 to {FORMAT_VERSION}; run the version of syncsim that wrote it, or a later one"
        )));
    }
    serde_json::from_slice(&text).map(Some).map_err(describe)
}

fn write_identity_file(
    disk: &dyn Disk,
    identity: NodeIdentity,
    is_bootstrap: bool,
) -> Result<(), StoreError> {
    let content = IdentityFile {
        format_version: FORMAT_VERSION,
        identity,
        is_bootstrap,
    };
    let text = serde_json::to_vec_pretty(&content).expect("the identity is serializable");
    disk.remove_file(TEMPORARY_FILE_NAME)?;
    let file = disk.create_file(TEMPORARY_FILE_NAME)?;
    file.write_at(0, &text)?;
    file.sync()?;
    disk.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
    Ok(disk.sync_directory()?)
}

fn has_database(disk: &dyn Disk) -> Result<bool, StoreError> {
    Ok(disk
        .list_files()?
        .iter()
        .any(|name| name.ends_with(".redb")))
}

/// Marks an unused directory as a node of a new farm.
pub fn initialize_disk(disk: &dyn Disk, identity: NodeIdentity) -> Result<(), StoreError> {
    match read_identity_file(disk)? {
        Some(file) => check_identity(file.identity, identity)?,
        None => return write_identity_file(disk, identity, true),
    }
    match has_database(disk)? {
        false => write_identity_file(disk, identity, true),
        true => Err(StoreError::Config(format!(
            "the data directory of store node {} is already in use; to start a new farm, empty \
             the data directories of all nodes first",
            identity.node_id
        ))),
    }
}

/// Checks that the directory is this node's or unused, and returns whether it was initialized.
pub(crate) fn claim_disk(disk: &dyn Disk, identity: NodeIdentity) -> Result<bool, StoreError> {
    match read_identity_file(disk)? {
        Some(file) => {
            check_identity(file.identity, identity)?;
            // An older program must refuse the directory before it holds anything newer.
            if file.format_version < FORMAT_VERSION {
                write_identity_file(disk, identity, file.is_bootstrap)?;
            }
            Ok(file.is_bootstrap)
        }
        None if has_database(disk)? => Err(StoreError::Corrupt(format!("{FILE_NAME} is missing"))),
        None => write_identity_file(disk, identity, false).map(|()| false),
    }
}

/// Once the log has its first entry, a missing log must not look like a new farm.
pub(crate) fn end_bootstrap(disk: &dyn Disk, identity: NodeIdentity) -> Result<(), StoreError> {
    match read_identity_file(disk)? {
        Some(file) if file.is_bootstrap => write_identity_file(disk, identity, false),
        _ => Ok(()),
    }
}

fn check_identity(stored: NodeIdentity, configured: NodeIdentity) -> Result<(), StoreError> {
    if stored == configured {
        return Ok(());
    }
    let describe = |node: NodeIdentity| {
        let node_id = node.node_id;
        let node_count = node.node_count;
        format!("node {node_id} of {node_count} in farm {}", node.cluster_id)
    };
    Err(StoreError::Config(format!(
        "the data directory belongs to {}, but this is {}",
        describe(stored),
        describe(configured)
    )))
}
