//! Asks for the head of a notebook over HTTP, which reveals a lost broadcast before the next heartbeat.

use std::time::Duration;

use syncsim::stream::{StreamEvent, StreamId};
use syncsim::{Context, EngineResult, NodeId, NotebookId};

use crate::head_resource::{self, KEEPALIVE_TIMEOUT, LogHead};

/// Its token is the notebook's ID.
pub const POLL_TIMER: &str = "poll";
/// The time from the creation of a note to the poll.
pub const POLL_DELAY: Duration = Duration::from_secs(2);

/// It has at most one request outstanding.
#[derive(Default)]
pub struct HeadPoller {
    request: Option<(StreamId, NotebookId)>,
    response_bytes: Vec<u8>,
}

impl HeadPoller {
    pub fn is_idle(&self) -> bool {
        self.request.is_none()
    }

    pub fn start_poll(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<()> {
        if self.is_idle() && context.is_online() {
            let stream = context.connect_stream(NodeId::Backend, head_resource::PORT);
            context.set_stream_keepalive(stream, KEEPALIVE_TIMEOUT)?;
            self.request = Some((stream, notebook));
        }
        Ok(())
    }

    /// Returns the head once it has arrived. A cache may have stored it, so it can precede the cursor.
    pub fn handle_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<Option<(NotebookId, LogHead)>> {
        let Some((stream, notebook)) = self.request else {
            return Ok(None);
        };
        if let StreamEvent::Connected { .. } = event {
            // If it fails, an event ends the poll.
            _ = context.write_stream(stream, head_resource::encode_request(notebook).as_bytes());
        }
        if !head_resource::read_available_bytes(context, stream, &mut self.response_bytes) {
            return Ok(None);
        }
        context.close_stream(stream)?;
        let head = head_resource::decode_response(&std::mem::take(self).response_bytes);
        Ok(head.map(|head| (notebook, head)))
    }
}
