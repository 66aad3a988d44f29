//! The system calls of the fork server, with the layouts and constants of 64-bit Linux.

use std::ffi::{CStr, c_char, c_int, c_ulong, c_void};
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::ptr::{self, NonNull};

const MADV_DOFORK: c_int = 11;
const MAP_SHARED: c_int = 1;
const MSG_CMSG_CLOEXEC: c_int = 0x4000_0000;
const PR_SET_PDEATHSIG: c_int = 1;
const PR_SET_CHILD_SUBREAPER: c_int = 36;
const PROT_READ_WRITE: c_int = 3;
const RLIMIT_CORE: c_int = 4;
const RLIMIT_DATA: c_int = 2;
const RTLD_DL_SYMENT: c_int = 1;
const RUSAGE_CHILDREN: c_int = -1;
const RUSAGE_SELF: c_int = 0;
const SIGKILL: c_int = 9;
const WNOHANG: c_int = 1;
const MAX_DESCRIPTOR_COUNT: usize = 6;
const CORE_MASK_WORD_COUNT: usize = 16;

/// `struct msghdr`.
#[repr(C)]
struct MessageHeader<'a> {
    name: *mut c_void,
    name_length: u32,
    vectors: *mut IoSliceMut<'a>,
    vector_count: usize,
    control: *mut DescriptorMessage,
    control_length: usize,
    flags: c_int,
}

/// `struct cmsghdr` with the data of `SCM_RIGHTS`.
#[repr(C)]
#[derive(Default)]
struct DescriptorMessage {
    length: usize,
    level: c_int,
    kind: c_int,
    descriptors: [c_int; MAX_DESCRIPTOR_COUNT],
}

/// `struct rusage`.
#[repr(C)]
#[derive(Default)]
struct ResourceUsage {
    /// The seconds and microseconds in user mode, and in the kernel.
    times: [[u64; 2]; 2],
    max_resident_kibibytes: u64,
    other_counters: [u64; 13],
}

/// `Elf64_Sym`.
#[repr(C)]
struct SymbolEntry {
    name_and_kind: u64,
    value: u64,
    byte_count: usize,
}

