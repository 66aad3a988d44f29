//! Actions that observe a part of their process and then change it, so that a later execution would
//! differ if it inherited that part.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::hint::black_box;
use std::ptr::{null, null_mut};
use std::sync::{Mutex, OnceLock};

unsafe extern "C" {
    static environ: *const *mut u8;
    fn fegetround() -> libc::c_int;
    fn fesetround(mode: libc::c_int) -> libc::c_int;
}

/// Returns what the action observed.
pub fn change_state(action: &str) -> String {
    // SAFETY: every call has valid arguments. Reading uninitialized memory is the purpose.
    unsafe {
        match action {
            "change_static" => {
                static VALUES: Mutex<Vec<u8>> = Mutex::new(Vec::new());
                VALUES.lock().unwrap().push(1);
                format!("{VALUES:?}")
            }
            "change_thread_local" => {
                thread_local!(static VALUES: RefCell<Vec<u8>> = RefCell::default());
                VALUES.with_borrow_mut(|values| values.push(1));
                VALUES.with_borrow(|values| format!("{values:?}"))
            }
            "change_c_library" => {
                let mut key = 0;
                libc::pthread_key_create(&mut key, None);
                let value = libc::pthread_getspecific(key);
                libc::pthread_setspecific(key, c"value".as_ptr().cast());
                format!("{key} {value:p} {}", libc::rand())
            }
            "change_heaps" => {
                let rust_block = std::alloc::alloc(std::alloc::Layout::new::<[u8; 3 << 20]>());
                let blocks = [rust_block, libc::malloc(3 << 20).cast()];
                format!(
                    "{:?}",
                    blocks.map(|block| increment_byte(block.add(2 << 20)))
                )
            }
            "change_large_block" => {
                static BLOCK: Mutex<Vec<u8>> = Mutex::new(Vec::new());
                change_large_block(&mut BLOCK.lock().unwrap())
            }
            "change_freed_large_block" => {
                // A block for each start would fragment the heap, which ends the process's reuse.
                static OBSERVATION: OnceLock<String> = OnceLock::new();
                let observation = OBSERVATION.get_or_init(|| change_large_block(&mut Vec::new()));
                observation.clone()
            }
            "change_large_blocks" => change_large_block(&mut Vec::new()),
            "change_stack" => {
                let mut local = 0_u8;
                let top = black_box(&raw mut local);
                let depths = [64 << 10, 4 << 20];
                format!("{:?}", depths.map(|depth| increment_byte(top.sub(depth))))
            }
            "change_rounding_mode" => {
                let mode = fegetround();
                // This is the mode toward zero on x86_64 and on aarch64.
                fesetround(if cfg!(target_arch = "x86_64") {
                    0xc00
                } else {
                    0xc0_0000
                });
                mode.to_string()
            }
            "change_environment" => increment_byte(environ.read()).to_string(),
            "change_mappings" => {
                let address = std::ptr::without_provenance_mut(0x40_0000_0000);
                let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
                format!(
                    "{:p}",
                    libc::mmap(address, 1, libc::PROT_READ, flags, -1, 0)
                )
            }
            "change_signal_handler" => {
                let mut previous: libc::sigaction = std::mem::zeroed();
                libc::sigaction(libc::SIGUSR1, null(), &mut previous);
                let ignoring = libc::sigaction {
                    sa_sigaction: libc::SIG_IGN,
                    ..previous
                };
                libc::sigaction(libc::SIGUSR1, &ignoring, null_mut());
                previous.sa_sigaction.to_string()
            }
            "change_descriptors" => libc::close(libc::STDIN_FILENO).to_string(),
            _ => panic!("unknown action {action}"),
        }
    }
}

/// Returns the previous value.
///
/// # Safety
///
/// `address` must be writable.
unsafe fn increment_byte(address: *mut u8) -> u8 {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let previous = black_box(address).read_volatile();
        address.write_volatile(previous.wrapping_add(1));
        previous
    }
}

fn change_large_block(block: &mut Vec<u8>) -> String {
    block.reserve_exact(200 << 20);
    let offsets = [1 << 10, 100 << 20, (200 << 20) - (1 << 10)];
    let start = block.as_mut_ptr();
    // SAFETY: every offset is within the capacity.
    let values = offsets.map(|offset| unsafe { increment_byte(start.add(offset)) });
    format!("{values:?}")
}
