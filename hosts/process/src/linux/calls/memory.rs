//! Mappings, and System V shared memory.

use std::ops::Range;
use std::rc::Rc;

use libc::{EACCES, EEXIST, EINVAL, ENODEV, ENOENT, ENOMEM, PROT_EXEC, PROT_WRITE};

use super::call::Call;
use crate::linux::kernel::description::{Device, Object};
use crate::linux::kernel::error::{
    CallError, CallResult, check_flags, fail_with, reject_value, require,
};
use crate::linux::kernel::process::USER_ID;
use crate::linux::machine::address_space::{
    BREAK_AREA, BREAK_UNIT_BYTES, CODE_AREA, GUEST_AREA, MAPPING_AREA, READ_WRITE,
};
use crate::linux::machine::platform::PAGE_BYTES;
use crate::linux::machine::region::{Backing, Region};
use crate::linux::machine::shared_object::SharedObject;

const MAPPING_FLAGS: i32 = libc::MAP_SHARED
    | libc::MAP_PRIVATE
    | libc::MAP_FIXED
    | libc::MAP_FIXED_NOREPLACE
    | libc::MAP_ANONYMOUS
    | libc::MAP_DENYWRITE
    | libc::MAP_NORESERVE
    | libc::MAP_POPULATE
    | libc::MAP_STACK
    | libc::MAP_LOCKED;
/// The flag of the mappings for glibc's `getrandom` in the vDSO and for Go's, which fall back.
const MAP_DROPPABLE: i32 = 8;
/// Advice that changes neither the content of memory nor what a child inherits of it.
const HINTS: [i32; 13] = [0, 1, 2, 3, 12, 13, 14, 15, 16, 17, 20, 21, 25];

/// Returns the pages of `length` bytes from `address`, if they can be a guest's.
fn find_pages(address: u64, length: u64) -> CallResult<Range<u64>> {
    require(address.is_multiple_of(PAGE_BYTES), EINVAL)?;
    let end = address.saturating_add(length);
    require(end <= GUEST_AREA.end, ENOMEM)?;
    Ok(address..end.next_multiple_of(PAGE_BYTES))
}

impl Call<'_, '_> {
    pub fn map_memory(
        &mut self,
        address: u64,
        length: u64,
        protection: i32,
        flags: i32,
        number: i32,
        offset: u64,
    ) -> CallResult {
        require(flags & libc::MAP_HUGETLB == 0, ENOMEM)?;
        require(flags & MAP_DROPPABLE == 0, EINVAL)?;
        // Only persistent memory has this.
        require(flags & libc::MAP_SYNC == 0, libc::EOPNOTSUPP)?;
        check_flags(flags, MAPPING_FLAGS)?;
        check_flags(protection, READ_WRITE | PROT_EXEC)?;
        let is_shared = flags & libc::MAP_SHARED != 0;
        require(is_shared || flags & libc::MAP_PRIVATE != 0, EINVAL)?;
        require(length > 0 && offset.is_multiple_of(PAGE_BYTES), EINVAL)?;
        let range = self.choose_range(address, length, flags)?;
        let mut region = Region::new(range.clone(), protection, Backing::Anonymous, 0);
        if flags & libc::MAP_ANONYMOUS == 0 {
            region.offset = offset;
            self.attach_file(&mut region, number, is_shared)?;
        }
        if is_shared && matches!(region.backing, Backing::Anonymous) {
            let length = region.offset + range.end - range.start;
            region.backing = Backing::Shared(Rc::new(SharedObject::new(None, length)));
        }
        self.memory.map_region(region);
        Ok(range.start)
    }

    pub fn unmap_memory(&mut self, address: u64, length: u64) -> CallResult {
        require(length > 0, EINVAL)?;
        let regions = self.memory.unmap_range(find_pages(address, length)?);
        self.kernel.release_regions(self.context, regions);
        Ok(0)
    }

    pub fn protect_memory(&mut self, address: u64, length: u64, protection: i32) -> CallResult {
        check_flags(protection & !libc::PROT_GROWSDOWN, READ_WRITE | PROT_EXEC)?;
        let range = self.find_mapped_pages(address, length)?;
        (self.memory).protect_range(range, protection & !libc::PROT_GROWSDOWN)?;
        Ok(0)
    }

