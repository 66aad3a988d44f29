//! The table of real processes. It is a static, so a signal handler may read it at any time.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, AtomicUsize};

/// The most address spaces that exist at once, plus one for the task's own process.
pub const SLOT_COUNT: usize = 8192;
/// The slot of the task's own process, which runs no guest code.
pub const TASK_PROCESS_INDEX: usize = 0;

pub struct Slot {
    /// 0 if the slot is free.
    pub process_id: AtomicI32,
    /// The futex on which the process waits: 1 once it is to continue the simulator.
    pub is_activated: AtomicU32,
    /// Whether the process has no guest.
    pub is_idle: AtomicBool,
}

pub static SLOTS: [Slot; SLOT_COUNT] = [const {
    Slot {
        process_id: AtomicI32::new(0),
        is_activated: AtomicU32::new(0),
        is_idle: AtomicBool::new(false),
    }
}; SLOT_COUNT];
/// The slot of the process that runs the simulator.
pub static ACTIVE_INDEX: AtomicUsize = AtomicUsize::new(TASK_PROCESS_INDEX);
/// No slot at or above this index has been used.
pub static USED_SLOT_COUNT: AtomicUsize = AtomicUsize::new(1);
/// The CPU time of the processes that have been reaped.
pub static REAPED_CPU_MICROS: AtomicU64 = AtomicU64::new(0);

/// Returns the IDs of the guests' processes, and if `includes_idle` of those without a guest.
pub fn list_guest_process_ids(includes_idle: bool) -> impl Iterator<Item = i32> {
    let slots = SLOTS[TASK_PROCESS_INDEX + 1..USED_SLOT_COUNT.load(Relaxed)].iter();
    slots
        .filter(move |slot| includes_idle || !slot.is_idle.load(Relaxed))
        .map(|slot| slot.process_id.load(Relaxed))
        .filter(|&id| id != 0)
}
