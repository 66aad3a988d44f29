//! A program that does what its argument says. If that ends, it reports what it has observed as the
//! `kind` of an error on the driver protocol.

mod proc_files;
mod reuse;

use std::collections::HashSet;
use std::hint::black_box;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

unsafe extern "C" {
    fn syscall(number: i64, ...) -> i64;
    fn signal(number: i32, handler: extern "C" fn(i32)) -> usize;
    fn alarm(seconds: u32) -> u32;
    fn read_processor(values: &mut [u32; 3]);
    fn get_process_id(skips_call: bool) -> i64;
    fn pause() -> i32;
    fn fork() -> i32;
    fn wait(status: &mut i32) -> i32;
    fn mmap(
        address: usize,
        length: usize,
        access: i32,
        flags: i32,
        file: i32,
        offset: i64,
    ) -> *mut u8;
}

const SYS_MUNMAP: i64 = 11;
const SYS_GETPID: i64 = 39;
const SYS_KILL: i64 = 62;
const SYS_CHROOT: i64 = 161;
const SYS_FUTEX: i64 = 202;
const SYS_EVENTFD2: i64 = 290;
const SYS_MEMFD_CREATE: i64 = 319;
const SIGABRT: i32 = 6;
const SIGALRM: i32 = 14;
const READ_WRITE: i32 = 3;
const EXECUTE: i32 = 4;
const SHARED_ANONYMOUS: i32 = 0x21;
const PRIVATE_ANONYMOUS: i32 = 0x22;

static LAST_SIGNAL: AtomicI32 = AtomicI32::new(0);

extern "C" fn record_signal(number: i32) {
    LAST_SIGNAL.store(number, SeqCst);
}

fn describe_machine() -> String {
    let paths = [
        "/etc/os-release",
        "/proc/1/cmdline",
        "/root",
        "/usr/bin/env",
    ];
    let visible_paths = Vec::from_iter(
        paths
            .iter()
            .filter(|path| std::path::Path::new(path).exists()),
    );
    format!(
        "{visible_paths:?} processors={:?} avx2={} avx512={} rdrand={}",
        std::thread::available_parallelism().map(usize::from).ok(),
        is_x86_feature_detected!("avx2"),
        is_x86_feature_detected!("avx512f"),
        is_x86_feature_detected!("rdrand"),
    )
}

// Handwritten assembly has no unwind table.
std::arch::global_asm!(
    ".globl read_processor",
    "read_processor:",
    "push rbx; mov eax, 1; cpuid; mov [rdi], eax; pop rbx",
    "xor ecx, ecx; xgetbv; mov [rdi + 4], eax",
    "rdtsc; mov [rdi + 8], edx",
    "ret",
);

// Two paths share the check of the result, as after a compiler has merged them.
std::arch::global_asm!(
    ".globl get_process_id",
    "get_process_id:",
    "mov eax, 39; test dil, dil; jnz 2f",
    "syscall",
    "2: cmp rax, -4096",
    "ret",
);

fn describe_processor() -> String {
    let mut values = [0; 3];
    unsafe { read_processor(&mut values) };
    format!("{values:x?}")
}

/// Returns the processor's signature, and the high half of its counter.
fn run_generated_code() -> String {
    let run_code = |code: &[u8]| unsafe {
        let page = mmap(0, 4096, READ_WRITE | EXECUTE, PRIVATE_ANONYMOUS, -1, 0);
        page.copy_from(black_box(code).as_ptr(), code.len());
        std::mem::transmute::<*mut u8, extern "C" fn() -> u32>(page)()
    };
    // `push rbx`, `mov eax, 1`, `cpuid`, `pop rbx` and `ret`.
    let signature = run_code(&[0x53, 0xb8, 1, 0, 0, 0, 0x0f, 0xa2, 0x5b, 0xc3]);
    // `rdtsc`, `mov eax, edx` and `ret`.
    let counter = run_code(&[0x0f, 0x31, 0x89, 0xd0, 0xc3]);
    format!("{signature:x} {counter:x}")
}

/// Returns all that differs between two runs on a real machine.
fn leak_environment() -> String {
    let order = HashSet::<u32>::from_iter(0..8);
    let cycles = unsafe { std::arch::x86_64::_rdtsc() };
    let addresses = [
        &raw const cycles as usize,
        Box::into_raw(Box::new(0)) as usize,
        pause as *const () as usize,
    ];
    format!(
        "{order:?} {cycles} {addresses:x?} {:?} {}",
        SystemTime::now(),
        std::process::id()
    )
}

fn record_thread_order() -> String {
    let order = Arc::new(Mutex::new(String::new()));
    let threads = ['a', 'b', 'c'].map(|name| {
        let order = order.clone();
        std::thread::spawn(move || order.lock().unwrap().push(name))
    });
    threads
        .into_iter()
        .for_each(|thread| thread.join().unwrap());
    order.lock().unwrap().clone()
}