    pub fn remap_memory(
        &mut self,
        address: u64,
        old_length: u64,
        new_length: u64,
        flags: i32,
    ) -> CallResult {
        // Callers fall back when a kernel lacks `MREMAP_DONTUNMAP`.
        require(
            flags & libc::MREMAP_DONTUNMAP == 0 && flags != libc::MREMAP_FIXED,
            EINVAL,
        )?;
        check_flags(flags, libc::MREMAP_MAYMOVE)?;
        require(old_length > 0 && new_length > 0, EINVAL)?;
        let old_range = find_pages(address, old_length)?;
        let new_range = find_pages(address, new_length)?;
        let region = self.memory.get_regions().find_region(address).cloned();
        let region = region.filter(|region| region.range.end >= old_range.end);
        let mut region = region.ok_or(CallError::Errno(libc::EFAULT))?;
        if new_range.end <= old_range.end {
            if new_range.end < old_range.end {
                self.unmap_memory(new_range.end, old_range.end - new_range.end)?;
            }
            return Ok(address);
        }
        region.offset += address - region.range.start;
        if self
            .memory
            .get_regions()
            .is_free(old_range.end..new_range.end)
        {
            region.offset += old_range.end - address;
            region.range = old_range.end..new_range.end;
            self.memory.map_region(region);
            return Ok(address);
        }
        require(flags & libc::MREMAP_MAYMOVE != 0, ENOMEM)?;
        region.range = self.choose_range(0, new_length, 0)?;
        let new_address = region.range.start;
        self.memory.move_region(old_range, region);
        Ok(new_address)
    }

    pub fn advise_memory(&mut self, address: u64, length: u64, advice: i32) -> CallResult {
        let range = self.find_mapped_pages(address, length)?;
        match advice {
            libc::MADV_DONTNEED | libc::MADV_FREE => self.memory.discard_range(range)?,
            // A child that gets these pages although it should not cannot fail because of that.
            libc::MADV_DONTFORK | libc::MADV_DOFORK => {}
            _ if HINTS.contains(&advice) => {}
            // Newer advice is refused as by an older kernel, and so is invalid advice.
            _ => return fail_with(EINVAL),
        }
        Ok(0)
    }

    /// Every mapped page counts as resident.
    pub fn report_resident_pages(&mut self, address: u64, length: u64, output: u64) -> CallResult {
        let range = self.find_mapped_pages(address, length)?;
        let page_count = (range.end - range.start) / PAGE_BYTES;
        self.memory
            .write_bytes(output, &vec![1; page_count as usize])?;
        Ok(0)
    }

    pub fn sync_memory(&mut self, address: u64, length: u64, flags: i32) -> CallResult {
        let range = self.find_mapped_pages(address, length)?;
        let region = self.memory.get_regions().find_region(range.start).cloned();
        let Some(Region {
            range: mapped,
            backing: Backing::Shared(object),
            offset,
            ..
        }) = region
        else {
            return Ok(0);
        };
        match object.file {
            _ if range.end > mapped.end => {
                Err(CallError::Unsupported("of several mappings".into()))
            }
            Some(file) if flags & libc::MS_SYNC != 0 => {
                let start = offset + (range.start - mapped.start);
                self.sync_mapped_range(file, start..start + (range.end - range.start))
            }
            _ => Ok(0),
        }
    }

    pub fn set_program_break(&mut self, address: u64) -> CallResult {
        if BREAK_AREA.contains(&address) {
            let breaks = [self.memory.program_break.replace(address), address];
            let [old_end, new_end] = breaks.map(|end| (end + 1).next_multiple_of(BREAK_UNIT_BYTES));
            if new_end > old_end {
                self.memory.map_anonymous(old_end..new_end, READ_WRITE);
            } else if new_end < old_end {
                self.memory.unmap_range(new_end..old_end);
            }
            let [old_page, new_page] = breaks.map(|end| end.next_multiple_of(PAGE_BYTES));
            let released = new_page..old_page.min(new_end);
            // The guest may have changed the protection of these pages.
            if !released.is_empty() && self.memory.clear_range(released.clone()).is_err() {
                self.memory.map_anonymous(released, READ_WRITE);
            }
        }
        Ok(self.memory.program_break.get())
    }

    pub fn find_segment(&mut self, key: i32, length: u64, flags: i32) -> CallResult {
        check_flags(flags, libc::IPC_CREAT | libc::IPC_EXCL | 0o777)?;
        let mut segments = self.kernel.segments.iter();
        if let Some((&id, _)) =
            segments.find(|(_, segment)| segment.0 == key && key != libc::IPC_PRIVATE)
        {
            return require(flags & libc::IPC_EXCL == 0, EEXIST).map(|()| id);
        }
        require(
            flags & libc::IPC_CREAT != 0 || key == libc::IPC_PRIVATE,
            ENOENT,
        )?;
        let length = find_pages(0, length)?.end;
        let id = self.kernel.allocate_sequence();
        let object = Rc::new(SharedObject::new(None, length));
        self.kernel.segments.insert(id, (key, length, object));
        Ok(id)
    }

