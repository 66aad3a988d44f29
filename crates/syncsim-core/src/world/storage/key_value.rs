//! The key-value store: a log of checksummed batches in a file, and an index into it.
//!
//! Recovery stops at the first damaged batch, so a crash keeps a prefix of whole batches.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::{Bound, Range};

use xxhash_rust::xxh3::xxh3_64;

/// A batch starts with the length (4 bytes) and checksum (8 bytes) of its entries.
const HEADER_BYTES: usize = 12;
/// An entry starts with the lengths of its key and its value.
const ENTRY_HEADER_BYTES: usize = 8;
/// The value length of a deletion.
const DELETED: u32 = u32::MAX;

#[derive(Clone, Default)]
pub(super) struct KeyValueIndex {
    value_ranges: BTreeMap<Vec<u8>, Range<usize>>,
    live_bytes: usize,
}

pub(super) fn encode_batch<'a>(
    batch: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    output: &mut Vec<u8>,
) {
    output.clear();
    output.resize(HEADER_BYTES, 0);
    for (key, value) in batch {
        output.extend((key.len() as u32).to_le_bytes());
        output.extend(
            value
                .map_or(DELETED, |value| value.len() as u32)
                .to_le_bytes(),
        );
        output.extend_from_slice(key);
        output.extend_from_slice(value.unwrap_or_default());
    }
    let (header, entries) = output.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(entries.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&xxh3_64(entries).to_le_bytes());
}

impl KeyValueIndex {
    /// Indexes the intact batches of `log` and cuts off the rest.
    pub(super) fn recover(log: &mut Vec<u8>) -> Self {
        let mut index = Self::default();
        let mut offset = 0;
        while let Some(length) = measure_intact_batch(&log[offset..]) {
            index.insert_batch(&log[..offset + length], offset);
            offset += length;
        }
        log.truncate(offset);
        index
    }

    /// Indexes the batch that spans from `offset` to the end of `log`.
    pub(super) fn insert_batch(&mut self, log: &[u8], offset: usize) {
        for (key, value_range) in list_entries(log, offset) {
            let previous_range = if let Some(range) = value_range {
                self.live_bytes += ENTRY_HEADER_BYTES + key.len() + range.len();
                match self.value_ranges.get_mut(key) {
                    Some(existing) => Some(std::mem::replace(existing, range)),
                    None => self.value_ranges.insert(key.to_vec(), range),
                }
            } else {
                self.value_ranges.remove(key)
            };
            self.live_bytes -=
                previous_range.map_or(0, |range| ENTRY_HEADER_BYTES + key.len() + range.len());
        }
    }

    pub(super) fn get_live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub(super) fn get_value<'a>(&self, log: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
        self.value_ranges.get(key).map(|range| &log[range.clone()])
    }

    pub(super) fn scan_prefix<'a>(
        &'a self,
        log: &'a [u8],
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        self.value_ranges
            .range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded))
            .take_while(move |(key, _)| key.starts_with(prefix))
            .map(|(key, range)| (key.as_slice(), &log[range.clone()]))
    }

    /// Drops overwritten entries from a fully synced `log` once they take most of it.
    pub(super) fn compact_if_sparse(&mut self, log: &mut Vec<u8>) {
        if log.len() > 2 * self.live_bytes + (16 << 10) {
            let mut compacted = Vec::with_capacity(HEADER_BYTES + self.live_bytes);
            encode_batch(
                self.scan_prefix(log, &[])
                    .map(|(key, value)| (key, Some(value))),
                &mut compacted,
            );
            log.clone_from(&compacted);
            self.insert_batch(log, 0);
        }
    }
}

/// Yields each key of the batch that spans from `offset` to the end of `log`, with the range of its
/// value, or `None` for a deletion.
fn list_entries(log: &[u8], offset: usize) -> impl Iterator<Item = (&[u8], Option<Range<usize>>)> {
    let mut position = offset + HEADER_BYTES;
    std::iter::from_fn(move || {
        let key_length = read_u32(log, position)?;
        let value_length = read_u32(log, position + 4)?;
        let key = &log[position + ENTRY_HEADER_BYTES..][..key_length as usize];
        position += ENTRY_HEADER_BYTES + key.len();
        let value_range =
            (value_length != DELETED).then(|| position..position + value_length as usize);
        position += value_range.as_ref().map_or(0, Range::len);
        Some((key, value_range))
    })
}

/// Names the keys of an encoded `batch` in `buffer`, because tracing must not allocate. A
/// description that does not fit ends with an ellipsis.
pub(in crate::world) fn describe_batch<'a>(batch: &[u8], buffer: &'a mut [u8]) -> &'a str {
    const TRUNCATED_SUFFIX: &[u8] = b"...)";
    let capacity = buffer.len();
    let mut unused = &mut *buffer;
    let is_complete = write_batch_description(batch, &mut unused).is_ok();
    let length = capacity - unused.len();
    if !is_complete {
        buffer[capacity - TRUNCATED_SUFFIX.len()..].copy_from_slice(TRUNCATED_SUFFIX);
    }
    str::from_utf8(&buffer[..length]).expect("escaped keys are ASCII")
}

fn write_batch_description(batch: &[u8], writer: &mut impl Write) -> io::Result<()> {
    write!(writer, "(key-value store")?;
    for (index, (key, value_range)) in list_entries(batch, 0).enumerate() {
        let separator = if index == 0 { ':' } else { ',' };
        let verb = value_range.map_or("delete", |_| "put");
        write!(writer, "{separator} {verb} \"{}\"", key.escape_ascii())?;
    }
    write!(writer, ")")
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn measure_intact_batch(bytes: &[u8]) -> Option<usize> {
    let entries = bytes
        .get(HEADER_BYTES..)?
        .get(..read_u32(bytes, 0)? as usize)?;
    (bytes[4..HEADER_BYTES] == xxh3_64(entries).to_le_bytes())
        .then_some(HEADER_BYTES + entries.len())
}
