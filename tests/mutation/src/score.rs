//! Compares results with the classification, and computes the mutation score.

use std::collections::BTreeMap;

use crate::classification::{Class, Classification};
use crate::engine::Engine;
use crate::execution::OPTIONAL_FAULTS_PRESET;
use crate::record::{Record, Status};

pub const TABLE_HEADER: &str = "\
| Engine | Mutants | Do not compile | Caught by `quick` | Caught by `release` | Equivalent | Gaps | Score |
| --- | --- | --- | --- | --- | --- | --- | --- |";

/// The counts of one engine's results.
#[derive(Default)]
pub struct Score {
    mutant_count: usize,
    unviable_count: usize,
    preset_counts: BTreeMap<String, usize>,
    equivalent_count: usize,
    /// Includes unclassified survivors.
    gap_count: usize,
    pub cause_counts: BTreeMap<String, usize>,
    /// One line for each result that contradicts the classification.
    pub errors: Vec<String>,
}

impl Score {
    pub fn add_record(&mut self, record: &Record, classification: &Classification) {
        let Record { key, status, .. } = record;
        let class = classification.find_class(key);
        self.mutant_count += 1;
        match status {
            Status::Unviable => self.unviable_count += 1,
            Status::Caught(detection) => {
                let detection = detection.clone();
                *self.preset_counts.entry(detection.preset).or_default() += 1;
                *self.cause_counts.entry(detection.cause).or_default() += 1;
            }
            Status::Survived if class == Some(Class::Equivalent) => self.equivalent_count += 1,
            Status::Survived => self.gap_count += 1,
        }
        match (status, class) {
            (Status::Survived, None) => self.errors.push(format!("unclassified survivor: {key}")),
            (Status::Caught(_) | Status::Unviable, Some(_)) => {
                (self.errors).push(format!("listed as a survivor, but {status}: {key}"));
            }
            (Status::Survived, Some(_)) | (Status::Caught(_) | Status::Unviable, None) => {}
        }
    }

    fn get_caught_count(&self) -> usize {
        self.preset_counts.values().sum()
    }

    /// The score is the share of caught mutants among those that compile and are not equivalent.
    pub fn format_row(&self, engine: Engine) -> String {
        let get_count = |preset| self.preset_counts.get(preset).unwrap_or(&0);
        let defect_count = self.get_caught_count() + self.gap_count;
        format!(
            "| {engine} | {} | {} | {} | {} | {} | {} | {:.1}% |",
            self.mutant_count,
            self.unviable_count,
            get_count("quick") + get_count(OPTIONAL_FAULTS_PRESET),
            get_count("release"),
            self.equivalent_count,
            self.gap_count,
            100.0 * self.get_caught_count() as f64 / defect_count.max(1) as f64,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Detection;

    #[test]
    fn unclassified_survivors_and_caught_equivalents_are_errors() {
        let text = "equivalent = [{ reason = 'cost', mutants = ['a', 'b'] }]
            gap = [{ reason = 'rare', mutants = ['c'] }]";
        let classification = Classification::parse(text).unwrap();
        let caught = Status::Caught(Detection {
            preset: "quick".into(),
            seed: 3,
            cause: "view".into(),
            message: String::new(),
        });
        let mut score = Score::default();
        for (key, status) in [
            ("a", Status::Survived),
            ("b", caught.clone()),
            ("c", Status::Survived),
            ("d", Status::Survived),
            ("e", caught),
            ("f", Status::Unviable),
        ] {
            let record = Record {
                key: key.into(),
                engine: Engine::Rust,
                status,
            };
            score.add_record(&record, &classification);
        }
        let expected = [
            "listed as a survivor, but caught by view at quick seed 3: b",
            "unclassified survivor: d",
        ];
        assert_eq!(score.errors, expected);
        let row = score.format_row(Engine::Rust);
        assert_eq!(row, "| rust | 6 | 1 | 2 | 0 | 1 | 2 | 50.0% |");
    }
}
