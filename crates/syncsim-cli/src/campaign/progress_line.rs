//! Progress on stderr: a bar on a terminal, and otherwise a line now and then.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

use crate::terminal::print_diagnostic;

/// The interval of progress lines when stderr is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct ProgressLine {
    bar: ProgressBar,
    latest_line_time: Instant,
}

impl ProgressLine {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{bar:14.cyan/dim} {wide_msg}")
            .expect("the template is valid");
        Self {
            bar: ProgressBar::no_length().with_style(style),
            latest_line_time: Instant::now(),
        }
    }

    pub fn update_line(&mut self, done_count: u64, total_count: u64, line: String) {
        if !self.bar.is_hidden() {
            self.bar.set_length(total_count);
            self.bar.set_position(done_count);
            self.bar.set_message(line);
        } else if self.latest_line_time.elapsed() >= LINE_INTERVAL {
            self.latest_line_time = Instant::now();
            print_diagnostic(line);
        }
    }

    /// Prints a line above the progress bar.
    pub fn print_message(&self, message: &str) {
        self.bar.suspend(|| print_diagnostic(message));
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
