//! A process of a node: the one that the manifest names, or one that it has forked.

use std::collections::BTreeMap;
use std::rc::Rc;

use syncsim_core::engine::FileId;
use syncsim_core::engine::file_system::FileHandle;

use super::clock::Clock;
use super::description::DescriptionId;
use super::thread::Signal;
use crate::linux::machine::address_space::AddressSpace;

/// The user and the group of every process. It is not root, which some servers refuse to be.
pub const USER_ID: u32 = 1000;
/// The limit on a process's descriptors.
pub const MAX_DESCRIPTOR_COUNT: u64 = 65_536;

#[derive(Clone, Copy)]
pub struct Descriptor {
    pub description: DescriptionId,
    pub closes_on_exec: bool,
}

/// The kernel's `struct sigaction`: the handler, the flags, the restorer and the mask.
pub type SignalAction = [u64; 4];

/// A timer whose expiration sends a signal.
#[derive(Clone, Copy, Default)]
pub struct SignalTimer {
    pub clock: Clock,
    /// In nanoseconds. It is 0 for a timer that expires once.
    pub interval: u64,
    pub signal: Option<Signal>,
    /// The receiver, unless that is the whole process.
    pub thread_id: Option<u32>,
    /// The periods that the latest expiration has skipped.
    pub overrun_count: u64,
}

pub struct Process {
    /// 0 for the main process and for orphans.
    pub parent_id: u32,
    /// The thread of the parent whose end sends `parent_death_signal`.
    pub parent_thread_id: u32,
    /// The boot clock at its start, in nanoseconds.
    pub start_time: u64,
    /// The argument of `PR_SET_PDEATHSIG`, or 0.
    pub parent_death_signal: i32,
    pub group_id: u32,
    pub executable_path: String,
    /// A child of `vfork` has its parent's.
    pub memory: Rc<AddressSpace>,
    pub descriptors: Vec<Option<Descriptor>>,
    pub working_directory: String,
    pub umask: u64,
    pub signal_actions: BTreeMap<i32, SignalAction>,
    pub pending_signals: Vec<Signal>,
    /// The POSIX timers by ID. The timer `which` of `setitimer` has the key `-1 - which`.
    pub signal_timers: BTreeMap<i32, SignalTimer>,
    /// The handles that hold the process's record locks.
    pub lock_handles: BTreeMap<FileId, FileHandle>,
    /// The limits that it has set.
    pub resource_limits: BTreeMap<u32, [u64; 2]>,
}

/// A process that has ended, and that its parent has not waited for.
#[derive(Clone, Copy)]
pub struct Zombie {
    pub parent_id: u32,
    pub start_time: u64,
    /// As `wait4` reports it.
    pub status: i32,
}

impl Process {
    pub fn new(memory: Rc<AddressSpace>, group_id: u32, working_directory: String) -> Self {
        Self {
            parent_id: 0,
            parent_thread_id: 0,
            start_time: 0,
            parent_death_signal: 0,
            group_id,
            executable_path: String::new(),
            memory,
            descriptors: Vec::new(),
            working_directory,
            umask: 0o022,
            signal_actions: BTreeMap::new(),
            pending_signals: Vec::new(),
            signal_timers: BTreeMap::new(),
            lock_handles: BTreeMap::new(),
            resource_limits: BTreeMap::new(),
        }
    }

    #[inline]
    pub fn find_descriptor(&self, number: i32) -> Option<Descriptor> {
        *self.descriptors.get(number as usize)?
    }

    /// Returns the soft `RLIMIT_NOFILE`, which every new descriptor is below.
    pub fn get_descriptor_limit(&self) -> u64 {
        (self.resource_limits.get(&libc::RLIMIT_NOFILE))
            .map_or(MAX_DESCRIPTOR_COUNT, |limit| limit[0])
    }

    /// Returns the descriptors from `min_number` on that the process may still open.
    pub fn list_free_descriptors(&self, min_number: u64) -> impl Iterator<Item = u64> {
        (min_number..self.get_descriptor_limit())
            .filter(|&number| self.find_descriptor(number as i32).is_none())
    }

    /// Sets the descriptor `number`, and returns what it replaces.
    pub fn set_descriptor(&mut self, number: usize, descriptor: Descriptor) -> Option<Descriptor> {
        if self.descriptors.len() <= number {
            self.descriptors.resize(number + 1, None);
        }
        self.descriptors[number].replace(descriptor)
    }

    pub fn get_signal_action(&self, number: i32) -> SignalAction {
        (self.signal_actions.get(&number).copied()).unwrap_or_default()
    }
}
