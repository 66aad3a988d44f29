//! Finding livelocks that pass through timers.
//!
//! The timer meter compares each timer's activity with the contract's idle budget. Being above it is no
//! failure by itself, because edits and faults cause work. It is one if it lasts although no edit or
//! fault follows. Before the barrier that is tested by a probe, which ends the plan early. Activity
//! that lasts may still be a poll, which `control` decides. The modules of leaks find what
//! grows without an edit: connections, timers and storage.

mod closed_tab;
mod connection_leak;
mod control;
mod control_edits;
mod creation_leak;
mod documents;
mod fault_leak;
mod flood;
mod fresh_start;
mod idle_probe;
pub(super) mod idle_state;
mod inactivity;
mod isolation_control;
mod storage_leak;
mod suspension;
mod unsynced_acknowledgement;

use super::checkers::meters::timer::{Excess, MIN_WINDOW, Overload, Reading};
use super::checkers::oracle::settlement::{self, ActivityEnd};
use super::simulation::{Abort, Simulation};
use crate::contract::Check;
use crate::engine::Engine;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::time::{VirtualDuration, VirtualTime};
use crate::world::process::timers::Timer;
use crate::world::scheduler::pending::{Pending, PendingKind};

/// The meter is evaluated after this many events, plus `CHECK_EVENTS_PER_PROCESS` for each process.
const CHECK_EVENT_COUNT: u64 = 10_000;
const CHECK_EVENTS_PER_PROCESS: u64 = 10;
/// The events above the budget that start the first probe. Each further one needs twice as many.
const PROBE_EVENT_COUNT: u64 = 30_000;
/// Converging may take this many events above the budget, plus the two terms below.
const CONVERGENCE_EVENT_COUNT: u64 = 200_000;
const CONVERGENCE_EVENTS_PER_CLIENT: u64 = 10_000;
/// For each edit and each member of its notebook.
const CONVERGENCE_EVENTS_PER_DELIVERY: u64 = 10;
/// Retries multiply the events while a delayed message or sync is outstanding.
const DELAY_EVENT_FACTOR: u64 = 8;
/// After the settlement timeout, this many consecutive windows above the budget are a failure.
/// Fewer may be a compaction that proceeds in steps.
const CONFIRMING_WINDOW_COUNT: u32 = 4;

