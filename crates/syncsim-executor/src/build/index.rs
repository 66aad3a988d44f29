//! The blob that says where in the other blobs the runner and each file are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_blob::Blob;
use syncsim_runner::protocol::{EngineConfiguration, append_message, decode_value};

use super::{FileContent, report_corruption, report_read_error};
use crate::ExecutorError::{self, InvalidInput};

/// Enough for half a million files.
const MAX_INDEX_BYTES: u64 = 64 << 20;

/// What an index describes.
#[derive(Clone)]
pub struct BuildLayout {
    pub configuration: EngineConfiguration,
    pub runner: FileContent,
    pub files: BTreeMap<String, FileContent>,
}

/// An empty file has the default location.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Location {
    /// Among the blobs after the index.
    pub blob_index: usize,
    pub offset: usize,
    pub size_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Index {
    pub configuration: EngineConfiguration,
    pub runner: Location,
    pub files: BTreeMap<String, Location>,
}

impl Index {
    pub fn encode(&self) -> Blob {
        let mut bytes = Vec::new();
        append_message(&mut bytes, self);
        Blob::from_content(bytes)
    }
}

pub(super) fn decode_index(index: &Blob, blobs: &[Blob]) -> Result<BuildLayout, ExecutorError> {
    let index_bytes = index.get_id().size_bytes;
    if index_bytes > MAX_INDEX_BYTES {
        return Err(InvalidInput(format!(
            "the build's paths and settings have {index_bytes} bytes; the limit is {MAX_INDEX_BYTES}"
        )));
    }
    let bytes = index.read_content().map_err(report_read_error)?;
    let (index, _): (Index, _) = decode_message(&bytes)?;
    let find_content = |location: Location| {
        let blob = blobs.get(location.blob_index)?.clone();
        let range = location.offset..location.offset.checked_add(location.size_bytes)?;
        (range.end as u64 <= blob.get_id().size_bytes).then_some(FileContent { blob, range })
    };
    // An empty runner has no blob, and is reported as no runner.
    let empty_content = FileContent::from(Vec::new());
    let get_content = |location: Location| match location.size_bytes {
        0 => Ok(empty_content.clone()),
        _ => find_content(location).ok_or_else(report_corruption),
    };
    Ok(BuildLayout {
        configuration: index.configuration,
        runner: get_content(index.runner)?,
        files: (index.files.into_iter())
            .map(|(path, location)| Ok((path, get_content(location)?)))
            .collect::<Result<_, ExecutorError>>()?,
    })
}

/// Returns the length-prefixed value at the start of `bytes`, and the bytes after it.
pub(super) fn decode_message<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), ExecutorError> {
    let (message, rest) = (bytes.split_first_chunk())
        .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
        .ok_or_else(report_corruption)?;
    let value = decode_value(message).map_err(|_| report_corruption())?;
    Ok((value, rest))
}
