//! The backups of the backend's disks, and the restores so far.

use std::collections::BTreeMap;

use crate::id::StepId;
use crate::time::VirtualTime;
use crate::world::storage::Disk;

pub(crate) struct Backup {
    pub(crate) time: VirtualTime,
    /// In the order of `World::list_backend_devices`.
    pub(crate) disks: Vec<Disk>,
}

#[derive(Default)]
pub(crate) struct BackendBackups {
    /// By the step that will restore them.
    pub(super) backups: BTreeMap<StepId, Backup>,
    pub(super) restore_count: u32,
}
