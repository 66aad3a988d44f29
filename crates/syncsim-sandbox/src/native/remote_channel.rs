//! A remote engine's end of its connection to the runner that simulates.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{self, BufReader, Write};

use syncsim_runner::protocol::append_message;
use syncsim_runner::remote::RemoteMessage;
use syncsim_runner::termination::TerminationCause;

/// Messages that need no answer are sent once they have this size.
const BUFFER_BYTES: usize = 64 << 10;

/// Carries framed messages.
pub(super) trait Transport {
    fn send_bytes(&self, bytes: &[u8]) -> io::Result<()>;

    /// Sends `bytes`, and replaces `message` with the encoding of the next one that arrives.
    fn exchange_bytes(&self, bytes: &[u8], message: &mut Vec<u8>) -> io::Result<()>;
}

/// The transport of a remote engine that is a child process.
pub(super) struct Pipes {
    pub input: RefCell<BufReader<File>>,
    pub output: File,
}

impl Transport for Pipes {
    fn send_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.output).write_all(bytes)
    }

    fn exchange_bytes(&self, bytes: &[u8], message: &mut Vec<u8>) -> io::Result<()> {
        self.send_bytes(bytes)?;
        syncsim_runner::protocol::read_message(&mut *self.input.borrow_mut(), message)
    }
}

pub struct RemoteChannel {
    transport: &'static dyn Transport,
    /// It is not on the engine's heap, so that the logs of a trace move none of the engine's addresses.
    output: RefCell<Vec<u8>>,
    /// Whether the simulating runner is in this address space. It then accepts [`RemoteMessage::IndexedCall`].
    pub is_embedded: bool,
}

thread_local! {
    static REMOTE_CHANNEL: Cell<Option<&'static RemoteChannel>> = const { Cell::new(None) };
}

/// Makes this process a remote engine. The engine's heap must not be selected yet.
pub(super) fn open_remote_channel(
    transport: &'static dyn Transport,
    is_embedded: bool,
) -> &'static RemoteChannel {
    let channel = Box::leak(Box::new(RemoteChannel {
        transport,
        output: Vec::with_capacity(2 * BUFFER_BYTES).into(),
        is_embedded,
    }));
    REMOTE_CHANNEL.set(Some(channel));
    channel
}

/// Returns `None` unless this process is a remote engine.
pub fn find_remote_channel() -> Option<&'static RemoteChannel> {
    REMOTE_CHANNEL.get()
}

impl RemoteChannel {
    /// The message may stay in a buffer until the next one is received.
    #[inline]
    pub fn send_message(&self, message: &RemoteMessage<'_>) -> io::Result<()> {
        // Only the latest message can have an answer, so that one waits for `receive_message`.
        if self.output.borrow().len() >= BUFFER_BYTES {
            self.flush_messages()?;
        }
        append_message(&mut self.output.borrow_mut(), message);
        Ok(())
    }

    /// Sends the buffered messages, none of which may have an answer.
    pub fn flush_messages(&self) -> io::Result<()> {
        let mut output = self.output.borrow_mut();
        self.transport.send_bytes(&output)?;
        output.clear();
        Ok(())
    }

    /// Replaces `message` with the encoding of the next one.
    #[inline]
    pub fn receive_message(&self, message: &mut Vec<u8>) -> io::Result<()> {
        let mut output = self.output.borrow_mut();
        self.transport.exchange_bytes(&output, message)?;
        output.clear();
        Ok(())
    }

    /// Sends `message` at once, after the buffered ones unless it interrupts their writer.
    pub fn send_last_message(&self, message: &RemoteMessage<'_>) {
        let output = self.output.try_borrow_mut();
        let mut bytes = output.map_or(Vec::new(), |mut output| std::mem::take(&mut *output));
        append_message(&mut bytes, message);
        // An error means that nobody waits for the message.
        let _ = self.transport.send_bytes(&bytes);
    }
}

/// Tells the simulating runner why this process ends, if it is a remote engine.
pub(super) fn report_remote_termination(cause: &TerminationCause, get_backtrace: fn() -> Vec<u64>) {
    if let Some(channel) = find_remote_channel() {
        channel.send_last_message(&RemoteMessage::Terminated(cause.clone(), get_backtrace()));
    }
}
