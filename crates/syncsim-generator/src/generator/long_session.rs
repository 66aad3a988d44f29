//! Plans in which every connection stays open for as long as the scenario allows.
//!
//! Faults and pauses renew each connection within hours, which hides whatever expires with its age:
//! a token, a subscription or a lease.

use syncsim_core::plan::{MAX_CLIENT_COUNT, MAX_DURATION};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::Generator;
use super::sessions::compute_session_time;
use crate::scenario::{NetworkOverride, Scenario};

/// One swarm seed in this many is a long session.
const SEEDS_PER_LONG_SESSION: u64 = 64;

/// The size of a plan that gives all the device time of a scenario to its fewest clients.
#[derive(Clone, Copy)]
pub(super) struct LongSession {
    pub client_count: u32,
    pub duration: VirtualDuration,
}

/// Returns `None` for most seeds, and for every seed of a scenario whose device time has no bound.
pub(super) fn draw_long_session(scenario: &Scenario, key: RandomKey) -> Option<LongSession> {
    let device_time = scenario.sessions.max_device_time.as_ref()?;
    let key = key.derive_named("long_session");
    (scenario.swarm && key.draw_below(SEEDS_PER_LONG_SESSION) == 0).then(|| {
        let min_client_count = scenario.client_count.get_bounds().0;
        let client_count = min_client_count.clamp(1, MAX_CLIENT_COUNT.into()) as u32;
        let max_duration = VirtualDuration(scenario.duration.get_bounds().1).min(MAX_DURATION);
        let max_device_time = VirtualDuration(device_time.get_bounds().1);
        LongSession {
            client_count,
            duration: compute_session_time(max_device_time, max_duration, client_count),
        }
    })
}

impl Generator<'_> {
    /// Adds the scenario's phases, and the faults that close no connection.
    pub(super) fn add_long_session_faults(&mut self) {
        let latency = self
            .features
            .vary_latency("latency", &self.scenario.network.latency);
        let conditions = NetworkOverride {
            latency: Some(latency),
            ..NetworkOverride::default()
        };
        let key = self.key.derive_named("network");
        self.add_global_conditions(VirtualTime::default(), None, &conditions, key);
        self.add_storage_conditions();
        self.add_clock_errors();
        self.add_clock_jumps();
        self.add_phases();
    }
}
