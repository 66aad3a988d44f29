//! A read before settlement, which the `view` oracle judges.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::Action;
use super::environment::Environment;
use super::kind::{ActionKind, WeakerFault, declare_properties};
use crate::id::{ClientId, StepId};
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
    declare_properties! {
        name: "read",
        node: client,
        client: client,
        restarts_process: false,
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
