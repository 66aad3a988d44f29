//! The choice of items in a notebook that is too large to list for each edit.

use std::collections::BTreeSet;

use syncsim_core::contract::{ConflictPolicy, EditKind};
use syncsim_core::engine::EngineResult;
use syncsim_core::id::{EditId, ItemId};
use syncsim_core::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim_core::model::{Model, NotebookState, StateReader};
use syncsim_core::plan::EditIntent;

use crate::harness::{Harness, LocalEdits, create_intent};

const NOTE_COUNT: u32 = 9_000;

struct CountingReader {
    state: NotebookState<NotebookModel>,
    list_count: u32,
}

impl StateReader<NotebookModel> for CountingReader {
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        self.list_count += 1;
        Ok(self.state.keys().copied().collect())
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<Note>> {
        Ok(self.state.get(&item).cloned())
    }
}

/// Returns the model of a plan that begins with the creations and continues with `later_intents`, and
/// an author who sees the notes that `is_visible` selects.
fn create_notebook(
    later_intents: &[EditIntent],
    is_visible: fn(ItemId) -> bool,
) -> (Harness<NotebookModel>, CountingReader) {
    let creations = vec![create_intent(0, EditKind::CreateNote, 0, 0); NOTE_COUNT as usize];
    let intents = [&creations, later_intents].concat();
    let mut harness = Harness::<NotebookModel>::with_plan(ConflictPolicy::default(), &intents);
    let mut state = NotebookState::<NotebookModel>::new();
    for intent in &creations {
        let edit = harness.prepare_edit(intent, &state);
        NotebookModel::apply_edit(&edit, &mut state);
    }
    state.retain(|&id, _| is_visible(id));
    (
        harness,
        CountingReader {
            state,
            list_count: 0,
        },
    )
}

/// Returns 100 moves of unknown targets by an author who sees the notes that `is_visible` selects,
/// and the number of lists that they took.
fn prepare_moves(is_visible: fn(ItemId) -> bool) -> (Vec<NoteEdit>, u32) {
    let (mut harness, mut reader) = create_notebook(&[], is_visible);
    let prepare_move = |id| {
        let intent = create_intent(1, EditKind::MoveNote, id, id);
        let edit = harness.model.prepare_edit(EditId(id), &intent, &mut reader);
        edit.unwrap().unwrap()
    };
    let edits = (NOTE_COUNT..NOTE_COUNT + 100).map(prepare_move).collect();
    (edits, reader.list_count)
}

#[test]
fn moves_choose_visible_notes_without_a_list() {
    let is_visible = |id: ItemId| !id.0.is_multiple_of(5);
    let (edits, list_count) = prepare_moves(is_visible);
    assert_eq!(list_count, 0);
    let mut parents = BTreeSet::new();
    for edit in edits {
        assert!(is_visible(edit.get_note_id()), "{edit:?}");
        if let NoteEdit::MoveNote { parent, .. } = edit {
            parents.extend(parent);
        }
    }
    assert!(parents.len() > 40, "{parents:?}");
    assert!(parents.into_iter().all(is_visible));
}

#[test]
fn author_who_sees_no_sampled_note_edits_a_listed_one() {
    let (edits, list_count) = prepare_moves(|id| id.0 == NOTE_COUNT - 1);
    assert_eq!(list_count, 100);
    assert!(
        edits
            .iter()
            .all(|edit| edit.get_note_id().0 == NOTE_COUNT - 1)
    );
}

#[test]
fn deletion_falls_back_only_to_a_note_that_the_plan_deletes() {
    let intents = [10, 8_500].map(|target| create_intent(1, EditKind::DeleteNote, target, 0));
    let (mut harness, mut reader) = create_notebook(&intents, |id| id.0 != 10);
    let [first, second] = [NOTE_COUNT, NOTE_COUNT + 1].map(|id| {
        let edit = harness
            .model
            .prepare_edit(EditId(id), &intents[0], &mut reader);
        edit.unwrap().unwrap()
    });
    assert_eq!(
        first,
        NoteEdit::DeleteNote {
            note: ItemId(8_500)
        }
    );
    assert!(matches!(second, NoteEdit::CreateNote { .. }), "{second:?}");
    assert_eq!(reader.list_count, 0);
}
