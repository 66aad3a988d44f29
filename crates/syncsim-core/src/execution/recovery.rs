//! The two stages of the `recovery` oracle: restarts, then clients that start from an empty disk.
//!
//! Both use only faults of the contract and only members of the plan, so the backend never waits
//! for a client that exists for the oracle alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::checkers::oracle::digest::ClientStates;
use super::checkers::oracle::recovery::{self, StartKind};
use super::simulation::{Abort, Simulation};
use crate::contract::{AcknowledgementLevel, FaultKind};
use crate::engine::Engine;
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::Model;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualDuration;
use crate::world::process::crash::Crash;
use crate::world::scheduler::pending::{Cause, Input, Internal};
use crate::world::storage::WRITEBACK_DELAY;

pub(super) const RECOVERY_DOWNTIME: VirtualDuration = VirtualDuration::from_secs(1);
const MAX_WIPED_CLIENT_COUNT: usize = 8;
/// No further client is wiped once the wiped ones must download as many edits as the plan has, and
/// at least this many.
const MIN_DOWNLOAD_LIMIT: usize = 2_000;
/// Each [`FullWipe`] occurs in one of this many seeds.
const FULL_WIPE_INTERVAL: u64 = 8;
/// With more clients, the wiped ones are not among the restarted ones, and one stage serves both.
/// A stage costs the heartbeats of all clients.
const MAX_TWO_STAGE_CLIENT_COUNT: usize = 32;

/// When all clients are wiped while the backend restarts, so that only its storage can serve them. Of
/// more than [`MAX_WIPED_CLIENT_COUNT`] clients, some are wiped and the others are stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FullWipe {
    /// At its power loss, before a client can upload again what its disk lacks.
    BeforeRestarts,
    /// At a second restart, which reads what the first one has written.
    AfterRestarts,
}

