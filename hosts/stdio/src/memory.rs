//! Applies the memory limit to the child and its descendants, so that no verdict depends on when it is read.
//!
//! The kernel records the peak of each process, so a reading at any time finds only what the last one would.
//! It records no peak of their sum, so that is read only between certain requests. Library pages never count.
//! To protect the machine, a sum far above the limit, or too many threads, also end an execution at any other time.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use syncsim::runner::{list_process_trees, read_reaped_peak_bytes};

use crate::late_programs::LatePrograms;

/// The most threads that the child and its descendants may have at once.
const MAX_THREAD_COUNT: u64 = 4_096;
/// At this multiple of the limit, the sum is too large whenever it is seen.
const SUM_LIMIT_FACTOR: u64 = 2;
const SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// The types that Python, NumPy, Java and .NET throw when an allocation fails.
const ALLOCATION_ERROR_TYPES: [&str; 4] = [
    "MemoryError",
    "_ArrayMemoryError",
    "OutOfMemoryError",
    "OutOfMemoryException",
];
/// How the lines begin with which C++, Go, Rust and V8 report it.
const ALLOCATION_ERROR_PREFIXES: [&str; 5] = [
    "terminate called after throwing an instance of 'std::bad_alloc'",
    "fatal error: runtime: out of memory",
    "fatal error: out of memory",
    "memory allocation of ",
    "RangeError: Array buffer allocation failed",
];

/// Returns whether `text` is a runtime's report of a failed allocation. The size from which the kernel refuses
/// one depends on the machine, and below it the memory limit applies.
pub fn is_allocation_failure(text: &str) -> bool {
    let has_prefix =
        |line: &str| (ALLOCATION_ERROR_PREFIXES.iter()).any(|prefix| line.starts_with(prefix));
    // Lines of a stack are indented, and an earlier exception may have been handled.
    let is_unindented =
        |line: &&str| line.starts_with(|character: char| !character.is_whitespace());
    let last_line = text.lines().rfind(is_unindented).unwrap_or_default();
    // The type precedes the message, and may have a module. Ruby writes it last.
    let head = last_line.split(": ").next().unwrap_or_default();
    let type_name = head.rsplit([' ', '.']).next().unwrap_or_default();
    text.lines().any(has_prefix)
        || ALLOCATION_ERROR_TYPES.contains(&type_name)
        || last_line.ends_with("failed to allocate memory (NoMemoryError)")
}

#[derive(Debug, thiserror::Error)]
pub enum MemoryLimitError {
    #[error("uses {used_bytes} bytes of memory, more than the limit of {limit_bytes}")]
    TooLarge { used_bytes: u64, limit_bytes: u64 },
    #[error("and its descendants have more than {MAX_THREAD_COUNT} threads at once")]
    TooManyThreads,
}

pub struct MemoryMonitor {
    child_id: i32,
    may_have_descendants: bool,
    pub limit_bytes: u64,
    /// The child and its descendants at the latest scan. Each precedes its children.
    pub process_ids: Vec<i32>,
    /// The most pages of files that one of them has had, which the kernel includes in a peak.
    library_bytes: u64,
    /// At least the runner's peak. The child was a copy of it until its `exec`, which counts once it is reaped.
    ignored_peak_bytes: u64,
    scanned_at: Instant,
    pub late_programs: LatePrograms,
}

impl MemoryMonitor {
    pub fn new(child_id: u32, may_have_descendants: bool, limit_bytes: u64) -> Self {
        Self {
            child_id: child_id as i32,
            may_have_descendants,
            limit_bytes,
            process_ids: vec![child_id as i32],
            library_bytes: 0,
            ignored_peak_bytes: read_sizes(std::process::id() as i32, "status", ["VmHWM:"])[0],
            scanned_at: Instant::now(),
            late_programs: LatePrograms::default(),
        }
    }

    /// Lists the processes again, and checks their peaks. The child must not have been reaped.
    pub fn scan_processes(&mut self) -> Result<(), MemoryLimitError> {
        if self.may_have_descendants {
            self.process_ids = list_process_trees([self.child_id]);
            self.late_programs.report_new_programs(&self.process_ids);
        }
        self.scanned_at = Instant::now();
        self.check_peaks()
    }

    /// Protects the machine, if the latest scan is older than `SCAN_INTERVAL`.
    pub fn scan_if_due(&mut self) -> Result<(), MemoryLimitError> {
        if self.scanned_at.elapsed() < SCAN_INTERVAL {
            return Ok(());
        }
        self.scan_processes()?;
        let sum_bytes = self.measure_sum();
        match sum_bytes / SUM_LIMIT_FACTOR > self.limit_bytes {
            true => self.check_size(sum_bytes),
            false => Ok(()),
        }
    }

