//! The `isolation` oracle's view of a delivery, and the delivery of the proxy's responses.

use super::simulation::{Abort, Simulation};
use crate::boundary::Context;
use crate::engine::stream::{StreamEvent, StreamId};
use crate::engine::{ConnectionId, Engine, ErrorResponse, Event};
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::trace::{Handler, TraceEvent};
use crate::world::network::payloads::PayloadId;
use crate::world::network::{EndState, ProxyResponse};
use crate::world::scheduler::pending::Cause;

impl<E: Engine> Simulation<'_, E> {
    /// Lets the `isolation` oracle see `payload`, which the open end of `receiver` is about to get.
    #[inline(always)]
    pub(super) fn search_delivery(
        &mut self,
        receiver: ProcessIndex,
        stream: Option<ConnectionId>,
        payload: PayloadId,
    ) {
        if self.checkers.searches_deliveries() {
            let bytes = self.world.payloads.get(&payload);
            (self.checkers).search_delivery(self.world.now, receiver, stream, bytes, || {
                self.world.payloads.compute_hash(payload)
            });
        }
    }

    /// Gives a client the proxy's response: on a stream as bytes, and otherwise as an event.
    #[cold]
    pub(super) fn handle_proxy_response(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        response: ProxyResponse,
        cause: Cause,
    ) -> Result<(), Abort> {
        let stream_bytes = self.world.proxy.take_response_bytes(connection);
        let (end, backend_end) = self.world.get_ends(connection, process);
        if end.state != EndState::Open {
            return Ok(());
        }
        let backend = backend_end.process;
        match response {
            // The client cannot tell it from the backend's response, whose content it has.
            ProxyResponse::Stale => self.record_delivery(backend, process, cause),
            _ => (self.checkers.meters).check_retry_rate(self.world.now, process)?,
        }
        let world = &mut self.world;
        let (handler, code, event) = match response {
            ProxyResponse::Error(status) => {
                if status.is_permanent() {
                    world.observe(process, Observation::RequestRefused);
                }
                let event = TraceEvent::ErrorResponse { connection, status };
                (Handler::ErrorResponse, status.get_code(), event)
            }
            ProxyResponse::Stale => (
                Handler::Message,
                0,
                TraceEvent::StaleResponse { connection },
            ),
            ProxyResponse::Altered => (
                Handler::Message,
                1,
                TraceEvent::AlteredResponse { connection },
            ),
        };
        let input = u64::from(connection.0) << 16 | u64::from(code);
        world.enter_handler(process, handler, cause, input);
        world.record_trace(process, || event);
        let instance = &mut self.instances[process];
        let result = if let Some(bytes) = stream_bytes {
            let end = world.get_ends(connection, process).0;
            end.get_stream_mut().received.extend(bytes);
            let stream = StreamId(connection);
            instance.handle_stream_event(&mut Context::new(world), StreamEvent::Readable { stream })
        } else if let ProxyResponse::Error(status) = response {
            let response = ErrorResponse { connection, status };
            instance.handle_error_response(&mut Context::new(world), response)
        } else {
            let page = Event::Message {
                connection,
                peer: NodeId::Backend,
                payload: ProxyResponse::PORTAL_PAGE.as_bytes(),
            };
            instance.handle_event(&mut Context::new(world), page)
        };
        self.finish_event_handler(result)
    }
}
