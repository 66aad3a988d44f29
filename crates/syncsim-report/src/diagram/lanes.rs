//! The lanes of a diagram: one for each process of the backend and of the clients that are shown.

use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::Plan;
use syncsim_core::result::Witness;

const MAX_CLIENT_COUNT: usize = 7;
/// Further processes share the first lane of their node.
const MAX_LANE_COUNT: usize = 10;

/// An index into [`Lanes`], in the order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LaneIndex(usize);

pub(super) struct Lane {
    pub node: NodeId,
    /// `None` if the node has one process, or no record has named one yet.
    pub process: Option<String>,
    pub client_kind: Option<String>,
}

pub(super) struct Lanes {
    /// The first lane of each node, from left to right, and then the other lanes.
    lanes: Vec<Lane>,
    pub omitted_client_count: usize,
}

impl Lanes {
    /// Prefers the clients of `witness`, which may be new ones that `plan` lacks, and its edit's author.
    pub fn new(plan: &Plan, witness: &Witness) -> Self {
        let is_witness = |id: u32| witness.edit.is_some_and(|edit| edit.0 == id);
        let witness_steps = plan.steps.iter().filter(|step| is_witness(step.id.0));
        let authors = witness_steps.filter_map(|step| Some(step.action.get_edit()?.client));
        let mut clients: Vec<ClientId> = Vec::new();
        let other_clients = plan.clients.iter().map(|client| client.id);
        for client in (authors.chain(witness.clients.iter().copied())).chain(other_clients) {
            if clients.len() < MAX_CLIENT_COUNT && !clients.contains(&client) {
                clients.push(client);
            }
        }
        clients.sort();
        let mut nodes: Vec<NodeId> = clients.iter().map(|&client| client.into()).collect();
        nodes.insert(clients.len().div_ceil(2), NodeId::Backend);
        let create_lane = |node| Lane {
            node,
            process: None,
            client_kind: plan
                .topology
                .as_ref()
                .and_then(|topology| topology.find_client_kind(node))
                .map(String::from),
        };
        let omitted_clients = plan
            .clients
            .iter()
            .filter(|client| !clients.contains(&client.id));
        Self {
            lanes: nodes.into_iter().map(create_lane).collect(),
            omitted_client_count: omitted_clients.count(),
        }
    }

    pub fn get_lane(&self, index: LaneIndex) -> &Lane {
        &self.lanes[index.0]
    }

    pub fn list_node_lanes(&self, node: NodeId) -> impl Iterator<Item = LaneIndex> {
        let indexes = (0..self.lanes.len()).map(LaneIndex);
        indexes.filter(move |index| self.lanes[index.0].node == node)
    }

    /// Returns the lane of a record, or `None` if its node is not shown.
    pub fn assign_lane(&mut self, node: NodeId, process: Option<&str>) -> Option<LaneIndex> {
        let first = self.list_node_lanes(node).next()?;
        let Some(name) = process else {
            return Some(first);
        };
        self.lanes[first.0]
            .process
            .get_or_insert_with(|| name.to_owned());
        let has_name = |index: &LaneIndex| self.lanes[index.0].process.as_deref() == process;
        let existing = self.list_node_lanes(node).find(has_name);
        if existing.is_some() || self.lanes.len() == MAX_LANE_COUNT {
            return existing.or(Some(first));
        }
        self.lanes.push(Lane {
            node,
            process: Some(name.to_owned()),
            client_kind: self.lanes[first.0].client_kind.clone(),
        });
        Some(LaneIndex(self.lanes.len() - 1))
    }

    /// Returns all lanes from left to right. Those of one node are adjacent.
    pub fn list_ordered_lanes(&self) -> Vec<LaneIndex> {
        let mut indexes: Vec<_> = (0..self.lanes.len()).map(LaneIndex).collect();
        indexes.sort_by_key(|index| self.list_node_lanes(self.lanes[index.0].node).next());
        indexes
    }
}
