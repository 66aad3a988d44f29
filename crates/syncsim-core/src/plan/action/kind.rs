//! What each kind of action must define.

use std::fmt::{self, Formatter};

use super::Action;
use super::environment::Environment;
use crate::contract::FaultKind;
use crate::id::{ClientId, NodeId, NotebookId, StepId};
use crate::plan::limits::LimitError;
use crate::time::{VirtualDuration, VirtualTime};

/// The fields of an action that the generator and the shrinker change without knowing its kind.
#[derive(Default)]
pub struct Fields<'a> {
    /// Every client that the action names.
    pub clients: [Option<&'a mut ClientId>; 2],
    /// The lengths of its periods. Each begins when the previous one ends.
    pub durations: [Option<&'a mut VirtualDuration>; 2],
}

impl<'a> Fields<'a> {
    /// Returns the fields of an action with at most one client and at most one period.
    pub(super) fn new(
        client: Option<&'a mut ClientId>,
        duration: Option<&'a mut VirtualDuration>,
    ) -> Self {
        Self {
            clients: [client, None],
            durations: [duration, None],
        }
    }
}

/// A fault that has only part of the effects of another.
pub struct WeakerFault {
    /// The contract must allow it.
    pub kind: FaultKind,
    /// The time of the step that replaces the stronger one.
    pub at: VirtualTime,
    /// The action of that step.
    pub action: Action,
}

/// Everything that the plan, the simulator and the shrinker know about one kind of action.
pub trait ActionKind {
    /// Returns the name by which failures are grouped.
    fn get_name(&self) -> &'static str;

    /// Returns the node whose process or device the action changes. An action without one changes
    /// conditions of the whole world.
    fn find_node(&self) -> Option<NodeId> {
        None
    }

    /// Returns the name of the backend's service that the action changes, unless that is the main one.
    fn find_service(&self) -> Option<&str> {
        None
    }

    /// Returns the fields that hold clients and periods.
    fn get_fields(&mut self) -> Fields<'_>;

    /// Returns the membership that the action uses or changes. The plan must list it.
    fn find_membership(&self) -> Option<(ClientId, NotebookId)> {
        None
    }

    /// Sets the notebook of that membership, if the action has one.
    fn set_notebook(&mut self, _notebook: NotebookId) {}

    /// Writes one line of technical English for the step `id`, without its time.
    fn write_description(&self, output: &mut Formatter<'_>, id: StepId) -> fmt::Result;

    /// Checks the values that are not among the [`Fields`].
    fn check_values(&self) -> Result<(), LimitError> {
        Ok(())
    }

    /// Called before the execution starts.
    fn prepare(&self, _environment: &mut dyn Environment) {}

    /// Called at the time of the step.
    fn begin(&self, environment: &mut dyn Environment);

    /// Called at the time that [`Environment::schedule_end`] has set.
    fn end(&self, _environment: &mut dyn Environment) {}

    /// Returns whether the process has lost its memory when the action's periods end.
    fn restarts_process(&self) -> bool;

    /// Returns actions of the same kind with simpler values, the simplest first.
    fn list_simpler_actions(&self) -> Vec<Action> {
        Vec::new()
    }

    /// Returns the strongest fault that has only part of the effects of this one at `at`.
    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault>;

    /// Returns whether the action keeps its node away from time 0 until its own time.
    fn delays_first_start(&self) -> bool {
        false
    }

    /// Returns the number of effects or messages that the action lets pass before it acts.
    fn get_skip_count(&self) -> u32 {
        0
    }

    /// Sets that number, if the action has one.
    fn set_skip_count(&mut self, _skip_count: u32) {}

    /// Returns the action's kind of fault, if it changes the delivery of single messages.
    fn find_message_fault_kind(&self) -> Option<FaultKind> {
        None
    }
}

/// Implements the methods of [`ActionKind`] that only return a constant or name fields. An action
/// omits the keys of those that it writes out.
macro_rules! declare_properties {
    (
        $(name: $name:literal,)?
        $(node: $node:ident,)?
        $(client: $client:ident, $(duration: $duration:ident,)?)?
        $(membership: ($member:ident, $notebook:ident),)?
        $(restarts_process: $restarts_process:literal,)?
    ) => {
        $(fn get_name(&self) -> &'static str {
            $name
        })?

        $(fn find_node(&self) -> Option<$crate::id::NodeId> {
            Some(self.$node.into())
        })?

        $(fn get_fields(&mut self) -> $crate::plan::action::kind::Fields<'_> {
            let duration = None$(.or(Some(&mut self.$duration)))?;
            $crate::plan::action::kind::Fields::new(Some(&mut self.$client), duration)
        })?

        $(fn find_membership(&self) -> Option<($crate::id::ClientId, $crate::id::NotebookId)> {
            Some((self.$member, self.$notebook))
        }

        fn set_notebook(&mut self, notebook: $crate::id::NotebookId) {
            self.$notebook = notebook;
        })?

        $(fn restarts_process(&self) -> bool {
            $restarts_process
        })?
    };
}

pub(super) use declare_properties;
