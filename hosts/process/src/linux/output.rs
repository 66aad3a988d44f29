//! What a node writes to its stdout and stderr.

use std::collections::VecDeque;

use syncsim_core::engine::Context;

const TAIL_BYTES: usize = 4096;
/// A longer line is split.
const MAX_LINE_BYTES: usize = 4096;

/// Returns true for the first line that Rust prints for a panic, or Go's `net/http` for one that it recovers.
fn is_panic_report(line: &str) -> bool {
    let has_rust_location = |text: &str| {
        (text.split(".rs:").skip(1)).any(|rest| rest.starts_with(|it: char| it.is_ascii_digit()))
    };
    line.contains("http: panic serving ")
        || (line.split_once("panicked at ")).is_some_and(|(_, rest)| has_rust_location(rest))
}

/// Passes each line to the trace, and keeps the last ones for an error message.
#[derive(Default)]
pub struct OutputLog {
    line: Vec<u8>,
    tail: VecDeque<u8>,
    /// The output from the running handler's first report of a panic on, up to about `TAIL_BYTES`.
    pub panic_report: Option<String>,
    /// Whether the running handler has written anything.
    pub has_handler_output: bool,
}

impl OutputLog {
    pub fn append_bytes(&mut self, context: &mut Context<'_>, bytes: &[u8]) {
        self.has_handler_output = true;
        self.tail
            .extend(&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]);
        self.tail
            .drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.line.extend(part);
            if part.ends_with(b"\n") || self.line.len() >= MAX_LINE_BYTES {
                let line = String::from_utf8_lossy(self.line.trim_ascii_end());
                context.log(format_args!("{line}"));
                if self.panic_report.is_some() || is_panic_report(&line) {
                    let report = self.panic_report.get_or_insert_default();
                    if report.len() < TAIL_BYTES {
                        report.extend([&line, "\n"]);
                    }
                }
                self.line.clear();
            }
        }
    }

    /// Returns the latest lines.
    pub fn get_tail(&self) -> String {
        let bytes = Vec::from_iter(self.tail.iter().copied());
        String::from_utf8_lossy(&bytes).trim().to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_runtimes_report_counts_as_a_panic() {
        for (line, expected) in [
            ("thread 'worker' (7) panicked at src/sync.rs:12:5:", true),
            ("thread 'main' panicked at 'no cursor', src/a.rs:1:2", true),
            ("ERROR app: panicked at src/sync.rs:12:5:", true),
            ("2027/01/01 http: panic serving 10.64.0.1:9: nil map", true),
            ("INFO src/sync.rs:12: note \"I panicked at noon\"", false),
            ("panic_count=0", false),
        ] {
            assert_eq!(is_panic_report(line), expected, "{line}");
        }
    }
}
