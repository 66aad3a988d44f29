//! The pipes between a guest and the runner that simulates.

use std::fs::File;
use std::io::Write;
use std::sync::OnceLock;

use syncsim_runner::guest::GuestMessage;
use syncsim_runner::protocol::append_message;
use syncsim_runner::termination::TerminationCause;

/// A guest's ends of the pipes.
pub struct GuestPipes {
    pub input: File,
    pub output: File,
}

static GUEST_PIPES: OnceLock<GuestPipes> = OnceLock::new();

pub(super) fn set_guest_pipes(pipes: GuestPipes) {
    GUEST_PIPES.get_or_init(|| pipes);
}

/// Returns `None` unless this process is a guest.
pub fn find_guest_pipes() -> Option<&'static GuestPipes> {
    GUEST_PIPES.get()
}

/// Tells the simulating runner why this process ends, if it is a guest.
pub(super) fn report_guest_termination(cause: &TerminationCause, get_backtrace: fn() -> Vec<u64>) {
    if let Some(pipes) = find_guest_pipes() {
        let mut bytes = Vec::new();
        let message = GuestMessage::Terminated(cause.clone(), get_backtrace());
        append_message(&mut bytes, &message);
        // An error means that nobody waits for the message.
        let _ = (&pipes.output).write_all(&bytes);
    }
}
