//! A captive portal between a client and the backend.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::id::{ClientId, StepId};
use crate::plan::action::ResetConnections;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::time::{VirtualDuration, VirtualTime};

/// A captive portal answers each request of the client with its own page, and closes its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::alter_responses", deny_unknown_fields)]
pub struct AlterResponses {
    /// The sender of the requests.
    pub client: ClientId,
    /// The length of the period in which arriving requests are answered so.
    pub duration: VirtualDuration,
}

impl ActionKind for AlterResponses {
    declare_properties! {
        name: "altered_response",
        client: client, duration: duration,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "for {}, a captive portal answers {} with status 200 and its own page",
            self.duration, self.client
        )
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.enable_proxy();
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.begin_altered_responses(self.client);
        environment.schedule_end(self.duration);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.end_proxy_responses();
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        Some(ResetConnections::create_weaker_fault(self.client, at))
    }
}
