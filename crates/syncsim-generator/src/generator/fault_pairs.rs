//! Pairs of faults in which one destroys or cuts off the copy that would have repaired the other.
//!
//! Two independent faults almost never hit the same edit in the right order. A pair takes both of
//! its faults from the scenario's counts, so a plan has no more faults than the scenario states.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, CrashTrigger, EffectKind, UnsyncedWrites, action};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::fault_keys::FaultKeys;
use super::moments::EditMoment;
use super::{Generator, choose_value};

/// One in this many of the possible aimed pairs of each kind is formed.
const PAIR_DIVISOR: u64 = 3;
/// From a restart until the recovered node has answered a retry.
const RETRY_DELAY: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(100),
    VirtualDuration::from_secs(120),
);
/// From an edit until its author has had the backend's answer.
const ANSWER_DELAY: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(100),
    VirtualDuration::from_secs(5),
);

/// From an edit until a peer has received it, even by polling.
const DELIVERY_DELAY: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_secs(40),
    VirtualDuration::from_secs(300),
);
/// A client that restarts during an outage stays offline at least this long.
const MIN_OFFLINE_TIME: VirtualDuration = VirtualDuration::from_secs(30);

/// How the author of an edit loses its own copy.
#[derive(Clone, Copy)]
enum AuthorFault {
    Wipe,
    Restore,
    PowerLoss,
}

