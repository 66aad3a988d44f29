//! The defects of how a client shows its unconfirmed operations.

use syncsim::EditId;
use syncsim::model::notebook::NoteEdit;

use crate::defect::Defect;
use crate::protocol::Operation;

/// Returns the operations that a client applies on top of the backend's log.
pub fn list_shown_operations(
    outbox: &[Operation],
    recovered_edits: &[EditId],
    defect: Defect,
) -> Vec<Operation> {
    let mut operations = outbox.to_vec();
    operations.retain_mut(|operation| match (defect, &mut operation.edit) {
        (Defect::RecoveredOutboxHidden, _) => !recovered_edits.contains(&operation.id),
        (
            Defect::UnconfirmedNoteLacksFields,
            NoteEdit::AddTag { note, .. } | NoteEdit::IncrementCounter { note, .. },
        ) => outbox.iter().all(|creation| creation.id.0 != note.0),
        (Defect::UnconfirmedIncrementDoubled, NoteEdit::IncrementCounter { amount, .. }) => {
            *amount *= 2;
            true
        }
        (Defect::UnconfirmedTitleMarked, NoteEdit::SetTitle { title, .. }) => {
            title.push('*');
            true
        }
        _ => true,
    });
    operations
}
