//! Priorities, policies and affinities. Each is reported as it was set, but the seed alone orders threads.

use libc::{EINVAL, ESRCH, SCHED_BATCH, SCHED_FIFO, SCHED_IDLE, SCHED_OTHER, SCHED_RR};

use super::call::Call;
use crate::linux::kernel::error::{CallResult, fail_with, reject_value, require};
use crate::linux::kernel::thread::{ALL_PROCESSORS, Scheduling};

/// `getpriority` returns this minus the nice value.
const PRIORITY_OFFSET: i32 = 20;
const MAX_REAL_TIME_PRIORITY: i32 = 99;

/// Returns the least and the greatest static priority of `policy`.
pub fn get_priority_range(policy: i32) -> CallResult<[i32; 2]> {
    match policy {
        SCHED_FIFO | SCHED_RR => Ok([1, MAX_REAL_TIME_PRIORITY]),
        SCHED_OTHER | SCHED_BATCH | SCHED_IDLE | libc::SCHED_DEADLINE => Ok([0, 0]),
        _ => fail_with(EINVAL),
    }
}

impl Call<'_, '_> {
    /// `getpriority`.
    pub fn get_priority(&mut self, kind: u32, id: i32) -> CallResult {
        Ok((PRIORITY_OFFSET - self.find_priority_target(kind, id)?.nice_value) as u64)
    }

    /// `setpriority`. An unprivileged user can only raise the nice value.
    pub fn set_priority(&mut self, kind: u32, id: i32, nice_value: i32) -> CallResult {
        let nice_value = nice_value.clamp(-PRIORITY_OFFSET, PRIORITY_OFFSET - 1);
        let scheduling = self.find_priority_target(kind, id)?;
        require(nice_value >= scheduling.nice_value, libc::EACCES)?;
        scheduling.nice_value = nice_value;
        Ok(0)
    }

    /// `sched_getscheduler`.
    pub fn get_policy(&mut self, id: i32) -> CallResult {
        require(id >= 0, EINVAL)?;
        Ok(self.find_scheduling(id)?.policy as u64)
    }

    /// `sched_setscheduler`, or `sched_setparam` without `policy`.
    pub fn set_policy(&mut self, id: i32, policy: Option<i32>, input: u64) -> CallResult {
        require(id >= 0 && input != 0, EINVAL)?;
        let priority = self.memory.read_value::<i32>(input)?;
        let scheduling = self.find_scheduling(id)?;
        let policy = policy.unwrap_or(scheduling.policy);
        let [minimum, maximum] = get_priority_range(policy & !libc::SCHED_RESET_ON_FORK)?;
        require((minimum..=maximum).contains(&priority), EINVAL)?;
        require(priority == 0, libc::EPERM)?;
        scheduling.policy = policy;
        Ok(0)
    }

    /// `sched_getparam`.
    pub fn report_static_priority(&mut self, id: i32, output: u64) -> CallResult {
        require(output != 0, EINVAL)?;
        self.get_policy(id)?;
        self.report_integers(&[output], 0)
    }

    /// `sched_getaffinity`.
    pub fn report_processors(&mut self, id: i32, length: u64, output: u64) -> CallResult {
        require(length >= 8, EINVAL)?;
        let mask = self.find_scheduling(id)?.processor_mask;
        self.memory.write_value(output, mask)?;
        Ok(8)
    }

    /// `sched_setaffinity`.
    pub fn set_processors(&mut self, id: i32, length: u64, input: u64) -> CallResult {
        require(length > 0, EINVAL)?;
        let mask = u64::from(self.memory.read_value::<u8>(input)?) & ALL_PROCESSORS;
        let scheduling = self.find_scheduling(id)?;
        require(mask != 0, EINVAL)?;
        scheduling.processor_mask = mask;
        Ok(0)
    }

    /// `getcpu`.
    pub fn report_current_processor(&mut self, output: u64, node_output: u64) -> CallResult {
        let index = self.get_thread().scheduling.processor_mask.trailing_zeros();
        self.report_integers(&[output], index)?;
        self.report_integers(&[node_output], 0)
    }

    fn find_priority_target(&mut self, kind: u32, id: i32) -> CallResult<&mut Scheduling> {
        match kind {
            libc::PRIO_PROCESS => self.find_scheduling(id),
            libc::PRIO_PGRP | libc::PRIO_USER => reject_value("kind", kind),
            _ => fail_with(EINVAL),
        }
    }

    /// Returns the settings of the thread `id`, or the caller's for 0.
    fn find_scheduling(&mut self, id: i32) -> CallResult<&mut Scheduling> {
        let id = if id == 0 { self.thread_id } else { id as u32 };
        if self.kernel.threads.contains_key(&id) {
            return Ok(&mut self.kernel.get_thread(id).scheduling);
        }
        require(self.is_process_id(id), ESRCH)?;
        Ok(self.kernel.threadless_scheduling.entry(id).or_default())
    }

    /// Returns true for a process, also one that has exited and is not reaped, and for init.
    pub(super) fn is_process_id(&self, id: u32) -> bool {
        id == 1 || self.kernel.processes.contains_key(&id) || self.kernel.zombies.contains_key(&id)
    }
}
