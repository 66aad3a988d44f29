//! The format of a build file: compressed chunks in slots of a fixed size, so that chunks can be
//! written in any order and served without compressing them again. The file is sparse.

use std::io;

use syncsim_farm::limits::BUILD_CHUNK_BYTES;
use syncsim_farm::message::{BuildChunk, BuildManifest};
use syncsim_runner::BuildDigest;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::DiskFile;

/// The length and the checksum of the chunk, 8 bytes each.
const HEADER_BYTES: usize = 16;
/// zstd expands incompressible input by less than 1%.
const SLOT_BYTES: usize = BUILD_CHUNK_BYTES + (8 << 10);
pub(crate) const MAX_CHUNK_BYTES: usize = SLOT_BYTES - HEADER_BYTES;

fn get_slot_offset(index: u32) -> u64 {
    u64::from(index) * SLOT_BYTES as u64
}

fn create_header(index: u32, chunk: &[u8]) -> [[u8; 8]; 2] {
    [chunk.len() as u64, xxh3_64_with_seed(chunk, index.into())].map(u64::to_le_bytes)
}

pub(super) fn write_chunk(file: &dyn DiskFile, index: u32, chunk: &BuildChunk) -> io::Result<()> {
    assert!(chunk.0.len() <= MAX_CHUNK_BYTES);
    let slot = [create_header(index, &chunk.0).as_flattened(), &chunk.0].concat();
    file.write_at(get_slot_offset(index), &slot)
}

pub(super) enum Slot {
    Valid(BuildChunk),
    Damaged,
    PastEnd,
}

pub(super) fn read_chunk(file: &dyn DiskFile, index: u32) -> io::Result<Slot> {
    let offset = get_slot_offset(index);
    let Some(remaining_bytes) = (file.get_length()?).checked_sub(offset + HEADER_BYTES as u64)
    else {
        return Ok(Slot::PastEnd);
    };
    let mut header = [[0; 8]; 2];
    file.read_at(offset, header.as_flattened_mut())?;
    let chunk_bytes = u64::from_le_bytes(header[0]);
    if chunk_bytes > remaining_bytes.min(MAX_CHUNK_BYTES as u64) {
        return Ok(Slot::Damaged);
    }
    let mut chunk = vec![0; chunk_bytes as usize];
    file.read_at(offset + HEADER_BYTES as u64, &mut chunk)?;
    Ok(if header == create_header(index, &chunk) {
        Slot::Valid(BuildChunk(chunk.into()))
    } else {
        Slot::Damaged
    })
}

/// Removes the slots after the last chunk. A read of an unwritten one would look like damage.
pub(super) fn remove_extra_slots(file: &dyn DiskFile, manifest: &BuildManifest) -> io::Result<()> {
    let end_offset = get_slot_offset(manifest.chunk_digests.len() as u32);
    if file.get_length()? > end_offset {
        file.set_length(end_offset)?;
    }
    Ok(())
}

/// Returns whether the file holds exactly the content that `manifest` describes.
pub(super) fn verify_file(file: &dyn DiskFile, manifest: &BuildManifest) -> io::Result<bool> {
    let mut hasher = blake3::Hasher::new();
    for index in 0..manifest.chunk_digests.len() as u32 {
        let Slot::Valid(chunk) = read_chunk(file, index)? else {
            return Ok(false);
        };
        let expected_bytes = (manifest.size_bytes - hasher.count()).min(BUILD_CHUNK_BYTES as u64);
        match manifest.verify_chunk(index, &chunk) {
            Ok(content) if content.len() as u64 == expected_bytes => hasher.update(&content),
            _ => return Ok(false),
        };
    }
    Ok(BuildDigest(hasher.finalize().into()) == manifest.digest)
}
