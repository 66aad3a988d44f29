//! What identifies a failure across seeds and builds.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::result::{Oracle, Violation};

use super::ShrunkFailure;
use crate::error_kind::{
    RETURNED_ERROR_PREFIX, get_file_name, list_error_words, refine_error_kind,
};
use crate::source_path::{find_unqualified_name, shorten_locations};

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
            kind: refine_error_kind(violation),
        }
    }
}

/// Returns whether two builds may fail in one way: with one symptom and, for a crash, with the same words. Only further
/// executions can show whether the rest of two messages is a value.
pub fn is_same_failure(first: &Violation, second: &Violation) -> bool {
    Symptom::from(first).matches_other_build(&second.into())
        && list_error_words(first) == list_error_words(second)
}

/// Like [`is_same_failure`], but compares only the names of the files. `TestRunner` does not know the checkout's directory.
pub(super) fn is_same_failure_in_any_directory(first: &Violation, second: &Violation) -> bool {
    let [first_symptom, second_symptom] = [first, second].map(|violation| {
        let Symptom { oracle, kind } = Symptom::from(violation);
        let path = KindParts::parse(&kind).path;
        let kind = kind[..kind.len() - path.len()].to_owned() + get_file_name(path);
        Symptom { oracle, kind }
    });
    first_symptom.matches_other_build(&second_symptom)
        && list_error_words(first) == list_error_words(second)
}

/// The parts of the kind `CAUSE at FUNCTION in FILE` that two builds of one source have in common.
struct KindParts<'a> {
    cause: &'a str,
    /// Empty if it is unknown. An inlined function lacks its path.
    function: &'a str,
    path: &'a str,
}

impl<'a> KindParts<'a> {
    fn parse(kind: &'a str) -> Self {
        let (cause, location) = kind.rsplit_once(" at ").unwrap_or((kind, ""));
        let (function, path) = location.split_once(" in ").unwrap_or(("", location));
        Self {
            cause,
            function,
            path,
        }
    }

    fn has_same_function(&self, other: &Self) -> bool {
        let names = find_unqualified_name(self.function).zip(find_unqualified_name(other.function));
        names.is_none_or(|(first, second)| first == second)
    }

    /// The directory above `src` is either a package or a checkout, whose name is arbitrary. It may therefore differ
    /// only if one qualified Rust function name shows that both files belong to one crate.
    fn has_same_file(&self, other: &Self) -> bool {
        let [first, second] = [self.path, other.path].map(|path| {
            let path = path.trim_start_matches("../");
            let file = path.split_once('/').map(|(_, file)| file);
            let file = file.filter(|_| !path.starts_with("src/")).unwrap_or(path);
            (file.starts_with("src/") && file.ends_with(".rs")).then_some(file)
        });
        let is_same_crate = self.function == other.function && self.function.contains("::");
        self.path == other.path || (is_same_crate && first.is_some() && first == second)
    }
}

impl Symptom {
    /// Returns whether two builds have one symptom. Line numbers differ after any edit of the source. The function
    /// counts only if both have one, because the optimizer can remove its frame.
    pub fn matches_other_build(&self, other: &Self) -> bool {
        let kinds = [self, other].map(|symptom| symptom.remove_line_numbers().kind);
        let [first, second] = kinds.each_ref().map(|kind| KindParts::parse(kind));
        self.oracle == other.oracle
            && first.cause == second.cause
            && first.has_same_file(&second)
            && first.has_same_function(&second)
    }

    /// Returns whether `self`, which any release may have saved, is the `actual` symptom on the same build. Releases
    /// differ in whether a kind has an exception, a location or a function, and in the function of a returned error.
    pub fn matches_same_build(&self, actual: &Self) -> bool {
        let kinds = [self, actual].map(|symptom| shorten_locations(&symptom.kind));
        let [first, second] = kinds.each_ref().map(|kind| KindParts::parse(kind));
        let is_unrefined = self.oracle == Oracle::EngineError
            && (kinds[1].strip_prefix(&kinds[0]))
                .is_some_and(|rest| rest.starts_with(" (") || rest.starts_with(" at "));
        let has_same_function =
            actual.kind.starts_with(RETURNED_ERROR_PREFIX) || first.has_same_function(&second);
        self.oracle == actual.oracle
            && (is_unrefined
                || ((first.cause, first.path) == (second.cause, second.path) && has_same_function))
    }

