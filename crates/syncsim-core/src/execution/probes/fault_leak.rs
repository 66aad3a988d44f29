//! Finding connections and timers that each reconnection or edit leaves behind.
//!
//! Such a leak stops growing during quiescence. So one client gets the same faults or edits repeatedly,
//! on a system that is otherwise idle.

use std::collections::BTreeMap;

use super::fresh_start::EmptyDisks;
use crate::contract::FaultKind;
use crate::engine::Engine;
use crate::execution::checkers::oracle::settlement;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::NodeId;
use crate::index::{IndexedVec, ProcessIndex};
use crate::plan::EditIntent;
use crate::time::VirtualDuration;
use crate::world::scheduler::pending::{Cause, Input, PendingKind};

/// One in this many seeds looks for a leak. Such a defect hardly depends on the plan.
const CHECK_INTERVAL: u64 = 32;
/// The same for a leak for each edit, which only a seed with a suspect looks for.
const EDIT_CHECK_INTERVAL: u64 = 8;
const MAX_CLIENT_COUNT: usize = 8;
/// A round of resets or edits has this many, each between one and two intervals after the previous one.
pub(super) const RESET_COUNT: u64 = 16;
const RESET_INTERVAL: VirtualDuration = VirtualDuration::from_secs(10);
/// A stall delays all messages of the client's connections by more than a heartbeat timeout.
const STALL_DURATION: VirtualDuration = VirtualDuration::from_secs(300);
pub(super) const RECONNECTION_TIME: VirtualDuration = VirtualDuration::from_secs(90);
/// A pool may open more connections after a fault, up to this many.
const MAX_POOL_GROWTH: usize = 256;
const MIN_LEAKED_TIMER_COUNT: usize = 4;
/// A process with this many timers of one name may start one for each edit.
const MIN_SUSPECT_TIMER_COUNT: usize = 8;
/// Only timers with a delay below about 72 minutes are counted. Those that are still pending after
/// `TIMER_EXPIRY` have been set again.
const MAX_TIMER_MAGNITUDE: u8 = 32;
pub(super) const TIMER_EXPIRY: VirtualDuration = VirtualDuration::from_secs(75 * 60);
/// What is left after this many times `TIMER_EXPIRY` has outlived a daily cleanup.
const CLEANUP_PERIOD_COUNT: u32 = 20;
/// After this many events, a search for leaked timers omits its pauses between rounds, and suspends the
/// client instead of running until the cleanup. Its 256 timers have then fired about 10,000 times each.
const MAX_TIMER_EVENT_COUNT: u64 = 3_000_000;
/// The timers are counted this often, because their number fluctuates.
const SAMPLE_COUNT: u64 = 8;

/// Each has its own rounds, because a reset also closes the connections that a stall has left open.
#[derive(Clone, Copy)]
pub(super) enum Fault {
    Resets,
    Stall,
    Edits,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Resource {
    Connections,
    Timers,
}

impl Resource {
    /// Returns by how much the count of an idle process may rise without a leak.
    fn get_fluctuation(self) -> usize {
        match self {
            Self::Connections => 0,
            Self::Timers => MIN_LEAKED_TIMER_COUNT,
        }
    }
}

type Counts = IndexedVec<ProcessIndex, usize>;

impl<E: Engine> Simulation<'_, E> {
    /// It adds faults, so it follows the other oracles.
    pub(in crate::execution) fn check_fault_leaks(&mut self) -> Result<(), Abort> {
        let key = self.world.seed_key.derive_named("fault leak check");
        if key.draw_below(CHECK_INTERVAL) != 0
            || self.plan.clients.len() > MAX_CLIENT_COUNT
            || !self.is_any_activity_checked()
        {
            return Ok(());
        }
        let devices = self.list_client_devices(None);
        let device = devices[key.derive(0).draw_below(devices.len() as u64) as usize];
        self.begin_leak_check();
        self.run_until(self.world.now + RECONNECTION_TIME)?;
        for (fault, kind) in [
            (Fault::Resets, FaultKind::ConnectionReset),
            (Fault::Stall, FaultKind::MessageReordering),
        ] {
            if !self
                .world
                .get_contract(device)
                .survived_faults
                .contains(&kind)
            {
                continue;
            }
            let connection_counts = self.count_connections();
            let timer_counts = self.count_timers();
            self.run_fault_round(device, fault)?;
            let has_more_timers = self
                .find_growth(&timer_counts, &self.count_timers())
                .is_some_and(|(_, growth)| growth >= MIN_LEAKED_TIMER_COUNT);
            self.check_growth(Resource::Connections, device, fault, &connection_counts)?;
            if has_more_timers && self.survives_all_crashes() {
                self.check_abandoned_timers(device, fault)?;
            }
        }
        Ok(())
    }

