//! The life cycle of a phone's app: it leaves the foreground, is suspended or killed, and may be
//! launched in the background before it returns.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::plan::action::{Action, Suspend};
use crate::plan::limits::{LimitError, check_duration};
use crate::time::{VirtualDuration, VirtualTime, list_round_durations};

/// A period for which an app runs in the background, and what the system then does with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackgroundTime {
    /// The app is told this time. It is no period of the step, so no pause of the plan stretches it.
    pub limit: VirtualDuration,
    /// Whether the app is killed after `limit`, instead of being suspended.
    pub is_killed: bool,
}

impl BackgroundTime {
    fn list_simpler_times(self) -> impl Iterator<Item = Self> {
        let suspension = self.is_killed.then_some(Self {
            is_killed: false,
            ..self
        });
        let limits = list_round_durations(VirtualDuration::from_millis(1), self.limit);
        suspension
            .into_iter()
            .chain(limits.map(move |limit| Self { limit, ..self }))
    }
}

impl fmt::Display for BackgroundTime {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let outcome = if self.is_killed {
            "killed"
        } else {
            "suspended"
        };
        write!(formatter, "it is {outcome} after {}", self.limit)
    }
}

/// The client's app leaves the foreground. Its edits and reads wait until it returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::background", deny_unknown_fields)]
pub struct Background {
    /// The client whose processes are told.
    pub client: ClientId,
    /// The time until the app returns, which may be less than the limit of `time`.
    pub duration: VirtualDuration,
    /// It has no effect on an app that already is in the background.
    pub time: BackgroundTime,
}

impl ActionKind for Background {
    declare_properties! {
        name: "background",
        node: client,
        client: client, duration: duration,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "{} is in the background for {}",
            self.client, self.duration
        )?;
        if self.time.limit < self.duration {
            write!(output, "; {}", self.time)?;
        }
        Ok(())
    }

    fn check_values(&self) -> Result<(), LimitError> {
        check_duration("limit", self.time.limit)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let has_effect = environment.enter_background(self.time.limit, self.time.is_killed);
        environment.count_fault(FaultKind::Background, has_effect.into());
        environment.schedule_end(self.duration);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.leave_background();
    }

    fn restarts_process(&self) -> bool {
        self.time.is_killed && self.time.limit < self.duration
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let times = self.time.list_simpler_times();
        times.map(|time| Self { time, ..*self }.into()).collect()
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Suspend {
            client: self.client,
            duration: self.duration,
        };
        Some(WeakerFault {
            kind: FaultKind::Suspension,
            at,
            action: weaker.into(),
        })
    }
}

/// The system lets an app run that a [`Background`] step has suspended or killed, as for a push
/// message or a periodic refresh. It has no effect on any other app.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::launch_in_background", deny_unknown_fields)]
pub struct LaunchInBackground {
    /// The client whose processes resume or start.
    pub client: ClientId,
    /// How long they run.
    pub time: BackgroundTime,
}

impl ActionKind for LaunchInBackground {
    declare_properties! {
        name: "background_launch",
        node: client,
        client: client,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "{} is launched in the background; {}",
            self.client, self.time
        )
    }

    fn check_values(&self) -> Result<(), LimitError> {
        check_duration("limit", self.time.limit)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let has_effect = environment.launch_in_background(self.time.limit, self.time.is_killed);
        environment.count_fault(FaultKind::Background, has_effect.into());
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let times = self.time.list_simpler_times();
        times.map(|time| Self { time, ..*self }.into()).collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
