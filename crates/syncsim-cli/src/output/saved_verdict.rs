//! Looks up one seed in `verdicts.jsonl`, which may have gigabytes, by binary search.

use std::cmp::Ordering;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use serde::Deserialize;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{HarnessErrorReason, Oracle};

use super::paths::VERDICTS_FILE_NAME;

/// A line has about 200 bytes.
const MAX_LINE_BYTES: u64 = 1 << 10;

#[derive(Deserialize)]
pub struct SavedVerdict {
    pub seed: Seed,
    pub verdict: String,
    pub oracle: Option<Oracle>,
    pub reason: Option<HarnessErrorReason>,
    pub trace_hash: Option<TraceHash>,
    /// The ID of its problem.
    pub problem: Option<String>,
}

/// The problem is an estimate, and no part of the verdict.
impl PartialEq for SavedVerdict {
    fn eq(&self, other: &Self) -> bool {
        (
            self.seed,
            &self.verdict,
            self.oracle,
            self.reason,
            self.trace_hash,
        ) == (
            other.seed,
            &other.verdict,
            other.oracle,
            other.reason,
            other.trace_hash,
        )
    }
}

/// Returns `None` if the output directory `directory` has no readable line for `seed`.
pub fn find_saved_verdict(directory: &Path, seed: Seed) -> Option<SavedVerdict> {
    let file = File::open(directory.join(VERDICTS_FILE_NAME)).ok()?;
    search_lines(file, seed).ok()?
}

fn search_lines(mut file: impl Read + Seek, seed: Seed) -> io::Result<Option<SavedVerdict>> {
    // The line of `seed`, if there is one, starts in `low..high`.
    let mut low = 0;
    let mut high = file.seek(SeekFrom::End(0))?;
    while low < high {
        let middle = low.midpoint(high);
        let line = read_next_line(&mut file, middle)?;
        match line.as_ref().map(|line| line.seed.cmp(&seed)) {
            Some(Ordering::Equal) => return Ok(line),
            Some(Ordering::Less) => low = middle + 1,
            Some(Ordering::Greater) | None => high = middle,
        }
    }
    Ok(None)
}

/// Returns the first line that starts at or after `offset`.
fn read_next_line(file: &mut (impl Read + Seek), offset: u64) -> io::Result<Option<SavedVerdict>> {
    file.seek(SeekFrom::Start(offset.saturating_sub(1)))?;
    let mut lines = BufReader::new(file.take(2 * MAX_LINE_BYTES)).split(b'\n');
    let line = lines.nth(usize::from(offset > 0)).transpose()?;
    Ok(line.map(|line| serde_json::from_slice(&line)).transpose()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_exactly_the_seeds_that_have_a_line() {
        for seeds in [5..5, 5..6, 5..7, 5..120] {
            let format_line = |seed| format!("{{\"seed\":\"{seed}\",\"verdict\":\"pass\"}}\n");
            let text: String = seeds.clone().map(format_line).collect();
            for seed in 0..130 {
                let line = search_lines(io::Cursor::new(&text), Seed(seed)).unwrap();
                let expected = seeds.contains(&seed).then_some(Seed(seed));
                assert_eq!(line.map(|line| line.seed), expected);
            }
        }
    }
}
