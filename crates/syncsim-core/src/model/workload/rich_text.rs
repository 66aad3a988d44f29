//! The edits of the rich text model: marks and undos, and the record of what they depend on.

use std::ops::Range;

use super::update::select_offset;
use super::{EditBuilder, Slot, Target};
use crate::engine::EngineResult;
use crate::model::Model;
use crate::model::field::atom::{find_previous_boundary, split_tokens};
use crate::model::field::rich_text::SeenText;
use crate::model::history::format_value;
use crate::model::kind_table::KindMeaning;
use crate::model::operation::{AnyChange, Operation};
use crate::model::record::Record;
use crate::model::rich_text::span::{BOLD_VALUE, MARK_NAMES, Span, list_ranges, slice_spans};
use crate::model::schema::edit::Change;
use crate::model::text_offset::TextOffset;
use crate::model::undo_stack::UndoEntry;
use crate::random::RandomKey;

/// Most marks cover at most this many atoms, so that several fit into a short text.
const MAX_SHORT_RANGE_ATOM_COUNT: u64 = 6;
/// One mark in eight covers up to this many atoms, and so the whole of most texts.
const MAX_RANGE_ATOM_COUNT: u64 = 128;

impl<I: Record, M: Model<Item = I>> EditBuilder<'_, I, M> {
    /// Sets or removes a mark, unless the text is empty. The edit always changes what its author sees, because
    /// libraries put no other on their undo stack.
    pub(super) fn mark_text(&mut self, slot: &Slot<'_, I>) -> Option<AnyChange> {
        let edit = self.edit;
        let body = Some(slot.seen.read_string(slot.field)).filter(|body| !body.is_empty())?;
        let spans = &slot.seen.read_spans(slot.field);
        let key = RandomKey(slot.selector.into()).derive_named("mark");
        let name_index = slot.selector as usize % MARK_NAMES.len();
        let name = MARK_NAMES[name_index];
        // Ranges that share an end with an earlier one are where boundaries go wrong.
        let marked_range = select_marked_range(body, spans, name, key.derive(0))
            .filter(|_| slot.selector & 2 != 0);
        let is_removal = marked_range.is_some() && key.derive(1).draw_below(4) > 0;
        let range = marked_range
            .unwrap_or_else(|| select_any_range(body, slot.selector / 4, key.derive(2)));
        let has_mark = Vec::from_iter(
            slice_spans(spans, range.clone()).map(|(_, marks)| marks.contains_key(name)),
        );
        let value = match name_index {
            _ if is_removal && has_mark.contains(&true) => None,
            0 => has_mark.contains(&false).then(|| BOLD_VALUE.into()),
            _ => Some(format_value(name, edit, self.intent.non_ascii)),
        };
        let (text, history) = self.get_fields(slot).get_rich_text_mut(slot.index);
        let mark = (name_index, value.as_deref());
        history.record_mark(text, edit, SeenText { body, spans }, range.clone(), mark);
        let start = TextOffset::default().advance_over(&body[..range.start]);
        Some(AnyChange::MarkText {
            range: start..start.advance_over(&body[range]),
            name,
            value,
        })
    }

    /// Undoes the latest edit of the author's session, if that is possible and `meaning` has its field.
    pub(super) fn prepare_undo(
        &mut self,
        meaning: &KindMeaning,
    ) -> EngineResult<Option<Operation>> {
        let Some(session) = self.undo_session else {
            return Ok(None);
        };
        let entry = self.undo_stacks.find_latest_entry(session).filter(|entry| {
            let item = self.history.get_item(entry.item);
            meaning.field_indexes.contains(&entry.field_index)
                && item.is_some_and(|item| {
                    item.collection.name == meaning.collection.name && !item.is_recreated
                })
        });
        let Some(entry) = entry else {
            return Ok(None);
        };
        let Some(seen) = self.history.read_item(self.edit, entry.item, self.reader)? else {
            return Ok(None);
        };
        let field = &meaning.collection.fields[entry.field_index];
        let seen_text = SeenText {
            body: seen.read_string(field),
            spans: &seen.read_spans(field),
        };
        let fields = &mut self.history.get_item_mut(entry.item).fields;
        let (text, history) = fields.get_rich_text_mut(entry.field_index);
        if !history.record_undo(text, [self.edit, entry.edit], seen_text, session) {
            return Ok(None);
        }
        let target = Target {
            id: entry.item,
            collection: meaning.collection.clone(),
            seen,
        };
        let change = AnyChange::Undo {
            undone_edit: entry.edit,
        };
        Ok(Some(
            self.finish_update(target, (entry.field_index, change)),
        ))
    }

    /// Does to the author's undo stack what `operation` does to that of its engine.
    pub(in crate::model) fn update_undo_stack(&mut self, operation: &Operation) {
        let Some(session) = self.undo_session else {
            return;
        };
        match (&operation.change, operation.field_index) {
            (AnyChange::Undo { .. }, _) => self.undo_stacks.pop_entry(session),
            (
                AnyChange::MarkText { .. }
                | AnyChange::Plain(Change::InsertText { .. } | Change::DeleteText { .. }),
                Some(field_index),
            ) => {
                let entry = UndoEntry {
                    edit: self.edit,
                    item: operation.item,
                    field_index,
                };
                self.undo_stacks.push_entry(session, entry);
            }
            _ => self.undo_stacks.clear_stack(session),
        }
    }

    /// Records what the marks of the text `inserted` at the byte `offset` depend on.
    pub(super) fn record_rich_insertion(
        &mut self,
        slot: &Slot<'_, I>,
        offset: usize,
        inserted: &str,
    ) {
        let edit = self.edit;
        let seen = SeenText {
            body: slot.seen.read_string(slot.field),
            spans: &slot.seen.read_spans(slot.field),
        };
        let (text, history) = self.get_fields(slot).get_rich_text_mut(slot.index);
        history.record_insertion(text, edit, seen, offset, inserted);
    }

    /// Records the deletion of the bytes `range`, and returns true, unless its result would be unknown.
    pub(super) fn record_rich_deletion(&mut self, slot: &Slot<'_, I>, range: Range<usize>) -> bool {
        let edit = self.edit;
        let session = self.undo_session;
        let seen = SeenText {
            body: slot.seen.read_string(slot.field),
            spans: &slot.seen.read_spans(slot.field),
        };
        let (text, history) = self.get_fields(slot).get_rich_text_mut(slot.index);
        let is_possible = history.may_remove(
            text.resolve_atoms(&seen.body[range.clone()]).flatten(),
            session,
        );
        if is_possible {
            history.record_deletion(text, edit, seen, range);
        }
        is_possible
    }
}

