//! Random latency, loss, duplication and reordering of messages.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::{describe_node, describe_probability, list_constant_latencies};
use crate::plan::limits::{LimitError, check_delay};
use crate::plan::parameters::NetworkCondition;
use crate::time::{VirtualDuration, VirtualTime};

/// A random condition on the matching links. Of several active steps of one kind of condition, the
/// latest applies. A latency from the backend to itself takes precedence over any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::network", deny_unknown_fields)]
pub struct Network {
    /// The sender. `None` matches every node.
    pub from: Option<NodeId>,
    /// The receiver. `None` matches every node.
    pub to: Option<NodeId>,
    /// `None` means until the barrier.
    pub duration: Option<VirtualDuration>,
    /// What happens to the messages.
    pub condition: NetworkCondition,
}

impl ActionKind for Network {
    declare_properties! {
        restarts_process: false,
    }

    fn get_name(&self) -> &'static str {
        match self.condition {
            NetworkCondition::Latency(_) => "latency",
            NetworkCondition::Loss(_) => "random_loss",
            NetworkCondition::Duplication(_) => "random_duplication",
            NetworkCondition::Reordering { .. } => "random_reordering",
        }
    }

    fn get_fields(&mut self) -> Fields<'_> {
        let nodes = [&mut self.from, &mut self.to];
        Fields {
            clients: nodes.map(|node| node.as_mut()?.get_client_mut()),
            durations: [self.duration.as_mut(), None],
        }
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let describe_end = |node: Option<NodeId>| node.map_or("any node".to_owned(), describe_node);
        let from = describe_end(self.from);
        let to = describe_end(self.to);
        let condition = describe_condition(&self.condition);
        match (self.from, self.to) {
            (Some(NodeId::Backend), Some(NodeId::Backend)) => {
                write!(output, "messages between services {condition} ")?
            }
            _ => write!(output, "messages from {from} to {to} {condition} ")?,
        }
        match self.duration {
            Some(duration) => write!(output, "for {duration}"),
            None => output.write_str("until the barrier"),
        }
    }

    fn check_values(&self) -> Result<(), LimitError> {
        match &self.condition {
            NetworkCondition::Latency(delay) | NetworkCondition::Reordering { delay, .. } => {
                check_delay(delay)
            }
            NetworkCondition::Loss(_) | NetworkCondition::Duplication(_) => Ok(()),
        }
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.add_network_condition(self.from, self.to, &self.condition);
        if let Some(duration) = self.duration {
            environment.schedule_end(duration);
        }
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.remove_network_condition();
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let NetworkCondition::Latency(latency) = &self.condition else {
            return Vec::new();
        };
        list_constant_latencies(latency)
            .map(NetworkCondition::Latency)
            .map(|condition| Self { condition, ..*self }.into())
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }

    fn find_message_fault_kind(&self) -> Option<FaultKind> {
        Some(match self.condition {
            NetworkCondition::Loss(_) => FaultKind::MessageLoss,
            NetworkCondition::Duplication(_) => FaultKind::MessageDuplication,
            NetworkCondition::Reordering { .. } | NetworkCondition::Latency(_) => {
                FaultKind::MessageReordering
            }
        })
    }
}

fn describe_condition(condition: &NetworkCondition) -> String {
    match condition {
        NetworkCondition::Latency(latency) => format!("take {latency}"),
        NetworkCondition::Loss(probability) => {
            format!("are dropped {}", describe_probability(*probability))
        }
        NetworkCondition::Duplication(probability) => {
            format!("are duplicated {}", describe_probability(*probability))
        }
        NetworkCondition::Reordering { probability, delay } => {
            format!(
                "are delayed by {delay} {}",
                describe_probability(*probability)
            )
        }
    }
}
