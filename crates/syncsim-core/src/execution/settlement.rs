//! Letting the system settle after the barrier, in virtual time only.
//!
//! The harness adds no write, state sync, redelivery or reconnect, and never trusts an engine's own
//! notion of being idle.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::fmt::Write;

use super::checkers::oracle::digest::ClientStates;
use super::checkers::oracle::settlement;
use super::simulation::{Abort, Simulation};
use crate::contract::Check;
use crate::engine::Engine;
use crate::id::ClientId;
use crate::result::HarnessErrorReason;
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::TraceEvent;

/// The drain may take this many events, plus `DRAIN_EVENTS_PER_CLIENT` for each client.
const DRAIN_EVENT_COUNT: u64 = 200_000;
const DRAIN_EVENTS_PER_CLIENT: u64 = 2_000;
/// The number of times in the quiescence period at which one of the sampled clients is read. The
/// times are random, so that a state that oscillates with any period does not look constant.
const PROBE_COUNT: u64 = 16;
const SAMPLED_CLIENT_COUNT: usize = 8;

/// Event counts at one time, from which later activity is measured.
#[derive(Default)]
pub(crate) struct ActivityBaseline {
    process_event_counts: Vec<u64>,
    timer_counts: Vec<(&'static str, u64)>,
}

impl<E: Engine> Simulation<'_, E> {
    /// Stops the faults and settles. Returns the final state of all clients.
    pub(super) fn settle(&mut self) -> Result<ClientStates<E::Model>, Abort> {
        self.begin_phase("barrier");
        self.world.upgrade_incomplete_versions();
        let timeout = self.end_faults()?;
        self.run_until(timeout)?;
        let all_clients: Vec<_> = self.plan.clients.iter().map(|client| client.id).collect();
        let at_timeout = self.observe_clients(&all_clients)?;
        let is_idle = self.is_idle();
        let is_measured = is_idle || self.plan.settlement.quiescence_period > VirtualDuration::ZERO;
        let coverage = &mut self.checkers.coverage;
        coverage.count_check(
            &self.world.contracts,
            Check::EndlessActivity,
            is_measured.into(),
        );
        if is_idle {
            return Ok(at_timeout);
        }

        self.begin_phase("quiescence");
        self.begin_idle_period(timeout);
        let baseline = self.measure_activity();
        let connection_counts = self.count_outgoing_connections();
        self.record_timer_suspect();
        let disk_change_counts = self.count_disk_changes();
        let start = self.world.now;
        let period = self.plan.settlement.quiescence_period;
        let sampled_clients = self.sample_clients();
        let interval = period.0 / PROBE_COUNT;
        for (index, &client) in (0..PROBE_COUNT).zip(sampled_clients.iter().cycle()) {
            let key = self.world.seed_key.derive_named("probe").derive(index);
            self.run_quiescence(
                start,
                start + VirtualDuration(interval * index + key.draw_below(interval)),
            )?;
            let sample = self.observe_clients(&[client])?;
            self.check_unchanged(&at_timeout, &sample, start, &baseline)?;
        }
        self.run_quiescence(start, start + period)?;
        self.record_idle_writers(disk_change_counts);
        self.wait_for_settled_timers(timeout)?;
        self.check_connection_growth(&connection_counts)?;
        (self.checkers.transfer_allowance).record_drain_start(self.world.now);
        self.drain_events()?;
        let after_drain = self.observe_clients(&all_clients)?;
        self.check_unchanged(&at_timeout, &after_drain, start, &baseline)?;
        Ok(after_drain)
    }

    /// Ends every fault. Returns the time by which the clients must have converged.
    pub(super) fn end_faults(&mut self) -> Result<VirtualTime, Abort> {
        let mut last_fault_time = self.get_step_runner().stop_faults();
        self.ensure_complete_replicas();
        self.begin_idle_period(last_fault_time);
        for process in self.world.processes.list_indexes() {
            self.advance_device(process)?;
        }
        self.wait_for_first_operation(last_fault_time + self.get_settlement_timeout())?;
        if self.world.has_had_operation {
            self.wait_for_operations()?;
            last_fault_time = last_fault_time.max(self.world.now);
            self.begin_idle_period(last_fault_time);
        }
        Ok(last_fault_time + self.get_settlement_timeout())
    }

