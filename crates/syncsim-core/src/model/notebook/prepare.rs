//! Turns an edit intent into an edit of the note that its author sees.

use std::ops::Range;

use super::atom::{Alphabet, find_next_boundary, find_previous_boundary};
use super::{Note, NoteEdit, NotebookModel, SHARED_TAG, TextOffset};
use crate::contract::{EditKind, OptionalEditKind};
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId};
use crate::model::StateReader;
use crate::model::history::{Applicability, format_value, select_repeated_value};
use crate::plan::EditIntent;
use crate::random::RandomKey;

/// Half of the moves choose among this many oldest notes, so that concurrent moves form cycles.
const POPULAR_PARENT_COUNT: usize = 4;
/// The number of parents that a move considers before it gives up.
const MAX_PARENT_ATTEMPT_COUNT: usize = 4;

/// An intent whose target is resolved.
pub(super) struct Request<'a> {
    pub edit: EditId,
    pub intent: &'a EditIntent,
    pub id: ItemId,
    pub seen: &'a Note,
}

impl NotebookModel {
    pub(super) fn resolve_intent(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<NoteEdit> {
        if let Some(deletion) = self.prepare_absent_note_deletion(edit, intent, reader)? {
            return Ok(deletion);
        }
        if intent.kind != EditKind::CreateNote
            && let Some((id, seen)) = self.history.select_target(edit, intent, reader)?
        {
            if intent.kind == EditKind::DeleteNote {
                self.history.record_deletion(id, edit, Some(&seen));
                return Ok(NoteEdit::DeleteNote { note: id });
            }
            let request = Request {
                edit,
                intent,
                id,
                seen: &seen,
            };
            let mut update = self.prepare_update(&intent.kind, &request, reader)?;
            if let (None, Some(kind)) = (&update, self.fallback_kind.clone())
                && reader.has_edit_kind(&kind)
            {
                update = self.prepare_update(&kind, &request, reader)?;
            }
            if let Some(update) = update {
                let item = self.history.get_item_mut(id);
                item.record_update(edit, get_applicability(&update, &seen), seen, |note| {
                    update.apply_to(note)
                });
                return Ok(update);
            }
        }
        let note = Note {
            title: format_value("title", edit, intent.non_ascii),
            ..Note::default()
        };
        self.history.record_creation(intent.notebook, edit, &note);
        Ok(NoteEdit::CreateNote {
            note: ItemId(edit.0),
            title: note.title,
        })
    }

    /// Records an update of one field. Returns `None` if the note allows no update of `kind`.
    fn prepare_update(
        &mut self,
        kind: &EditKind,
        request: &Request<'_>,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<NoteEdit>> {
        let edit = request.edit;
        let note = request.id;
        let seen = request.seen;
        Ok(match kind {
            EditKind::MoveNote => self.select_parent(request, reader)?.map(|parent| {
                let fields = &mut self.history.get_item_mut(note).fields;
                fields.parent.record_write(edit, &seen.parent, parent);
                NoteEdit::MoveNote { note, parent }
            }),
            EditKind::SetTitle => {
                let title = select_repeated_value(note, &seen.title, request.intent.selector)
                    .unwrap_or_else(|| format_value("title", edit, request.intent.non_ascii));
                let fields = &mut self.history.get_item_mut(note).fields;
                fields.title.record_write(edit, &seen.title, title.clone());
                Some(NoteEdit::SetTitle { note, title })
            }
            EditKind::SetTag => Some(self.prepare_tag_edit(request)),
            EditKind::IncrementCounter => (self.history.get_item_mut(note).fields.counter)
                .record_increment(edit)
                .map(|amount| NoteEdit::IncrementCounter { note, amount }),
            EditKind::InsertText => {
                let alphabet = if request.intent.non_ascii {
                    Alphabet::NonAscii
                } else {
                    Alphabet::Plain
                };
                Some(self.prepare_text_insertion(request, alphabet))
            }
            EditKind::DeleteText => self.prepare_text_deletion(request),
            _ => match OptionalEditKind::from_edit_kind(kind) {
                Some(OptionalEditKind::ReaddTag) => {
                    Some(self.prepare_shared_tag_edit(request, !seen.tags.contains(SHARED_TAG)))
                }
                Some(OptionalEditKind::RewriteValue) => self.prepare_rewrite(request, reader)?,
                Some(OptionalEditKind::DeleteAbsent) => self.prepare_absent_tag_removal(request),
                Some(OptionalEditKind::WriteEdgeCase) => self.prepare_edge_case(request),
                Some(OptionalEditKind::WriteNul) => self.prepare_nul_title(request),
                Some(OptionalEditKind::RepeatIncrement) => self.prepare_repeated_increment(request),
                None => None,
            },
        })
    }

    pub(super) fn prepare_shared_tag_edit(
        &mut self,
        request: &Request<'_>,
        is_addition: bool,
    ) -> NoteEdit {
        let note = request.id;
        let was_present = request.seen.tags.contains(SHARED_TAG);
        let register = &mut self.history.get_item_mut(note).fields.shared_tag;
        register.record_write(request.edit, &was_present, is_addition);
        let tag = SHARED_TAG.into();
        if is_addition {
            NoteEdit::AddTag { note, tag }
        } else {
            NoteEdit::RemoveTag { note, tag }
        }
    }

    /// One selector in three removes a tag, if the note has one.
    fn prepare_tag_edit(&mut self, request: &Request<'_>) -> NoteEdit {
        let note = request.id;
        let tags = &request.seen.tags;
        let fields = &mut self.history.get_item_mut(note).fields;
        let selector = request.intent.selector as usize;
        if selector % 3 == 2
            && let Some(tag) = tags.iter().nth(selector / 3 % tags.len().max(1)).cloned()
        {
            if tag == SHARED_TAG {
                return self.prepare_shared_tag_edit(request, false);
            }
            fields.record_tag_removal(request.edit, &tag);
            return NoteEdit::RemoveTag { note, tag };
        }
        let tag = format_value("tag", request.edit, request.intent.non_ascii);
        fields.record_tag_addition(request.edit, tag.clone());
        NoteEdit::AddTag { note, tag }
    }

    pub(super) fn prepare_text_insertion(
        &mut self,
        request: &Request<'_>,
        alphabet: Alphabet,
    ) -> NoteEdit {
        let intent = request.intent;
        let body = &request.seen.body;
        let offset = select_offset(body, intent.selector);
        let history = &mut self.history.get_item_mut(request.id).fields.body;
        let size_bytes = intent.size_bytes as usize;
        NoteEdit::InsertText {
            note: request.id,
            offset: TextOffset::default().advance_over(&body[..offset]),
            text: history.record_insertion(request.edit, body, offset, size_bytes, alphabet),
        }
    }

    fn prepare_text_deletion(&mut self, request: &Request<'_>) -> Option<NoteEdit> {
        let body = Some(&request.seen.body).filter(|body| !body.is_empty())?;
        let range = select_range(body, request.intent);
        let history = &mut self.history.get_item_mut(request.id).fields.body;
        history.record_deletion(request.edit, body, range.clone());
        let start = TextOffset::default().advance_over(&body[..range.start]);
        Some(NoteEdit::DeleteText {
            note: request.id,
            start,
            end: start.advance_over(&body[range]),
        })
    }

    /// Returns a parent other than the current one that forms no cycle on the author, if any.
    fn select_parent(
        &mut self,
        request: &Request<'_>,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<Option<ItemId>>> {
        let selector = request.intent.selector;
        let current_parent = request.seen.parent;
        if selector % 8 == 7 && current_parent.is_some() {
            return Ok(Some(None));
        }
        let mut candidates = reader.list_items()?;
        candidates.retain(|&id| id != request.id && Some(id) != current_parent);
        if selector.is_multiple_of(2) {
            candidates.sort_unstable();
            candidates.truncate(POPULAR_PARENT_COUNT);
        }
        candidates.sort_unstable_by_key(|id| RandomKey(selector.into()).derive(id.0.into()));
        for parent in candidates.into_iter().take(MAX_PARENT_ATTEMPT_COUNT) {
            if self.history.is_item_of(request.intent.notebook, parent)
                && self.is_valid_parent(request, parent, reader)?
            {
                return Ok(Some(Some(parent)));
            }
        }
        Ok(current_parent.map(|_| None))
    }

    /// Returns true if `parent` is visible and its ancestors include neither the note nor a cycle.
    pub(super) fn is_valid_parent(
        &mut self,
        request: &Request<'_>,
        parent: ItemId,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<bool> {
        let mut path = vec![request.id];
        let mut ancestor = Some(parent);
        while let Some(id) = ancestor {
            if path.contains(&id) {
                return Ok(false);
            }
            let Some(ancestor_note) = self.history.read_item(request.edit, id, reader)? else {
                return Ok(id != parent);
            };
            path.push(id);
            ancestor = ancestor_note.parent;
        }
        Ok(true)
    }
}

fn get_applicability(update: &NoteEdit, seen: &Note) -> Applicability {
    match update {
        NoteEdit::SetTitle { title, .. } if *title != seen.title => Applicability::Always,
        NoteEdit::AddTag { tag, .. } if tag != SHARED_TAG => Applicability::Always,
        NoteEdit::IncrementCounter { .. } => Applicability::Always,
        _ => Applicability::Conditional,
    }
}

/// A quarter of the selectors choose the end and an eighth the start, so that concurrent insertions
/// meet at one position. The others choose any boundary, also inside an earlier run.
fn select_offset(body: &str, selector: u32) -> usize {
    match selector % 8 {
        0 | 4 => body.len(),
        1 => 0,
        _ => {
            let key = RandomKey(0).derive(selector.into());
            find_previous_boundary(body, key.draw_below(body.len() as u64) as usize)
        }
    }
}

/// Returns a non-empty range of whole tokens of the non-empty `body`.
fn select_range(body: &str, intent: &EditIntent) -> Range<usize> {
    let size_bytes = (intent.size_bytes as usize).clamp(1, body.len());
    match select_offset(body, intent.selector) {
        end if end == body.len() => find_previous_boundary(body, end - size_bytes)..end,
        start => start..find_next_boundary(body, start + size_bytes),
    }
}
