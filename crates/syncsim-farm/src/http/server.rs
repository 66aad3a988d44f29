//! The server side: accepts mutual TLS connections and decodes requests.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use axum::{Extension, Router};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::chunk_limiter::{ChunkBytes, ChunkLimiter, is_send_queue_empty};
use super::registry_exchange::create_registry_router;
use super::{
    BoxError, JSON_CONTENT_TYPE, POSTCARD_CONTENT_TYPE, REGISTRY_HEADER, REVOKED_HEADER, Rejection,
    TlsContext, WINDOW_BYTES,
};
use crate::encoding::ProtocolVersion;
use crate::id::ClusterId;
use crate::identity::Identity;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::message::{FarmError, Reply, Request, Response, format_rpc_path};

/// Room for a whole fleet that connects at once. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(60);
/// How long a client whose certificate is revoked or expired may stay connected to be told so.
const REJECTION_PERIOD: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Accepted connections leave this many file descriptors for files and outgoing connections.
const RESERVED_DESCRIPTOR_COUNT: usize = 64;

/// Binds to `host:port`, also while connections of an earlier process are still closing.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next();
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    // Accepted connections inherit it. hyper notices a dead peer only on HTTP/2.
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Serves `router` until the future is dropped, which closes every connection. Each request has the
/// peer's verified [`Identity`] as an extension. A connection is closed as soon as the peer's
/// certificate expires or is revoked.
pub async fn serve_router(listener: TcpListener, tls: TlsContext, router: Router) {
    serve_store_router(listener, tls, router, Handle::current()).await;
}

/// Like [`serve_router`], but serves the connections of store nodes on `store_runtime`, so that
/// those of workers and clients cannot delay them.
pub async fn serve_store_router(
    listener: TcpListener,
    tls: TlsContext,
    router: Router,
    store_runtime: Handle,
) {
    let router = router.merge(create_registry_router(tls.clone()));
    let limiter = matches!(tls.get_identity(), Identity::Store(_)).then(ChunkLimiter::new);
    let mut connections = JoinSet::new();
    let mut has_warned = false;
    loop {
        while connections.try_join_next().is_some() {}
        let max_connection_count = compute_max_connection_count();
        if connections.len() >= max_connection_count {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    "{max_connection_count} connections are open, so further ones wait; raise the \
                     limit of open files (`ulimit -n`)"
                );
            }
            _ = tokio::time::timeout(ACCEPT_RETRY_DELAY, connections.join_next()).await;
            continue;
        }
        match listener.accept().await {
            Ok((stream, peer_address)) => {
                let connection = serve_connection(
                    stream,
                    tls.clone(),
                    router.clone(),
                    limiter.clone(),
                    store_runtime.clone(),
                );
                connections.spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%peer_address, %error, "connection ended");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

fn compute_max_connection_count() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    let limit = limit.map_or(usize::MAX, |limit| limit.try_into().unwrap_or(usize::MAX));
    limit - RESERVED_DESCRIPTOR_COUNT.min(limit / 2)
}

async fn serve_connection(
    stream: TcpStream,
    tls: TlsContext,
    router: Router,
    limiter: Option<ChunkLimiter>,
    store_runtime: Handle,
) -> Result<(), BoxError> {
    stream.set_nodelay(true)?;
    let acceptor = TlsAcceptor::from(tls.get_server_config());
    let mut stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    match tls.admit_peer(chain) {
        Ok(mut peer) => {
            let identity = peer.get_identity().clone();
            let is_store = matches!(identity, Identity::Store(_));
            if is_store {
                // A socket is polled by the runtime that has registered it.
                let socket = stream.get_mut().0;
                let duplicate = socket.as_fd().try_clone_to_owned()?;
                let _guard = store_runtime.enter();
                *socket = TcpStream::from_std(duplicate.into())?;
            }
            let serve = async move {
                tokio::select! {
                    biased;
                    rejection = peer.wait_for_rejection() => Err(rejection.into()),
                    result = serve_requests(stream, tls, router, Some(identity), limiter) => result,
                }
            };
            if !is_store {
                return serve.await;
            }
            // Dropping the set closes the connection.
            let mut task = JoinSet::new();
            task.spawn_on(serve, &store_runtime);
            task.join_next().await.expect("the set has a task")?
        }
        Err(rejection) => {
            let router = create_rejection_router(tls.get_cluster_id(), &rejection);
            _ = tokio::time::timeout(
                REJECTION_PERIOD,
                serve_requests(stream, tls, router, None, None),
            )
            .await;
            Err(rejection.into())
        }
    }
}

/// `identity` is `None` for a peer that is rejected.
async fn serve_requests(
    stream: TlsStream<TcpStream>,
    tls: TlsContext,
    router: Router,
    identity: Option<Identity>,
    limiter: Option<ChunkLimiter>,
) -> Result<(), BoxError> {
    let socket = stream.as_raw_fd();
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        let admitted_tls = identity.clone().map(|identity| {
            request.extensions_mut().insert(identity);
            tls.clone()
        });
        let (response, limiter) = (router.call(request), limiter.clone());
        async move {
            let mut response = response.await?;
            if let (Some(limiter), Some(&bytes)) = (limiter, response.extensions().get()) {
                (limiter.admit_chunk(bytes, move || is_send_queue_empty(socket))).await;
            }
            if let Some(tls) = admitted_tls {
                response
                    .headers_mut()
                    .insert(REGISTRY_HEADER, tls.get_registry_tag());
            }
            Ok::<_, Infallible>(response)
        }
    });
    auto::Builder::new(TokioExecutor::new())
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .await
}

