//! The authority's requests to the store nodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::time::timeout;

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
            let (registries, status) = answer.unwrap_or_default();
            if let Some((registry, retained_records)) = &registries {
                self.merge_registry(registry)?;
                self.merge_earlier_revocations(registry)?;
                if let Some(records) = retained_records {
                    self.merge_revocations(records)?;
                }
                // The release that retains records is the first that serves views.
                self.queried_stores.insert(id, retained_records.is_some());
            }
            views.push(NodeView {
                id,
                has_sent_registry: registries.is_some(),
                status,
            });
        }
        self.registry.is_rotation_provisional &= !self.has_queried_majority();
        if self.has_old_store() {
            self.registry.view_settings = None;
        } else if !self.has_views() {
            let answered =
                (connections.iter().zip(&views)).filter(|(_, view)| view.has_sent_registry);
            let queries = answered.map(|(connection, _)| has_enabled_version_4(connection));
            self.is_upgrade_complete = join_all(queries).await.contains(&true);
        }
        Ok(views)
    }

    /// Returns whether each team gets a view of the registry instead of the whole.
    pub fn has_views(&self) -> bool {
        self.registry.view_settings.is_some()
    }

    /// Returns whether the answers of the store nodes show that each of them can serve views.
    pub fn can_serve_views(&self) -> bool {
        let has_all_answers = self.queried_stores.len() == self.farm.store_addresses.len();
        (has_all_answers || self.is_upgrade_complete) && !self.has_old_store()
    }

    /// From now on, a new team does not get the names of the others.
    pub fn start_views(&mut self) {
        if !self.has_views() {
            let settings = ViewSettings::generate(self.registry.list_teams().cloned());
            self.registry.view_settings = Some(settings);
        }
    }

    /// Such a node gives a team the whole registry, and would take a rotated view for the whole.
    fn has_old_store(&self) -> bool {
        self.queried_stores
            .values()
            .any(|&serves_views| !serves_views)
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
        if self.can_serve_views() {
            self.start_views();
        }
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
            Err(_) => Delivery::Unreachable(TransportError(format!(
                "no answer within {REQUEST_TIMEOUT:?}"
            ))),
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

    /// Connects with a worker's role, which every release knows.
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

/// A node enables a version only once every node has reported it.
async fn has_enabled_version_4(connection: &Connection) -> bool {
    let reply = connection.send_request(&Request::GetEnabledVersion);
    matches!(
        timeout(REQUEST_TIMEOUT, reply).await,
        Ok(Ok(Reply { result: Ok(Response::EnabledVersion(version)), .. }))
            if version >= ProtocolVersion(4)
    )
}

/// Returns a node's registry, and the records that it retains unless it runs an earlier release.
async fn fetch_registries(
    connection: &Connection,
) -> Option<(SignedRegistry, Option<HolderRecords>)> {
    // Sending first would replace the revocations of a node of an earlier release with a rotation.
    let registry = match connection.fetch_registry().await {
        // A node that has no registry yet answers with an empty one.
        Err(ExchangeError::Invalid(_)) => connection.exchange_registry().await,
        result => result,
    };
    // In this order, no record moves from the registry to the retained ones unseen.
    match connection.fetch_retained_records().await {
        Err(ExchangeError::Unsupported) => Some((registry.ok()?, None)),
        result => Some((registry.ok()?, Some(result.ok()?))),
    }
}
