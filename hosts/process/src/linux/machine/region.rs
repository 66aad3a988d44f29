//! The table of an address space's mappings. It alone chooses addresses, so they never vary.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::shared_object::SharedObject;
use crate::linux::image::ImageFile;

const CACHED_RANGE_COUNT: usize = 16;

static VERSION_COUNT: AtomicU64 = AtomicU64::new(1);

fn allocate_version() -> u64 {
    VERSION_COUNT.fetch_add(1, Relaxed)
}

/// What a region maps.
#[derive(Clone)]
pub enum Backing {
    Anonymous,
    /// A private copy of a file of the build.
    Image(Rc<ImageFile>),
    Shared(Rc<SharedObject>),
    /// A file of the disk. A page follows the file until the guest writes to it.
    Private(Rc<SharedObject>),
}

#[derive(Clone)]
pub struct Region {
    pub range: Range<u64>,
    /// `PROT_READ`, `PROT_WRITE` and `PROT_EXEC`.
    pub protection: i32,
    pub backing: Backing,
    /// The offset of `range.start` in the backing.
    pub offset: u64,
    /// Two read-only regions with the same range and version have the same content. It is 0 for a part
    /// of a build's file that has never been writable.
    pub(super) version: u64,
}

impl Region {
    pub fn new(range: Range<u64>, protection: i32, backing: Backing, offset: u64) -> Self {
        Self {
            range,
            protection,
            backing,
            offset,
            version: 0,
        }
    }

    pub(super) fn is_writable(&self) -> bool {
        self.protection & libc::PROT_WRITE != 0
    }

    /// Returns true if Linux would merge this region with `next`, which begins at its end.
    fn is_continued_by(&self, next: &Self) -> bool {
        let is_contiguous = self.offset + (self.range.end - self.range.start) == next.offset;
        self.protection == next.protection
            && match (&self.backing, &next.backing) {
                (Backing::Anonymous, Backing::Anonymous) => true,
                (Backing::Shared(own), Backing::Shared(other))
                | (Backing::Private(own), Backing::Private(other)) => {
                    is_contiguous && Rc::ptr_eq(own, other)
                }
                _ => false,
            }
    }
}

/// Regions that do not overlap, by their start.
#[derive(Clone, Default)]
pub struct RegionTable {
    regions: BTreeMap<u64, Region>,
    /// The start and the end of recently accessed regions that are readable and writable on the real machine.
    writable_ranges: [Cell<[u64; 2]>; CACHED_RANGE_COUNT],
}

impl RegionTable {
    /// Returns the entry of `writable_ranges` for `address`. Every change of the table clears it.
    #[inline]
    pub(super) fn get_cached_range(&self, address: u64) -> &Cell<[u64; 2]> {
        &self.writable_ranges[((address >> 21) ^ (address >> 37)) as usize % CACHED_RANGE_COUNT]
    }

    /// Call it when the content of `range` changes other than by a store.
    pub(super) fn update_versions(&mut self, range: Range<u64>) {
        let regions = self.regions.range_mut(..range.end).rev();
        for (_, region) in regions.take_while(|(_, region)| region.range.end > range.start) {
            region.version = allocate_version();
        }
    }

    #[inline]
    pub fn find_region(&self, address: u64) -> Option<&Region> {
        let (_, region) = self.regions.range(..=address).next_back()?;
        region.range.contains(&address).then_some(region)
    }

    pub fn list_regions(&self) -> impl Iterator<Item = &Region> {
        self.regions.values()
    }

    /// Returns true if all of `range` is mapped with at least `protection`.
    #[inline]
    pub fn is_accessible(&self, range: Range<u64>, protection: i32) -> bool {
        self.visit_accessible(range, protection, |_| {})
    }

