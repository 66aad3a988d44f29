//! Turns a child into a fork server after it has executed the warm-up plan.

use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use serde_json::json;

use crate::process::{ChildProcess, ProcessError};
use crate::protocol::{Envelope, Request};

/// Tells the child that its forks will inherit the code that it optimizes.
pub const WARM_UP_VARIABLE: &str = "SYNCSIM_IS_WARM_UP";

pub struct WarmUp {
    /// The child has inherited it under the same number.
    socket: UnixStream,
    configure_line: String,
}

impl WarmUp {
    pub fn new(socket: UnixStream, configure_request: &Request<'_>) -> Self {
        let envelope = Envelope {
            id: 0,
            request: configure_request,
            frame: None,
        };
        Self {
            socket,
            configure_line: format!("{}\n", json!(envelope)),
        }
    }

    /// Call it between two requests.
    pub fn start_server(self, process: &mut ChildProcess) -> Result<(), ProcessError> {
        let reset_line = format!("{}\n", json!({"id": 0, "type": "reset_host"}));
        process.exchange_line(reset_line.as_bytes())?;
        // A fork then answers `configure` without evaluating the engine.
        process.exchange_line(self.configure_line.as_bytes())?;
        let descriptor = self.socket.as_raw_fd();
        let request = json!({"id": 0, "type": "serve_forks", "descriptor": descriptor});
        Ok(process.send_last_line(format!("{request}\n").as_bytes())?)
    }
}