    /// Returns false for a wrong state, which most bugs can cause.
    pub fn is_specific(&self) -> bool {
        matches!(
            self.oracle,
            Oracle::EngineError | Oracle::Settlement | Oracle::Acknowledgement | Oracle::Isolation
        )
    }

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

/// The symptom of a shrunk failure, and the kinds of its steps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailureSignature {
    pub oracle: Oracle,
    pub kind: String,
    #[serde(default)]
    pub fault_kinds: BTreeSet<String>,
    #[serde(default)]
    pub edit_kinds: BTreeSet<String>,
}

impl FailureSignature {
    pub fn get_symptom(&self) -> Symptom {
        Symptom {
            oracle: self.oracle,
            kind: self.kind.clone(),
        }
    }
}

impl ShrunkFailure {
    pub fn get_signature(&self) -> FailureSignature {
        let Symptom { oracle, kind } = Symptom::from(&self.violation);
        let fault_kinds: BTreeSet<_> = (self.plan.steps.iter())
            .filter(|step| step.action.get_edit().is_none())
            .map(|step| step.action.get_kind_name().to_owned())
            .collect();
        let edit_kinds = &self.get_group_key().step_kinds - &fault_kinds;
        FailureSignature {
            oracle,
            kind,
            fault_kinds,
            edit_kinds,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `text` has the kind, the message and the details, each on its own line.
    fn create_crash(text: &str) -> Violation {
        let mut lines = text.lines();
        let (kind, message) = (lines.next().unwrap(), lines.next().unwrap());
        let mut violation = Violation::new(Oracle::EngineError, kind, message);
        violation.details = lines.map(str::to_owned).collect();
        *violation
    }

    #[test]
    fn panic_keeps_its_identity_in_another_build_of_its_source() {
        let panic = create_crash(
            "panic at commit in alice/src/log.rs:51\npanic at alice/src/log.rs:51 in the message handler of backend \
             (event 9, virtual time 1s): edit 7 is repeated: Edit { id: a }",
        );
        for kind in [
            "panic at commit in alice/src/log.rs:52",
            "panic at alice/src/log.rs:51",
            "panic at notes::log::Log<T>::commit::{{closure}} in alice/src/log.rs:51",
        ] {
            let other = create_crash(&format!(
                "{kind}\n{kind} in the timer handler of client 1 (event 12, virtual time 2s 5ms): edit 12 is \
                 repeated: Edit {{ id: b }}"
            ));
            assert!(is_same_failure(&panic, &other), "{kind}");
        }
    }

    #[test]
    fn directory_above_src_may_differ_only_within_one_crate() {
        for (first_function, second_function, file, expected) in [
            ("notes::commit in ", "notes::commit in ", "log.rs", true),
            ("client::apply in ", "server::apply in ", "lib.rs", false),
            ("apply in ", "apply in ", "lib.rs", false),
            ("", "", "lib.rs", false),
            ("validateEdit in ", "validateEdit in ", "index.ts", false),
            ("notes::apply in ", "notes::apply in ", "main.cpp", false),
        ] {
            let [first, second] = [
                format!("{first_function}first/src/{file}:5"),
                format!("{second_function}second/src/{file}:5"),
            ]
            .map(|location| create_crash(&format!("panic at {location}\nbackend at 1s: no row")));
            assert_eq!(is_same_failure(&first, &second), expected, "{first:?}");
        }
    }

    #[test]
    fn words_after_a_formatted_value_count_and_the_value_does_not() {
        let create_error =
            |text| create_crash(&format!("Error at apply in a.ts:7\nbackend at 1s: {text}"));
        for (first, second) in [
            (r#""a""#, r#""b \" ] c""#),
            ("[a]", "[b, [c], d]"),
            ("{ id: a }", r#"{ id: "}", tags: [b] }"#),
        ] {
            let known = create_error(format!("row {first} has no author"));
            let same = create_error(format!("row {second} has no author"));
            let other = create_error(format!("row {first} is locked"));
            assert!(is_same_failure(&known, &same), "{second}");
            assert!(!is_same_failure(&known, &other), "{first}");
        }
        let [first, second] = ["a", "b"].map(|value| create_error(format!("row [{value}, ")));
        assert!(is_same_failure(&first, &second));
    }

    #[test]
    fn another_exception_is_another_failure() {
        let process =
            "the process exited with status 1 at a.py:9\nbackend at 1s: the process exited";
        let crashes = [
            "TypeError at apply in src/a.ts:76\nbackend at 1s: Cannot read properties of undefined (reading 'author')",
            "TypeError at apply in src/a.ts:77\nbackend at 1s: Cannot read properties of undefined (reading 'title')",
            "TypeError at apply in src/a.ts:77\nbackend at 1s: rows.put is not a function",
            "TypeError at merge in src/a.ts:77\nbackend at 1s: rows.put is not a function",
            "TypeError at merge in src/b.ts:77\nbackend at 1s: rows.put is not a function",
            "ValueError\nbackend at 1s: the upload failed",
            "ValueError\nbackend at 1s: the database is corrupt",
            "the child process exited with status 1\nbackend at 1s: its stderr ends with:\nstarted\nthe upload failed",
            "the child process exited with status 1\nbackend at 1s: its stderr ends with:\nstarted\nthe database is corrupt",
            "the process died of signal 6\nbackend at 1s: it died\nIts output ends with:\nAssertion `row' failed.\nFatal Python error: Aborted\n  File \"a.py\", line 9 in push",
            "the process died of signal 6\nbackend at 1s: it died\nIts output ends with:\nAssertion `is_open' failed.\nFatal Python error: Aborted\n  File \"a.py\", line 9 in push",
            "panic at src/log.rs:51\npanic at src/log.rs:51 in the start handler of backend: repeated deletion",
            "panic at src/log.rs:52\npanic at src/log.rs:52 in the start handler of backend: the log is too long",
            &format!("{process}\n  File \"a.py\", line 9, in push\nKeyError: 'author'"),
            &format!("{process}\n  File \"a.py\", line 9, in push\nKeyError: 'title'"),
            &format!("{process}\nthread 'main' panicked at a.rs:9:1:\nrepeated deletion"),
            &format!("{process}\nthread 'main' panicked at a.rs:9:1:\nthe log is too long"),
        ]
        .map(create_crash);
        for (index, first) in crashes.iter().enumerate() {
            for (other_index, second) in crashes.iter().enumerate() {
                let is_same = is_same_failure(first, second);
                assert_eq!(is_same, index == other_index, "{first:?} and {second:?}");
            }
        }
    }

    #[test]
    fn output_before_a_segmentation_fault_is_no_message() {
        let [first, second] = ["pushing", "pulling"].map(|line| {
            create_crash(&format!("the process died of signal 11\nbackend at 1s: it died\nIts output ends with:\n{line}"))
        });
        assert!(is_same_failure(&first, &second));
    }

    #[test]
    fn saved_kind_may_lack_the_parts_that_a_later_release_adds() {
        let create_symptom = |kind: &str| Symptom {
            oracle: Oracle::EngineError,
            kind: kind.into(),
        };
        let actual =
            create_symptom("the child process exited with status 1 (KeyError) at main in a.py:9");
        for (kind, expected) in [
            ("the child process exited with status 1", true),
            (
                "the child process exited with status 1 (KeyError) at a.py:9",
                true,
            ),
            ("the child process exited with status 2", false),
            (
                "the child process exited with status 1 (KeyError) at main in a.py:8",
                false,
            ),
            (
                "the child process exited with status 1 (KeyError) at push in a.py:9",
                false,
            ),
        ] {
            assert_eq!(
                create_symptom(kind).matches_same_build(&actual),
                expected,
                "{kind}"
            );
        }
    }
}