/// A child wakes its parent through shared memory after an alarm.
fn fork_and_signal() -> String {
    let start = Instant::now();
    let mut status = 0;
    let mut private_value = 1;
    let shared_value =
        unsafe { &*mmap(0, 4096, READ_WRITE, SHARED_ANONYMOUS, -1, 0).cast::<AtomicI32>() };
    unsafe {
        if fork() == 0 {
            *black_box(&mut private_value) = 2;
            signal(SIGALRM, record_signal);
            alarm(5);
            pause();
            shared_value.store(LAST_SIGNAL.load(SeqCst), SeqCst);
            syscall(SYS_FUTEX, shared_value, 1, 1);
            std::process::exit(7);
        }
        syscall(SYS_FUTEX, shared_value, 0, 0, 0_usize);
        wait(&mut status);
    }
    format!(
        "shared={shared_value:?} private={private_value} status={} seconds={}",
        status >> 8,
        start.elapsed().as_secs()
    )
}

fn run_pipeline() -> String {
    let script = "echo one > file; echo two | /bin/cat file -; exit 3";
    let output = Command::new("/bin/sh")
        .args(["-c", script])
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    format!(
        "{:?} {:?}",
        String::from_utf8_lossy(&output.stdout),
        output.status.code()
    )
}

/// Three threads take turns through a spin lock, and sleep while they hold it. Each attempt to take it
/// executes `NOP_COUNT` further instructions.
fn spin_for_thread<const NOP_COUNT: usize>() -> String {
    static IS_LOCKED: AtomicBool = AtomicBool::new(false);
    let start = Instant::now();
    let threads = [(); 3].map(|()| {
        std::thread::spawn(move || {
            while IS_LOCKED.swap(true, SeqCst) {
                unsafe { std::arch::asm!(".fill {}, 1, 0x90", const NOP_COUNT) };
            }
            std::thread::sleep(Duration::from_secs(1));
            IS_LOCKED.store(false, SeqCst);
            start.elapsed()
        })
    });
    let times = threads.map(|thread| thread.join().unwrap());
    format!("seconds={} {times:?}", start.elapsed().as_secs())
}

/// The registers of the loop repeat, but its counter in memory would depend on real time.
fn count_while_spinning() {
    static IS_SET: AtomicBool = AtomicBool::new(false);
    for _ in 0..2 {
        // Whichever thread runs first keeps the other from running.
        std::thread::spawn(|| {
            let count = AtomicI32::new(0);
            while !IS_SET.load(SeqCst) {
                unsafe { std::arch::asm!("inc dword ptr [{}]", in(reg) count.as_ptr()) };
            }
        });
    }
    std::thread::sleep(Duration::from_secs(1));
    IS_SET.store(true, SeqCst);
}

/// Computes for several ticks of the host's check for spins, and returns all flags that it has seen.
fn collect_flags() -> String {
    std::thread::spawn(std::thread::park);
    let mut all_flags = 0_u64;
    unsafe {
        std::arch::asm!(
            "2: pushfq; or {flags}, [rsp]; add rsp, 8; dec {count}; jnz 2b",
            flags = inout(reg) all_flags,
            count = inout(reg) 200_000_000_u64 => _,
        );
    }
    format!("trap_flag={}", all_flags >> 8 & 1)
}

/// Returns the duration of 100 `pause` instructions, and then waits for a thread in a loop that counts.
fn measure_and_spin_with_pause() -> String {
    static IS_SET: AtomicBool = AtomicBool::new(false);
    let start = Instant::now();
    (0..black_box(100)).for_each(|_| std::hint::spin_loop());
    let duration = start.elapsed();
    std::thread::spawn(|| IS_SET.store(true, SeqCst));
    let count = AtomicI32::new(0);
    while !IS_SET.load(SeqCst) {
        black_box(&count).fetch_add(1, SeqCst);
        std::hint::spin_loop();
    }
    format!("micros={}", duration.as_micros())
}

/// Returns by how many seconds `time` in the `vsyscall` page differs from the wall clock.
fn read_vsyscall_clock() -> String {
    let read_time: extern "C" fn(usize) -> u64 =
        unsafe { std::mem::transmute(0xffff_ffff_ff60_0400_usize) };
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    // The real clock would not follow this.
    std::thread::sleep(Duration::from_secs(5));
    let times = HashSet::<u64>::from_iter((0..100).map(|_| read_time(0).abs_diff(seconds + 5)));
    format!("{times:?}")
}

/// Runs `action` in a child, and returns its wait status. The parent sends `signal_number` unless it is 0.
fn run_child(signal_number: i32, action: fn()) -> String {
    let mut status = 0;
    unsafe {
        let child_id = fork();
        if child_id == 0 {
            action();
            std::process::exit(0);
        }
        syscall(SYS_KILL, child_id, signal_number);
        wait(&mut status);
    }
    status.to_string()
}

/// Fills `length` bytes of a new mapping, and releases it at once.
fn use_memory_briefly(length: usize, flags: i32) {
    unsafe {
        let start = mmap(0, length, READ_WRITE, flags, -1, 0);
        black_box(start).write_bytes(1, length);
        syscall(SYS_MUNMAP, start, length);
    }
}

