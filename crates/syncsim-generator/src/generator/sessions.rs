//! Sessions: the periods in which devices run.
//!
//! Heartbeats make the cost of an execution proportional to the time for which devices run. A long
//! scenario therefore gets a bounded session time, split by pauses in which all devices are suspended.

use std::ops::Range;

use syncsim_core::contract::{FaultKind, is_fault_allowed};
use syncsim_core::plan::{Action, action};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::Generator;
use crate::scenario::{MAX_ENTRY_COUNT, Scenario};

/// `max_device_time` never lowers the session time below this.
const MIN_SESSION_TIME: VirtualDuration = VirtualDuration::from_secs(300);
/// Devices are suspended up to this long before a pause, and resume up to this long after it.
const MAX_STAGGER: VirtualDuration = VirtualDuration::from_secs(20);

/// Returns the total length of the sessions.
pub(super) fn draw_session_time(
    scenario: &Scenario,
    duration: VirtualDuration,
    client_count: u32,
    key: RandomKey,
) -> VirtualDuration {
    scenario
        .sessions
        .max_device_time
        .as_ref()
        .map_or(duration, |device_time| {
            let device_time = device_time.sample(key.derive_named("max_device_time"));
            compute_session_time(device_time, duration, client_count)
        })
}

/// Returns the time for which each of `client_count` clients runs, of `device_time` for all.
pub(super) fn compute_session_time(
    device_time: VirtualDuration,
    duration: VirtualDuration,
    client_count: u32,
) -> VirtualDuration {
    VirtualDuration(device_time.0 / u64::from(client_count))
        .max(MIN_SESSION_TIME)
        .min(duration)
}

/// Returns an upper bound of the barrier of every plan of `scenario`.
pub(crate) fn compute_latest_barrier(
    scenario: &Scenario,
    allows_suspension: bool,
) -> VirtualDuration {
    let duration = VirtualDuration(scenario.duration.get_bounds().1);
    let has_pauses = allows_suspension && scenario.sessions.session_count.get_bounds().1 > 1;
    match &scenario.sessions.max_device_time {
        Some(device_time) if !has_pauses => {
            let client_count = scenario.client_count.get_bounds().0.max(1);
            VirtualDuration(device_time.get_bounds().1 / client_count)
                .max(MIN_SESSION_TIME)
                .min(duration)
        }
        _ => duration,
    }
}

impl Generator<'_> {
    /// Stretches the plan to `duration`. Without suspension it keeps its session time instead.
    /// Returns the longest pause.
    pub(super) fn insert_session_pauses(
        &mut self,
        duration: VirtualDuration,
    ) -> Option<Range<VirtualTime>> {
        let key = self.key.derive_named("sessions");
        let total_pause = VirtualTime::from(duration) - self.end;
        // A client that ran through the pauses would cost their heartbeats.
        if total_pause.0 == 0 || !is_fault_allowed(self.features.contract, FaultKind::Suspension) {
            return None;
        }
        let pause_count = self
            .scenario
            .sessions
            .session_count
            .sample(key)
            .clamp(1, MAX_ENTRY_COUNT)
            - 1;
        let draw_sorted_points = |name, bound| {
            let key = key.derive_named(name);
            let mut points: Vec<_> = (0..pause_count)
                .map(|index| key.derive(index.into()).draw_below(bound))
                .collect();
            points.sort_unstable();
            points
        };
        let starts = draw_sorted_points("starts", self.end.0);
        // `shifts[i]` is the total length of the first `i` pauses.
        let mut shifts = draw_sorted_points("lengths", total_pause.0);
        *shifts.first_mut()? = 0;
        shifts.push(total_pause.0);
        let stretch = |time: VirtualTime| {
            VirtualTime(time.0 + shifts[starts.partition_point(|&start| start < time.0)])
        };
        for step in &mut self.steps {
            let mut start = step.at;
            step.at = stretch(start);
            for duration in step.action.list_durations_mut() {
                let end = (start + *duration).min(self.end);
                (*duration, start) = (stretch(end) - stretch(start), end);
            }
        }
        self.end = duration.into();
        let mut pauses = Vec::new();
        for (index, start) in starts.iter().enumerate() {
            let [start, end] = [index, index + 1].map(|index| VirtualTime(start + shifts[index]));
            self.suspend_all_clients(start, end, key.derive(index as u64));
            pauses.push(start..end);
        }
        pauses
            .into_iter()
            .max_by_key(|pause| pause.end - pause.start)
    }

    fn suspend_all_clients(&mut self, start: VirtualTime, end: VirtualTime, key: RandomKey) {
        for client in self.list_clients() {
            let key = key.derive(client.0.into());
            let [lead, lag] = [0, 1].map(|index| key.derive(index).draw_below(MAX_STAGGER.0));
            let at = VirtualTime(start.0.saturating_sub(lead));
            self.add_step(
                at,
                Action::Suspend(action::Suspend {
                    client,
                    duration: (end + VirtualDuration(lag)) - at,
                }),
            );
        }
    }
}
