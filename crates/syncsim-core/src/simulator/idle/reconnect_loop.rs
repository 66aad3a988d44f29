//! Finding busy loops of failed connection attempts.
//!
//! Such a loop ends with the outage, so an idle probe cannot see it. It needs its own meter.

use crate::contract::Check;
use crate::engine::Engine;
use crate::index::ProcessIndex;
use crate::oracle::settlement;
use crate::simulator::pending::Cause;
use crate::simulator::simulation::{Abort, Simulation};
use crate::simulator::timers::Timer;
use crate::time::{VirtualDuration, VirtualTime};

/// A timer with a delay of about 66 ms or more counts as a backoff.
const MIN_BACKOFF_MAGNITUDE: u8 = 17;
/// The failed attempts that one backoff excuses, for each notebook. A poll may make several requests.
const ATTEMPTS_PER_BACKOFF: u64 = 4;
/// Attempts without a pause are a failure once they have lasted this long.
const MAX_LOOP_DURATION: VirtualDuration = VirtualDuration::from_secs(120);

/// The latest sequence of one process's failed connection attempts without a pause between them.
#[derive(Default)]
pub(in crate::simulator) struct ReconnectMeter {
    start: VirtualTime,
    last_failure: VirtualTime,
    /// Attempts that fail at the same time count once.
    failure_count: u64,
    backoff_count: u64,
}

impl ReconnectMeter {
    #[inline(always)]
    pub(super) fn record_timer(&mut self, timer: &Timer) {
        self.backoff_count += u64::from(timer.delay_magnitude >= MIN_BACKOFF_MAGNITUDE);
    }

    /// Returns true once the sequence has lasted for [`MAX_LOOP_DURATION`].
    fn record_failure(&mut self, now: VirtualTime, min_pause: VirtualDuration) -> bool {
        if now - self.last_failure >= min_pause {
            *self = Self {
                start: now,
                ..Self::default()
            };
        }
        self.failure_count += u64::from(now > self.last_failure);
        self.last_failure = now;
        now - self.start >= MAX_LOOP_DURATION
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Call it when a connection attempt of `process` has failed.
    pub(in crate::simulator) fn check_reconnect_rate(
        &mut self,
        process: ProcessIndex,
        cause: Cause,
    ) -> Result<(), Abort> {
        let now = self.world.now;
        let min_pause = self.world.timer_meter.get_min_polling_interval();
        let notebook_count = self.world.timer_meter.get_notebook_count(process);
        let meter = &mut self.world.processes[process].reconnect_meter;
        if !meter.record_failure(now, min_pause) {
            return Ok(());
        }
        let meter = std::mem::take(meter);
        // A loop without any timer is `endless_messages`, also after shrinking has lowered that limit.
        let is_endless_chain = u64::from(cause.get_depth()) >= meter.failure_count;
        if is_endless_chain
            || meter.failure_count <= meter.backoff_count * ATTEMPTS_PER_BACKOFF * notebook_count
            || !self.contract.is_check_enabled(Check::EndlessActivity)
        {
            return Ok(());
        }

        Err(settlement::report_reconnect_loop(
            self.world.get_node_id(process),
            meter.start..now,
            meter.failure_count,
            min_pause,
        )
        .into())
    }
}
