//! Late joins, suspensions, wipes and restores.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::Action;
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualDuration;

use super::fault_pairs::FaultKeys;
use super::{Generator, shuffle_clients};

impl Generator<'_> {
    /// At least one client runs from the start, so that the others have something to catch up on.
    pub(super) fn add_late_joins(&mut self) {
        let keys = self.draw_fault_keys(
            "late_joins",
            FaultKind::LateJoin,
            &self.scenario.devices.late_join_count,
        );
        let clients = shuffle_clients(self.key.derive_named("late_clients"), self.client_count);
        for (key, client) in keys.zip(clients.into_iter().skip(1)) {
            // The `recovery` oracle's new clients are wiped ones. Without wipes, a member that joins
            // at the barrier downloads the final state instead.
            let joins_at_barrier = !self.features.is_fault_allowed(FaultKind::Wipe)
                && key.derive_named("barrier").draw_below(2) == 0;
            let at = match joins_at_barrier {
                true => self.end,
                false => self.draw_time(key),
            };
            self.add_step(at, Action::JoinLate { client });
            self.moments.record_return(at, client);
        }
    }

    pub(super) fn add_suspensions(&mut self) {
        let devices = &self.scenario.devices;
        for key in self.draw_fault_keys(
            "suspensions",
            FaultKind::Suspension,
            &devices.suspension_count,
        ) {
            let duration = devices
                .suspension_duration
                .sample(key.derive_named("duration"));
            let moment = self.moments.draw_period(duration, key);
            self.add_step(
                moment.time,
                Action::Suspend {
                    client: moment.client,
                    duration,
                },
            );
            self.moments
                .record_return(moment.time + duration, moment.client);
        }
    }

    pub(super) fn draw_backup_age(&self, key: RandomKey) -> VirtualDuration {
        let backup_ages = &self.scenario.devices.backup_age;
        backup_ages.sample(key.derive_named("backup_age"))
    }

    pub(super) fn add_disk_replacements(&mut self, keys: &FaultKeys) {
        for &key in &keys.wipes {
            let downtime = self.draw_downtime(key);
            let moment = self.moments.draw_period(downtime, key);
            self.add_step(
                moment.time,
                Action::Wipe {
                    client: moment.client,
                    downtime,
                },
            );
            self.moments
                .record_return(moment.time + downtime, moment.client);
        }
        for &key in &keys.restores {
            let backup_age = self.draw_backup_age(key);
            let downtime = self.draw_downtime(key);
            let moment = self.moments.draw_period(backup_age + downtime, key);
            self.add_step(
                moment.time,
                Action::Restore {
                    client: moment.client,
                    backup_age,
                    downtime,
                },
            );
            self.moments
                .record_return(moment.time + backup_age + downtime, moment.client);
        }
    }
}
