//! The thread that samples every runner of this process.

use std::sync::{Arc, LazyLock, Mutex, Weak, mpsc};
use std::time::Instant;

use procfs::process::Stat;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use syncsim_runner::watchdog::WALL_TIME_FACTOR;
use syncsim_sandbox::AbortHandle;

use super::balancer::CoreLoad;
use super::process_table::{ProcessTable, read_threads, sum_cpu_ticks};
use super::{RunnerMonitor, RunnerState, SAMPLE_INTERVAL};

/// A tree that gets less of a core than this may share it.
const CONTENDED_CPU_PERCENT: u64 = 70;
/// With this share of a core, a handler within its CPU time returns in the wall time of its second attempt.
const STALLED_CPU_PERCENT: u64 = 100 / (2 * WALL_TIME_FACTOR);

struct SampledRunner {
    process_id: i32,
    abort_handle: AbortHandle,
    state: Weak<Mutex<RunnerState>>,
    allowed_cores: CpuSet,
    /// The CPU time of the tree at the previous sample, unless the runner was idle.
    cpu_ticks: Option<u64>,
    /// The samples in a row in which the server did not run. A pause of the whole machine adds none.
    server_stall_count: u32,
    server_cpu_ticks: Option<u64>,
}

impl SampledRunner {
    /// The executor then reads the end of the server's socket, which is a fault of the host, and kills the server.
    fn kill_stalled_server(&mut self, server: Option<&Stat>, state: &RunnerState) {
        // The server's task may go on without it, so only the server's own time is progress.
        let ticks = server.map(|server| server.utime + server.stime);
        let has_used_cpu = std::mem::replace(&mut self.server_cpu_ticks, ticks) != ticks;
        let is_stalled = server.is_some_and(|server| match server.state {
            'T' => true,
            'D' | 't' => !has_used_cpu,
            _ => false,
        });
        self.server_stall_count = if is_stalled {
            self.server_stall_count + 1
        } else {
            0
        };
        if state.is_busy && SAMPLE_INTERVAL * self.server_stall_count > state.server_stall_timeout {
            // A signal alone would not close the socket of a server in uninterruptible sleep.
            self.abort_handle.abort();
        }
    }
}

pub(super) fn add_runner(process_id: u32, abort_handle: AbortHandle, monitor: &RunnerMonitor) {
    static SENDER: LazyLock<mpsc::Sender<SampledRunner>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("runner-monitor".into());
        // Without the thread, a stall is a handler timeout, which is still a failed attempt.
        _ = thread.spawn(move || sample_runners(&receiver));
        sender
    });
    _ = SENDER.send(SampledRunner {
        process_id: process_id as i32,
        abort_handle,
        state: Arc::downgrade(&monitor.0),
        allowed_cores: sched_getaffinity(None).unwrap_or_default(),
        cpu_ticks: None,
        server_stall_count: 0,
        server_cpu_ticks: None,
    });
}

/// Gives a new thread the cores of its process, because the thread that started it may be pinned.
pub fn unpin_thread() {
    if let Ok(cores) = sched_getaffinity(Pid::from_raw(std::process::id() as i32)) {
        _ = sched_setaffinity(None, &cores);
    }
}

fn sample_runners(receiver: &mpsc::Receiver<SampledRunner>) {
    unpin_thread();
    let mut runners = Vec::new();
    let mut table = ProcessTable::default();
    let mut load = CoreLoad::default();
    let mut sampled_at = Instant::now();
    loop {
        if runners.is_empty() {
            runners.extend(receiver.recv());
        }
        std::thread::sleep(SAMPLE_INTERVAL);
        runners.extend(receiver.try_iter());
        runners.retain(|runner| runner.state.strong_count() > 0);
        let busy_runners = Vec::from_iter(runners.iter_mut().filter_map(select_if_busy));
        if busy_runners.is_empty() {
            continue;
        }
        let elapsed = std::mem::replace(&mut sampled_at, Instant::now()).elapsed();
        let elapsed_ticks = elapsed.as_millis() as u64 * procfs::ticks_per_second() / 1_000;
        table.refresh_processes();
        load.refresh_load();
        for (runner, monitor) in busy_runners {
            let tree = table.read_tree(runner.process_id);
            let cpu_ticks = sum_cpu_ticks(&tree);
            let Some(previous_ticks) = runner.cpu_ticks.replace(cpu_ticks) else {
                continue;
            };
            runner.kill_stalled_server(tree.first(), &monitor.lock_state());
            let cpu_percent = 100 * cpu_ticks.saturating_sub(previous_ticks) / elapsed_ticks.max(1);
            let is_stalled = cpu_percent < STALLED_CPU_PERCENT && has_delayed_thread(&tree);
            monitor.lock_state().stalls.add_sample(is_stalled);
            if cpu_percent < CONTENDED_CPU_PERCENT {
                load.move_to_idle_core(&tree, &runner.allowed_cores);
            }
        }
    }
}

/// Returns the runner with its monitor if it has had a task since the previous sample.
fn select_if_busy(runner: &mut SampledRunner) -> Option<(&mut SampledRunner, RunnerMonitor)> {
    let monitor = RunnerMonitor(runner.state.upgrade()?);
    let mut state = monitor.lock_state();
    let is_busy = state.is_busy;
    if !std::mem::replace(&mut state.was_busy, is_busy) {
        runner.cpu_ticks = None;
        return None;
    }
    drop(state);
    Some((runner, monitor))
}

/// Returns whether a thread below the runner's server is stopped, in uninterruptible sleep or runnable.
fn has_delayed_thread(tree: &[Stat]) -> bool {
    let mut threads = tree.iter().skip(1).flat_map(read_threads);
    threads.any(|thread| matches!(thread.state, 'T' | 't' | 'D' | 'R'))
}
