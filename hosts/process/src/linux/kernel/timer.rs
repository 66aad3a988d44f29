//! The kernel's clocks and timers on those of the simulator.

use std::time::Duration;

use syncsim_core::engine::Context;
use syncsim_core::random::RandomKey;

use super::description::Object;
use super::state::{Kernel, TimerOwner};
use super::thread::Signal;

pub const NANOS_PER_SECOND: u64 = 1_000_000_000;
/// The monotonic clock at the start of an execution. Programs subtract durations from it.
const UPTIME: Duration = Duration::from_secs(100_000);
/// A timeout of more than a century never expires.
const MAX_TIMEOUT: u64 = 100 * 365 * 86_400 * NANOS_PER_SECOND;

/// Returns the simulator's time on the scale of `Kernel::now`.
pub fn get_simulator_time(context: &Context<'_>) -> u64 {
    (context.get_monotonic_time() + UPTIME).as_nanos() as u64
}

impl Kernel {
    /// Reads the clocks and the randomness of a handler.
    pub fn begin_handler(&mut self, context: &mut Context<'_>) {
        let time = get_simulator_time(context);
        self.now = self.now.max(time);
        self.wall_clock_offset = (context.get_wall_clock().as_nanos() as u64).wrapping_sub(time);
        self.random_key = RandomKey(context.generate_random_u64());
    }

    /// Passes the changes of the timers to the simulator.
    pub fn end_handler(&mut self, context: &mut Context<'_>) {
        for timer in self.canceled_timers.drain(..) {
            context.cancel_timer(timer);
        }
        let time = get_simulator_time(context);
        for timer in self.timers.values_mut() {
            let delay = timer.deadline.saturating_sub(time);
            if timer.id.is_none() && delay < MAX_TIMEOUT {
                let delay = Duration::from_micros(delay.div_ceil(1_000));
                timer.id = Some(context.set_timer(timer.name, 0, delay));
            }
        }
    }

    /// Applies the timers whose deadline has passed.
    #[inline]
    pub fn expire_timers(&mut self) {
        while self.now >= self.next_deadline {
            let timers = self.timers.iter();
            let earliest = timers.map(|(&owner, timer)| (timer.deadline, owner)).min();
            self.next_deadline = earliest.map_or(u64::MAX, |(deadline, _)| deadline);
            if let Some((deadline, owner)) = earliest.filter(|_| self.next_deadline <= self.now) {
                self.cancel_timer(owner);
                self.apply_expiration(owner, deadline);
            }
        }
    }

    fn apply_expiration(&mut self, owner: TimerOwner, deadline: u64) {
        let delay = self.now - deadline;
        let count_periods = |interval| 1 + delay.checked_div(interval).unwrap_or(0);
        let (name, interval) = match owner {
            TimerOwner::Pause => return,
            TimerOwner::Thread(thread_id) => return self.wake_thread(thread_id, None),
            TimerOwner::Alarm(process_id) => {
                self.signal_process(process_id, Signal::from_kernel(libc::SIGALRM));
                ("alarm", self.get_process(process_id).alarm_interval)
            }
            TimerOwner::Description(id) => {
                let Object::Timer(timer) = &mut self.get_description(id).object else {
                    unreachable!("only a timerfd has a timer");
                };
                timer.expiration_count += count_periods(timer.interval);
                let interval = timer.interval;
                self.notify_watchers(id, libc::EPOLLIN);
                ("timerfd", interval)
            }
        };
        if interval != 0 {
            let period = interval.saturating_mul(count_periods(interval));
            self.set_timer(owner, name, deadline.saturating_add(period));
        }
    }
}
