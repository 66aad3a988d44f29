//! Reports which addresses of the runner a task executes, without a compiler's instrumentation.
//!
//! Each address gets a breakpoint instruction in the task's copy of the code. Its first execution
//! reports it and restores the original instruction, so a line costs one signal however often it runs.

pub use self::architecture::{handle_breakpoint, insert_breakpoints};

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod architecture {
    use std::io;
    use std::sync::OnceLock;

    use syncsim_runner::protocol::TaskMessage;

    use crate::native::allocator::run_on_observer_heap;
    use crate::native::check_status;
    use crate::native::shared::{get_progress, write_message};

    const BREAKPOINT_INSTRUCTION: u8 = 0xcc;
    const PAGE_BYTES: usize = 4096;

    /// Ascending addresses, each with the byte that its breakpoint replaced.
    static BREAKPOINTS: OnceLock<Vec<(usize, u8)>> = OnceLock::new();

    fn get_pointer(address: usize) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(address)
    }

    /// `file_addresses` must ascend, and each must be the start of an instruction in the runner file.
    pub fn insert_breakpoints(file_addresses: &[u64]) -> io::Result<()> {
        let load_bias = crate::native::platform::get_load_bias();
        let addresses = (file_addresses.iter()).map(|&address| load_bias + address as usize);
        let (Some(first), Some(last)) = (addresses.clone().next(), addresses.clone().next_back())
        else {
            return Ok(());
        };
        let start = first - first % PAGE_BYTES;
        let protection = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
        // SAFETY: the range is private code of the runner, and this process has one thread.
        unsafe {
            let byte_count = last + 1 - start;
            check_status(libc::mprotect(
                get_pointer(start).cast(),
                byte_count,
                protection,
            ))?;
            let read_byte = |address| (address, get_pointer(address).read());
            for &(address, _) in BREAKPOINTS.get_or_init(|| addresses.map(read_byte).collect()) {
                get_pointer(address).write_volatile(BREAKPOINT_INSTRUCTION);
            }
        }
        Ok(())
    }

    /// Returns false unless the signal comes from a breakpoint of [`insert_breakpoints`].
    pub fn handle_breakpoint(details: &libc::siginfo_t, context: &mut libc::ucontext_t) -> bool {
        let Some(breakpoints) = BREAKPOINTS
            .get()
            .filter(|_| details.si_signo == libc::SIGTRAP)
        else {
            return false;
        };
        let instruction_pointer = &mut context.uc_mcontext.gregs[libc::REG_RIP as usize];
        let address = (*instruction_pointer as usize).wrapping_sub(1);
        let Ok(index) = breakpoints.binary_search_by_key(&address, |&(address, _)| address) else {
            return false;
        };
        let original_byte = breakpoints[index].1;
        if original_byte == BREAKPOINT_INSTRUCTION {
            return false;
        }
        // SAFETY: `insert_breakpoints` made the address writable.
        unsafe { get_pointer(address).write_volatile(original_byte) };
        *instruction_pointer -= 1;
        let message = TaskMessage::Breakpoint {
            index: index as u32,
            time: get_progress().get_time(),
        };
        run_on_observer_heap(&mut || write_message(&message));
        true
    }
}

/// Other platforms report no address.
#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
mod architecture {
    pub fn insert_breakpoints(_: &[u64]) -> std::io::Result<()> {
        Ok(())
    }

    pub fn handle_breakpoint(_: &libc::siginfo_t, _: &mut libc::ucontext_t) -> bool {
        false
    }
}
