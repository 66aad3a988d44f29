//! Sending signals, and choosing the thread that takes one.

use libc::{SIGCHLD, SIGCONT, SIGKILL, SIGSTOP, SIGURG, SIGWINCH};

use super::description::Object;
use super::process::{Process, USER_ID};
use super::state::Kernel;
use super::thread::{Signal, WaitKey, get_signal_bit};

pub const MAX_SIGNAL: i32 = 64;
pub const DEFAULT_HANDLER: u64 = 0;
pub const IGNORING_HANDLER: u64 = 1;
pub const UNBLOCKABLE_SIGNALS: u64 = get_signal_bit(SIGKILL) | get_signal_bit(SIGSTOP);
/// Signals from this number on are queued, and the others are merged.
const FIRST_REALTIME_SIGNAL: i32 = 32;

impl Signal {
    pub fn from_kernel(number: i32) -> Self {
        Self {
            number,
            code: libc::SI_KERNEL,
            source: 0,
            status: 0,
        }
    }

    pub fn from_process(number: i32, code: i32, process_id: u32) -> Self {
        Self {
            code,
            source: u64::from(USER_ID) << 32 | u64::from(process_id),
            ..Self::from_kernel(number)
        }
    }

    /// Returns the `siginfo_t`.
    pub fn encode(&self) -> [u64; 16] {
        let mut words = [0; 16];
        let [number, code] = [self.number, self.code].map(|field| u64::from(field as u32));
        words[..4].copy_from_slice(&[number, code, self.source, self.status as u64]);
        words
    }
}

impl Process {
    pub fn is_ignoring(&self, number: i32) -> bool {
        match self.get_signal_action(number)[0] {
            DEFAULT_HANDLER => matches!(number, SIGCHLD | SIGCONT | SIGURG | SIGWINCH),
            handler => handler == IGNORING_HANDLER,
        }
    }
}

fn queue_signal(queue: &mut Vec<Signal>, signal: Signal) {
    let is_pending = queue.iter().any(|other| other.number == signal.number);
    if !is_pending || signal.number >= FIRST_REALTIME_SIGNAL {
        queue.push(signal);
    }
}

fn take_lowest_signal(queue: &mut Vec<Signal>, mask: u64) -> Option<Signal> {
    let indexes = (0..queue.len()).filter(|&index| get_signal_bit(queue[index].number) & mask != 0);
    let index = indexes.min_by_key(|&index| queue[index].number)?;
    Some(queue.remove(index))
}

fn get_queue_mask(queue: &[Signal]) -> u64 {
    (queue.iter()).fold(0, |mask, signal| mask | get_signal_bit(signal.number))
}

impl Kernel {
    /// Does nothing if the process has ended.
    pub fn signal_process(&mut self, process_id: u32, signal: Signal) {
        let Some(process) = self.processes.get_mut(&process_id) else {
            return;
        };
        let bit = get_signal_bit(signal.number);
        let receiver = (self.threads.iter())
            .find(|(_, thread)| thread.process_id == process_id && thread.signal_mask & bit == 0);
        let receiver = receiver.map(|(&thread_id, _)| thread_id);
        if receiver.is_none() || !process.is_ignoring(signal.number) {
            queue_signal(&mut process.pending_signals, signal);
            self.announce_signal(process_id, receiver);
        }
    }

    pub fn signal_thread(&mut self, thread_id: u32, signal: Signal) {
        let thread = self.get_thread(thread_id);
        let process_id = thread.process_id;
        let is_masked = thread.signal_mask & get_signal_bit(signal.number) != 0;
        if is_masked || !self.get_process(process_id).is_ignoring(signal.number) {
            queue_signal(&mut self.get_thread(thread_id).pending_signals, signal);
            self.announce_signal(process_id, Some(thread_id).filter(|_| !is_masked));
        }
    }

    /// Wakes a thread for each signal of the process, because the one that was to take it may have
    /// blocked it since.
    pub fn pass_on_signals(&mut self, process_id: u32) {
        for signal in std::mem::take(&mut self.get_process(process_id).pending_signals) {
            self.signal_process(process_id, signal);
        }
    }

    /// Returns the signals that are pending for a thread or for its process.
    #[inline]
    pub fn get_pending_signals(&self, thread_id: u32) -> u64 {
        let thread = &self.threads[&thread_id];
        let process = &self.processes[&thread.process_id];
        get_queue_mask(&thread.pending_signals) | get_queue_mask(&process.pending_signals)
    }

    /// Removes a pending signal that is in `mask`.
    #[inline]
    pub fn take_signal(&mut self, thread_id: u32, mask: u64) -> Option<Signal> {
        let thread = self.get_thread(thread_id);
        let process_id = thread.process_id;
        take_lowest_signal(&mut thread.pending_signals, mask)
            .or_else(|| take_lowest_signal(&mut self.get_process(process_id).pending_signals, mask))
    }

    fn announce_signal(&mut self, process_id: u32, receiver: Option<u32>) {
        if let Some(thread_id) = receiver {
            return self.wake_thread(thread_id, None);
        }
        self.wake_waiters(WaitKey::Signal, None);
        let queues = self.descriptions.iter().filter(|(_, description)| {
            matches!(description.object, Object::SignalQueue { process_id: owner, .. } if owner == process_id)
        });
        for id in Vec::from_iter(queues.map(|(&id, _)| id)) {
            self.notify_watchers(id, libc::EPOLLIN);
        }
    }
}
