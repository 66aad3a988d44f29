//! The model of an engine that defines its own edits. The state of a notebook is one JSON value,
//! and the `durability` and `model` oracles are those that the clients' children implement.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use syncsim::runner::report_model_error;
use syncsim_core::contract::Contract;
use syncsim_core::engine::EngineResult;
use syncsim_core::id::{EditId, ItemId, NotebookId};
use syncsim_core::ledger::{EditRecord, Ledger, Requirement};
use syncsim_core::model::{Difference, Model, NotebookState, StateReader};
use syncsim_core::plan::{EditIntent, Plan};
use syncsim_core::result::{Coverage, Oracle, Violation};

use crate::exact_json::{ExactJson, find_large_integer, parse_exact_json};
use crate::protocol::{Check, EditSummary, Finding, Request};
use crate::session::SharedSession;

/// The only item of a notebook.
const STATE_ITEM: ItemId = ItemId(0);
const MAX_DIFFERENCE_COUNT: usize = 10;
const MAX_DIFFERENCE_CHARS: usize = 160;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EditArguments {
    selector: u32,
    size_bytes: u32,
    non_ascii: bool,
}

/// A JSON value whose object keys are sorted. In a binary format it is its JSON text.
#[derive(Clone, Debug, PartialEq)]
pub struct JsonState(Value);

impl Serialize for JsonState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.0.serialize(serializer)
        } else {
            serializer.serialize_str(&self.0.to_string())
        }
    }
}

impl<'de> Deserialize<'de> for JsonState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut value: Value = if deserializer.is_human_readable() {
            Value::deserialize(deserializer)?
        } else {
            parse_exact_json(String::deserialize(deserializer)?.as_bytes())
                .map_err(serde::de::Error::custom)?
        };
        value.sort_all_objects();
        Ok(Self(value))
    }
}

#[derive(Default)]
pub struct CustomModel {
    /// The child of each kind of client, and the checks that it implements.
    checkers: Vec<(SharedSession, Vec<Check>)>,
    edit_kinds: BTreeMap<EditId, String>,
    /// What the author of each notebook's first edit saw before it.
    initial_states: BTreeMap<NotebookId, Option<JsonState>>,
}

impl CustomModel {
    pub(crate) fn with_checkers(checkers: Vec<(SharedSession, Vec<Check>)>) -> Self {
        Self {
            checkers,
            ..Self::default()
        }
    }

    /// Runs `check` in every child that implements it. Returns false if none does.
    fn run_check(
        &self,
        check: Check,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
    ) -> Result<bool, Box<Violation>> {
        let mut is_implemented = false;
        for (session, checks) in &self.checkers {
            if checks.contains(&check) {
                self.run_child_check(session, check, notebook, state, ledger)?;
                is_implemented = true;
            }
        }
        Ok(is_implemented)
    }

    fn run_child_check(
        &self,
        session: &SharedSession,
        check: Check,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
    ) -> Result<(), Box<Violation>> {
        let mut session = session.borrow_mut();
        let request = Request::Check {
            oracle: check,
            notebook,
            state: ExactJson(state.get(&STATE_ITEM).map_or(&Value::Null, |item| &item.0))
                .to_raw_value(),
            edits: list_records(ledger, notebook)
                .map(|record| {
                    self.summarize_edit(record, session.edit_data.borrow().get(&record.id))
                })
                .collect(),
        };
        let finding: Option<Finding> = (session.send_query(&request))
            .unwrap_or_else(|error| report_model_error(&format!("a check failed to run: {error}")));
        let Some(finding) = finding else {
            return Ok(());
        };
        let oracle = match check {
            Check::Durability => Oracle::Durability,
            Check::Model => Oracle::Model,
        };
        let mut violation = Violation::new(oracle, finding.kind, finding.message);
        violation.witness.notebook = Some(notebook);
        if let Some(record) = finding.edit.and_then(|edit| ledger.get_record(edit)) {
            violation.witness.edit = Some(record.id);
            violation.witness.clients.push(record.client);
            violation.details.push(record.describe_history());
        }
        Err(violation)
    }

    fn summarize_edit(&self, record: &EditRecord, data: Option<&Value>) -> EditSummary<'_> {
        EditSummary {
            id: record.id,
            kind: self.edit_kinds.get(&record.id).map_or("", String::as_str),
            client: record.client,
            requirement: match record.requirement {
                Requirement::Required => "required",
                Requirement::Optional => "optional",
                Requirement::Rejected => "rejected",
            },
            acknowledgement: record.find_highest_acknowledgement(),
            data: data.map(|data| ExactJson(data).to_raw_value()),
        }
    }
}

