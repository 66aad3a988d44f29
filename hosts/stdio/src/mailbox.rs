//! Passes a message between the runner and a fork of Node through shared memory and `sched_yield`, which
//! costs less than half of a round trip through pipes. journal/javascript-transport.md has the measurements.
//!
//! A mailbox is only a shortcut. Its receiver opens it before it sends a message, yields the core, and closes
//! it again. If the answer has not arrived by then, it goes through the pipe, on which the receiver blocks
//! with its usual timeouts.
//!
//! The addon of hosts/javascript compiles this file too, so it may use only the standard library.

use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::SystemTime;

/// A longer message goes through the pipe.
pub const MAX_MESSAGE_BYTES: usize = 1 << 16;
/// Any other state is the length of the message in the mailbox.
const CLOSED: u32 = 0;
const OPEN: u32 = u32::MAX;
/// The scheduler may select the yielding process again.
const MAX_YIELD_COUNT: u32 = 2;
/// A message that waits this long has waited for a time slice of a third process.
const MIN_DELAY_MICROS: u64 = 500;
/// A delay within this many messages of the previous one shows that the core is contended.
const MIN_DELAY_DISTANCE: u32 = 16;
/// On a contended core, the mailboxes stay closed for this multiple of the delay.
const BACKOFF_FACTOR: u64 = 128;
const MAX_BACKOFF_MICROS: u64 = 2_000_000;

#[repr(C, align(64))]
struct Mailbox {
    state: AtomicU32,
    sent_at_micros: AtomicU64,
    content: [u8; MAX_MESSAGE_BYTES],
}

/// Each yield gives a busy third process a whole time slice, whereas a pipe wakes its reader at once.
#[repr(C)]
#[derive(Default)]
struct Backoff {
    started_at_micros: AtomicU64,
    duration_micros: AtomicU64,
    /// The number of further messages of which a delayed one starts a backoff.
    watched_message_count: AtomicU32,
}

/// Its initial content is all zeros.
#[repr(C)]
pub struct SharedMemory {
    backoff: Backoff,
    /// By the `Side` of the receiver.
    mailboxes: [Mailbox; 2],
}

#[derive(Clone, Copy)]
#[allow(dead_code, reason = "each crate is one side")]
pub enum Side {
    Runner,
    Child,
}

pub struct Endpoint {
    memory: NonNull<SharedMemory>,
    side: Side,
}

fn read_clock_micros() -> u64 {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    elapsed.as_secs() * 1_000_000 + u64::from(elapsed.subsec_micros())
}

impl Backoff {
    fn is_active(&self, now_micros: u64) -> bool {
        // A step of the clock in either direction ends it.
        let elapsed_micros = now_micros.wrapping_sub(self.started_at_micros.load(Relaxed));
        elapsed_micros < self.duration_micros.load(Relaxed)
    }

    fn record_message(&self, sent_at_micros: u64, now_micros: u64) {
        let delay_micros = now_micros.saturating_sub(sent_at_micros);
        let watched_count = self.watched_message_count.load(Relaxed);
        if delay_micros < MIN_DELAY_MICROS {
            let remaining_count = watched_count.saturating_sub(1);
            return self.watched_message_count.store(remaining_count, Relaxed);
        }
        // A single delay is no contention: a worker's own threads run on the same core.
        if watched_count > 0 {
            let duration_micros = delay_micros.saturating_mul(BACKOFF_FACTOR);
            self.duration_micros
                .store(duration_micros.min(MAX_BACKOFF_MICROS), Relaxed);
            self.started_at_micros.store(now_micros, Relaxed);
        }
        self.watched_message_count
            .store(MIN_DELAY_DISTANCE, Relaxed);
    }
}

#[allow(unsafe_code)]
impl Endpoint {
    /// # Safety
    ///
    /// `memory` must be writable and outlive the result. Only one other endpoint, of the other side, may use it.
    pub unsafe fn new(memory: NonNull<SharedMemory>, side: Side) -> Self {
        Self { memory, side }
    }

    /// Returns false if the caller must write `message` to its pipe. In both cases, the answer may arrive here.
    pub fn send_message(&mut self, message: &[u8]) -> bool {
        let now_micros = read_clock_micros();
        if !self.get_backoff().is_active(now_micros) {
            self.get_state(self.side as usize).store(OPEN, Release);
        }
        let peer_index = 1 - self.side as usize;
        let state = self.get_state(peer_index);
        if state.load(Acquire) != OPEN {
            return false;
        }
        // Closing the mailbox keeps a later message from overtaking this one.
        let mut next_state = CLOSED;
        if message.len() <= MAX_MESSAGE_BYTES {
            let content = self.get_content(peer_index);
            // SAFETY: the message fits, and the peer reads the content only after the exchange below.
            unsafe { ptr::copy_nonoverlapping(message.as_ptr(), content, message.len()) };
            self.get_send_time(peer_index).store(now_micros, Relaxed);
            next_state = message.len() as u32;
        }
        let result = state.compare_exchange(OPEN, next_state, AcqRel, Acquire);
        result.is_ok() && next_state != CLOSED
    }

