//! The size of a seed's plan, which takes a few draws instead of the plan's generation.

use syncsim_core::contract::{Contract, NodeContracts};
use syncsim_core::distribution::Distribution;
use syncsim_core::id::Seed;
use syncsim_core::plan::{MAX_CLIENT_COUNT, MAX_DURATION};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualDuration;

use super::bulk_counts::draw_bulk_counts;
use super::features::FeatureSelection;
use super::long_session::{LongSession, draw_long_session};
use super::{notebooks, sessions, workload};
use crate::scenario::Scenario;

/// What the cost of a plan mostly depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlanSize {
    pub client_count: u32,
    /// With those of bulk steps.
    pub edit_count: u64,
    /// The expected sum, over all edits, of the members of the edit's notebook.
    pub delivery_count: u64,
    /// The sum of the times for which the clients run.
    pub device_time: VirtualDuration,
}

/// The draws on which the rest of a plan is laid out.
pub(super) struct Dimensions {
    pub client_count: u32,
    pub duration: VirtualDuration,
    pub session_time: VirtualDuration,
    pub long_session: Option<LongSession>,
}

pub(super) fn derive_plan_key(seed: Seed) -> RandomKey {
    RandomKey::from_seed(seed).derive_named("plan")
}

pub(super) fn draw_duration(
    name: &str,
    distribution: &Distribution<VirtualDuration>,
    key: RandomKey,
) -> VirtualDuration {
    (distribution.sample(key.derive_named(name))).min(MAX_DURATION)
}

pub(super) fn draw_dimensions(scenario: &Scenario, key: RandomKey) -> Dimensions {
    let client_count = scenario
        .client_count
        .sample(key.derive_named("client_count"));
    let long_session = draw_long_session(scenario, key);
    let client_count = long_session.map_or(client_count.clamp(1, MAX_CLIENT_COUNT), |session| {
        session.client_count
    });
    let duration = draw_duration("duration", &scenario.duration, key);
    let session_time = match long_session {
        Some(session) => session.duration,
        None => sessions::draw_session_time(scenario, duration, client_count, key),
    };
    Dimensions {
        client_count,
        duration,
        session_time,
        long_session,
    }
}

/// Returns the size of the plan of `seed`, under any contract. `scenario` must be valid.
pub fn estimate_plan_size(scenario: &Scenario, seed: Seed) -> PlanSize {
    let key = derive_plan_key(seed);
    let Dimensions {
        client_count,
        session_time,
        ..
    } = draw_dimensions(scenario, key);
    let contracts = NodeContracts::new(Contract::default(), []);
    let features = FeatureSelection::new(scenario, &contracts, key);
    let bulk_counts = draw_bulk_counts(&scenario.bulk, key).map(u64::from);
    let edit_count =
        workload::draw_edit_count(scenario, key) as u64 + bulk_counts.iter().sum::<u64>();
    PlanSize {
        client_count,
        edit_count,
        delivery_count: edit_count
            * notebooks::estimate_member_count(scenario, &features, client_count, key),
        device_time: VirtualDuration(session_time.0.saturating_mul(client_count.into())),
    }
}
