//! Peer requests over mutual TLS.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use syncsim_farm::client::TransportError;
use syncsim_farm::config::FarmAccess;
use syncsim_farm::http::{Connection, TlsContext};
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::Identity;
use tokio::runtime::Handle;

use super::PEER_PATH;
use crate::peer::{PeerChannel, PeerTransport};

pub(super) struct HttpPeerTransport {
    connections: BTreeMap<(StoreId, PeerChannel), Connection>,
    tls: TlsContext,
    raft_runtime: Handle,
}

impl HttpPeerTransport {
    pub fn new(farm: &FarmAccess, tls: &TlsContext, raft_runtime: Handle) -> Self {
        let mut connections = BTreeMap::new();
        for (id, address) in farm.list_stores() {
            for channel in [
                PeerChannel::Control,
                PeerChannel::Replication,
                PeerChannel::Bulk,
            ] {
                connections.insert(
                    (id, channel),
                    Connection::new(tls, address, Identity::Store(id)),
                );
            }
        }
        Self {
            connections,
            tls: tls.clone(),
            raft_runtime,
        }
    }
}

impl PeerTransport for HttpPeerTransport {
    fn send_request(
        &self,
        target: StoreId,
        channel: PeerChannel,
        request: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, TransportError>> {
        let send = async move {
            let connection = &self.connections[&(target, channel)];
            {
                // A connection runs where it was opened, and a client's request may be its first user.
                let _guard = self.raft_runtime.enter();
                connection.start_connecting();
            }
            let response = connection.post(PEER_PATH, request).await;
            match response? {
                (status, body) if status.is_success() => Ok(body),
                (status, body) => Err(TransportError(format!(
                    "{status}: {}",
                    String::from_utf8_lossy(&body)
                ))),
            }
        };
        send.boxed()
    }

    fn find_address(&self, target: StoreId) -> Option<String> {
        Some(
            self.connections
                .get(&(target, PeerChannel::Control))?
                .get_address(),
        )
    }

    fn count_teams(&self) -> usize {
        let holders = self
            .tls
            .list_expiries()
            .into_iter()
            .map(|expiry| expiry.identity);
        holders
            .filter(|identity| matches!(identity, Identity::Client { .. }))
            .count()
    }
}
