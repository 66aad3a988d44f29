//! The state of an execution that outlives its crash: it is in shared or linear memory.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use super::Checkpoints;
use crate::id::{NodeId, Seed, TraceHash};
use crate::random::RandomKey;
use crate::time::VirtualTime;
use crate::trace::HandlerFrame;

const EVENT_COUNT: usize = 0;
const TIME: usize = 1;
const NODE_AND_HANDLER: usize = 2;
const WALL_CLOCK: usize = 3;
const RANDOM_KEY: usize = 4;
const HASH_LOW: usize = 5;
const HASH_HIGH: usize = 6;
const EDIT_COUNT: usize = 7;
/// The number of random words that the current handler has drawn.
const DRAW_COUNT: usize = 8;
const CLIENT_COUNT: usize = 9;
const CLOCK_CALL_COUNT: usize = 10;
const ENTROPY_CALL_COUNT: usize = 11;
const CHECKPOINTS: usize = 12;
const WORD_COUNT: usize = CHECKPOINTS + Checkpoints::COUNT;
/// A bit of `NODE_AND_HANDLER`, so that the next frame clears it at no cost.
const IS_IN_MODEL_BIT: u64 = 1 << 63;

/// An array of words with one writer. All zeros is the initial state.
#[derive(Debug)]
#[repr(transparent)]
pub struct Progress([AtomicU64; WORD_COUNT]);

/// A copy of [`Progress`], taken after the execution ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressSnapshot {
    /// The running or latest handler.
    pub frame: Option<HandlerFrame>,
    pub client_count: u32,
    pub clock_call_count: u64,
    pub entropy_call_count: u64,
    pub checkpoints: Checkpoints,
}

impl Default for Progress {
    fn default() -> Self {
        Self::new()
    }
}

impl Progress {
    pub const fn new() -> Self {
        Self([const { AtomicU64::new(0) }; WORD_COUNT])
    }

    /// Reads the little-endian image of a `Progress` in a wasm module's memory.
    pub fn from_image(image: &[u8; size_of::<Self>()]) -> Self {
        let words = image.as_chunks().0;
        Self(std::array::from_fn(|index| {
            AtomicU64::new(u64::from_le_bytes(words[index]))
        }))
    }

    pub fn reset(&self) {
        (0..WORD_COUNT).for_each(|index| self.store(index, 0));
    }

    /// Keys the entropy that is drawn before the first handler, and clears the call counts.
    pub fn begin_plan(&self, seed: Seed, client_count: u32) {
        self.reset();
        self.set_random_key(RandomKey::from_seed(seed));
        self.store(CLIENT_COUNT, client_count.into());
    }

    pub fn set_random_key(&self, key: RandomKey) {
        self.store(RANDOM_KEY, key.0);
        self.store(DRAW_COUNT, 0);
    }

    #[inline]
    pub fn set_frame(&self, frame: &HandlerFrame) {
        self.store(EVENT_COUNT, frame.event_index + 1);
        self.store(TIME, frame.time.0);
        let node = u64::from(frame.node.to_number());
        self.store(NODE_AND_HANDLER, node << 8 | frame.handler as u64);
        self.store(WALL_CLOCK, frame.wall_clock_micros);
        self.store(RANDOM_KEY, frame.random_key);
        self.store(HASH_LOW, frame.trace_hash.0 as u64);
        self.store(HASH_HIGH, (frame.trace_hash.0 >> 64) as u64);
        self.store(EDIT_COUNT, frame.edit_count.into());
        self.store(DRAW_COUNT, 0);
    }

    /// Records that the simulator, the model or an oracle runs from now until the next frame.
    #[inline]
    pub fn enter_model(&self) {
        self.store(
            NODE_AND_HANDLER,
            self.load(NODE_AND_HANDLER) | IS_IN_MODEL_BIT,
        );
    }

    /// Returns the time of the running or latest handler.
    pub fn get_time(&self) -> VirtualTime {
        VirtualTime(self.load(TIME))
    }

    pub fn is_in_model(&self) -> bool {
        self.load(NODE_AND_HANDLER) & IS_IN_MODEL_BIT != 0
    }

    pub fn set_checkpoint(&self, index: usize, trace_hash: TraceHash) {
        self.store(CHECKPOINTS + index, trace_hash.0 as u64);
    }

