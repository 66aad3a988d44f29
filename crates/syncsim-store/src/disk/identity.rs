//! `store.json`: the format version of a data directory, and the node that it belongs to.

use std::path::Path;

use serde::{Deserialize, Serialize};
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{ClusterId, StoreId};

use super::{Disk, LOG_FILE_NAME};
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskPhase {
    /// The node may write the first log entry of a new farm.
    Bootstrap,
    /// The node has started without a log, and has not recovered since. The directory may lack
    /// data that the node has confirmed.
    Rebuilding,
    Complete,
}

#[derive(Serialize, Deserialize)]
struct IdentityFile {
    format_version: u32,
    identity: NodeIdentity,
    is_bootstrap: bool,
    #[serde(default)]
    is_rebuilding: bool,
}

impl IdentityFile {
    fn get_phase(&self) -> DiskPhase {
        match (self.is_bootstrap, self.is_rebuilding) {
            (true, _) => DiskPhase::Bootstrap,
            (false, true) => DiskPhase::Rebuilding,
            (false, false) => DiskPhase::Complete,
        }
    }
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

pub(crate) fn write_identity_file(
    disk: &dyn Disk,
    identity: NodeIdentity,
    phase: DiskPhase,
) -> Result<(), StoreError> {
    let content = IdentityFile {
        format_version: FORMAT_VERSION,
        identity,
        is_bootstrap: phase == DiskPhase::Bootstrap,
        is_rebuilding: phase == DiskPhase::Rebuilding,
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

/// Returns whether the directory at `path` has the log of the node `identity`, and is not being rebuilt.
pub(crate) fn is_directory_complete(path: &Path, identity: NodeIdentity) -> bool {
    let text = std::fs::read(path.join(FILE_NAME)).unwrap_or_default();
    let file = serde_json::from_slice::<IdentityFile>(&text);
    file.is_ok_and(|file| file.identity == identity && file.get_phase() == DiskPhase::Complete)
        && (path.join(LOG_FILE_NAME).metadata()).is_ok_and(|metadata| metadata.len() > 0)
}

/// Marks an unused directory as a node of a new farm.
pub fn initialize_disk(disk: &dyn Disk, identity: NodeIdentity) -> Result<(), StoreError> {
    match read_identity_file(disk)? {
        Some(file) => check_identity(file.identity, identity)?,
        None => return write_identity_file(disk, identity, DiskPhase::Bootstrap),
    }
    match has_database(disk)? {
        false => write_identity_file(disk, identity, DiskPhase::Bootstrap),
        true => Err(StoreError::Config(format!(
            "the data directory of store node {} is already in use; to start a new farm, empty \
             the data directories of all nodes first",
            identity.node_id
        ))),
    }
}

/// Checks that the directory is this node's or unused, and returns its phase.
pub(crate) fn claim_disk(disk: &dyn Disk, identity: NodeIdentity) -> Result<DiskPhase, StoreError> {
    match read_identity_file(disk)? {
        Some(file) => {
            check_identity(file.identity, identity)?;
            // An older program must refuse the directory before it holds anything newer.
            if file.format_version < FORMAT_VERSION {
                write_identity_file(disk, identity, file.get_phase())?;
            }
            Ok(file.get_phase())
        }
        None if has_database(disk)? => Err(StoreError::Corrupt(format!("{FILE_NAME} is missing"))),
        None => {
            write_identity_file(disk, identity, DiskPhase::Rebuilding)?;
            Ok(DiskPhase::Rebuilding)
        }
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
