//! The life cycle of one of several processes of a client, such as a browser tab.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::Crash;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::parameters::UnsyncedWrites;
use crate::time::{VirtualDuration, VirtualTime};

/// The step's process opens, closes, reloads or freezes. The barrier neither opens nor closes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::tab", deny_unknown_fields)]
pub struct Tab {
    /// The client that the process belongs to.
    pub client: ClientId,
    /// What happens to the process.
    pub change: TabChange,
}

/// What a [`Tab`] step does. Only `Open` has an effect on a closed process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TabChange {
    /// A closed process starts.
    Open,
    /// The process stops, unless it is the last open one of its device. An open process gets its
    /// later edits, reads and crashes.
    Close,
    /// The process stops, and starts again after this time.
    Reload(VirtualDuration),
    /// The process handles no event for this time. It keeps its locks and connections.
    Freeze(VirtualDuration),
}

impl ActionKind for Tab {
    declare_properties! {
        name: "tab",
        node: client,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        let duration = match &mut self.change {
            TabChange::Open | TabChange::Close => None,
            TabChange::Reload(duration) | TabChange::Freeze(duration) => Some(duration),
        };
        Fields::new(Some(&mut self.client), duration)
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let client = self.client;
        match self.change {
            TabChange::Open => write!(output, "{client} opens a tab"),
            TabChange::Close => write!(output, "{client} closes a tab"),
            TabChange::Reload(duration) => {
                write!(output, "{client} reloads a tab, which takes {duration}")
            }
            TabChange::Freeze(duration) => {
                write!(output, "a tab of {client} is frozen for {duration}")
            }
        }
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let has_effect = match self.change {
            TabChange::Open => environment.open_process(),
            TabChange::Close => environment.close_process(),
            TabChange::Reload(duration) => environment.reload_process(duration),
            TabChange::Freeze(duration) => {
                let is_frozen = environment.freeze_process(duration);
                if is_frozen {
                    environment.schedule_end(duration);
                }
                is_frozen
            }
        };
        environment.count_fault(FaultKind::Tab, has_effect.into());
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.resume_frozen_process();
    }

    fn restarts_process(&self) -> bool {
        matches!(self.change, TabChange::Open | TabChange::Reload(_))
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let downtime = match self.change {
            TabChange::Open | TabChange::Freeze(_) => return None,
            TabChange::Close => VirtualDuration::ZERO,
            TabChange::Reload(duration) => duration,
        };
        let weaker = Crash {
            node: self.client.into(),
            trigger: None,
            unsynced_writes: UnsyncedWrites::Keep,
            downtime,
        };
        Some(WeakerFault {
            kind: FaultKind::ClientCrash,
            at,
            action: weaker.into(),
        })
    }
}
