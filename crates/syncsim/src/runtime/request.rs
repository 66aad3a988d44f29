//! Request and response, as over HTTP. Each request has a connection of its own.

use std::rc::Rc;
use std::time::Duration;

use super::{accept, connect, spawn_checked, timeout};
use crate::{EngineResult, ErrorStatus, NodeId};

/// Why [`send_request`] has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// No connection opened, so the peer has not seen the request.
    #[error("the peer was unreachable, so it did not handle the request")]
    NotSent,
    /// This includes "committed, but the response was lost".
    #[error("no response arrived; the peer may have handled the request, or may still do so")]
    NoResponse,
}

/// Sends one request to a `peer` that runs [`serve_requests`], and waits up to `time_limit` for the
/// response. The peer handles it at most once; nothing is retried. A proxy's error response counts as
/// [`RequestError::NoResponse`].
pub async fn send_request(
    peer: NodeId,
    payload: &[u8],
    time_limit: Duration,
) -> Result<Vec<u8>, RequestError> {
    let response = send_proxied_request(peer, payload, time_limit).await?;
    response.map_err(|_| RequestError::NoResponse)
}

/// Like [`send_request`], but the inner error is the status with which a proxy has answered.
pub async fn send_proxied_request(
    peer: NodeId,
    payload: &[u8],
    time_limit: Duration,
) -> Result<Result<Vec<u8>, ErrorStatus>, RequestError> {
    let mut error = RequestError::NotSent;
    let exchange = async {
        let connection = connect(peer).await.ok()?;
        connection.send(payload);
        error = RequestError::NoResponse;
        match connection.receive().await {
            Ok(response) => Some(Ok(response)),
            Err(_) => connection.get_error_status().map(Err),
        }
    };
    let response = timeout(time_limit, exchange).await;
    response.ok().flatten().ok_or(error)
}

/// Accepts all incoming connections and never returns. It calls `handle_request` with the sender
/// and the payload of each request, in a task of its own that runs on if the sender gives up.
pub async fn serve_requests(
    handle_request: impl AsyncFn(NodeId, Vec<u8>) -> EngineResult<Vec<u8>> + 'static,
) -> EngineResult<()> {
    let handle_request = Rc::new(handle_request);
    loop {
        let connection = accept().await;
        let handle_request = Rc::clone(&handle_request);
        spawn_checked(async move {
            if let Ok(request) = connection.receive().await {
                connection.send(&handle_request(connection.get_peer(), request).await?);
            }
            // A close could overtake the response, so the sender closes. This also discards the
            // network's duplicates of the request.
            while connection.receive().await.is_ok() {}
            Ok(())
        });
    }
}
