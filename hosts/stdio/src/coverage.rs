//! Asks a JavaScript child which lines of its `coverage.json` have run, and reports them as breakpoints.
//!
//! The child knows only what ran since it was last asked, so it is asked at the times that the analysis of
//! problems distinguishes, and at the end.

use std::path::Path;

use syncsim::runner::{Task, get_virtual_time, report_executed_line};
use syncsim_core::time::VirtualTime;
use syncsim_runner::script_coverage::{COVERAGE_FILE_NAME, encode_line_key};

/// Tells the child to start measuring before it compiles the engine.
pub const COVERAGE_VARIABLE: &str = "SYNCSIM_COVERAGE";

pub struct CoverageSchedule {
    part_index: usize,
    /// The times that have not passed, descending.
    sampling_times: Vec<VirtualTime>,
    /// When the latest request was sent.
    request_time: VirtualTime,
}

impl CoverageSchedule {
    /// Returns `None` unless `task` measures coverage and the child in `directory` can.
    pub fn new(task: &Task, directory: &Path) -> Option<Self> {
        let mut sampling_times = task.list_coverage_times()?;
        sampling_times.sort_by_key(|&time| std::cmp::Reverse(time));
        // The directory of a part is named after its index, and that of a whole build is `.`.
        let part_index = (directory.file_name()).and_then(|name| name.to_str()?.parse().ok());
        directory.join(COVERAGE_FILE_NAME).exists().then_some(Self {
            part_index: part_index.unwrap_or(0),
            sampling_times,
            request_time: VirtualTime(0),
        })
    }

    /// Returns true if a sampling time lies between the latest request and now.
    pub fn is_due(&self) -> bool {
        (self.sampling_times.last()).is_some_and(|&time| time < get_virtual_time())
    }

    pub fn record_request(&mut self) {
        self.request_time = get_virtual_time();
        self.sampling_times
            .retain(|&time| time >= self.request_time);
    }

    /// Reports the lines that ran up to the latest request.
    pub fn report_lines(&self, line_indexes: &[u32]) {
        for &line_index in line_indexes {
            report_executed_line(
                encode_line_key(self.part_index, line_index),
                self.request_time,
            );
        }
    }
}
