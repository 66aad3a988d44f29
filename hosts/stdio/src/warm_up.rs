//! Turns a child into a fork server after it has executed the warm-up plan.
//!
//! The child is reset and gets the same lines again. That lets its compiler see more, and tests the
//! reset: a child whose answers change keeps state outside its nodes, and does not become a server.

use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use serde_json::json;

use crate::process::ChildProcess;

/// Where the transcript ends, so that the repetition stays within the handler timeout.
const MAX_EXCHANGE_COUNT: usize = 2000;

pub struct WarmUp {
    /// The child has inherited it under the same number.
    socket: UnixStream,
    /// Each line to the child, with its answer.
    exchanges: Vec<(Vec<u8>, Vec<u8>)>,
    is_complete: bool,
}

impl WarmUp {
    pub fn new(socket: UnixStream) -> Self {
        Self {
            socket,
            exchanges: Vec::new(),
            is_complete: false,
        }
    }

    /// `is_final` tells that `answer` completes the response to a request.
    pub fn record_exchange(&mut self, line: &[u8], answer: &[u8], is_final: bool) {
        if !self.is_complete {
            self.exchanges.push((line.into(), answer.into()));
            self.is_complete = is_final && self.exchanges.len() >= MAX_EXCHANGE_COUNT;
        }
    }

    /// Call it between two requests. Returns `None` if the child has not become a server.
    pub fn start_server(self, process: &mut ChildProcess) -> Option<()> {
        let reset_line = format!("{}\n", json!({"id": 0, "type": "reset_host"}));
        process.exchange_line(reset_line.as_bytes()).ok()?;
        repeat_exchanges(process, &self.exchanges)?;
        process.exchange_line(reset_line.as_bytes()).ok()?;
        // A fork then answers `configure` without evaluating the engine.
        repeat_exchanges(process, self.exchanges.get(..1)?)?;
        let request =
            json!({"id": 0, "type": "serve_forks", "descriptor": self.socket.as_raw_fd()});
        process
            .send_last_line(format!("{request}\n").as_bytes())
            .ok()
    }
}

fn repeat_exchanges(process: &mut ChildProcess, exchanges: &[(Vec<u8>, Vec<u8>)]) -> Option<()> {
    let is_repeated = |(line, expected): &(Vec<u8>, Vec<u8>)| {
        (process.exchange_line(line)).is_ok_and(|answer| answer == expected)
    };
    exchanges.iter().all(is_repeated).then_some(())
}
