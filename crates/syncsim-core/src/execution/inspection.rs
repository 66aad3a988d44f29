//! The `isolation` oracle's view of a delivery, and the delivery of the proxy's error responses.

use super::simulation::{Abort, Simulation};
use crate::boundary::Context;
use crate::engine::stream::{StreamEvent, StreamId};
use crate::engine::{ConnectionId, Engine, ErrorResponse, ErrorStatus};
use crate::index::ProcessIndex;
use crate::trace::{Handler, TraceEvent};
use crate::world::network::EndState;
use crate::world::network::payloads::PayloadId;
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
    pub(super) fn handle_error_response(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        status: ErrorStatus,
        cause: Cause,
    ) -> Result<(), Abort> {
        if self.world.get_ends(connection, process).0.state != EndState::Open {
            return Ok(());
        }
        (self.checkers.meters).check_retry_rate(self.world.now, process)?;
        let world = &mut self.world;
        let input = u64::from(connection.0) << 16 | u64::from(status.get_code());
        world.enter_handler(process, Handler::ErrorResponse, cause, input);
        world.record_trace(process, || TraceEvent::ErrorResponse { connection, status });
        let instance = &mut self.instances[process];
        let result = if world.is_stream(connection) {
            let bytes = world.proxy.encode_response(connection, status);
            let end = world.get_ends(connection, process).0;
            end.get_stream_mut().received.extend(bytes);
            let stream = StreamId(connection);
            instance.handle_stream_event(&mut Context::new(world), StreamEvent::Readable { stream })
        } else {
            let response = ErrorResponse { connection, status };
            instance.handle_error_response(&mut Context::new(world), response)
        };
        self.finish_event_handler(result)
    }
}
