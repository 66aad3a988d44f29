//! The choice of items in a notebook that is too large to list for each edit.

use std::collections::BTreeSet;

use syncsim_core::contract::{ConflictPolicy, EditKind};
use syncsim_core::engine::EngineResult;
use syncsim_core::id::{EditId, ItemId};
use syncsim_core::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim_core::model::{Model, NotebookState, StateReader};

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

/// Returns 100 moves of unknown targets by an author who sees the notes that `is_visible` selects,
/// and the number of lists that they took.
fn prepare_moves(is_visible: fn(ItemId) -> bool) -> (Vec<NoteEdit>, u32) {
    let mut harness = Harness::<NotebookModel>::new(ConflictPolicy::default());
    let mut state = NotebookState::<NotebookModel>::new();
    for _ in 0..NOTE_COUNT {
        let edit = harness.prepare_edit(&create_intent(0, EditKind::CreateNote, 0, 0), &state);
        NotebookModel::apply_edit(&edit, &mut state);
    }
    state.retain(|&id, _| is_visible(id));
    let mut reader = CountingReader {
        state,
        list_count: 0,
    };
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
