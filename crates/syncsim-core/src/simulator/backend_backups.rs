//! The backups of the backend's disks, and the restores so far.

use std::collections::BTreeMap;

use super::storage::Disk;
use crate::id::StepId;
use crate::oracle::classification::BackendRestore;
use crate::time::VirtualTime;

pub(super) struct Backup {
    pub(super) time: VirtualTime,
    /// In the order of `World::list_backend_devices`.
    pub(super) disks: Vec<Disk>,
}

#[derive(Default)]
pub(super) struct BackendBackups {
    /// By the step that will restore them.
    pub(super) backups: BTreeMap<StepId, Backup>,
    /// In their order.
    pub(super) restores: Vec<BackendRestore>,
}