/// Answers every request with `rejection`. Only a revocation is final: an expired certificate may
/// be renewed, and this node's clock may be wrong.
fn create_rejection_router(cluster_id: ClusterId, rejection: &Rejection) -> Router {
    let is_revoked = matches!(rejection, Rejection::Revoked(_));
    let message = rejection.to_string();
    let error = match is_revoked {
        true => FarmError::PermissionDenied(message.clone()),
        false => FarmError::Unavailable(message.clone()),
    };
    let revoked_header = is_revoked.then_some([(REVOKED_HEADER, "true")]);
    let router = Router::new()
        .fallback(move || async move { (StatusCode::FORBIDDEN, revoked_header, message) });
    ProtocolVersion::list_known().fold(router, |router, version| {
        let reply = Reply {
            cluster_id,
            log_id: None,
            result: Err(error.clone()),
        };
        let handler = move |headers: HeaderMap| async move {
            (
                revoked_header,
                encode_reply(reply, version, is_json_request(&headers)),
            )
        };
        router.route(&format_rpc_path(version), axum::routing::post(handler))
    })
}

fn is_json_request(headers: &HeaderMap) -> bool {
    (headers.get(header::CONTENT_TYPE)).is_none_or(|value| value != POSTCARD_CONTENT_TYPE)
}

/// Returns a router for every version. It bounds and decodes each request and checks the sender's
/// role before it calls `handle_request`. The reply has the encoding of the request.
pub fn create_rpc_router<H, F>(cluster_id: ClusterId, handle_request: H) -> Router
where
    H: Fn(Identity, Request) -> F + Clone + Send + Sync + 'static,
    F: Future<Output = Reply> + Send,
{
    let handler = move |Extension(identity), Extension(version), headers: HeaderMap, body: Body| async move {
        let is_json = is_json_request(&headers);
        let reply = match read_request(&identity, body, version, is_json).await {
            Ok(request) => handle_request(identity, request).await,
            Err(error) => Reply {
                cluster_id,
                log_id: None,
                result: Err(error),
            },
        };
        encode_reply(reply, version, is_json)
    };
    ProtocolVersion::list_known().fold(Router::new(), |router, version| {
        let route = axum::routing::post(handler.clone()).layer(Extension(version));
        router.route(&format_rpc_path(version), route)
    })
}

async fn read_request(
    identity: &Identity,
    body: Body,
    version: ProtocolVersion,
    is_json: bool,
) -> Result<Request, FarmError> {
    let body = axum::body::to_bytes(body, MAX_MESSAGE_BYTES)
        .await
        .map_err(|error| {
            FarmError::InvalidRequest(format!(
                "{error}; a request has at most {MAX_MESSAGE_BYTES} bytes"
            ))
        })?;
    // JSON names its fields, so scripts that use an earlier version's path keep working.
    if !is_json && version < ProtocolVersion::OLDEST_SUPPORTED {
        return Err(FarmError::PermissionDenied(format!(
            "this syncsim has protocol version {version}, but the farm needs at least {}; upgrade it",
            ProtocolVersion::OLDEST_SUPPORTED
        )));
    }
    let request: Request = if is_json {
        serde_json::from_slice(&body).map_err(|error| error.to_string())
    } else {
        version.decode(&body).map_err(|error| error.to_string())
    }
    .map_err(FarmError::InvalidRequest)?;
    if !request.is_permitted(identity) {
        return Err(FarmError::PermissionDenied(format!(
            "{identity} may not send this request"
        )));
    }
    Ok(request)
}

fn encode_reply(mut reply: Reply, version: ProtocolVersion, is_json: bool) -> impl IntoResponse {
    let (content_type, body) = if is_json {
        let body = serde_json::to_vec(&reply).expect("replies have string keys only");
        (JSON_CONTENT_TYPE, body)
    } else {
        let body = version.encode(&reply).or_else(|error| {
            let message = format!("{error}; use a newer version of syncsim");
            reply.result = Err(FarmError::InvalidRequest(message));
            version.encode(&reply)
        });
        (
            POSTCARD_CONTENT_TYPE,
            body.expect("every version has this error"),
        )
    };
    let status = match &reply.result {
        Ok(_) => StatusCode::OK,
        Err(FarmError::NotLeader { .. }) => StatusCode::MISDIRECTED_REQUEST,
        Err(FarmError::Unavailable(_)) => StatusCode::SERVICE_UNAVAILABLE,
        Err(FarmError::Refused(_) | FarmError::Busy(_)) => StatusCode::TOO_MANY_REQUESTS,
        Err(FarmError::InvalidRequest(_)) => StatusCode::BAD_REQUEST,
        Err(FarmError::PermissionDenied(_)) => StatusCode::FORBIDDEN,
        Err(FarmError::NotFound(_)) => StatusCode::NOT_FOUND,
        Err(FarmError::UploadIncomplete) => StatusCode::CONFLICT,
    };
    let is_chunk = matches!(reply.result, Ok(Response::BuildChunk(_)));
    (
        status,
        is_chunk.then_some(Extension(ChunkBytes(body.len()))),
        [(header::CONTENT_TYPE, content_type)],
        Bytes::from(body),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn kernel_probes_the_peer_of_an_accepted_connection() {
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        let _peer = TcpStream::connect(listener.local_addr().unwrap()).await;
        let stream = listener.accept().await.unwrap().0.into_std().unwrap();
        assert!(TcpSocket::from_std_stream(stream).keepalive().unwrap());
    }
}
