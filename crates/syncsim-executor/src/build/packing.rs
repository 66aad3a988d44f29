//! Divides a build's files among blobs, so that a change of one file changes few of them.
//!
//! A large file is a blob of its own. Small files are concatenated in the order of their paths into
//! packs, because a blob costs a request, an fsync and a row on each store node. Whether a pack ends
//! after a file depends on that file's content, so an added or changed file moves no later boundary.
//! Equal files are stored once.

use std::collections::BTreeMap;

use syncsim_blob::{Blob, BlobId, map_in_parallel};

use super::index::{BuildLayout, Index, Location};
use super::{FileContent, report_read_error};
use crate::ExecutorError;

/// A file of this size is not packed.
pub const MIN_LARGE_FILE_BYTES: u64 = 256 << 10;
const MEAN_PACK_BYTES: u64 = 512 << 10;
const MAX_PACK_BYTES: u64 = 4 << 20;

/// Returns the index and then the other blobs.
pub(super) fn create_blobs(layout: &BuildLayout) -> Result<Vec<Blob>, ExecutorError> {
    let contents = separate_files([&layout.runner].into_iter().chain(layout.files.values()))?;
    let groups = group_files(&contents);
    let mut blobs: Vec<Blob> = Vec::new();
    let mut blob_indexes = BTreeMap::new();
    let mut locations = BTreeMap::new();
    for (members, blob) in groups
        .iter()
        .zip(map_in_parallel(&groups, |group| join_files(group)))
    {
        let blob = blob?;
        // Different files may give equal packs.
        let blob_index = *blob_indexes.entry(blob.get_id()).or_insert(blobs.len());
        blobs.extend((blob_index == blobs.len()).then_some(blob));
        let mut offset = 0;
        for id in members.iter().map(|member| member.get_id()) {
            let size_bytes = id.size_bytes as usize;
            let location = Location {
                blob_index,
                offset,
                size_bytes,
            };
            locations.insert(id, location);
            offset += size_bytes;
        }
    }
    let locate = |blob: &Blob| locations.get(&blob.get_id()).copied().unwrap_or_default();
    let file_locations = contents[1..].iter().map(locate);
    let index = Index {
        configuration: layout.configuration.clone(),
        runner: locate(&contents[0]),
        files: layout.files.keys().cloned().zip(file_locations).collect(),
    };
    blobs.insert(0, index.encode());
    Ok(blobs)
}

/// Returns one blob for each of `files`, in order.
fn separate_files<'a>(
    files: impl Iterator<Item = &'a FileContent>,
) -> Result<Vec<Blob>, ExecutorError> {
    let (whole_files, packed_files): (Vec<_>, Vec<_>) = files
        .enumerate()
        .partition(|(_, file)| file.is_whole_blob());
    let copy_blob = |(index, file): (usize, &FileContent)| (index, file.blob.clone());
    let mut blobs = BTreeMap::from_iter(whole_files.into_iter().map(copy_blob));
    let unpacked = map_in_parallel(FileContent::group_by_blob(packed_files), |(pack, files)| {
        let content = pack.read_content().map_err(report_read_error)?;
        let unpack = |(index, file): (usize, &FileContent)| {
            (
                index,
                Blob::from_content(file.select_bytes(&content).to_vec()),
            )
        };
        Ok::<_, ExecutorError>(Vec::from_iter(files.into_iter().map(unpack)))
    });
    for result in unpacked {
        blobs.extend(result?);
    }
    Ok(blobs.into_values().collect())
}

/// Returns the files of each blob.
fn group_files(files: &[Blob]) -> Vec<Vec<&Blob>> {
    let mut known_ids = std::collections::BTreeSet::new();
    let mut groups = Vec::new();
    let mut pack = Vec::new();
    let mut pack_bytes = 0;
    for file in files {
        let id = file.get_id();
        if id.size_bytes == 0 || !known_ids.insert(id) {
            continue;
        }
        if id.size_bytes >= MIN_LARGE_FILE_BYTES {
            groups.push(vec![file]);
            continue;
        }
        pack.push(file);
        pack_bytes += id.size_bytes;
        if is_end_of_pack(id) || pack_bytes >= MAX_PACK_BYTES {
            groups.push(std::mem::take(&mut pack));
            pack_bytes = 0;
        }
    }
    groups.extend((!pack.is_empty()).then_some(pack));
    groups
}

/// It is true for a share of the files that is proportional to their size.
fn is_end_of_pack(file: BlobId) -> bool {
    let prefix = file.digest.0.first_chunk().expect("a digest has 32 bytes");
    u64::from_le_bytes(*prefix) % MEAN_PACK_BYTES < file.size_bytes
}

fn join_files(files: &[&Blob]) -> Result<Blob, ExecutorError> {
    if let [file] = files {
        return Ok((*file).clone());
    }
    let size_bytes: u64 = files.iter().map(|file| file.get_id().size_bytes).sum();
    let mut content = Vec::with_capacity(size_bytes as usize);
    for file in files {
        file.copy_to(&mut content).map_err(report_read_error)?;
    }
    Ok(Blob::from_content(content))
}
