//! A handler that exceeded its timeout, and where it was.
//!
//! A timeout depends on the host, so it is a failed attempt and is never compared with a result.

use serde::{Deserialize, Serialize};
use syncsim_core::trace::HandlerFrame;

use super::watchdog::HandlerLimit;
use crate::source_path::SourceFrame;

/// The failure kind under which a shrunk hang is saved.
pub const HANG_KIND: &str = "hang";
/// Ends each of the backtraces that were sampled from a hung task.
pub const SAMPLE_END: u64 = 0;
/// How many of the engine's innermost functions may differ between two samples of one loop.
const VARYING_FUNCTION_COUNT: usize = 2;

/// What was running when a [`HandlerLimit`] was exceeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hang {
    pub limit: HandlerLimit,
    /// The running or latest handler.
    pub frame: Option<HandlerFrame>,
    /// True if that handler had returned.
    pub is_in_model: bool,
    /// Innermost first, from the function that contains the loop. Empty if it is unknown.
    pub stack: Vec<SourceFrame>,
}

impl Hang {
    /// Returns the innermost frame of the engine's own code, or else of any code.
    fn find_source_frame(&self) -> Option<&SourceFrame> {
        (self.stack.iter().find(|frame| frame.is_engine_code)).or(self.stack.first())
    }

    /// Returns what hangs are grouped by. It has no line number, which varies within a loop.
    pub fn get_location(&self) -> String {
        match (self.find_source_frame(), self.frame) {
            (Some(frame), _) => match frame.get_file() {
                Some(file) => format!("{} in {file}", frame.function),
                None => frame.function.clone(),
            },
            (None, _) if self.is_in_model => "the simulator or the model".into(),
            (None, Some(frame)) => format!("the {} handler", frame.handler),
            (None, None) => "the engine's start".into(),
        }
    }

    /// Returns true if both are probably one loop, which may have been sampled in different callees.
    pub fn is_same_loop(&self, other: &Self) -> bool {
        let calls_into = |caller: &Self, callee: &Self| {
            let frames = callee.stack.iter().filter(|frame| frame.is_engine_code);
            (frames.take(VARYING_FUNCTION_COUNT)).any(|frame| {
                caller
                    .stack
                    .iter()
                    .any(|other| other.is_same_function(frame))
            })
        };
        self.is_in_model == other.is_in_model
            && (self.get_location() == other.get_location()
                || calls_into(self, other) && calls_into(other, self))
    }

    /// Returns true if both are at the same event of a plan.
    pub fn is_at_same_event(&self, other: &Self) -> bool {
        (self.frame, self.is_in_model) == (other.frame, other.is_in_model)
    }

    /// Returns one line with the limit, the source line and `handler`, followed by the stack.
    pub(super) fn describe_timeout(&self, handler: &str) -> String {
        let source_line = self.find_source_frame().map_or(String::new(), |frame| {
            format!(" at {}", frame.location.as_ref().unwrap_or(&frame.function))
        });
        let mut message = match self.is_in_model {
            false => format!("the engine exceeded {}{source_line} {handler}", self.limit),
            true => format!(
                "the simulator or the model exceeded {}{source_line}",
                self.limit
            ),
        };
        message.extend(self.stack.iter().map(|frame| format!("\n  {frame}")));
        message
    }
}

/// Returns the stack from the innermost function that all `samples` share, which contains the loop.
/// Its line is the one at which most samples were.
pub fn merge_samples(mut samples: Vec<Vec<SourceFrame>>) -> Vec<SourceFrame> {
    samples.retain(|sample| !sample.is_empty());
    let find_function = |sample: &[SourceFrame], frame: &SourceFrame| {
        sample
            .iter()
            .position(|other| other.is_same_function(frame))
    };
    let is_shared = |frame: &&SourceFrame| {
        (samples.iter()).all(|sample| find_function(sample, frame).is_some())
    };
    let Some(shared) = samples.first().into_iter().flatten().find(is_shared) else {
        return samples.pop().unwrap_or_default();
    };
    let stacks: Vec<&[SourceFrame]> = (samples.iter())
        .filter_map(|sample| Some(&sample[find_function(sample, shared)?..]))
        .collect();
    let rank_stack = |stack: &&&[SourceFrame]| {
        let has_line = stack[0].location.as_deref() != stack[0].get_file();
        let sample_count = stacks.iter().filter(|other| other[0] == stack[0]).count();
        (has_line, sample_count)
    };
    let best = stacks.iter().max_by_key(rank_stack);
    best.map_or_else(Vec::new, |stack| stack.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `text` is a list of `FUNCTION:LINE`, innermost first.
    fn parse_stack(text: &str) -> Vec<SourceFrame> {
        let parse_frame = |(function, line): (&str, &str)| SourceFrame {
            function: function.into(),
            location: Some(format!("src/a.rs:{line}")),
            is_engine_code: true,
        };
        let frames = text.split(' ').filter_map(|word| word.split_once(':'));
        frames.map(parse_frame).collect()
    }

    fn create_hang(stack: &str) -> Hang {
        Hang {
            limit: HandlerLimit::CpuTime(1),
            frame: None,
            is_in_model: false,
            stack: parse_stack(stack),
        }
    }

    #[test]
    fn samples_in_different_callees_locate_the_loop() {
        let samples = [
            "hash:1 find:2 merge:11 handle:20",
            "",
            "insert:5 merge:12 handle:20",
            "merge:12 handle:20",
        ];
        let expected = parse_stack("merge:12 handle:20");
        assert_eq!(merge_samples(samples.map(parse_stack).into()), expected);
        assert_eq!(merge_samples(Vec::new()), []);
    }

    #[test]
    fn loops_are_told_apart_by_their_functions() {
        let hang = create_hang("find:2 merge:11 receive:15 handle:20");
        assert_eq!(hang.get_location(), "find in src/a.rs");
        assert!(hang.is_same_loop(&create_hang("find:3 load:9 start:30")));
        assert!(hang.is_same_loop(&create_hang("insert:5 merge:12 receive:15 handle:20")));
        assert!(!hang.is_same_loop(&create_hang("encode:7 save:8 handle:21")));
    }
}
