//! Forks a small guest by copying its private pages into an idle process.
//!
//! A real `fork`, the child's page faults and its exit cost milliseconds. A process in which the same
//! executable has ended still has nearly all mappings and pages, so only their content is replaced.
//! A guest cannot tell the two kinds of fork apart.

use std::ops::Range;
use std::sync::Mutex;

use libc::PROT_READ;

use super::address_space::{AddressSpace, READ_WRITE};
use super::platform::{PAGE_BYTES, ZERO_PAGE};
use super::process::RealProcess;
use super::region::{Backing, Region, RegionTable};
use super::retained_mapping::{MappingIdentity, RetainedMapping, find_retained_version};

/// A guest with more private mappings than this gets a real fork.
const MAX_SCANNED_BYTES: u64 = 256 << 20;
/// So does one with more modified memory than this, of which a child usually writes only a part.
const MAX_COPIED_BYTES: usize = 8 << 20;
/// The most anonymous memory that an idle process keeps mapped, the stack included.
const MAX_RETAINED_BYTES: u64 = 24 << 20;
/// Copying a region of this size is cheaper than asking the kernel for its modified pages.
const MAX_UNSCANNED_BYTES: u64 = 4 * PAGE_BYTES;
const PAGE_LENGTH: usize = PAGE_BYTES as usize;

/// It is reused, so that each process faults its pages in only once.
static PAGE_BUFFER: Mutex<PageBuffer> = Mutex::new(PageBuffer {
    addresses: Vec::new(),
    bytes: Vec::new(),
});

/// Pages of the parent, in ascending order.
struct PageBuffer {
    addresses: Vec<u64>,
    bytes: Vec<u8>,
}

/// Returns true if the content of `region` can differ from that of a mapping with `version`.
fn may_differ(region: &Region, version: u64) -> bool {
    !matches!(region.backing, Backing::Shared(_))
        && (region.is_writable() || region.version != version)
}

/// Returns at least the pages of `region` that differ from its backing in `process`.
fn list_modified_pages(process: &RealProcess, region: &Region) -> Option<Vec<u64>> {
    let length = region.range.end - region.range.start;
    // An access after the end of a file would fault.
    let is_backed = match &region.backing {
        Backing::Anonymous => true,
        Backing::Image(file) => region.offset + length < file.length + PAGE_BYTES,
        Backing::Shared(_) | Backing::Private(_) => false,
    };
    if is_backed && length <= MAX_UNSCANNED_BYTES && region.protection & PROT_READ != 0 {
        return Some(region.range.clone().step_by(PAGE_LENGTH).collect());
    }
    process.list_private_pages(region.range.clone())
}

impl AddressSpace {
    /// Returns a process with this address space's mappings and content, in which no page of a
    /// tracked region is writable.
    pub(super) fn fork_process(&self) -> RealProcess {
        self.copy_to_idle_process().unwrap_or_else(|| {
            let process = self.process.fork();
            self.stores.protect_pages(&process, &self.get_regions());
            process
        })
    }

    fn copy_to_idle_process(&self) -> Option<RealProcess> {
        let mut process = self.process.take_similar_process()?;
        let mut buffer = PAGE_BUFFER.lock().expect("no holder panicked");
        if self
            .read_modified_pages(&process.retained_mappings, &mut buffer)
            .is_none()
        {
            // The next fork could not use it either.
            process.kill();
            return None;
        }
        let mappings = std::mem::take(&mut process.retained_mappings);
        let regions = self.get_regions();
        remove_other_mappings(&process, &mappings, &regions);
        write_regions(&process, &mappings, &regions, &buffer);
        Some(process)
    }

    /// Reads the pages that a process with `mappings` may lack. Returns `None` if a real fork is needed.
    fn read_modified_pages(
        &self,
        mappings: &[RetainedMapping],
        buffer: &mut PageBuffer,
    ) -> Option<()> {
        buffer.addresses.clear();
        buffer.bytes.clear();
        let mut scanned_bytes = 0;
        let mut pages = Vec::new();
        for region in self.get_regions().list_regions() {
            if !may_differ(region, find_retained_version(mappings, region).unwrap_or(0)) {
                continue;
            }
            scanned_bytes += region.range.end - region.range.start;
            (scanned_bytes <= MAX_SCANNED_BYTES).then_some(())?;
            let addresses = list_modified_pages(&self.process, region)?;
            (region.protection & READ_WRITE != 0 || addresses.is_empty()).then_some(())?;
            let is_anonymous = matches!(region.backing, Backing::Anonymous);
            pages.extend(addresses.into_iter().map(|address| (address, is_anonymous)));
            (pages.len() * PAGE_LENGTH <= MAX_COPIED_BYTES).then_some(())?;
        }
        for (address, is_anonymous) in pages {
            self.process.inspect_page(address, |page| {
                if !is_anonymous || page != ZERO_PAGE {
                    buffer.addresses.push(address);
                    buffer.bytes.extend_from_slice(page);
                }
            });
        }
        Some(())
    }
}

