//! Clocks, sleeps and timers.

use libc::EINVAL;

use super::call::{Call, decode_time, encode_time, map_timeout};
use crate::linux::kernel::description::{IntervalTimer, Object};
use crate::linux::kernel::error::{CallError, CallResult, check_flags, fail_with, reject_value};
use crate::linux::kernel::state::TimerOwner;
use crate::linux::kernel::timer::NANOS_PER_SECOND;

const NANOS_PER_MICRO: u64 = 1_000;

/// Returns whether `clock` is the wall clock. The clocks of CPU time follow the monotonic one.
fn is_realtime_clock(clock: i32) -> CallResult<bool> {
    match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_TAI => Ok(true),
        ..=libc::CLOCK_BOOTTIME => Ok(false),
        _ => fail_with(EINVAL),
    }
}

impl Call<'_, '_> {
    /// Returns nanoseconds.
    pub fn read_clock(&self, is_realtime: bool) -> u64 {
        if is_realtime {
            self.kernel.get_wall_clock()
        } else {
            self.kernel.now
        }
    }

    pub fn get_clock_time(&mut self, clock: i32, output: u64) -> CallResult {
        let time = self.read_clock(is_realtime_clock(clock)?);
        self.memory.write_value(output, encode_time(time, 1))?;
        Ok(0)
    }

    pub fn get_clock_resolution(&mut self, clock: i32, output: u64) -> CallResult {
        is_realtime_clock(clock)?;
        self.memory.write_optional(output, encode_time(1, 1))?;
        Ok(0)
    }

    pub fn get_time_of_day(&mut self, output: u64, zone_output: u64) -> CallResult {
        (self.memory)
            .write_optional(output, encode_time(self.read_clock(true), NANOS_PER_MICRO))?;
        self.memory.write_optional(zone_output, 0_u64)?;
        Ok(0)
    }

    pub fn get_epoch_seconds(&mut self, output: u64) -> CallResult {
        let seconds = self.read_clock(true) / NANOS_PER_SECOND;
        self.memory.write_optional(output, seconds)?;
        Ok(seconds)
    }

    pub fn sleep_on_clock(
        &mut self,
        clock: i32,
        flags: i32,
        time: u64,
        remainder_output: u64,
    ) -> CallResult {
        let is_absolute = flags & libc::TIMER_ABSTIME != 0;
        let now = self.read_clock(is_realtime_clock(clock)?);
        let time = decode_time(self.memory.read_value(time)?, 1)?;
        self.set_timeout(Some(if is_absolute {
            time.saturating_sub(now)
        } else {
            time
        }));
        let error = self.block([], false);
        if matches!(error, CallError::Interrupted { .. }) && !is_absolute {
            let remainder = encode_time(self.get_remaining_time(), 1);
            self.memory.write_optional(remainder_output, remainder)?;
        }
        map_timeout(error, Ok(0))
    }

    pub fn set_alarm(&mut self, seconds: u32) -> CallResult {
        let [_, remaining_time] =
            self.replace_alarm(Some([0, u64::from(seconds) * NANOS_PER_SECOND]));
        Ok(remaining_time.div_ceil(NANOS_PER_SECOND))
    }

    /// `setitimer`, or `getitimer` if `input` is 0.
    pub fn exchange_interval_timer(&mut self, which: i32, input: u64, output: u64) -> CallResult {
        if which != libc::ITIMER_REAL {
            return reject_value("timer", which);
        }
        let previous = self.replace_alarm(self.read_timer_setting(input, NANOS_PER_MICRO)?);
        (self.memory)
            .write_optional(output, previous.map(|it| encode_time(it, NANOS_PER_MICRO)))?;
        Ok(0)
    }

    pub fn create_timer(&mut self, clock: i32, flags: i32) -> CallResult {
        check_flags(flags, libc::O_CLOEXEC | libc::O_NONBLOCK)?;
        let timer = IntervalTimer {
            is_realtime: is_realtime_clock(clock)?,
            ..IntervalTimer::default()
        };
        self.open_object(Object::Timer(timer), flags | libc::O_RDWR)
    }

    /// `timerfd_settime`, or `timerfd_gettime` if `input` is 0.
    pub fn exchange_timer(
        &mut self,
        number: i32,
        flags: i32,
        input: u64,
        output: u64,
    ) -> CallResult {
        check_flags(flags, libc::TFD_TIMER_ABSTIME)?;
        let owner = TimerOwner::Description(self.find_description_id(number)?);
        let setting = self.read_timer_setting(input, 1)?;
        let remaining_time = self.kernel.get_remaining_time(owner);
        let Object::Timer(timer) = &mut self.find_description(number)?.object else {
            return fail_with(EINVAL);
        };
        let previous = [timer.interval, remaining_time];
        if let Some([interval, time]) = setting {
            timer.interval = interval;
            timer.expiration_count = 0;
            let is_realtime = timer.is_realtime;
            let delay = match flags {
                0 => time,
                _ => time.saturating_sub(self.read_clock(is_realtime)),
            };
            self.restart_timer(owner, "timerfd", (time != 0).then_some(delay));
        }
        self.memory
            .write_optional(output, previous.map(|it| encode_time(it, 1)))?;
        Ok(0)
    }

    /// Returns the interval and the time until the first expiration.
    fn read_timer_setting(&self, address: u64, unit: u64) -> CallResult<Option<[u64; 2]>> {
        let Some([interval, time]) = self.memory.read_optional::<[[i64; 2]; 2]>(address)? else {
            return Ok(None);
        };
        Ok(Some([
            decode_time(interval, unit)?,
            decode_time(time, unit)?,
        ]))
    }

    fn replace_alarm(&mut self, setting: Option<[u64; 2]>) -> [u64; 2] {
        let owner = TimerOwner::Alarm(self.process_id);
        let previous = [
            self.get_process().alarm_interval,
            self.kernel.get_remaining_time(owner),
        ];
        if let Some([interval, delay]) = setting {
            self.get_process().alarm_interval = interval;
            self.restart_timer(owner, "alarm", (delay != 0).then_some(delay));
        }
        previous
    }

    fn restart_timer(&mut self, owner: TimerOwner, name: &'static str, delay: Option<u64>) {
        match delay {
            Some(delay) => {
                (self.kernel).set_timer(owner, name, self.kernel.now.saturating_add(delay))
            }
            None => self.kernel.cancel_timer(owner),
        }
    }
}
