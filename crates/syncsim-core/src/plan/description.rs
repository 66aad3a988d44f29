//! One line of technical English for each step.

use std::fmt::{self, Display, Formatter};

use super::{
    Action, CrashTrigger, EditIntent, EffectKind, MessageFault, MessageFaultPlan, MessageSelector,
    NetworkCondition, Step, UnsyncedWrites,
};
use crate::contract::EditKind;
use crate::id::{ItemId, NodeId, StepId};
use crate::random::Probability;

impl Step {
    /// Returns one line that says what the step does, without its time.
    pub fn describe_action(&self) -> String {
        fmt::from_fn(|formatter| write_step(formatter, self)).to_string()
    }
}

impl Display for Step {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "at {}: ", self.at)?;
        write_step(formatter, self)
    }
}

fn write_step(output: &mut Formatter<'_>, step: &Step) -> fmt::Result {
    write_action(output, step.id, &step.action)?;
    step.process
        .map_or(Ok(()), |process| write!(output, " ({process})"))
}

fn write_action(output: &mut Formatter<'_>, id: StepId, action: &Action) -> fmt::Result {
    match action {
        Action::Edit(edit) => write_edit(output, id, edit),
        Action::Offline {
            client,
            duration,
            silent,
        } => {
            let suffix = if *silent {
                ", and its peers are not notified"
            } else {
                ""
            };
            write!(output, "{client} goes offline for {duration}{suffix}")
        }
        Action::Read {
            client,
            message_count,
        } => {
            write!(output, "{client} reads its notebooks")?;
            match message_count {
                0 => Ok(()),
                1 => write!(output, ", and again after its next message"),
                count => write!(
                    output,
                    ", and again after each of its next {count} messages"
                ),
            }
        }
        Action::ResetConnections { client } => {
            write!(output, "the connections of {client} are reset")
        }
        Action::HalfOpenConnections { client, notified } => {
            let notified = notified.map_or("neither end".to_owned(), |node| {
                format!("only {}", name_node(node))
            });
            write!(
                output,
                "the connections of {client} become half-open; {notified} is notified"
            )
        }
        Action::Suspend { client, duration } => {
            write!(output, "{client} is suspended for {duration}")
        }
        Action::JoinLate { client } => write!(output, "{client} starts for the first time"),
        Action::Crash {
            node,
            trigger,
            unsynced_writes,
            downtime,
        } => write!(
            output,
            "{} crashes{}, {} and restarts after {downtime}",
            name_node(*node),
            trigger.map(describe_trigger).unwrap_or_default(),
            describe_unsynced_writes(*unsynced_writes),
        ),
        Action::Wipe { client, downtime } => {
            write!(
                output,
                "{client} stops and restarts after {downtime} with an empty disk"
            )
        }
        Action::Restore {
            client,
            backup_age,
            downtime,
        } => write!(
            output,
            "{client} is backed up; {backup_age} later it stops, and after {downtime} it restarts from that backup"
        ),
        Action::ShiftClock { node, offset } => {
            write!(
                output,
                "the wall clock of {} jumps by {offset}",
                name_node(*node)
            )
        }
        Action::DriftClock {
            node,
            parts_per_million,
        } => write!(
            output,
            "the wall clock of {} starts to drift by {parts_per_million} ppm",
            name_node(*node)
        ),
        Action::Network {
            from,
            to,
            duration,
            condition,
        } => {
            let [from, to] = [from, to].map(|node| node.map_or("any node".to_owned(), name_node));
            let period = duration.map_or("until the barrier".to_owned(), |duration| {
                format!("for {duration}")
            });
            write!(
                output,
                "messages from {from} to {to} {} {period}",
                describe_condition(condition)
            )
        }
        Action::MessageFault(plan) => write_message_fault(output, plan),
        Action::SyncLatency { latency } => write!(output, "syncs start to take {latency}"),
        Action::FaultPoint { name, probability } => {
            write!(
                output,
                "fault point {name:?} starts to fire {}",
                describe_probability(*probability)
            )
        }
    }
}

fn write_edit(output: &mut Formatter<'_>, id: StepId, edit: &EditIntent) -> fmt::Result {
    let target = edit
        .target
        .map_or("an item".to_owned(), |item| item.to_string());
    let encoding = if edit.non_ascii { " non-ASCII" } else { "" };
    let size = edit.size_bytes;
    let operation = match &edit.kind {
        EditKind::CreateNote => format!("creates a note ({})", ItemId(id.0)),
        EditKind::InsertRow => format!("inserts a row ({})", ItemId(id.0)),
        EditKind::DeleteNote | EditKind::DeleteRow => format!("deletes {target}"),
        EditKind::MoveNote => format!("moves {target}"),
        EditKind::SetTitle => format!("sets a{encoding} title on {target}"),
        EditKind::SetTag => format!("changes a tag of {target}"),
        EditKind::IncrementCounter => format!("increments the counter of {target}"),
        EditKind::InsertText => format!("inserts{encoding} text (size {size}) into {target}"),
        EditKind::DeleteText => format!("deletes text (size {size}) from {target}"),
        EditKind::UpdateRow => format!("updates {target}"),
        EditKind::Custom(name) => format!("applies {name:?} to {target}"),
    };
    write!(
        output,
        "{} {operation} in {} (edit {})",
        edit.client, edit.notebook, id.0
    )
}

fn write_message_fault(output: &mut Formatter<'_>, plan: &MessageFaultPlan) -> fmt::Result {
    match plan.message {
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
        name_node(plan.from),
        name_node(plan.to)
    )?;
    match plan.fault {
        MessageFault::Drop => write!(output, "dropped"),
        MessageFault::Duplicate(delay) => write!(output, "duplicated; the copy takes {delay}"),
        MessageFault::Delay(delay) => write!(output, "delayed to take {delay}"),
    }
}

fn describe_trigger(trigger: CrashTrigger) -> String {
    let effect = match trigger.after_effect {
        EffectKind::Any => "effect",
        EffectKind::Storage => "storage operation",
        EffectKind::Write => "write",
        EffectKind::Delete => "deletion, rename or truncation",
        EffectKind::SyncStart => "start of a sync",
        EffectKind::SyncCompletion => "completion of a sync",
        EffectKind::Send => "sent message",
        EffectKind::Connect => "connection attempt",
        EffectKind::Acknowledgement => "acknowledgement",
    };
    format!(
        " right after its {} {effect}",
        format_ordinal(trigger.count.into())
    )
}

fn describe_unsynced_writes(unsynced_writes: UnsyncedWrites) -> &'static str {
    match unsynced_writes {
        UnsyncedWrites::Lose => "loses its unsynced writes",
        UnsyncedWrites::Keep => "keeps its unsynced writes in the page cache",
        UnsyncedWrites::KeepPrefix => "keeps a prefix of its unsynced writes",
        UnsyncedWrites::Tear => "tears its unsynced writes",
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

fn describe_probability(probability: Probability) -> String {
    format!("with probability {}", probability.to_fraction())
}

fn name_node(node: NodeId) -> String {
    match node {
        NodeId::Backend => "the backend".to_owned(),
        NodeId::Client(client) => client.to_string(),
    }
}

/// Counts occurrences from the step's time on: `next`, `2nd subsequent` and so on.
fn format_ordinal(number: u64) -> String {
    let suffix = match (number % 100, number % 10) {
        _ if number == 1 => return "next".to_owned(),
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    };
    format!("{number}{suffix} subsequent")
}
