//! The file operations that have started and not returned, which show a disk that has stalled.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// The start time of each operation.
#[derive(Debug, Default)]
pub(super) struct PendingOperations(Mutex<Vec<Instant>>);

impl PendingOperations {
    pub fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        self.0.lock().unwrap().push(start);
        let result = operation();
        let mut starts = self.0.lock().unwrap();
        let index = starts.iter().position(|&other| other == start);
        starts.swap_remove(index.expect("only this call removes its start time"));
        result
    }

    pub fn get_longest_duration(&self) -> Duration {
        let starts = self.0.lock().unwrap();
        starts.iter().min().map_or(Duration::ZERO, Instant::elapsed)
    }
}