    /// Answers a call to the node's wall clock, in microseconds since the Unix epoch.
    pub fn answer_wall_clock(&self) -> u64 {
        self.increment(CLOCK_CALL_COUNT);
        self.load(WALL_CLOCK)
    }

    /// Answers a call to a monotonic clock, in microseconds.
    pub fn answer_monotonic_clock(&self) -> u64 {
        self.increment(CLOCK_CALL_COUNT);
        self.load(TIME)
    }

    /// Answers a call to an entropy source with bytes that are keyed by the current handler.
    pub fn answer_entropy(&self, buffer: &mut [u8]) {
        self.increment(ENTROPY_CALL_COUNT);
        let key = RandomKey(self.load(RANDOM_KEY)).derive_named("ambient entropy");
        for chunk in buffer.chunks_mut(size_of::<u64>()) {
            let word = key.derive(self.increment(DRAW_COUNT)).0;
            chunk.copy_from_slice(&word.to_le_bytes()[..chunk.len()]);
        }
    }

    pub fn get_event_count(&self) -> u64 {
        self.load(EVENT_COUNT)
    }

    pub fn take_snapshot(&self) -> ProgressSnapshot {
        ProgressSnapshot {
            frame: self.get_frame(),
            client_count: self.load(CLIENT_COUNT) as u32,
            clock_call_count: self.load(CLOCK_CALL_COUNT),
            entropy_call_count: self.load(ENTROPY_CALL_COUNT),
            checkpoints: Checkpoints(std::array::from_fn(|index| {
                self.load(CHECKPOINTS + index) as u16
            })),
        }
    }

    /// Returns the running or latest handler.
    pub fn get_frame(&self) -> Option<HandlerFrame> {
        let node_and_handler = self.load(NODE_AND_HANDLER);
        Some(HandlerFrame {
            event_index: self.load(EVENT_COUNT).checked_sub(1)?,
            time: VirtualTime(self.load(TIME)),
            node: NodeId::from_number((node_and_handler >> 8) as u32),
            // The postcard encoding of a unit variant is its discriminant.
            handler: postcard::from_bytes(&[node_and_handler as u8]).ok()?,
            wall_clock_micros: self.load(WALL_CLOCK),
            random_key: self.load(RANDOM_KEY),
            trace_hash: TraceHash(
                u128::from(self.load(HASH_HIGH)) << 64 | u128::from(self.load(HASH_LOW)),
            ),
            edit_count: self.load(EDIT_COUNT) as u32,
        })
    }

    #[inline]
    fn load(&self, index: usize) -> u64 {
        self.0[index].load(Relaxed)
    }

    #[inline]
    fn store(&self, index: usize, value: u64) {
        self.0[index].store(value, Relaxed);
    }

    /// Returns the previous value.
    fn increment(&self, index: usize) -> u64 {
        let previous = self.load(index);
        self.store(index, previous.wrapping_add(1));
        previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::ClientId;
    use crate::trace::Handler;

    const FRAME: HandlerFrame = HandlerFrame {
        event_index: 0,
        time: VirtualTime(2),
        node: NodeId::Client(ClientId(9_999)),
        handler: Handler::ConnectivityChanged,
        wall_clock_micros: 3,
        random_key: 4,
        trace_hash: TraceHash(5 << 64 | 6),
        edit_count: 7,
    };

    #[test]
    fn snapshot_holds_the_latest_frame() {
        let progress = Progress::new();
        assert_eq!(progress.take_snapshot().frame, None);
        progress.set_frame(&FRAME);
        assert_eq!(progress.take_snapshot().frame, Some(FRAME));
    }

    #[test]
    fn entropy_depends_only_on_the_handler_and_its_earlier_draws() {
        let progress = Progress::new();
        let draw_bytes = || {
            let mut buffer = [0; 11];
            progress.answer_entropy(&mut buffer);
            buffer
        };
        progress.set_frame(&FRAME);
        let first = draw_bytes();
        assert_ne!(draw_bytes(), first);
        progress.set_frame(&FRAME);
        assert_eq!(draw_bytes(), first);
        assert_eq!(progress.take_snapshot().entropy_call_count, 3);
    }
}
