//! The client side: one HTTP/2 connection to one node, reopened on demand.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http2::{self, SendRequest};
use hyper::{Response, StatusCode, header};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::registry_exchange::ExchangedTags;
use super::{
    BoxError, POSTCARD_CONTENT_TYPE, REGISTRY_HEADER, REVOKED_HEADER, Rejection, TlsContext,
    WINDOW_BYTES,
};
use crate::client::{Transport, TransportError};
use crate::config::FarmAccess;
use crate::encoding::{OUTDATED_STORE_MESSAGE, ProtocolVersion};
use crate::id::StoreId;
use crate::identity::Identity;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::message::{FarmError, Reply, Request, format_rpc_path};

/// Short enough that a healed network is noticed despite the kernel's exponential SYN backoff.
const TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// Long enough for a node that shakes hands with a whole fleet at once.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection with an open request is closed if it stays silent for the sum of these two.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(5);

type Sender = SendRequest<Full<Bytes>>;
type Handshake = Shared<BoxFuture<'static, Result<Sender, TransportError>>>;

/// Which key the peer of a connection must have.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerKey {
    Valid,
    ValidOrExpired,
    /// Such a peer stays at the configured address.
    Revoked,
}

/// A connection to one node. Concurrent requests share it. Callers apply their own timeouts.
pub struct Connection {
    configured_address: String,
    pub(super) peer: Identity,
    peer_key: PeerKey,
    pub(super) tls: TlsContext,
    /// The latest handshake and its address. It runs in its own task, so a canceled request does
    /// not restart it.
    handshake: Mutex<Option<(String, Handshake)>>,
    pub(super) exchanged_tags: ExchangedTags,
}

impl Connection {
    /// The node at `address` must present a certificate for `peer`. The registry overrides the
    /// address of a store node that has been replaced.
    pub fn new(tls: &TlsContext, address: &str, peer: Identity) -> Self {
        Self {
            configured_address: address.to_owned(),
            peer,
            peer_key: PeerKey::Valid,
            tls: tls.clone(),
            handshake: Mutex::new(None),
            exchanged_tags: ExchangedTags::default(),
        }
    }

    /// Returns a connection that accepts only a revoked key of node `id`, to send it the registry.
    pub(crate) fn to_revoked_store(tls: &TlsContext, address: &str, id: StoreId) -> Self {
        Self {
            peer_key: PeerKey::Revoked,
            ..Self::new(tls, address, Identity::Store(id))
        }
    }

    /// Returns a connection that accepts an expired key of node `id` too, to fetch its registry.
    pub(crate) fn to_expired_store(tls: &TlsContext, address: &str, id: StoreId) -> Self {
        Self {
            peer_key: PeerKey::ValidOrExpired,
            ..Self::new(tls, address, Identity::Store(id))
        }
    }

    /// Returns the address at which the node is now.
    pub fn get_address(&self) -> String {
        let address =
            (self.tls.find_address(&self.peer)).filter(|_| self.peer_key != PeerKey::Revoked);
        address.unwrap_or_else(|| self.configured_address.clone())
    }

