//! Maps an executable and builds its initial stack, as `execve` does.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::ptr::with_exposed_provenance_mut;

use super::layout::{
    CONTROL_BLOCK_OFFSET, EMBEDDED_ARGUMENT, EXECUTABLE_OFFSET, INTERPRETER_OFFSET,
    get_region_address,
};

const PAGE_BYTES: usize = 4096;
/// The stack of the dynamic loader, the constructors and `main`. The engine has another.
const STACK_BYTES: usize = 8 << 20;
const AT_MINSIGSTKSZ: u64 = 51;
/// The entries of the auxiliary vector that describe the machine and the user.
const INHERITED_KEYS: [u64; 11] = [
    libc::AT_SYSINFO_EHDR,
    libc::AT_HWCAP,
    libc::AT_HWCAP2,
    libc::AT_PAGESZ,
    libc::AT_CLKTCK,
    libc::AT_PLATFORM,
    libc::AT_UID,
    libc::AT_EUID,
    libc::AT_GID,
    libc::AT_EGID,
    AT_MINSIGSTKSZ,
];

/// A position-independent ELF file.
pub struct Image {
    pub file: File,
    pub segments: Vec<Segment>,
    pub entry_address: usize,
    pub header_address: usize,
    pub header_count: usize,
}

/// A `PT_LOAD` header.
pub struct Segment {
    pub address: usize,
    pub file_offset: usize,
    pub file_bytes: usize,
    pub memory_bytes: usize,
    pub is_writable: bool,
    pub is_executable: bool,
}

/// Maps memory at exactly `address`. With `MAP_FIXED` it replaces what was there.
///
/// # Safety
///
/// With `MAP_FIXED`, nothing may use the range.
unsafe fn map_range(
    address: usize,
    byte_count: usize,
    protection: i32,
    flags: i32,
    source: Option<(&File, usize)>,
) -> io::Result<()> {
    let (source_flag, descriptor, offset) = source
        .map_or((libc::MAP_ANONYMOUS, -1, 0), |(file, offset)| {
            (0, file.as_raw_fd(), offset)
        });
    let flags = flags | source_flag | libc::MAP_PRIVATE;
    // SAFETY: guaranteed by the caller.
    let start = unsafe {
        libc::mmap(
            with_exposed_provenance_mut(address),
            byte_count,
            protection,
            flags,
            descriptor,
            offset as libc::off_t,
        )
    };
    match start {
        libc::MAP_FAILED => Err(io::Error::last_os_error()),
        _ if start.expose_provenance() == address => Ok(()),
        _ => Err(io::Error::other(format!(
            "the address {address:#x} is in use"
        ))),
    }
}

/// Maps zeroed memory at `address`, or fails if that is in use.
pub(super) fn reserve_range(address: usize, byte_count: usize, protection: i32) -> io::Result<()> {
    // SAFETY: without `MAP_FIXED`, the mapping replaces no other.
    unsafe { map_range(address, byte_count, protection, 0, None) }
}

