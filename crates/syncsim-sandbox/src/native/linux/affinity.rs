//! Starts a task on the server's core.
//!
//! The kernel would start it on an idle core, which costs two wake-ups across cores and moves
//! every page table and cache line that the two processes share (journal/fork-server-cost.md).

use std::mem;

/// Keeps this process, and its forks, on one core until each of them drops its copy of the value.
pub struct CorePin(libc::cpu_set_t);

impl CorePin {
    /// Returns `None` where the host does not allow it, which only makes tasks slower.
    pub fn acquire(process_id: libc::pid_t) -> Option<Self> {
        // SAFETY: all zeros is an empty set, the sizes are those of the sets, and `CPU_SET` checks
        // its index.
        unsafe {
            let mut allowed_cores = mem::zeroed();
            let mut current_core = mem::zeroed();
            let core = usize::try_from(libc::sched_getcpu()).ok();
            libc::CPU_SET(
                core.filter(|&core| core < libc::CPU_SETSIZE as usize)?,
                &mut current_core,
            );
            // The filter traps an engine's query, which passes 0 as the process ID.
            (libc::sched_getaffinity(process_id, size_of::<Self>(), &mut allowed_cores) == 0
                && libc::sched_setaffinity(0, size_of::<Self>(), &current_core) == 0)
                .then(|| Self(allowed_cores))
        }
    }
}

impl Drop for CorePin {
    fn drop(&mut self) {
        // SAFETY: the size is that of the set.
        unsafe { libc::sched_setaffinity(0, size_of::<Self>(), &self.0) };
    }
}
