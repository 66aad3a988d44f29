//! The ways in which an engine can crash, hang or observe its host.
#![allow(unsafe_code)]

use std::collections::HashSet;
use std::hint::black_box;
use std::io::Read;
use std::sync::{Condvar, LazyLock, Mutex, Once, RwLock, mpsc};
use std::time::{Duration, Instant, SystemTime};

/// Returns what the action observed, which becomes part of the trace.
pub fn perform_action(action: &str) -> String {
    if let Some(path) = action.strip_prefix("read_path:") {
        return format!("{:?}", std::fs::read(path).map_err(|error| error.kind()));
    }
    match action {
        #[cfg(target_os = "linux")]
        "report_startup_write" => format!("{:?}", crate::startup::WRITE_RESULT.get()),
        "panic" => panic!("requested panic with value {}", black_box(7)),
        "panic_with_own_hook" => {
            drop(std::panic::take_hook());
            for _ in 0..2 {
                std::panic::set_hook(Box::new(|_| {}));
            }
            std::panic::catch_unwind(|| panic!("caught panic")).unwrap_or_default()
        }
        "panic_with_kept_hook" => {
            let hook = std::panic::take_hook();
            let result = std::panic::catch_unwind(|| panic!("hidden panic {}", black_box(7)));
            std::panic::set_hook(hook);
            result.unwrap_or_default()
        }
        "resume_unwind" => {
            let payloads: [Box<dyn std::any::Any + Send>; 2] = [Box::new("canceled"), Box::new(7)];
            let results = payloads.map(|payload| {
                let function = std::panic::AssertUnwindSafe(|| std::panic::resume_unwind(payload));
                std::panic::catch_unwind::<_, ()>(function)
                    .is_err_and(|payload| payload.is::<&str>())
            });
            format!("{results:?}")
        }
        "abort" => std::process::abort(),
        "exit_0" => std::process::exit(0),
        "exit_3" => std::process::exit(3),
        "segfault" => {
            let address = std::ptr::without_provenance::<u8>(black_box(0xffff_0000));
            // SAFETY: none; the fault is the purpose.
            unsafe { address.read_volatile() }.to_string()
        }
        "overflow_stack" => recurse_forever::<8>(0).to_string(),
        "overflow_stack_with_large_frames" => recurse_forever::<20_000>(0).to_string(),
        _ if action.starts_with("wait_") => perform_waiting_action(action),
        "deadlock" => {
            let mutex = Mutex::new(0);
            format!("{:?} {:?}", mutex.lock(), black_box(&mutex).lock())
        }
        "spin" => loop {
            black_box(());
        },
        "spin_with_calls" => spin_with_calls(),
        "compute" => (0..200_000_000_u64)
            .fold(0, |sum, term| black_box(sum ^ term))
            .to_string(),
        "sleep" => format!("{:?}", std::thread::sleep(Duration::from_secs(3_600))),
        "spawn_thread" => format!("{:?}", std::thread::spawn(|| 7).join()),
        "allocate" => loop {
            black_box(vec![1_u8; 1 << 20].leak());
        },
        "print" => {
            println!("{}", "\u{1}".repeat(100_000));
            eprintln!("\u{1b}[2J\"engine output\"");
            format!("{:?}", std::io::stdin().read(&mut [0; 8]))
        }
        "fail_by_hash_order" => {
            static FIRST_KEY: LazyLock<Option<u8>> =
                LazyLock::new(|| HashSet::from([1, 2, 3, 4, 5]).into_iter().next());
            assert_ne!(*FIRST_KEY, Some(1));
            String::new()
        }
        "read_hash_order" => format!("{:?}", HashSet::<u8>::from_iter(0..20)),
        "read_clocks" => format!("{:?} {:?}", SystemTime::now(), Instant::now()),
        "count_cores" => format!("{:?}", std::thread::available_parallelism()),
        "read_urandom" => {
            let mut bytes = [0; 20];
            let result =
                std::fs::File::open("/dev/urandom").and_then(|mut file| file.read(&mut bytes));
            format!("{result:?} {bytes:?}")
        }
        "read_environment" => format!(
            "{:?} {}",
            Vec::from_iter(std::env::vars_os()),
            std::process::id()
        ),
        "read_addresses" => {
            let small = Box::new(0);
            let large = vec![0_u8; 1 << 20];
            format!(
                "{small:p} {:p} {:p} {:p}",
                large.as_ptr(),
                &large,
                perform_action as *const ()
            )
        }
        "write_large_record" => String::new(),
        "open_socket" => format!("{:?}", std::net::UdpSocket::bind("127.0.0.1:0")),
        "stat_file" => format!("{:?}", std::fs::metadata("/")),
        "create_directory" => format!("{:?}", std::fs::create_dir("/")),
        "spawn_process" => format!("{:?}", std::process::Command::new("/bin/true").status()),
        _ => perform_platform_action(action),
    }
}

