//! Requests between store nodes, and the rejection of superseded runs.

mod append_timeouts;
pub(crate) mod boot;
pub(crate) mod handler;
pub(crate) mod message;
pub(crate) mod transfer;
pub(crate) mod validation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use syncsim_farm::client::TransportError;
use syncsim_farm::encoding::{OUTDATED_STORE_MESSAGE, ProtocolVersion};
use syncsim_farm::id::{ClusterId, StoreId};
use tokio::time::{Instant, timeout};

use self::append_timeouts::AppendTimeouts;
pub(crate) use self::boot::{BootId, BootVector};
use self::message::{Envelope, FORMAT_VERSION, PeerRequest, PeerResponse, PeerStatus};
use self::validation::{InvalidMessage, ValidationResult, Validator};
use crate::disk::identity::NodeIdentity;
use crate::error::{FatalError, StoreError};
use crate::raft::log::Log;
use crate::raft::log_writer::Change;

const INVALID_MESSAGE_PREFIX: &str = "invalid peer message";

/// Each channel has its own connection, so that bulk data cannot delay a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerChannel {
    Control,
    Replication,
    Bulk,
}

/// Carries a request to [`crate::Node::handle_peer_request`] of an authenticated peer.
pub trait PeerTransport: Send + Sync + 'static {
    fn send_request(
        &self,
        target: StoreId,
        channel: PeerChannel,
        request: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, TransportError>>;

    /// Returns the current address of `target` for status reports, if the transport has one.
    fn find_address(&self, _target: StoreId) -> Option<String> {
        None
    }

    /// Returns the number of teams that have a certificate, or 0 if the transport cannot tell.
    fn count_teams(&self) -> usize {
        0
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    #[error(transparent)]
    Transport(TransportError),
    #[error("the peer did not answer in time")]
    Timeout,
    #[error("the peer answered: {0}")]
    Remote(String),
    #[error("{INVALID_MESSAGE_PREFIX}: {0}")]
    InvalidMessage(InvalidMessage),
    #[error("the response does not fit the request")]
    UnexpectedResponse,
    #[error("the node is recovering")]
    Recovering,
    #[error("this node's disk has stalled")]
    DiskStalled,
    #[error("a later run of node {node_id} has started")]
    Restarted { node_id: StoreId },
    #[error("the peer's log changed while it was copied")]
    SourceChanged,
    #[error(
        "it needs a leader with a majority of the other nodes, or all nodes; node {node_id} is \
         unreachable: {reason}"
    )]
    NoRecoveryQuorum { node_id: StoreId, reason: String },
    #[error(
        "no node has any data; restore a backup, or create a new farm with `syncsim farm init`"
    )]
    NotInitialized,
    #[error(
        "this node and node {node_id} have different histories; empty the data directory of the \
         one whose disk is from before the last restore of a backup"
    )]
    DivergentHistory { node_id: StoreId },
    #[error("the nodes {node_ids:?} have different histories; their logs say what to do")]
    DivergentPeers { node_ids: [StoreId; 2] },
    #[error("no reachable node has a valid copy of build {0}")]
    BuildUnavailable(syncsim_runner::BuildDigest),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl PeerError {
    pub fn is_unanswered(&self) -> bool {
        matches!(self, Self::Transport(_) | Self::Timeout)
    }
}

struct BootState {
    own_id: BootId,
    vector: BootVector,
    durable_vector: BootVector,
    /// Once the node has recovered under `own_id`, it stops if that ID is superseded.
    is_confirmed: bool,
}

pub(crate) struct Peers {
    pub node_id: StoreId,
    cluster_id: ClusterId,
    peer_ids: Vec<StoreId>,
    validator: Validator,
    transport: Arc<dyn PeerTransport>,
    log: Log,
    fatal_error: Arc<FatalError>,
    boot: Mutex<BootState>,
    append_timeouts: AppendTimeouts,
    /// What a long round trip adds to each timeout.
    timeout_extension: Duration,
    unreachable_ids: Mutex<BTreeSet<StoreId>>,
    versions: Mutex<BTreeMap<StoreId, ProtocolVersion>>,
}

