//! Locks between the connections of one device. A crash releases those of its process.

use std::cell::RefCell;
use std::collections::BTreeMap;

use syncsim::file_system::FileHandle;

/// SQLite's file lock levels, in the order of its constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockLevel {
    Unlocked,
    Shared,
    Reserved,
    Pending,
    Exclusive,
}

impl LockLevel {
    pub fn from_code(code: i32) -> Self {
        match code {
            ..=0 => Self::Unlocked,
            1 => Self::Shared,
            2 => Self::Reserved,
            3 => Self::Pending,
            4.. => Self::Exclusive,
        }
    }
}

/// The holders of the lock on one database file.
#[derive(Default)]
pub struct FileLock(RefCell<BTreeMap<FileHandle, LockLevel>>);

impl FileLock {
    /// Raises the lock of `handle` to `level`. Returns false if another handle prevents it.
    pub fn acquire(&self, handle: FileHandle, level: LockLevel) -> bool {
        let mut levels = self.0.borrow_mut();
        let others = levels.iter().filter(|(other, _)| **other != handle);
        let highest = others.map(|(_, &level)| level).max();
        let is_writer = levels.get(&handle) >= Some(&LockLevel::Reserved);
        let granted = match (level, highest.unwrap_or(LockLevel::Unlocked)) {
            (_, LockLevel::Unlocked)
            | (LockLevel::Shared, LockLevel::Shared | LockLevel::Reserved)
            | (LockLevel::Reserved, LockLevel::Shared) => level,
            // A writer that waits for readers keeps new ones out. A reader that fails to get the
            // exclusive lock directly, as a connection to a WAL database does, keeps nobody out.
            (LockLevel::Pending | LockLevel::Exclusive, LockLevel::Shared) if is_writer => {
                LockLevel::Pending
            }
            _ => LockLevel::Unlocked,
        };
        let held = levels.entry(handle).or_insert(granted);
        *held = granted.max(*held);
        *held >= level
    }

    /// Lowers the lock of `handle` to `level`.
    pub fn release(&self, handle: FileHandle, level: LockLevel) {
        self.0.borrow_mut().retain(|&other, held| {
            if other == handle {
                *held = level.min(*held);
            }
            *held > LockLevel::Unlocked
        });
    }

    pub fn has_writer(&self) -> bool {
        (self.0.borrow().values()).any(|&level| level >= LockLevel::Reserved)
    }
}

/// The slots that one handle holds, as bit masks.
#[derive(Clone, Copy, Default)]
struct HeldSlots {
    shared: u32,
    exclusive: u32,
}

/// The lock slots of one WAL index.
#[derive(Default)]
pub struct SlotLocks(RefCell<BTreeMap<FileHandle, HeldSlots>>);

impl SlotLocks {
    /// Locks all slots in the mask `slots`, or returns false and locks none.
    pub fn acquire(&self, handle: FileHandle, slots: u32, is_exclusive: bool) -> bool {
        let mut holders = self.0.borrow_mut();
        let has_conflict = holders.iter().any(|(&other, held)| {
            let blocking_slots = match (is_exclusive, other == handle) {
                // A shared lock cannot be upgraded, so a connection's own read makes its checkpoint busy.
                (true, _) => held.exclusive | held.shared,
                (false, true) => 0,
                (false, false) => held.exclusive,
            };
            blocking_slots & slots != 0
        });
        if !has_conflict {
            let held = holders.entry(handle).or_default();
            *(if is_exclusive {
                &mut held.exclusive
            } else {
                &mut held.shared
            }) |= slots;
        }
        !has_conflict
    }

    pub fn release(&self, handle: FileHandle, slots: u32) {
        if let Some(held) = self.0.borrow_mut().get_mut(&handle) {
            held.shared &= !slots;
            held.exclusive &= !slots;
        }
    }

    pub fn remove_handle(&self, handle: FileHandle) {
        self.0.borrow_mut().remove(&handle);
    }
}
