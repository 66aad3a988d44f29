//! Offline periods and faults of connections.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::{Distribution, Sampler};
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::Action;
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::fault_pairs::FaultKeys;
use super::{Generator, choose_value};

/// The period within which all clients return from a reconnect storm.
const STORM_RECONNECT_WINDOW: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(1),
    VirtualDuration::from_secs(5),
);

impl Generator<'_> {
    fn get_silent_probability(&self) -> Probability {
        if !self
            .features
            .is_fault_enabled("silent_offline", FaultKind::HalfOpenConnection)
        {
            return Probability::ZERO;
        }
        self.scenario
            .connectivity
            .silent_probability
            .sample(self.key.derive_named("silent_offline"))
    }

    pub(super) fn add_offline_period(
        &mut self,
        at: VirtualTime,
        client: ClientId,
        duration: VirtualDuration,
        key: RandomKey,
    ) {
        let silent = key
            .derive_named("silent")
            .draw_bool(self.get_silent_probability());
        self.add_step(
            at,
            Action::Offline {
                client,
                duration,
                silent,
            },
        );
        self.moments.record_return(at + duration, client);
    }

    /// Alternates each client between online and offline periods.
    pub(super) fn add_offline_cycles(&mut self) {
        let connectivity = &self.scenario.connectivity;
        let (Some(online), Some(offline)) = (
            &connectivity.online_duration,
            &connectivity.offline_duration,
        ) else {
            return;
        };
        if !self
            .features
            .is_fault_enabled("offline_cycles", FaultKind::Offline)
        {
            return;
        }
        let samplers = [("online", online), ("offline", offline)]
            .map(|(name, period)| (Sampler::new(period), self.features.draw_factor(name, 16)));
        for client in self.list_clients() {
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

    pub(super) fn draw_outage_duration(&self, key: RandomKey) -> VirtualDuration {
        let durations = &self.scenario.connectivity.outage_duration;
        durations.sample(key.derive_named("duration"))
    }

    /// Takes all clients offline together and brings them back almost together.
    pub(super) fn add_reconnect_storms(&mut self) {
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

    pub(super) fn add_shared_outage(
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
    pub(super) fn add_outages(&mut self, keys: &FaultKeys) {
        for &key in &keys.outages {
            let duration = self.draw_outage_duration(key);
            let moment = self.moments.draw_period(duration, key);
            self.add_offline_period(moment.time, moment.client, duration, key);
        }
    }

    pub(super) fn add_connection_faults(&mut self) {
        let connectivity = &self.scenario.connectivity;
        for key in self.draw_fault_keys(
            "resets",
            FaultKind::ConnectionReset,
            &connectivity.reset_count,
        ) {
            let moment = self.moments.draw_period(VirtualDuration::ZERO, key);
            self.add_step(
                moment.time,
                Action::ResetConnections {
                    client: moment.client,
                },
            );
            self.moments.record_return(moment.time, moment.client);
        }
        for key in self.draw_fault_keys(
            "half_open",
            FaultKind::HalfOpenConnection,
            &connectivity.half_open_count,
        ) {
            let moment = self.moments.draw_period(VirtualDuration::ZERO, key);
            let client = moment.client;
            let notified = choose_value(key, &[None, Some(NodeId::Backend), Some(client.into())]);
            self.add_step(
                moment.time,
                Action::HalfOpenConnections { client, notified },
            );
            let timeout = self.features.contract.transport_timeout;
            let is_notified = notified == Some(client.into());
            self.moments.record_return(
                if is_notified {
                    moment.time
                } else {
                    moment.time + timeout
                },
                client,
            );
        }
    }
}
