//! The line coverage of a JavaScript engine, whose bundler lists the lines that are measured.

use serde::Deserialize;

use crate::source_path::SourceFrame;

/// Among the files of a build, or of a part of one.
pub const COVERAGE_FILE_NAME: &str = "coverage.json";
const COVERAGE_VERSION: u32 = 1;
const LINE_INDEX_BIT_COUNT: u32 = 24;

#[derive(Deserialize)]
struct CoverageFile {
    version: u32,
    lines: Vec<SourceFrame>,
}

/// Returns the lines of a coverage file, or none if it is malformed or has another version.
pub fn parse_coverage_lines(bytes: &[u8]) -> Vec<SourceFrame> {
    let file = serde_json::from_slice::<CoverageFile>(bytes).ok();
    let file = file.filter(|file| {
        file.version == COVERAGE_VERSION && file.lines.len() < 1 << LINE_INDEX_BIT_COUNT
    });
    file.map_or_else(Vec::new, |file| file.lines)
}

/// Returns what stands for a line in a `TaskMessage::Breakpoint`. A build without parts is part 0.
pub fn encode_line_key(part_index: usize, line_index: u32) -> u32 {
    (part_index as u32) << LINE_INDEX_BIT_COUNT | line_index
}
