//! A client that loses its access to a notebook.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, NotebookId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::time::{VirtualDuration, VirtualTime};

/// The client stops being a member of one of its notebooks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::revoke", deny_unknown_fields)]
pub struct Revoke {
    /// The former member.
    pub client: ClientId,
    /// One of the notebooks that the plan lists for `client`.
    pub notebook: NotebookId,
    /// The time until it is granted access again, unless the barrier is earlier. With `None` it is
    /// no member at the barrier.
    pub duration: Option<VirtualDuration>,
    /// Whether the device is told only just before the next message that it receives, so that it can
    /// upload edits without access. Otherwise it is told as soon as it is online.
    #[serde(default)]
    pub is_notification_late: bool,
}

impl ActionKind for Revoke {
    declare_properties! {
        name: "revoke",
        node: client,
        membership: (client, notebook),
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(Some(&mut self.client), self.duration.as_mut())
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "{} loses access to {}", self.client, self.notebook)?;
        if self.is_notification_late {
            write!(output, ", is told only with its next message")?;
        }
        match self.duration {
            Some(duration) => write!(output, ", and is granted it again after {duration}"),
            None => Ok(()),
        }
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let has_changed = environment.revoke_access(self.notebook, self.is_notification_late);
        environment.count_fault(FaultKind::Revoke, has_changed.into());
        if let Some(duration) = self.duration {
            environment.schedule_end(duration);
        }
    }

    fn end(&self, environment: &mut dyn Environment) {
        let has_changed = environment.grant_access(self.notebook);
        environment.count_fault(FaultKind::Grant, has_changed.into());
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let duration = None;
        let permanent = self.duration.map(|_| Self { duration, ..*self }.into());
        let prompt = self.is_notification_late.then_some(Self {
            is_notification_late: false,
            ..*self
        });
        permanent
            .into_iter()
            .chain(prompt.map(Action::from))
            .collect()
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = super::grant::Grant {
            client: self.client,
            notebook: self.notebook,
        };
        Some(WeakerFault {
            kind: FaultKind::Grant,
            at: at + self.duration?,
            action: weaker.into(),
        })
    }
}
