//! The authority's requests to the store nodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::time::timeout;

use super::error::AuthorityError;
use super::issuer::generate_key;
use super::{Authority, DEFAULT_VALIDITY};
use crate::client::{FarmClient, TransportError};
use crate::config::ConfigError;
use crate::encoding::ProtocolVersion;
use crate::http::{Connection, ExchangeError, HttpTransport, TlsContext};
use crate::id::StoreId;
use crate::identity::Identity;
use crate::message::{NodeStatus, Reply, Request, Response};
use crate::registry::{FIRST_GENERATION, HolderRecords, SignedRegistry, ViewSettings};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// What a store node answered before a change.
pub struct NodeView {
    pub id: StoreId,
    /// Whether it has sent its revocations.
    pub has_sent_registry: bool,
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
        let tls = self.create_tls_context(&Identity::Worker)?;
        // A renewal counts only if it follows the registry of the node that has expired.
        let connect = |(id, address)| Connection::to_expired_store(&tls, address, id);
        let connections = Vec::from_iter(self.farm.list_stores().map(connect));
        let query = async |connection: &Connection| {
            let registries = fetch_registries(connection).await;
            let reply = connection.send_request(&Request::GetNodeStatus).await;
            match reply.map(|reply| reply.result) {
                Ok(Ok(Response::Node(status))) => (registries, Some(status)),
                _ => (registries, None),
            }
        };
        let answers = join_all(
            connections
                .iter()
                .map(|connection| timeout(REQUEST_TIMEOUT, query(connection))),
        )
        .await;
        let mut views = Vec::new();
        for (id, answer) in (1..).zip(answers) {
            let (registries, status) =
                answer.unwrap_or((Err(ExchangeError::Transport(create_timeout_error())), None));
            match &registries {
                Ok((registry, retained_records)) => {
                    self.merge_registry(registry)?;
                    self.merge_earlier_revocations(registry)?;
                    self.merge_revocations(retained_records)?;
                    self.queried_stores.insert(id);
                }
                Err(ExchangeError::Unsupported) => {
                    return Err(AuthorityError::OutdatedStore(id).into());
                }
                Err(_) => {}
            }
            views.push(NodeView {
                id,
                has_sent_registry: registries.is_ok(),
                status,
            });
        }
        self.registry.is_rotation_provisional &= !self.has_queried_majority();
        Ok(views)
    }

    /// Returns whether the farm has had a registry without views. A store node may still have it.
    pub fn has_lacked_views(&self) -> bool {
        self.registry
            .view_settings
            .as_ref()
            .is_none_or(ViewSettings::has_informed_team)
    }

    /// Returns whether a store node reports that all of them keep a registry without views from a
    /// team that it does not list. A node enables a version only once every node has reported it.
    pub async fn query_view_guard(&mut self) -> Result<bool, ConfigError> {
        let transport = self.connect()?;
        let query = async |connection: &Connection| {
            let reply = timeout(
                REQUEST_TIMEOUT,
                connection.send_request(&Request::GetEnabledVersion),
            );
            matches!(
                reply.await,
                Ok(Ok(Reply { result: Ok(Response::EnabledVersion(version)), .. }))
                    if version >= ProtocolVersion(5)
            )
        };
        Ok(join_all(transport.get_connections().iter().map(query))
            .await
            .contains(&true))
    }

    /// From now on, a new team does not get the names of the others.
    pub fn start_views(&mut self) {
        if self.registry.view_settings.is_none() {
            let settings = ViewSettings::generate(self.registry.list_teams().cloned());
            self.registry.view_settings = Some(settings);
        }
    }

    /// Adopts the revocations of a store node that has not heard of a rotation.
    fn merge_earlier_revocations(&mut self, other: &SignedRegistry) -> Result<(), ConfigError> {
        let mut authorities = self.registry.authorities.iter();
        if authorities.any(|authority| authority.has_same_key(other.get_authority())) {
            self.merge_revocations(&other.content.holders)?;
        }
        Ok(())
    }

    /// Saves the registry and sends it to each store node.
    pub async fn publish(&mut self) -> Result<Vec<(StoreId, Delivery)>, ConfigError> {
        self.start_views();
        let transport = self.connect()?;
        let connections = transport.get_connections().iter();
        let deliveries = join_all(connections.map(|connection| self.deliver_registry(connection)));
        Ok((1..).zip(deliveries.await).collect())
    }

    /// Saves the registry and sends it to the machines of revoked store nodes, which then stop. In
    /// a farm of one node, no peer would tell them. If this command has revoked no node, it tries
    /// every address that a revoked node has had.
    ///
    /// Returns the nodes whose machine has confirmed.
    pub async fn notify_revoked_stores(&mut self) -> Result<BTreeSet<StoreId>, ConfigError> {
        let tls = self.create_tls_context(&Identity::Worker)?;
        let mut addresses = BTreeSet::from_iter(self.revoked_addresses.clone());
        if addresses.is_empty() {
            let current = self.get_farm_access();
            let stores = self.farm.list_stores().chain(current.list_stores());
            let revoked = stores.filter(|&(id, _)| {
                (self.registry).is_revoked(&Identity::Store(id), FIRST_GENERATION)
            });
            for (id, address) in revoked {
                let recorded = &self.registry.holders[&Identity::Store(id)].revoked_addresses;
                addresses.insert((id, address.to_owned()));
                addresses.extend(recorded.iter().map(|address| (id, address.clone())));
            }
        }
        let notify = async |(id, address): (StoreId, String)| {
            let connection = Connection::to_revoked_store(&tls, &address, id);
            matches!(
                self.deliver_registry(&connection).await,
                Delivery::Confirmed
            )
            .then_some(id)
        };
        let confirmations = join_all(addresses.into_iter().map(notify)).await;
        Ok(confirmations.into_iter().flatten().collect())
    }

    async fn deliver_registry(&self, connection: &Connection) -> Delivery {
        match timeout(REQUEST_TIMEOUT, connection.exchange_registry()).await {
            Ok(Ok(registry)) if registry.content == self.registry => Delivery::Confirmed,
            Ok(Ok(_)) => Delivery::Refused(ExchangeError::Conflict),
            Ok(Err(ExchangeError::Transport(error))) => Delivery::Unreachable(error),
            Ok(Err(error)) => Delivery::Refused(error),
            Err(_) => Delivery::Unreachable(create_timeout_error()),
        }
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

    /// Connects with a worker's role, which gets the whole registry.
    fn connect(&mut self) -> Result<Arc<HttpTransport>, ConfigError> {
        self.connect_as(&Identity::Worker)
    }

    fn connect_as(&mut self, identity: &Identity) -> Result<Arc<HttpTransport>, ConfigError> {
        let tls = self.create_tls_context(identity)?;
        Ok(HttpTransport::new(&self.farm, &tls))
    }

    /// Saves the registry, and creates a key that exists only in memory. It has a generation that
    /// no revocation reaches.
    fn create_tls_context(&mut self, identity: &Identity) -> Result<TlsContext, ConfigError> {
        self.save()?;
        let key = generate_key()?;
        let issuance = self.create_issuance(u64::MAX);
        let certificate =
            self.issuer
                .issue_certificate(identity, &key, issuance, None, DEFAULT_VALIDITY)?;
        let tls = TlsContext::from_memory(
            self.saved_registry.clone().expect("the registry is saved"),
            certificate,
            PrivatePkcs8KeyDer::from(key.serialize_der()).into(),
        );
        tls.map_err(|error| ConfigError::from_message(self.directory.get_root(), error))
    }
}

fn create_timeout_error() -> TransportError {
    TransportError(format!("no answer within {REQUEST_TIMEOUT:?}"))
}

/// Returns a node's registry, and the records that it retains.
async fn fetch_registries(
    connection: &Connection,
) -> Result<(SignedRegistry, HolderRecords), ExchangeError> {
    let registry = match connection.fetch_registry().await {
        // A node that has no registry yet answers with an empty one.
        Err(ExchangeError::Invalid(_)) => connection.exchange_registry().await,
        result => result,
    };
    // In this order, no record moves from the registry to the retained ones unseen.
    Ok((registry?, connection.fetch_retained_records().await?))
}
