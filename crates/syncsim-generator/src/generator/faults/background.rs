//! Periods in which an app is in the background, and the launches within them.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::ClientId;
use syncsim_core::plan::MAX_DURATION;
use syncsim_core::plan::action::{Background, BackgroundTime, LaunchInBackground};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualDuration;

use super::FaultGenerator;
use crate::generator::reads::LOAD_TIME;
use crate::generator::{Generator, choose_value};
use crate::scenario::Scenario;

pub(super) const BACKGROUND: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !get_background_count(scenario).is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_background_periods()),
};

/// One in this many periods of running in the background ends with a kill.
const PERIODS_PER_KILL: u64 = 3;
/// In one in this many periods, the app runs on for its `persistence_delay` and is then killed, as after playing
/// audio. Only then must it have stored what it showed, although its timers ran in the background alone.
const PERIODS_PER_LONG_RUN: u64 = 4;

fn get_background_count(scenario: &Scenario) -> &Distribution<u32> {
    let devices = &scenario.devices;
    devices
        .background_count
        .as_ref()
        .unwrap_or(&devices.suspension_count)
}

impl Generator<'_> {
    fn add_background_periods(&mut self) {
        let count = get_background_count(self.scenario);
        let durations = &self.scenario.devices.background_duration;
        for key in self.draw_fault_keys("backgrounds", FaultKind::Background, count) {
            let mut duration = durations.sample(key.derive_named("duration"));
            let target = self
                .targeting
                .draw_period(FaultKind::Background, duration, key);
            let client = target.client;
            let mut time = self.draw_background_time(client, key);
            if key
                .derive_named("long run")
                .draw_below(PERIODS_PER_LONG_RUN)
                == 0
            {
                let delay = self
                    .features
                    .contracts
                    .get_contract(client)
                    .persistence_delay;
                time.limit = (time.limit + delay + LOAD_TIME).min(MAX_DURATION);
                time.is_killed = self.features.is_allowed_on(client, FaultKind::ClientCrash);
                duration = (duration + time.limit).min(MAX_DURATION);
            }
            self.add_step(
                target.time,
                Background {
                    client,
                    duration,
                    time,
                }
                .into(),
            );

            let end = (target.time + duration).min(self.end);
            let mut expiry = target.time + time.limit;
            for index in 0..choose_value(key.derive_named("launch_count"), &[0, 0, 1, 1, 2, 3]) {
                if expiry >= end {
                    break;
                }
                let key = key.derive_named("launch").derive(index);
                let time = self.draw_background_time(client, key);
                // In a third of the launches, the user opens the app while it still runs.
                let max_lead = if key.derive(0).draw_below(3) == 0 {
                    time.limit.min(end - expiry)
                } else {
                    end - expiry
                };
                let delay = (end - expiry).0 - key.derive(1).draw_below(max_lead.0);
                let at = expiry + VirtualDuration(delay);
                self.add_step(at, LaunchInBackground { client, time }.into());
                self.targeting.record_return(at, client);
                expiry = at + time.limit;
            }
            self.targeting.record_return(end, client);
        }
    }

    fn draw_background_time(&self, client: ClientId, key: RandomKey) -> BackgroundTime {
        let limits = &self.scenario.devices.background_time_limit;
        BackgroundTime {
            limit: limits.sample(key.derive_named("limit")),
            is_killed: key.derive_named("kill").draw_below(PERIODS_PER_KILL) == 0
                && self.features.is_allowed_on(client, FaultKind::ClientCrash),
        }
    }
}
