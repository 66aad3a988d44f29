//! How the registry spreads.
//!
//! Every response names the server's registry. A client that has another one posts its own to
//! [`REGISTRY_PATH`] and gets the server's in return, and each side keeps the newer.

use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode};
use axum::{Extension, Router, routing};
use futures_util::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{Connection, JSON_CONTENT_TYPE, TlsContext};
use crate::client::TransportError;
use crate::config::FarmAccess;
use crate::encoding::OUTDATED_STORE_MESSAGE;
use crate::identity::Identity;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::registry::{HolderRecords, RegistryError, SignedRegistry};

const REGISTRY_PATH: &str = "/v1/registry";
const RETAINED_RECORDS_PATH: &str = "/v1/retained-revocations";
const PEER_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const NOTIFICATION_INTERVAL: Duration = Duration::from_secs(5);

/// Why a node has not confirmed this process's registry.
#[derive(Debug, thiserror::Error)]
pub enum ExchangeError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("it {OUTDATED_STORE_MESSAGE}")]
    Unsupported,
    #[error("it answered with status {status}: {message}")]
    Failed { status: StatusCode, message: String },
    #[error(transparent)]
    Invalid(#[from] RegistryError),
    #[error("it has another registry, which the authority's does not supersede")]
    Conflict,
}

/// The tags of this process and of the server after their last exchange. If neither registry
/// supersedes the other, the exchange is not repeated until one changes.
pub(super) type ExchangedTags = Mutex<Option<(HeaderValue, HeaderValue)>>;

pub(super) fn create_registry_router(tls: TlsContext) -> Router {
    let records_tls = tls.clone();
    let records_handler = move |Extension(identity)| async move {
        match identity {
            Identity::Client { .. } => Err(StatusCode::FORBIDDEN),
            _ => Ok(serde_json::to_string(&records_tls.get_retained_records())
                .expect("keys are strings")),
        }
    };
    let handler = move |Extension(identity), body: Body| async move {
        let describe_invalid = |message: String| (StatusCode::BAD_REQUEST, message);
        let body = axum::body::to_bytes(body, MAX_MESSAGE_BYTES).await;
        let body = body.map_err(|error| describe_invalid(error.to_string()))?;
        if !body.is_empty() {
            let registry = SignedRegistry::parse(String::from_utf8_lossy(&body).into_owned());
            let registry = registry.map_err(|error| describe_invalid(error.to_string()))?;
            drop(tls.get_peer_query_lock().read().await);
            let result = tls.accept_registry(registry).await;
            result.map_err(|error| (StatusCode::INSUFFICIENT_STORAGE, error.to_string()))?;
        }
        Ok::<_, (StatusCode, String)>(tls.format_registry(&identity))
    };
    Router::new()
        .route(REGISTRY_PATH, routing::post(handler))
        .route(RETAINED_RECORDS_PATH, routing::post(records_handler))
}

/// Asks the other store nodes for their registries. Until the future ends, this node accepts none
/// that is sent to it, so a key that was rotated while it was stopped revokes nothing here.
/// `timeout_extension` is added to the time for which it waits for them.
pub fn fetch_peer_registries(
    farm: &FarmAccess,
    tls: &TlsContext,
    timeout_extension: Duration,
) -> impl Future<Output = ()> + use<> {
    let guard = tls.get_peer_query_lock().try_write_owned();
    let connections: Vec<_> = (farm.list_stores())
        .filter(|&(id, _)| *tls.get_identity() != Identity::Store(id))
        .map(|(id, address)| Connection::new(tls, address, Identity::Store(id)))
        .collect();
    async move {
        let queries = connections.iter().map(|connection| async {
            if let Ok(registry) = connection.fetch_registry().await {
                connection.accept_registry(registry).await;
            }
        });
        _ = timeout(PEER_QUERY_TIMEOUT + timeout_extension, join_all(queries)).await;
        drop(guard);
    }
}

/// Keeps sending the registry to the earlier addresses of store nodes. Replaced machines that are a
/// majority would otherwise run a second farm, because none of them asks a current node.
pub async fn notify_replaced_machines(tls: TlsContext) {
    loop {
        let addresses = tls.list_earlier_addresses();
        let notifications = addresses.iter().map(|(id, address)| async {
            let connection = Connection::to_revoked_store(&tls, address, *id);
            _ = connection.exchange_registry().await;
        });
        let deadline = Instant::now() + NOTIFICATION_INTERVAL;
        _ = timeout_at(deadline, join_all(notifications)).await;
        sleep_until(deadline).await;
    }
}

impl Connection {
    /// Sends this process's registry, and returns the one that the node has afterwards.
    pub(crate) async fn exchange_registry(&self) -> Result<SignedRegistry, ExchangeError> {
        self.post_registry(self.tls.format_registry(&self.peer))
            .await
    }

    /// Returns the node's registry, and changes nothing.
    pub(crate) async fn fetch_registry(&self) -> Result<SignedRegistry, ExchangeError> {
        self.post_registry(String::new()).await
    }

    /// Returns the records whose revocations the node enforces although its registry lacks them.
    pub(crate) async fn fetch_retained_records(&self) -> Result<HolderRecords, ExchangeError> {
        let text = self.post_text(RETAINED_RECORDS_PATH, String::new()).await?;
        Ok(serde_json::from_str(&text).map_err(RegistryError::from)?)
    }

    async fn post_registry(&self, text: String) -> Result<SignedRegistry, ExchangeError> {
        Ok(SignedRegistry::parse(
            self.post_text(REGISTRY_PATH, text).await?,
        )?)
    }

    async fn accept_registry(&self, registry: SignedRegistry) {
        if let Err(error) = self.tls.accept_registry(registry).await {
            tracing::warn!(%error, "cannot save the registry");
        }
    }

    async fn post_text(&self, path: &str, text: String) -> Result<String, ExchangeError> {
        let response = self.post_once(path, JSON_CONTENT_TYPE, text.into()).await?;
        let text = String::from_utf8_lossy(response.body()).into_owned();
        match response.status() {
            StatusCode::OK => Ok(text),
            StatusCode::NOT_FOUND => Err(ExchangeError::Unsupported),
            status => Err(ExchangeError::Failed {
                status,
                message: text,
            }),
        }
    }

    /// Exchanges registries with a node that has `server_tag`, unless that would change nothing.
    pub(super) async fn reconcile_registries(&self, server_tag: &HeaderValue) {
        if self.tls.get_registry_tag() == server_tag {
            return;
        }
        let mut exchanged_tags = self.exchanged_tags.lock().await;
        let tags = (self.tls.get_registry_tag(), server_tag.clone());
        if tags.0 == tags.1 || exchanged_tags.as_ref() == Some(&tags) {
            return;
        }
        match self.exchange_registry().await {
            Ok(registry) => self.accept_registry(registry).await,
            Err(ExchangeError::Transport(_)) => return,
            Err(error) => {
                tracing::warn!(address = self.get_address(), %error, "cannot exchange registries")
            }
        }
        *exchanged_tags = Some((self.tls.get_registry_tag(), tags.1));
    }
}