    pub fn attach_segment(&mut self, id: i32, address: u64, flags: i32) -> CallResult {
        check_flags(flags, 0)?;
        let segment = self.kernel.segments.get(&(id as u64)).cloned();
        let (_, length, object) = segment.ok_or(CallError::Errno(EINVAL))?;
        let flags = if address == 0 {
            0
        } else {
            libc::MAP_FIXED_NOREPLACE
        };
        let range = self.choose_range(address, length, flags)?;
        let region = Region::new(range.clone(), READ_WRITE, Backing::Shared(object), 0);
        self.memory.map_region(region);
        Ok(range.start)
    }

    pub fn detach_segment(&mut self, address: u64) -> CallResult {
        let region = self.memory.get_regions().find_region(address).cloned();
        let region = region.filter(|region| {
            region.range.start == address && matches!(region.backing, Backing::Shared(_))
        });
        self.memory
            .unmap_range(region.ok_or(CallError::Errno(EINVAL))?.range);
        Ok(0)
    }

    pub fn control_segment(&mut self, id: i32, command: i32, output: u64) -> CallResult {
        let segment = self.kernel.segments.get(&(id as u64));
        let (key, length, object) = segment.ok_or(CallError::Errno(EINVAL))?;
        match command {
            libc::IPC_RMID => _ = self.kernel.segments.remove(&(id as u64)),
            libc::IPC_STAT => {
                let user = u64::from(USER_ID);
                let mut words = [0; 14];
                words[..3].copy_from_slice(&[
                    user << 32 | u64::from(*key as u32),
                    user << 32 | user,
                    0o600 << 32 | user,
                ]);
                words[6] = *length;
                words[11] = Rc::strong_count(object) as u64 - 1;
                self.memory.write_value(output, words)?;
            }
            _ => return reject_value("command", command),
        }
        Ok(0)
    }

    fn find_mapped_pages(&self, address: u64, length: u64) -> CallResult<Range<u64>> {
        let range = find_pages(address, length)?;
        require(
            self.memory.get_regions().is_accessible(range.clone(), 0),
            ENOMEM,
        )?;
        Ok(range)
    }

    fn choose_range(&self, address: u64, length: u64, flags: i32) -> CallResult<Range<u64>> {
        let regions = self.memory.get_regions();
        let requested = find_pages(address, length)
            .ok()
            .filter(|range| GUEST_AREA.contains(&range.start));
        if flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0 {
            require(address.is_multiple_of(PAGE_BYTES), EINVAL)?;
            let range = requested.ok_or(CallError::Errno(ENOMEM))?;
            require(
                flags & libc::MAP_FIXED_NOREPLACE == 0 || regions.is_free(range.clone()),
                EEXIST,
            )?;
            return Ok(range);
        }
        // The area of the break stays free for it.
        let is_usable = |range: &Range<u64>| {
            regions.is_free(range.clone())
                && (range.start >= BREAK_AREA.end || range.end <= BREAK_AREA.start)
        };
        if let Some(range) = requested.filter(is_usable) {
            return Ok(range);
        }
        // Only the dynamic loader sets this flag. .NET reserves what its first libraries leave of `CODE_AREA`.
        let code_area = (flags & libc::MAP_DENYWRITE != 0).then_some(CODE_AREA);
        let mut areas = code_area.into_iter().chain([MAPPING_AREA]);
        let address = areas.find_map(|area| regions.find_free_range(area, length));
        find_pages(address.ok_or(CallError::Errno(ENOMEM))?, length)
    }

    /// Sets the backing of `region`.
    fn attach_file(&mut self, region: &mut Region, number: i32, is_shared: bool) -> CallResult<()> {
        let description = self.find_description(number)?;
        let needs_write = is_shared && region.protection & PROT_WRITE != 0;
        require(
            description.is_readable() && (description.is_writable() || !needs_write),
            EACCES,
        )?;
        match description.object {
            Object::ImageFile(ref file) => region.backing = Backing::Image(file.clone()),
            Object::DiskFile(opened) if is_shared => {
                region.backing = Backing::Shared(self.kernel.map_file(self.context, opened)?);
            }
            Object::DiskFile(opened) => {
                region.backing = Backing::Private(self.kernel.map_file(self.context, opened)?);
            }
            Object::Device(Device::Zero) => {}
            _ => return fail_with(ENODEV),
        }
        Ok(())
    }
}