/// Unmaps each of `mappings` that is none of `regions`.
fn remove_other_mappings(
    process: &RealProcess,
    mappings: &[RetainedMapping],
    regions: &RegionTable,
) {
    let mut removed_range: Option<Range<u64>> = None;
    for RetainedMapping { identity, .. } in mappings {
        let region = regions.find_region(identity.range.start);
        if region.is_none_or(|region| MappingIdentity::new(region) != *identity) {
            removed_range.get_or_insert(identity.range.clone()).end = identity.range.end;
        } else if let Some(range) = removed_range.take() {
            process.unmap_range(&range);
        }
    }
    removed_range.inspect(|range| process.unmap_range(range));
}

/// Gives `process` those of `regions` that `mappings` lacks, and gives all of them the pages of `buffer`.
fn write_regions(
    process: &RealProcess,
    mappings: &[RetainedMapping],
    regions: &RegionTable,
    buffer: &PageBuffer,
) {
    process.activate();
    let mut remaining_addresses = buffer.addresses.as_slice();
    let mut pages = buffer.bytes.chunks_exact(PAGE_LENGTH);
    for region in regions.list_regions() {
        let page_count = remaining_addresses.partition_point(|&address| address < region.range.end);
        let addresses;
        (addresses, remaining_addresses) = remaining_addresses.split_at(page_count);
        let retained_version = find_retained_version(mappings, region);
        match retained_version {
            None => process.map_region(region),
            Some(version) if may_differ(region, version) => reset_pages(process, region, addresses),
            Some(_) => {}
        }
        // A page that is equal may still be shared with another process, so a store would copy it.
        // A private mapping needs that copy, or it would show later changes of its file.
        let needs_every_page =
            retained_version.is_none() || matches!(region.backing, Backing::Private(_));
        let changed_pages =
            (addresses.iter().copied().zip(&mut pages)).filter(|&(address, page)| {
                needs_every_page || process.inspect_page(address, |current| current != page)
            });
        if region.is_writable() {
            // SAFETY: the pages are writable.
            changed_pages.for_each(|(address, page)| unsafe { process.write_bytes(address, page) });
        } else {
            process.write_protected_bytes(region, &Vec::from_iter(changed_pages));
        }
    }
}

/// Returns `region` to the content of its backing, except at `skipped_addresses`.
fn reset_pages(process: &RealProcess, region: &Region, skipped_addresses: &[u64]) {
    let Some(mut addresses) = list_modified_pages(process, region) else {
        return process.discard_range(&region.range);
    };
    addresses.retain(|address| skipped_addresses.binary_search(address).is_err());
    if region.is_writable() && matches!(region.backing, Backing::Anonymous) {
        for address in addresses {
            if process.inspect_page(address, |page| page != ZERO_PAGE) {
                // SAFETY: the page is writable.
                unsafe { process.write_bytes(address, &ZERO_PAGE) };
            }
        }
        return;
    }
    for run in addresses.chunk_by(|first, second| first + PAGE_BYTES == *second) {
        process.discard_range(&(run[0]..run[run.len() - 1] + PAGE_BYTES));
    }
}

impl Drop for AddressSpace {
    /// Leaves the mappings in the process for its next guest, except those that can hold much memory.
    fn drop(&mut self) {
        self.process.record_guest_end();
        if !self.process.can_become_idle() {
            return;
        }
        let regions = self.get_regions();
        let mut mappings = Vec::new();
        let mut anonymous_bytes = 0;
        for region in regions.list_regions() {
            let length = match region.backing {
                Backing::Image(_) | Backing::Shared(_) => 0,
                Backing::Anonymous | Backing::Private(_) => region.range.end - region.range.start,
            };
            if anonymous_bytes + length > MAX_RETAINED_BYTES {
                self.process.unmap_range(&region.range);
            } else {
                anonymous_bytes += length;
                mappings.push(RetainedMapping {
                    identity: MappingIdentity::new(region),
                    version: region.version,
                });
            }
        }
        self.stores.protect_pages(&self.process, &regions);
        drop(regions);
        self.process.retained_mappings = mappings;
    }
}