impl<E: Engine> Simulation<'_, E> {
    /// Call it after the handler of `timer`.
    #[inline(always)]
    pub(super) fn meter_timer(&mut self, timer: &Timer) {
        let firing = self.world.handler.describe_firing(timer);
        if self.checkers.meters.record_timer(firing)
            && self.world.event_count >= self.next_idle_check_event_count
        {
            self.schedule_idle_check();
        }
    }

    #[cold]
    fn schedule_idle_check(&mut self) {
        let world = &mut self.world;
        let interval = CHECK_EVENT_COUNT + CHECK_EVENTS_PER_PROCESS * world.processes.len() as u64;
        self.next_idle_check_event_count = world.event_count + interval;
        (world.scheduler).push(world.now, Pending::from_kind(PendingKind::IdleCheck));
    }

    fn create_meter_reading(&self) -> Reading {
        Reading {
            now: self.world.now,
            edit_count: self.checkers.get_ledger().get_records().len(),
            table: self.world.table.clone(),
            disk_change_counts: (self.world.devices).map(|device| device.disk.count_writes()),
        }
    }

    fn restart_meter_window(&mut self) {
        let reading = self.create_meter_reading();
        self.checkers.meters.timers.restart_window(&reading);
    }

    fn list_overloads(&self) -> Vec<Overload> {
        (self.checkers.meters.timers).list_overloads(&self.create_meter_reading())
    }

    /// Starts to measure anew. No edit follows, and no fault has an effect after `fault_end`.
    pub(super) fn begin_idle_period(&mut self, fault_end: VirtualTime) {
        self.restart_idle_measurement(Some(fault_end));
    }

    /// Handles a [`PendingKind::IdleCheck`].
    #[cold]
    pub(super) fn check_timer_activity(&mut self) -> Result<(), Abort> {
        self.evaluate_meter();
        let Some(overload) = self.find_urgent_overload() else {
            return Ok(());
        };
        let event_count = self.idle.overload_event_count;
        let Some(fault_end) = self.idle.fault_end else {
            let needs_probe = event_count >> self.idle.probe_count >= PROBE_EVENT_COUNT;
            return if needs_probe {
                self.probe_idleness()
            } else {
                Ok(())
            };
        };
        let factor = if self.world.now <= fault_end {
            DELAY_EVENT_FACTOR
        } else {
            1
        };
        if event_count / factor <= self.compute_convergence_event_limit() {
            return Ok(());
        }
        Err(self.report_overload(overload, ActivityEnd::EventCount(event_count)))
    }

    /// Ends the quiescence period. Call `check_persistent_timers` after the other oracles.
    pub(super) fn wait_for_settled_timers(&mut self, timeout: VirtualTime) -> Result<(), Abort> {
        let mut overloads = self.wait_for_windows(timeout, CONFIRMING_WINDOW_COUNT, |_| true)?;
        let polling_timers = &self.checkers.meters.timers.polling_timers;
        let polls: Vec<_> = overloads
            .extract_if(.., |overload| polling_timers.contains(&overload.class))
            .collect();
        let mut overloads = [self.wait_for_inactivity(overloads)?, polls].concat();
        inactivity::add_ended_resends(
            &mut overloads,
            std::mem::take(&mut self.idle.persistent_overloads),
        );
        self.idle.persistent_overloads = overloads;
        Ok(())
    }

    /// Runs a part of the quiescence period, until `deadline`. A resend may give up before the
    /// period ends, so it is looked for once it has outlasted `timeout`.
    pub(super) fn run_quiescence(
        &mut self,
        timeout: VirtualTime,
        deadline: VirtualTime,
    ) -> Result<(), Abort> {
        let search_time =
            timeout + VirtualDuration(MIN_WINDOW.0 * u64::from(CONFIRMING_WINDOW_COUNT));
        if self.world.now < search_time && search_time <= deadline {
            self.run_until(search_time)?;
            self.idle.persistent_overloads = self.find_resends()?;
        }
        self.run_until(deadline)
    }

    /// Returns the overloads that `is_selected` accepts in each of `max_window_count` windows after
    /// `timeout`, or fails if no poll could explain one.
    fn wait_for_windows(
        &mut self,
        timeout: VirtualTime,
        max_window_count: u32,
        is_selected: impl Fn(&Overload) -> bool,
    ) -> Result<Vec<Overload>, Abort> {
        let mut late_window_count = 0;
        let mut excessive_window_count = 0;
        let mut persistent_overloads: Vec<Overload> = Vec::new();
        loop {
            self.evaluate_meter();
            let overloads = &self.idle.overloads;
            let excessive =
                (overloads.first()).filter(|first| first.excess == Excess::AbovePollingBudget);
            let has_persisted = |overload: &&Overload| {
                let mut earlier = persistent_overloads.iter();
                late_window_count == 0 || earlier.any(|earlier| earlier.class == overload.class)
            };
            let selected = overloads.iter().filter(|overload| is_selected(overload));
            persistent_overloads = selected.filter(has_persisted).copied().collect();
            match excessive {
                Some(overload) if excessive_window_count == CONFIRMING_WINDOW_COUNT => {
                    let end = ActivityEnd::Timeout(self.get_settlement_timeout());
                    return Err(self.report_overload(overload, end));
                }
                Some(_) => excessive_window_count += u32::from(self.world.now >= timeout),
                None if persistent_overloads.is_empty()
                    || late_window_count >= max_window_count =>
                {
                    return Ok(persistent_overloads);
                }
                None => excessive_window_count = 0,
            }
            late_window_count += u32::from(self.world.now >= timeout);
            self.run_until(self.world.now + MIN_WINDOW)?;
        }
    }

    /// Runs a window of the meter that `has_similar_activity` can then be asked about.
    fn run_window(&mut self) -> Result<(), Abort> {
        self.restart_meter_window();
        // An `IdleCheck` would restart a complete window.
        self.run_until(self.world.now + VirtualDuration(MIN_WINDOW.0 - 1))
    }

    fn has_similar_activity(&self, overload: &Overload) -> bool {
        (self.checkers.meters.timers).has_similar_activity(
            overload,
            overload.process,
            self.world.now,
        )
    }

    fn has_quiet_peer(&self, overload: &Overload) -> bool {
        if overload.activity.node == NodeId::Backend {
            return false;
        }
        let world = &self.world;
        let notebooks = self.list_accessible_notebooks(overload.process);
        let is_old = |process| world.find_previous_version(process).is_some();
        let find_kind = |process| world.contracts.find_kind_index(world.get_node_id(process));
        let is_comparable = |&peer: &_| {
            let peer_notebooks = self.list_accessible_notebooks(peer);
            is_old(peer) == is_old(overload.process)
                && find_kind(peer) == find_kind(overload.process)
                && notebooks.iter().all(|&notebook| {
                    peer_notebooks.contains(&notebook)
                        && world.find_query(peer, notebook)
                            == world.find_query(overload.process, notebook)
                })
        };
        let is_active = |&process| {
            (self.checkers.meters.timers).has_similar_activity(overload, process, world.now)
        };
        (self.list_client_devices(None).into_iter())
            .filter(is_comparable)
            .any(|peer| {
                !world
                    .table
                    .list_device_processes(peer)
                    .iter()
                    .any(is_active)
            })
    }

    /// Returns whether the contract of `process` has the check `endless_activity`.
    fn is_activity_checked(&self, process: ProcessIndex) -> bool {
        self.world
            .get_contract(process)
            .is_check_enabled(Check::EndlessActivity)
    }

    fn is_any_activity_checked(&self) -> bool {
        self.world
            .contracts
            .has_any_client(|contract| contract.is_check_enabled(Check::EndlessActivity))
    }

    fn begin_leak_check(&mut self) {
        self.resume_idle_system("leak_check");
    }

    /// Lets an idle system run on after the other oracles, in the phase `phase_name`.
    fn resume_idle_system(&mut self, phase_name: &'static str) {
        self.begin_phase(phase_name);
        self.begin_idle_period(self.world.now);
        self.resume_timers();
    }

    /// Returns how many events a search for a leak may take without risking the plan's event limit.
    fn count_spare_events(&self) -> u64 {
        self.event_limit.saturating_sub(self.world.event_count) / 4
    }

    /// Returns the worst overload that may be too costly to wait for: during the plan one that needs
    /// a probe, and afterwards one that no poll could explain.
    fn find_urgent_overload(&self) -> Option<&Overload> {
        let polling_timers = &self.checkers.meters.timers.polling_timers;
        (self.idle.overloads.iter()).find(|overload| match overload.excess {
            Excess::AbovePollingBudget => true,
            Excess::AboveBudget => {
                self.idle.fault_end.is_none()
                    && overload.is_loop
                    && !polling_timers.contains(&overload.class)
                    && !self.idle.probed_loops.contains(&overload.class)
            }
            Excess::Unexplained => false,
        })
    }

    fn restart_idle_measurement(&mut self, fault_end: Option<VirtualTime>) {
        self.restart_meter_window();
        let idle = &mut self.idle;
        idle.overloads.clear();
        idle.overload_event_count = 0;
        idle.last_check = (self.world.now, self.world.event_count);
        idle.fault_end = fault_end;
    }

    fn evaluate_meter(&mut self) {
        let now = self.world.now;
        let mut overloads = self.list_overloads();
        for overload in &mut overloads {
            overload.has_quiet_peer = self.has_quiet_peer(overload);
        }
        let is_complete = self
            .checkers
            .meters
            .timers
            .is_window_complete(self.world.now);
        let get_worst_excess = |overloads: &[Overload]| Some(overloads.first()?.excess);
        if is_complete || get_worst_excess(&overloads) >= get_worst_excess(&self.idle.overloads) {
            self.idle.overloads = overloads;
        }
        let is_urgent = self.find_urgent_overload().is_some();
        let idle = &mut self.idle;
        let (last_time, last_event_count) =
            std::mem::replace(&mut idle.last_check, (now, self.world.event_count));
        let has_passed_fault_end =
            (idle.fault_end).is_some_and(|end| (last_time..now).contains(&end));
        if !is_urgent || has_passed_fault_end {
            idle.overload_event_count = 0;
        } else {
            idle.overload_event_count += self.world.event_count - last_event_count;
        }
        if is_complete {
            self.restart_meter_window();
        }
    }

    /// Returns the number of pairs of an edit so far and a member of its notebook.
    fn count_edit_deliveries(&self) -> u64 {
        let records = self.checkers.get_ledger().get_records().iter();
        records
            .map(|record| self.groups[&record.notebook].len() as u64)
            .sum()
    }

    fn compute_convergence_event_limit(&self) -> u64 {
        CONVERGENCE_EVENT_COUNT
            + CONVERGENCE_EVENTS_PER_CLIENT * self.plan.clients.len() as u64
            + CONVERGENCE_EVENTS_PER_DELIVERY * self.count_edit_deliveries()
    }

    fn report_overload(&self, overload: &Overload, end: ActivityEnd) -> Abort {
        settlement::report_endless_activity(&overload.activity, overload.window_end, end).into()
    }
}
