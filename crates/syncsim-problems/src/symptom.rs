//! What the oracle said about a failure, without the values of one execution.

use std::collections::BTreeSet;

use syncsim_core::result::{StateComparison, Violation};
pub use syncsim_runner::failure::Symptom;

/// Returns the words of the message and the details. They name the field, and who lacks what. Quoted text is the
/// workload's, and is left out like numbers, hints, and the expected and the actual state.
pub fn collect_words(violation: &Violation) -> BTreeSet<String> {
    (std::iter::once(&violation.message).chain(&violation.details))
        .filter(|text| !StateComparison::is_state_line(text))
        .filter(|text| !text.starts_with(Violation::HINT_PREFIX))
        .flat_map(|text| text.split('"').step_by(2))
        .flat_map(|text| text.split(|character: char| !character.is_ascii_lowercase()))
        .filter(|word| !word.is_empty())
        .map(str::to_owned)
        .collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use syncsim_core::result::Oracle;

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
