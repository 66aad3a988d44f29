//! Periods in which a proxy answers a client with errors.

use syncsim_core::contract::FaultKind;
use syncsim_core::engine::ErrorStatus;
use syncsim_core::plan::action;

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};

pub(super) const ERROR_RESPONSE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.network.error_response_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_error_responses()),
};

impl Generator<'_> {
    /// An aimed period begins with the client's activity, so that it covers the first request.
    fn add_error_responses(&mut self) {
        let network = &self.scenario.network;
        let count = &network.error_response_count;
        for key in self.draw_fault_keys("error_responses", FaultKind::ErrorResponse, count) {
            let target = self.targeting.draw_target(key);
            let status = choose_value(key.derive_named("status"), ErrorStatus::ALL);
            let duration = (network.error_response_duration).sample(key.derive_named("duration"));
            let fault = action::FailRequests {
                client: target.client,
                status,
                // A rate limiter refuses a request before it forwards it.
                is_handled: status != ErrorStatus::TooManyRequests
                    && key.derive_named("handled").draw_below(2) == 0,
                duration,
            };
            self.add_step(target.start, fault.into());
            (self.targeting).record_return(target.start + duration, target.client);
        }
    }
}
