//! Offline periods.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::{Distribution, Sampler};
use syncsim_core::id::ClientId;
use syncsim_core::plan::{Action, action};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::Generator;
use crate::generator::aiming::fault_keys::FaultKeys;

pub(super) const OFFLINE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        let connectivity = &scenario.connectivity;
        connectivity.offline_duration.is_some()
            || (scenario.client_classes.iter()).any(|class| class.offline_duration.is_some())
            || !connectivity.outage_count.is_zero()
            || !connectivity.absence_count.is_zero()
            || !connectivity.reconnect_storm_count.is_zero()
            || (scenario.phases.iter()).any(|phase| !phase.offline_client_count.is_zero())
    },
    add_initial_steps: Some(|generator| {
        generator.add_offline_cycles();
        generator.add_reconnect_storms();
    }),
    add_aimed_steps: Some(|generator, keys| generator.add_outages(keys)),
};

/// The period within which all clients return from a reconnect storm.
const STORM_RECONNECT_WINDOW: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(1),
    VirtualDuration::from_secs(5),
);

impl Generator<'_> {
    fn get_silent_probability(&self, client: ClientId) -> Probability {
        if !self
            .features
            .is_fault_enabled("silent_offline", FaultKind::HalfOpenConnection)
        {
            return Probability::ZERO;
        }
        let class = self.classes.find_class(client);
        (class.and_then(|class| class.silent_probability.as_ref()))
            .unwrap_or(&self.scenario.connectivity.silent_probability)
            .sample(self.key.derive_named("silent_offline"))
    }

    pub(in crate::generator) fn add_offline_period(
        &mut self,
        at: VirtualTime,
        client: ClientId,
        duration: VirtualDuration,
        key: RandomKey,
    ) {
        let silent = key
            .derive_named("silent")
            .draw_bool(self.get_silent_probability(client));
        self.add_step(
            at,
            Action::Offline(action::Offline {
                client,
                duration,
                silent,
            }),
        );
        self.targeting.record_return(at + duration, client);
    }

    /// Alternates each client between online and offline periods.
    fn add_offline_cycles(&mut self) {
        if !self
            .features
            .is_fault_enabled("offline_cycles", FaultKind::Offline)
        {
            return;
        }
        let connectivity = &self.scenario.connectivity;
        for client in self.list_clients() {
            let class = self.classes.find_class(client);
            let periods = match class.filter(|class| class.online_duration.is_some()) {
                Some(class) => (&class.online_duration, &class.offline_duration),
                None => (
                    &connectivity.online_duration,
                    &connectivity.offline_duration,
                ),
            };
            let (Some(online), Some(offline)) = periods else {
                continue;
            };
            let samplers = [("online", online), ("offline", offline)]
                .map(|(name, period)| (Sampler::new(period), self.features.draw_factor(name, 16)));
            let key = self
                .key
                .derive_named("offline_cycles")
                .derive(client.0.into());
            let mut time = VirtualTime::default();
            for cycle_index in 0.. {
                let key = key.derive(cycle_index);
                let [online, offline] = [0, 1].map(|index| {
                    let (sampler, divisor) = &samplers[index];
                    VirtualDuration((sampler.sample(key.derive(index as u64)).0 / divisor).max(1))
                });
                time = time + online;
                if time >= self.end || self.is_full() {
                    break;
                }
                self.add_offline_period(time, client, offline, key);
                time = time + offline;
            }
        }
    }

    pub(in crate::generator) fn draw_outage_duration(&self, key: RandomKey) -> VirtualDuration {
        let durations = &self.scenario.connectivity.outage_duration;
        durations.sample(key.derive_named("duration"))
    }

    /// Takes all clients offline together and brings them back almost together.
    fn add_reconnect_storms(&mut self) {
        let connectivity = &self.scenario.connectivity;
        for key in self.draw_fault_keys(
            "storms",
            FaultKind::Offline,
            &connectivity.reconnect_storm_count,
        ) {
            let duration = self.draw_outage_duration(key);
            let window = STORM_RECONNECT_WINDOW.sample(key.derive_named("window"));
            self.add_shared_outage(
                self.draw_time(key),
                self.list_clients(),
                duration,
                window,
                key,
            );
        }
    }

    pub(in crate::generator) fn add_shared_outage(
        &mut self,
        at: VirtualTime,
        clients: impl Iterator<Item = ClientId>,
        duration: VirtualDuration,
        reconnect_window: VirtualDuration,
        key: RandomKey,
    ) {
        for client in clients {
            let key = key.derive(client.0.into());
            let delay = VirtualDuration(key.draw_below(reconnect_window.0));
            self.add_offline_period(at, client, duration + delay, key);
        }
    }

    /// Adds offline periods that begin while a client is active.
    fn add_outages(&mut self, keys: &FaultKeys) {
        for &key in keys.list_keys(FaultKind::Offline) {
            let duration = self.draw_outage_duration(key);
            let target = self
                .targeting
                .draw_period(FaultKind::Offline, duration, key);
            self.add_offline_period(target.time, target.client, duration, key);
        }
    }
}
