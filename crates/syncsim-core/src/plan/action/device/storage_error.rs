//! A disk that is full, or whose reads, writes or syncs fail.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::id::{NodeId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::{describe_node, format_ordinal};
use crate::plan::parameters::{StorageCondition, StorageFailure};
use crate::time::{VirtualDuration, VirtualTime};

/// Storage calls on the node's device fail for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::storage_error", deny_unknown_fields)]
pub struct StorageError {
    /// The client or the backend.
    pub node: NodeId,
    /// The calls that fail.
    pub condition: StorageCondition,
    /// The time after which no call fails.
    pub duration: VirtualDuration,
}

impl ActionKind for StorageError {
    declare_properties! {
        name: "storage_error",
        node: node,
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(self.node.get_client_mut(), Some(&mut self.duration))
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let (call, result) = match self.condition.failure {
            StorageFailure::DiskFull => ("write", "finds the disk full"),
            StorageFailure::Read => ("storage read", "fails"),
            StorageFailure::Write => ("write", "fails"),
            StorageFailure::Sync => ("sync", "fails"),
            StorageFailure::SyncWithDataLoss => ("sync", "fails and drops its unsynced writes"),
            StorageFailure::SyncWithDelayedLoss => (
                "sync",
                "fails and leaves its unsynced writes only in the page cache",
            ),
        };
        let node = describe_node(self.node);
        let ordinal = format_ordinal(u64::from(self.condition.skip_count) + 1);
        let duration = self.duration;
        match self.condition {
            StorageCondition {
                is_transient: true, ..
            } => write!(
                output,
                "within {duration}, the {ordinal} {call} of {node} {result}"
            ),
            StorageCondition { skip_count: 0, .. } => {
                write!(output, "for {duration}, each {call} of {node} {result}")
            }
            StorageCondition { .. } => write!(
                output,
                "for {duration}, each {call} of {node} from the {ordinal} on {result}"
            ),
        }
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.add_storage_condition(self.condition);
        environment.schedule_end(self.duration);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.remove_storage_condition();
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let current = self.condition;
        let failure = match current.failure {
            StorageFailure::DiskFull | StorageFailure::Write => StorageFailure::DiskFull,
            StorageFailure::Read => StorageFailure::Read,
            StorageFailure::Sync
            | StorageFailure::SyncWithDataLoss
            | StorageFailure::SyncWithDelayedLoss => StorageFailure::Sync,
        };
        (0..current.skip_count.min(12))
            .map(|skip_count| StorageCondition {
                skip_count,
                ..current
            })
            .chain([
                StorageCondition {
                    is_transient: true,
                    ..current
                },
                StorageCondition { failure, ..current },
            ])
            .filter(|&condition| condition != current)
            .map(|condition| Self { condition, ..*self }.into())
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }

    fn get_skip_count(&self) -> u32 {
        self.condition.skip_count
    }

    fn set_skip_count(&mut self, skip_count: u32) {
        self.condition.skip_count = skip_count;
    }
}
