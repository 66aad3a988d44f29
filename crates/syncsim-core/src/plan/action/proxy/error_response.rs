//! A proxy in front of the backend that answers a client's requests with an error.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::engine::error_response::ErrorStatus;
use crate::id::{ClientId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::plan::action::{Action, ResetConnections};
use crate::time::{VirtualDuration, VirtualTime};

/// A proxy answers each request of the client with `status`, and closes its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::fail_requests", deny_unknown_fields)]
pub struct FailRequests {
    /// The sender of the requests.
    pub client: ClientId,
    /// The status of the responses.
    pub status: ErrorStatus,
    /// Whether the backend still gets each request. Its response is then lost.
    pub is_handled: bool,
    /// The length of the period in which arriving requests fail.
    pub duration: VirtualDuration,
}

impl ActionKind for FailRequests {
    declare_properties! {
        name: "error_response",
        client: client, duration: duration,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let order = if self.is_handled { "after" } else { "before" };
        write!(
            output,
            "for {}, a proxy answers {} to {}, {order} the backend handles its request",
            self.duration, self.status, self.client
        )
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.enable_proxy();
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.begin_error_responses(self.client, self.status, self.is_handled);
        environment.schedule_end(self.duration);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.end_proxy_responses();
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let simplest = Self {
            status: ErrorStatus::ServiceUnavailable,
            is_handled: false,
            ..*self
        };
        let status = self.status;
        let is_handled = self.is_handled;
        let candidates = [
            simplest,
            Self { status, ..simplest },
            Self {
                is_handled,
                ..simplest
            },
        ];
        let candidates = candidates.into_iter().filter(|action| action != self);
        candidates.map(Action::from).collect()
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        Some(ResetConnections::create_weaker_fault(self.client, at))
    }
}
