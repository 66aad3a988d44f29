//! Which other devices may hold a client's edits, because they started from a copy of its disk.

use crate::index::DeviceIndex;
use crate::time::VirtualTime;

/// `holder` may have the edits of `author` among the first `edit_count`.
#[derive(Clone, Copy)]
pub(crate) struct DiskCopy {
    pub author: DeviceIndex,
    pub holder: DeviceIndex,
    pub edit_count: u32,
    pub time: VirtualTime,
}

#[derive(Default)]
pub(crate) struct DiskCopies(Vec<DiskCopy>);

impl DiskCopies {
    pub fn record_copy(&mut self, copy: DiskCopy) {
        // A copy of a copy has the edits of the first device too.
        let inherited = self
            .0
            .iter()
            .filter(|earlier| earlier.holder == copy.author);
        let inherited = Vec::from_iter(inherited.map(|&earlier| DiskCopy {
            holder: copy.holder,
            ..earlier
        }));
        self.0.extend(inherited);
        self.0.push(copy);
    }

    /// Returns the copies that may have the edit of `author` with the ledger index `index`.
    pub fn list_copies(&self, author: DeviceIndex, index: u32) -> impl Iterator<Item = &DiskCopy> {
        let copies = self.0.iter();
        copies.filter(move |copy| copy.author == author && index < copy.edit_count)
    }

    /// Returns the number of edits that were made before `holder` got its copy, or 0 if it has none.
    pub fn count_earlier_edits(&self, holder: DeviceIndex) -> u32 {
        let latest = self.0.iter().rfind(|copy| copy.holder == holder);
        latest.map_or(0, |copy| copy.edit_count)
    }
}
