//! Checking a plan that did not come from the generator.

use super::limits::{
    LimitError, MAX_CLIENT_COUNT, MAX_EVENT_LIMIT, MAX_MEMBERSHIP_COUNT, MAX_PLAN_BULK_EDIT_COUNT,
    check_duration, check_id,
};
use super::step::Step;
use super::topology::TopologyError;
use super::{PLAN_VERSION, Plan};
use crate::id::{ClientId, NodeId, NotebookId, StepId};
use crate::index::ProcessIndex;
use crate::time::VirtualTime;

/// A plan that cannot be executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid plan: {0}")]
pub struct PlanError(pub PlanDefect);

/// What is wrong with a plan.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum PlanDefect {
    #[error("version {0} is not supported; this syncsim reads versions 1 to {PLAN_VERSION}")]
    Version(u32),
    #[error("event_limit {0} is not between 1 and {MAX_EVENT_LIMIT}")]
    EventLimit(u64),
    #[error(transparent)]
    Limit(#[from] LimitError),
    #[error("there is no client")]
    NoClient,
    #[error("the client IDs are not strictly ascending")]
    ClientOrder,
    #[error("the notebook IDs of {0} are not strictly ascending")]
    NotebookOrder(ClientId),
    #[error("there are {0} memberships; the limit is {MAX_MEMBERSHIP_COUNT}")]
    MembershipCount(u64),
    #[error("the bulk steps have {0} edits; the limit is {MAX_PLAN_BULK_EDIT_COUNT}")]
    BulkEditCount(u64),
    #[error("a plan of version 1 has no topology")]
    TopologyVersion,
    #[error("in `topology`: {0}")]
    Topology(TopologyError),
    #[error("{0} occurs twice")]
    RepeatedStep(StepId),
    #[error("{0} at {1} follows a step at {2}")]
    StepOrder(StepId, VirtualTime, VirtualTime),
    #[error("{0} at {1} is after the barrier at {2}")]
    StepAfterBarrier(StepId, VirtualTime, VirtualTime),
    #[error("{0}: `topology` has no {1} of the node that the action names")]
    UnknownProcess(StepId, ProcessIndex),
    #[error("{0}: `topology` has no service {1:?} of the node that the action names")]
    UnknownService(StepId, String),
    #[error("{0}: {1} is not in the plan")]
    UnknownClient(StepId, ClientId),
    #[error("{0}: {1} is not a member of {2}")]
    MissingMembership(StepId, ClientId, NotebookId),
    #[error("{0}: {1}")]
    StepLimit(StepId, LimitError),
}

fn require(condition: bool, defect: PlanDefect) -> Result<(), PlanDefect> {
    if condition { Ok(()) } else { Err(defect) }
}

impl Plan {
    /// Checks the version, the limits, the topology, the order of steps and every reference to a client
    /// or a process.
    pub fn validate(&self) -> Result<(), PlanError> {
        self.check_header()
            .and_then(|()| self.check_clients())
            .and_then(|()| self.check_topology())
            .and_then(|()| self.check_steps())
            .map_err(PlanError)
    }

    fn check_header(&self) -> Result<(), PlanDefect> {
        require(
            (1..=PLAN_VERSION).contains(&self.version),
            PlanDefect::Version(self.version),
        )?;
        require(
            (1..=MAX_EVENT_LIMIT).contains(&self.event_limit),
            PlanDefect::EventLimit(self.event_limit),
        )?;
        check_duration("barrier", self.barrier.into())?;
        check_duration("settlement timeout", self.settlement.timeout)?;
        check_duration("quiescence_period", self.settlement.quiescence_period)?;
        Ok(())
    }

