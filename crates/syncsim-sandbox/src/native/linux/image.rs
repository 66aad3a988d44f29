//! The runner file and its libraries as they are mapped into this process.

use std::ffi::{c_int, c_void};
use std::ops::ControlFlow;

/// Sharing more than this costs each fork more than the page faults that it saves.
const MAX_SHARED_SEGMENT_BYTES: usize = 16 << 20;

/// A loaded ELF object.
struct Image {
    load_bias: usize,
    headers: &'static [libc::Elf64_Phdr],
}

type ImageVisitor<'a> = &'a mut dyn FnMut(Image) -> ControlFlow<()>;

/// Visits the executable, and then its libraries.
fn visit_images(mut visit: ImageVisitor<'_>) {
    unsafe extern "C" fn visit_object(
        object: *mut libc::dl_phdr_info,
        _: usize,
        visit: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader passes a valid object, and a runner never unloads one.
        unsafe {
            let object = &*object;
            let image = Image {
                load_bias: object.dlpi_addr as usize,
                headers: std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()),
            };
            (*visit.cast::<ImageVisitor<'_>>())(image).is_break().into()
        }
    }
    // SAFETY: the callback expects a pointer to an `ImageVisitor`.
    unsafe { libc::dl_iterate_phdr(Some(visit_object), (&raw mut visit).cast()) };
}

fn find_executable() -> Image {
    let mut executable = None;
    visit_images(&mut |image| {
        executable = Some(image);
        ControlFlow::Break(())
    });
    executable.expect("a process has an executable")
}

impl Image {
    fn list_segments(&self) -> impl Iterator<Item = &libc::Elf64_Phdr> {
        self.headers
            .iter()
            .filter(|header| header.p_type == libc::PT_LOAD)
    }
}

pub fn is_position_dependent() -> bool {
    find_executable().load_bias == 0
}

/// Converts an address in this process into one in the runner file, unless it is in a library.
pub fn find_file_address(address: usize) -> Option<u64> {
    let executable = find_executable();
    let address = address.checked_sub(executable.load_bias)? as u64;
    let mut segments = executable.list_segments();
    segments
        .any(|segment| address.wrapping_sub(segment.p_vaddr) < segment.p_memsz)
        .then_some(address)
}

/// Makes `fork` copy the page tables of code and constants, instead of leaving each task to take
/// a page fault for every 64 KiB of them (journal/fork-server-cost.md).
///
/// The kernel copies the page tables of a file mapping only if one of its pages was written to.
/// Where a security policy refuses that, tasks are only slower.
pub fn share_code_page_tables() {
    // SAFETY: the call has no precondition.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let mut is_executable = true;
    visit_images(&mut |image| {
        for segment in image
            .list_segments()
            .filter(|segment| segment.p_flags & libc::PF_W == 0)
        {
            let address = image.load_bias + segment.p_vaddr as usize;
            let start = std::ptr::with_exposed_provenance_mut(address - address % page_bytes);
            let length = address % page_bytes + segment.p_memsz as usize;
            let protection = match segment.p_flags & libc::PF_X {
                0 => libc::PROT_READ,
                _ => libc::PROT_READ | libc::PROT_EXEC,
            };
            // SAFETY: the segment keeps its content, and its permissions apart from a moment in
            // which it is also writable.
            unsafe {
                if length <= MAX_SHARED_SEGMENT_BYTES
                    && libc::mprotect(start, length, protection | libc::PROT_WRITE) == 0
                {
                    libc::madvise(start, page_bytes, libc::MADV_POPULATE_WRITE);
                    libc::mprotect(start, length, protection);
                    // Of a library, tasks use little more than the server has already touched.
                    if is_executable {
                        libc::madvise(start, length, libc::MADV_POPULATE_READ);
                    }
                }
            }
        }
        is_executable = false;
        ControlFlow::Continue(())
    });
}
