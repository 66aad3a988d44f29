//! Late joins, suspensions, wipes and restores.

use super::{Generator, shuffle_clients};
use crate::contract::FaultKind;
use crate::plan::Action;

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
            let at = self.draw_time(key);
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

    pub(super) fn add_disk_replacements(&mut self) {
        let (devices, downtimes) = (&self.scenario.devices, &self.scenario.crashes.downtime);
        for key in self.draw_fault_keys("wipes", FaultKind::Wipe, &devices.wipe_count) {
            let downtime = downtimes.sample(key.derive_named("downtime"));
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
        for key in self.draw_fault_keys("restores", FaultKind::Restore, &devices.restore_count) {
            let backup_age = devices.backup_age.sample(key.derive_named("backup_age"));
            let downtime = downtimes.sample(key.derive_named("downtime"));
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
