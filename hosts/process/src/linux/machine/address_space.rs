//! The memory of one guest: its mappings, and checked access to them.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::ffi::c_void;
use std::ops::Range;

use bytemuck::Pod;
use libc::{PROT_READ, PROT_WRITE};

use super::monitor::record_release;
use super::platform::{GUEST_ADDRESS_LIMIT, PAGE_BYTES, check_status, require_success};
use super::process::RealProcess;
use super::region::{Backing, Region, RegionTable};
use super::store_tracker::StoreTracker;
use crate::linux::image::ImageFile;

/// Executables and libraries are loaded here, within reach of a 32-bit jump to `STUB_AREA`.
pub const CODE_AREA: Range<u64> = 0x4000_0000..0x7000_0000;
/// The stubs of patched call sites.
pub const STUB_AREA: Range<u64> = 0x3fff_0000..0x4000_0000;
/// The heap of `brk`.
pub const BREAK_AREA: Range<u64> = 0x80_0000_0000..0x90_0000_0000;
/// That heap is mapped in units of this size, so that a reused process keeps the pages of a small one.
pub const BREAK_UNIT_BYTES: u64 = 2 << 20;
/// The stack of the main thread.
pub const STACK_AREA: Range<u64> = 0xa0_0000_0000 - (8 << 20)..0xa0_0000_0000;
/// All other mappings, unless a guest chooses their address. MariaDB reserves half of these 15 TiB.
pub const MAPPING_AREA: Range<u64> = 0x100_0000_0000..0x1000_0000_0000;
/// The addresses at which a guest may ask for a mapping.
pub const GUEST_AREA: Range<u64> = 0x1_0000..GUEST_ADDRESS_LIMIT;

pub const READ_WRITE: i32 = PROT_READ | PROT_WRITE;

/// An access to memory that is not mapped with the needed protection.
#[derive(Clone, Copy, Debug)]
pub struct MemoryFault;

pub struct AddressSpace {
    pub(super) process: RealProcess,
    regions: RefCell<RegionTable>,
    pub program_break: Cell<u64>,
    /// The number of bytes of `STUB_AREA` that are in use.
    pub(super) stub_bytes: Cell<u64>,
    /// By the address after a system call: where a thread that has trapped there continues, or `None` if the
    /// site cannot be patched.
    pub(super) call_sites: RefCell<BTreeMap<u64, Option<u64>>>,
    /// By the address of a `pause` that still traps.
    pub(super) useless_pause_counts: RefCell<BTreeMap<u64, u32>>,
    pub(super) stores: StoreTracker,
}

pub(super) fn get_pointer(address: u64) -> *mut c_void {
    std::ptr::with_exposed_provenance_mut(address as usize)
}

pub(super) fn get_length(range: &Range<u64>) -> usize {
    assert!(
        range.start <= range.end && range.end <= GUEST_ADDRESS_LIMIT,
        "{range:x?} is not a range of a guest's addresses"
    );
    (range.end - range.start) as usize
}

/// Mappings. Each range must consist of whole pages.
impl AddressSpace {
    /// Returns an address space without a mapping, in which `executable` is to run.
    pub fn spawn(executable: &ImageFile) -> Self {
        Self {
            process: RealProcess::spawn(executable.get_id()),
            regions: RefCell::default(),
            program_break: Cell::new(BREAK_AREA.start),
            stub_bytes: Cell::new(0),
            call_sites: RefCell::default(),
            useless_pause_counts: RefCell::default(),
            stores: StoreTracker::default(),
        }
    }

    /// Returns a copy that shares only the shared mappings.
    pub fn fork(&self) -> Self {
        self.patch_frequent_call_sites();
        Self {
            process: self.fork_process(),
            regions: self.regions.clone(),
            program_break: self.program_break.clone(),
            stub_bytes: self.stub_bytes.clone(),
            call_sites: self.call_sites.clone(),
            useless_pause_counts: self.useless_pause_counts.clone(),
            stores: StoreTracker::default(),
        }
    }

    #[inline]
    pub(super) fn activate(&self) {
        self.process.activate();
    }

