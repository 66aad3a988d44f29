//! Finding livelocks that pass through timers.
//!
//! `meter` compares each timer's activity with the contract's idle budget. Being above it is no
//! failure by itself, because edits and faults cause work. It is one if it lasts although no edit or
//! fault follows. Before the barrier that is tested by a probe, which interrupts the plan.

mod connection_leak;
mod meter;
mod probe;
mod reconnect_loop;

use self::meter::MIN_WINDOW;
pub(super) use self::meter::{HandlerOutput, TimerMeter};
pub(super) use self::reconnect_loop::ReconnectMeter;
use super::pending::{Pending, PendingKind};
use super::simulation::{Abort, Simulation};
use super::timers::Timer;
use super::world::World;
use crate::contract::Check;
use crate::engine::Engine;
use crate::oracle::settlement::{self, ActivityEnd, Overload};
use crate::time::VirtualTime;

/// A timer with a delay of about 17 s or more is not metered, unless it descends from an edit. An
/// engine may refresh each item that way, and most events of a large plan are such heartbeats.
const MIN_EXEMPT_MAGNITUDE: u8 = 25;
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

/// What the simulation knows about activity above the idle budget.
#[derive(Default)]
pub(super) struct IdleState {
    /// Set if the latest complete window, or the current one, is above the budget.
    overload: Option<Overload>,
    /// The events since `overload` was set, or since `fault_end` if that is later.
    overload_event_count: u64,
    /// The time and the event count of the latest evaluation.
    last_check: (VirtualTime, u64),
    probe_count: u32,
    /// When the last delayed message or sync arrives. `None` while the plan runs.
    fault_end: Option<VirtualTime>,
}

impl World {
    /// Call it after the handler of `timer`.
    #[inline(always)]
    pub(super) fn meter_timer(&mut self, timer: &Timer) {
        self.processes[timer.process]
            .reconnect_meter
            .record_timer(timer);
        let is_exempt =
            timer.delay_magnitude >= MIN_EXEMPT_MAGNITUDE && !self.handler.cause.is_from_edit();
        if !is_exempt && self.handler.output.is_active() {
            self.record_active_timer(timer);
        }
    }

    #[inline(never)]
    fn record_active_timer(&mut self, timer: &Timer) {
        self.timer_meter.record_timer(timer, &self.handler);
        if self.event_count >= self.timer_meter.next_check_event_count {
            let interval =
                CHECK_EVENT_COUNT + CHECK_EVENTS_PER_PROCESS * self.processes.len() as u64;
            self.timer_meter.next_check_event_count = self.event_count + interval;
            let check = Pending::from_kind(PendingKind::IdleCheck);
            self.queue.push(self.now, check);
        }
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Starts to measure anew. No edit follows, and no fault has an effect after `fault_end`.
    pub(super) fn begin_idle_period(&mut self, fault_end: VirtualTime) {
        self.restart_idle_measurement(Some(fault_end));
    }

    /// Handles a [`PendingKind::IdleCheck`].
    #[cold]
    pub(super) fn check_timer_activity(&mut self) -> Result<(), Abort> {
        self.evaluate_meter();
        let Some(overload) = &self.idle.overload else {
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

    /// Runs until the activity is within the budget. Fails if it stays above it beyond `timeout`.
    pub(super) fn wait_until_idle(&mut self, timeout: VirtualTime) -> Result<(), Abort> {
        let mut late_window_count = 0;
        loop {
            self.evaluate_meter();
            let Some(overload) = &self.idle.overload else {
                return Ok(());
            };
            if late_window_count == CONFIRMING_WINDOW_COUNT {
                let end = ActivityEnd::Timeout(self.get_settlement_timeout());
                return Err(self.report_overload(overload, end));
            }
            late_window_count += u32::from(self.world.now >= timeout);
            self.run_until(self.world.now + MIN_WINDOW)?;
        }
    }

    fn restart_idle_measurement(&mut self, fault_end: Option<VirtualTime>) {
        self.world.restart_meter_window();
        self.idle = IdleState {
            last_check: (self.world.now, self.world.event_count),
            probe_count: self.idle.probe_count,
            fault_end,
            ..IdleState::default()
        };
    }

    fn evaluate_meter(&mut self) {
        let now = self.world.now;
        let is_enabled = self.contract.is_check_enabled(Check::EndlessActivity);
        let overload = self.world.find_overload().filter(|_| is_enabled);
        let is_complete = self.world.is_meter_window_complete();
        let idle = &mut self.idle;
        if overload.is_some() || is_complete {
            idle.overload = overload;
        }
        let (last_time, last_event_count) =
            std::mem::replace(&mut idle.last_check, (now, self.world.event_count));
        let has_passed_fault_end =
            (idle.fault_end).is_some_and(|end| (last_time..now).contains(&end));
        if idle.overload.is_none() || has_passed_fault_end {
            idle.overload_event_count = 0;
        } else {
            idle.overload_event_count += self.world.event_count - last_event_count;
        }
        if is_complete {
            self.world.restart_meter_window();
        }
    }

    fn compute_convergence_event_limit(&self) -> u64 {
        let records = self.world.ledger.get_records().iter();
        let delivery_count: usize = records
            .map(|record| self.groups[&record.notebook].len())
            .sum();
        CONVERGENCE_EVENT_COUNT
            + CONVERGENCE_EVENTS_PER_CLIENT * self.plan.clients.len() as u64
            + CONVERGENCE_EVENTS_PER_DELIVERY * delivery_count as u64
    }

    fn report_overload(&self, overload: &Overload, end: ActivityEnd) -> Abort {
        settlement::report_endless_activity(overload, self.world.now, end).into()
    }
}
