//! The pending timers of all processes. A canceled timer stays queued and is skipped when it is due.

use crate::engine::TimerId;
use crate::index::ProcessIndex;

#[derive(Clone, Copy)]
pub(crate) struct Timer {
    pub(crate) name: &'static str,
    pub(crate) token: u64,
    pub(crate) process: ProcessIndex,
    /// The start of the process that set the timer.
    pub(crate) start_count: u32,
    /// The number of bits of the delay in microseconds.
    pub(crate) delay_magnitude: u8,
}

/// A `TimerId` holds a slot's generation in its high half and the slot's index in its low half.
#[derive(Default)]
pub(crate) struct Timers {
    slots: Vec<(u32, Timer)>,
    free_indexes: Vec<u32>,
}

impl Timers {
    #[inline]
    pub(crate) fn insert(&mut self, timer: Timer) -> TimerId {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push((1, timer));
            self.slots.len() as u32 - 1
        });
        let slot = &mut self.slots[index as usize];
        slot.1 = timer;
        TimerId(u64::from(slot.0) << 32 | u64::from(index))
    }

    #[inline]
    pub(crate) fn get(&self, id: TimerId) -> Option<&Timer> {
        let (generation, timer) = self.slots.get(id.0 as u32 as usize)?;
        (u64::from(*generation) == id.0 >> 32).then_some(timer)
    }

    /// Removes the timer if it is pending on `process`.
    #[inline]
    pub(crate) fn remove(&mut self, id: TimerId, process: ProcessIndex) -> Option<Timer> {
        let timer = *self.get(id).filter(|timer| timer.process == process)?;
        let generation = &mut self.slots[id.0 as u32 as usize].0;
        *generation = generation.wrapping_add(1);
        self.free_indexes.push(id.0 as u32);
        Some(timer)
    }
}
