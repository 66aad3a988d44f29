//! Crashes, storage latency and the engine's own fault points.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, CrashTrigger, EffectKind, UnsyncedWrites};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::fault_pairs::FaultKeys;
use super::{Generator, choose_value};

impl Generator<'_> {
    pub(super) fn add_storage_conditions(&mut self) {
        let latency = self
            .features
            .vary_latency("sync_latency", &self.scenario.storage.sync_latency);
        self.add_step(VirtualTime::default(), Action::SyncLatency { latency });
        for name in &self.features.contract.fault_points {
            let key = self.key.derive_named("fault_points").derive_named(name);
            let probability = self.scenario.fault_points.probability.sample(key);
            if probability > Probability::ZERO
                && self.features.is_selected(&format!("fault_point:{name}"))
            {
                self.add_step(
                    VirtualTime::default(),
                    Action::FaultPoint {
                        name: name.clone(),
                        probability,
                    },
                );
            }
        }
    }

    pub(super) fn draw_downtime(&self, key: RandomKey) -> VirtualDuration {
        let downtimes = &self.scenario.crashes.downtime;
        downtimes.sample(key.derive_named("downtime"))
    }

    /// Returns what the power loss with this `key` does to unsynced writes.
    pub(super) fn draw_power_loss(&self, key: RandomKey) -> UnsyncedWrites {
        match draw_unsynced_writes(self.draw_torn_probability(), key.derive_named("writes")) {
            UnsyncedWrites::Keep => UnsyncedWrites::Lose,
            power_loss => power_loss,
        }
    }

    fn draw_torn_probability(&self) -> Probability {
        if !(self.features).is_fault_enabled("torn_writes", FaultKind::TornWrite) {
            return Probability::ZERO;
        }
        let probabilities = &self.scenario.crashes.torn_write_probability;
        probabilities.sample(self.key.derive_named("torn_writes"))
    }

    pub(super) fn add_crashes(&mut self, keys: &FaultKeys) {
        let torn_probability = self.draw_torn_probability();
        for (kind, keys) in [
            (FaultKind::BackendCrash, &keys.backend_crashes),
            (FaultKind::ClientCrash, &keys.client_crashes),
        ] {
            for &key in keys {
                let downtime = self.draw_downtime(key);
                let moment = self.moments.draw_period(downtime, key);
                let node = if kind == FaultKind::BackendCrash {
                    NodeId::Backend
                } else {
                    moment.client.into()
                };
                let trigger =
                    draw_trigger(node, key.derive_named("trigger")).filter(|_| moment.is_aimed);
                // Only tearing keeps a rename or a deletion and loses the writes before it.
                let follows_deletion =
                    trigger.is_some_and(|trigger| trigger.after_effect == EffectKind::Delete);
                let unsynced_writes = if follows_deletion && torn_probability > Probability::ZERO {
                    UnsyncedWrites::Tear
                } else {
                    draw_unsynced_writes(torn_probability, key.derive_named("writes"))
                };

                let at = if trigger.is_some() {
                    moment.start
                } else {
                    moment.time
                };
                self.add_step(
                    at,
                    Action::Crash {
                        node,
                        trigger,
                        unsynced_writes,
                        downtime,
                    },
                );
                self.moments.record_return(at + downtime, moment.client);
            }
        }
    }
}

fn draw_unsynced_writes(torn_probability: Probability, key: RandomKey) -> UnsyncedWrites {
    use UnsyncedWrites::{Keep, KeepPrefix, Lose, Tear};
    if key.draw_bool(torn_probability) {
        Tear
    } else {
        choose_value(key.derive(0), &[Lose, Lose, Keep, KeepPrefix])
    }
}

/// A trigger on a rare kind of effect reaches rare code, such as compaction, however long that takes.
fn draw_trigger(node: NodeId, key: RandomKey) -> Option<CrashTrigger> {
    use EffectKind::{
        Acknowledgement, Any, Connect, Delete, Send, Storage, SyncCompletion, SyncStart, Write,
    };
    let after_effect = choose_value(
        key,
        &[
            None,
            None,
            Some(Any),
            Some(Any),
            Some(Storage),
            Some(Write),
            Some(Delete),
            Some(SyncStart),
            Some(SyncCompletion),
            Some(Send),
            Some(Acknowledgement),
            Some(Connect),
        ],
    )?;
    let after_effect = match (node, after_effect) {
        // A backend answers; it rarely connects, and its acknowledgements are messages.
        (NodeId::Backend, Acknowledgement | Connect) => Send,
        _ => after_effect,
    };
    let counts: &[u32] = match after_effect {
        Any | Storage => &[1, 2, 3, 4, 5, 6, 8, 12],
        _ => &[1, 1, 1, 1, 2, 2, 3, 5],
    };
    Some(CrashTrigger {
        after_effect,
        count: choose_value(key.derive(0), counts),
    })
}
