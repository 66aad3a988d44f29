//! What a power loss with torn writes leaves of the unsynced changes of one file.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::random::RandomKey;

const SECTOR_BYTES: usize = 512;

/// The unit of a write that a power loss keeps or loses as a whole.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteAtomicity {
    Byte,
    /// A sector ends up with the content that it had at some time, as on a real disk.
    Sector,
}

/// A change that has been undone, and that can be applied again.
pub(super) struct RedoRecord {
    pub(super) sequence: u64,
    pub(super) offset: usize,
    /// `None` if the change sets the file's length to `offset`.
    pub(super) data: Option<Vec<u8>>,
    pub(super) atomicity: WriteAtomicity,
}

impl RedoRecord {
    /// Returns the part of a write that is within `range` of the file, unless that is empty.
    pub(super) fn clip_write(&self, range: Range<usize>) -> Option<Self> {
        let data = self.data.as_ref()?;
        let start = range.start.max(self.offset);
        let end = range.end.min(self.offset + data.len());
        (start < end).then(|| Self {
            offset: start,
            data: Some(data[start - self.offset..end - self.offset].to_vec()),
            ..*self
        })
    }
}

/// Returns the changes and the parts of writes that survive. Both lists are in the order of the changes.
pub(super) fn select_surviving_changes(
    records: Vec<RedoRecord>,
    key: RandomKey,
) -> Vec<RedoRecord> {
    let mut survivors = Vec::new();
    // The sectors that have reached the disk after a later write, and so with every earlier change.
    let mut stored_sectors = BTreeSet::new();
    for (index, record) in records.into_iter().enumerate().rev() {
        let key = key.derive(index as u64);
        let first_sector = record.offset / SECTOR_BYTES;
        let Some(end) = (record.data.as_ref()).map(|data| record.offset + data.len()) else {
            if key.draw_below(2) == 0 || stored_sectors.last() >= Some(&first_sector) {
                survivors.push(record);
            }
            continue;
        };
        match record.atomicity {
            WriteAtomicity::Byte => {
                survivors.extend(record.clip_write(draw_surviving_units(record.offset..end, key)));
            }
            WriteAtomicity::Sector => {
                let sectors = first_sector..end.div_ceil(SECTOR_BYTES);
                stored_sectors.extend(draw_surviving_units(sectors.clone(), key));
                survivors.extend(stored_sectors.range(sectors).filter_map(|sector| {
                    record.clip_write(sector * SECTOR_BYTES..(sector + 1) * SECTOR_BYTES)
                }));
            }
        }
    }
    survivors.reverse();
    survivors
}

/// Returns all of `units`, a prefix, a suffix or none.
fn draw_surviving_units(units: Range<usize>, key: RandomKey) -> Range<usize> {
    let split = units.start + key.derive(0).draw_below(units.len() as u64) as usize;
    match key.draw_below(6) {
        0 | 1 => units,
        2 => units.start..split,
        3 => split..units.end,
        _ => split..split,
    }
}
