//! Measures the memory of this worker's processes, and what its machine and cgroups leave them.

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use procfs::Current;
use procfs::process::Process;
use syncsim_executor::ProcessTable;

use crate::backend::MemorySample;

const CGROUP_ROOT: &str = "/sys/fs/cgroup";
/// The bounds of the sixteenth of each limit that stays free, for the kernel, the page cache and
/// the growth of jobs between two samples.
const MIN_RESERVE_BYTES: u64 = 32 << 20;
const MAX_RESERVE_BYTES: u64 = 2 << 30;

/// The files of the memory controller in one version of cgroups.
struct CgroupFiles {
    /// The lowest of these applies.
    limits: &'static [&'static str],
    usage: &'static str,
    /// The keys of `memory.stat` for the page cache, which the kernel reclaims before it kills.
    cache_keys: [&'static str; 2],
}

const VERSION_1_FILES: CgroupFiles = CgroupFiles {
    limits: &["memory.limit_in_bytes"],
    usage: "memory.usage_in_bytes",
    cache_keys: ["total_active_file", "total_inactive_file"],
};
const VERSION_2_FILES: CgroupFiles = CgroupFiles {
    limits: &["memory.max", "memory.high"],
    usage: "memory.current",
    cache_keys: ["active_file", "inactive_file"],
};

/// The memory of the machine or of one cgroup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct MemoryPool {
    limit_bytes: u64,
    /// Without what the kernel can reclaim.
    used_bytes: u64,
}

impl MemoryPool {
    fn read_machine() -> Option<Self> {
        let memory = procfs::Meminfo::current().ok()?;
        Some(Self {
            limit_bytes: memory.mem_total,
            used_bytes: memory.mem_total.saturating_sub(memory.mem_available?),
        })
    }

    /// Returns `None` if the cgroup at `directory` does not exist or has no limit.
    fn read_cgroup(directory: &Path, files: &CgroupFiles) -> Option<Self> {
        let read_file = |name| std::fs::read_to_string(directory.join(name)).ok();
        let read_number = |name| read_file(name)?.trim().parse::<u64>().ok();
        let limit_bytes = files.limits.iter().copied().filter_map(read_number).min()?;
        let statistics = read_file("memory.stat")?;
        let find_bytes = |key: &&str| find_counter(&statistics, key);
        let cache_bytes: u64 = files.cache_keys.iter().filter_map(find_bytes).sum();
        Some(Self {
            limit_bytes,
            used_bytes: read_number(files.usage)?.saturating_sub(cache_bytes),
        })
    }

    fn count_usable_bytes(self) -> u64 {
        let reserve_bytes = (self.limit_bytes / 16).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
        self.limit_bytes.saturating_sub(reserve_bytes)
    }
}

pub(super) struct MemoryMeter {
    /// The cgroups of this process and their ancestors.
    cgroups: Vec<(PathBuf, &'static CgroupFiles)>,
    capacity_bytes: Option<u64>,
    processes: Mutex<ProcessTable>,
}

impl MemoryMeter {
    /// `configured_bytes` can only lower the capacity that the machine and the cgroups give.
    pub fn new(configured_bytes: Option<u64>) -> Self {
        let membership = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let mut meter = Self {
            cgroups: list_cgroups(Path::new(CGROUP_ROOT), &membership),
            capacity_bytes: None,
            processes: Mutex::default(),
        };
        let usable_sizes = meter.read_pools().map(MemoryPool::count_usable_bytes);
        meter.capacity_bytes = usable_sizes.chain(configured_bytes).min();
        meter
    }

    /// Returns how much memory the worker and its jobs may use in all.
    pub fn get_capacity_bytes(&self) -> Option<u64> {
        self.capacity_bytes
    }

    /// Reads the status of each of the worker's processes, so it may block for milliseconds.
    pub fn measure_memory(&self) -> Option<MemorySample> {
        let pools = Vec::from_iter(self.read_pools());
        let count_available =
            |pool: &MemoryPool| pool.count_usable_bytes().saturating_sub(pool.used_bytes);
        let available_bytes = pools.iter().map(count_available).min()?;
        let processes = self.list_processes();
        // The sum counts a page once for each process that shares it. Each pool counts it once.
        let resident_bytes = processes.iter().filter_map(read_resident_bytes).sum();
        let pool_sizes = pools.iter().map(|pool| pool.used_bytes);
        let mut used_bytes = pool_sizes.fold(resident_bytes, u64::min);
        if used_bytes > self.capacity_bytes? {
            // This walks the page tables, so it is left until a job depends on the answer.
            let read_bytes =
                |process| read_proportional_bytes(process).or_else(|| read_resident_bytes(process));
            used_bytes = used_bytes.min(processes.iter().filter_map(read_bytes).sum());
        }
        Some(MemorySample {
            used_bytes,
            available_bytes,
        })
    }

