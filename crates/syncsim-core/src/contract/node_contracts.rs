//! The contract of each node of one plan.

use std::rc::Rc;

use super::{Contract, FaultKind};
use crate::id::{ClientId, NodeId};

/// The contracts of a plan's clients, by their kinds, and the one that they share.
#[derive(Clone, Debug)]
pub struct NodeContracts {
    /// What the kinds in the plan promise together. It holds for the backend, and wherever a rule
    /// concerns no single client. A kind without a client in the plan does not weaken it.
    pub shared: Rc<Contract>,
    /// By the index of the kind. It is empty unless the build has `client_kinds`.
    kind_contracts: Vec<Contract>,
    /// The index of each client's kind, by its ID. A client without an entry has the first kind.
    kind_indexes: Vec<u8>,
    /// The indexes of the kinds that have a client, ascending.
    used_kind_indexes: Vec<usize>,
}

impl NodeContracts {
    /// `client_kinds` has each client of the plan, with its index in the `client_kinds` of `contract`.
    pub fn new(
        contract: Contract,
        client_kinds: impl IntoIterator<Item = (ClientId, usize)>,
    ) -> Self {
        let kind_contracts: Vec<_> = contract.list_kind_contracts().map(|kind| kind.1).collect();
        let mut kind_indexes = Vec::new();
        let mut used_kind_indexes = Vec::new();
        if !kind_contracts.is_empty() {
            for (client, kind_index) in client_kinds {
                kind_indexes.resize(kind_indexes.len().max(client.0 as usize + 1), 0);
                kind_indexes[client.0 as usize] = kind_index as u8;
                used_kind_indexes.push(kind_index);
            }
            used_kind_indexes.sort_unstable();
            used_kind_indexes.dedup();
        }
        let used_contracts = used_kind_indexes
            .iter()
            .map(|&index| &kind_contracts[index]);
        let shared = match Contract::combine_kinds(used_contracts) {
            Some(combined) => Contract {
                client_kinds: contract.client_kinds,
                ..combined
            },
            None => contract,
        };
        Self {
            shared: Rc::new(shared),
            kind_contracts,
            kind_indexes,
            used_kind_indexes,
        }
    }

    /// Returns whether the build declares kinds of client.
    #[inline(always)]
    pub fn has_kinds(&self) -> bool {
        !self.kind_contracts.is_empty()
    }

    /// Returns `None` for the backend, and in a build without kinds.
    #[inline(always)]
    pub fn find_kind_index(&self, node: NodeId) -> Option<usize> {
        match node {
            NodeId::Client(client) if self.has_kinds() => {
                let index = self.kind_indexes.get(client.0 as usize);
                Some(index.map_or(0, |&index| index.into()))
            }
            NodeId::Client(_) | NodeId::Backend => None,
        }
    }

    /// Returns the name of the kind of `node`.
    pub fn find_kind_name(&self, node: NodeId) -> Option<&str> {
        let kind = &self.shared.client_kinds[self.find_kind_index(node)?];
        Some(&kind.share.name)
    }

    /// Returns the indexes of the kinds that have a client, ascending.
    pub fn list_used_kinds(&self) -> &[usize] {
        &self.used_kind_indexes
    }

    /// Returns the contract by which `node` gets its faults and is judged.
    #[inline(always)]
    pub fn get_contract(&self, node: impl Into<NodeId>) -> &Contract {
        match self.find_kind_index(node.into()) {
            Some(index) => &self.kind_contracts[index],
            None => &self.shared,
        }
    }

    /// Returns whether the contract of some client satisfies `predicate`.
    pub fn has_any_client(&self, predicate: impl Fn(&Contract) -> bool) -> bool {
        if !self.has_kinds() {
            return predicate(&self.shared);
        }
        let mut indexes = self.used_kind_indexes.iter();
        indexes.any(|&index| predicate(&self.kind_contracts[index]))
    }

    /// Returns whether `predicate` holds for the link between `nodes`, which needs it of each client
    /// among them. The contract of a client includes that of the backend.
    pub fn holds_for_link(
        &self,
        nodes: [NodeId; 2],
        predicate: impl Fn(&Contract) -> bool,
    ) -> bool {
        if nodes == [NodeId::Backend; 2] {
            return predicate(&self.shared);
        }
        let mut clients = nodes.into_iter().filter(|&node| node != NodeId::Backend);
        clients.all(|client| predicate(self.get_contract(client)))
    }

    /// Returns whether the contract of `node` declares `fault`.
    pub fn survives_fault(&self, node: impl Into<NodeId>, fault: FaultKind) -> bool {
        self.get_contract(node).survived_faults.contains(&fault)
    }
}
