//! The loss, duplication or delay of one message.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::{describe_node, format_ordinal};
use crate::plan::limits::{LimitError, check_duration};
use crate::plan::parameters::{MessageFault, MessageSelector};
use crate::time::{VirtualDuration, VirtualTime, list_round_durations};

/// A fault for exactly one message. The shrinker replaces `Network` steps with these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MessageFaultPlan {
    /// The sender.
    pub from: NodeId,
    /// The receiver.
    pub to: NodeId,
    /// The message among those of the link.
    pub message: MessageSelector,
    /// What happens to it.
    pub fault: MessageFault,
}

impl ActionKind for MessageFaultPlan {
    declare_properties! {
        restarts_process: false,
    }

    fn get_name(&self) -> &'static str {
        match self.fault {
            MessageFault::Drop => "message_drop",
            MessageFault::Duplicate(_) => "message_duplication",
            MessageFault::Delay(_) => "message_delay",
        }
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields {
            clients: [self.from.get_client_mut(), self.to.get_client_mut()],
            ..Fields::default()
        }
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        match self.message {
            MessageSelector::Key(key) => write!(output, "message {key}"),
            MessageSelector::Next { skip_count } => {
                write!(
                    output,
                    "the {} message",
                    format_ordinal(u64::from(skip_count) + 1)
                )
            }
        }?;
        write!(
            output,
            " from {} to {} is ",
            describe_node(self.from),
            describe_node(self.to)
        )?;
        match self.fault {
            MessageFault::Drop => write!(output, "dropped"),
            MessageFault::Duplicate(delay) => write!(output, "duplicated; the copy takes {delay}"),
            MessageFault::Delay(delay) => write!(output, "delayed to take {delay}"),
        }
    }

    fn check_values(&self) -> Result<(), LimitError> {
        match self.fault {
            MessageFault::Delay(delay) | MessageFault::Duplicate(delay) => {
                check_duration("delay", delay)
            }
            MessageFault::Drop => Ok(()),
        }
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        // A fault with a key applies whenever its message is sent, also before the step.
        environment.add_message_fault(self.from, self.to, self.message, self.fault);
    }

    fn begin(&self, _: &mut dyn Environment) {}

    fn list_simpler_actions(&self) -> Vec<Action> {
        let skip_counts = 0..self.get_skip_count().min(4);
        let selectors = skip_counts.map(|skip_count| MessageSelector::Next { skip_count });
        let faults = list_simpler_faults(self.fault).into_iter();
        selectors
            .map(|message| Self { message, ..*self })
            .chain(faults.map(|fault| Self { fault, ..*self }))
            .map(Action::from)
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }

    fn get_skip_count(&self) -> u32 {
        match self.message {
            MessageSelector::Next { skip_count } => skip_count,
            MessageSelector::Key(_) => 0,
        }
    }

    fn set_skip_count(&mut self, skip_count: u32) {
        self.message = MessageSelector::Next { skip_count };
    }

    fn find_message_fault_kind(&self) -> Option<FaultKind> {
        Some(match self.fault {
            MessageFault::Drop => FaultKind::MessageLoss,
            MessageFault::Duplicate(_) => FaultKind::MessageDuplication,
            MessageFault::Delay(_) => FaultKind::MessageReordering,
        })
    }
}

fn list_simpler_faults(fault: MessageFault) -> Vec<MessageFault> {
    let min_delay = VirtualDuration::from_millis(20);
    match fault {
        MessageFault::Drop => Vec::new(),
        MessageFault::Delay(delay) => list_round_durations(min_delay, delay)
            .map(MessageFault::Delay)
            .collect(),
        MessageFault::Duplicate(delay) => list_round_durations(min_delay, delay)
            .map(MessageFault::Duplicate)
            .collect(),
    }
}
