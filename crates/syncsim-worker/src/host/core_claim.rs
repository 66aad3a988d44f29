//! Gives a job slot a core of its own while its executions are short.
//!
//! A slot's thread, its runner and the runner's child hand control to each other in every execution.
//! At a millisecond an execution, the kernel keeps putting two slots on one core while another is
//! idle (journal/farm-overhead.md).

/// Keeps the calling thread, and the processes that it starts, on one core until it is dropped.
#[cfg(target_os = "linux")]
pub(super) struct CoreClaim {
    allowed_cores: rustix::thread::CpuSet,
    /// An abstract socket name is unique on the machine and ends with its process, so two workers
    /// never claim the same core.
    _lock: std::os::unix::net::UnixDatagram,
}

#[cfg(target_os = "linux")]
impl CoreClaim {
    /// Returns `None` if every core is claimed, or if pinning would gain nothing or might do harm.
    pub fn acquire() -> Option<Self> {
        use std::os::linux::net::SocketAddrExt;
        use std::os::unix::net::{SocketAddr, UnixDatagram};

        use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

        let allowed_cores = sched_getaffinity(None).ok()?;
        let core_count = allowed_cores.count() as usize;
        // Under a CPU quota, the cores are shared with containers whose claims are not visible here.
        if core_count < 2 || std::thread::available_parallelism().ok()?.get() < core_count {
            return None;
        }
        let current_core = sched_getcpu();
        let cores = (current_core..CpuSet::MAX_CPU).chain(0..current_core);
        cores
            .filter(|&core| allowed_cores.is_set(core))
            .find_map(|core| {
                let name = SocketAddr::from_abstract_name(format!("syncsim-core-{core}")).ok()?;
                let _lock = UnixDatagram::bind_addr(&name).ok()?;
                let mut claimed_cores = CpuSet::new();
                claimed_cores.set(core);
                sched_setaffinity(None, &claimed_cores).ok()?;
                Some(Self {
                    allowed_cores,
                    _lock,
                })
            })
    }
}

#[cfg(target_os = "linux")]
impl Drop for CoreClaim {
    fn drop(&mut self) {
        _ = rustix::thread::sched_setaffinity(None, &self.allowed_cores);
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) struct CoreClaim;

#[cfg(not(target_os = "linux"))]
impl CoreClaim {
    pub fn acquire() -> Option<Self> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::thread::sched_getaffinity;

    use super::*;

    /// Other workers on the machine may hold every core, so a claim may fail.
    #[test]
    fn thread_is_pinned_exactly_while_it_holds_a_claim() {
        let allowed_cores = sched_getaffinity(None).unwrap();
        let claim = CoreClaim::acquire();
        let expected_count = if claim.is_some() {
            1
        } else {
            allowed_cores.count()
        };
        assert_eq!(sched_getaffinity(None).unwrap().count(), expected_count);
        drop(claim);
        assert_eq!(sched_getaffinity(None).unwrap(), allowed_cores);
    }
}
