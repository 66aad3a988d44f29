//! Clocks, sleeps and timers.

use libc::EINVAL;

use super::call::{Call, decode_time, encode_time, map_timeout};
use crate::linux::kernel::clock::Clock;
use crate::linux::kernel::description::{IntervalTimer, Object};
use crate::linux::kernel::error::{CallError, CallResult, check_flags, fail_with, require};
use crate::linux::kernel::process::SignalTimer;
use crate::linux::kernel::signal::MAX_SIGNAL;
use crate::linux::kernel::state::TimerOwner;
use crate::linux::kernel::thread::Signal;
use crate::linux::kernel::timer::NANOS_PER_SECOND;

const NANOS_PER_MICRO: u64 = 1_000;

impl Call<'_, '_> {
    pub fn get_clock_time(&mut self, clock: i32, output: u64) -> CallResult {
        let time = self.kernel.read_clock(Clock::from_id(clock)?);
        self.memory.write_value(output, encode_time(time, 1))?;
        Ok(0)
    }

    pub fn get_clock_resolution(&mut self, clock: i32, output: u64) -> CallResult {
        Clock::from_id(clock)?;
        self.memory.write_optional(output, encode_time(1, 1))?;
        Ok(0)
    }

    pub fn get_time_of_day(&mut self, output: u64, zone_output: u64) -> CallResult {
        (self.memory).write_optional(
            output,
            encode_time(self.kernel.read_clock(Clock::Realtime), NANOS_PER_MICRO),
        )?;
        self.memory.write_optional(zone_output, 0_u64)?;
        Ok(0)
    }

    pub fn get_epoch_seconds(&mut self, output: u64) -> CallResult {
        let seconds = self.kernel.read_clock(Clock::Realtime) / NANOS_PER_SECOND;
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
        let time = decode_time(self.memory.read_value(time)?, 1)?;
        let deadline = self
            .kernel
            .create_deadline(Clock::from_id(clock)?, time, is_absolute);
        self.set_deadline(Some(deadline));
        let error = self.block([], false);
        if matches!(error, CallError::Interrupted { .. }) && !is_absolute {
            let remainder = encode_time(self.get_remaining_time(), 1);
            self.memory.write_optional(remainder_output, remainder)?;
        }
        map_timeout(error, Ok(0))
    }

    pub fn set_alarm(&mut self, seconds: u32) -> CallResult {
        let [_, remaining_time] = self.replace_alarm(
            libc::ITIMER_REAL,
            Some([0, u64::from(seconds) * NANOS_PER_SECOND]),
        )?;
        Ok(remaining_time.div_ceil(NANOS_PER_SECOND))
    }

    /// `setitimer`, or `getitimer` if `input` is 0.
    pub fn exchange_interval_timer(&mut self, which: i32, input: u64, output: u64) -> CallResult {
        let previous =
            self.replace_alarm(which, self.read_timer_setting(input, NANOS_PER_MICRO)?)?;
        (self.memory).write_optional(
            output,
            previous.map(|time| encode_time(time, NANOS_PER_MICRO)),
        )?;
        Ok(0)
    }

    pub fn create_timer(&mut self, clock: i32, flags: i32) -> CallResult {
        check_flags(flags, libc::O_CLOEXEC | libc::O_NONBLOCK)?;
        let timer = IntervalTimer {
            clock: Clock::from_id(clock)?,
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
            let clock = timer.clock;
            self.restart_timer(owner, "timerfd", clock, time, flags != 0);
        }
        self.memory
            .write_optional(output, previous.map(|time| encode_time(time, 1)))?;
        Ok(0)
    }

