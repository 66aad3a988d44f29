//! How much memory this worker can still use.

/// Returns the least of what the machine and each cgroup of this process have left.
#[cfg(target_os = "linux")]
pub(super) fn read_available_bytes() -> Option<u64> {
    use std::path::Path;

    use procfs::Current;

    const CGROUP_ROOT: &str = "/sys/fs/cgroup";
    let machine_bytes = procfs::Meminfo::current().ok()?.mem_available?;
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"));
    let directory = Path::new(CGROUP_ROOT).join(group.unwrap_or_default());
    let ancestors = directory.ancestors();
    let group_bytes = (ancestors.take_while(|path| path.starts_with(CGROUP_ROOT)))
        .filter_map(read_group_available_bytes);
    group_bytes.chain([machine_bytes]).min()
}

/// Returns `None` if the cgroup at `directory` has no limit.
#[cfg(target_os = "linux")]
fn read_group_available_bytes(directory: &std::path::Path) -> Option<u64> {
    let read_file = |name| std::fs::read_to_string(directory.join(name)).ok();
    let limit_bytes: u64 = read_file("memory.max")?.trim().parse().ok()?;
    let used_bytes: u64 = read_file("memory.current")?.trim().parse().ok()?;
    let reclaimable_bytes: u64 = (read_file("memory.stat")?.lines())
        .find_map(|line| line.strip_prefix("inactive_file ")?.parse().ok())?;
    Some(limit_bytes.saturating_sub(used_bytes.saturating_sub(reclaimable_bytes)))
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_available_bytes() -> Option<u64> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn cgroup_has_its_limit_without_what_cannot_be_reclaimed() {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name, text| std::fs::write(directory.path().join(name), text).unwrap();
        write_file("memory.current", "700\n");
        write_file("memory.stat", "active_file 50\ninactive_file 200\n");
        for (limit, expected) in [("max\n", None), ("1000\n", Some(500)), ("400\n", Some(0))] {
            write_file("memory.max", limit);
            assert_eq!(read_group_available_bytes(directory.path()), expected);
        }
        assert!(read_available_bytes().is_some());
    }
}