impl Peers {
    /// The sequence of `boot_id` is raised above that of every run in `stored_vector`.
    pub fn new(
        identity: NodeIdentity,
        mut boot_id: BootId,
        stored_vector: BootVector,
        transport: Arc<dyn PeerTransport>,
        log: Log,
        fatal_error: Arc<FatalError>,
        timeout_extension: Duration,
    ) -> Result<Self, StoreError> {
        let node_id = identity.node_id;
        check_generation(node_id, boot_id, &stored_vector)?;
        boot_id.sequence = (boot_id.sequence).max(stored_vector.get(node_id).sequence + 1);
        let mut vector = stored_vector.clone();
        vector.register(node_id, boot_id);
        Ok(Self {
            node_id,
            cluster_id: identity.cluster_id,
            peer_ids: (1..=identity.node_count)
                .filter(|&id| id != node_id)
                .collect(),
            validator: Validator {
                node_count: identity.node_count,
            },
            transport,
            log,
            fatal_error,
            append_timeouts: AppendTimeouts::default(),
            timeout_extension,
            unreachable_ids: Mutex::default(),
            versions: Mutex::default(),
            boot: Mutex::new(BootState {
                own_id: boot_id,
                vector,
                durable_vector: stored_vector,
                is_confirmed: false,
            }),
        })
    }

    pub fn get_peer_ids(&self) -> &[StoreId] {
        &self.peer_ids
    }

    /// Returns the highest version that `peer` knew in its latest message, if it has sent one.
    pub fn get_version(&self, peer: StoreId) -> Option<ProtocolVersion> {
        self.versions.lock().unwrap().get(&peer).copied()
    }

    pub fn find_address(&self, node_id: StoreId) -> Option<String> {
        self.transport.find_address(node_id)
    }

    pub fn count_teams(&self) -> usize {
        self.transport.count_teams()
    }

    pub fn get_boot_id(&self) -> BootId {
        self.boot.lock().unwrap().own_id
    }

    /// Takes a greater boot ID if a peer knew of an earlier run whose ID is greater than this one.
    pub fn renew_boot_id(&self) -> Result<BootId, StoreError> {
        let mut boot = self.boot.lock().unwrap();
        check_generation(self.node_id, boot.own_id, &boot.vector)?;
        let known_id = boot.vector.get(self.node_id);
        if known_id != boot.own_id {
            boot.own_id.sequence = known_id.sequence + 1;
            let own_id = boot.own_id;
            boot.vector.register(self.node_id, own_id);
        }
        Ok(boot.own_id)
    }

    /// Ends recovery, unless the boot ID under which it ran has been superseded.
    pub fn confirm_boot_id(&self, boot_id: BootId) -> Result<(), PeerError> {
        let mut boot = self.boot.lock().unwrap();
        let node_id = self.node_id;
        boot.is_confirmed = boot.vector.get(node_id) == boot_id;
        (boot.is_confirmed.then_some(())).ok_or(PeerError::Restarted { node_id })
    }

    fn encode_message(&self, body: impl Serialize) -> Bytes {
        let boot = self.boot.lock().unwrap();
        let envelope = Envelope {
            format_version: FORMAT_VERSION,
            cluster_id: self.cluster_id,
            sender_boot_id: boot.own_id,
            boot_vector: boot.vector.clone(),
            body,
        };
        drop(boot);
        let bytes = postcard::to_stdvec(&(envelope, ProtocolVersion::CURRENT));
        bytes.expect("peer messages are serializable").into()
    }

    /// Durably registers the boot IDs that a message carries, and returns its body unless the
    /// sender or this node has been superseded.
    async fn accept_message<T: DeserializeOwned>(
        &self,
        sender: StoreId,
        bytes: &[u8],
        validate_body: fn(Validator, &T) -> ValidationResult,
    ) -> Result<T, PeerError> {
        let describe =
            |error: postcard::Error| PeerError::InvalidMessage(InvalidMessage::Undecodable(error));
        let header: (u32, ClusterId) = postcard::from_bytes(bytes).map_err(describe)?;
        if header != (FORMAT_VERSION, self.cluster_id) || !self.peer_ids.contains(&sender) {
            return Err(PeerError::InvalidMessage(InvalidMessage::Foreign {
                description: format!(
                    "node {sender} of farm {} has format version {}, but this is node {} of farm {} \
                 with format version {FORMAT_VERSION}",
                    header.1, header.0, self.node_id, self.cluster_id
                ),
            }));
        }
        let (envelope, trailer): (Envelope<T>, _) =
            postcard::take_from_bytes(bytes).map_err(describe)?;
        let version = postcard::from_bytes(trailer).unwrap_or_default();
        if version < ProtocolVersion::OLDEST_SUPPORTED {
            return Err(PeerError::InvalidMessage(InvalidMessage::Foreign {
                description: format!("store node {sender} {OUTDATED_STORE_MESSAGE}"),
            }));
        }
        (self.validator.validate_boot_vector(&envelope.boot_vector))
            .and_then(|()| validate_body(self.validator, &envelope.body))
            .map_err(PeerError::InvalidMessage)?;
        self.register_boot_ids(&envelope.boot_vector).await?;
        let boot = self.boot.lock().unwrap();
        let node_id = self.node_id;
        if boot.vector.get(node_id) != boot.own_id {
            if let Err(error) = check_generation(node_id, boot.own_id, &boot.vector) {
                self.fatal_error.report(error);
            } else if boot.is_confirmed {
                self.fatal_error.report(StoreError::Superseded { node_id });
            }
            return Err(PeerError::Restarted { node_id });
        }
        if boot.vector.get(sender) != envelope.sender_boot_id {
            return Err(PeerError::Restarted { node_id: sender });
        }
        self.versions.lock().unwrap().insert(sender, version);
        Ok(envelope.body)
    }

