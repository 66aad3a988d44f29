//! The downloads of builds that are in progress.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use futures_util::future::{BoxFuture, Shared};
use syncsim_farm::id::StoreId;
use syncsim_farm::transfer_window::TransferWindow;
use syncsim_runner::BuildDigest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DownloadOutcome {
    Saved,
    /// So many nodes lack the build that it was deleted or never confirmed.
    Absent,
    Failed,
}

#[derive(Default)]
pub(crate) struct Downloads {
    /// At most one for each build. They outlive the requests for them.
    pub(super) active: Mutex<BTreeMap<BuildDigest, Shared<BoxFuture<'static, DownloadOutcome>>>>,
    /// The blobs of the state that the last repair has found on no node.
    pub(super) lost_blobs: Mutex<BTreeSet<BuildDigest>>,
    windows: Mutex<BTreeMap<StoreId, Arc<TransferWindow>>>,
}

impl Downloads {
    pub(super) fn get_window(&self, source: StoreId) -> Arc<TransferWindow> {
        let mut windows = self.windows.lock().unwrap();
        windows.entry(source).or_default().clone()
    }

    pub fn is_lost(&self, blob: BuildDigest) -> bool {
        self.lost_blobs.lock().unwrap().contains(&blob)
    }
}
