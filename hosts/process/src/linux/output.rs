//! What a node writes to its stdout and stderr.

use std::collections::VecDeque;

use syncsim_core::engine::Context;

const TAIL_BYTES: usize = 4096;
/// A longer line is split.
const MAX_LINE_BYTES: usize = 4096;

/// Passes each line to the trace, and keeps the last ones for an error message.
#[derive(Default)]
pub struct OutputLog {
    line: Vec<u8>,
    tail: VecDeque<u8>,
}

impl OutputLog {
    pub fn append_bytes(&mut self, context: &mut Context<'_>, bytes: &[u8]) {
        self.tail
            .extend(&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]);
        self.tail
            .drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.line.extend(part);
            if part.ends_with(b"\n") || self.line.len() >= MAX_LINE_BYTES {
                let line = String::from_utf8_lossy(self.line.trim_ascii_end());
                context.log(format_args!("{line}"));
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