impl Generator<'_> {
    /// Adds the pairs, and returns the faults that remain to be added one by one.
    pub(super) fn add_fault_pairs(&mut self) -> FaultKeys {
        let mut keys = self.draw_pairable_faults();
        for (outage_key, crash_key) in self.take_pairs(&mut keys.outages, &mut keys.client_crashes)
        {
            self.add_offline_restart(outage_key, crash_key);
        }
        for (is_backend, crash_keys) in [
            (true, &mut keys.backend_crashes),
            (false, &mut keys.client_crashes),
        ] {
            let max_count = crash_keys.len() / 2;
            let pair_count = self.draw_pair_count(&crash_keys[crash_keys.len() - max_count..]);
            let first_keys = take_keys(crash_keys, pair_count);
            for (first_key, second_key) in first_keys.zip(take_keys(crash_keys, pair_count)) {
                self.add_power_loss_after_crash(is_backend, first_key, second_key);
            }
        }
        for (fault, author_keys) in [
            (AuthorFault::Wipe, &mut keys.wipes),
            (AuthorFault::Restore, &mut keys.restores),
            (AuthorFault::PowerLoss, &mut keys.client_crashes),
        ] {
            for (author_key, backend_key) in self.take_pairs(author_keys, &mut keys.backend_crashes)
            {
                self.add_loss_of_both_copies(fault, backend_key, author_key);
            }
        }
        keys
    }

    fn draw_pairable_faults(&self) -> FaultKeys {
        let crashes = &self.scenario.crashes;
        let devices = &self.scenario.devices;
        let draw_keys = |name, kind, count| self.draw_fault_keys(name, kind, count).collect();
        FaultKeys {
            backend_crashes: draw_keys(
                "backend_crashes",
                FaultKind::BackendCrash,
                &crashes.backend_crash_count,
            ),
            client_crashes: draw_keys(
                "client_crashes",
                FaultKind::ClientCrash,
                &crashes.client_crash_count,
            ),
            outages: draw_keys(
                "outages",
                FaultKind::Offline,
                &self.scenario.connectivity.outage_count,
            ),
            wipes: draw_keys("wipes", FaultKind::Wipe, &devices.wipe_count),
            restores: draw_keys("restores", FaultKind::Restore, &devices.restore_count),
        }
    }

    fn take_pairs(
        &self,
        first_keys: &mut Vec<RandomKey>,
        second_keys: &mut Vec<RandomKey>,
    ) -> impl Iterator<Item = (RandomKey, RandomKey)> + use<> {
        let max_count = first_keys.len().min(second_keys.len());
        let pair_count = self.draw_pair_count(&first_keys[..max_count]);
        take_keys(first_keys, pair_count).zip(take_keys(second_keys, pair_count))
    }

    /// `keys` has one key for each possible pair.
    fn draw_pair_count(&self, keys: &[RandomKey]) -> usize {
        let is_paired = |key: &&RandomKey| {
            let key = key.derive_named("pair");
            self.moments.draw_is_aimed(key) && key.derive(0).draw_below(PAIR_DIVISOR) == 0
        };
        keys.iter().filter(is_paired).count()
    }

    /// A client restarts without a network, so it has only its own disk. Either an author loses
    /// power as it acknowledges an edit, or a peer's process crashes once it must have stored one.
    fn add_offline_restart(&mut self, outage_key: RandomKey, crash_key: RandomKey) {
        let edit = self.moments.draw_edit(crash_key);
        let is_author = crash_key.derive_named("author").draw_below(2) == 0;
        let (at, client, trigger, unsynced_writes) = if is_author {
            let trigger = CrashTrigger {
                after_effect: EffectKind::Acknowledgement,
                count: 1,
            };
            let power_loss = self.draw_power_loss(crash_key);
            (edit.time, edit.client, Some(trigger), power_loss)
        } else {
            let delay = DELIVERY_DELAY.sample(crash_key.derive_named("delay"))
                + self.features.contract.persistence_delay;
            let peer = self
                .moments
                .draw_peer(edit.client, edit.notebook, crash_key);
            let at = (edit.time + delay).min(self.end);
            (at, peer, None, UnsyncedWrites::Keep)
        };
        let downtime = self.draw_downtime(crash_key);
        let duration = self
            .draw_outage_duration(outage_key)
            .max(downtime + MIN_OFFLINE_TIME);
        self.add_offline_period(at, client, duration, outage_key);
        let crash = Action::Crash(action::Crash {
            node: client.into(),
            trigger,
            unsynced_writes,
            downtime,
        });
        self.add_step(at, crash);
    }

    /// The backend loses power right after it has answered an edit. Before it is back, the author
    /// loses the copy that it would have sent again.
    fn add_loss_of_both_copies(
        &mut self,
        fault: AuthorFault,
        backend_key: RandomKey,
        author_key: RandomKey,
    ) {
        let EditMoment {
            time: start,
            client,
            ..
        } = self.moments.draw_edit(backend_key);
        let answer_delay = ANSWER_DELAY.sample(author_key.derive_named("delay"));
        let trigger = CrashTrigger {
            after_effect: EffectKind::Send,
            count: choose_value(backend_key.derive_named("trigger"), &[1, 1, 2, 3]),
        };
        let crash = Action::Crash(action::Crash {
            node: NodeId::Backend,
            trigger: Some(trigger),
            unsynced_writes: UnsyncedWrites::Lose,
            downtime: self.draw_downtime(backend_key),
        });
        self.add_step(start, crash);

        let downtime = self.draw_downtime(author_key);
        let fault_time = start + answer_delay;
        match fault {
            AuthorFault::Wipe => {
                self.add_step(fault_time, Action::Wipe(action::Wipe { client, downtime }))
            }
            AuthorFault::Restore => {
                let backup_age = self.draw_backup_age(author_key).max(answer_delay);
                let backup_time = VirtualTime(fault_time.0.saturating_sub(backup_age.0));
                let restore = Action::Restore(action::Restore {
                    client,
                    backup_age: fault_time - backup_time,
                    downtime,
                });
                self.add_step(backup_time, restore);
            }
            AuthorFault::PowerLoss => {
                let power_loss = Action::Crash(action::Crash {
                    node: client.into(),
                    trigger: None,
                    unsynced_writes: UnsyncedWrites::Lose,
                    downtime,
                });
                self.add_step(fault_time, power_loss);
            }
        }
        self.moments.record_return(fault_time + downtime, client);
    }

    /// A process crashes between a write and its sync. Its successor reads that write and may act
    /// on it, and then the device loses power before its next sync completes.
    fn add_power_loss_after_crash(
        &mut self,
        is_backend: bool,
        crash_key: RandomKey,
        power_loss_key: RandomKey,
    ) {
        let EditMoment {
            time: start,
            client,
            ..
        } = self.moments.draw_edit(crash_key);
        let node = match is_backend {
            true => NodeId::Backend,
            false => client.into(),
        };
        let at_next_sync = Some(CrashTrigger {
            after_effect: EffectKind::SyncStart,
            count: 1,
        });
        let downtime = self.draw_downtime(crash_key);
        let crash = Action::Crash(action::Crash {
            node,
            trigger: at_next_sync,
            unsynced_writes: UnsyncedWrites::Keep,
            downtime,
        });
        self.add_step(start, crash);

        let retry_delay = RETRY_DELAY.sample(power_loss_key.derive_named("delay"));
        let after_next_promise = Some(CrashTrigger {
            after_effect: match is_backend {
                true => EffectKind::Send,
                false => EffectKind::Acknowledgement,
            },
            count: 1,
        });
        let (delay, trigger) = choose_value(
            power_loss_key.derive_named("trigger"),
            &[
                (VirtualDuration::ZERO, at_next_sync),
                (VirtualDuration::ZERO, after_next_promise),
                (retry_delay, at_next_sync),
                (retry_delay, None),
            ],
        );
        let power_loss_time = start + downtime + delay;
        let downtime = self.draw_downtime(power_loss_key);
        let power_loss = Action::Crash(action::Crash {
            node,
            trigger,
            unsynced_writes: self.draw_power_loss(power_loss_key),
            downtime,
        });
        self.add_step(power_loss_time, power_loss);
        self.moments
            .record_return(power_loss_time + downtime, client);
    }
}

fn take_keys(keys: &mut Vec<RandomKey>, count: usize) -> impl Iterator<Item = RandomKey> + use<> {
    keys.split_off(keys.len() - count).into_iter()
}