    pub fn get_regions(&self) -> Ref<'_, RegionTable> {
        self.regions.borrow()
    }

    /// Replaces whatever overlaps `region`.
    pub fn map_region(&self, region: Region) {
        if !self.get_regions().is_free(region.range.clone()) {
            record_release(region.range.end - region.range.start);
        }
        self.process.map_region(&region);
        self.stores.forget_range(region.range.clone());
        self.regions.borrow_mut().insert_region(region);
    }

    pub fn map_anonymous(&self, range: Range<u64>, protection: i32) {
        self.map_region(Region::new(range, protection, Backing::Anonymous, 0));
    }

    /// Moves the pages of `old_range`, which is within one region, to the start of `region`.
    pub fn move_region(&self, old_range: Range<u64>, region: Region) {
        let old_length = get_length(&old_range);
        let target = get_pointer(region.range.start);
        let (new_range, protection) = (region.range.clone(), region.get_real_protection());
        let tracks_stores = region.tracks_stores();
        self.map_region(region);
        // The kernel may hold one region as several mappings, and moves only one in a call.
        let mut offset = 0;
        let mut length = old_length;
        while offset < old_length {
            let source = get_pointer(old_range.start + offset as u64);
            let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
            // SAFETY: both ranges are a guest's, where the simulator has no data.
            let address =
                unsafe { libc::mremap(source, length, length, flags, target.wrapping_add(offset)) };
            let result = check_status(address.addr() as i64);
            if result.is_err() && length > PAGE_BYTES as usize {
                length = (length / 2).next_multiple_of(PAGE_BYTES as usize);
                continue;
            }
            require_success("move memory", result);
            offset += length;
            length = old_length - offset;
        }
        if tracks_stores {
            self.process.protect_range(&new_range, protection);
        }
        self.stores.forget_range(old_range.clone());
        self.regions.borrow_mut().remove_range(old_range);
    }

    /// Returns what was mapped.
    pub fn unmap_range(&self, range: Range<u64>) -> Vec<Region> {
        record_release(range.end - range.start);
        self.process.unmap_range(&range);
        (self.call_sites.borrow_mut())
            .extract_if(range.clone(), |_, _| true)
            .for_each(drop);
        self.stores.forget_range(range.clone());
        self.regions.borrow_mut().remove_range(range)
    }

    pub fn protect_range(&self, range: Range<u64>, protection: i32) -> Result<(), MemoryFault> {
        self.check_access(range.start, range.end - range.start, 0)?;
        self.stores.forget_range(range.clone());
        let mut regions = self.regions.borrow_mut();
        for mut region in regions.remove_range(range) {
            region.protection = protection;
            self.process
                .protect_range(&region.range, region.get_real_protection());
            regions.insert_region(region);
        }
        Ok(())
    }

    /// Returns private pages to their initial content, like `MADV_DONTNEED`.
    pub fn discard_range(&self, range: Range<u64>) -> Result<(), MemoryFault> {
        self.check_access(range.start, range.end - range.start, 0)?;
        record_release(range.end - range.start);
        self.process.discard_range(&range);
        self.regions.borrow_mut().update_versions(range);
        Ok(())
    }
}

/// Access.
impl AddressSpace {
    /// Migrates to this address space, and returns a pointer that is valid until the next migration.
    #[inline]
    fn check_access(
        &self,
        address: u64,
        length: u64,
        protection: i32,
    ) -> Result<*mut c_void, MemoryFault> {
        let end = address.checked_add(length).ok_or(MemoryFault)?;
        let [cached_start, cached_end] = self.get_regions().get_cached_range(address).get();
        if address < cached_start || end > cached_end {
            self.check_regions(address..end, protection)?;
        }
        self.process.activate();
        // A slice must not be null, even if it is empty.
        Ok(get_pointer(address.max(1)))
    }