    /// `timer_create`. `event` is the address of a `sigevent`, or 0.
    pub fn create_signal_timer(&mut self, clock: i32, event: u64, output: u64) -> CallResult {
        let clock = Clock::from_id(clock)?;
        let last_entry = self.get_process().signal_timers.last_key_value();
        let timer_id = last_entry.map_or(0, |(&id, _)| id + 1).max(0);
        let default_event = [timer_id, 0, libc::SIGALRM, libc::SIGEV_SIGNAL, 0];
        let [value @ .., number, kind, thread_id] =
            self.memory.read_optional(event)?.unwrap_or(default_event);
        let has_signal = kind != libc::SIGEV_NONE;
        require(!has_signal || (1..=MAX_SIGNAL).contains(&number), EINVAL)?;
        let signal = Signal {
            number,
            code: libc::SI_TIMER,
            source: timer_id as u64,
            status: bytemuck::cast(value),
        };
        let timer = SignalTimer {
            clock,
            signal: has_signal.then_some(signal),
            thread_id: (kind == libc::SIGEV_THREAD_ID).then_some(thread_id as u32),
            ..SignalTimer::default()
        };
        self.memory.write_value(output, timer_id)?;
        self.get_process().signal_timers.insert(timer_id, timer);
        Ok(0)
    }

    /// `timer_settime`, or `timer_gettime` if `input` is 0.
    pub fn exchange_signal_timer(
        &mut self,
        timer_id: i32,
        flags: i32,
        input: u64,
        output: u64,
    ) -> CallResult {
        self.find_signal_timer(timer_id)?;
        let setting = self.read_timer_setting(input, 1)?;
        let previous =
            self.replace_signal_timer(timer_id, setting, flags & libc::TIMER_ABSTIME != 0);
        self.memory
            .write_optional(output, previous.map(|time| encode_time(time, 1)))?;
        Ok(0)
    }

    /// `timer_delete`.
    pub fn delete_signal_timer(&mut self, timer_id: i32) -> CallResult {
        self.find_signal_timer(timer_id)?;
        self.get_process().signal_timers.remove(&timer_id);
        self.kernel
            .cancel_timer(TimerOwner::Process(self.process_id, timer_id));
        Ok(0)
    }

    /// Returns a timer of `timer_create`.
    pub fn find_signal_timer(&mut self, timer_id: i32) -> CallResult<&SignalTimer> {
        let timer = self.get_process().signal_timers.get(&timer_id);
        timer
            .filter(|_| timer_id >= 0)
            .ok_or(CallError::Errno(EINVAL))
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

    fn replace_alarm(&mut self, which: i32, setting: Option<[u64; 2]>) -> CallResult<[u64; 2]> {
        let (clock, number) = match which {
            libc::ITIMER_REAL => (Clock::Monotonic, libc::SIGALRM),
            libc::ITIMER_VIRTUAL => (Clock::Cpu, libc::SIGVTALRM),
            libc::ITIMER_PROF => (Clock::Cpu, libc::SIGPROF),
            _ => return fail_with(EINVAL),
        };
        let timer_id = -1 - which;
        self.get_process()
            .signal_timers
            .entry(timer_id)
            .or_insert(SignalTimer {
                clock,
                signal: Some(Signal::from_kernel(number)),
                ..SignalTimer::default()
            });
        Ok(self.replace_signal_timer(timer_id, setting, false))
    }

    /// Returns the previous interval and remaining time.
    fn replace_signal_timer(
        &mut self,
        timer_id: i32,
        setting: Option<[u64; 2]>,
        is_absolute: bool,
    ) -> [u64; 2] {
        let owner = TimerOwner::Process(self.process_id, timer_id);
        let remaining_time = self.kernel.get_remaining_time(owner);
        let timer = self.get_process().signal_timers.get_mut(&timer_id);
        let timer = timer.expect("the caller has found the timer");
        let previous = [timer.interval, remaining_time];
        if let Some([interval, time]) = setting {
            timer.interval = interval;
            let clock = timer.clock;
            self.restart_timer(owner, "alarm", clock, time, is_absolute);
        }
        previous
    }

    /// A `time` of 0 cancels the timer.
    fn restart_timer(
        &mut self,
        owner: TimerOwner,
        name: &'static str,
        clock: Clock,
        time: u64,
        is_absolute: bool,
    ) {
        let deadline = self.kernel.create_deadline(clock, time, is_absolute);
        match time {
            0 => self.kernel.cancel_timer(owner),
            _ => self.kernel.set_timer(owner, name, deadline),
        }
    }
}