    /// Copies the answer to `buffer` and returns its length, or returns `None` if the caller must read its pipe.
    pub fn receive_message(&mut self, buffer: &mut [u8; MAX_MESSAGE_BYTES]) -> Option<usize> {
        let index = self.side as usize;
        let state = self.get_state(index);
        for _ in 0..MAX_YIELD_COUNT {
            if state.load(Acquire) == OPEN {
                std::thread::yield_now();
            }
        }
        // The runner does not trust the length.
        let length = state.swap(CLOSED, AcqRel) as usize;
        if !(1..=MAX_MESSAGE_BYTES).contains(&length) {
            return None;
        }
        // SAFETY: both have `length` bytes, and any content is valid.
        unsafe { ptr::copy_nonoverlapping(self.get_content(index), buffer.as_mut_ptr(), length) };
        self.get_backoff()
            .record_message(self.get_send_time(index).load(Relaxed), read_clock_micros());
        Some(length)
    }

    fn get_backoff(&self) -> &Backoff {
        // SAFETY: see `new`. The field has only atomics.
        unsafe { &(*self.memory.as_ptr()).backoff }
    }

    fn get_state(&self, index: usize) -> &AtomicU32 {
        // SAFETY: see `new`.
        unsafe { &(*self.memory.as_ptr()).mailboxes[index].state }
    }

    fn get_send_time(&self, index: usize) -> &AtomicU64 {
        // SAFETY: see `new`.
        unsafe { &(*self.memory.as_ptr()).mailboxes[index].sent_at_micros }
    }

    fn get_content(&self, index: usize) -> *mut u8 {
        // SAFETY: see `new`. No reference to the content is made, because the peer writes to it.
        unsafe { (&raw mut (*self.memory.as_ptr()).mailboxes[index].content).cast() }
    }
}

#[cfg(test)]
#[allow(unsafe_code)]
mod tests {
    use super::*;

    fn create_endpoints() -> [Endpoint; 2] {
        let memory = NonNull::from(Box::leak(Box::<SharedMemory>::new_zeroed())).cast();
        // SAFETY: the memory is never freed.
        [Side::Runner, Side::Child].map(|side| unsafe { Endpoint::new(memory, side) })
    }

    fn receive_bytes(endpoint: &mut Endpoint) -> Option<Vec<u8>> {
        let mut buffer = [0; MAX_MESSAGE_BYTES];
        let length = endpoint.receive_message(&mut buffer)?;
        Some(buffer[..length].to_vec())
    }

    #[test]
    fn message_uses_the_mailbox_only_while_its_receiver_does_not_block() {
        let [mut runner, mut child] = create_endpoints();
        assert!(!runner.send_message(b"request"));
        assert_eq!(receive_bytes(&mut child), None);
        assert!(child.send_message(b"response"));
        assert_eq!(receive_bytes(&mut runner).unwrap(), b"response");
        assert_eq!(receive_bytes(&mut runner), None);
        assert_eq!(receive_bytes(&mut child), None);
        assert!(!runner.send_message(b"request"));
    }

    #[test]
    fn later_part_of_a_response_never_overtakes_an_earlier_one() {
        for length in [1, MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES + 1] {
            let [mut runner, mut child] = create_endpoints();
            runner.send_message(b"request");
            let first_part = vec![7; length];
            let is_sent = child.send_message(&first_part);
            assert_eq!(is_sent, length <= MAX_MESSAGE_BYTES);
            assert!(!child.send_message(b"second part"));
            assert_eq!(receive_bytes(&mut runner), is_sent.then_some(first_part));
        }
    }

    #[test]
    fn length_beyond_the_mailbox_is_no_message() {
        let [mut runner, _] = create_endpoints();
        let state = runner.get_state(Side::Runner as usize);
        state.store(MAX_MESSAGE_BYTES as u32 + 1, Relaxed);
        assert_eq!(receive_bytes(&mut runner), None);
    }

    #[test]
    fn only_repeated_delays_start_a_backoff() {
        for (prompt_count, is_expected) in
            [(MIN_DELAY_DISTANCE - 1, true), (MIN_DELAY_DISTANCE, false)]
        {
            let backoff = Backoff::default();
            backoff.record_message(0, 3_000);
            assert!(!backoff.is_active(3_000));
            for _ in 0..prompt_count {
                backoff.record_message(3_000, 3_001);
            }
            backoff.record_message(4_000, 7_000);
            assert_eq!(backoff.is_active(7_000), is_expected);
            assert!(!backoff.is_active(7_000 + 3_000 * BACKOFF_FACTOR));
            assert!(!backoff.is_active(6_999));
        }
    }
}
