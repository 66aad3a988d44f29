//! A tab makes its client's last edit offline and closes, so that another tab must upload the edit.
//!
//! In half of the chains the first attempt to store the edit fails, so the other tabs must learn of a
//! write that a retry has made.

use std::collections::BTreeSet;

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::ClientId;
use syncsim_core::plan::action::{StorageError, Tab, TabChange};
use syncsim_core::plan::{Action, StorageCondition, StorageFailure};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::generator::{Generator, choose_value};

/// One client with tabs in this many has the chain.
const CLIENTS_PER_CHAIN: u64 = 2;
/// From the edit until its tab closes.
const CLOSE_DELAY: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_secs(1),
    VirtualDuration::from_secs(120),
);

impl Generator<'_> {
    pub(super) fn add_tab_handovers(&mut self, key: RandomKey) {
        if self.scenario.devices.tab_change_count.is_zero()
            || !self.may_chain_fault(FaultKind::Offline)
        {
            return;
        }
        for (index, client) in self.list_last_edits_in_tabs() {
            let time = self.steps[index].at;
            let key = key.derive(client.0.into());
            if key.draw_below(CLIENTS_PER_CHAIN) != 0 {
                continue;
            }
            let delay = CLOSE_DELAY
                .sample(key.derive_named("delay"))
                .min(self.end - time);
            self.add_offline_period(time, client, delay + self.draw_outage_duration(key), key);
            let tabs = self.topology.list_node_processes(client.into());
            let tab = choose_value(key.derive_named("tab"), &tabs);
            self.steps[index].process = Some(tab);
            let change = TabChange::Close;
            self.add_process_step(time + delay, Tab { client, change }.into(), Some(tab));
            self.add_failed_write(
                time,
                client,
                VirtualDuration(delay.0 / 2),
                key.derive_named("error"),
            );
        }
    }

    /// Returns the index of the last edit of each client that opens a tab.
    fn list_last_edits_in_tabs(&self) -> Vec<(usize, ClientId)> {
        let (edits, faults) = self.steps.split_at(self.edit_count);
        let mut clients: BTreeSet<_> = (faults.iter())
            .filter_map(|step| match step.action {
                Action::Tab(tab) => Some(tab.client),
                _ => None,
            })
            .collect();
        (edits.iter().enumerate().rev())
            .filter_map(|(index, step)| Some((index, step.action.get_edit()?.client)))
            .filter(|(_, client)| clients.remove(client))
            .collect()
    }

    fn add_failed_write(
        &mut self,
        at: VirtualTime,
        client: ClientId,
        duration: VirtualDuration,
        key: RandomKey,
    ) {
        if self.scenario.storage.client_error_count.is_zero()
            || !self.features.is_fault_allowed(FaultKind::StorageError)
            || key.draw_below(2) == 0
        {
            return;
        }
        let failures = [
            StorageFailure::DiskFull,
            StorageFailure::Write,
            StorageFailure::Sync,
        ];
        let error = StorageError {
            node: client.into(),
            condition: StorageCondition {
                failure: choose_value(key.derive_named("failure"), &failures),
                skip_count: 0,
                is_transient: false,
            },
            duration,
        };
        self.add_step(at, error.into());
    }
}
