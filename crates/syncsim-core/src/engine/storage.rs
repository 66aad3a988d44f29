//! The types of the calls on named files and syncs.

use serde::{Deserialize, Serialize};

/// An open file. It follows renames, and is valid until the file is deleted or the node stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub u32);

/// What a sync makes durable, besides all earlier creations, renames and deletions of named files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncScope {
    /// Every file and the key-value store.
    All,
    /// The content of one file.
    File(FileId),
    /// The batches of the key-value store.
    KeyValueStore,
    /// The entries of all directories, and no content.
    Directory,
}
