//! The downloads of builds that are in progress.

use std::collections::BTreeMap;
use std::sync::Mutex;

use futures_util::future::{BoxFuture, Shared};
use syncsim_runner::BuildDigest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DownloadOutcome {
    Saved,
    /// So many nodes lack the build that it was deleted or never confirmed.
    Absent,
    Failed,
}

/// The downloads in progress, at most one for each build. They outlive the requests for them.
#[derive(Default)]
pub(crate) struct Downloads(
    pub(super) Mutex<BTreeMap<BuildDigest, Shared<BoxFuture<'static, DownloadOutcome>>>>,
);
