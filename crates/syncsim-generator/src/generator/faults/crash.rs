//! Process crashes and power losses that are not part of a pair.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, CrashTrigger, EffectKind, UnsyncedWrites, action};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::aiming::targeting::FaultTarget;
use crate::generator::{Generator, choose_value};

pub(super) const BACKEND_CRASH: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.crashes.backend_crash_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, keys| {
        generator.add_crashes(
            FaultKind::BackendCrash,
            keys.list_keys(FaultKind::BackendCrash),
        )
    }),
};

pub(super) const CLIENT_CRASH: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.crashes.client_crash_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, keys| {
        generator.add_crashes(
            FaultKind::ClientCrash,
            keys.list_keys(FaultKind::ClientCrash),
        )
    }),
};

/// A torn write is a property of a crash, and has no step of its own.
pub(super) const TORN_WRITE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.crashes.torn_write_probability.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: None,
};

impl Generator<'_> {
    pub(in crate::generator) fn draw_downtime(&self, key: RandomKey) -> VirtualDuration {
        let downtimes = &self.scenario.crashes.downtime;
        downtimes.sample(key.derive_named("downtime"))
    }

    /// Returns what the power loss with this `key` does to unsynced writes.
    pub(in crate::generator) fn draw_power_loss(&self, key: RandomKey) -> UnsyncedWrites {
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

    /// Returns a crash of `node` at `target`, and the time of its step.
    pub(super) fn draw_crash(
        &self,
        node: NodeId,
        target: FaultTarget,
        downtime: VirtualDuration,
        key: RandomKey,
    ) -> (VirtualTime, action::Crash) {
        let torn_probability = self.draw_torn_probability();
        let trigger = draw_trigger(node, key.derive_named("trigger")).filter(|_| target.is_aimed);
        // Only tearing keeps a rename or a deletion and loses the writes before it, or leaves a
        // part of a file that one write has filled.
        let needs_tearing = trigger.is_some_and(|trigger| {
            matches!(
                trigger.after_effect,
                EffectKind::Delete | EffectKind::FileStart
            )
        });
        let unsynced_writes = if needs_tearing && torn_probability > Probability::ZERO {
            UnsyncedWrites::Tear
        } else if trigger.is_some_and(|trigger| follows_acknowledgement(node, trigger))
            && key.derive_named("power_loss").draw_below(2) == 0
        {
            // This is the moment at which a missing sync shows, long before the writeback.
            UnsyncedWrites::Lose
        } else {
            draw_unsynced_writes(torn_probability, key.derive_named("writes"))
        };

        let at = if trigger.is_some() {
            target.start
        } else {
            target.time
        };
        let crash = action::Crash {
            node,
            trigger,
            unsynced_writes,
            downtime,
        };
        (at, crash)
    }

    fn add_crashes(&mut self, kind: FaultKind, keys: &[RandomKey]) {
        for &key in keys {
            let downtime = self.draw_downtime(key);
            let target = self.targeting.draw_period(kind, downtime, key);
            let node = if kind == FaultKind::BackendCrash {
                NodeId::Backend
            } else {
                target.client.into()
            };
            let (at, crash) = self.draw_crash(node, target, downtime, key);
            self.add_step(at, Action::Crash(crash));
            self.targeting.record_return(at + downtime, target.client);
        }
    }
}

/// A backend's acknowledgements are messages.
fn follows_acknowledgement(node: NodeId, trigger: CrashTrigger) -> bool {
    matches!(
        (node, trigger.after_effect),
        (NodeId::Backend, EffectKind::Send) | (_, EffectKind::Acknowledgement)
    )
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
        Acknowledgement, Any, Connect, Delete, FileStart, Send, Storage, SyncCompletion, SyncStart,
        Write,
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
        // A backend rarely connects, and its acknowledgements are messages.
        (NodeId::Backend, Connect) => FileStart,
        (NodeId::Backend, Acknowledgement) => Send,
        // `Storage` reaches a client's ordinary writes too.
        (NodeId::Client(_), Write) if key.derive_named("file_start").draw_below(2) == 0 => {
            FileStart
        }
        _ => after_effect,
    };
    let counts: &[u32] = match after_effect {
        Any | Storage => &[1, 2, 3, 4, 5, 6, 8, 12],
        FileStart => &[1, 1, 1, 2],
        Acknowledgement | Connect | Delete | Send | SyncCompletion | SyncStart | Write => {
            &[1, 1, 1, 1, 2, 2, 3, 5]
        }
    };
    Some(CrashTrigger {
        after_effect,
        count: choose_value(key.derive(0), counts),
    })
}
