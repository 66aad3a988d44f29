//! The content of one file of a build.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use syncsim_blob::Blob;

use super::report_read_error;
use crate::ExecutorError;

/// A whole blob, or a range of one that holds several files.
#[derive(Clone)]
pub struct FileContent {
    pub(super) blob: Blob,
    pub(super) range: Range<usize>,
}

impl From<Blob> for FileContent {
    fn from(blob: Blob) -> Self {
        let range = 0..blob.get_id().size_bytes as usize;
        Self { blob, range }
    }
}

impl From<Vec<u8>> for FileContent {
    fn from(bytes: Vec<u8>) -> Self {
        Blob::from_content(bytes).into()
    }
}

impl FileContent {
    pub fn get_size(&self) -> u64 {
        self.range.len() as u64
    }

    pub fn get_blob(&self) -> &Blob {
        &self.blob
    }

    pub fn is_whole_blob(&self) -> bool {
        self.get_size() == self.blob.get_id().size_bytes
    }

    /// Returns this file's part of the content of its blob.
    pub fn select_bytes<'a>(&self, blob_content: &'a [u8]) -> &'a [u8] {
        &blob_content[self.range.clone()]
    }

    /// Returns the verified content.
    pub fn read_bytes(&self) -> Result<Arc<Vec<u8>>, ExecutorError> {
        let content = self.blob.read_content().map_err(report_read_error)?;
        Ok(match self.is_whole_blob() {
            true => content,
            false => Arc::new(self.select_bytes(&content).to_vec()),
        })
    }

    /// Returns the groups of `files` that are in the same blob, so that each blob is read once.
    pub fn group_by_blob<'a, K>(
        files: impl IntoIterator<Item = (K, &'a Self)>,
    ) -> Vec<(&'a Blob, Vec<(K, &'a Self)>)> {
        let mut groups = BTreeMap::new();
        for (key, content) in files {
            let entry = groups.entry(content.blob.get_id());
            let (_, members) = entry.or_insert_with(|| (&content.blob, Vec::new()));
            members.push((key, content));
        }
        groups.into_values().collect()
    }
}