    fn is_edit_check_due(&self) -> bool {
        let key = self.world.seed_key.derive_named("edit leak check");
        key.draw_below(EDIT_CHECK_INTERVAL) == 0
            && self.plan.clients.len() <= MAX_CLIENT_COUNT
            && self.is_any_activity_checked()
    }

    /// Call it at the settlement timeout, while timers still run.
    pub(in crate::execution) fn record_timer_suspect(&mut self) {
        if !self.is_edit_check_due() {
            return;
        }
        let mut counts = BTreeMap::<_, usize>::new();
        (self.list_timers()).for_each(|timer| *counts.entry(timer).or_default() += 1);
        self.timer_suspect = (counts.into_iter())
            .filter(|&(_, count)| count >= MIN_SUSPECT_TIMER_COUNT)
            .max_by_key(|&(_, count)| count)
            .map(|((process, _), _)| process);
    }

    pub(in crate::execution) fn check_edit_leaks(&mut self) -> Result<(), Abort> {
        for (resource, suspect) in [
            (Resource::Connections, self.connection_suspect),
            (Resource::Timers, self.timer_suspect),
        ] {
            if let Some(suspect) = suspect.filter(|_| self.is_edit_check_due()) {
                self.check_edit_leak(resource, suspect)?;
            }
        }
        Ok(())
    }

    /// Repeats the update of a field, and then an edit that may create an item.
    fn check_edit_leak(&mut self, resource: Resource, suspect: ProcessIndex) -> Result<(), Abort> {
        let node = self.world.get_node_id(suspect);
        let (updates, others): (Vec<_>, Vec<_>) = (self.list_repeatable_edits())
            .filter(|(_, intent)| [NodeId::Backend, intent.client.into()].contains(&node))
            // An update of a subscriber may become a creation, which that author need not show.
            .filter(|(_, intent)| {
                !self
                    .world
                    .queries
                    .contains_key(&(intent.client, intent.notebook))
            })
            .map(|(id, intent)| (id, intent.clone()))
            .partition(|(_, intent)| intent.kind.get_properties().field.is_some());
        if let Some((_, intent)) = updates.last() {
            self.check_repeated_edit(resource, intent, false)?;
        }
        let key = self.world.seed_key.derive_named("leaking edit");
        match others.iter().min_by_key(|(id, _)| key.derive(id.0.into())) {
            Some((_, intent)) if self.survives_all_crashes() => {
                self.check_repeated_edit(resource, intent, true)
            }
            _ => Ok(()),
        }
    }

    fn check_repeated_edit(
        &mut self,
        resource: Resource,
        intent: &EditIntent,
        may_create_item: bool,
    ) -> Result<(), Abort> {
        self.begin_leak_check();
        self.run_until(self.world.now + RECONNECTION_TIME)?;
        self.repeated_edit = match may_create_item {
            true => self.find_suspect_edit(resource, intent)?,
            false => Some(intent.clone()),
        };
        let Some(intent) = &self.repeated_edit else {
            return Ok(());
        };
        let author = self.find_author(intent);
        let initial_counts = self.count_resources(resource);
        self.run_fault_round(author, Fault::Edits)?;
        self.check_growth(resource, author, Fault::Edits, &initial_counts)
    }

    /// Has its author make `repeated_edit` under a new ID, and waits for `RESET_INTERVAL`.
    pub(super) fn repeat_edit(&mut self) -> Result<(), Abort> {
        self.schedule_repeated_edit();
        self.run_until(self.world.now + RESET_INTERVAL)
    }

