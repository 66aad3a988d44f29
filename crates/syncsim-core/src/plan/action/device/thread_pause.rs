//! A thread that the kernel does not schedule for a while.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::id::{NodeId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::{describe_node, format_ordinal};
use crate::plan::limits::{LimitError, MAX_THREAD_PAUSE};
use crate::plan::parameters::{PausePoint, PausePointKind};
use crate::time::{VirtualDuration, VirtualTime, list_round_durations};

/// The thread that next reaches `point` on the node is paused there, while its other threads and its
/// events go on. Only the process host has threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::pause_thread", deny_unknown_fields)]
pub struct PauseThread {
    /// The client or the backend. The calls of all its processes count.
    pub node: NodeId,
    /// Where the thread is paused.
    pub point: PausePoint,
    /// The number of such points that pass first.
    pub skip_count: u32,
    /// It is no period of the step, because it begins at an unknown time, and must not be stretched.
    pub duration: VirtualDuration,
}

impl PauseThread {
    fn get_point(&self) -> PausePoint {
        PausePoint {
            is_before: self.point.is_before || self.point.kind == PausePointKind::Relock,
            ..self.point
        }
    }
}

impl ActionKind for PauseThread {
    declare_properties! {
        name: "thread_pause",
        node: node,
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(self.node.get_client_mut(), None)
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let call = match self.point.kind {
            PausePointKind::Disk => "call on the disk",
            PausePointKind::Socket => "call on a socket",
            PausePointKind::Output => "write to stdout or stderr",
            PausePointKind::Synchronization => "call on a futex, a pipe or an event counter",
            PausePointKind::Clock => "read of a clock",
            PausePointKind::Other => "poll, sleep or other system call",
            PausePointKind::Relock => "repeated locking of a mutex",
        };
        write!(
            output,
            "a thread of {} is paused for {} {} the {} {call}",
            describe_node(self.node),
            self.duration,
            if self.get_point().is_before {
                "before"
            } else {
                "after"
            },
            format_ordinal(u64::from(self.skip_count) + 1),
        )
    }

    fn check_values(&self) -> Result<(), LimitError> {
        if self.duration > MAX_THREAD_PAUSE {
            return Err(LimitError::ThreadPause(self.duration));
        }
        Ok(())
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.arm_thread_pause(self.get_point(), self.skip_count, self.duration);
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        list_round_durations(VirtualDuration::from_millis(1), self.duration)
            .map(|duration| Self { duration, ..*self }.into())
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }

    fn get_skip_count(&self) -> u32 {
        self.skip_count
    }

    fn set_skip_count(&mut self, skip_count: u32) {
        self.skip_count = skip_count;
    }
}
