//! A read before settlement, which the `view` oracle judges.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::Action;
use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault};
use crate::id::{ClientId, NodeId, StepId};
use crate::time::VirtualTime;

/// The client's user looks at all its notebooks. A client that is stopped or suspended is read when
/// it runs again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::read", deny_unknown_fields)]
pub struct Read {
    /// The client that is read.
    pub client: ClientId,
    /// It is read again after each of this many next messages.
    pub message_count: u32,
}

impl ActionKind for Read {
    fn get_name(&self) -> &'static str {
        "read"
    }

    fn find_node(&self) -> Option<NodeId> {
        Some(self.client.into())
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(Some(&mut self.client), None)
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "{} reads its notebooks", self.client)?;
        match self.message_count {
            0 => Ok(()),
            1 => write!(output, ", and again after its next message"),
            count => write!(
                output,
                ", and again after each of its next {count} messages"
            ),
        }
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.queue_read(self.message_count);
    }

    fn restarts_process(&self) -> bool {
        false
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        (0..self.message_count.min(8))
            .map(|message_count| {
                Self {
                    message_count,
                    ..*self
                }
                .into()
            })
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
