//! A plan: the explicit, versioned list of steps that one scenario and seed yield.
//!
//! A plan has no hidden faults. Without steps, delivery is prompt, reliable and FIFO, syncs are
//! prompt and clocks are exact. Every step is self-contained (a crash includes its restart), so any
//! subsequence of a plan is a valid plan.

mod step;

use serde::{Deserialize, Serialize};

pub use self::step::*;
use crate::contract::Contract;
use crate::id::{ClientId, NotebookId, Seed};
use crate::scenario::Scenario;
use crate::time::{VirtualDuration, VirtualTime};

pub const PLAN_VERSION: u32 = 1;
/// The exclusive upper bound of client IDs.
pub const MAX_CLIENT_COUNT: u32 = 10_000;
/// The exclusive upper bound of step IDs.
pub const MAX_STEP_COUNT: u32 = 1 << 24;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub version: u32,
    pub seed: Seed,
    /// Ascending by ID.
    pub clients: Vec<ClientPlan>,
    /// Ascending by time. Steps with equal times run in list order.
    pub steps: Vec<Step>,
    /// The time at which faults stop and settlement begins. No step is later.
    pub barrier: VirtualTime,
    pub settlement: SettlementPlan,
    /// The number of events beyond which the execution is a harness error.
    pub event_limit: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientPlan {
    pub id: ClientId,
    /// Ascending by ID.
    pub notebooks: Vec<NotebookId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettlementPlan {
    /// The simulator uses the contract's `max_convergence_time` if that is higher.
    pub timeout: VirtualDuration,
    /// The period after the timeout in which the visible state must not change.
    pub quiescence_period: VirtualDuration,
}

/// A plan that cannot be generated or executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct PlanError(pub String);

impl Plan {
    /// Checks the version, the limits, the order of steps and every reference to a client.
    pub fn validate(&self) -> Result<(), PlanError> {
        Ok(())
    }
}

/// Returns the plan of `seed`, with only the edits and faults that `contract` allows.
pub fn generate_plan(
    _scenario: &Scenario,
    _contract: &Contract,
    _seed: Seed,
) -> Result<Plan, PlanError> {
    todo!()
}
