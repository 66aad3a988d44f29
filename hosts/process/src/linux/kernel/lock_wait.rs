//! Detects deadlocks among the processes of a device that wait for record locks.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::{Rc, Weak};

use syncsim_core::engine::FileId;
use syncsim_core::engine::file_system::LockMode;
use syncsim_core::index::DeviceIndex;

#[derive(PartialEq, Eq)]
pub struct RecordLock {
    pub file: FileId,
    pub range: Range<u64>,
    pub mode: LockMode,
}

/// A blocked `F_SETLKW`. Its thread owns it until it is woken.
pub struct LockWait {
    pub device: DeviceIndex,
    /// The start number of the node, and the ID of the process.
    pub owner: (u32, u32),
    pub requested_lock: RecordLock,
    pub held_locks: Vec<RecordLock>,
}

/// The waits of all nodes.
#[derive(Default)]
pub struct LockWaits(RefCell<Vec<Weak<LockWait>>>);

impl RecordLock {
    fn conflicts_with(&self, other: &Self) -> bool {
        self.file == other.file
            && self.range.start < other.range.end
            && other.range.start < self.range.end
            && [self.mode, other.mode].contains(&LockMode::Exclusive)
    }
}

impl LockWait {
    fn is_blocked_by(&self, other: &Self) -> bool {
        self.device == other.device
            && self.owner != other.owner
            && (other.held_locks.iter()).any(|lock| lock.conflicts_with(&self.requested_lock))
    }
}

impl LockWaits {
    /// Returns `None` if `wait` would close a cycle.
    pub fn register_wait(&self, wait: LockWait) -> Option<Rc<LockWait>> {
        let wait = Rc::new(wait);
        let mut waits = self.0.borrow_mut();
        waits.retain(|other| other.strong_count() > 0);
        let mut unvisited_waits = Vec::from_iter(waits.iter().filter_map(Weak::upgrade));
        let mut stack = vec![wait.clone()];
        while let Some(current) = stack.pop() {
            if current.is_blocked_by(&wait) {
                return None;
            }
            stack.extend(unvisited_waits.extract_if(.., |other| current.is_blocked_by(other)));
        }
        waits.push(Rc::downgrade(&wait));
        Some(wait)
    }
}
