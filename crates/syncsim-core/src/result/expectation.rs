//! The expected and the actual state in the details of a violation.
//!
//! A violation that compares two replicas has a diff, whose `-` side is the expected one. Any other has a line
//! with [`EXPECTED_PREFIX`], and one with [`ACTUAL_PREFIX`] unless its message is all that was observed.

use serde::Serialize;

use super::{Oracle, Violation};

const EXPECTED_PREFIX: &str = "expected: ";
const ACTUAL_PREFIX: &str = "actual: ";
const MAX_STATE_CHARACTER_COUNT: usize = 1_000;

/// The details of a violation, sorted by what they describe.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateComparison {
    /// It has at least one line.
    pub expected: Vec<String>,
    /// It has at least one line.
    pub actual: Vec<String>,
    /// The other details, such as the history of an edit or a stack trace.
    pub notes: Vec<String>,
}

impl StateComparison {
    /// Returns true if `line` of a violation's details holds the expected or the actual state.
    pub fn is_state_line(line: &str) -> bool {
        line.starts_with(EXPECTED_PREFIX) || line.starts_with(ACTUAL_PREFIX)
    }
}

impl Violation {
    /// Returns the expected and the actual state. Where `details` lack one, it is derived from the
    /// kind or the message.
    pub fn compare_states(&self) -> StateComparison {
        let mut comparison = self.split_details();
        if comparison.expected.is_empty() {
            comparison.expected.push(self.describe_expectation());
        }
        if comparison.actual.is_empty() {
            comparison.actual.push(self.message.clone());
        }
        comparison
    }

    /// Begins a detail that explains the check, and says nothing about this execution.
    pub const HINT_PREFIX: &str = "hint: ";

    pub(crate) fn add_hint(&mut self, hint: &str) {
        self.details.push(format!("{}{hint}", Self::HINT_PREFIX));
    }

    pub(crate) fn add_expected_state(&mut self, state: &str) {
        self.details.push(format!("{EXPECTED_PREFIX}{state}"));
    }

    pub(crate) fn add_actual_state(&mut self, state: &str) {
        self.details.push(format!("{ACTUAL_PREFIX}{state}"));
    }

    /// Adds the witness item as the actual state. `item` is `None` if it is absent.
    pub(crate) fn add_actual_item(&mut self, item: Option<&impl Serialize>) {
        let Some(id) = self.witness.item else {
            return;
        };
        let json = item.map(|item| serde_json::to_string(item).unwrap_or_default());
        let mut state = json.unwrap_or_else(|| "absent".to_owned());
        if let Some((end, _)) = state.char_indices().nth(MAX_STATE_CHARACTER_COUNT) {
            state.replace_range(end.., "…");
        }
        self.add_actual_state(&format!("{id} is {state}"));
    }

    /// Adds what the failure kind expects, unless the oracle has stated it. The details of an engine error
    /// remain the engine's own text.
    pub(crate) fn complete_details(&mut self) {
        if self.oracle != Oracle::EngineError && self.split_details().expected.is_empty() {
            let index = (self.details.iter()).position(|line| line.starts_with(ACTUAL_PREFIX));
            let line = format!("{EXPECTED_PREFIX}{}", self.describe_expectation());
            self.details
                .insert(index.unwrap_or(self.details.len()), line);
        }
    }

    fn split_details(&self) -> StateComparison {
        let mut comparison = StateComparison::default();
        for line in &self.details {
            let strip_prefixes = |prefixes: [&str; 3]| {
                let rest = prefixes.iter().find_map(|prefix| line.strip_prefix(prefix));
                rest.filter(|_| self.oracle != Oracle::EngineError)
            };
            if let Some(state) = strip_prefixes([EXPECTED_PREFIX, "--- ", "- "]) {
                comparison.expected.push(state.to_owned());
            } else if let Some(state) = strip_prefixes([ACTUAL_PREFIX, "+++ ", "+ "]) {
                comparison.actual.push(state.to_owned());
            } else {
                comparison.notes.push(line.clone());
            }
        }
        comparison
    }

    fn describe_expectation(&self) -> String {
        let edit = (self.witness.edit).map_or("the edit".to_owned(), |edit| edit.to_string());
        let item = (self.witness.item).map_or("the item".to_owned(), |item| item.to_string());
        let template = match self.oracle {
            Oracle::EngineError => {
                "every handler returns, with no error, panic or failed assertion"
            }
            oracle => find_kind_template(&self.kind).unwrap_or(match oracle {
                Oracle::Acknowledgement => {
                    "{edit} is acknowledged in time, and only once it is safe"
                }
                Oracle::Settlement => "the system comes to rest after the last edit and fault",
                Oracle::Convergence | Oracle::Recovery => "all clients show the same state",
                _ => "the state satisfies the rules of the model and the engine's invariants",
            }),
        };
        template.replace("{edit}", &edit).replace("{item}", &item)
    }
}

