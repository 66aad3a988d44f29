//! Checks that nothing of a process reaches the next one, although the host reuses real processes and
//! loads a program only once.

use std::arch::asm;
use std::collections::BTreeSet;
use std::hint::black_box;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::{Command, exit};

use super::{PRIVATE_ANONYMOUS, READ_WRITE, fork, mmap, signal, syscall, wait};

unsafe extern "C" {
    fn mprotect(address: *mut u8, length: usize, access: i32) -> i32;
    fn munmap(address: *mut u8, length: usize) -> i32;
    fn sbrk(increment: isize) -> *mut u8;
    fn getauxval(key: u64) -> *const u128;
    fn gettid() -> i32;
    fn pthread_self() -> usize;
    fn pthread_getcpuclockid(thread: usize, clock: &mut i32) -> i32;
}

const PAGE_BYTES: usize = 4096;
const PAGE_COUNT: usize = 32;
const LENGTH: usize = PAGE_COUNT * PAGE_BYTES;
const READ_ONLY: i32 = 1;
const SIGSEGV: i32 = 11;
const AT_RANDOM: u64 = 25;
const SYS_SCHED_YIELD: i64 = 24;
const SYS_MADVISE: i64 = 28;
const MADV_DONTNEED: i64 = 4;
/// Only a child maps memory here.
const CHILD_ADDRESS: usize = 0x770_0000_0000;

static mut DATA: [u8; LENGTH] = [7; LENGTH];

/// Writes the first byte of a page of the area at `start`, which is read-only before and after if `is_protected`.
unsafe fn write_page(start: *mut u8, is_protected: bool, page_index: usize, value: u8) {
    unsafe {
        if is_protected {
            mprotect(start, LENGTH, READ_WRITE);
        }
        start.add(page_index * PAGE_BYTES).write_volatile(value);
        if is_protected {
            mprotect(start, LENGTH, READ_ONLY);
        }
    }
}

extern "C" fn exit_with_signal(number: i32) {
    exit(number);
}

/// Each child compares its memory with the parent's record, and then overwrites it. Returns their wait statuses.
pub fn fork_repeatedly() -> String {
    let mut statuses = [0; 12];
    unsafe {
        let map_area = |address| mmap(address, LENGTH, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0);
        let mut stack = [0_u8; LENGTH];
        let areas = [
            ((&raw mut DATA).cast(), false),
            (sbrk(LENGTH as isize), false),
            (black_box(stack.as_mut_ptr()), false),
            (map_area(0), false),
            (map_area(0), true),
        ];
        let mut expected = [7, 0, 0, 0, 0].map(|value| [value; PAGE_COUNT]);
        for (round, status) in statuses.iter_mut().enumerate() {
            if round % 2 == 0 {
                for (&(start, is_protected), values) in areas.iter().zip(&mut expected) {
                    values[round] = 100 + round as u8;
                    write_page(start, is_protected, round, values[round]);
                }
            } else if round == 5 {
                syscall(SYS_MADVISE, areas[4].0, LENGTH, MADV_DONTNEED);
                expected[4].fill(0);
            }
            if fork() != 0 {
                wait(status);
                continue;
            }
            for ((start, is_protected), values) in areas.into_iter().zip(expected) {
                for (page_index, value) in values.into_iter().enumerate() {
                    if start.add(page_index * PAGE_BYTES).read_volatile() != value {
                        exit(1);
                    } else if !is_protected || round % 3 == 0 {
                        write_page(start, is_protected, page_index, 255);
                    }
                }
            }
            if round < 11 {
                map_area(CHILD_ADDRESS);
            }
            if round % 4 == 1 {
                munmap(areas[3].0, PAGE_BYTES);
            }
            // The host would report the death of the child as a crash.
            signal(SIGSEGV, exit_with_signal);
            exit((CHILD_ADDRESS as *mut u8).replace(2).into());
        }
    }
    format!("{statuses:?}")
}

