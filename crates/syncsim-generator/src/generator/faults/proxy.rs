//! The faults in which a proxy answers a client in place of the backend.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::engine::ErrorStatus;
use syncsim_core::id::ClientId;
use syncsim_core::plan::{Action, action};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualDuration;

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};

pub(super) const ERROR_RESPONSE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.network.error_response_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_error_responses()),
};

pub(super) const PERMANENT_ERROR: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.network.permanent_error_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_permanent_errors()),
};

pub(super) const STALE_RESPONSE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.network.stale_response_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_stale_responses()),
};

pub(super) const ALTERED_RESPONSE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.network.altered_response_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_altered_responses()),
};

impl Generator<'_> {
    fn add_error_responses(&mut self) {
        let network = &self.scenario.network;
        let count = &network.error_response_count;
        let keys = self.draw_fault_keys("error_responses", FaultKind::ErrorResponse, count);
        self.add_proxy_periods(
            FaultKind::ErrorResponse,
            keys,
            &network.error_response_duration,
            |key, client, duration| {
                let status = choose_value(key.derive_named("status"), ErrorStatus::ALL);
                // A rate limiter refuses a request before it forwards it.
                let is_handled = status != ErrorStatus::TooManyRequests
                    && key.derive_named("handled").draw_below(2) == 0;
                action::FailRequests {
                    client,
                    status,
                    is_handled,
                    duration,
                }
                .into()
            },
        );
    }

    fn add_permanent_errors(&mut self) {
        let count = &self.scenario.network.permanent_error_count;
        for key in self.draw_fault_keys("permanent_errors", FaultKind::PermanentError, count) {
            let target = self.targeting.draw_target(FaultKind::PermanentError, key);
            let fault = action::RefuseRequest {
                client: target.client,
                status: choose_value(key.derive_named("status"), ErrorStatus::PERMANENT),
                // An upload may follow a handshake or a pull.
                skip_count: choose_value(key.derive_named("skip"), &[0, 0, 0, 1, 1, 2, 3]),
            };
            self.add_step(target.start, fault.into());
        }
    }

    fn add_stale_responses(&mut self) {
        let network = &self.scenario.network;
        let count = &network.stale_response_count;
        let keys = self.draw_fault_keys("stale_responses", FaultKind::StaleResponse, count);
        self.add_proxy_periods(
            FaultKind::StaleResponse,
            keys,
            &network.stale_response_duration,
            |_, client, duration| action::RepeatResponses { client, duration }.into(),
        );
    }

    fn add_altered_responses(&mut self) {
        let network = &self.scenario.network;
        let count = &network.altered_response_count;
        let keys = self.draw_fault_keys("altered_responses", FaultKind::AlteredResponse, count);
        self.add_proxy_periods(
            FaultKind::AlteredResponse,
            keys,
            &network.altered_response_duration,
            |_, client, duration| action::AlterResponses { client, duration }.into(),
        );
    }

    /// An aimed period begins with the client's activity, so that it covers the first request.
    fn add_proxy_periods(
        &mut self,
        kind: FaultKind,
        keys: impl Iterator<Item = RandomKey>,
        durations: &Distribution<VirtualDuration>,
        create_action: fn(RandomKey, ClientId, VirtualDuration) -> Action,
    ) {
        for key in keys {
            let target = self.targeting.draw_target(kind, key);
            let duration = durations.sample(key.derive_named("duration"));
            self.add_step(target.start, create_action(key, target.client, duration));
            (self.targeting).record_return(target.start + duration, target.client);
        }
    }
}
