//! What the proxy knows about the connections that pass it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use super::http_cache::{HttpCache, StoredResponse};
use super::http_framing::{HttpExchange, RequestProgress};
use super::proxy_rule::ProxyResponse;
use crate::engine::ConnectionId;
use crate::engine::error_response::ErrorStatus;
use crate::id::ClientId;
use crate::time::VirtualTime;

#[derive(Default)]
pub(crate) struct Proxy {
    /// False unless the plan has a step of the proxy.
    pub(crate) is_enabled: bool,
    exchanges: BTreeMap<ConnectionId, HttpExchange>,
    /// Only a client with a `RepeatResponses` step has one.
    caches: BTreeMap<ClientId, HttpCache>,
    failed_connections: BTreeSet<ConnectionId>,
    /// The proxy's own responses that are on their way on a stream.
    pending_responses: BTreeMap<ConnectionId, Vec<u8>>,
}

impl Proxy {
    pub(crate) fn enable_cache(&mut self, client: ClientId) {
        self.caches.entry(client).or_default();
    }

    pub(crate) fn has_failed(&self, connection: ConnectionId) -> bool {
        self.failed_connections.contains(&connection)
    }

    /// Returns the proxy's response on `connection`, if that is a stream.
    pub(crate) fn take_response_bytes(&mut self, connection: ConnectionId) -> Option<Vec<u8>> {
        self.pending_responses.remove(&connection)
    }

    pub(super) fn consume_request_bytes(
        &mut self,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> RequestProgress {
        (self.exchanges.entry(connection).or_default()).consume_request_bytes(bytes)
    }

    pub(super) fn consume_response_bytes(
        &mut self,
        client: ClientId,
        connection: ConnectionId,
        bytes: &[u8],
    ) {
        let mut cache = self.caches.get_mut(&client);
        let exchange = self.exchanges.entry(connection).or_default();
        exchange.consume_response_bytes(bytes, |request, part, is_last| {
            if let Some(cache) = &mut cache {
                cache.record_response_part(connection, request, part, is_last);
            }
        });
    }

    /// Call it when the head of a request on the stream `connection` passes.
    pub(super) fn record_forwarded_request(
        &mut self,
        client: ClientId,
        connection: ConnectionId,
        now: VirtualTime,
    ) {
        if let Some(cache) = self.caches.get_mut(&client)
            && let Some(request) = self.exchanges[&connection].get_request()
        {
            cache.record_request(connection, request, now);
        }
    }

    /// Returns what the cache may answer to the latest request on `connection`.
    pub(super) fn find_stored_response(
        &self,
        client: ClientId,
        connection: ConnectionId,
        now: VirtualTime,
    ) -> Option<StoredResponse<'_>> {
        let request = self.exchanges.get(&connection)?.get_request()?;
        self.caches.get(&client)?.find_response(request, now)
    }

    /// Records that the proxy answers the latest request on `connection` with `response`.
    pub(super) fn fail_connection(
        &mut self,
        client: ClientId,
        connection: ConnectionId,
        response: ProxyResponse,
        now: VirtualTime,
    ) {
        self.failed_connections.insert(connection);
        let Some(exchange) = self.exchanges.get(&connection) else {
            return;
        };
        let bytes = match response {
            ProxyResponse::Error(status) => {
                let body = format!("<html><body><h1>{status}</h1></body></html>\n");
                let fields = match (status, status.get_retry_delay()) {
                    (_, Some(delay)) => &format!("Retry-After: {}\r\n", delay.as_secs()),
                    (ErrorStatus::Unauthorized, _) => {
                        "WWW-Authenticate: Bearer realm=\"proxy\"\r\n"
                    }
                    _ => "",
                };
                encode_page(exchange, status, fields, &body)
            }
            ProxyResponse::Altered => {
                let fields = "Cache-Control: no-store\r\n";
                encode_page(exchange, "200 OK", fields, ProxyResponse::PORTAL_PAGE)
            }
            ProxyResponse::Stale => (self.find_stored_response(client, connection, now))
                .expect("the cache answers only with a stored response")
                .encode(),
        };
        self.pending_responses.insert(connection, bytes);
    }
}

/// Returns an HTML response to the latest request of `exchange`. `fields` are further header lines.
fn encode_page(exchange: &HttpExchange, status: impl Display, fields: &str, body: &str) -> Vec<u8> {
    let length = body.len();
    let body = if exchange.is_head_request() { "" } else { body };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/html\r\nContent-Length: {length}\r\nConnection: close\r\n{fields}\r\n{body}"
    );
    response.into_bytes()
}
