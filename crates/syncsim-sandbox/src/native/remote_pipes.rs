//! The pipes between a remote engine and the runner that simulates.

use std::fs::File;
use std::io::Write;
use std::sync::OnceLock;

use syncsim_runner::protocol::append_message;
use syncsim_runner::remote::RemoteMessage;
use syncsim_runner::termination::TerminationCause;

/// A remote engine's ends of the pipes.
pub struct RemotePipes {
    pub input: File,
    pub output: File,
}

static REMOTE_PIPES: OnceLock<RemotePipes> = OnceLock::new();

pub(super) fn set_remote_pipes(pipes: RemotePipes) {
    REMOTE_PIPES.get_or_init(|| pipes);
}

/// Returns `None` unless this process is a remote engine.
pub fn find_remote_pipes() -> Option<&'static RemotePipes> {
    REMOTE_PIPES.get()
}

/// Tells the simulating runner why this process ends, if it is a remote engine.
pub(super) fn report_remote_termination(cause: &TerminationCause, get_backtrace: fn() -> Vec<u64>) {
    if let Some(pipes) = find_remote_pipes() {
        let mut bytes = Vec::new();
        let message = RemoteMessage::Terminated(cause.clone(), get_backtrace());
        append_message(&mut bytes, &message);
        // An error means that nobody waits for the message.
        let _ = (&pipes.output).write_all(&bytes);
    }
}
