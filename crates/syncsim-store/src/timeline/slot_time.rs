//! The integral of a number of job slots over time.

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct SlotTime {
    slot_count: u64,
    /// The integral up to `updated_at`.
    slot_micros: u64,
    updated_at: Instant,
}

impl SlotTime {
    pub fn new(now: Instant) -> Self {
        Self {
            slot_count: 0,
            slot_micros: 0,
            updated_at: now,
        }
    }

    pub fn get_slot_micros(&self, now: Instant) -> u64 {
        self.slot_micros + self.slot_count * (now - self.updated_at).as_micros() as u64
    }

    pub fn change_slot_count(&mut self, difference: i64, now: Instant) {
        self.slot_micros = self.get_slot_micros(now);
        self.updated_at = now;
        // A worker may still hold a lease from before its campaign ended and was reopened.
        self.slot_count = self.slot_count.saturating_add_signed(difference);
    }

    pub fn add_slot_micros(&mut self, slot_micros: u64) {
        self.slot_micros += slot_micros;
    }
}
