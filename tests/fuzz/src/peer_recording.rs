//! Seed inputs for the peer target: what node 1 receives in a real farm of three nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use syncsim_farm::client::TransportError;
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, StoreId};
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::message::{NodeRole, Request, Response};
use syncsim_farm::record::ShrinkResult;
use syncsim_store::{Node, PeerChannel, PeerTransport};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::store_node::{Frame, NODE_COUNT, Origin, encode_frames, open_node, run_in_virtual_time};
use crate::targets::list_farm_requests;

#[derive(Default)]
struct Network {
    nodes: BTreeMap<StoreId, Arc<Node>>,
    /// The peers that have no connection with node 1.
    partitioned_peers: BTreeSet<StoreId>,
    frames: Vec<Frame>,
}

#[derive(Clone, Default)]
pub struct Farm(Arc<Mutex<Network>>);

struct Endpoint(Farm, StoreId);

impl PeerTransport for Endpoint {
    fn send_request(
        &self,
        target: StoreId,
        channel: PeerChannel,
        request: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, TransportError>> {
        let Self(farm, sender) = self;
        Box::pin(async move {
            sleep(Duration::from_millis(1)).await;
            let node = farm
                .find_node(*sender, target)
                .ok_or_else(|| TransportError("unreachable".into()))?;
            farm.record_message(target, Origin::Request(*sender), &request);
            let response = node.handle_peer_request(*sender, &request).await;
            farm.record_message(*sender, Origin::Response(target, channel), &response);
            Ok(response)
        })
    }
}

impl Farm {
    fn find_node(&self, sender: StoreId, target: StoreId) -> Option<Arc<Node>> {
        let network = self.0.lock().unwrap();
        let is_partitioned =
            sender.min(target) == 1 && network.partitioned_peers.contains(&sender.max(target));
        network
            .nodes
            .get(&target)
            .cloned()
            .filter(|_| !is_partitioned)
    }

    fn record_message(&self, receiver: StoreId, origin: Origin, message: &Bytes) {
        let frames = &mut self.0.lock().unwrap().frames;
        let message = message.clone();
        let frame = Frame { origin, message };
        let is_repeated_request = matches!(origin, Origin::Request(_)) && frames.contains(&frame);
        if receiver == 1 && !is_repeated_request {
            frames.push(frame);
        }
    }

    /// Starts a node on an empty disk, which supersedes an earlier one with that ID.
    pub async fn start_node(&self, node_id: StoreId, unix_millis: u64) -> JoinHandle<()> {
        let transport = Arc::new(Endpoint(self.clone(), node_id));
        let is_bootstrap = node_id != 1 && unix_millis == 1;
        let node = open_node(node_id, unix_millis, is_bootstrap, transport).await;
        self.0.lock().unwrap().nodes.insert(node_id, node.clone());
        tokio::spawn(async move { drop(node.run(std::future::pending()).await) })
    }

    /// Each node holds the farm through its transport, so neither is freed without this.
    pub fn remove_nodes(&self) {
        self.0.lock().unwrap().nodes.clear();
    }

    fn set_partition(&self, peers: &[StoreId]) {
        self.0.lock().unwrap().partitioned_peers = peers.iter().copied().collect();
    }

    /// Waits until a node whose ID is at least `min_node_id` leads.
    pub async fn wait_for_leader(&self, min_node_id: StoreId) -> (StoreId, Arc<Node>) {
        loop {
            sleep(Duration::from_millis(10)).await;
            let nodes = self.0.lock().unwrap().nodes.clone().split_off(&min_node_id);
            let is_leader = |node: &Node| node.get_node_status().role == NodeRole::Leader;
            if let Some(leader) = nodes.into_iter().find(|(_, node)| is_leader(node)) {
                return leader;
            }
        }
    }