    pub(super) fn schedule_repeated_edit(&mut self) {
        let author = self.find_author(self.repeated_edit.as_ref().expect("an edit was selected"));
        let step_index = self.plan.steps.len() as u32 + self.repeated_edit_count;
        self.repeated_edit_count += 1;
        let key = self.world.seed_key.derive_named("repeated edit");
        let cause = Cause::from_edit(key.derive(step_index.into()));
        let now = self.world.now;
        (self.world).schedule_input(now, author, cause, Input::Edit(step_index));
        self.begin_idle_period(now);
    }

    pub(super) fn find_author(&self, intent: &EditIntent) -> ProcessIndex {
        let main_process = self.world.table.get_main_process(intent.client.into());
        self.world.find_open_process(main_process)
    }

    /// Applies `fault` to the device of `process`, and lets it reconnect.
    pub(super) fn run_fault_round(
        &mut self,
        process: ProcessIndex,
        fault: Fault,
    ) -> Result<(), Abort> {
        match fault {
            Fault::Resets => {
                for _ in 0..RESET_COUNT {
                    let key = self.world.seed_key.derive_named("repeated reset");
                    let key = key.derive(self.world.now.0);
                    (self.world).break_connections(process, Cause::from_key(key), |_, _| true);
                    let delay = RESET_INTERVAL.0 + key.derive(0).draw_below(RESET_INTERVAL.0);
                    self.run_until(self.world.now + VirtualDuration(delay))?;
                }
            }
            Fault::Stall => {
                self.world.stall_connections(process, STALL_DURATION);
                self.run_until(self.world.now + STALL_DURATION)?;
            }
            Fault::Edits => {
                for _ in 0..RESET_COUNT {
                    self.repeat_edit()?;
                }
            }
        }
        self.run_until(self.world.now + RECONNECTION_TIME)
    }

    /// Fails if a process gains some of `resource` in every round, and none between two rounds.
    fn check_growth(
        &mut self,
        resource: Resource,
        device: ProcessIndex,
        fault: Fault,
        initial_counts: &Counts,
    ) -> Result<(), Abort> {
        let Some((process, _)) = self.find_growth(initial_counts, &self.count_resources(resource))
        else {
            return Ok(());
        };
        let initial_count = initial_counts[process];
        let max_event_count = self.world.event_count + self.count_spare_events();
        let costly_event_count = self.world.event_count + MAX_TIMER_EVENT_COUNT;
        let are_timers_costly = |simulation: &Self| {
            resource == Resource::Timers && simulation.world.event_count > costly_event_count
        };
        let mut count = self.count_resources(resource)[process];
        let mut round_count = 1;
        while count <= initial_count + MAX_POOL_GROWTH {
            if !are_timers_costly(self) {
                self.run_until(self.world.now + self.get_settlement_timeout())?;
            }
            if self.count_resources(resource)[process] > count + resource.get_fluctuation() {
                return Ok(());
            }
            self.run_fault_round(device, fault)?;
            round_count += 1;
            let previous_count =
                std::mem::replace(&mut count, self.count_resources(resource)[process]);
            if count <= previous_count || self.world.event_count > max_event_count {
                return Ok(());
            }
        }
        let node = self.world.get_node_id(process);
        let can_suspend = node != NodeId::Backend
            && self
                .world
                .contracts
                .survives_fault(node, FaultKind::Suspension);
        let cleanup_end =
            self.world.now + VirtualDuration(TIMER_EXPIRY.0 * u64::from(CLEANUP_PERIOD_COUNT));
        while self.world.now < cleanup_end {
            if can_suspend && are_timers_costly(self) {
                self.run_while_suspended(&[process], |simulation| {
                    simulation.run_until(cleanup_end)
                })?;
                self.begin_idle_period(self.world.now);
                self.run_until(self.world.now + self.get_settlement_timeout())?;
            }
            self.run_until(self.world.now + RECONNECTION_TIME)?;
            if self.count_resources(resource)[process] <= initial_count + MAX_POOL_GROWTH / 2
                || (resource == Resource::Timers && self.world.event_count > max_event_count)
            {
                return Ok(());
            }
        }
        let report_leak = match (resource, fault) {
            (Resource::Timers, _) => settlement::report_edit_timers,
            (_, Fault::Resets | Fault::Stall) => settlement::report_abandoned_connections,
            (_, Fault::Edits) => settlement::report_edit_connections,
        };
        Err(report_leak(node, round_count, initial_count..count).into())
    }