    /// Checks the peak of each process of the latest scan.
    pub fn check_peaks(&mut self) -> Result<(), MemoryLimitError> {
        let (mut max_peak_bytes, mut total_thread_count) = (0, 0);
        for &id in &self.process_ids {
            let [peak_bytes, library_bytes, thread_count] =
                read_sizes(id, "status", ["VmHWM:", "RssFile:", "Threads:"]);
            total_thread_count += thread_count;
            self.library_bytes = self.library_bytes.max(library_bytes);
            max_peak_bytes = max_peak_bytes.max(peak_bytes);
        }
        if total_thread_count > MAX_THREAD_COUNT {
            return Err(MemoryLimitError::TooManyThreads);
        }
        self.check_size(max_peak_bytes.saturating_sub(self.library_bytes))
    }

    /// Also checks the current sum of the processes, in which a page that they share counts once.
    pub fn check_between_requests(&mut self) -> Result<(), MemoryLimitError> {
        self.scan_processes()?;
        self.check_size(self.measure_sum())
    }

    /// Returns 0 for a single process without memory files, because its peak covers it.
    fn measure_sum(&self) -> u64 {
        // The JavaScript host, which has the only such child, offers no memory file either.
        if !self.may_have_descendants {
            return 0;
        }
        let memory_files = self
            .process_ids
            .iter()
            .flat_map(|&id| list_memory_files(id));
        let file_bytes: u64 = BTreeMap::from_iter(memory_files).values().sum();
        if self.process_ids.len() == 1 && file_bytes == 0 {
            return 0;
        }
        let (mut private_bytes, mut shared_bytes) = (0, 0);
        for &id in &self.process_ids {
            let sizes = read_sizes(id, "smaps_rollup", ["Pss_Anon:", "Pss_Shmem:"]);
            private_bytes += sizes[0];
            shared_bytes += sizes[1];
        }
        // The mapped pages of a memory file are in both sizes.
        private_bytes + shared_bytes.max(file_bytes)
    }

    /// Call it before the child is reaped, because the runner also reaps the processes of other hosts.
    pub fn ignore_reaped_peaks(&mut self) {
        self.ignored_peak_bytes = self.ignored_peak_bytes.max(read_reaped_peak_bytes());
    }

    /// Checks the highest peak among the processes that have ended.
    pub fn check_reaped_peak(&self, peak_bytes: u64) -> Result<(), MemoryLimitError> {
        if peak_bytes <= self.ignored_peak_bytes {
            return Ok(());
        }
        self.check_size(peak_bytes.saturating_sub(self.library_bytes))
    }

    fn check_size(&self, used_bytes: u64) -> Result<(), MemoryLimitError> {
        match used_bytes > self.limit_bytes {
            true => Err(MemoryLimitError::TooLarge {
                used_bytes,
                limit_bytes: self.limit_bytes,
            }),
            false => Ok(()),
        }
    }
}

/// Returns the inode and the allocated bytes of each open file of `memfd_create`, whose pages need not be mapped.
fn list_memory_files(process_id: i32) -> impl Iterator<Item = (u64, u64)> {
    let entries = std::fs::read_dir(format!("/proc/{process_id}/fd"));
    entries.into_iter().flatten().flatten().filter_map(|entry| {
        let target = std::fs::read_link(entry.path()).ok()?;
        let is_memory_file = target.to_string_lossy().starts_with("/memfd:");
        let metadata = is_memory_file.then(|| entry.path().metadata())?.ok()?;
        Some((metadata.ino(), metadata.blocks() * 512))
    })
}

/// Returns the bytes, or the count, of each of `keys` in a file of the process in `/proc`, or 0 for a missing one.
fn read_sizes<const N: usize>(process_id: i32, file_name: &str, keys: [&str; N]) -> [u64; N] {
    let bytes = std::fs::read(format!("/proc/{process_id}/{file_name}")).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    keys.map(|key| {
        let value = text.lines().find_map(|line| line.strip_prefix(key));
        let value = value.unwrap_or_default().trim();
        let (number, shift) = value
            .strip_suffix(" kB")
            .map_or((value, 0), |number| (number, 10));
        number.parse().unwrap_or(0) << shift
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_report_of_a_failed_allocation_is_one() {
        for text in [
            "Traceback (most recent call last):\n  File \"a.py\", line 1\nMemoryError",
            "Exception in thread \"main\" java.lang.OutOfMemoryError: Java heap space\n\tat A.main",
            "terminate called after throwing an instance of 'std::bad_alloc'\n  what():  std::bad_alloc",
            "a.rb:1:in `*': failed to allocate memory (NoMemoryError)",
            "fatal error: runtime: out of memory\n\nruntime stack:",
            "memory allocation of 1125899906842624 bytes failed\nAborted",
        ] {
            assert!(is_allocation_failure(text), "{text}");
        }
        for text in [
            "SharedMemoryError: the segment is closed",
            "ValueError: store failed: MemoryError",
            "handled a MemoryError\nTraceback (most recent call last):\nKeyError: 3",
            "Traceback (most recent call last):\n    except MemoryError: raise KeyError\nKeyError",
        ] {
            assert!(!is_allocation_failure(text), "{text}");
        }
    }
}