    pub(super) fn get_settlement_timeout(&self) -> VirtualDuration {
        let timeout = self.plan.settlement.timeout;
        timeout.max(self.contract.max_convergence_time)
            + self.checkers.transfer_allowance.compute_duration()
    }

    pub(super) fn begin_phase(&mut self, name: &'static str) {
        self.world.record_trace(None, || TraceEvent::Phase {
            name: Cow::Borrowed(name),
        });
    }

    /// Returns up to 8 clients, ascending. A sampled client stays so when others leave the plan.
    pub(super) fn sample_clients(&self) -> Vec<ClientId> {
        let key = self.world.seed_key.derive_named("sampled clients");
        let mut clients: Vec<_> = self.plan.clients.iter().map(|client| client.id).collect();
        clients.sort_by_key(|client| key.derive(client.0.into()));
        clients.truncate(SAMPLED_CLIENT_COUNT);
        clients.sort();
        clients
    }

    /// Stops firing timers and transport timeouts, and runs until all messages and syncs are done.
    pub(super) fn drain_events(&mut self) -> Result<(), Abort> {
        self.begin_phase("drain");
        self.world.scheduler.stop_timeouts(self.world.now);

        let baseline = self.measure_activity();
        let event_count =
            DRAIN_EVENT_COUNT + DRAIN_EVENTS_PER_CLIENT * self.plan.clients.len() as u64;
        self.event_limit = self.world.event_count + event_count;
        let result = self.run_events();
        self.event_limit = self.plan.event_limit;
        result.map_err(|abort| match abort {
            Abort::HarnessError(error) if error.reason == HarnessErrorReason::EventLimit => {
                settlement::report_endless_drain(event_count, &self.describe_activity(&baseline))
                    .into()
            }
            abort => abort,
        })
    }

    pub(super) fn resume_timers(&mut self) {
        self.world.scheduler.resume_timeouts(self.world.now);
    }

    fn is_idle(&self) -> bool {
        self.world.scheduler.list_items().next().is_none()
    }

    fn check_unchanged(
        &self,
        earlier: &ClientStates<E::Model>,
        later: &ClientStates<E::Model>,
        timeout_time: VirtualTime,
        baseline: &ActivityBaseline,
    ) -> Result<(), Abort> {
        let describe_activity = || self.describe_activity(baseline);
        Ok(settlement::check_unchanged(
            &self.model,
            self.checkers.get_ledger(),
            earlier,
            later,
            timeout_time,
            |process| self.world.get_client_id(process),
            describe_activity,
        )?)
    }

    fn measure_activity(&self) -> ActivityBaseline {
        ActivityBaseline {
            process_event_counts: self
                .world
                .processes
                .iter()
                .map(|process| process.handled_event_count)
                .collect(),
            timer_counts: self.world.counters.timer_counts.clone(),
        }
    }

    /// Names the busiest processes and timers since `baseline`.
    pub(super) fn describe_activity(&self, baseline: &ActivityBaseline) -> String {
        let processes = self
            .world
            .processes
            .iter()
            .enumerate()
            .map(|(index, process)| {
                let earlier_count = baseline.process_event_counts.get(index).unwrap_or(&0);
                (
                    process.get_node_id().to_string(),
                    process.handled_event_count - earlier_count,
                )
            });
        let timers =
            self.world
                .counters
                .timer_counts
                .iter()
                .enumerate()
                .map(|(index, (name, count))| {
                    (
                        format!("`{name}`"),
                        count - baseline.timer_counts.get(index).map_or(0, |entry| entry.1),
                    )
                });
        format!(
            "busiest nodes: {}; busiest timers: {}",
            list_busiest(processes),
            list_busiest(timers)
        )
    }
}

fn list_busiest(event_counts: impl Iterator<Item = (String, u64)>) -> String {
    let mut event_counts: Vec<_> = event_counts.filter(|(_, count)| *count > 0).collect();
    event_counts.sort_by_key(|(_, count)| Reverse(*count));
    let mut text = String::new();
    for (name, count) in event_counts.iter().take(3) {
        let separator = if text.is_empty() { "" } else { ", " };
        let noun = if *count == 1 { "event" } else { "events" };
        _ = write!(text, "{separator}{name} ({count} {noun})");
    }
    if text.is_empty() {
        "none".to_owned()
    } else {
        text
    }
}
