//! Which lines of the engine a sample of a campaign's seeds executed.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};

use crate::text::{escape_control_characters, format_count, format_quantity};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineCoverage {
    /// The size of the sample, which begins at the campaign's first seed.
    pub seed_count: u64,
    /// Ascending by path.
    pub files: Vec<FileCoverage>,
}

/// A line counts only if the compiler generated code for it. All lists ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCoverage {
    pub path: String,
    pub executed_lines: Vec<u32>,
    pub unexecuted_lines: Vec<u32>,
    /// The functions of which no line ran.
    pub unexecuted_functions: Vec<String>,
}

impl FileCoverage {
    pub fn count_lines(&self) -> usize {
        self.executed_lines.len() + self.unexecuted_lines.len()
    }
}

impl LineCoverage {
    /// Returns the numbers of executed lines and of all lines.
    pub fn count_lines(&self) -> (u64, u64) {
        let add_file = |(executed_count, line_count), file: &FileCoverage| {
            (
                executed_count + file.executed_lines.len() as u64,
                line_count + file.count_lines() as u64,
            )
        };
        self.files.iter().fold((0, 0), add_file)
    }

    pub fn describe(&self) -> String {
        let (executed_count, line_count) = self.count_lines();
        format!(
            "{} of {} of the engine ran in a sample of {}",
            format_count(executed_count),
            format_quantity(line_count, "line"),
            format_quantity(self.seed_count, "seed")
        )
    }

    /// Writes an lcov tracefile. A line's count is 1 if it ran, however often.
    pub fn write_lcov(&self, mut writer: impl Write) -> io::Result<()> {
        for file in &self.files {
            writeln!(writer, "SF:{}", escape_control_characters(&file.path))?;
            let executed = file.executed_lines.iter().map(|line| (line, 1));
            let mut lines: Vec<_> = executed.collect();
            lines.extend(file.unexecuted_lines.iter().map(|line| (line, 0)));
            lines.sort_unstable();
            for (line, count) in lines {
                writeln!(writer, "DA:{line},{count}")?;
            }
            writeln!(writer, "LH:{}", file.executed_lines.len())?;
            writeln!(writer, "LF:{}\nend_of_record", file.count_lines())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lcov_has_every_line_in_order_and_no_record_from_a_path() {
        let coverage = LineCoverage {
            seed_count: 1,
            files: vec![FileCoverage {
                path: "a\nSF:b.rs".into(),
                executed_lines: vec![2, 9],
                unexecuted_lines: vec![4],
                unexecuted_functions: Vec::new(),
            }],
        };
        let mut bytes = Vec::new();
        coverage.write_lcov(&mut bytes).unwrap();
        let text = String::from_utf8(bytes).unwrap();
        let lines: Vec<_> = text.lines().skip(1).collect();
        let expected = [
            "DA:2,1",
            "DA:4,0",
            "DA:9,1",
            "LH:2",
            "LF:3",
            "end_of_record",
        ];
        assert_eq!(lines, expected);
    }
}
