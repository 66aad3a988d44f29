//! The measurements from which livelocks and leaks are found.

mod payload;
mod reconnect_loop;
mod retry_loop;
mod stale_sends;
pub(in crate::execution) mod timer;
pub(super) mod transfer_time;

use std::rc::Rc;

use self::payload::PayloadMeter;
use self::reconnect_loop::{MIN_BACKOFF_MAGNITUDE, ReconnectMeter};
use self::retry_loop::RetryMeter;
use self::stale_sends::StaleSends;
use self::timer::{MIN_SLOW_MAGNITUDE, TimerMeter};
use super::oracle::settlement;
use crate::contract::NodeContracts;
use crate::index::{IndexedVec, ProcessIndex};
use crate::observation::TimerFiring;
use crate::plan::Plan;
use crate::process_table::ProcessTable;
use crate::result::Violation;
use crate::time::VirtualTime;

pub(crate) struct Meters {
    pub(in crate::execution) timers: TimerMeter,
    pub(in crate::execution) payloads: PayloadMeter,
    pub(super) stale_sends: StaleSends,
    loops: IndexedVec<ProcessIndex, LoopMeters>,
    table: Rc<ProcessTable>,

    has_edit: bool,
}

#[derive(Default)]
struct LoopMeters {
    reconnects: ReconnectMeter,
    retries: RetryMeter,
}

impl Meters {
    pub(super) fn new(plan: &Plan, contracts: &NodeContracts, table: Rc<ProcessTable>) -> Self {
        Self {
            timers: TimerMeter::new(plan, contracts, &table),
            payloads: PayloadMeter::default(),
            stale_sends: StaleSends::default(),
            loops: table.rows.map(|_| LoopMeters::default()),
            table,

            has_edit: false,
        }
    }

    /// Returns true if `firing` counts against the idle budget.
    #[inline(always)]
    pub(in crate::execution) fn record_timer(&mut self, firing: TimerFiring) -> bool {
        if firing.delay_magnitude >= MIN_BACKOFF_MAGNITUDE {
            let meters = &mut self.loops[firing.process];
            meters.reconnects.record_backoff();
            meters.retries.record_trigger();
        }
        let is_exempt = firing.delay_magnitude >= MIN_SLOW_MAGNITUDE && !firing.is_from_edit;
        let is_counted = !is_exempt && firing.is_active;
        if is_counted {
            self.timers.record_timer(firing, self.has_edit);
        }
        is_counted
    }

    pub(super) fn record_edit(&mut self, author: ProcessIndex, json: &[u8]) {
        self.has_edit = true;
        self.loops[author].retries.record_trigger();
        self.payloads.record_edit(json);
    }

    pub(super) fn record_connection_attempt(&mut self, process: ProcessIndex, now: VirtualTime) {
        let min_pause = self.timers.get_min_polling_interval(process);
        self.loops[process].retries.record_attempt(now, min_pause);
    }

    /// Call it before the delivery of a payload of `min_examined_length` or more.
    #[cold]
    #[inline(never)]
    pub(in crate::execution) fn check_payload(
        &mut self,
        now: VirtualTime,
        sender: ProcessIndex,
        payload: &[u8],
    ) -> Result<(), Box<Violation>> {
        if !self.payloads.record_payload(sender, payload) {
            return Ok(());
        }
        let node = self.table.rows[sender].node;
        Err(settlement::report_growing_messages(
            node,
            now,
            payload.len(),
            self.payloads.max_admitted_length,
        ))
    }

    /// Call it when a connection attempt of `process` has failed, `causal_depth` events after a timer.
    pub(in crate::execution) fn check_reconnect_rate(
        &mut self,
        now: VirtualTime,
        process: ProcessIndex,
        causal_depth: u32,
    ) -> Result<(), Box<Violation>> {
        let min_pause = self.timers.get_min_polling_interval(process);
        let meter = &mut self.loops[process].reconnects;
        if !meter.record_failure(now, min_pause) {
            return Ok(());
        }
        let meter = std::mem::take(meter);
        // A loop without any timer is `endless_messages`, also after shrinking has lowered that limit.
        let is_endless_chain = u64::from(causal_depth) >= meter.failure_count;
        if is_endless_chain
            || meter.has_enough_backoffs(self.timers.get_notebook_count(process))
            || !self.timers.is_checked(process)
        {
            return Ok(());
        }
        let node = self.table.rows[process].node;
        Err(settlement::report_reconnect_loop(
            node,
            meter.start..now,
            meter.failure_count,
            min_pause,
        ))
    }

    /// Call it before `process` gets an error response.
    pub(in crate::execution) fn check_retry_rate(
        &mut self,
        now: VirtualTime,
        process: ProcessIndex,
    ) -> Result<(), Box<Violation>> {
        let meter = &mut self.loops[process].retries;
        meter.record_response(now);
        if !meter.is_loop(now, self.timers.get_notebook_count(process))
            || !self.timers.is_checked(process)
        {
            return Ok(());
        }
        let node = self.table.rows[process].node;
        let min_pause = self.timers.get_min_polling_interval(process);
        Err(settlement::report_retry_loop(
            node,
            meter.start..now,
            meter.retry_count,
            min_pause,
        ))
    }

    pub(in crate::execution) fn check_stale_sends(&self) -> Result<(), Box<Violation>> {
        match self
            .stale_sends
            .find_leak(|process| self.timers.is_checked(process))
        {
            Some((process, peer, count)) => {
                let [node, peer] = [process, peer].map(|process| self.table.rows[process].node);
                Err(settlement::report_stale_sends(node, peer, count))
            }
            None => Ok(()),
        }
    }
}
