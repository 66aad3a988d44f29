//! The proxy in front of the backend, which answers requests with errors.
//!
//! A request is a client's message, or an HTTP/1.1 request on its stream. The proxy acts when the
//! request arrives. It then delivers nothing further on that connection, and closes both ends.

use std::collections::{BTreeMap, BTreeSet};

use super::PROMPT_LATENCY;
use super::ends::EndState;
use super::http_framing::{HttpExchange, RequestProgress};
use super::payloads::PayloadId;
use crate::contract::FaultKind;
use crate::engine::{CloseReason, ConnectionId, ErrorStatus};
use crate::id::{ClientId, NodeId, StepId};
use crate::index::ProcessIndex;
use crate::time::VirtualDuration;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input};

/// The time for which the proxy lets the backend work on a request whose response it discards.
const HANDLING_TIME: VirtualDuration = VirtualDuration::from_secs(1);

/// A `FailRequests` step that is in effect.
#[derive(Clone, Copy)]
pub(crate) struct ProxyRule {
    pub(crate) step: StepId,
    pub(crate) client: ClientId,
    pub(crate) status: ErrorStatus,
    pub(crate) is_handled: bool,
}

#[derive(Default)]
pub(crate) struct Proxy {
    /// False unless the plan has a `FailRequests` step.
    pub(crate) is_enabled: bool,
    exchanges: BTreeMap<ConnectionId, HttpExchange>,
    failed_connections: BTreeSet<ConnectionId>,
}

impl Proxy {
    /// Returns the bytes with which a request on the stream `connection` fails.
    pub(crate) fn encode_response(&self, connection: ConnectionId, status: ErrorStatus) -> Vec<u8> {
        let body = format!("<html><body><h1>{status}</h1></body></html>\n");
        let mut response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: text/html\r\nContent-Length: {}\r\nConnection: close\r\n",
            body.len()
        );
        if let Some(delay) = status.get_retry_delay() {
            response += &format!("Retry-After: {}\r\n", delay.as_secs());
        }
        response += "\r\n";
        if !self.exchanges[&connection].is_head_request {
            response += &body;
        }
        response.into_bytes()
    }

    pub(crate) fn has_failed(&self, connection: ConnectionId) -> bool {
        self.failed_connections.contains(&connection)
    }
}

impl World {
    /// Returns true if the proxy lets `payload` reach `receiver`.
    #[inline(never)]
    pub(crate) fn pass_proxy(
        &mut self,
        receiver: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) -> bool {
        let state = &self.connections[connection];
        let [client_end, backend_end] = &state.ends;
        let (NodeId::Client(client), NodeId::Backend) = (client_end.node, backend_end.node) else {
            return true;
        };
        if state.is_broken {
            return !self.proxy.has_failed(connection);
        }
        let is_request = backend_end.process == receiver;
        let progress = if client_end.stream.is_some() {
            let exchange = self.proxy.exchanges.entry(connection).or_default();
            let bytes = self.payloads.get(&payload);
            if !is_request {
                exchange.consume_response_bytes(bytes);
                return true;
            }
            exchange.consume_request_bytes(bytes)
        } else {
            RequestProgress {
                has_completed_head: is_request,
                has_completed_request: is_request,
            }
        };
        let is_due = |rule: &&ProxyRule| {
            rule.client == client
                && match rule.is_handled {
                    true => progress.has_completed_request,
                    false => progress.has_completed_head,
                }
        };
        match self.faults.list_proxy_rules().iter().rfind(is_due) {
            Some(&rule) if backend_end.state == EndState::Open => {
                self.fail_request(connection, rule, cause);
                rule.is_handled
            }
            Some(_) | None => true,
        }
    }

    fn fail_request(&mut self, connection: ConnectionId, rule: ProxyRule, cause: Cause) {
        self.counters.count_fault(FaultKind::ErrorResponse, 1);
        self.proxy.failed_connections.insert(connection);
        let state = &mut self.connections[connection];
        state.is_broken = true;
        let [client, backend] = state.ends.each_ref().map(|end| end.process);
        let delay = match rule.is_handled {
            true => HANDLING_TIME,
            false => PROMPT_LATENCY,
        };
        let cause = Cause::from_key(cause.key.derive_named("proxy"));
        let response = Input::ErrorResponse(connection, rule.status);
        self.schedule_input(self.now + delay, client, cause, response);
        for (index, process) in (0..).zip([client, backend]) {
            let reason = CloseReason::ClosedByPeer;
            self.notify_closed(connection, process, delay, reason, cause.derive(index));
        }
    }
}
