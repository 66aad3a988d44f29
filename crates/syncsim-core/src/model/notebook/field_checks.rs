//! What each read of a note shows, and the checks of its final fields.

use std::collections::{BTreeMap, BTreeSet};

use super::body::BodyHistory;
use super::counter::CounterHistory;
use super::fields::NoteFields;
use super::moves::create_parent_order;
use super::shared_tag::SHARED_TAG;
use super::{Note, shared_tag};
use crate::id::{EditId, ItemId};
use crate::model::history::{
    ElementSet, FieldHistory, History, ReadSemantics, Register, Report, WriteOrder, hash_value,
};
use crate::model::history::{FailureKind, parse_edit_id, quote_text};

impl FieldHistory for NoteFields {
    type Item = Note;
    const ITEM_NOUN: &'static str = "note";

    fn new(creation: EditId, note: &Note) -> Self {
        Self {
            title: Register::from_text(creation, note.title.clone()),
            parent: Register::with_read_semantics(creation, note.parent, |parent| match parent {
                Some(_) => ReadSemantics::Exact,
                // An engine shows no parent for one that it lacks, or that is in a cycle.
                None => ReadSemantics::Uninformative,
            }),
            top_level_readers: Vec::new(),
            shared_tag: shared_tag::create_register(creation),
            body: BodyHistory::default(),
            tags: ElementSet::with_timestamps(),
            tag_elements: BTreeMap::new(),
            counter: CounterHistory::default(),
        }
    }

    fn record_read(&mut self, edit: EditId, note: &Note) {
        self.title.record_read(edit, &note.title);
        self.parent.record_read(edit, &note.parent);
        if note.parent.is_none() && self.parent.get_writes().len() > 1 {
            self.top_level_readers.push(edit);
        }
        self.shared_tag
            .record_read(edit, &note.tags.contains(SHARED_TAG));
    }

    fn list_known_edits(
        &self,
        reader: EditId,
        note: &Note,
        report: &Report<'_>,
    ) -> BTreeSet<EditId> {
        let edits = [
            WriteOrder::new(&self.title).list_known_edits(reader, report),
            WriteOrder::new(&self.shared_tag).list_known_edits(reader, report),
            create_parent_order(self).list_known_edits(reader, report),
            self.body.list_known_edits(reader, &note.body, report),
            self.tags
                .list_known_edits(reader, &self.count_tags(&note.tags), report),
            self.counter.list_known_edits(reader, note.counter, report),
        ];
        edits.into_iter().flatten().collect()
    }

    fn list_unseen_edits(
        &self,
        reader: EditId,
        note: &Note,
        report: &Report<'_>,
    ) -> BTreeSet<EditId> {
        let edits = [
            WriteOrder::new(&self.title).list_unseen_edits(&note.title, report),
            WriteOrder::new(&self.shared_tag)
                .list_unseen_edits(&note.tags.contains(SHARED_TAG), report),
            self.body.list_unseen_edits(reader, &note.body, report),
            self.tags
                .list_unseen_edits(reader, &self.count_tags(&note.tags), report),
            self.counter.list_unseen_edits(reader, note.counter, report),
        ];
        edits.into_iter().flatten().collect()
    }

    fn list_unseen_relation_edits(
        history: &History<Self>,
        state: &BTreeMap<ItemId, Note>,
        reader: EditId,
        note: &Note,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        super::tree::list_unseen_moves(history, state, reader, note.parent, report)
    }

    fn check_fields(&self, note: &Note, report: &mut Report<'_>) {
        self.title.check_text("title", &note.title, report);
        self.check_tags(&note.tags, report);
        self.counter.check_counter(note.counter, report);
        self.body.check_body(&note.body, report);
    }

    fn check_relations(
        history: &History<Self>,
        state: &BTreeMap<ItemId, Note>,
        report: &mut Report<'_>,
    ) {
        super::tree::check_tree(history, state, report);
    }

    fn hash_version(note: &Note) -> u128 {
        hash_value(&(&note.title, &note.tags, note.counter, &note.body))
    }
}

impl NoteFields {
    fn count_tags(&self, tags: &BTreeSet<String>) -> Vec<u32> {
        let elements = (tags.iter()).filter_map(|tag| self.tag_elements.get(tag).copied());
        self.tags.count_occurrences(elements)
    }

    fn check_tags(&self, tags: &BTreeSet<String>, report: &mut Report<'_>) {
        let mut counts = vec![0; self.tags.get_element_count()];
        shared_tag::check_presence(&self.shared_tag, tags.contains(SHARED_TAG), report);
        for tag in tags.iter().filter(|&tag| tag != SHARED_TAG) {
            match self.tag_elements.get(tag) {
                Some(&element) => counts[element as usize] = 1,
                None => report.add(
                    FailureKind::UnknownValue,
                    parse_edit_id(tag).as_slice(),
                    || {
                        format!(
                            "it has the tag {}, which no edit added to it",
                            quote_text(tag)
                        )
                    },
                ),
            }
        }
        self.tags.check_occurrences(&counts, report, &|element| {
            let entry = self.tag_elements.iter().find(|entry| *entry.1 == element);
            format!("the tag {}", quote_text(entry.map_or("", |entry| entry.0)))
        });
    }
}