    /// Fails if a round leaves a process with more periodic timers than it has after a restart.
    fn check_abandoned_timers(&mut self, device: ProcessIndex, fault: Fault) -> Result<(), Abort> {
        self.restart_with_empty_disks(EmptyDisks::None)?;
        self.run_until(self.world.now + RECONNECTION_TIME)?;
        self.read_running_clients()?;
        let initial_counts = self.sample_timer_counts(usize::max)?;
        self.run_fault_round(device, fault)?;
        let mut leak = None;
        for _ in 0..CLEANUP_PERIOD_COUNT {
            let counts = self.sample_timer_counts(usize::min)?;
            leak = self
                .find_growth(&initial_counts, &counts)
                .filter(|&(_, growth)| growth >= MIN_LEAKED_TIMER_COUNT);
            if leak.is_none() {
                break;
            }
        }
        let Some((process, growth)) = leak else {
            return Ok(());
        };
        let node = self.world.get_node_id(process);
        let counts = initial_counts[process]..initial_counts[process] + growth;
        let names = self.list_timers().filter(|timer| timer.0 == process);
        Err(settlement::report_timer_leak(node, counts, names.map(|timer| timer.1)).into())
    }

    /// Runs for `TIMER_EXPIRY`, and returns what `select` chooses of the counts near its end.
    fn sample_timer_counts(&mut self, select: fn(usize, usize) -> usize) -> Result<Counts, Abort> {
        self.run_until(self.world.now + TIMER_EXPIRY)?;
        let mut counts = self.count_timers();
        for index in 1..SAMPLE_COUNT {
            let key = self
                .world
                .seed_key
                .derive_named("timer sample")
                .derive(index);
            self.run_until(self.world.now + VirtualDuration(key.draw_below(RECONNECTION_TIME.0)))?;
            for (count, &sample) in counts.iter_mut().zip(self.count_timers().iter()) {
                *count = select(*count, sample);
            }
        }
        Ok(counts)
    }

    pub(super) fn count_resources(&self, resource: Resource) -> Counts {
        match resource {
            Resource::Connections => self.count_connections(),
            Resource::Timers => self.count_timers(),
        }
    }

    /// Counts both the connections that each process has opened and those that it has accepted.
    fn count_connections(&self) -> Counts {
        let mut counts = (self.world.processes).map(|process| process.connections.len());
        for process in self.world.connections.list_failed_stream_owners() {
            counts[process] += 1;
        }
        counts
    }

    fn count_timers(&self) -> Counts {
        let mut counts = self.world.processes.map(|_| 0);
        self.list_timers().for_each(|timer| counts[timer.0] += 1);
        counts
    }

    /// Returns the process and the name of each pending timer that is counted.
    fn list_timers(&self) -> impl Iterator<Item = (ProcessIndex, &'static str)> {
        let world = &self.world;
        world.scheduler.list_items().filter_map(move |pending| {
            let PendingKind::Input(Input::Timer(id)) = pending.kind else {
                return None;
            };
            let timer = world.timers.get(id)?;
            let is_counted = timer.delay_magnitude <= MAX_TIMER_MAGNITUDE
                && world.processes[timer.process].is_running_since(timer.start_count);
            is_counted.then_some((timer.process, timer.name))
        })
    }

    /// Returns the checked process whose count has grown most, and by how much, if any has.
    pub(super) fn find_growth(
        &self,
        before: &Counts,
        after: &Counts,
    ) -> Option<(ProcessIndex, usize)> {
        after
            .iter_indexed()
            .filter(|&(process, _)| self.is_activity_checked(process))
            .map(|(process, count)| (process, count.saturating_sub(before[process])))
            .filter(|&(_, growth)| growth > 0)
            .max_by_key(|&(_, growth)| growth)
    }
}
