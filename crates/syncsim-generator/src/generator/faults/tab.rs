//! Further processes of clients, their life cycles, and which of them makes each edit.

use std::collections::BTreeMap;

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::index::{MAX_NODE_PROCESS_COUNT, ProcessIndex};
use syncsim_core::plan::Action;
use syncsim_core::plan::action::{Tab, TabChange};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};

pub(super) const TAB: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.devices.tab_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_tabs()),
};

const RELOAD_TIME: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(1),
    VirtualDuration::from_secs(3),
);

/// An edit that follows another of its client and notebook within this time may become simultaneous.
const MAX_BURST_GAP: VirtualDuration = VirtualDuration::from_secs(10);

/// Between simultaneous edits: none, less than a notification takes, about a sync, and a round trip.
const SIMULTANEOUS_EDIT_GAPS: [VirtualDuration; 4] = [
    VirtualDuration::ZERO,
    VirtualDuration(300),
    VirtualDuration::from_millis(4),
    VirtualDuration::from_millis(60),
];

impl Generator<'_> {
    /// Gives each edit, read and crash of a client with tabs to one of them, and aims some edits at
    /// the time of an edit in another.
    pub(in crate::generator) fn distribute_steps_over_tabs(&mut self) {
        let mut client_tabs = BTreeMap::new();
        for step in &self.steps[self.edit_count..] {
            if let Action::Tab(Tab { client, .. }) = step.action {
                let node = NodeId::Client(client);
                client_tabs
                    .entry(node)
                    .or_insert_with(|| self.topology.list_node_processes(node));
            }
        }
        if client_tabs.is_empty() {
            return;
        }
        let key = self.key.derive_named("tab_steps");
        let mut previous_edits = BTreeMap::new();
        for step in &mut self.steps {
            let is_process_step = matches!(
                step.action,
                Action::Edit(_) | Action::Read(_) | Action::Crash(_)
            );
            // A chain of faults may have selected the process.
            let node =
                (step.action.find_node()).filter(|_| is_process_step && step.process.is_none());
            let Some(tabs) = node.and_then(|node| client_tabs.get(&node)) else {
                continue;
            };
            // A read or a crash that is aimed at an edit has its time, and so gets its process.
            let mut index = key.derive(step.at.0 / 1_000).draw_below(tabs.len() as u64) as usize;
            if let Some(edit) = step.action.get_edit() {
                let key = key.derive_named("simultaneous").derive(step.id.0.into());
                let previous_edit =
                    previous_edits.insert((edit.client, edit.notebook), (step.at, index));
                if let Some((time, previous_index)) = previous_edit
                    && step.at <= time + MAX_BURST_GAP
                    && self.targeting.draw_is_aimed(key)
                    && key.derive(0).draw_below(4) == 0
                {
                    step.at = step
                        .at
                        .min(time + choose_value(key.derive(1), &SIMULTANEOUS_EDIT_GAPS));
                    index = (previous_index + 1) % tabs.len();
                }
            }
            step.process = Some(tabs[index]);
        }
    }

    fn add_tabs(&mut self) {
        let devices = &self.scenario.devices;

        let mut client_tabs = BTreeMap::<ClientId, Vec<ProcessIndex>>::new();
        for key in self.draw_fault_keys("tabs", FaultKind::Tab, &devices.tab_count) {
            let target = self.targeting.draw_target(FaultKind::Tab, key);
            let client = target.client;
            let contract = self.features.contracts.get_contract(client);
            let max_count =
                (contract.max_client_process_count as usize).min(MAX_NODE_PROCESS_COUNT);
            if self.topology.list_node_processes(client.into()).len() >= max_count {
                continue;
            }
            let tab = self.topology.add_tab(client);
            client_tabs.insert(client, self.topology.list_node_processes(client.into()));
            // Two tabs start together on an empty disk, one joins earlier, or it meets activity.
            let earlier_time = VirtualTime(key.derive_named("time").draw_below(target.start.0 + 1));
            let times = [VirtualTime(0), earlier_time, earlier_time, target.time];
            self.add_tab_step(
                choose_value(key.derive_named("opening"), &times),
                client,
                tab,
                TabChange::Open,
            );
        }
        if client_tabs.is_empty() {
            return;
        }
        let mut edits = Vec::new();
        for step in &self.steps[..self.edit_count] {
            let edit = step
                .action
                .get_edit()
                .filter(|edit| client_tabs.contains_key(&edit.client));
            edits.extend(edit.map(|edit| (step.at, edit.client)));
        }
        let clients: Vec<_> = client_tabs.keys().copied().collect();
        for key in self.draw_fault_keys("tab_changes", FaultKind::Tab, &devices.tab_change_count) {
            let (time, client) = if !edits.is_empty() && self.targeting.draw_is_aimed(key) {
                let (time, client) = choose_value(key.derive_named("edit"), &edits);
                (time + self.targeting.draw_reaction_delay(key), client)
            } else {
                (
                    self.draw_time(key),
                    choose_value(key.derive_named("client"), &clients),
                )
            };
            let tab = choose_value(key.derive_named("tab"), &client_tabs[&client]);
            self.add_tab_change(time, client, tab, key);
        }
    }

    fn add_tab_change(
        &mut self,
        time: VirtualTime,
        client: ClientId,
        tab: ProcessIndex,
        key: RandomKey,
    ) {
        let duration_key = key.derive_named("duration");
        let duration = self
            .scenario
            .devices
            .tab_freeze_duration
            .sample(duration_key);
        let change = choose_value(
            key.derive_named("change"),
            &[
                TabChange::Close,
                TabChange::Reload(RELOAD_TIME.sample(duration_key)),
                TabChange::Freeze(duration),
            ],
        );
        self.add_tab_step(time, client, tab, change);
        // A tab that opens again could repair what the others have failed to take over.
        if change == TabChange::Close && key.derive_named("reopening").draw_below(2) == 0 {
            self.add_tab_step(time + duration, client, tab, TabChange::Open);
        }
        self.targeting.record_return(time, client);
    }

    fn add_tab_step(
        &mut self,
        at: VirtualTime,
        client: ClientId,
        tab: ProcessIndex,
        change: TabChange,
    ) {
        self.add_process_step(at, Tab { client, change }.into(), Some(tab));
    }
}
