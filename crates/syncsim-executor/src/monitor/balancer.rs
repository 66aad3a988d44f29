//! Moves a pinned process tree from a contended core to an idle one.
//!
//! A host pins its processes to the core on which their execution starts, and the kernel then cannot
//! balance them (journal/core-balancing.md).

use procfs::process::Stat;
use procfs::{CpuTime, CurrentSI, KernelStats};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use super::process_table::read_threads;

/// A core is idle if it was for this share of the interval, and contended if it was for less than the rest.
const MIN_IDLE_PERCENT: u64 = 70;

/// How idle each core was between the latest two samples.
#[derive(Default)]
pub(super) struct CoreLoad {
    /// The idle and total clock ticks of each core since boot.
    ticks: Vec<(u64, u64)>,
    idle_percents: Vec<u64>,
}

fn count_ticks(time: &CpuTime) -> (u64, u64) {
    let idle_ticks = time.idle + time.iowait.unwrap_or(0);
    let interrupt_ticks: u64 = [time.irq, time.softirq, time.steal].iter().flatten().sum();
    let busy_ticks = time.user + time.nice + time.system + interrupt_ticks;
    (idle_ticks, idle_ticks + busy_ticks)
}

fn find_pinned_core(thread_id: i32) -> Option<usize> {
    let cores = sched_getaffinity(Some(Pid::from_raw(thread_id)?)).ok()?;
    (0..CpuSet::MAX_CPU).find(|&core| cores.is_set(core) && cores.count() == 1)
}

impl CoreLoad {
    pub fn refresh_load(&mut self) {
        let times = KernelStats::current().map(|statistics| statistics.cpu_time);
        let ticks = Vec::from_iter(times.iter().flatten().map(count_ticks));
        let compute_percent = |(new, old): (&(u64, u64), &(u64, u64))| {
            100 * new.0.saturating_sub(old.0) / new.1.saturating_sub(old.1).max(1)
        };
        self.idle_percents = ticks.iter().zip(&self.ticks).map(compute_percent).collect();
        self.ticks = ticks;
    }

    /// Moves the pinned threads of `tree`, which got less than a core, if their core is contended
    /// and one of `allowed_cores` is idle. Other processes do the same, so the choice is random.
    pub fn move_to_idle_core(&mut self, tree: &[Stat], allowed_cores: &CpuSet) {
        let is_idle = |core: &usize| {
            *core < CpuSet::MAX_CPU
                && allowed_cores.is_set(*core)
                && self.idle_percents[*core] >= MIN_IDLE_PERCENT
        };
        let idle_cores = Vec::from_iter((0..self.idle_percents.len()).filter(is_idle));
        if idle_cores.is_empty() {
            return;
        }
        // The runner's server is pinned during every task, even if the task is not.
        let threads = tree.iter().skip(1).flat_map(read_threads);
        let mut runnable_threads = threads.filter(|thread| thread.state == 'R');
        let Some(core) = runnable_threads.find_map(|thread| find_pinned_core(thread.pid)) else {
            return;
        };
        let is_contended =
            (self.idle_percents.get(core)).is_some_and(|&percent| percent < 100 - MIN_IDLE_PERCENT);
        // If every tree of a contended core moved at once, they could meet again on the idle one.
        let Some(target) =
            fastrand::choice(idle_cores).filter(|_| is_contended && fastrand::bool())
        else {
            return;
        };
        self.idle_percents[target] = 0;
        let mut target_cores = CpuSet::new();
        target_cores.set(target);
        for thread in tree.iter().flat_map(read_threads) {
            if find_pinned_core(thread.pid).is_some() {
                // The thread may have ended.
                _ = sched_setaffinity(Pid::from_raw(thread.pid), &target_cores);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::super::process_table::ProcessTable;
    use super::*;

    #[test]
    fn pinned_process_moves_only_from_a_contended_core_to_an_idle_one() {
        let allowed_cores = sched_getaffinity(None).unwrap();
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core)));
        let (first, last) = (cores[0], cores[cores.len() - 1]);
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let child_id = child.id() as i32;
        let mut first_core = CpuSet::new();
        first_core.set(first);
        sched_setaffinity(Pid::from_raw(child_id), &first_core).unwrap();
        let mut table = ProcessTable::default();
        table.refresh_processes();
        let mut tree = table.read_tree(std::process::id() as i32);
        tree.retain(|entry| entry.pid == child_id || entry.pid == std::process::id() as i32);
        tree[1].state = 'R';

        fastrand::seed(1);
        for (first_percent, last_percent, expected) in
            [(0, 10, first), (60, 100, first), (0, 100, last)]
        {
            let mut load = CoreLoad::default();
            load.idle_percents.resize(last + 1, 0);
            load.idle_percents[first] = first_percent;
            load.idle_percents[last] = last_percent;
            (0..20).for_each(|_| load.move_to_idle_core(&tree, &allowed_cores));
            assert_eq!(find_pinned_core(child_id), Some(expected));
        }
        child.wait().unwrap();
    }
}
