//! Storage errors. An engine reads its disk mostly when it starts, so failed reads are aimed at
//! restarts, and the other failures also at edits and at the syncs that follow them.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::{StorageCondition, StorageFailure, action};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};

pub(super) const STORAGE_ERROR: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        !scenario.storage.client_error_count.is_zero()
            || !scenario.storage.backend_error_count.is_zero()
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| {
        generator.add_storage_errors(false);
        generator.add_storage_errors(true);
    }),
};

/// A delayed loss is a property of a storage error, and has no step of its own.
pub(super) const DELAYED_WRITE_LOSS: FaultGenerator = FaultGenerator {
    is_stated: STORAGE_ERROR.is_stated,
    add_initial_steps: None,
    add_aimed_steps: None,
};

const FAILURES: [StorageFailure; 5] = [
    StorageFailure::DiskFull,
    StorageFailure::Read,
    StorageFailure::Write,
    StorageFailure::Sync,
    StorageFailure::SyncWithDataLoss,
];

/// Where and when a storage error begins.
#[derive(Clone, Copy)]
struct Target {
    node: NodeId,
    process: Option<ProcessIndex>,
    time: VirtualTime,
    /// The time until the process runs.
    downtime: VirtualDuration,
}

impl Generator<'_> {
    fn add_storage_errors(&mut self, is_backend: bool) {
        let storage = &self.scenario.storage;
        let (name, count) = match is_backend {
            true => ("backend_storage_errors", &storage.backend_error_count),
            false => ("client_storage_errors", &storage.client_error_count),
        };
        let keys: Vec<_> = self
            .draw_fault_keys(name, FaultKind::StorageError, count)
            .collect();
        if keys.is_empty() {
            return;
        }
        let restarts = self.list_restart_targets(is_backend);
        let services = self.topology.list_node_processes(NodeId::Backend);
        let failures = self.list_weighted_failures();
        for key in keys {
            let mut condition = draw_condition(&failures, key);
            // It takes half of the failures of both kinds of sync.
            if matches!(
                condition.failure,
                StorageFailure::Sync | StorageFailure::SyncWithDataLoss
            ) && self.features.is_fault_allowed(FaultKind::DelayedWriteLoss)
                && key.derive_named("delayed_loss").draw_below(2) == 0
            {
                condition.failure = StorageFailure::SyncWithDelayedLoss;
            }
            let is_at_restart = !restarts.is_empty()
                && self.targeting.draw_is_aimed(key.derive_named("aimed"))
                && (condition.failure == StorageFailure::Read
                    || key.derive_named("restart").draw_below(4) == 0);
            let target = match is_at_restart {
                true => choose_value(key.derive_named("target"), &restarts),
                false => self.draw_activity_target(is_backend.then_some(&services), key),
            };
            let duration =
                target.downtime + storage.error_duration.sample(key.derive_named("duration"));
            let error = action::StorageError {
                node: target.node,
                condition,
                duration,
            };
            self.add_process_step(target.time, error.into(), target.process);
        }
    }

    /// Returns each kind of failure as often as its weight in this seed.
    fn list_weighted_failures(&self) -> Vec<StorageFailure> {
        let mut weights = [1; FAILURES.len()];
        self.features.vary_weights(
            "storage_failures",
            Probability::from_percent(60),
            &mut weights,
        );
        let weighted_failures = FAILURES.into_iter().zip(weights);
        weighted_failures
            .flat_map(|(failure, weight)| std::iter::repeat_n(failure, weight as usize))
            .collect()
    }

    fn list_restart_targets(&self, is_backend: bool) -> Vec<Target> {
        let faults = self.steps[self.edit_count..].iter();
        let restarts = faults.filter(|step| step.action.as_kind().restarts_process());
        restarts
            .filter_map(|step| {
                let node = step.action.find_node()?;
                let durations = step.action.list_durations();
                let is_eligible = (node == NodeId::Backend) == is_backend
                    && self.features.is_allowed_on(node, FaultKind::StorageError);
                is_eligible.then(|| Target {
                    node,
                    process: step.process,
                    time: step.at,
                    downtime: durations.fold(VirtualDuration::ZERO, |sum, duration| sum + duration),
                })
            })
            .collect()
    }

    /// Returns a target on one of `services`, or for `None` on a client. It precedes a write, or falls
    /// between a write and the completion of its sync.
    fn draw_activity_target(
        &mut self,
        services: Option<&[ProcessIndex]>,
        key: RandomKey,
    ) -> Target {
        let target = self.targeting.draw_target(FaultKind::StorageError, key);
        let service = services.map(|services| choose_value(key.derive_named("service"), services));
        Target {
            node: service.map_or(target.client.into(), |_| NodeId::Backend),
            process: service.filter(|_| services.is_some_and(|services| services.len() > 1)),
            time: choose_value(
                key.derive_named("time"),
                &[target.start, target.start, target.time],
            ),
            downtime: VirtualDuration::ZERO,
        }
    }
}

fn draw_condition(failures: &[StorageFailure], key: RandomKey) -> StorageCondition {
    StorageCondition {
        failure: choose_value(key.derive_named("failure"), failures),
        skip_count: choose_value(
            key.derive_named("skip_count"),
            &[0, 0, 0, 0, 1, 1, 2, 3, 5, 8],
        ),
        is_transient: key.derive_named("transient").draw_below(2) == 0,
    }
}
