//! The violations of the `view` oracle.

use super::expectation::Expectation;
use super::{Evidence, ReadContext};
use crate::contract::Check;
use crate::id::{ClientId, EditId, ItemId, NotebookId};
use crate::model::describe_cycle;
use crate::model::view::{Cell, CellKind, InvalidValue, ItemCells, Reader, Value, Write};
use crate::result::{Oracle, Violation, Witness};

/// `finding` continues a sentence about the item. The first of `edits` is the witness.
fn create_violation(
    evidence: Evidence<'_>,
    reader: &Reader,
    id: ItemId,
    kind: &str,
    finding: &str,
    edits: &[EditId],
) -> Box<Violation> {
    let item = evidence.view_log.items.get(id);
    let noun = item.map_or(evidence.view_log.item_noun, |item| &item.collection.name);
    let message = format!(
        "At {}, {} read {} {} in {}: {finding}.",
        reader.time,
        evidence
            .activity
            .get_table()
            .describe_process(reader.process),
        noun,
        id.0,
        reader.notebook
    );
    let records = || {
        edits
            .iter()
            .filter_map(|&edit| evidence.ledger.get_record(edit))
    };
    let mut clients: Vec<_> = records()
        .map(|record| record.client)
        .chain([reader.client])
        .collect();
    clients.sort_unstable();
    clients.dedup();
    let mut violation = Violation::new(Oracle::View, kind, message);
    violation.witness = Witness {
        edit: edits.first().copied(),
        notebook: Some(reader.notebook),
        item: Some(id),
        clients,
    };
    violation
        .details
        .extend(records().map(|record| record.describe_history()));
    if reader.start_count > 1 {
        let process = evidence
            .activity
            .get_start(reader.client, reader.start_count);
        let line = format!("{} last restarted at {}", reader.client, process.started_at);
        violation.details.push(line);
    }
    violation
}

pub(super) fn report_invalid_value(
    evidence: Evidence<'_>,
    reader: &Reader,
    id: ItemId,
    value: &InvalidValue,
) -> Box<Violation> {
    let report =
        |kind, finding: &str, edits| create_violation(evidence, reader, id, kind, finding, edits);
    match value {
        InvalidValue::UnknownItem => report(
            "unknown_item",
            "it exists, but no edit created it there",
            &[],
        ),
        InvalidValue::Unknown(value) => report(
            "unknown_value",
            &format!("it has {value}, which no edit wrote there"),
            &[],
        ),
        InvalidValue::Duplicated(value, edit) => report(
            "duplicated_value",
            &format!("it has {value} of {edit} more than once"),
            std::slice::from_ref(edit),
        ),
        InvalidValue::MisorderedText(body, edit) => report(
            "misordered_text",
            &format!("its {body} does not have the text of {edit} where its author put it"),
            std::slice::from_ref(edit),
        ),
        InvalidValue::MisorderedList(name, edit) => report(
            "misordered_list",
            &format!("its {name} does not have the element of {edit} where its author put it"),
            std::slice::from_ref(edit),
        ),
        InvalidValue::ParentCycle(cycle) => report("parent_cycle", &describe_cycle(cycle), &[]),
    }
}

/// Reports a client that shows an edit although every process and disk has been replaced.
pub(crate) fn report_surviving_state(client: ClientId, notebook: NotebookId) -> Box<Violation> {
    let message = format!(
        "{client} shows items of {notebook} after the backend and all clients have restarted with empty disks; the engine keeps state outside its nodes, for example in a static."
    );
    let mut violation = Violation::new(Oracle::View, Check::LeakedState.to_string(), message);
    violation.witness.notebook = Some(notebook);
    violation.witness.clients = vec![client];
    violation
}