fn main() {
    let mut observation = String::new();
    match std::env::args().nth(1).unwrap().as_str() {
        "machine" => observation = describe_machine(),
        "processor" => observation = describe_processor(),
        "generated_code" => observation = run_generated_code(),
        "shared_check" => {
            let results = (0..100).map(|index| unsafe { get_process_id(index >= 50) });
            observation = results
                .filter(|&result| result == SYS_GETPID)
                .count()
                .to_string();
        }
        "leak" => observation = leak_environment(),
        "threads" => observation = record_thread_order(),
        "fork" => observation = fork_and_signal(),
        "repeated_fork" => observation = reuse::fork_repeatedly(),
        "private_page" => observation = reuse::fork_with_private_page(),
        "repeated_execution" => observation = reuse::execute_repeatedly(),
        "identity" => reuse::print_identity(),
        "regrown_heap" => observation = reuse::regrow_heap(),
        "registers" => observation = reuse::count_changed_registers(),
        "pipeline" => observation = run_pipeline(),
        "spin_for_thread" => observation = spin_for_thread::<0>(),
        "spin_in_long_loop" => observation = spin_for_thread::<200>(),
        "count_while_spinning" => count_while_spinning(),
        "pause" => observation = measure_and_spin_with_pause(),
        "vsyscall" => observation = read_vsyscall_clock(),
        "collect_flags" => observation = collect_flags(),
        "hang_in_thread" => _ = std::thread::spawn(|| while black_box(true) {}).join(),
        "poll_clock" => {
            let start = Instant::now();
            while start.elapsed() < Duration::from_millis(30) {}
        }
        "panic" => panic!("on request"),
        "segfault" => unsafe { black_box(8 as *mut u8).write(1) },
        "child_fault" => observation = run_child(0, || unsafe { black_box(8 as *mut u8).write(1) }),
        "child_abort" => observation = run_child(0, || std::process::abort()),
        "child_exit" => observation = run_child(0, || std::process::exit(3)),
        "killed_child" => observation = run_child(SIGABRT, || _ = unsafe { pause() }),
        "busy_loop" => while unsafe { syscall(SYS_GETPID) } > 0 {},
        "private_peak" => use_memory_briefly(160 << 20, PRIVATE_ANONYMOUS),
        "shared_peak" => use_memory_briefly(160 << 20, SHARED_ANONYMOUS),
        "small_peaks" => [PRIVATE_ANONYMOUS, SHARED_ANONYMOUS]
            .repeat(4)
            .into_iter()
            .for_each(|flags| use_memory_briefly(48 << 20, flags)),
        "exit" => std::process::exit(3),
        "unknown_call" => _ = unsafe { syscall(SYS_CHROOT, c"/".as_ptr()) },
        "unknown_flag" => _ = unsafe { syscall(SYS_EVENTFD2, 0, 0x40) },
        action @ ("required_call" | "optional_call" | "earlier_call") => {
            unsafe { syscall(SYS_MEMFD_CREATE, c"name".as_ptr(), 0) };
            let error = std::io::Error::last_os_error();
            assert!(action != "optional_call", "a defect");
            if action == "earlier_call" {
                std::thread::sleep(Duration::from_secs(1));
            }
            panic!("{error}");
        }
        "two_refusals" => unsafe {
            syscall(SYS_CHROOT, c"/".as_ptr());
            std::thread::sleep(Duration::from_secs(1));
            syscall(SYS_EVENTFD2, 0, 0x40);
        },
        "refusals_of_two_nodes" => {
            let is_client = std::fs::read_to_string("/etc/hostname")
                .unwrap()
                .contains("client");
            if is_client {
                std::thread::sleep(Duration::from_secs(1));
                unsafe { syscall(SYS_EVENTFD2, 0, 0x40) };
            } else {
                unsafe { syscall(SYS_CHROOT, c"/".as_ptr()) };
                unsafe { pause() };
            }
        }
        "thread_files" => observation = proc_files::describe_threads(),
        action if action.starts_with("missing_file_") => proc_files::fail_after_lookup(action),
        "hang" => while black_box(true) {},
        "reserve" => {
            for (length, access) in [(8 << 30, READ_WRITE), (8 << 40, 0)] {
                let address = unsafe { mmap(0, length, access, PRIVATE_ANONYMOUS, -1, 0) };
                observation += if address as isize == -1 {
                    "refused "
                } else {
                    "reserved "
                };
            }
        }
        "allocate" => (0..4096).for_each(|_| _ = vec![1_u8; 1 << 20].leak()),
        action => panic!("unknown action {action}"),
    }
    let line = format!("{{\"error\": {{\"kind\": {observation:?}, \"message\": \"observed\"}}}}\n");
    let mut driver = std::fs::File::options()
        .write(true)
        .open("/dev/fd/3")
        .unwrap();
    driver.write_all(line.as_bytes()).unwrap();
}
