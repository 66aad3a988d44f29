//! A proxy in front of the backend that refuses one request.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::engine::error_response::ErrorStatus;
use crate::id::{ClientId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::plan::action::{Action, ResetConnections};
use crate::time::VirtualTime;

/// A proxy answers one request of the client with `status`, and closes its connection. The backend
/// does not get that request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::refuse_request", deny_unknown_fields)]
pub struct RefuseRequest {
    /// The sender of the request.
    pub client: ClientId,
    /// The status of the response.
    pub status: ErrorStatus,
    /// The number of the client's requests that pass first.
    pub skip_count: u32,
}

impl ActionKind for RefuseRequest {
    declare_properties! {
        name: "permanent_error",
        client: client,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "a proxy answers {} to the next request of {}",
            self.status, self.client
        )?;
        match self.skip_count {
            0 => Ok(()),
            count => write!(output, ", after it has passed {count}"),
        }
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.enable_proxy();
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.refuse_request(self.client, self.status, self.skip_count);
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let status = ErrorStatus::BadRequest;
        Vec::from_iter((self.status != status).then(|| Self { status, ..*self }.into()))
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        Some(ResetConnections::create_weaker_fault(self.client, at))
    }

    fn get_skip_count(&self) -> u32 {
        self.skip_count
    }

    fn set_skip_count(&mut self, skip_count: u32) {
        self.skip_count = skip_count;
    }
}
