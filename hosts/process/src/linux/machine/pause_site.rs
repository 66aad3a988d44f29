//! Decides which `pause` instructions of a guest keep their trap.
//!
//! A trap lets the holder of a spin lock run, and gives a loop that measures `pause` a plausible duration. Most
//! sites are bounded waits before a system call, where a trap only costs time, so they get their instruction back.

use super::address_space::AddressSpace;
use super::region::Backing;
use crate::manifest::TrappedInstruction;

/// A site is restored once this many of its traps have been of no use.
const MAX_USELESS_TRAP_COUNT: u32 = 64;

impl AddressSpace {
    /// Records `trap_count` traps at `address` that neither let another thread run nor were measured.
    pub fn count_useless_pauses(&self, address: u64, trap_count: u32) {
        let mut counts = self.useless_pause_counts.borrow_mut();
        let count = counts.entry(address).or_default();
        *count += trap_count;
        if *count < MAX_USELESS_TRAP_COUNT {
            return;
        }
        counts.remove(&address);
        let instruction = TrappedInstruction::Pause;
        let region = self.get_regions().find_region(address).cloned();
        if let Some(region) = region.filter(|region| !matches!(region.backing, Backing::Shared(_)))
            && self
                .read_value::<[u8; 2]>(address)
                .is_ok_and(|bytes| bytes == instruction.get_replacement())
        {
            self.write_code(&region, &[(address, instruction.get_encoding())]);
        }
    }
}
