//! A plan: the explicit, versioned list of steps that one scenario and seed yield.
//!
//! A plan has no hidden faults. Without steps, delivery is prompt, reliable and FIFO, syncs are
//! prompt and clocks are exact. Every step is self-contained (a crash includes its restart), so any
//! subsequence of a plan is a valid plan.

#![warn(missing_docs)]

pub mod action;
mod bulk;
mod client_kinds;
mod deployment;
mod limits;
mod parameters;
mod step;
mod topology;
mod validation;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::action::{Action, EditIntent, MessageFaultPlan};
pub use self::limits::*;
pub use self::parameters::*;
pub use self::step::Step;
pub use self::topology::{DevicePlan, ProcessPlan, Topology, TopologyError};
pub use self::validation::{PlanDefect, PlanError};
use crate::id::{ClientId, ItemId, NodeId, NotebookId, Seed, StepId};
use crate::index::DeviceIndex;
use crate::time::{VirtualDuration, VirtualTime};

/// The latency of every message that no step delays, and of opening and closing connections.
pub const PROMPT_LATENCY: VirtualDuration = VirtualDuration::from_millis(10);
/// The version of generated plans. A plan of version 1 has one more member in every notebook than
/// it lists, which first starts as the `recovery` oracle's new client.
pub const PLAN_VERSION: u32 = 2;

/// Everything that one execution does, apart from the engine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// At most [`PLAN_VERSION`].
    pub version: u32,
    /// It keys the random choices of the execution.
    pub seed: Seed,
    /// Ascending by ID.
    pub clients: Vec<ClientPlan>,
    /// Ascending by time. Steps with equal times run in list order.
    pub steps: Vec<Step>,
    /// The time at which faults stop and settlement begins. No step is later.
    pub barrier: VirtualTime,
    /// What follows the barrier.
    pub settlement: SettlementPlan,
    /// The number of events beyond which the execution is a harness error.
    pub event_limit: u64,
    /// `None` means one device with one process for the backend and for each client.
    #[serde(default)]
    pub topology: Option<Topology>,
}

/// A client and the notebooks that it is a member of, unless a `Grant` or `Revoke` step says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientPlan {
    /// Below [`MAX_CLIENT_COUNT`].
    pub id: ClientId,
    /// Ascending by ID.
    pub notebooks: Vec<NotebookId>,
}

/// The periods that follow the barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettlementPlan {
    /// The simulator uses the contract's `max_convergence_time` if that is higher.
    pub timeout: VirtualDuration,
    /// The period after the timeout in which the visible state must not change.
    pub quiescence_period: VirtualDuration,
}

impl Plan {
    /// Returns whether the two clients may read and edit the same items at all times, as the devices of one user do.
    pub(crate) fn has_equal_access(&self, first: ClientId, second: ClientId) -> bool {
        let find_notebooks = |client| self.find_client(client).map(|plan| &plan.notebooks);
        let mut restricted_clients = self
            .steps
            .iter()
            .filter_map(|step| step.action.find_restricted_client());
        find_notebooks(first) == find_notebooks(second)
            && !restricted_clients.any(|client| client == first || client == second)
    }

    /// Removes the devices of the clients that have left `clients`, with their processes and the
    /// steps that select those, and renumbers the rest.
    pub fn remove_unused_devices(&mut self) {
        let clients = std::mem::take(&mut self.clients);
        self.retain_devices(|_, node| match node {
            NodeId::Backend => true,
            NodeId::Client(id) => clients.binary_search_by_key(&id, |plan| plan.id).is_ok(),
        });
        self.clients = clients;
    }

    /// Removes the other devices with their processes and the steps that select those.
    fn retain_devices(&mut self, is_retained: impl Fn(DeviceIndex, NodeId) -> bool) {
        let Some(topology) = &mut self.topology else {
            return;
        };
        let new_indexes = topology.retain_devices(is_retained);
        self.steps.retain_mut(|step| {
            let Some(process) = step.process else {
                return true;
            };
            step.process = new_indexes.get(&process).copied();
            step.process.is_some()
        });
    }

    /// Gives each step that is a key of `new_ids` its new ID, also as the target of edits.
    pub fn replace_step_ids(&mut self, new_ids: &BTreeMap<StepId, StepId>) {
        let replace_id = |id| new_ids.get(&id).copied().unwrap_or(id);
        let bulk_steps = self.steps.iter().filter(|step| step.count_ids() > 1);
        let bulk_steps: BTreeMap<_, _> = bulk_steps.map(|step| (step.id, step.clone())).collect();
        // An item that a bulk step creates keeps its distance from the step's ID.
        let replace_target = |id: StepId| match bulk_steps.range(..id).next_back() {
            Some((_, step)) if step.has_id(id) && !new_ids.contains_key(&id) => {
                replace_id(step.id).0.saturating_add(id.0 - step.id.0)
            }
            _ => replace_id(id).0,
        };
        for step in &mut self.steps {
            step.id = replace_id(step.id);
            if let Some(edit) = step.action.get_edit_mut() {
                edit.target = edit
                    .target
                    .map(|item| ItemId(replace_target(StepId(item.0))));
            }
        }
    }

    /// Returns the entry of `client` in `clients`.
    pub fn find_client(&self, client: ClientId) -> Option<&ClientPlan> {
        let index = self.clients.binary_search_by_key(&client, |plan| plan.id);
        index.ok().map(|index| &self.clients[index])
    }

    /// Returns the step `id`, or the bulk step that has that edit, by a linear search.
    pub fn find_step(&self, id: StepId) -> Option<&Step> {
        self.steps.iter().find(|step| step.has_id(id))
    }

    /// Returns the lowest ID above those of all steps and of their edits.
    pub fn find_unused_step_id(&self) -> StepId {
        let ids = self.steps.iter();
        let ids = ids.map(|step| step.id.0.saturating_add(step.count_ids()));
        StepId(ids.max().unwrap_or(0))
    }

    /// Returns each client with each notebook in which a step gives it a query.
    pub fn list_subscribers(&self) -> BTreeSet<(ClientId, NotebookId)> {
        let subscribers = self.steps.iter().filter_map(|step| match &step.action {
            Action::Subscribe(action) => Some((action.client, action.notebook)),
            _ => None,
        });
        subscribers.collect()
    }

    /// Returns the bits per second of each direction of a client's link that a step limits.
    pub fn list_bandwidth_limits(&self) -> BTreeMap<(ClientId, LinkDirection), u32> {
        let mut limits = BTreeMap::new();
        for step in &self.steps {
            if let Action::LimitBandwidth(limit) = &step.action {
                let link = (limit.client, limit.direction);
                let rate = limits.entry(link).or_insert(u32::MAX);
                *rate = limit.bits_per_second.min(*rate);
            }
        }
        limits
    }

    /// Returns the unlisted member of a plan of version 1.
    pub(crate) fn find_implicit_member(&self) -> Option<ClientId> {
        let last_client = self.clients.last().filter(|_| self.version == 1)?;
        Some(ClientId(last_client.id.0 + 1))
    }

    /// Returns whether `client` is in the plan and has `notebook`.
    pub fn is_member(&self, client: ClientId, notebook: NotebookId) -> bool {
        self.find_client(client)
            .is_some_and(|plan| plan.notebooks.binary_search(&notebook).is_ok())
    }
}