    fn check_clients(&self) -> Result<(), PlanDefect> {
        require(!self.clients.is_empty(), PlanDefect::NoClient)?;
        let is_ascending = (self.clients).is_sorted_by(|first, second| first.id < second.id);
        require(is_ascending, PlanDefect::ClientOrder)?;
        let mut membership_count = 0;
        for client in &self.clients {
            if client.id.0 >= MAX_CLIENT_COUNT {
                return Err(LimitError::Id("client", client.id.0, MAX_CLIENT_COUNT).into());
            }
            let is_ascending = (client.notebooks).is_sorted_by(|first, second| first < second);
            require(is_ascending, PlanDefect::NotebookOrder(client.id))?;
            if let Some(notebook) = client.notebooks.last() {
                check_id("notebook", notebook.0)?;
            }
            membership_count += client.notebooks.len() as u64;
        }
        require(
            membership_count <= MAX_MEMBERSHIP_COUNT,
            PlanDefect::MembershipCount(membership_count),
        )
    }

    fn check_topology(&self) -> Result<(), PlanDefect> {
        let Some(topology) = &self.topology else {
            return Ok(());
        };
        require(self.version > 1, PlanDefect::TopologyVersion)?;
        let clients = self.clients.iter().map(|client| client.id).collect();
        topology.validate(&clients).map_err(PlanDefect::Topology)
    }

    fn check_steps(&self) -> Result<(), PlanDefect> {
        // The count of a bulk step has its own limit, which is the more useful error.
        let mut bulk_edit_count = 0;
        for step in self.steps.iter().filter(|step| step.count_ids() != 1) {
            bulk_edit_count += u64::from(step.count_ids());
            let result = step.action.check_limits();
            result.map_err(|error| PlanDefect::StepLimit(step.id, error))?;
        }
        require(
            bulk_edit_count <= MAX_PLAN_BULK_EDIT_COUNT,
            PlanDefect::BulkEditCount(bulk_edit_count),
        )?;
        let ids = self.steps.iter();
        let ids = ids.map(|step| step.id.0.saturating_add(step.count_ids() - 1));
        let highest_id = ids.max().unwrap_or_default();
        check_id("step", highest_id)?;
        let mut used_id_bits = vec![0_u64; highest_id as usize / 64 + 1];
        let mut previous_time = VirtualTime::default();
        for step @ &Step { id, at, .. } in &self.steps {
            for id in id.0..id.0 + step.count_ids() {
                let word = &mut used_id_bits[id as usize / 64];
                let bit = 1 << (id % 64);
                require(*word & bit == 0, PlanDefect::RepeatedStep(StepId(id)))?;
                *word |= bit;
            }
            require(
                previous_time <= at,
                PlanDefect::StepOrder(id, at, previous_time),
            )?;
            require(
                at <= self.barrier,
                PlanDefect::StepAfterBarrier(id, at, self.barrier),
            )?;
            previous_time = at;
            self.check_references(step)?;
            let result = step.action.check_limits();
            result.map_err(|error| PlanDefect::StepLimit(id, error))?;
        }
        Ok(())
    }

    fn check_references(&self, step: &Step) -> Result<(), PlanDefect> {
        if let Some(process) = step.process {
            let topology = self.topology.as_ref();
            let node = topology.and_then(|topology| topology.find_node(process));
            require(
                node.is_some() && node == step.action.find_node(),
                PlanDefect::UnknownProcess(step.id, process),
            )?;
        }
        if let Some(service) = step.action.as_kind().find_service()
            && (step.action.find_node() != Some(NodeId::Backend)
                || !self.list_services().any(|name| name == service))
        {
            return Err(PlanDefect::UnknownService(step.id, service.into()));
        }
        for client in step.action.list_clients() {
            require(
                self.find_client(client).is_some(),
                PlanDefect::UnknownClient(step.id, client),
            )?;
        }
        let membership = step.action.as_kind().find_membership();
        membership.map_or(Ok(()), |(client, notebook)| {
            require(
                self.is_member(client, notebook),
                PlanDefect::MissingMembership(step.id, client, notebook),
            )
        })
    }
}