/// If it were inlined, its aborts would merge with the action `abort`, which would lose its line.
#[inline(never)]
fn perform_waiting_action(action: &str) -> String {
    match action {
        "wait_for_message" => format!("{:?}", black_box(mpsc::channel::<u8>()).1.recv()),
        "wait_for_receiver" => format!("{:?}", black_box(mpsc::sync_channel(0)).0.send(7)),
        "wait_without_blocking" => {
            let (sender, receiver) = black_box(mpsc::sync_channel(1));
            let results = (receiver.try_recv(), sender.send(7), sender.try_send(8));
            drop(sender);
            format!("{results:?} {:?} {:?}", receiver.recv(), receiver.recv())
        }
        "wait_for_condition" => format!("{:?}", Condvar::new().wait(Mutex::new(0).lock().unwrap())),
        "wait_for_read_lock" => {
            let lock = RwLock::new(0);
            format!("{:?} {:?}", lock.write(), black_box(&lock).read())
        }
        "wait_for_write_lock" => {
            let lock = RwLock::new(0);
            format!("{:?} {:?}", lock.read(), black_box(&lock).write())
        }
        "wait_for_initialization" => {
            static ONCE: Once = Once::new();
            ONCE.call_once(|| black_box(&ONCE).call_once(|| {}));
            String::new()
        }
        _ => panic!("unknown action {action}"),
    }
}

pub fn return_error(action: &str) -> syncsim::EngineResult<()> {
    match action {
        "fail_to_parse" => parse_number(action).map(drop),
        "fail_in_closure" => find_note(black_box(None)).map(drop),
        "fail_in_mapping" => parse_count(black_box(action)).map(drop),
        _ => Ok(()),
    }
}

/// The closure is inlined into `map_err`.
fn parse_count(text: &str) -> syncsim::EngineResult<u32> {
    (text.parse()).map_err(|_| syncsim::EngineError::new("no count"))
}

fn parse_number(text: &str) -> syncsim::EngineResult<u32> {
    Ok(text.parse()?)
}

fn find_note(note: Option<u32>) -> syncsim::EngineResult<u32> {
    note.ok_or_else(|| syncsim::EngineError::new("no note"))
}

fn spin_with_calls() -> ! {
    #[inline(never)]
    fn sum_terms(count: u64) -> u64 {
        (0..count).fold(0, |sum, term| black_box(sum ^ term))
    }
    #[inline(never)]
    fn sort_terms(count: u64) -> Vec<u64> {
        let mut terms = Vec::from_iter((0..count).map(|term| black_box(term * 7 % 11)));
        terms.sort();
        terms
    }
    loop {
        black_box((sum_terms(black_box(2_000)), sort_terms(black_box(200))));
    }
}

/// Writes a log line and a record of 70 MiB each. The observer's heap of a wasm runner has 64 MiB.
pub fn write_large_record(context: &mut syncsim::Context<'_>) {
    let text = "a".repeat(70 << 20);
    context.log(format_args!("{text}"));
    let timer = context.set_timer(text.leak(), 0, Duration::from_secs(1));
    context.cancel_timer(timer);
}

/// Makes the simulator read an unmapped address, as a defect of its own would.
pub fn crash_in_simulator(context: &mut syncsim::Context<'_>) {
    let address = std::ptr::without_provenance::<u8>(black_box(0xffff_0000));
    // SAFETY: none; the fault is the purpose.
    context.put_value(b"key", unsafe { std::slice::from_raw_parts(address, 100) });
}

fn recurse_forever<const WORD_COUNT: usize>(depth: u64) -> u64 {
    let frame = black_box([depth; WORD_COUNT]);
    if black_box(true) {
        black_box(recurse_forever::<WORD_COUNT>(depth + 1));
    }
    black_box(frame)[0]
}

