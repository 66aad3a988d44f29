//! The plan generator: a function of a scenario, a contract and a seed.
//!
//! Edits come first, then the faults that take a device away, then the faults that are aimed at
//! those edits and returns. All of this is laid out in session time, and the pauses between
//! sessions are inserted afterwards, so the number of steps does not grow with idle time.

mod absences;
mod aiming;
mod bulk_counts;
mod bulk_import;
mod bulk_steps;
mod client_classes;
mod client_kinds;
mod clone_pairs;
mod disabled_features;
mod edit_ids;
mod edit_kinds;

mod faults;
mod features;
mod items;
mod long_session;

mod notebooks;
mod phases;
mod plan_size;
mod reads;
mod sessions;
mod topology;
mod weighted_index;
mod workload;

use syncsim_core::contract::{Contract, FaultKind};
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, Seed, StepId};
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::{
    Action, MAX_GENERATED_STEP_COUNT, PLAN_VERSION, Plan, SettlementPlan, Step,
};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use self::aiming::targeting::FaultTargeting;
use self::client_classes::ClientClasses;
use self::clone_pairs::{ClonePair, draw_clone_pairs};
pub use self::disabled_features::{DisabledFeatures, list_disabled_features};
use self::edit_kinds::EditKinds;
pub use self::faults::is_fault_stated;
use self::features::FeatureSelection;
use self::notebooks::Notebooks;
use self::plan_size::{Dimensions, derive_plan_key, draw_dimensions, draw_duration};
pub use self::plan_size::{PlanSize, estimate_plan_size};
pub(crate) use self::sessions::compute_latest_barrier;
use self::topology::TopologyBuilder;
use crate::error::GenerationError;
use crate::scenario::{MAX_FAULT_COUNT, Scenario};

/// Returns the plan of `seed`, with only the edits and faults that `contract` allows.
pub fn generate_plan(
    scenario: &Scenario,
    contract: &Contract,
    seed: Seed,
) -> Result<Plan, GenerationError> {
    scenario.validate()?;
    let key = derive_plan_key(seed);

    let Dimensions {
        client_count,
        duration,
        session_time,
        long_session,
    } = draw_dimensions(scenario, key);
    let contracts = client_kinds::assign_client_kinds(scenario, contract, client_count, key);
    let features = FeatureSelection::new(scenario, &contracts, key);
    let mut notebooks = Notebooks::draw_memberships(scenario, &features, client_count, key);
    let clone_pairs = draw_clone_pairs(scenario, &features, client_count, key);
    for pair in &clone_pairs {
        notebooks.share_memberships(pair.source, pair.clone);
    }
    let edit_kinds = EditKinds::new(&scenario.workload, &features, key)?;
    let mut edits = workload::generate_edits(
        scenario,
        &features,
        &edit_kinds,
        &notebooks,
        session_time,
        key,
    );
    let import =
        bulk_import::insert_bulk_import(&scenario.workload, &features, &notebooks, &mut edits, key);
    let mut generator = Generator {
        scenario,
        targeting: FaultTargeting::new(
            scenario,
            &edits,
            &notebooks,
            &contracts,
            client_count,
            session_time.into(),
            key,
        ),
        classes: ClientClasses::new(scenario, &features, key),
        topology: TopologyBuilder::new(scenario, &contracts, client_count, key),
        features,
        clone_pairs,
        key,
        client_count,
        end: session_time.into(),
        edit_count: edits.len(),
        steps: edits,
    };
    if let Some(import) = import {
        generator.add_import_outage(import);
    }
    match long_session {
        Some(_) => generator.add_long_session_faults(),
        None => generator.add_faults(duration),
    }
    generator.replace_undeclared_edits(&edit_kinds);
    generator.add_reads();
    generator.distribute_steps_over_tabs();
    generator.add_service_latency();
    generator.add_bulk_steps(&notebooks);
    let timeout = draw_duration("settlement_timeout", &scenario.settlement.timeout, key);
    let settlement = SettlementPlan {
        timeout: generator.extend_settlement_timeout(timeout),
        quiescence_period: draw_duration(
            "quiescence_period",
            &scenario.settlement.quiescence_period,
            key,
        ),
    };
    let mut plan = Plan {
        version: PLAN_VERSION,
        seed,
        clients: notebooks.list_client_plans(client_count),
        barrier: generator.end,
        steps: generator.sort_steps()?,
        settlement,
        event_limit: scenario.event_limit,
        topology: generator.topology.finish(),
    };
    if scenario.swarm {
        edit_ids::group_edit_ids_by_client(&mut plan, key);
    }
    plan.separate_step_ids();
    Ok(plan)
}