unsafe extern "C" {
    safe fn _exit(status: c_int) -> !;
    fn dladdr1(
        address: *const c_void,
        info: &mut [usize; 4],
        entry: &mut *const SymbolEntry,
        flags: c_int,
    ) -> c_int;
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
    fn dup2(source: c_int, target: c_int) -> c_int;
    fn fork() -> c_int;
    safe fn getppid() -> c_int;
    safe fn getrusage(who: c_int, usage: &mut ResourceUsage) -> c_int;
    safe fn kill(process_id: c_int, signal: c_int) -> c_int;
    fn madvise(start: *mut c_void, length: usize, advice: c_int) -> c_int;
    safe fn malloc_trim(padding_bytes: usize) -> c_int;
    fn mmap(
        start: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: i64,
    ) -> *mut c_void;
    fn prctl(option: c_int, ...) -> c_int;
    fn recvmsg(socket: c_int, header: *mut MessageHeader<'_>, flags: c_int) -> isize;
    fn sched_setaffinity(process_id: c_int, byte_count: usize, mask: *const u64) -> c_int;
    safe fn setrlimit(resource: c_int, limits: &[u64; 2]) -> c_int;
    safe fn wait4(
        id: c_int,
        status: &mut c_int,
        options: c_int,
        usage: &mut ResourceUsage,
    ) -> c_int;
}

pub struct Request {
    pub words: [u64; 3],
    pub descriptors: Vec<OwnedFd>,
}

/// How a process ended.
#[derive(Default)]
pub struct Usage {
    pub wait_status: c_int,
    pub peak_memory_bytes: u64,
}

fn check_status(status: c_int) -> io::Result<c_int> {
    match status {
        ..0 => Err(io::Error::last_os_error()),
        _ => Ok(status),
    }
}

fn retry_interrupted(mut call: impl FnMut() -> c_int) -> io::Result<c_int> {
    loop {
        match check_status(call()) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

/// Returns a function that Node exports.
///
/// # Safety
///
/// `Function` must be a pointer with the signature of `name`.
pub unsafe fn find_function<Function>(name: &CStr) -> Function {
    // SAFETY: `name` ends with a zero, and the caller guarantees the type.
    unsafe {
        let address = dlsym(ptr::null_mut(), name.as_ptr());
        assert!(!address.is_null(), "`node` does not export {name:?}");
        std::mem::transmute_copy(&address)
    }
}

/// Returns the address and the size of a symbol, if Node exports it.
pub fn find_symbol(name: &CStr) -> Option<(*mut c_void, usize)> {
    let mut entry = ptr::null();
    // SAFETY: `name` ends with a zero, and the entry is in the symbol table of a program that stays loaded.
    unsafe {
        let address = NonNull::new(dlsym(ptr::null_mut(), name.as_ptr()))?.as_ptr();
        dladdr1(address, &mut [0; 4], &mut entry, RTLD_DL_SYMENT);
        Some((address, entry.as_ref()?.byte_count))
    }
}

/// Skips Node's exit handlers, which would wait for its threads.
pub fn exit_immediately(status: c_int) -> ! {
    _exit(status)
}

/// V8 marks its heap with `MADV_DONTFORK`, unless this library is preloaded. Returns the addresses of
/// the mappings that are private and writable.
pub fn allow_fork_of_all_mappings() -> io::Result<Vec<Range<usize>>> {
    let mut writable_mappings = Vec::new();
    for line in std::fs::read_to_string("/proc/self/maps")?.lines() {
        let mut bounds = (line.split([' ', '-'])).map(|text| usize::from_str_radix(text, 16));
        let (Some(Ok(start)), Some(Ok(end))) = (bounds.next(), bounds.next()) else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        // SAFETY: the advice changes no content. It fails only for the kernel's own mappings.
        unsafe { madvise(ptr::without_provenance_mut(start), end - start, MADV_DOFORK) };
        if line.contains(" rw-p ") {
            writable_mappings.push(start..end);
        }
    }
    Ok(writable_mappings)
}

/// Waits until all other threads sleep. A lock that one of them held at a fork would never be released.
pub fn wait_for_other_threads() -> io::Result<()> {
    let is_awake = |entry: &std::fs::DirEntry| {
        // The state follows the command name, which may contain any character.
        let text = std::fs::read_to_string(entry.path().join("stat")).unwrap_or_default();
        let fields = text.rsplit_once(") ").map(|(_, fields)| fields);
        fields.is_some_and(|fields| !fields.starts_with('S'))
    };
    let list_threads = || std::fs::read_dir("/proc/self/task");
    while list_threads()?.flatten().filter(is_awake).count() > 1 {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    Ok(())
}

/// Returns the freed memory of the parser to the kernel, so that it counts towards no fork's size.
pub fn release_free_memory() {
    malloc_trim(0);
}

/// Gives a fork the limits of a child that its task has spawned.
pub fn limit_resources(data_limit_bytes: u64) -> io::Result<()> {
    check_status(setrlimit(RLIMIT_CORE, &[0; 2]))?;
    check_status(setrlimit(RLIMIT_DATA, &[data_limit_bytes; 2])).map(drop)
}

pub fn replace_standard_streams(streams: &[OwnedFd; 3]) -> io::Result<()> {
    for (stream, target) in streams.iter().zip(0..) {
        // SAFETY: no Rust value owns a standard stream.
        check_status(unsafe { dup2(stream.as_raw_fd(), target) })?;
    }
    Ok(())
}

pub fn map_shared_file(file: &OwnedFd, length: usize) -> io::Result<NonNull<c_void>> {
    let descriptor = file.as_raw_fd();
    // SAFETY: a new mapping replaces no other.
    let start = unsafe {
        mmap(
            ptr::null_mut(),
            length,
            PROT_READ_WRITE,
            MAP_SHARED,
            descriptor,
            0,
        )
    };
    let start = NonNull::new(start).filter(|start| start.addr().get() != usize::MAX);
    start.ok_or_else(io::Error::last_os_error)
}

/// Fails at the end of the stream.
pub fn receive_request(socket: &OwnedFd) -> io::Result<Request> {
    let mut words = [[0; size_of::<u64>()]; 3];
    let mut vector = IoSliceMut::new(words.as_flattened_mut());
    let mut control = DescriptorMessage::default();
    let mut header = MessageHeader {
        name: ptr::null_mut(),
        name_length: 0,
        vectors: &raw mut vector,
        vector_count: 1,
        control: &raw mut control,
        control_length: size_of::<DescriptorMessage>(),
        flags: 0,
    };
    // SAFETY: the header describes `words` and `control`, which outlive the call.
    let byte_count = retry_interrupted(|| unsafe {
        recvmsg(socket.as_raw_fd(), &raw mut header, MSG_CMSG_CLOEXEC) as c_int
    })?;
    if byte_count as usize != size_of_val(&words) {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let header_bytes = std::mem::offset_of!(DescriptorMessage, descriptors);
    let descriptor_count = control.length.saturating_sub(header_bytes) / size_of::<c_int>();
    let descriptors = control.descriptors.into_iter().take(descriptor_count);
    Ok(Request {
        words: words.map(u64::from_ne_bytes),
        // SAFETY: the kernel has just created these descriptors.
        descriptors: Vec::from_iter(descriptors.map(|raw| unsafe { OwnedFd::from_raw_fd(raw) })),
    })
}

/// A failure costs only speed.
pub fn pin_to_core(core_index: u64) {
    let mut mask = [0_u64; CORE_MASK_WORD_COUNT];
    if let Some(word) = mask.get_mut(core_index as usize / 64) {
        *word = 1 << (core_index % 64);
        // SAFETY: the size is that of the mask.
        unsafe { sched_setaffinity(0, size_of_val(&mask), mask.as_ptr()) };
    }
}

/// Returns the ID of the fork, or `None` in the fork, which ends with this process.
pub fn fork_node() -> io::Result<Option<c_int>> {
    let server_id = std::process::id() as c_int;
    // SAFETY: no JavaScript has run since `wait_for_other_threads`, so no other thread holds a lock.
    let process_id = check_status(unsafe { fork() })?;
    if process_id != 0 {
        return Ok(Some(process_id));
    }
    // SAFETY: each option takes one integer.
    unsafe {
        check_status(prctl(PR_SET_PDEATHSIG, SIGKILL as c_ulong))?;
        // The limits then also find a descendant whose own parent has exited.
        prctl(PR_SET_CHILD_SUBREAPER, 1 as c_ulong);
    }
    if getppid() != server_id || restart_event_loop() != 0 {
        return Err(io::ErrorKind::Other.into());
    }
    Ok(None)
}

/// Gives the fork its own `epoll` instance, and returns the status of libuv.
fn restart_event_loop() -> c_int {
    // SAFETY: the types are those of uv.h. This is the loop's thread, and the first use of the loop
    // after the fork.
    unsafe {
        let get_loop: unsafe extern "C" fn() -> *mut c_void = find_function(c"uv_default_loop");
        let fork_loop: unsafe extern "C" fn(*mut c_void) -> c_int = find_function(c"uv_loop_fork");
        fork_loop(get_loop())
    }
}

/// Returns `None` if the fork still runs. One that has begun to exit keeps its own status even if it is killed.
pub fn reap_process(process_id: c_int, should_kill: bool) -> io::Result<Option<Usage>> {
    let mut wait_status = 0;
    let mut usage = ResourceUsage::default();
    if should_kill {
        kill(process_id, SIGKILL);
    }
    let options = if should_kill { 0 } else { WNOHANG };
    let reaped_id = retry_interrupted(|| wait4(process_id, &mut wait_status, options, &mut usage))?;
    Ok((reaped_id != 0).then_some(Usage {
        wait_status,
        peak_memory_bytes: usage.max_resident_kibibytes << 10,
    }))
}

/// Returns the CPU time of this process and of the forks that it has reaped.
pub fn read_total_cpu_micros() -> u64 {
    let times = [RUSAGE_SELF, RUSAGE_CHILDREN].into_iter().flat_map(|who| {
        let mut usage = ResourceUsage::default();
        getrusage(who, &mut usage);
        usage.times
    });
    times
        .map(|[seconds, micros]| seconds * 1_000_000 + micros)
        .sum()
}
