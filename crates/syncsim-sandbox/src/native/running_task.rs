//! Watches the process of one task: forwards its output, enforces its timeouts and reaps it.

use std::io::{self, PipeReader, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{mem, ptr};

use syncsim_runner::ContainmentLevel;
use syncsim_runner::protocol::TaskSettings;
use syncsim_runner::termination::TerminationCause;
use syncsim_runner::watchdog::{Activity, HandlerWatchdog};

use super::child_fork_server::{end_forks, list_server_ids};
use super::platform;
use super::polling::{has_exited, poll_descriptors, retry_interrupted};
use super::process_tree::{kill_session_members, list_process_trees};
use super::profile_sampler::{ProfileSampler, SAMPLE_INTERVAL_MILLIS};
use super::shared::get_shared_state;
use super::stack_sampling::locate_hang;

const POLL_INTERVAL_MILLIS: u64 = 50;
/// A short handler timeout is checked at least this often.
const MIN_CHECK_COUNT: u64 = 8;
/// How often the descendants of the task's child processes are listed.
const TREE_SCAN_INTERVAL: Duration = Duration::from_millis(100);

pub type OutputSink<'a> = &'a mut dyn FnMut(&[u8]) -> io::Result<()>;

/// A task whose process has not been reaped.
pub struct RunningTask {
    process_id: libc::pid_t,
    /// `None` after the end of the stream.
    pub pipe: Option<PipeReader>,
    pub received_bytes: usize,
    /// The CPU time that the process had used before this task.
    start_cpu_micros: u64,
    /// The task's child processes and their descendants, at `scanned_at`.
    descendant_ids: Vec<libc::pid_t>,
    scanned_at: Option<Instant>,
}

impl RunningTask {
    pub fn new(process_id: libc::pid_t, pipe: PipeReader, start_cpu_micros: u64) -> Self {
        Self {
            process_id,
            pipe: Some(pipe),
            received_bytes: 0,
            start_cpu_micros,
            descendant_ids: Vec::new(),
            scanned_at: None,
        }
    }

    /// Waits until the process exits or `has_ended` holds, or returns the reason to kill it.
    ///
    /// Anything readable on `socket`, including its end, cancels the task.
    pub fn wait_until_ended(
        &mut self,
        socket: RawFd,
        level: ContainmentLevel,
        settings: &TaskSettings,
        chunk: &mut [u8],
        forward_output: OutputSink<'_>,
        has_ended: fn(&Self) -> bool,
    ) -> io::Result<Option<TerminationCause>> {
        let timeout_millis = settings.limits.handler_timeout_millis;
        let mut watchdog = HandlerWatchdog::new(timeout_millis);
        let mut sampler = settings
            .streams_samples
            .then(|| ProfileSampler::new(self.process_id, settings.samples_stacks));
        loop {
            let interval_millis = if sampler.is_some() {
                SAMPLE_INTERVAL_MILLIS
            } else if self.pipe.is_some() {
                (timeout_millis / MIN_CHECK_COUNT).clamp(1, POLL_INTERVAL_MILLIS)
            } else {
                // After the end of the stream the process is usually about to exit.
                1
            };

            let [is_canceled, has_output] =
                poll_descriptors([socket, self.get_pipe_descriptor()], interval_millis)?;
            if is_canceled {
                return Ok(Some(TerminationCause::Killed("canceled".into())));
            }
            if has_output {
                self.forward_chunk(chunk, forward_output)?;
                if has_ended(self) {
                    return Ok(None);
                }
            } else if has_exited(self.process_id)? {
                return Ok(None);
            }
            self.scan_descendants();
            let cpu_micros = self.read_cpu_micros();
            if let Some(sampler) = sampler.as_mut().filter(|_| self.received_bytes == 0) {
                sampler.take_sample(cpu_micros, forward_output)?;
            }
            let activity = Activity::from(&get_shared_state().progress);
            let waited_millis = match has_output {
                true => 0,
                false => {
                    watchdog.exclude_run_queue_time(
                        self.sum_over_processes(platform::read_run_queue_micros),
                    );
                    interval_millis
                }
            };
            // A confined server cannot read the run queue time of a linked task.
            if !get_shared_state().has_children() {
                if level == ContainmentLevel::Full {
                    // At this level, the task cannot sleep.
                    watchdog.restart_wall_time_after_progress(cpu_micros);
                } else if platform::read_run_queue_micros(self.process_id).is_none() {
                    watchdog.exclude_assumed_run_queue_time(cpu_micros);
                }
            }
            if let Some(limit) = watchdog.check_limits(activity, cpu_micros, waited_millis) {
                let hang = locate_hang(self.process_id, limit)?;
                // The host may answer that the hang is due to something that it does not simulate.
                return Ok(Some(match get_shared_state().get_cause() {
                    Some(cause @ TerminationCause::UnsupportedCall(_)) if !cause.has_result() => {
                        cause
                    }
                    _ => TerminationCause::HandlerTimeout(Box::new(hang)),
                }));
            }
            if let Some(timeout) = TerminationCause::check_cpu_timeout(cpu_micros, settings.limits)
            {
                return Ok(Some(timeout));
            }
        }
    }

    /// Forwards what the pipe and the ring still hold after the task has ended.
    pub fn forward_remaining_output(
        &mut self,
        chunk: &mut [u8],
        forward_output: OutputSink<'_>,
    ) -> io::Result<()> {
        while poll_descriptors([self.get_pipe_descriptor()], 0)? == [true] {
            self.forward_chunk(chunk, forward_output)?;
        }
        forward_output(&get_shared_state().read_remaining_output(self.received_bytes))
    }

    fn forward_chunk(
        &mut self,
        chunk: &mut [u8],
        forward_output: OutputSink<'_>,
    ) -> io::Result<()> {
        let byte_count = (self.pipe.as_mut()).map_or(Ok(0), |pipe| pipe.read(chunk))?;
        self.received_bytes += byte_count;
        if byte_count == 0 {
            self.pipe = None;
        }
        forward_output(&chunk[..byte_count])
    }

    fn get_pipe_descriptor(&self) -> RawFd {
        self.pipe.as_ref().map_or(-1, AsRawFd::as_raw_fd)
    }

    /// Returns the CPU time of this task and its child processes.
    fn read_cpu_micros(&self) -> u64 {
        let total_micros = self.sum_over_processes(platform::read_cpu_micros);
        let guest_micros = get_shared_state().guest_cpu_micros.load(Relaxed);
        (total_micros + guest_micros).saturating_sub(self.start_cpu_micros)
    }

    /// A task without child processes causes no system call and no allocation here.
    fn scan_descendants(&mut self) {
        let mut child_ids = get_shared_state().list_child_processes().peekable();
        if !get_shared_state().may_have_descendants.load(Relaxed) {
            // Listing the machine's processes would take up to a tenth of the execution.
            self.descendant_ids.clear();
            self.descendant_ids.extend(child_ids);
        } else if child_ids.peek().is_some()
            && (self.scanned_at).is_none_or(|time| time.elapsed() >= TREE_SCAN_INTERVAL)
        {
            self.descendant_ids = list_process_trees(child_ids);
            self.scanned_at = Some(Instant::now());
        }
    }

    /// Sums `read_value` over the task and its descendants.
    fn sum_over_processes(&self, read_value: fn(libc::pid_t) -> Option<u64>) -> u64 {
        let process_ids = self.descendant_ids.iter().chain([&self.process_id]);
        process_ids.filter_map(|&id| read_value(id)).sum()
    }
}

/// Kills a child and all that it spawned. Returns its wait status and what they used.
pub fn reap_process(
    process_id: libc::pid_t,
    level: ContainmentLevel,
) -> io::Result<(libc::c_int, ResourceUsage)> {
    // SAFETY: the process has not been reaped, so its ID and its group's are still its own.
    unsafe {
        libc::kill(process_id, libc::SIGKILL);
        if level != ContainmentLevel::Full {
            libc::kill(-process_id, libc::SIGKILL);
        }
    }
    let (status, mut usage) = wait_for_process(process_id)?;
    let (fork_cpu_micros, fork_memory_bytes) = end_forks();
    usage.cpu_micros += fork_cpu_micros;
    // As for a child that the task has reaped itself.
    usage.peak_memory_bytes = usage.peak_memory_bytes.max(fork_memory_bytes);
    if level == ContainmentLevel::Sdk {
        let mut reap_orphans = |target| {
            while let Ok((_, orphan_usage)) = wait_for_process(target) {
                usage.cpu_micros += orphan_usage.cpu_micros;
                usage.peak_memory_bytes += orphan_usage.peak_memory_bytes;
            }
        };
        // The server is a subreaper, so it inherits the processes that the task left.
        reap_orphans(-process_id);
        // A launcher such as `timeout` leaves the task's process group.
        let server_ids = list_server_ids();
        let has_spawned = get_shared_state().may_have_descendants.load(Relaxed);
        if has_child_process() && (has_spawned || server_ids.is_empty()) {
            let killed_ids = kill_session_members(platform::get_process_id(), &server_ids);
            killed_ids.into_iter().for_each(reap_orphans);
        }
    }
    usage.peak_memory_bytes += get_shared_state().guest_memory_bytes.load(Relaxed);
    Ok((status, usage))
}

fn has_child_process() -> bool {
    // SAFETY: all zeros is a valid `siginfo_t`, and the pointer is valid for writes.
    unsafe {
        let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
        libc::waitid(libc::P_ALL, 0, &mut mem::zeroed(), options) == 0
    }
}

pub struct ResourceUsage {
    pub cpu_micros: u64,
    pub peak_memory_bytes: u64,
}

fn wait_for_process(process_id: libc::pid_t) -> io::Result<(libc::c_int, ResourceUsage)> {
    let mut status = 0;
    // SAFETY: all zeros is a valid `rusage`, and both pointers are valid for writes.
    let usage = unsafe {
        let mut usage: libc::rusage = mem::zeroed();
        retry_interrupted(|| libc::wait4(process_id, &mut status, 0, ptr::from_mut(&mut usage)))?;
        usage
    };
    let to_micros = |time: libc::timeval| time.tv_sec as u64 * 1_000_000 + time.tv_usec as u64;
    let usage = ResourceUsage {
        cpu_micros: to_micros(usage.ru_utime) + to_micros(usage.ru_stime),
        peak_memory_bytes: usage.ru_maxrss as u64 * platform::MAX_RSS_UNIT_BYTES,
    };
    Ok((status, usage))
}
