//! Applies the memory limit to the child and its descendants, so that no verdict depends on when it is read.
//!
//! The kernel records the peak of each process, so a reading at any time finds only what the last one would.
//! It records no peak of their sum, so that is read only between certain requests. Library pages never count.

use syncsim::runner::{list_process_trees, read_reaped_peak_bytes};

#[derive(Debug, thiserror::Error)]
#[error("uses {used_bytes} bytes of memory, more than the limit of {limit_bytes}")]
pub struct MemoryLimitError {
    used_bytes: u64,
    limit_bytes: u64,
}

pub struct MemoryMonitor {
    child_id: i32,
    pub limit_bytes: u64,
    /// The child and its descendants at the latest scan. Each precedes its children.
    pub process_ids: Vec<i32>,
    /// The most pages of files that one of them has had, which the kernel includes in a peak.
    library_bytes: u64,
    /// At least the runner's peak. The child was a copy of it until its `exec`, which counts once it is reaped.
    ignored_peak_bytes: u64,
}

impl MemoryMonitor {
    pub fn new(child_id: u32, limit_bytes: u64) -> Self {
        Self {
            child_id: child_id as i32,
            limit_bytes,
            process_ids: vec![child_id as i32],
            library_bytes: 0,
            ignored_peak_bytes: read_sizes(std::process::id() as i32, "status", ["VmHWM:"])[0],
        }
    }

    /// Lists the processes again, and checks their peaks. The child must not have been reaped.
    pub fn scan_processes(&mut self) -> Result<(), MemoryLimitError> {
        self.process_ids = list_process_trees([self.child_id]);
        self.check_peaks()
    }

    /// Checks the peak of each process of the latest scan.
    pub fn check_peaks(&mut self) -> Result<(), MemoryLimitError> {
        let mut max_peak_bytes = 0;
        for &id in &self.process_ids {
            let [peak_bytes, library_bytes] = read_sizes(id, "status", ["VmHWM:", "RssFile:"]);
            self.library_bytes = self.library_bytes.max(library_bytes);
            max_peak_bytes = max_peak_bytes.max(peak_bytes);
        }
        self.check_size(max_peak_bytes.saturating_sub(self.library_bytes))
    }

    /// Also checks the current sum of the processes, in which a page that they share counts once.
    pub fn check_between_requests(&mut self) -> Result<(), MemoryLimitError> {
        self.scan_processes()?;
        if self.process_ids.len() == 1 {
            return Ok(());
        }
        let read_shares = |&id: &i32| read_sizes(id, "smaps_rollup", ["Pss_Anon:", "Pss_Shmem:"]);
        self.check_size(self.process_ids.iter().flat_map(read_shares).sum())
    }

    /// Call it before the child is reaped, because the runner also reaps the processes of other hosts.
    pub fn ignore_reaped_peaks(&mut self) {
        self.ignored_peak_bytes = self.ignored_peak_bytes.max(read_reaped_peak_bytes());
    }

    /// Checks the peak of each process that has ended.
    pub fn check_reaped_peaks(&self) -> Result<(), MemoryLimitError> {
        let peak_bytes = read_reaped_peak_bytes();
        if peak_bytes <= self.ignored_peak_bytes {
            return Ok(());
        }
        self.check_size(peak_bytes.saturating_sub(self.library_bytes))
    }

    fn check_size(&self, used_bytes: u64) -> Result<(), MemoryLimitError> {
        match used_bytes > self.limit_bytes {
            true => Err(MemoryLimitError {
                used_bytes,
                limit_bytes: self.limit_bytes,
            }),
            false => Ok(()),
        }
    }
}

/// Returns the bytes of each of `keys` in a file of the process in `/proc`, or 0 for a missing one.
fn read_sizes<const N: usize>(process_id: i32, file_name: &str, keys: [&str; N]) -> [u64; N] {
    let bytes = std::fs::read(format!("/proc/{process_id}/{file_name}")).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    keys.map(|key| {
        let value = text.lines().find_map(|line| line.strip_prefix(key));
        let kibibytes = value.and_then(|value| value.trim().strip_suffix(" kB")?.parse().ok());
        kibibytes.unwrap_or(0) << 10
    })
}