    /// Returns how many processes the kernel has killed for lack of memory, in any cgroup.
    pub fn count_kernel_kills(&self) -> Option<u64> {
        find_counter(&std::fs::read_to_string("/proc/vmstat").ok()?, "oom_kill")
    }

    fn read_pools(&self) -> impl Iterator<Item = MemoryPool> {
        self.cgroups
            .iter()
            .filter_map(|(directory, files)| MemoryPool::read_cgroup(directory, files))
            .chain(MemoryPool::read_machine())
    }

    fn list_processes(&self) -> Vec<Process> {
        let mut table = self.processes.lock().expect("no holder of the lock panics");
        table.refresh_processes();
        let tree = table.read_tree(std::process::id() as i32);
        let processes = tree.iter().filter_map(|stat| Process::new(stat.pid).ok());
        processes.collect()
    }
}

/// Returns the directories of the cgroups in `membership`, the text of `/proc/self/cgroup`, and of
/// their ancestors. A container may see only the last of them, as `root` itself.
fn list_cgroups(root: &Path, membership: &str) -> Vec<(PathBuf, &'static CgroupFiles)> {
    let mut cgroups = Vec::new();
    for line in membership.lines() {
        let (mount_point, path, files) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            ["0", "", path] => (root.to_owned(), path, &VERSION_2_FILES),
            [_, controllers, path] if controllers.split(',').any(|name| name == "memory") => {
                (root.join("memory"), path, &VERSION_1_FILES)
            }
            _ => continue,
        };
        let ancestors = Path::new(path.trim_start_matches('/')).ancestors();
        cgroups.extend(ancestors.map(|ancestor| (mount_point.join(ancestor), files)));
    }
    cgroups
}

/// Returns the number of the line `KEY NUMBER` in `text`.
fn find_counter(text: &str, key: &str) -> Option<u64> {
    text.lines()
        .find_map(|line| line.strip_prefix(key)?.strip_prefix(' ')?.parse().ok())
}

/// Leaves out mapped files, whose pages the kernel can reclaim.
fn read_resident_bytes(process: &Process) -> Option<u64> {
    let status = process.status().ok()?;
    Some((status.rssanon? + status.rssshmem?) << 10)
}

/// Like [`read_resident_bytes`], but divides each page among the processes that share it.
fn read_proportional_bytes(process: &Process) -> Option<u64> {
    let rollup = process.smaps_rollup().ok()?.memory_map_rollup;
    let sizes = &rollup.0.first()?.extension.map;
    Some(sizes.get("Pss_Anon")? + sizes.get("Pss_Shmem")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Returns the pools that a process with `membership` has in a tree of `files`.
    fn read_cgroup_pools(membership: &str, files: &[(&str, &str)]) -> Vec<(u64, u64)> {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        list_cgroups(root.path(), membership)
            .iter()
            .filter_map(|(directory, files)| MemoryPool::read_cgroup(directory, files))
            .map(|pool| (pool.limit_bytes, pool.used_bytes))
            .collect()
    }

    #[test]
    fn cgroup_of_version_2_has_the_limits_of_its_ancestors_and_no_page_cache() {
        let statistics = "inactive_file 200\nactive_file 50\nactive_file_other 9\n";
        let files = [
            ("a/memory.max", "1000\n"),
            ("a/memory.high", "900\n"),
            ("a/memory.current", "700\n"),
            ("a/memory.stat", statistics),
            ("a/b/memory.max", "max\n"),
            ("a/b/memory.current", "600\n"),
            ("a/b/memory.stat", statistics),
        ];
        assert_eq!(read_cgroup_pools("0::/a/b\n", &files), [(900, 450)]);
    }

    #[test]
    fn container_with_cgroups_of_version_1_finds_its_limit_at_the_mount_point() {
        let files = [
            ("memory/memory.limit_in_bytes", "1000\n"),
            ("memory/memory.usage_in_bytes", "700\n"),
            (
                "memory/memory.stat",
                "inactive_file 1\ntotal_inactive_file 200\n",
            ),
        ];
        let membership = "5:cpu,cpuacct:/other\n4:memory:/docker/a:b\n0::/\n";
        assert_eq!(read_cgroup_pools(membership, &files), [(1000, 500)]);
    }

    #[test]
    fn sample_counts_the_pages_that_this_process_has_written() {
        let buffer = std::hint::black_box(vec![1_u8; 64 * MIB as usize]);
        // The first capacity is exceeded, so its sample has the proportional size.
        for configured_bytes in [MIB, u64::MAX] {
            let meter = MemoryMeter::new(Some(configured_bytes));
            assert!(meter.get_capacity_bytes().unwrap() < 1 << 50);
            assert!(meter.measure_memory().unwrap().used_bytes >= 64 * MIB);
        }
        drop(buffer);
    }
}
