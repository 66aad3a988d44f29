//! The kernel's clocks and timers on those of the simulator.

use std::time::Duration;

use syncsim_core::engine::Context;
use syncsim_core::random::RandomKey;

use super::clock::{Clock, Deadline};
use super::description::Object;
use super::state::{Kernel, Timer, TimerOwner};

pub const NANOS_PER_SECOND: u64 = 1_000_000_000;
/// A timeout of more than a century never expires.
const MAX_TIMEOUT: u64 = 100 * 365 * 86_400 * NANOS_PER_SECOND;
/// A timer that a drifting wall clock has advanced by less than this is not registered again.
const MAX_TIMER_SLACK: u64 = 1_000_000;

impl Kernel {
    #[inline]
    pub fn read_clock(&self, clock: Clock) -> u64 {
        match clock {
            Clock::Realtime => self.now.wrapping_add(self.wall_clock_offset),
            Clock::Monotonic => self.now - self.suspended_time,
            Clock::Boot => self.now,
            Clock::Cpu => self.cpu_time,
        }
    }

    /// `time` is a value of `clock` if `is_absolute`, and otherwise a delay, which no jump changes.
    pub fn create_deadline(&self, clock: Clock, time: u64, is_absolute: bool) -> Deadline {
        match clock {
            _ if is_absolute => Deadline { clock, time },
            Clock::Realtime => self.create_deadline(Clock::Monotonic, time, false),
            _ => Deadline {
                clock,
                time: self.read_clock(clock).saturating_add(time),
            },
        }
    }

    pub fn get_time_until(&self, deadline: Deadline) -> u64 {
        deadline
            .time
            .saturating_sub(self.read_clock(deadline.clock))
    }

    /// Returns the time until the timer of `owner` expires, or 0 if it has none.
    pub fn get_remaining_time(&self, owner: TimerOwner) -> u64 {
        let timer = self.timers.get(&owner);
        timer.map_or(0, |timer| self.get_time_until(timer.deadline).max(1))
    }

    /// Replaces the timer of `owner`.
    pub fn set_timer(&mut self, owner: TimerOwner, name: &'static str, deadline: Deadline) {
        if (self.timers.get(&owner)).is_some_and(|timer| timer.deadline == deadline) {
            return;
        }
        self.cancel_timer(owner);
        self.timers.insert(
            owner,
            Timer {
                deadline,
                name,
                registration: None,
            },
        );
        self.next_deadline = self.next_deadline.min(self.get_expiration_time(deadline));
    }

    /// Reads the clocks and the randomness of a handler.
    pub fn begin_handler(&mut self, context: &mut Context<'_>) {
        let time = self.boot.get_simulator_time(context);
        let suspended_time = self.boot.get_suspended_time(context);
        let wall_clock_offset = (context.get_wall_clock().as_nanos() as u64).wrapping_sub(time);
        if (suspended_time, wall_clock_offset) != (self.suspended_time, self.wall_clock_offset) {
            self.next_deadline = 0;
        }
        // A lead over the simulator outlasts a suspension, or the monotonic clock would go back.
        self.now = time.max(self.now + suspended_time - self.suspended_time);
        self.suspended_time = suspended_time;
        self.wall_clock_offset = wall_clock_offset;
        self.random_key = RandomKey(context.generate_random_u64());
    }

    /// Passes the changes of the timers to the simulator.
    pub fn end_handler(&mut self, context: &mut Context<'_>) {
        for timer in self.canceled_timers.drain(..) {
            context.cancel_timer(timer);
        }
        let mut timers = std::mem::take(&mut self.timers);
        for timer in timers.values_mut() {
            match timer.deadline.clock {
                Clock::Cpu => continue,
                Clock::Realtime => context.watch_wall_clock(),
                Clock::Monotonic | Clock::Boot => {}
            }
            self.register_timer(context, timer);
        }
        self.timers = timers;
    }