    async fn register_boot_ids(&self, received: &BootVector) -> Result<(), StoreError> {
        let (vector, write) = {
            let mut boot = self.boot.lock().unwrap();
            if boot.durable_vector.includes(received) {
                return Ok(());
            }
            boot.vector.merge(received);
            let change = Change::SaveBootVector(boot.vector.clone());
            (boot.vector.clone(), self.log.write(change))
        };
        write.await?;
        self.boot.lock().unwrap().durable_vector.merge(&vector);
        Ok(())
    }

    pub async fn call_without_timeout(
        &self,
        target: StoreId,
        channel: PeerChannel,
        request: PeerRequest,
    ) -> Result<PeerResponse, PeerError> {
        let request = self.encode_message(request);
        // Raft's tasks can outlive the node, whose process may then run it again with another history.
        let response = tokio::select! {
            biased;
            error = self.fatal_error.wait() => return Err(error.into()),
            response = self.transport.send_request(target, channel, request) => response,
        };
        let response = response.map_err(PeerError::Transport)?;
        let response = self.accept_message(target, &response, Validator::validate_response);
        match response.await? {
            PeerResponse::Failed(reason) => Err(PeerError::Remote(reason)),
            response => Ok(response),
        }
    }

    pub async fn call(
        &self,
        target: StoreId,
        channel: PeerChannel,
        request: PeerRequest,
    ) -> Result<PeerResponse, PeerError> {
        let is_append =
            channel == PeerChannel::Replication && matches!(request, PeerRequest::AppendEntries(_));
        let extension = is_append.then(|| self.append_timeouts.get_extension(target));
        let duration =
            request.get_timeout() + self.timeout_extension + extension.unwrap_or_default();
        let start = Instant::now();
        let call = self.call_without_timeout(target, channel, request);
        let result = (timeout(duration, call).await).unwrap_or(Err(PeerError::Timeout));
        if is_append && matches!(result, Ok(_) | Err(PeerError::Timeout)) {
            self.append_timeouts
                .record_duration(target, start.elapsed());
        }
        if channel == PeerChannel::Control {
            self.log_reachability(target, result.as_ref().err());
        }
        result
    }

    /// Logs only changes, because a dead peer fails several requests a second.
    fn log_reachability(&self, target: StoreId, error: Option<&PeerError>) {
        let mut unreachable_ids = self.unreachable_ids.lock().unwrap();
        let error = error.filter(|error| error.is_unanswered());
        match error {
            Some(error) if unreachable_ids.insert(target) => {
                tracing::warn!("store node {target} is unreachable: {error}");
            }
            None if unreachable_ids.remove(&target) => {
                tracing::info!("store node {target} is reachable");
            }
            _ => {}
        }
    }

    pub async fn get_status(&self, target: StoreId) -> Result<PeerStatus, PeerError> {
        let request = PeerRequest::GetStatus;
        match self.call(target, PeerChannel::Control, request).await? {
            PeerResponse::Status(status) => Ok(status),
            _ => Err(PeerError::UnexpectedResponse),
        }
    }
}

/// A machine that has been replaced must not take a greater boot ID than its successor.
fn check_generation(
    node_id: StoreId,
    own_id: BootId,
    vector: &BootVector,
) -> Result<(), StoreError> {
    match vector.get(node_id).get_generation() > own_id.get_generation() {
        true => Err(StoreError::Replaced { node_id }),
        false => Ok(()),
    }
}