impl<E: Engine> Simulation<'_, E> {
    /// Checks that restarted and new clients reach the state `settled`.
    pub(super) fn check_recovery(&mut self, settled: &ClientStates<E::Model>) -> Result<(), Abort> {
        let full_wipe = self.draw_full_wipe();
        let wipes_first = full_wipe == Some(FullWipe::BeforeRestarts);
        self.begin_recovery_stage();
        if self.survives_fault(FaultKind::BackendCrash) {
            if !wipes_first || self.is_state_acknowledged() {
                self.limit_backend_writeback();
            }
            self.has_backend_lost_writes =
                self.restart_for_recovery(NodeId::Backend, UnsyncedWrites::Lose)?;
        }
        if wipes_first {
            self.check_backend_copy(settled)?;
            self.begin_recovery_stage();
        }
        let restarted_clients = self.sample_clients();
        for &client in &restarted_clients {
            if self
                .world
                .contracts
                .survives_fault(client, FaultKind::ClientCrash)
            {
                // Only its processes crash: no engine survives losing every copy at once.
                self.restart_for_recovery(client.into(), UnsyncedWrites::Keep)?;
            }
        }
        let has_two_stages = self.plan.clients.len() <= MAX_TWO_STAGE_CLIENT_COUNT;
        let excluded_clients: &[_] = if has_two_stages {
            &[]
        } else {
            &restarted_clients
        };
        let new_clients = match wipes_first {
            true => Vec::new(),
            false => self.select_new_clients(excluded_clients),
        };
        if !has_two_stages {
            self.start_with_empty_disks(&new_clients)?;
        }
        self.finish_recovery_stage()?;
        self.check_started_clients(settled, &restarted_clients, StartKind::Restarted)?;
        if wipes_first {
            return Ok(());
        }

        if has_two_stages && !new_clients.is_empty() {
            self.begin_recovery_stage();
            self.start_with_empty_disks(&new_clients)?;
            if full_wipe.is_some() && self.survives_fault(FaultKind::BackendCrash) {
                self.restart_for_recovery(NodeId::Backend, UnsyncedWrites::Keep)?;
            }
            self.finish_recovery_stage()?;
        }
        self.check_started_clients(settled, &new_clients, StartKind::New)
    }

    /// Checks that new clients reach the state `settled` while no other client runs.
    pub(super) fn check_backend_copy(
        &mut self,
        settled: &ClientStates<E::Model>,
    ) -> Result<(), Abort> {
        // The power loss destroys the latest writes.
        let records = self.checkers.get_ledger().get_records().iter();
        let last_record = records.max_by_key(|record| record.acknowledged_backend_at);
        let mut stopped_clients = Vec::from_iter(self.plan.clients.iter().map(|client| client.id));
        let new_clients = match self.may_wipe_all_clients() {
            true => stopped_clients.clone(),
            false => self.select_wiped_clients(&[], last_record.map(|record| record.notebook)),
        };
        stopped_clients.retain(|client| !new_clients.contains(client));
        let duration = RECOVERY_DOWNTIME + self.get_settlement_timeout();
        for &client in &stopped_clients {
            let downtime = duration + RECOVERY_DOWNTIME;
            self.stop_for_recovery(client.into(), UnsyncedWrites::Keep, downtime)?;
        }
        self.start_with_empty_disks(&new_clients)?;
        self.run_until(self.world.now + duration)?;
        // A drain would outlast the downtime.
        if stopped_clients.is_empty() {
            self.drain_unless_transferring()?;
        }
        self.check_started_clients(settled, &new_clients, StartKind::New)
    }

    /// Returns whether the backend and every client survive `fault`.
    pub(super) fn survives_fault(&self, fault: FaultKind) -> bool {
        self.contract.survived_faults.contains(&fault)
    }

    /// Makes the backend's next power loss destroy what one right after the last `backend` acknowledgement
    /// could have. Settlement outlasts the writeback, which would otherwise hide every missing sync.
    /// What the backend wrote before that edit was made is written back in any case.
    pub(super) fn limit_backend_writeback(&mut self) {
        let records = self.checkers.get_ledger().get_records().iter();
        let candidates = records.map(|record| {
            let acknowledged_at = record.acknowledged_backend_at;
            let time = (record.time + WRITEBACK_DELAY).max(acknowledged_at.unwrap_or_default());
            (acknowledged_at.is_some(), time)
        });
        let writeback_end = candidates.max().map(|(_, time)| time.min(self.world.now));
        for &service in self
            .world
            .table
            .clone()
            .list_node_processes(NodeId::Backend)
        {
            self.world.get_device_mut(service).writeback_end = writeback_end;
        }
    }

    /// Returns whether the backend has promised all of the settled state to be durable. It may leave an
    /// edit that it never acknowledged, or an upload after its restore, to the writeback.
    fn is_state_acknowledged(&self) -> bool {
        let mut records = self.checkers.get_ledger().get_records().iter();
        self.world.get_backend_restore_count() == 0
            && records.all(|record| {
                record
                    .acknowledged_backend_at
                    .or(record.rejected_at)
                    .is_some()
            })
    }

    pub(super) fn begin_recovery_stage(&mut self) {
        self.begin_phase("recovery");
        self.begin_idle_period(self.world.now);
        self.resume_timers();
    }

    pub(super) fn finish_recovery_stage(&mut self) -> Result<(), Abort> {
        self.run_until(self.world.now + RECOVERY_DOWNTIME + self.get_settlement_timeout())?;
        self.drain_unless_transferring()
    }

    /// A drain stops the engine's timeouts, which would let a download finish that otherwise restarts forever.
    fn drain_unless_transferring(&mut self) -> Result<(), Abort> {
        if self.world.links.has_transfers() {
            return Ok(());
        }
        self.drain_events()
    }

    fn check_started_clients(
        &mut self,
        settled: &ClientStates<E::Model>,
        clients: &[ClientId],
        start_kind: StartKind,
    ) -> Result<(), Abort> {
        let recovered = self.observe_clients(clients)?;
        let ledger = self.checkers.get_ledger();
        let has_backend_lost_power = self.survives_fault(FaultKind::BackendCrash);
        recovery::check_clients(
            &self.model,
            ledger,
            settled,
            &recovered,
            start_kind,
            has_backend_lost_power,
        )
        .map_err(|mut violation| {
            let witness_clients = &mut violation.witness.clients;
            witness_clients.retain(|&client| Some(client) != self.implicit_member);
            violation.into()
        })
    }

    pub(super) fn derive_recovery_cause(&self, purpose: &str, process: ProcessIndex) -> Cause {
        let key = self.world.seed_key.derive_named(purpose);
        Cause::from_key(key.derive(self.world.processes[process].get_number()))
    }

    pub(super) fn restart_for_recovery(
        &mut self,
        node: NodeId,
        unsynced_writes: UnsyncedWrites,
    ) -> Result<bool, Abort> {
        self.stop_for_recovery(node, unsynced_writes, RECOVERY_DOWNTIME)
    }

    /// Crashes every process of `node`. Returns whether one of their disks had unsynced writes.
    fn stop_for_recovery(
        &mut self,
        node: NodeId,
        unsynced_writes: UnsyncedWrites,
        downtime: VirtualDuration,
    ) -> Result<bool, Abort> {
        let mut had_unsynced_writes = false;
        for &process in self.world.table.clone().list_node_processes(node) {
            if self.world.processes[process].is_closed {
                continue;
            }
            let crash = Crash {
                unsynced_writes,
                downtime,
                cause: self.derive_recovery_cause("recovery", process),
                is_exit: false,
            };
            had_unsynced_writes |= self.world.restart_process(process, crash);
            self.advance_device(process)?;
        }
        Ok(had_unsynced_writes)
    }

    fn start_with_empty_disks(&mut self, clients: &[ClientId]) -> Result<(), Abort> {
        for &client in clients {
            let process = self.world.table.get_main_process(client.into());
            let process = self.world.find_open_process(process);
            let cause = self.derive_recovery_cause("recovery wipe", process);
            if Some(client) == self.implicit_member {
                self.world.schedule_internal(
                    RECOVERY_DOWNTIME,
                    process,
                    cause,
                    Internal::EndDowntime,
                );
            } else {
                self.world.wipe_device(process, RECOVERY_DOWNTIME, cause);
                // Whatever the client shows at this start was kept outside its device.
                if E::Model::VIEW_SCHEMA.is_some() {
                    let inbox = &mut self.world.processes[process].inbox;
                    inbox.push_back((Input::Read { message_count: 0 }, cause));
                }
            }
            self.advance_device(process)?;
        }
        Ok(())
    }

    /// Returns the clients that start with an empty disk, ascending.
    fn select_new_clients(&self, excluded_clients: &[ClientId]) -> Vec<ClientId> {
        match self.implicit_member {
            Some(client) if self.survives_fault(FaultKind::LateJoin) => vec![client],
            None if self.draw_full_wipe().is_some() && self.may_wipe_all_clients() => {
                self.plan.clients.iter().map(|client| client.id).collect()
            }
            None => self.select_wiped_clients(excluded_clients, None),
            Some(_) => Vec::new(),
        }
    }

    /// Returns a number below [`FULL_WIPE_INTERVAL`]. The forms 0 and 1 are the [`FullWipe`]s.
    pub(super) fn draw_wipe_form(&self) -> u64 {
        let key = self.world.seed_key.derive_named("full wipe");
        key.draw_below(FULL_WIPE_INTERVAL)
    }

    /// Returns true if the backend's disk may be the only copy of a notebook.
    fn may_wipe_beside_backend(&self) -> bool {
        let levels = &self.contract.acknowledgement_levels;
        self.implicit_member.is_none()
            && self.survives_fault(FaultKind::Wipe)
            && levels.contains(&AcknowledgementLevel::Backend)
    }

    /// Returns true if every client can be wiped, or else be stopped.
    pub(super) fn may_check_backend_copy(&self) -> bool {
        self.may_wipe_beside_backend()
            && (self.may_wipe_all_clients() || self.survives_fault(FaultKind::ClientCrash))
    }

    fn draw_full_wipe(&self) -> Option<FullWipe> {
        let is_possible = self.may_wipe_beside_backend();
        match self.draw_wipe_form() {
            0 if is_possible && self.may_wipe_all_clients() => Some(FullWipe::AfterRestarts),
            1 if self.may_check_backend_copy() => Some(FullWipe::BeforeRestarts),
            _ => None,
        }
    }

    fn may_wipe_all_clients(&self) -> bool {
        self.plan.clients.len() <= MAX_WIPED_CLIENT_COUNT
    }

    /// Selects a member of `first_notebook` and of each other, the one with the most edits first, within
    /// a bound on the cost. A selected client stays so when other notebooks' members leave the plan.
    fn select_wiped_clients(
        &self,
        excluded_clients: &[ClientId],
        first_notebook: Option<NotebookId>,
    ) -> Vec<ClientId> {
        let records = self.checkers.get_ledger().get_records();
        let mut edit_counts = BTreeMap::<NotebookId, usize>::new();
        for record in records {
            *edit_counts.entry(record.notebook).or_default() += 1;
        }
        let mut notebooks: Vec<_> = edit_counts.keys().copied().collect();
        notebooks.sort_by_key(|&notebook| {
            Reverse((Some(notebook) == first_notebook, edit_counts[&notebook]))
        });

        let key = self.world.seed_key.derive_named("wiped clients");
        let mut wiped_clients = BTreeSet::new();
        let mut download_count = 0;
        for notebook in notebooks {
            let members = &self.groups[&notebook];
            if members.iter().any(|member| wiped_clients.contains(member)) {
                continue;
            }
            let Some(&client) = (members.iter())
                .filter(|member| !excluded_clients.contains(member))
                .filter(|&&member| self.world.contracts.survives_fault(member, FaultKind::Wipe))
                .filter(|&&member| !self.holds_last_copy(member, &wiped_clients))
                .min_by_key(|member| key.derive(member.0.into()))
            else {
                continue;
            };
            wiped_clients.insert(client);
            download_count += (self.list_notebooks(client).iter())
                .filter_map(|notebook| edit_counts.get(notebook))
                .sum::<usize>();
            if wiped_clients.len() == MAX_WIPED_CLIENT_COUNT
                || download_count >= MIN_DOWNLOAD_LIMIT.max(records.len())
            {
                break;
            }
        }
        wiped_clients.into_iter().collect()
    }

    /// Without `backend` acknowledgements, the clients may hold the only copies of a notebook.
    fn holds_last_copy(&self, client: ClientId, wiped_clients: &BTreeSet<ClientId>) -> bool {
        let levels = &self.contract.acknowledgement_levels;
        let loses_copy = |member: ClientId, notebook| {
            member == client
                || wiped_clients.contains(&member)
                || self.world.queries.contains_key(&(member, notebook))
        };
        !levels.contains(&AcknowledgementLevel::Backend)
            && (self.list_notebooks(client).iter()).any(|&notebook| {
                self.groups[&notebook]
                    .iter()
                    .all(|&member| loses_copy(member, notebook))
            })
    }
}