#[cfg(unix)]
fn perform_platform_action(action: &str) -> String {
    // SAFETY: every call has valid arguments, and every block is used within its size.
    unsafe {
        match action {
            "block" => libc::pause().to_string(),
            "kill_self" => libc::raise(libc::SIGKILL).to_string(),
            "stop_self" => libc::raise(libc::SIGSTOP).to_string(),
            "fork" => libc::fork().to_string(),
            "close_descriptors_and_spin" => {
                (0..64).for_each(|descriptor| _ = libc::close(descriptor));
                perform_action("spin")
            }
            "allocate_in_c" => loop {
                black_box(libc::calloc(1 << 10, 1 << 10));
            },
            "use_c_heap" => {
                let block = libc::calloc(3, 5).cast::<u8>();
                block.add(14).write(42);
                let block = black_box(libc::realloc(black_box(block).cast(), 90_000)).cast::<u8>();
                assert_eq!((block.read(), block.add(14).read()), (0, 42));
                let aligned = black_box(libc::aligned_alloc(4_096, 4_096));
                assert_eq!(aligned.addr() % 4_096, 0);
                libc::free(block.cast());
                libc::free(aligned);
                format!("{block:p} {aligned:p} {:p}", libc::strdup(c"text".as_ptr()))
            }
            #[cfg(target_arch = "x86_64")]
            "read_hardware_entropy" => {
                let mut value = 0;
                while std::arch::x86_64::_rdrand64_step(&mut value) == 0 {}
                value.to_string()
            }
            // rustix makes its system calls like this, without libc.
            #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
            "read_real_process_id" => {
                let mut value = libc::SYS_getpid;
                std::arch::asm!("syscall", inout("rax") value, out("rcx") _, out("r11") _);
                value.to_string()
            }
            "read_local_time" => {
                let mut local_time: libc::tm = std::mem::zeroed();
                libc::localtime_r(&0, &mut local_time);
                format!("hour {}", local_time.tm_hour)
            }
            #[cfg(target_os = "linux")]
            "read_host_properties" => {
                let mut limit: libc::rlimit = std::mem::zeroed();
                libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
                let mut resolution: libc::timespec = std::mem::zeroed();
                libc::clock_getres(libc::CLOCK_MONOTONIC_COARSE, &mut resolution);
                let mut cores: libc::cpu_set_t = std::mem::zeroed();
                libc::pthread_getaffinity_np(libc::pthread_self(), size_of_val(&cores), &mut cores);
                format!(
                    "{} {} {} {} {} {}",
                    limit.rlim_cur,
                    limit.rlim_max,
                    resolution.tv_nsec,
                    libc::CPU_COUNT(&cores),
                    libc::gettid() - libc::getpid(),
                    libc::getppid()
                )
            }
            #[cfg(target_os = "linux")]
            "read_core_and_startup_entropy" => {
                let address = libc::getauxval(libc::AT_RANDOM) as usize;
                let bytes = std::ptr::with_exposed_provenance::<[u8; 16]>(address).read();
                format!("{} {}", libc::sched_getcpu(), bytes.escape_ascii())
            }
            "read_descriptor_limit" => libc::sysconf(libc::_SC_OPEN_MAX).to_string(),
            "read_library_address" => format!("{:p}", libc::strerror(libc::EINVAL)),
            "read_c_time" => libc::time(std::ptr::null_mut()).to_string(),
            #[cfg(target_os = "linux")]
            "use_startup_clocks" => format!("{:?}", crate::startup::SIMULATED_VALUES),
            #[cfg(target_os = "linux")]
            "use_startup_process_id" => format!("{:?}", crate::startup::PROCESS_ID),
            "read_thread_local_address" => {
                thread_local!(static VALUE: u8 = const { 0 });
                VALUE.with(|value| format!("{value:p} {:?}", libc::pthread_self()))
            }
            #[cfg(target_os = "linux")]
            _ if action.starts_with("change_") => crate::process_state::change_state(action),
            _ => panic!("unknown action {action}"),
        }
    }
}

#[cfg(target_family = "wasm")]
fn perform_platform_action(action: &str) -> String {
    #[link(wasm_import_module = "javascript")]
    unsafe extern "C" {
        safe fn date_now() -> f64;
    }
    assert_eq!(action, "call_import");
    date_now().to_string()
}