/// Returns the offsets between the tokens of `body` from `start` on, beginning with `start`.
fn list_boundaries(body: &str, start: usize) -> impl Iterator<Item = usize> {
    let ends = split_tokens(&body[start..]).scan(start, |end, token| {
        *end += token.len();
        Some(*end)
    });
    [start].into_iter().chain(ends)
}

/// Returns a non-empty range of whole tokens of the non-empty `body`.
fn select_any_range(body: &str, selector: u32, key: RandomKey) -> Range<usize> {
    // The selector 0 would choose the end, where no range starts.
    let offset = select_offset(body, selector.wrapping_add(1));
    let start = find_previous_boundary(body, offset.min(body.len() - 1));
    let max_count = match key.derive(0).draw_below(8) {
        0 => MAX_RANGE_ATOM_COUNT,
        _ => MAX_SHORT_RANGE_ATOM_COUNT,
    };
    let atom_count = 1 + key.derive(1).draw_below(max_count) as usize;
    let end = list_boundaries(body, start).take(atom_count + 1).last();
    start..end.expect("`start` is a boundary")
}

/// Returns the whole, the start, the end or the middle of a run with one value of the mark `name`, if there is any.
fn select_marked_range(
    body: &str,
    spans: &[Span],
    name: &str,
    key: RandomKey,
) -> Option<Range<usize>> {
    let mut runs: Vec<(Range<usize>, &String)> = Vec::new();
    for (range, span) in list_ranges(spans) {
        match (runs.last_mut(), span.marks.get(name)) {
            (Some(run), Some(value)) if run.0.end == range.start && run.1 == value => {
                run.0.end = range.end
            }
            (_, Some(value)) => runs.push((range, value)),
            (_, None) => {}
        }
    }
    let (run, _) = runs.get(key.derive(0).draw_below(runs.len().max(1) as u64) as usize)?;
    // A defective engine's run may begin and end inside a token.
    let start = find_previous_boundary(body, run.start);
    let token_starts = list_boundaries(body, start).take_while(|&offset| offset < run.end);
    let atom_count = (token_starts.count() as u64).min(MAX_RANGE_ATOM_COUNT);
    let mut indexes = [1, 2].map(|id| key.derive(id).draw_below(atom_count));
    indexes.sort_unstable();
    let [first, last] = match key.derive(3).draw_below(4) {
        0 => [0, atom_count - 1],
        1 => [0, indexes[0]],
        2 => [indexes[1], atom_count - 1],
        _ => indexes,
    };
    let find_boundary = |index: u64| list_boundaries(body, start).nth(index as usize);
    Some(find_boundary(first)?..find_boundary(last + 1)?)
}
