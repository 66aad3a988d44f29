//! Requests and responses between simulated processes, with delay, loss, duplication and partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use syncsim_farm::client::{Transport, TransportError};
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::Identity;
use syncsim_farm::message::{Reply, Request};
use syncsim_store::{Node, PeerChannel, PeerTransport};
use tokio::time::sleep;

use crate::history::History;
use crate::process::{Host, Process};
use crate::random::Random;
use crate::registry::{RegistryModel, StoreKey};

/// When a real connection's keep-alive reports a silent peer.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Clone)]
pub struct Server {
    pub key: StoreKey,
    pub process: Process,
    pub node: Arc<Node>,
}

#[derive(Default)]
pub struct NetworkState {
    /// Pairs of a sender and a receiver.
    pub blocked_links: BTreeSet<(Host, Host)>,
    /// Pairs of a sender and a store ID. Requests wait, and then go to the process that runs by then.
    pub held_requests: BTreeSet<(Host, StoreId)>,
    /// The share of messages that is lost, and the share that is delayed or duplicated.
    pub loss_percent: u64,
    /// What each request between store nodes takes more, half of it in each direction.
    pub peer_round_trip: Duration,
    /// Two hosts have the same store ID while a replaced node still runs.
    pub servers: BTreeMap<Host, Server>,
    pub registry: RegistryModel,
}

#[derive(Clone)]
pub struct Network {
    state: Arc<Mutex<NetworkState>>,
    random: Random,
}

impl Network {
    pub fn new(random: Random) -> Self {
        let state = Arc::default();
        Self { state, random }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, NetworkState> {
        self.state.lock().unwrap()
    }

    /// Returns the newest host at the address that `sender` knows and can reach, or else the newest.
    fn find_server(&self, sender: Host, store_id: StoreId) -> Option<Server> {
        let state = self.lock_state();
        let key = state.registry.find_key(sender, store_id);
        let servers = state.servers.iter();
        (servers.filter(|(_, server)| server.key == key))
            .max_by_key(|&(&host, _)| (!state.blocked_links.contains(&(sender, host)), host))
            .map(|(_, server)| server.clone())
    }

    fn draw_fault(&self) -> bool {
        let loss_percent = self.lock_state().loss_percent;
        loss_percent > 0 && self.random.draw_bool(loss_percent)
    }

    /// Returns whether a message arrives. One that has left arrives even if its sender has ended.
    async fn deliver_message(&self, sender: &Process, receiver: &Process) -> bool {
        sender.wait_while_paused().await;
        let link = (sender.get_host(), receiver.get_host());
        let is_blocked = self.lock_state().blocked_links.contains(&link);
        if !sender.is_running() || is_blocked || self.draw_fault() {
            return false;
        }
        let max_latency_millis = if self.draw_fault() { 4000 } else { 4 };
        sleep(self.random.draw_millis(1..=max_latency_millis)).await;
        receiver.wait_while_paused().await;
        receiver.is_running()
    }

    async fn call_server<R, F>(
        &self,
        sender: &Process,
        sender_key: Option<StoreKey>,
        store_id: StoreId,
        handle_request: impl FnOnce(Arc<Node>) -> F + Clone + Send + 'static,
    ) -> Result<R, TransportError>
    where
        R: Send + 'static,
        F: Future<Output = R> + Send,
    {
        let route = (sender.get_host(), store_id);
        while self.lock_state().held_requests.contains(&route) {
            sleep(Duration::from_millis(1)).await;
        }
        let Some(server) = self.find_server(sender.get_host(), store_id) else {
            sleep(self.random.draw_millis(1..=4)).await;
            return Err(TransportError("connection refused".into()));
        };
        let start_exchange = || {
            let network = self.clone();
            let sender = sender.clone();
            let (Server { process, node, .. }, handle) = (server.clone(), handle_request.clone());
            tokio::spawn(async move {
                network
                    .deliver_message(&sender, &process)
                    .await
                    .then_some(())?;
                let is_refused = |key| {
                    network
                        .lock_state()
                        .registry
                        .is_refused(process.get_host(), key)
                };
                if sender_key.is_some_and(is_refused) {
                    return None;
                }
                let response = process.run_task(handle(node)).await?;
                network
                    .deliver_message(&process, &sender)
                    .await
                    .then_some(response)
            })
        };
        if self.draw_fault() {
            drop(start_exchange());
        }
        let exchange = start_exchange();
        if let Ok(Some(response)) = exchange.await {
            // The exchange of registries is another request, which may be lost too.
            if !self.draw_fault() {
                let registry = &mut self.lock_state().registry;
                registry.exchange_between(sender.get_host(), server.process.get_host());
            }
            return Ok(response);
        }
        if self.random.draw_bool(50) {
            sleep(KEEP_ALIVE_TIMEOUT).await;
        }
        sleep(self.random.draw_millis(1..=50)).await;
        Err(TransportError("connection reset".into()))
    }
}

/// A store node's connections to its peers.
pub struct PeerEndpoint {
    pub network: Network,
    pub process: Process,
    pub key: StoreKey,
}

impl PeerTransport for PeerEndpoint {
    fn send_request(
        &self,
        target: StoreId,
        _: PeerChannel,
        request: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, TransportError>> {
        let sender = self.key.store_id;
        let handle =
            move |node: Arc<Node>| async move { node.handle_peer_request(sender, &request).await };
        let call = self
            .network
            .call_server(&self.process, Some(self.key), target, handle);
        let delay = self.network.lock_state().peer_round_trip / 2;
        if delay.is_zero() {
            return call.boxed();
        }
        let delayed_call = async move {
            sleep(delay).await;
            let response = call.await;
            sleep(delay).await;
            response
        };
        delayed_call.boxed()
    }
}

/// A client's or worker's connections to the store. It records what is sent and received.
pub struct ClientEndpoint {
    pub network: Network,
    pub process: Process,
    pub identity: Identity,
    pub store_count: u64,
    pub history: History,
}

impl ClientEndpoint {
    /// Does what the operator must do for a machine that knows no current address.
    fn copy_registry_if_needed(&self) {
        let registry = &mut self.network.lock_state().registry;
        if registry.has_no_current_address(self.process.get_host(), self.store_count) {
            registry.publish_to(self.process.get_host());
        }
    }
}

impl Transport for ClientEndpoint {
    fn send_request<'a>(
        &'a self,
        store: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        let identity = self.identity.clone();
        let sent = request.clone();
        let handle =
            move |node: Arc<Node>| async move { node.handle_request(identity, sent).await };
        let call = async move {
            self.copy_registry_if_needed();
            let start = self.history.record_request(request);
            let reply = self
                .network
                .call_server(&self.process, None, store, handle)
                .await;
            let reply = reply?;
            self.history.record_reply(start, request, &reply);
            Ok(reply)
        };
        call.boxed()
    }
}