/// Names what `write` does, such as "the tag that edit 3 added".
fn describe_write(item: &ItemCells, cell: &Cell, write: &Write) -> String {
    let edit = write.origin.edit;
    let is_removal = write.value == Value::ABSENT;
    match cell.kind {
        CellKind::Presence if is_removal => format!("its deletion by {edit}"),
        CellKind::Presence => format!("its creation by {edit}"),
        CellKind::Register | CellKind::Parent => {
            format!("the {} that {edit} set", item.get_field_name(cell))
        }
        CellKind::Tag if is_removal => format!("the removal of a tag by {edit}"),
        CellKind::Tag => format!("the tag that {edit} added"),
        CellKind::Element if is_removal => format!(
            "the deletion from its {} by {edit}",
            item.get_field_name(cell)
        ),
        CellKind::Element => format!(
            "the element that {edit} inserted into its {}",
            item.get_field_name(cell)
        ),
        CellKind::ElementMove => format!("the move in its {} by {edit}", item.get_field_name(cell)),
        CellKind::Increment => format!("the increment by {edit}"),
        CellKind::TextInsertion => format!("the text that {edit} inserted"),
        CellKind::TextDeletion => format!("the deletion of text by {edit}"),
    }
}

impl ReadContext<'_> {
    pub(super) fn report_unsubscribed_item(&self) -> Box<Violation> {
        create_violation(
            self.evidence,
            &self.reader,
            self.id,
            "item_outside_subscription",
            "another client created it, and it has never had a value that matches a query of this client",
            &[self.item.edits[0].edit],
        )
    }

    pub(super) fn report_unmet_expectation(
        &self,
        check: Check,
        cell: &Cell,
        expectation: Expectation,
        value: Value,
    ) -> Box<Violation> {
        let write = &cell.writes[expectation.get_write_index()];
        let expected = describe_write(self.item, cell, write);
        let stale_write = self
            .list_writes(cell)
            .iter()
            .rfind(|write| write.value == value);
        let actual = match (cell.kind, stale_write) {
            (CellKind::Presence, _) if value == Value::ABSENT => {
                format!("it is absent in spite of {expected}")
            }
            (CellKind::Presence, _) => format!("it exists in spite of {expected}"),
            (CellKind::Register | CellKind::Parent, Some(stale_write)) => {
                format!(
                    "it has {} instead of {expected} later",
                    describe_write(self.item, cell, stale_write)
                )
            }
            _ => format!("it lacks {expected}"),
        };
        let reason = match expectation {
            Expectation::Own(_) if self.has_made(write) => "this client made that edit".to_owned(),
            Expectation::Own(_) => {
                "this client made that edit before its restart, and acknowledged it `local`"
                    .to_owned()
            }
            Expectation::Shown(shown) if shown.start_count == self.reader.start_count => {
                format!("this client showed that edit at {}", shown.time)
            }
            Expectation::Shown(shown) => format!(
                "this client showed that edit at {}, more than the contract's `persistence_delay` of {} before a crash that kept all its writes",
                shown.time, self.contract.persistence_delay
            ),
        };
        let mut violation = self.report_write(
            &check.to_string(),
            &format!("{actual}, although {reason}"),
            write,
        );
        violation.add_expected_state(&format!("a read of {} reflects {expected}", self.id));
        violation.add_actual_state(&actual);
        violation
    }

    pub(super) fn report_rejected_write(&self, cell: &Cell, write: &Write) -> Box<Violation> {
        let finding = format!(
            "it still shows {}, although this client has rejected that edit",
            describe_write(self.item, cell, write)
        );
        self.report_write("rejected_edit", &finding, write)
    }

    pub(super) fn report_unreachable_write(&self, cell: &Cell, write: &Write) -> Box<Violation> {
        let finding = format!(
            "it shows {}, which this process has neither received nor loaded from its storage; the engine keeps state outside its nodes, for example in a static",
            describe_write(self.item, cell, write)
        );
        self.report_write(&Check::LeakedState.to_string(), &finding, write)
    }

    fn report_write(&self, kind: &str, finding: &str, write: &Write) -> Box<Violation> {
        create_violation(
            self.evidence,
            &self.reader,
            self.id,
            kind,
            finding,
            &[write.origin.edit],
        )
    }
}