/// Prints its `AT_RANDOM` bytes, and fails if libc has the wrong thread ID or `DATA` is not in its initial state.
pub fn print_identity() -> ! {
    unsafe {
        let mut clock = 0;
        pthread_getcpuclockid(pthread_self(), &mut clock);
        assert_eq!(!(clock >> 3), gettid());
        assert_eq!(black_box(&raw mut DATA[LENGTH / 2]).replace(0), 7);
        println!("{}", getauxval(AT_RANDOM).read_unaligned());
    }
    exit(0)
}

/// Starts this program six times, and once more after a malformed libc has appeared on its search path.
pub fn execute_repeatedly() -> String {
    let mut command = Command::new("./program");
    command
        .arg("identity")
        .env("LD_LIBRARY_PATH", "/app/libraries");
    let outputs = [(); 6].map(|()| command.output().unwrap());
    let identities = outputs.iter().filter(|output| output.status.success());
    let identity_count = BTreeSet::from_iter(identities.map(|output| &output.stdout)).len();
    std::fs::create_dir("libraries").unwrap();
    std::fs::write("libraries/libc.so.6", "malformed").unwrap();
    let code = command.output().unwrap().status.code();
    format!("identities={identity_count} code={code:?}")
}

/// Returns the byte that `brk` provides at an address that it has released before.
pub fn regrow_heap() -> String {
    unsafe {
        let last_byte = sbrk(LENGTH as isize).add(LENGTH - 1);
        last_byte.write_volatile(1);
        sbrk(-(LENGTH as isize));
        sbrk(LENGTH as isize);
        last_byte.read_volatile().to_string()
    }
}

/// Returns `value` after `load` has put it in a register, another thread has run, and `store` has fetched it.
macro_rules! keep_across_call {
    ($value:expr, $load:literal, $store:literal) => {{
        let mut words = [$value; 8];
        unsafe {
            asm!(
                $load, "syscall", $store,
                in("rdi") words.as_mut_ptr(), inout("rax") SYS_SCHED_YIELD => _, clobber_abi("C"),
            );
        }
        words
    }};
}

/// Returns the number of system calls that have changed an SSE, AVX or x87 register, or the rounding mode.
pub fn count_changed_registers() -> String {
    let count_changes = |thread_index: u32| {
        let control = 0x1f80 | thread_index << 13;
        let results = (0..50).flat_map(|_| {
            [
                keep_across_call!(control, "movups xmm9, [rdi]", "movups [rdi], xmm9"),
                keep_across_call!(control, "movups xmm0, [rdi]", "movups [rdi], xmm0"),
                keep_across_call!(control, "ldmxcsr [rdi]", "stmxcsr [rdi]"),
                keep_across_call!(
                    control,
                    "vmovups ymm1, [rdi]",
                    "vmovups [rdi], ymm1; vzeroupper"
                ),
                keep_across_call!(control, "fild dword ptr [rdi]", "fistp dword ptr [rdi]"),
            ]
        });
        results.filter(|words| *words != [control; 8]).count()
    };
    let threads = [0, 1, 2].map(|index| std::thread::spawn(move || count_changes(index)));
    let counts = threads.map(|thread| thread.join().unwrap());
    counts.iter().sum::<usize>().to_string()
}

/// Each child changes a file, after its parent has stored the file's own byte into a private mapping of it.
/// Returns the exit statuses, which are 1 if the child sees the change in that mapping.
pub fn fork_with_private_page() -> String {
    const PRIVATE: i32 = 2;
    let file = std::fs::File::create_new("mapped").unwrap();
    let page = unsafe { mmap(0, PAGE_BYTES, READ_WRITE, PRIVATE, file.as_raw_fd(), 0) };
    let statuses = [false, true, true].map(|is_copied| unsafe {
        file.write_all_at(b"o", 0).unwrap();
        if is_copied {
            page.write_volatile(b'o');
        }
        if fork() == 0 {
            file.write_all_at(b"n", 0).unwrap();
            exit((page.read_volatile() == b'n').into());
        }
        let mut status = 0;
        wait(&mut status);
        status >> 8
    });
    format!("{statuses:?}")
}
