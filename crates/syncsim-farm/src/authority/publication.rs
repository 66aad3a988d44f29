//! The authority's requests to the store nodes.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::time::timeout;

use super::issuer::generate_key;
use super::{Authority, DEFAULT_VALIDITY};
use crate::client::{FarmClient, TransportError};
use crate::config::ConfigError;
use crate::http::{Connection, ExchangeError, HttpTransport, TlsContext};
use crate::id::StoreId;
use crate::identity::Identity;
use crate::message::{NodeStatus, Request, Response};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// What a store node answered before a change.
pub struct NodeView {
    pub id: StoreId,
    /// `None` if the node did not answer.
    pub status: Option<NodeStatus>,
}

/// The outcome of sending the registry to a store node.
#[derive(Debug)]
pub enum Delivery {
    /// The node has saved the registry and enforces it.
    Confirmed,
    /// The node runs, but does not enforce the registry.
    Refused(ExchangeError),
    Unreachable(TransportError),
}

impl Authority {
    /// Adopts the records that the store nodes have and `authority/` lacks, as after a restore of
    /// it. Returns the status of each node.
    pub async fn query_stores(&mut self) -> Result<Vec<NodeView>, ConfigError> {
        let transport = self.connect()?;
        let query = async |connection: &Connection| {
            let registry = connection.exchange_registry().await.ok();
            let reply = connection.send_request(&Request::GetNodeStatus).await;
            match reply.map(|reply| reply.result) {
                Ok(Ok(Response::Node(status))) => (registry, Some(status)),
                _ => (registry, None),
            }
        };
        let connections = transport.get_connections().iter();
        let answers =
            join_all(connections.map(|connection| timeout(REQUEST_TIMEOUT, query(connection))))
                .await;
        let mut views = Vec::new();
        for (id, answer) in (1..).zip(answers) {
            let (registry, status) = answer.unwrap_or_default();
            if let Some(registry) = registry {
                self.merge_registry(&registry)?;
            }
            views.push(NodeView { id, status });
        }
        Ok(views)
    }

    /// Saves the registry and sends it to each store node.
    pub async fn publish(&mut self) -> Result<Vec<(StoreId, Delivery)>, ConfigError> {
        let transport = self.connect()?;
        let deliver = async |connection: &Connection| match timeout(
            REQUEST_TIMEOUT,
            connection.exchange_registry(),
        )
        .await
        {
            Ok(Ok(registry)) if registry.content == self.registry => Delivery::Confirmed,
            Ok(Ok(_)) => Delivery::Refused(ExchangeError::Conflict),
            Ok(Err(ExchangeError::Transport(error))) => Delivery::Unreachable(error),
            Ok(Err(error)) => Delivery::Refused(error),
            Err(_) => Delivery::Unreachable(TransportError(format!(
                "no answer within {REQUEST_TIMEOUT:?}"
            ))),
        };
        let deliveries = join_all(transport.get_connections().iter().map(deliver)).await;
        Ok((1..).zip(deliveries).collect())
    }

    /// Returns a client for the requests that only the operator may send.
    pub fn create_operator_client(&mut self) -> Result<FarmClient, ConfigError> {
        let transport = self.connect_as(&Identity::Operator)?;
        let store_count = self.farm.store_addresses.len() as u64;
        Ok(FarmClient::new(
            transport,
            self.farm.cluster_id,
            store_count,
        ))
    }

    /// Connects with a worker's role, which every release knows.
    fn connect(&mut self) -> Result<Arc<HttpTransport>, ConfigError> {
        self.connect_as(&Identity::Worker)
    }

    /// Saves the registry, and connects with a key that exists only in memory. It has a generation
    /// that no revocation reaches.
    fn connect_as(&mut self, identity: &Identity) -> Result<Arc<HttpTransport>, ConfigError> {
        self.save()?;
        let key = generate_key()?;
        let issuance = self.create_issuance(u64::MAX);
        let certificate =
            self.issuer
                .issue_certificate(identity, &key, issuance, DEFAULT_VALIDITY)?;
        let tls = TlsContext::from_memory(
            self.saved_registry.clone().expect("the registry is saved"),
            certificate,
            PrivatePkcs8KeyDer::from(key.serialize_der()).into(),
        );
        let tls =
            tls.map_err(|error| ConfigError::from_message(self.directory.get_root(), error))?;
        Ok(HttpTransport::new(&self.farm, &tls))
    }
}