fn list_records(ledger: &Ledger, notebook: NotebookId) -> impl Iterator<Item = &EditRecord> {
    (ledger.get_records().iter()).filter(move |record| record.notebook == notebook)
}

impl Model for CustomModel {
    const NAME: &'static str = "custom";
    const ALLOWS_UNREADABLE_ITEMS: bool = true;
    /// One entry, whose key is the edit kind.
    type Edit = BTreeMap<String, EditArguments>;
    type Item = JsonState;

    fn new(_plan: &Plan, _contract: &Contract) -> Self {
        Self::default()
    }

    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<Self::Edit>> {
        if let Entry::Vacant(entry) = self.initial_states.entry(intent.notebook) {
            entry.insert(reader.read_item(STATE_ITEM)?);
        }
        self.edit_kinds.insert(edit, intent.kind.to_string());
        let arguments = EditArguments {
            selector: intent.selector,
            size_bytes: intent.size_bytes,
            non_ascii: intent.non_ascii,
        };
        Ok(Some([(intent.kind.to_string(), arguments)].into()))
    }

    fn shows_any_edit(&self, notebook: NotebookId, state: &NotebookState<Self>) -> bool {
        let initial_state = self.initial_states.get(&notebook);
        initial_state.is_some_and(|initial| initial.as_ref() != state.get(&STATE_ITEM))
    }

    fn check_durability(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
        coverage: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        if self.run_check(Check::Durability, notebook, state, ledger)? {
            let required = list_records(ledger, notebook)
                .filter(|record| record.requirement == Requirement::Required);
            coverage.checked_edit_count += required.count() as u64;
        }
        Ok(())
    }

    fn check_state(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
    ) -> Result<(), Box<Violation>> {
        self.run_check(Check::Model, notebook, state, ledger)
            .map(drop)
    }

    fn describe_difference(
        &self,
        _item: ItemId,
        first: Option<&Self::Item>,
        second: Option<&Self::Item>,
    ) -> Difference {
        let mut lines = Vec::new();
        let values = [first, second].map(|item| item.map(|item| &item.0));
        append_differences("state", values, &mut lines);
        Difference { edit: None, lines }
    }
}

/// Appends a `-` and a `+` line for the innermost paths at which two values differ.
fn append_differences(path: &str, values: [Option<&Value>; 2], lines: &mut Vec<String>) {
    if values[0] == values[1] || lines.len() >= 2 * MAX_DIFFERENCE_COUNT {
        return;
    }
    let has_large_integer =
        (values.iter().flatten()).any(|value| find_large_integer(value).is_some());
    match values {
        [Some(Value::Object(first)), Some(Value::Object(second))] if !has_large_integer => {
            let added_keys = second.keys().filter(|key| !first.contains_key(*key));
            for key in first.keys().chain(added_keys) {
                let children = [first.get(key), second.get(key)];
                append_differences(&format!("{path}.{key}"), children, lines);
            }
        }
        [Some(Value::Array(first)), Some(Value::Array(second))] => {
            for index in 0..first.len().max(second.len()) {
                let children = [first.get(index), second.get(index)];
                append_differences(&format!("{path}[{index}]"), children, lines);
            }
        }
        _ => {
            for (sign, value) in ['-', '+'].into_iter().zip(values) {
                let text = value.map_or_else(
                    || "(absent)".to_owned(),
                    |value| ExactJson(value).to_string(),
                );
                lines.push(format!("{sign} {path}: {text:.MAX_DIFFERENCE_CHARS$}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn difference_names_the_innermost_paths() {
        let first = JsonState(json!({"same": 1, "cards": [{"title": "a"}], "old": true}));
        let second = JsonState(json!({"same": 1, "cards": [{"title": "b"}, 2]}));
        let difference =
            CustomModel::default().describe_difference(STATE_ITEM, Some(&first), Some(&second));
        let expected = [
            "- state.cards[0].title: \"a\"",
            "+ state.cards[0].title: \"b\"",
            "- state.cards[1]: (absent)",
            "+ state.cards[1]: 2",
            "- state.old: true",
            "+ state.old: (absent)",
        ];
        assert_eq!(difference.lines, expected);
    }
}