    async fn run_workload(&self) {
        let (_, leader) = self.wait_for_leader(2).await;
        let mut campaign = None;
        for mut request in list_farm_requests() {
            replace_campaign_ids(&mut request, campaign.as_slice());
            remove_documents(&mut request);
            let identity = match request {
                Request::Exchange(_) => Identity::Worker,
                _ => Identity::Client {
                    team: TeamName::default(),
                },
            };
            let reply = leader.handle_request(identity, request).await;
            if let Response::Campaign(status) = reply.result.expect("the sample requests are valid")
            {
                campaign = Some(status.overview.id);
            }
        }
    }

    /// Returns all that node 1 has received since the last call.
    async fn take_input(&self) -> Vec<u8> {
        sleep(Duration::from_secs(1)).await;
        encode_frames(&std::mem::take(&mut self.0.lock().unwrap().frames))
    }
}

/// A store's IDs are random. So the ID 1 stands for the first campaign, and 2 for the first leased task queue.
pub fn replace_campaign_ids(request: &mut Request, campaigns: &[CampaignId]) {
    let replace_id = |id: &mut CampaignId| {
        *id = *campaigns.get(id.0.wrapping_sub(1) as usize).unwrap_or(id);
    };
    match request {
        Request::Exchange(exchange) => {
            let batches = exchange.batches.iter_mut().map(|batch| &mut batch.campaign);
            let leases = exchange
                .worker
                .leases
                .iter_mut()
                .map(|held| &mut held.lease.campaign);
            let timings = exchange.worker.timings.iter_mut().map(|(id, _)| id);
            batches.chain(leases).chain(timings).for_each(replace_id);
        }
        Request::GetCampaign { campaign, .. }
        | Request::CancelCampaign { campaign }
        | Request::DeleteCampaign { campaign }
        | Request::ListVerdicts { campaign, .. }
        | Request::ListFailures { campaign, .. }
        | Request::ListMachines { campaign, .. }
        | Request::ListRevisions { campaign, .. }
        | Request::AddGate { campaign, .. }
        | Request::GetGate { campaign, .. }
        | Request::GetGateData { campaign, .. }
        | Request::ListJudgements { campaign, .. }
        | Request::SaveConclusions { campaign, .. }
        | Request::ListConclusions { campaign, .. } => replace_id(campaign),
        _ => {}
    }
}

/// The state machine does not parse documents, so their bytes would only dilute the mutations.
pub fn remove_documents(request: &mut Request) {
    let empty_document = || Document::from_value(&());
    match request {
        Request::SubmitCampaign { spec, .. } => {
            (spec.engine, spec.scenario) = (empty_document(), empty_document());
        }
        Request::Exchange(exchange) => {
            for record in exchange
                .batches
                .iter_mut()
                .flat_map(|batch| &mut batch.shrinks)
            {
                if let ShrinkResult::Shrunk { shrunk_failure, .. } = &mut record.result {
                    *shrunk_failure = empty_document();
                }
            }
        }
        _ => {}
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    run_in_virtual_time(async {
        let farm = Farm::default();
        let mut inputs = Vec::new();
        // Recovery from all peers by a copy of the log, an election, and then a snapshot from Raft.
        for node_id in 1..=NODE_COUNT {
            farm.start_node(node_id, 1).await;
        }
        sleep(Duration::from_millis(500)).await;
        farm.set_partition(&[2, 3]);
        farm.run_workload().await;
        sleep(Duration::from_secs(30)).await;
        farm.set_partition(&[]);
        inputs.push(farm.take_input().await);
        // Recovery from all peers by a snapshot, and then appended entries.
        farm.start_node(1, 2).await;
        farm.run_workload().await;
        inputs.push(farm.take_input().await);
        // Recovery by a blank entry.
        let (leader_id, _) = farm.wait_for_leader(2).await;
        farm.set_partition(&[if leader_id == 2 { 3 } else { 2 }]);
        farm.start_node(1, 3).await;
        inputs.push(farm.take_input().await);
        // Node 1 serves the recovery of a peer.
        farm.set_partition(&[]);
        farm.start_node(1, 4).await;
        sleep(Duration::from_secs(1)).await;
        farm.start_node(leader_id, 5).await;
        inputs.push(farm.take_input().await);
        inputs
    })
}