    fn check_regions(&self, range: Range<u64>, protection: i32) -> Result<(), MemoryFault> {
        let regions = self.get_regions();
        let mut is_tracked = false;
        let mut is_beyond_file = false;
        let record_region = |region: &Region| {
            is_tracked |= protection & PROT_WRITE != 0 && region.tracks_stores();
            if let Backing::Shared(object) | Backing::Private(object) = &region.backing
                && object.file.is_some()
            {
                // The real access would raise `SIGBUS` in the simulator. The length can change, so it is not cached.
                let end = region.offset + (range.end.min(region.range.end) - region.range.start);
                is_beyond_file |=
                    protection != 0 && end > object.get_length().next_multiple_of(PAGE_BYTES);
            } else if region.get_real_protection() & READ_WRITE == READ_WRITE {
                let bounds = [region.range.start, region.range.end];
                regions.get_cached_range(range.start).set(bounds);
            }
        };
        if !regions.visit_accessible(range.clone(), protection, record_region) || is_beyond_file {
            return Err(MemoryFault);
        } else if is_tracked {
            let pages = range.start - range.start % PAGE_BYTES..range.end;
            (pages.step_by(PAGE_BYTES as usize)).for_each(|page| _ = self.allow_store(page));
        }
        Ok(())
    }

    /// Fills `range` with zeros.
    pub fn clear_range(&self, range: Range<u64>) -> Result<(), MemoryFault> {
        let pointer = self.check_access(range.start, range.end - range.start, PROT_WRITE)?;
        // SAFETY: the range is writable.
        unsafe { pointer.write_bytes(0, get_length(&range)) };
        Ok(())
    }

    #[inline]
    pub fn read_value<T: Pod>(&self, address: u64) -> Result<T, MemoryFault> {
        let pointer = self.check_access(address, size_of::<T>() as u64, PROT_READ)?;
        // SAFETY: the bytes are readable, and any bytes are a valid `T`.
        Ok(unsafe { pointer.cast::<T>().read_unaligned() })
    }

    /// Returns `None` for the address 0.
    pub fn read_optional<T: Pod>(&self, address: u64) -> Result<Option<T>, MemoryFault> {
        (address != 0).then(|| self.read_value(address)).transpose()
    }

    #[inline]
    pub fn write_value<T: Pod>(&self, address: u64, value: T) -> Result<(), MemoryFault> {
        self.write_bytes(address, bytemuck::bytes_of(&value))
    }

    /// Does nothing for the address 0.
    pub fn write_optional<T: Pod>(&self, address: u64, value: T) -> Result<(), MemoryFault> {
        match address {
            0 => Ok(()),
            _ => self.write_value(address, value),
        }
    }

    /// Appends `length` bytes from `address` to `bytes`.
    pub fn append_bytes(
        &self,
        address: u64,
        length: u64,
        bytes: &mut Vec<u8>,
    ) -> Result<(), MemoryFault> {
        let pointer = self.check_access(address, length, PROT_READ)?;
        // SAFETY: the bytes are readable, and no guest runs while the slice exists.
        let source = unsafe { std::slice::from_raw_parts(pointer.cast(), length as usize) };
        bytes.extend_from_slice(source);
        Ok(())
    }

    pub fn read_bytes(&self, address: u64, length: u64) -> Result<Vec<u8>, MemoryFault> {
        let mut bytes = Vec::new();
        self.append_bytes(address, length, &mut bytes)?;
        Ok(bytes)
    }

    #[inline]
    pub fn write_bytes(&self, address: u64, bytes: &[u8]) -> Result<(), MemoryFault> {
        let pointer = self.check_access(address, bytes.len() as u64, PROT_WRITE)?;
        // SAFETY: the target is writable, and `bytes` is in the simulator's memory.
        unsafe { (pointer.cast::<u8>()).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        Ok(())
    }

    /// Returns the bytes before the next NUL.
    pub fn read_string(&self, address: u64) -> Result<Vec<u8>, MemoryFault> {
        const CHUNK_BYTES: u64 = 128;
        let mut bytes = Vec::new();
        loop {
            let start_index = bytes.len();
            let start = address.wrapping_add(start_index as u64);
            self.append_bytes(start, CHUNK_BYTES - start % CHUNK_BYTES, &mut bytes)?;
            if let Some(index) = bytes[start_index..].iter().position(|&byte| byte == 0) {
                bytes.truncate(start_index + index);
                return Ok(bytes);
            }
        }
    }

    /// Overwrites code in `region`. `patches` has each address with its bytes, in ascending order.
    pub(super) fn write_code(&self, region: &Region, patches: &[(u64, impl AsRef<[u8]>)]) {
        if !patches.is_empty() {
            self.process.write_protected_bytes(region, patches);
            self.regions
                .borrow_mut()
                .update_versions(region.range.clone());
        }
    }
}