    /// Applies the timers whose deadline has passed.
    #[inline]
    pub fn expire_timers(&mut self) {
        while self.now >= self.next_deadline {
            let timers = self.timers.iter();
            let earliest = timers
                .map(|(&owner, timer)| (self.get_expiration_time(timer.deadline), owner))
                .min();
            self.next_deadline = earliest.map_or(u64::MAX, |(time, _)| time);
            if let Some((_, owner)) = earliest.filter(|_| self.next_deadline <= self.now) {
                self.apply_expiration(owner);
            }
        }
    }

    /// Returns the value of `now` at `deadline`, unless a suspension or a jump comes first.
    fn get_expiration_time(&self, deadline: Deadline) -> u64 {
        let delay = i128::from(deadline.time) - i128::from(self.read_clock(deadline.clock));
        (i128::from(self.now) + delay).clamp(0, u64::MAX.into()) as u64
    }

    /// Sets a timer of the simulator for `timer`, unless one is pending that fires in time.
    fn register_timer(&self, context: &mut Context<'_>, timer: &mut Timer) {
        let time = self.boot.get_simulator_time(context);
        let expiration_time = self.get_expiration_time(timer.deadline);
        if let Some((id, fire_time)) = timer.registration {
            if time < fire_time && fire_time <= expiration_time.saturating_add(MAX_TIMER_SLACK) {
                return;
            }
            context.cancel_timer(id);
        }
        let delay = expiration_time.saturating_sub(time);
        timer.registration = (delay < MAX_TIMEOUT).then(|| {
            let delay = Duration::from_micros(delay.div_ceil(1_000));
            (context.set_timer(timer.name, 0, delay), expiration_time)
        });
    }

    fn apply_expiration(&mut self, owner: TimerOwner) {
        let Timer {
            mut deadline, name, ..
        } = self.timers[&owner];
        self.cancel_timer(owner);
        let delay = self.read_clock(deadline.clock) - deadline.time;
        let count_periods = |interval| 1 + delay.checked_div(interval).unwrap_or(0);
        let interval = match owner {
            TimerOwner::Pause => return,
            TimerOwner::Thread(thread_id) if self.resume_thread(thread_id) => return,
            TimerOwner::Thread(thread_id) => return self.wake_thread(thread_id, None),
            TimerOwner::Process(process_id, timer_id) => {
                let timers = &mut self.get_process(process_id).signal_timers;
                let timer = timers
                    .get_mut(&timer_id)
                    .expect("a deleted timer is canceled");
                timer.overrun_count = count_periods(timer.interval) - 1;
                let timer = *timer;
                match (timer.signal, timer.thread_id) {
                    (Some(signal), None) => self.signal_process(process_id, signal),
                    (Some(signal), Some(thread_id)) if self.threads.contains_key(&thread_id) => {
                        self.signal_thread(thread_id, signal)
                    }
                    _ => {}
                }
                timer.interval
            }
            TimerOwner::Description(id) => {
                let Object::Timer(timer) = &mut self.get_description(id).object else {
                    unreachable!("only a timerfd has a timer");
                };
                timer.expiration_count += count_periods(timer.interval);
                let interval = timer.interval;
                self.notify_watchers(id, libc::EPOLLIN);
                interval
            }
        };
        if interval != 0 {
            let period = interval.saturating_mul(count_periods(interval));
            deadline.time = deadline.time.saturating_add(period);
            self.set_timer(owner, name, deadline);
        }
    }

    /// Deletes the `signal_timers` of a process whose key is at least `min_timer_id`.
    pub fn delete_signal_timers(&mut self, process_id: u32, min_timer_id: i32) {
        let timers = &mut self.get_process(process_id).signal_timers;
        for timer_id in timers.split_off(&min_timer_id).into_keys() {
            self.cancel_timer(TimerOwner::Process(process_id, timer_id));
        }
    }
}
