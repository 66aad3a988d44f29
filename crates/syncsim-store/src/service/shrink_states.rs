//! The states of running shrink tasks, in the leader's memory.
//!
//! A task that loses its worker or is preempted continues from its state on any other worker. A state
//! can be recomputed, so it is not replicated, and the oldest ones are dropped to bound the memory.

use std::collections::BTreeMap;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, LeaseId};
use syncsim_farm::limits::MAX_PAYLOAD_BYTES;
use syncsim_farm::message::{
    ExchangeResponse, FarmError, Lease, Payload, ShrinkInput, Task, WorkerState,
};
use syncsim_farm::record::RecordBatch;

use super::RequestContext;
use crate::state::State;
use crate::state::command::Operation;
use crate::state::rows::Rows;

const MAX_TOTAL_BYTES: usize = 256 << 20;
/// What a state costs besides its payload.
const ENTRY_BYTES: usize = 256;

type TaskKey = (CampaignId, Seed);

#[derive(Default)]
pub(crate) struct ShrinkStates {
    /// Each state with the number of its update.
    states: BTreeMap<TaskKey, (u64, Payload)>,
    keys_by_update: BTreeMap<u64, TaskKey>,
    update_count: u64,
    total_bytes: usize,
}

fn find_task_key(lease: &Lease) -> Option<TaskKey> {
    matches!(lease.task, Task::Shrink { .. }).then_some((lease.campaign, lease.seeds.first))
}

impl ShrinkStates {
    /// Takes the states of `worker`, and forgets those of the tasks that `batches` finish.
    pub(super) fn record_request(&mut self, worker: &mut WorkerState, batches: &[RecordBatch]) {
        for (id, state) in std::mem::take(&mut worker.shrink_states) {
            let held = worker.leases.iter().find(|held| held.lease.id == id);
            if let Some(key) = held.and_then(|held| find_task_key(&held.lease))
                && state.count_bytes() <= MAX_PAYLOAD_BYTES
            {
                self.insert_state(key, state);
            }
        }
        for batch in batches {
            for record in &batch.shrinks {
                self.remove_state((batch.campaign, record.seed));
            }
        }
    }

    /// Returns each shrink of `response` with its state, which is empty for a new one.
    pub(super) fn list_states(
        &self,
        response: &ExchangeResponse,
    ) -> Vec<(LeaseId, TaskKey, Payload)> {
        let find_state = |lease: &Lease| {
            let key = find_task_key(lease)?;
            let state = self.states.get(&key).map(|(_, state)| state.clone());
            Some((lease.id, key, state.unwrap_or_default()))
        };
        response.leases.iter().filter_map(find_state).collect()
    }

    /// A search that continued from a discarded machine's state would have to run again.
    pub(super) fn remove_all_states(&mut self) {
        *self = Self::default();
    }

    fn insert_state(&mut self, key: TaskKey, state: Payload) {
        self.remove_state(key);
        self.update_count += 1;
        self.total_bytes += ENTRY_BYTES + state.count_bytes();
        self.keys_by_update.insert(self.update_count, key);
        self.states.insert(key, (self.update_count, state));
        while self.total_bytes > MAX_TOTAL_BYTES
            && let Some(&oldest_key) = self.keys_by_update.values().next()
        {
            self.remove_state(oldest_key);
        }
    }

    fn remove_state(&mut self, key: TaskKey) {
        if let Some((update, state)) = self.states.remove(&key) {
            self.keys_by_update.remove(&update);
            self.total_bytes -= ENTRY_BYTES + state.count_bytes();
        }
    }
}

impl RequestContext<'_> {
    /// Saves the name of a machine that sends a state or a precomputed result before it has saved any
    /// record. Another worker may use that, and a discard must then find the machine.
    pub(super) async fn register_state_machine(
        &self,
        worker: &WorkerState,
    ) -> Result<(), FarmError> {
        let held = worker.leases.iter().find(|held| {
            let mut states = worker.shrink_states.iter();
            states.any(|(lease, _)| *lease == held.lease.id)
        });
        let results = worker.precomputed_results.iter();
        let mut campaigns = Vec::from_iter(results.map(|result| result.campaign));
        campaigns.extend(held.map(|held| held.lease.campaign));
        if campaigns.is_empty() {
            return Ok(());
        }
        let machine = worker.machine;
        // A campaign that has been deleted has no team.
        let query = move |rows: &Rows| {
            let find_team = |campaign| rows.find_team_to_register(campaign, machine).transpose();
            campaigns.into_iter().find_map(find_team).transpose()
        };
        if let (_, Some(team)) = self.node.state.read(query).await? {
            let name = worker.machine_name.clone();
            self.propose(Operation::AddQueueMachine {
                team,
                machine,
                name,
            })
            .await?;
        }
        Ok(())
    }
}

/// Gives each of `shrinks` its state and the result that its verdict rests on. The worker then does not
/// execute the whole plan again, and can tell a state that starts from a discarded result.
/// A worker of version 4 takes that input for a damaged state, and ignores it.
pub(super) async fn attach_inputs(
    state: &State,
    shrinks: Vec<(LeaseId, TaskKey, Payload)>,
    response: &mut ExchangeResponse,
) {
    if shrinks.is_empty() {
        return;
    }
    let create_inputs = state.read(move |rows| {
        let mut inputs = Vec::new();
        for (lease, (campaign, seed), state) in shrinks {
            let failure = rows.find_failure(campaign, seed)?;
            let failure = failure.and_then(|it| Payload::encode(&it).ok());
            inputs.extend(failure.map(|failure| (lease, ShrinkInput { failure, state })));
        }
        Ok(inputs)
    });
    // A shrink without its state or its input only takes longer.
    if let Ok((_, inputs)) = create_inputs.await {
        for (lease, mut input) in inputs {
            if !response.add_task_input(lease, &input.to_payload()) {
                input.state = Payload::default();
                response.add_task_input(lease, &input.to_payload());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_beyond_the_limit_replace_those_that_were_updated_first() {
        let state = Payload(vec![0; MAX_PAYLOAD_BYTES].into());
        let create_key = |seed: usize| (CampaignId(1), Seed(seed as u64));
        let count = MAX_TOTAL_BYTES / (ENTRY_BYTES + MAX_PAYLOAD_BYTES);
        let mut states = ShrinkStates::default();
        for seed in (0..count).chain([0, count]) {
            states.insert_state(create_key(seed), state.clone());
        }
        let has_state = |seed| states.states.contains_key(&create_key(seed));
        assert_eq!([0, 1, 2, count].map(has_state), [true, false, true, true]);
        assert!(states.total_bytes <= MAX_TOTAL_BYTES);
    }
}
