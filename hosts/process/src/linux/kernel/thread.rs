//! A guest's thread. All threads of a node take turns on the simulator's one thread of control.

use std::collections::BTreeMap;
use std::rc::Rc;

use syncsim_core::engine::SyncId;

use super::clock::Deadline;
use super::description::DescriptionId;
use super::loading::Loading;
use super::lock_wait::LockWait;
use crate::linux::machine::cpu::ThreadState;

/// The number of processors that a guest sees. With two, runtimes start concurrent workers.
pub const PROCESSOR_COUNT: u64 = 2;
pub const ALL_PROCESSORS: u64 = (1 << PROCESSOR_COUNT) - 1;

/// What a blocked thread waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WaitKey {
    /// Room in the backlog of any listener, or its end.
    Backlog,
    Description(DescriptionId),
    /// A use or a change of a description whose report a poll delays.
    BusyPoll(DescriptionId),
    Futex(FutexKey),
    /// The unlocking of a priority-inheriting futex.
    PriorityFutex(FutexKey),
    /// The end of this thread.
    ThreadExit(u32),
    Sync(SyncId),
    /// The end of a child of this process.
    Child(u32),
    /// The `execve` or the end of this child of `vfork`.
    Release(u32),
    Signal,
    Lock,
    /// The stop of another node of the device.
    NodeStop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FutexKey {
    Private {
        process_id: u32,
        address: u64,
    },
    Shared {
        object_id: u64,
        offset: u64,
    },
    /// In a mapped file, which other nodes of the device may map too.
    File {
        object_id: u64,
        offset: u64,
    },
}

/// A system call that has begun. It is executed again each time that its thread is woken.
#[derive(Clone, Copy, Default)]
pub struct PendingCall {
    /// The time at which it times out, once it has been computed.
    pub deadline: Option<Deadline>,
    /// How many bytes it has transferred.
    pub transferred_bytes: u64,
    /// The value that whoever woke the thread has decided on.
    pub result: Option<i64>,
    /// Orders the waiters of a futex. It is 0 until the thread has blocked.
    pub wait_sequence: u64,
    /// The bitset of a futex wait.
    pub futex_mask: u32,
    /// The descriptor on which it has blocked, with its description. Closing that does not affect the call.
    pub descriptor: Option<(i32, DescriptionId)>,
    /// Whether only `result` ends the wait, and no signal.
    pub is_uninterruptible: bool,
    /// Whether a signal restarts the call even without `SA_RESTART`.
    pub is_always_restarted: bool,
    /// Whether `FUTEX_CMP_REQUEUE_PI` has made it a wait for the lock.
    pub is_requeued: bool,
    /// Whether it has set the thread's timer for another time than `deadline`.
    pub is_delayed: bool,
}

/// A signal with the fields of its `siginfo_t`.
#[derive(Clone, Copy, Debug)]
pub struct Signal {
    pub number: i32,
    pub code: i32,
    /// The address of a fault, or the ID of the sender and of its user.
    pub source: u64,
    /// The status of a child, or the value of a timer.
    pub status: i64,
}

/// The settings that a new thread or process inherits, and that `execve` keeps.
#[derive(Clone, Copy)]
pub struct Scheduling {
    pub nice_value: i32,
    pub policy: i32,
    pub processor_mask: u64,
}

impl Default for Scheduling {
    fn default() -> Self {
        Self {
            nice_value: 0,
            policy: libc::SCHED_OTHER,
            processor_mask: ALL_PROCESSORS,
        }
    }
}

pub struct Thread {
    pub process_id: u32,
    pub state: Box<ThreadState>,
    pub loading: Loading,
    pub call: Option<PendingCall>,
    pub is_blocked: bool,
    /// Set while the thread spins. From this time on, its loop counts as a hang.
    pub spin_deadline: Option<Deadline>,
    /// Whether it is to be stepped to a relock when it next runs.
    pub searches_relock: bool,
    /// How many of its latest calls in sequence have read a clock.
    pub clock_read_count: u32,
    /// Whether a `pause` has trapped since its latest call.
    pub is_pausing: bool,
    /// By address, how many of those found no other thread that could make progress.
    pub lone_pause_counts: BTreeMap<u64, u32>,
    /// Only `Kernel::set_wait_keys` changes them.
    pub wait_keys: Vec<WaitKey>,
    /// The descriptions on which its call has blocked. It holds a reference to each until the call ends.
    pub held_descriptions: Vec<DescriptionId>,
    /// Is cleared and woken when the thread ends.
    pub clear_address: u64,
    /// The argument of `set_robust_list`.
    pub robust_list_address: u64,
    pub lock_wait: Option<Rc<LockWait>>,
    pub signal_mask: u64,
    /// The mask to restore after a call that has replaced it.
    pub saved_signal_mask: Option<u64>,
    pub pending_signals: Vec<Signal>,
    /// The start and the length of the alternate signal stack.
    pub signal_stack: [u64; 2],
    /// The state before each running signal handler, by the address of its frame. The format of the
    /// vector registers depends on the real processor, so they are not written to the guest's stack.
    pub interrupted_states: BTreeMap<u64, Box<ThreadState>>,
    pub name: [u8; 16],
    pub scheduling: Scheduling,
}

impl Thread {
    pub fn new(process_id: u32, state: Box<ThreadState>, signal_mask: u64) -> Self {
        Self {
            process_id,
            state,
            loading: Loading::Finished,
            call: None,
            is_blocked: false,
            spin_deadline: None,
            searches_relock: false,
            clock_read_count: 0,
            is_pausing: false,
            lone_pause_counts: BTreeMap::new(),
            wait_keys: Vec::new(),
            held_descriptions: Vec::new(),
            clear_address: 0,
            robust_list_address: 0,
            lock_wait: None,
            signal_mask,
            saved_signal_mask: None,
            pending_signals: Vec::new(),
            signal_stack: [0; 2],
            interrupted_states: BTreeMap::new(),
            name: [0; 16],
            scheduling: Scheduling::default(),
        }
    }

    /// Returns true if the thread runs on its alternate signal stack.
    pub fn is_on_signal_stack(&self) -> bool {
        let [start, length] = self.signal_stack;
        self.state.registers.rsp.wrapping_sub(start + 1) < length
    }
}

/// Returns the bit of the signal `number` in a mask.
pub const fn get_signal_bit(number: i32) -> u64 {
    1 << (number - 1)
}
