//! Finds the descendants of processes in `/proc`. Many kernels have no list of a process's children.

use std::collections::{BTreeMap, BTreeSet};

use procfs::process::{Process, Stat};

/// The parent of each process of the machine when it was first seen.
#[derive(Default)]
pub struct ProcessTable {
    parents: BTreeMap<i32, i32>,
    /// Each pair is a parent and its child.
    edges: BTreeSet<(i32, i32)>,
}

fn read_status(process_id: i32) -> Option<Stat> {
    Process::new(process_id)
        .and_then(|process| process.stat())
        .ok()
}

impl ProcessTable {
    /// Reads only the status of new processes and of those whose parent has ended.
    pub fn refresh_processes(&mut self) {
        let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let process_ids: BTreeSet<i32> = entries
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
            .collect();
        let find_parent = |process_id: i32| {
            let known = self.parents.get(&process_id).copied();
            known
                .filter(|parent| *parent == 0 || process_ids.contains(parent))
                .or_else(|| Some(read_status(process_id)?.ppid))
        };
        self.parents = (process_ids.iter())
            .filter_map(|&process_id| Some((process_id, find_parent(process_id)?)))
            .collect();
        self.edges = (self.parents.iter().map(|(&child, &parent)| (parent, child))).collect();
    }

    /// Returns the status of `root` and then those of its descendants.
    pub fn read_tree(&self, root: i32) -> Vec<Stat> {
        let mut tree = Vec::from_iter(read_status(root));
        let mut index = 0;
        while let Some(parent) = tree.get(index).map(|status| status.pid) {
            let children = self.edges.range((parent, 0)..=(parent, i32::MAX));
            let statuses = children.filter_map(|&(_, child)| read_status(child));
            // An ID may have been reused since its parent was read.
            tree.extend(statuses.filter(|status| status.ppid == parent));
            index += 1;
        }
        tree
    }
}

/// Returns the status of each thread of `process`.
pub(super) fn read_threads(process: &Stat) -> Vec<Stat> {
    if process.num_threads == 1 {
        return vec![process.clone()];
    }
    let threads = Process::new(process.pid).and_then(|process| process.tasks());
    (threads.into_iter().flatten())
        .filter_map(|thread| thread.and_then(|thread| thread.stat()).ok())
        .collect()
}

/// Returns the CPU time of `tree` in clock ticks, with that of the processes that it has reaped.
pub(super) fn sum_cpu_ticks(tree: &[Stat]) -> u64 {
    let sum_process =
        |stat: &Stat| stat.utime + stat.stime + (stat.cutime + stat.cstime).unsigned_abs();
    tree.iter().map(sum_process).sum()
}