fn map_image(image: &Image, base_address: usize) -> io::Result<()> {
    let is_valid = |segment: &Segment| {
        segment.file_bytes <= segment.memory_bytes
            && segment.address.saturating_add(segment.memory_bytes) <= EXECUTABLE_OFFSET / 2
            && (segment.is_writable || segment.file_bytes == segment.memory_bytes)
    };
    if !image.segments.iter().all(is_valid) {
        return Err(io::Error::other(
            "a segment of the file is malformed or too large",
        ));
    }
    let ends = image
        .segments
        .iter()
        .map(|segment| segment.address + segment.memory_bytes);
    reserve_range(base_address, ends.max().unwrap_or(0), libc::PROT_NONE)?;
    for segment in &image.segments {
        let mut protection = libc::PROT_READ;
        protection |= if segment.is_writable {
            libc::PROT_WRITE
        } else {
            0
        };
        protection |= if segment.is_executable {
            libc::PROT_EXEC
        } else {
            0
        };
        let padding_bytes = segment.address % PAGE_BYTES;
        let start = base_address + segment.address - padding_bytes;
        let content_bytes = padding_bytes + segment.file_bytes;
        let source = (&image.file, segment.file_offset.wrapping_sub(padding_bytes));
        // SAFETY: the segment is within the reserved range, and one with a zeroed part is writable.
        unsafe {
            map_range(
                start,
                padding_bytes + segment.memory_bytes,
                protection,
                libc::MAP_FIXED,
                None,
            )?;
            if segment.file_bytes > 0 {
                map_range(
                    start,
                    content_bytes,
                    protection,
                    libc::MAP_FIXED,
                    Some(source),
                )?;
            }
            if segment.memory_bytes > segment.file_bytes {
                let tail_bytes = content_bytes.next_multiple_of(PAGE_BYTES) - content_bytes;
                with_exposed_provenance_mut::<u8>(start + content_bytes).write_bytes(0, tail_bytes);
            }
        }
    }
    Ok(())
}

fn leak_string(text: &str) -> usize {
    CString::new(text)
        .expect("the text has no zero byte")
        .into_raw()
        .expose_provenance()
}

/// Maps both files, the stack and the page of the control block. Returns the stack pointer, which points
/// to the address of the first instruction.
pub(super) fn load_runner(
    part_index: usize,
    executable: &Image,
    interpreter: &Image,
) -> io::Result<usize> {
    let region_address = get_region_address(part_index);
    let executable_address = region_address + EXECUTABLE_OFFSET;
    let interpreter_address = region_address + INTERPRETER_OFFSET;
    let stack_end = region_address + CONTROL_BLOCK_OFFSET;
    map_image(executable, executable_address)?;
    map_image(interpreter, interpreter_address)?;
    reserve_range(
        stack_end - STACK_BYTES,
        STACK_BYTES + PAGE_BYTES,
        libc::PROT_READ | libc::PROT_WRITE,
    )?;
    let arguments = ["syncsim-runner", EMBEDDED_ARGUMENT, &part_index.to_string()].map(leak_string);
    let environment = ["TZ=UTC0", "LC_ALL=C"].map(leak_string);
    // SAFETY: the call only reads the auxiliary vector.
    let inherited_entries =
        INHERITED_KEYS.map(|key| (key, unsafe { libc::getauxval(key) } as usize));
    let own_entries = [
        (
            libc::AT_PHDR,
            executable_address + executable.header_address,
        ),
        (libc::AT_PHENT, size_of::<libc::Elf64_Phdr>()),
        (libc::AT_PHNUM, executable.header_count),
        (
            libc::AT_ENTRY,
            executable_address + executable.entry_address,
        ),
        (libc::AT_BASE, interpreter_address),
        (libc::AT_EXECFN, arguments[0]),
        (libc::AT_SECURE, 0),
        (libc::AT_RANDOM, leak_string("the same 16 bytes")),
        (libc::AT_NULL, 0),
    ];
    let entries = inherited_entries
        .into_iter()
        .filter(|&(_, value)| value != 0)
        .chain(own_entries);
    let auxiliary_vector = Vec::from_iter(entries.flat_map(|(key, value)| [key as usize, value]));
    let first_words = [
        interpreter_address + interpreter.entry_address,
        arguments.len(),
    ];
    let words = [
        &first_words[..],
        &arguments,
        &[0],
        &environment,
        &[0],
        &auxiliary_vector,
    ]
    .concat();
    // The second word, which is the argument count, must be aligned to 16 bytes.
    let stack_pointer = stack_end - PAGE_BYTES + size_of::<usize>();
    // SAFETY: the last page of the new stack is unused, and longer than the words.
    unsafe {
        with_exposed_provenance_mut::<usize>(stack_pointer).copy_from(words.as_ptr(), words.len())
    };
    Ok(stack_pointer)
}
