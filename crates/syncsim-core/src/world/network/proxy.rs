//! The proxy in front of the backend, which answers requests in its place.
//!
//! A request is a client's message, or an HTTP/1.1 request on its stream. The proxy acts when the
//! request arrives. It then delivers nothing further on that connection, and closes both ends.

use super::PROMPT_LATENCY;
use super::ends::EndState;
use super::http_framing::RequestProgress;
use super::payloads::PayloadId;
use super::proxy_rule::{ProxyFault, ProxyResponse};
use crate::contract::FaultKind;
use crate::engine::{CloseReason, ConnectionId};
use crate::id::{ClientId, NodeId};
use crate::index::ProcessIndex;
use crate::time::VirtualDuration;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input};

/// The time for which the proxy lets the backend work on a request whose response it discards.
const HANDLING_TIME: VirtualDuration = VirtualDuration::from_secs(1);

/// The proxy's answer to one request.
#[derive(Clone, Copy)]
struct Interception {
    kind: FaultKind,
    response: ProxyResponse,
    /// Whether the backend still gets the request.
    is_handled: bool,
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
        if state.is_broken && self.proxy.has_failed(connection) {
            return false;
        }
        let is_stream = client_end.stream.is_some();
        if backend_end.process != receiver {
            // The close of the backend breaks a stream while its last response is still on its way.
            if is_stream && (!state.is_broken || client_end.state == EndState::Open) {
                let bytes = self.payloads.get(&payload);
                self.proxy.consume_response_bytes(client, connection, bytes);
            }
            return true;
        }
        if state.is_broken {
            return true;
        }
        let progress = if is_stream {
            let bytes = self.payloads.get(&payload);
            self.proxy.consume_request_bytes(connection, bytes)
        } else {
            RequestProgress {
                has_completed_head: true,
                has_completed_request: true,
            }
        };
        if backend_end.state == EndState::Open
            && let Some(interception) = self.apply_proxy_rules(client, connection, progress)
        {
            self.answer_request(client, connection, interception, cause);
            return interception.is_handled;
        }
        if is_stream && progress.has_completed_head {
            (self.proxy).record_forwarded_request(client, connection, self.now);
        }
        true
    }

    /// Returns the answer of the newest rule that has one.
    fn apply_proxy_rules(
        &mut self,
        client: ClientId,
        connection: ConnectionId,
        progress: RequestProgress,
    ) -> Option<Interception> {
        let rules = &mut self.faults.proxy_rules;
        for index in (0..rules.len()).rev() {
            let rule = &mut rules[index];
            let is_handled = matches!(
                rule.fault,
                ProxyFault::Error {
                    is_handled: true,
                    ..
                }
            );
            let is_due = match is_handled {
                true => progress.has_completed_request,
                false => progress.has_completed_head,
            };
            if rule.client != client || !is_due {
                continue;
            }
            let (kind, response) = match rule.fault {
                ProxyFault::Error { status, .. } => {
                    (FaultKind::ErrorResponse, ProxyResponse::Error(status))
                }
                ProxyFault::Refusal {
                    status,
                    skip_count: 0,
                } => {
                    rules.remove(index);
                    (FaultKind::PermanentError, ProxyResponse::Error(status))
                }
                ProxyFault::Refusal {
                    ref mut skip_count, ..
                } => {
                    *skip_count -= 1;
                    continue;
                }
                ProxyFault::Cache
                    if self
                        .proxy
                        .find_stored_response(client, connection, self.now)
                        .is_some() =>
                {
                    (FaultKind::StaleResponse, ProxyResponse::Stale)
                }
                ProxyFault::Cache => continue,
                ProxyFault::CaptivePortal => (FaultKind::AlteredResponse, ProxyResponse::Altered),
            };
            return Some(Interception {
                kind,
                response,
                is_handled,
            });
        }
        None
    }

    fn answer_request(
        &mut self,
        client: ClientId,
        connection: ConnectionId,
        interception: Interception,
        cause: Cause,
    ) {
        let response = interception.response;
        self.counters
            .count_fault([Some(client.into()), None], interception.kind, 1);
        (self.proxy).fail_connection(client, connection, response, self.now);
        let state = &mut self.connections[connection];
        state.is_broken = true;
        let [client, backend] = state.ends.each_ref().map(|end| end.process);
        let delay = match interception.is_handled {
            true => HANDLING_TIME,
            false => PROMPT_LATENCY,
        };
        let cause = Cause::from_key(cause.key.derive_named("proxy"));
        let response = Input::ProxyResponse(connection, response);
        self.schedule_input(self.now + delay, client, cause, response);
        for (index, process) in (0..).zip([client, backend]) {
            let reason = CloseReason::ClosedByPeer;
            self.notify_closed(connection, process, delay, reason, cause.derive(index));
        }
    }
}
