//! Answers the HTTP requests for the head of a notebook.

use syncsim::stream::{StreamEvent, StreamId};
use syncsim::{Context, EngineResult};

use super::ReferenceBackend;
use crate::head_resource::{self, KEEPALIVE_TIMEOUT, LogHead};

impl ReferenceBackend {
    pub(super) fn serve_heads(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        match event {
            StreamEvent::Accepted { stream, .. } => {
                Ok(context.set_stream_keepalive(stream, KEEPALIVE_TIMEOUT)?)
            }
            StreamEvent::Readable { stream } | StreamEvent::Failed { stream, .. } => {
                self.read_request(context, stream)
            }
            _ => Ok(()),
        }
    }

    fn read_request(&mut self, context: &mut Context<'_>, stream: StreamId) -> EngineResult<()> {
        let bytes = self.http_requests.entry(stream).or_default();
        let has_ended = head_resource::read_available_bytes(context, stream, bytes);
        if let Some(notebook) = head_resource::decode_request(bytes) {
            let head = LogHead {
                epoch: self.epoch,
                position: self.notebooks[self.find_index(notebook)?].log.get_head(),
            };
            // It fails only if the client is gone.
            _ = context.write_stream(stream, head_resource::encode_response(head).as_bytes());
        } else if !has_ended {
            return Ok(());
        }
        self.http_requests.remove(&stream);
        Ok(context.close_stream(stream)?)
    }
}
