//! Edits that change nothing in what their author sees: `rewrite_value` and `delete_absent`.
//!
//! Each uses only the operations that the contract's other edit kinds use.

use super::prepare::Request;
use super::{NoteEdit, NotebookModel, SHARED_TAG};
use crate::contract::{EditKind, OptionalEditKind};
use crate::engine::EngineResult;
use crate::id::EditId;
use crate::model::StateReader;
use crate::plan::EditIntent;

impl NotebookModel {
    /// Writes the parent, the shared tag or the title that the author read, as the selector chooses.
    pub(super) fn prepare_rewrite(
        &mut self,
        request: &Request<'_>,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<NoteEdit>> {
        let choice = request.intent.selector % 3;
        if choice == 2
            && let Some(edit) = self.prepare_parent_rewrite(request, reader)?
        {
            return Ok(Some(edit));
        }
        if choice != 0 && request.seen.tags.contains(SHARED_TAG) {
            return Ok(Some(self.prepare_shared_tag_edit(request, true)));
        }
        let title = &request.seen.title;
        let register = &mut self.history.get_item_mut(request.id).fields.title;
        // To write a title that no edit wrote would excuse it.
        if !self.edit_kinds.contains(&EditKind::SetTitle)
            || register.list_write_indexes(title).is_empty()
        {
            return Ok(None);
        }
        register.record_write(request.edit, title, title.clone());
        Ok(Some(NoteEdit::SetTitle {
            note: request.id,
            title: title.clone(),
        }))
    }

    fn prepare_parent_rewrite(
        &mut self,
        request: &Request<'_>,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<NoteEdit>> {
        let parent = request.seen.parent;
        if !self.edit_kinds.contains(&EditKind::MoveNote) {
            return Ok(None);
        }
        if let Some(parent) = parent
            && !self.is_valid_parent(request, parent, reader)?
        {
            return Ok(None);
        }
        let register = &mut self.history.get_item_mut(request.id).fields.parent;
        if register.list_write_indexes(&parent).is_empty() {
            return Ok(None);
        }
        register.record_write(request.edit, &parent, parent);
        Ok(Some(NoteEdit::MoveNote {
            note: request.id,
            parent,
        }))
    }

    /// Deletes a deleted note again, for the even selectors of `delete_absent`.
    pub(super) fn prepare_absent_note_deletion(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<NoteEdit>> {
        if OptionalEditKind::from_edit_kind(&intent.kind) != Some(OptionalEditKind::DeleteAbsent)
            || !intent.selector.is_multiple_of(2)
        {
            return Ok(None);
        }
        let target = self.history.select_absent_target(edit, intent, reader)?;
        Ok(target.map(|note| {
            self.history.record_deletion(note, edit, None);
            NoteEdit::DeleteNote { note }
        }))
    }

    pub(super) fn prepare_absent_tag_removal(&mut self, request: &Request<'_>) -> Option<NoteEdit> {
        (self.edit_kinds.contains(&EditKind::SetTag) && !request.seen.tags.contains(SHARED_TAG))
            .then(|| self.prepare_shared_tag_edit(request, false))
    }
}
