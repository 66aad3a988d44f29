//! A process crash or a power loss.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::{describe_node, format_ordinal};
use crate::plan::action::{Action, Offline};
use crate::plan::limits::LimitError;
use crate::plan::parameters::{CrashTrigger, EffectKind, UnsyncedWrites};
use crate::time::{VirtualDuration, VirtualTime};

/// The node crashes and starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::crash", deny_unknown_fields)]
pub struct Crash {
    /// The client or the backend.
    pub node: NodeId,
    /// `None` means now, between two handlers.
    pub trigger: Option<CrashTrigger>,
    /// What happens to the page cache of the device.
    pub unsynced_writes: UnsyncedWrites,
    /// The time from the crash until the start.
    pub downtime: VirtualDuration,
}

impl Crash {
    /// Writes the description with `subject` for the process that crashes.
    pub(in crate::plan) fn write_crash(
        &self,
        output: &mut Formatter<'_>,
        subject: &str,
    ) -> fmt::Result {
        write!(
            output,
            "{subject} crashes{}, {} and restarts after {}",
            self.trigger.map(describe_trigger).unwrap_or_default(),
            describe_unsynced_writes(self.unsynced_writes),
            self.downtime
        )
    }

    pub(in crate::plan) fn list_simpler_crashes(&self) -> Vec<Self> {
        let triggers = list_simpler_triggers(self.trigger).into_iter();
        let modes = [
            UnsyncedWrites::Keep,
            UnsyncedWrites::Lose,
            UnsyncedWrites::KeepPrefix,
        ];
        let modes = modes
            .into_iter()
            .take_while(|&mode| mode != self.unsynced_writes);
        triggers
            .map(|trigger| Self { trigger, ..*self })
            .chain(modes.map(|unsynced_writes| Self {
                unsynced_writes,
                ..*self
            }))
            .collect()
    }
}

impl ActionKind for Crash {
    declare_properties! {
        node: node,
        restarts_process: true,
    }

    fn get_name(&self) -> &'static str {
        match self.node {
            NodeId::Backend => "backend_crash",
            NodeId::Client(_) => "client_crash",
        }
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(self.node.get_client_mut(), Some(&mut self.downtime))
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        self.write_crash(output, &describe_node(self.node))
    }

    fn check_values(&self) -> Result<(), LimitError> {
        if self.trigger.is_some_and(|trigger| trigger.count == 0) {
            return Err(LimitError::TriggerCount);
        }
        Ok(())
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.crash_process(self.trigger, self.unsynced_writes, self.downtime);
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let crashes = self.list_simpler_crashes().into_iter();
        crashes.map(Action::from).collect()
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let NodeId::Client(client) = self.node else {
            return None;
        };
        let weaker = Offline {
            client,
            duration: self.downtime,
            silent: false,
        };
        Some(WeakerFault {
            kind: FaultKind::Offline,
            at,
            action: weaker.into(),
        })
    }

    fn get_skip_count(&self) -> u32 {
        self.trigger.map_or(0, |trigger| trigger.count - 1)
    }

    fn set_skip_count(&mut self, skip_count: u32) {
        if let Some(trigger) = &mut self.trigger {
            trigger.count = skip_count + 1;
        }
    }
}

fn describe_trigger(trigger: CrashTrigger) -> String {
    let effect = match trigger.after_effect {
        EffectKind::Any => "effect",
        EffectKind::Storage => "storage operation",
        EffectKind::Write => "write",
        EffectKind::FileStart => "write at the start of a file",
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

/// Prefers no trigger, then a specific kind of effect, then a lower count.
fn list_simpler_triggers(trigger: Option<CrashTrigger>) -> Vec<Option<CrashTrigger>> {
    use EffectKind::{
        Acknowledgement, Any, Connect, Delete, FileStart, Send, Storage, SyncCompletion, SyncStart,
        Write,
    };
    let Some(trigger) = trigger else {
        return Vec::new();
    };
    let specific_kinds: &[_] = match trigger.after_effect {
        Any | Storage => &[
            Acknowledgement,
            Send,
            Delete,
            Write,
            SyncStart,
            SyncCompletion,
        ],
        Acknowledgement | Connect | Delete | FileStart | Send | SyncCompletion | SyncStart
        | Write => &[],
    };
    let specific = specific_kinds.iter().map(|&after_effect| CrashTrigger {
        after_effect,
        count: 1,
    });
    let earlier = (1..trigger.count.min(12)).map(|count| CrashTrigger { count, ..trigger });
    [None]
        .into_iter()
        .chain(specific.chain(earlier).map(Some))
        .collect()
}