fn find_kind_template(kind: &str) -> Option<&'static str> {
    Some(match kind {
        "connection_leak" => "a node closes the connections that it no longer uses",
        "duplicated_item" => "each item is listed once",
        "duplicated_value" => "{edit} takes effect once",
        "endless_activity" => "an idle system stays within the contract's `idle_budget`",
        "endless_messages" => "each message causes a bounded amount of further traffic",
        "endless_restarts" => "a process keeps running once the faults have ended",
        "foreign_item" => "{item} is absent from this notebook",
        "impossible_acknowledgement" => {
            "{edit} is stored or delivered before the acknowledgement that says so"
        }
        "inconsistent_item" => "two reads of {item} agree",
        "interleaved_text" => "each author's run of text stays in one piece",
        "item_outside_subscription" => "a client shows {item} only if that matches its query",
        "late_acknowledgement" => {
            "{edit} is acknowledged `local` within the contract's `persistence_delay`"
        }
        "leaked_state" => "a node shows only what it has made, received or loaded from its storage",
        "leaked_value" => "only the members of its notebook get the value of {edit}",
        "unauthorized_write" => "the backend refuses {edit}, because its author is no member",
        "misordered_list" => "the element of {edit} is where its author put it",
        "misordered_text" => "the text of {edit} is where its author put it",
        "missing_edit" => "{item} reflects {edit}, or an edit that may replace it",
        "wrong_mark" => "each mark of {item} is on the text that its author chose",
        "wrong_undo" => "{edit} reverts its author's latest edit, and nothing else",
        "parent_cycle" => "no item is its own ancestor",
        "partial_edit" => "all of {edit} takes effect, or none of it",
        "reconnect_loop" => "a node waits before it connects again",
        "rejected_edit" => "{item} has no effect of {edit}, which was rejected",
        "resurrected_item" => "{item} is absent",
        "resurrected_value" => "{item} lacks the deleted content",
        "storage_leak" => "storage stops growing without edits",
        "subscribed_item_missing" => "a client whose query matches {item} shows it",
        "synced_with_unconfirmed_edit" => {
            "the status is `syncing` until {edit} is acknowledged `backend` or rejected"
        }
        "syncing_after_settlement" => "the status is `synced` once all clients have converged",
        "timer_leak" => "the number of periodic timers stays bounded",
        "unacknowledged_edit" => "{edit} is acknowledged or rejected before the settlement timeout",
        "unfinished_start" => "a client finishes starting once the faults have ended",
        "unknown_item" => "{item} is absent",
        "unknown_value" => "{item} has only values that edits wrote there",
        "unlisted_item" => "an item that can be read is listed",
        "unread_storage" => "a restarted backend loads {edit} from its storage",
        "unreadable_item" => "a listed item can be read",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::{EditId, ItemId};

    #[test]
    fn lost_edit_has_the_edit_as_expected_and_the_item_as_actual_state() {
        let mut violation = Violation::new(Oracle::Durability, "missing_edit", "lost");
        violation.witness.edit = Some(EditId(3));
        violation.witness.item = Some(ItemId(1));
        violation.details.push("history".into());
        violation.add_actual_item(Some(&["é".repeat(2_000)]));
        violation.complete_details();
        assert!(violation.details[1].starts_with("expected: item 1 reflects edit 3"));
        let comparison = violation.compare_states();
        assert!(comparison.actual[0].starts_with("item 1 is [\"éé"));
        assert!(comparison.actual[0].ends_with("é…"));
        assert_eq!(comparison.notes, ["history"]);
    }

    #[test]
    fn first_side_of_a_diff_is_expected_unless_the_engine_wrote_it() {
        let mut violation = Violation::new(Oracle::Recovery, "new_client_differs", "message");
        violation.details = ["--- agreed", "+++ new", "- a", "+ b"]
            .map(Into::into)
            .into();
        violation.complete_details();
        let comparison = violation.compare_states();
        assert_eq!(comparison.expected, ["agreed", "a"]);
        assert_eq!(comparison.actual, ["new", "b"]);
        violation.oracle = Oracle::EngineError;
        let comparison = violation.compare_states();
        assert_eq!(comparison.actual, ["message"]);
        assert_eq!(comparison.notes, violation.details);
    }
}
