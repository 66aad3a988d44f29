//! Moves the thread-local variables to a fixed address.
//!
//! The dynamic loader puts them beside the shared libraries, whose addresses vary where a container
//! forbids `personality`, and with the version of libc. On x86_64 they are at fixed offsets below
//! the thread pointer, and libc's descriptor of the thread is above it.

use std::arch::asm;
use std::ffi::{c_int, c_long, c_void};
use std::ptr::{with_exposed_provenance, with_exposed_provenance_mut};

use super::registers::call_kernel;
use crate::native::{map_memory, role};

/// Below the engine's stack, and aligned for any variable.
const THREAD_POINTER: usize = 0x1f_0000_0000;
const PAGE_BYTES: usize = 4096;
pub(super) const ARCH_SET_FS: usize = 0x1002;
/// The words of the descriptor that hold its own address: the ABI's, and glibc's `header.self`.
const SELF_POINTER_INDEXES: [usize; 2] = [0, 2];

#[inline]
pub(super) fn read_thread_pointer() -> usize {
    let address;
    // SAFETY: the ABI requires the first word of the thread's descriptor to hold its address.
    unsafe { asm!("mov {}, fs:0", out(reg) address, options(nostack, readonly)) };
    address
}

/// # Safety
///
/// `address` must be that of a thread's descriptor, and no caller may hold the address of a variable.
#[inline]
pub(super) unsafe fn write_thread_pointer(address: usize) {
    // SAFETY: guaranteed by the caller.
    unsafe { call_kernel(libc::SYS_arch_prctl, [ARCH_SET_FS, address, 0, 0, 0, 0]) };
}

pub fn has_fixed_address() -> bool {
    read_thread_pointer() == THREAD_POINTER
}

/// Returns the size of the variables of the runner and its libraries.
fn measure_variables(thread_pointer: usize) -> usize {
    unsafe extern "C" fn lower_start(
        object: *mut libc::dl_phdr_info,
        _: usize,
        start: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader passes a valid object, and the caller a pointer to a `usize`.
        let (block, start) = unsafe { ((*object).dlpi_tls_data, &mut *start.cast::<usize>()) };
        // The block of a library that a constructor has loaded may be on the heap, far away.
        if start.wrapping_sub(block.addr()) < 1 << 30 {
            *start = block.addr();
        }
        0
    }
    let mut start = thread_pointer;
    // SAFETY: the callback expects a pointer to a `usize`.
    unsafe { libc::dl_iterate_phdr(Some(lower_start), (&raw mut start).cast()) };
    thread_pointer - start
}

/// Returns a size that covers the descriptor, which is smaller than a page, and is mapped.
fn measure_descriptor(thread_pointer: usize) -> usize {
    let next_page = (thread_pointer + 1).next_multiple_of(PAGE_BYTES);
    // The kernel reads the path, and reports an unreadable address instead of raising a signal.
    // SAFETY: the call changes nothing, whatever the path is.
    let status = unsafe { call_kernel(libc::SYS_access, [next_page, 0, 0, 0, 0, 0]) };
    match status == -c_long::from(libc::EFAULT) {
        true => next_page - thread_pointer,
        false => PAGE_BYTES,
    }
}

/// Copies the variables and the descriptor, and makes the copy current. The self-test shows whether
/// it worked.
///
/// The process must be single-threaded, and no caller may hold the address of such a variable.
#[inline(never)]
pub fn move_thread_locals() {
    let old_pointer = read_thread_pointer();
    let new_pointer = role::get_region_address() + THREAD_POINTER;
    let variable_bytes = measure_variables(old_pointer);
    let descriptor_bytes = measure_descriptor(old_pointer);
    let start = new_pointer - variable_bytes.next_multiple_of(PAGE_BYTES);
    let byte_count = new_pointer + PAGE_BYTES - start;
    if !map_memory(start, byte_count, libc::MAP_PRIVATE)
        .is_ok_and(|mapping| mapping.expose_provenance() == start)
    {
        return;
    }
    // SAFETY: both ranges are mapped. The original stays mapped, for the pointers into it that libc
    // holds. `__rseq_offset` is an `isize`, and locates a structure whose second `i32` is a core.
    unsafe {
        let rseq_offset = libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_offset".as_ptr());
        let descriptor = with_exposed_provenance_mut::<u8>(new_pointer);
        (descriptor.sub(variable_bytes)).copy_from_nonoverlapping(
            with_exposed_provenance(old_pointer - variable_bytes),
            variable_bytes + descriptor_bytes,
        );
        for index in SELF_POINTER_INDEXES {
            let word = descriptor.cast::<usize>().add(index);
            if word.read() == old_pointer {
                word.write(new_pointer);
            }
        }
        // The kernel updates only the original's core number. A negative one makes libc ask for it.
        if let Some(&offset) = rseq_offset.cast::<isize>().as_ref()
            && (-((new_pointer - start) as isize)..PAGE_BYTES as isize - 8).contains(&offset)
        {
            descriptor.offset(offset).cast::<i32>().add(1).write(-2);
        }
        write_thread_pointer(new_pointer);
    }
}