struct Generator<'a> {
    scenario: &'a Scenario,
    features: FeatureSelection<'a>,
    targeting: FaultTargeting<'a>,
    classes: ClientClasses<'a>,
    topology: TopologyBuilder,
    clone_pairs: Vec<ClonePair>,
    key: RandomKey,
    client_count: u32,
    /// The barrier, in session time until the pauses are inserted.
    end: VirtualTime,
    /// The edits, ascending by time, and then the faults.
    steps: Vec<Step>,
    edit_count: usize,
}

impl Generator<'_> {
    fn add_faults(&mut self, duration: VirtualDuration) {
        self.add_session_faults();
        self.add_fault_chains();
        let longest_pause = self.insert_session_pauses(duration);
        self.add_absences(longest_pause);
        self.add_phases();
    }

    fn is_full(&self) -> bool {
        self.steps.len() > MAX_GENERATED_STEP_COUNT as usize
    }

    /// Adds a step, unless `at` is after the barrier, or the kind of its client lacks its fault.
    fn add_step(&mut self, at: VirtualTime, action: Action) {
        self.add_process_step(at, action, None);
    }

    /// Like [`Generator::add_step`], for another process than the main one of the action's node.
    fn add_process_step(
        &mut self,
        at: VirtualTime,
        mut action: Action,
        process: Option<ProcessIndex>,
    ) {
        if at > self.end || self.is_full() {
            return;
        }
        // The two devices of one user have the same access and the same queries.
        if let Some(client) = action.find_restricted_client()
            && self.clone_pairs.iter().any(|pair| pair.has_client(client))
        {
            return;
        }
        for duration in action.list_durations_mut() {
            *duration = (*duration).min(self.end - at);
        }
        let id = StepId(self.steps.len() as u32 + 1);
        let mut step = Step {
            id,
            at,
            action,
            process,
        };
        if self.features.restrict_to_contracts(&mut step) {
            self.steps.push(step);
        }
    }

    /// Returns one key for each fault of the feature `name`, and none if the feature is off.
    fn draw_fault_keys(
        &self,
        name: &str,
        kind: FaultKind,
        count: &Distribution<u32>,
    ) -> impl Iterator<Item = RandomKey> + use<> {
        let key = self.key.derive_named(name);
        let is_enabled = self.features.is_fault_enabled(name, kind);
        let count = if is_enabled {
            count.sample(key).min(MAX_FAULT_COUNT)
        } else {
            0
        };
        (0..count).map(move |index| key.derive(index.into()))
    }

    fn list_clients(&self) -> impl Iterator<Item = ClientId> + use<> {
        (0..self.client_count).map(ClientId)
    }

    fn draw_time(&self, key: RandomKey) -> VirtualTime {
        VirtualTime(key.derive_named("time").draw_below(self.end.0))
    }

    /// At equal times faults precede edits, so that a fault aimed at an edit is armed before it.
    fn sort_steps(&mut self) -> Result<Vec<Step>, GenerationError> {
        if self.is_full() {
            return Err(GenerationError::TooManySteps);
        }
        let edit_count = self.edit_count;
        self.steps
            .sort_by_cached_key(|step| (step.at, step.id.0 as usize <= edit_count));
        Ok(std::mem::take(&mut self.steps))
    }
}

/// Returns a uniformly chosen element of `values`, which must not be empty.
fn choose_value<T: Copy>(key: RandomKey, values: &[T]) -> T {
    values[key.draw_below(values.len() as u64) as usize]
}

/// Returns the clients in a random order.
fn shuffle_clients(key: RandomKey, client_count: u32) -> Vec<ClientId> {
    let mut clients: Vec<_> = (0..client_count).map(ClientId).collect();
    for index in (1..clients.len()).rev() {
        clients.swap(
            index,
            key.derive(index as u64).draw_below(index as u64 + 1) as usize,
        );
    }
    clients
}
