//! What the oracle said about a failure, without the values of one execution.

use std::collections::BTreeSet;

use syncsim_core::result::{Oracle, StateComparison, Violation};

/// The oracle and the failure kind.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Symptom {
    pub oracle: Oracle,
    pub kind: String,
}

impl From<&Violation> for Symptom {
    fn from(violation: &Violation) -> Self {
        Self {
            oracle: violation.oracle,
            kind: violation.kind.clone(),
        }
    }
}

impl Symptom {
    /// Returns false for a wrong state, which most bugs can cause.
    pub fn is_specific(&self) -> bool {
        matches!(
            self.oracle,
            Oracle::EngineError | Oracle::Settlement | Oracle::Acknowledgement | Oracle::Isolation
        )
    }

    /// Returns the symptom as it would be after an unrelated edit of the engine's source.
    pub fn remove_line_numbers(&self) -> Self {
        let mut parts = self.kind.split(':');
        let mut kind = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let rest = part.trim_start_matches(|character: char| character.is_ascii_digit());
            if rest.len() == part.len() {
                kind.push(':');
            }
            kind += rest;
        }
        Self {
            oracle: self.oracle,
            kind,
        }
    }
}

/// Returns the words of the message and the details. They name the field, and who lacks what. Quoted text is the
/// workload's, and is left out like numbers and like the expected and the actual state.
pub fn collect_words(violation: &Violation) -> BTreeSet<String> {
    (std::iter::once(&violation.message).chain(&violation.details))
        .filter(|text| !StateComparison::is_state_line(text))
        .flat_map(|text| text.split('"').step_by(2))
        .flat_map(|text| text.split(|character: char| !character.is_ascii_lowercase()))
        .filter(|word| !word.is_empty())
        .map(str::to_owned)
        .collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_symptom(kind: &str) -> Symptom {
        (&*Violation::new(Oracle::EngineError, kind, "")).into()
    }

    proptest! {
        #[test]
        fn line_and_column_do_not_matter(line: u32, column: u8) {
            let symptom = create_symptom(&format!("panic in a::b2 at src/v2.rs:{line}:{column}"));
            prop_assert_eq!(symptom.remove_line_numbers().kind, "panic in a::b2 at src/v2.rs");
        }
    }

    #[test]
    fn words_leave_out_values() {
        let violation = Violation::new(Oracle::Model, "", "the title of 17 is \"some text\"");
        let words = Vec::from_iter(collect_words(&violation));
        assert_eq!(words, ["is", "of", "the", "title"]);
    }
}