    /// Like `is_accessible`, and calls `visit` with each region that allows the access.
    #[inline]
    pub fn visit_accessible(
        &self,
        range: Range<u64>,
        protection: i32,
        mut visit: impl FnMut(&Region),
    ) -> bool {
        let mut address = range.start;
        while address < range.end {
            match self.find_region(address) {
                Some(region) if region.protection & protection == protection => {
                    visit(region);
                    address = region.range.end;
                }
                _ => return false,
            }
        }
        true
    }

    pub fn is_free(&self, range: Range<u64>) -> bool {
        let last = self.regions.range(..range.end).next_back();
        last.is_none_or(|(_, region)| region.range.end <= range.start)
    }

    /// Returns the lowest address in `area` at which `length` bytes are free.
    pub fn find_free_range(&self, area: Range<u64>, length: u64) -> Option<u64> {
        let first = self.find_region(area.start);
        let mut address = first.map_or(area.start, |region| region.range.end);
        for (_, region) in self.regions.range(address..) {
            if region.range.start - address >= length {
                break;
            }
            address = region.range.end;
        }
        (address.checked_add(length)? <= area.end).then_some(address)
    }

    /// Replaces whatever overlaps `region`.
    pub fn insert_region(&mut self, mut region: Region) {
        self.remove_range(region.range.clone());
        let is_original = region.version == 0 && matches!(region.backing, Backing::Image(_));
        if !is_original || region.is_writable() {
            region.version = allocate_version();
        }
        let next = self.regions.get(&region.range.end);
        if let Some(end) = next
            .filter(|next| region.is_continued_by(next))
            .map(|next| next.range.end)
        {
            self.regions.remove(&region.range.end);
            region.range.end = end;
        }
        let previous = self.find_region(region.range.start.wrapping_sub(1));
        if let Some(previous) = previous.filter(|previous| previous.is_continued_by(&region)) {
            (region.range.start, region.offset) = (previous.range.start, previous.offset);
        }
        self.regions.insert(region.range.start, region);
    }

    /// Returns the parts of regions that were within `range`.
    pub fn remove_range(&mut self, range: Range<u64>) -> Vec<Region> {
        self.writable_ranges = Default::default();
        self.split_region(range.start);
        self.split_region(range.end);
        let removed = self.regions.extract_if(range, |_, _| true);
        removed.map(|(_, region)| region).collect()
    }

    fn split_region(&mut self, address: u64) {
        let Some((_, head)) = self.regions.range_mut(..address).next_back() else {
            return;
        };
        if head.range.end > address {
            let tail = Region {
                range: address..head.range.end,
                offset: head.offset + (address - head.range.start),
                ..head.clone()
            };
            head.range.end = address;
            self.regions.insert(address, tail);
        }
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::random::RandomKey;

    use super::*;

    #[test]
    fn agrees_with_an_array_of_addresses() {
        let mut table = RegionTable::default();
        let mut protections = [None; 64];
        for key in (0..5_000).map(|index| RandomKey(0).derive(index)) {
            let start = key.derive(0).draw_below(56);
            let range = start..start + 1 + key.derive(1).draw_below(8);
            let protection = key.derive(2).draw_below(4) as i32;
            let entries = &mut protections[range.start as usize..range.end as usize];
            assert_eq!(
                table.is_free(range.clone()),
                entries.iter().all(Option::is_none)
            );
            let is_allowed =
                |entry: &Option<i32>| entry.is_some_and(|protection| protection & 1 == 1);
            assert_eq!(
                table.is_accessible(range.clone(), 1),
                entries.iter().all(is_allowed)
            );
            entries.fill((protection != 0).then_some(protection));
            match protection {
                0 => drop(table.remove_range(range)),
                _ => table.insert_region(Region::new(range, protection, Backing::Anonymous, 0)),
            }
            let expected = (protections[8..].windows(3)).position(|window| window == [None; 3]);
            assert_eq!(
                table.find_free_range(8..64, 3),
                expected.map(|value| value as u64 + 8)
            );
        }
    }
}
