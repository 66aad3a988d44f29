//! What sees a message or a segment just before its receiver does: the proxy, and the `isolation`
//! oracle.

use super::checkers::isolation_state::IsolationState;
use super::checkers::oracle::digest::{Observation, Variant};
use super::checkers::oracle::isolation::{Delivery, MAX_ENCODED_VALUE_BYTES};
use super::simulation::{Abort, Simulation};
use crate::boundary::Context;
use crate::contract::Check;
use crate::engine::stream::{StreamEvent, StreamId};
use crate::engine::{ConnectionId, Engine, ErrorResponse, ErrorStatus};
use crate::id::{MessageKey, NodeId};
use crate::index::ProcessIndex;
use crate::model::Model;
use crate::result::{Coverage, UNDECODED_VALUES_COUNTER, Violation};
use crate::trace::{DropCause, Handler, TraceEvent};
use crate::world::World;
use crate::world::network::EndState;
use crate::world::network::payloads::PayloadId;
use crate::world::scheduler::pending::Cause;

impl World {
    /// Returns false if `payload` has been dropped.
    #[inline(always)]
    pub(crate) fn inspect_delivery(
        &mut self,
        receiver: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) -> bool {
        if self.proxy.is_enabled && !self.pass_proxy(receiver, connection, payload, cause) {
            let sender = self.get_ends(connection, receiver).1.process;
            let message = MessageKey(cause.key.0);
            self.drop_message(sender, receiver, message, payload, DropCause::Fault);
            return false;
        }
        if self.isolation.is_some() {
            self.check_isolation(receiver, connection, payload);
        }
        true
    }

    fn check_isolation(
        &mut self,
        receiver: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
    ) {
        let end = self.connections[connection].get_ends(receiver).0;
        let (Some(state), NodeId::Client(client), EndState::Open) =
            (&mut self.isolation, end.node, end.state)
        else {
            return;
        };
        let delivery = Delivery {
            receiver: client,
            time: self.now,
            ledger: &self.ledger,
            memberships: &self.access.memberships,
        };
        let bytes = self.payloads.get(&payload);
        if end.stream.is_none() {
            return state.oracle.check_delivery(delivery, bytes);
        }
        let tail = (state.stream_tails.entry((connection, receiver))).or_default();
        let received = [tail, bytes].concat();
        state.oracle.check_delivery(delivery, &received);
        *tail = received[received.len().saturating_sub(MAX_ENCODED_VALUE_BYTES)..].to_vec();
    }

    /// Returns the result of the `isolation` oracle for all deliveries so far, and counts the values of
    /// `settled` that it did not find in them.
    pub(crate) fn finish_isolation<M: Model>(
        &mut self,
        settled: &Observation<M>,
    ) -> Result<(), Box<Violation>> {
        let Some(IsolationState { oracle, .. }) = self.isolation.take() else {
            return Ok(());
        };
        let coverage: &mut Coverage = &mut self.counters.coverage;
        coverage.count_check(&self.contract, Check::Isolation, oracle.found_value_count);
        if let Some(violation) = oracle.violation {
            return Err(violation);
        }
        for (_, Variant { state, clients, .. }) in settled.list_variants() {
            if clients.iter().any(|&client| oracle.is_searched(client))
                && let Ok(json) = serde_json::to_vec(state)
                && let count @ 1.. = oracle.count_undelivered_values(clients, &json, &self.ledger)
            {
                *(coverage.check_counts.entry(UNDECODED_VALUES_COUNTER.into())).or_default() +=
                    count;
            }
        }
        Ok(())
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Gives a client the proxy's response: on a stream as bytes, and otherwise as an event.
    #[cold]
    pub(crate) fn handle_error_response(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        status: ErrorStatus,
        cause: Cause,
    ) -> Result<(), Abort> {
        if self.world.get_ends(connection, process).0.state != EndState::Open {
            return Ok(());
        }
        self.check_retry_rate(process)?;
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