    /// Sends a postcard body to `path` and returns the response's status and body. If the node has
    /// another registry than this process, both have the newer one when this returns.
    pub async fn post(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<(StatusCode, Bytes), TransportError> {
        let response = self.post_once(path, POSTCARD_CONTENT_TYPE, body).await?;
        if let Some(tag) = response.headers().get(REGISTRY_HEADER) {
            self.reconcile_registries(tag).await;
        }
        Ok((response.status(), response.into_body()))
    }

    pub(super) async fn post_once(
        &self,
        path: &str,
        content_type: &'static str,
        body: Bytes,
    ) -> Result<Response<Bytes>, TransportError> {
        let mut sender = self.get_handshake().await?;
        let exchange = async {
            let request = hyper::Request::post(format!("https://syncsim.invalid{path}"))
                .header(header::CONTENT_TYPE, content_type)
                .body(Full::new(body))?;
            let (head, body) = sender.send_request(request).await?.into_parts();
            // The header is unsigned, so it counts only from a store node with a valid key.
            let is_trusted = self.peer != Identity::Worker && self.peer_key == PeerKey::Valid;
            if is_trusted && head.headers.contains_key(REVOKED_HEADER) {
                self.tls.report_own_revocation();
            }
            let body = Limited::new(body, MAX_MESSAGE_BYTES).collect().await?;
            Ok(Response::from_parts(head, body.to_bytes()))
        };
        exchange
            .await
            .map_err(|error| describe_error(&self.get_address(), error))
    }

    pub async fn send_request(&self, request: &Request) -> Result<Reply, TransportError> {
        let address = self.get_address();
        let min_version = request.get_min_version();
        for version in ProtocolVersion::list_known().filter(|&known| known >= min_version) {
            let Ok(body) = version.encode(request) else {
                break;
            };
            let (status, body) = self.post(&format_rpc_path(version), body.into()).await?;
            let reply = version.decode(&body);
            // A node that rejects the certificate answers an unknown version with 403 and plain text.
            let is_unknown_version = (status == StatusCode::NOT_FOUND && body.is_empty())
                || (status == StatusCode::FORBIDDEN && reply.is_err());
            if !is_unknown_version {
                return reply.map_err(|error| {
                    TransportError(format!("{address}: reply with status {status}: {error}"))
                });
            }
        }
        if min_version <= ProtocolVersion::OLDEST_SUPPORTED {
            return Err(TransportError(format!(
                "the store node at {address} {OUTDATED_STORE_MESSAGE}"
            )));
        }
        // One older node keeps the whole farm at its version, so no other node would accept it.
        let message = format!(
            "the store node at {address} has an older version of syncsim; upgrade all store nodes \
             before the clients"
        );
        Ok(Reply {
            result: Err(FarmError::Refused(message)),
            ..Box::pin(self.send_request(&Request::GetNodeStatus)).await?
        })
    }

    /// Starts to connect in the background, unless the connection is open or being opened.
    pub fn start_connecting(&self) {
        drop(self.get_handshake());
    }

    /// Makes the next request open a new connection.
    pub fn reset(&self) {
        *self.handshake.lock().expect("no holder of the lock panics") = None;
    }

    fn get_handshake(&self) -> Handshake {
        let mut latest = self.handshake.lock().expect("no holder of the lock panics");
        let address = self.get_address();
        if let Some((_, handshake)) = latest.as_ref().filter(|(other, _)| *other == address) {
            match handshake.peek() {
                None => return handshake.clone(),
                Some(Ok(sender)) if !sender.is_closed() => return handshake.clone(),
                Some(_) => {}
            }
        }
        let handshake = open_connection(
            self.tls.clone(),
            address.clone(),
            self.peer.clone(),
            self.peer_key,
        );
        let handshake = handshake.boxed().shared();
        tokio::spawn(handshake.clone());
        latest.insert((address, handshake)).1.clone()
    }
}

async fn open_connection(
    tls: TlsContext,
    address: String,
    peer: Identity,
    peer_key: PeerKey,
) -> Result<Sender, TransportError> {
    let result = connect(&tls, &address, peer, peer_key).await;
    if result.is_err() {
        // If no known address answers, only a new file can tell where the farm is.
        tls.reload_registry().await;
    }
    result.map_err(|error| describe_error(&address, error))
}

async fn connect(
    tls: &TlsContext,
    address: &str,
    peer: Identity,
    peer_key: PeerKey,
) -> Result<Sender, BoxError> {
    let stream = tokio::time::timeout(TCP_CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    stream.set_nodelay(true)?;
    let server_name = ServerName::try_from(peer.to_dns_name())?;
    let tls_handshake = TlsConnector::from(tls.get_client_config()).connect(server_name, stream);
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls_handshake).await??;
    let admission = tls.admit_peer(stream.get_ref().1.peer_certificates().unwrap_or_default());
    let server = match (admission, peer_key) {
        (Err(Rejection::Revoked(_)), PeerKey::Revoked)
        | (Err(Rejection::Expired(_)), PeerKey::ValidOrExpired) => None,
        (Ok(_), PeerKey::Revoked) => return Err("the node has a valid key".into()),
        (admission, _) => Some(admission?),
    };
    let (sender, connection) = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .handshake(TokioIo::new(stream))
        .await?;
    tokio::spawn(async move {
        let Some(mut server) = server else {
            return drop(connection.await);
        };
        tokio::select! {
            biased;
            _ = server.wait_for_rejection() => {}
            _ = connection => {}
        }
    });
    Ok(sender)
}

/// Appends the chain of sources, because hyper's own messages omit the cause.
fn describe_error(address: &str, error: BoxError) -> TransportError {
    let error: &dyn std::error::Error = &*error;
    let chain = std::iter::successors(Some(error), |error| error.source());
    TransportError(chain.fold(address.to_owned(), |text, error| format!("{text}: {error}")))
}

/// One [`Connection`] to each store node.
pub struct HttpTransport {
    connections: Vec<Connection>,
}

impl HttpTransport {
    pub fn new(farm: &FarmAccess, tls: &TlsContext) -> Arc<Self> {
        let create = |(id, address)| Connection::new(tls, address, Identity::Store(id));
        Arc::new(Self {
            connections: farm.list_stores().map(create).collect(),
        })
    }

    pub fn get_connections(&self) -> &[Connection] {
        &self.connections
    }
}

impl Transport for HttpTransport {
    fn send_request<'a>(
        &'a self,
        store: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        self.connections[store as usize - 1]
            .send_request(request)
            .boxed()
    }
}
