//! A correct replica for every conflict policy and both built-in models. Its state is a function of
//! a sequence of updates, in which dependencies come first.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::{ConflictPolicy, ConflictScope, DeletionPolicy, RegisterPolicy};
use syncsim_core::id::ItemId;
use syncsim_core::model::NotebookState;
use syncsim_core::model::notebook::{NoteEdit, NotebookModel, resolve_parent};
use syncsim_core::model::rows::{RowEdit, RowModel};

use crate::harness::LocalEdits;
use crate::replica::{Operation, State, Variant, replay_operations};

/// What an edit does to its item.
#[derive(PartialEq)]
pub enum Effect {
    Creation,
    Deletion,
    /// An update, with the name of the register that it writes, if any.
    Update(Option<String>),
}

/// How the fields of one model's items merge.
pub trait FieldMerge: LocalEdits {
    type Operation;

    fn classify_edit(edit: &Self::Edit) -> (ItemId, Effect);
    fn create_operation(
        edit: Self::Edit,
        seen: &NotebookState<Self>,
        variant: Variant,
    ) -> Self::Operation;
    /// Of the deletions, `operations` has only those that win.
    fn merge_fields(operations: &[&Self::Operation], variant: Variant) -> NotebookState<Self>;
    /// Repairs what relates items that were chosen independently.
    fn resolve_relations(_state: &mut NotebookState<Self>) {}
}

impl FieldMerge for NotebookModel {
    type Operation = Operation;

    fn classify_edit(edit: &NoteEdit) -> (ItemId, Effect) {
        let effect = match edit {
            NoteEdit::CreateNote { .. } => Effect::Creation,
            NoteEdit::DeleteNote { .. } => Effect::Deletion,
            NoteEdit::SetTitle { .. } => Effect::Update(Some("title".into())),
            NoteEdit::MoveNote { .. } => Effect::Update(Some("parent".into())),
            NoteEdit::AddTag { tag, .. } | NoteEdit::RemoveTag { tag, .. } => {
                Effect::Update(Some(tag.clone()))
            }
            _ => Effect::Update(None),
        };
        (edit.get_note_id(), effect)
    }

    fn create_operation(edit: NoteEdit, seen: &State, variant: Variant) -> Operation {
        Operation::new(0, edit, seen, BTreeSet::new(), variant)
    }

    fn merge_fields(operations: &[&Operation], variant: Variant) -> State {
        replay_operations(operations.iter().copied(), variant)
    }

    fn resolve_relations(state: &mut State) {
        let stored = state.clone();
        for (id, note) in state {
            note.parent = resolve_parent(*id, |id| stored.get(&id)?.parent);
        }
    }
}

impl FieldMerge for RowModel {
    type Operation = RowEdit;

    fn classify_edit(edit: &RowEdit) -> (ItemId, Effect) {
        let effect = match edit {
            RowEdit::InsertRow { .. } => Effect::Creation,
            RowEdit::DeleteRow { .. } => Effect::Deletion,
            RowEdit::UpdateRow { column, .. } => Effect::Update(Some(column.clone())),
        };
        (edit.get_row_id(), effect)
    }

    fn create_operation(edit: RowEdit, _: &NotebookState<Self>, _: Variant) -> RowEdit {
        edit
    }

    fn merge_fields(operations: &[&RowEdit], _: Variant) -> NotebookState<Self> {
        let mut state = NotebookState::<Self>::new();
        for edit in operations {
            Self::apply_edit(edit, &mut state);
        }
        state
    }
}

/// An edit as replicas exchange it.
pub struct Update<M: FieldMerge> {
    /// The number of its edit.
    pub number: usize,
    pub item: ItemId,
    pub effect: Effect,
    pub operation: M::Operation,
    /// The item as its author had it afterwards.
    pub version: Option<M::Item>,
    /// The number of the latest update of the item that its author had applied.
    pub base: Option<usize>,
    /// The numbers of the updates that its author had received, directly or as dependencies.
    pub ancestors: BTreeSet<usize>,
    pub wall_clock_millis: u64,
}

/// Returns the updates that the backend accepts under `ServerWins`: those made on its version.
pub fn select_accepted_updates<'a, M: FieldMerge>(log: &[&'a Update<M>]) -> Vec<&'a Update<M>> {
    let mut versions = BTreeMap::new();
    let mut accepted_updates = log.to_vec();
    accepted_updates.retain(|update| {
        let is_accepted = update.base == versions.get(&update.item).copied()
            && (update.base.is_some() || update.effect == Effect::Creation);
        if is_accepted {
            versions.insert(update.item, update.number);
        }
        is_accepted
    });
    accepted_updates
}

/// Under `ServerWins`, `updates` are the accepted ones and then the replica's own pending ones.
pub fn compute_state<M: FieldMerge>(
    updates: &[&Update<M>],
    policy: ConflictPolicy,
    variant: Variant,
) -> NotebookState<M> {
    let uses_wall_clock =
        policy.registers == RegisterPolicy::WallClock && policy.scope != ConflictScope::ServerWins;
    let mut item_updates = BTreeMap::<ItemId, Vec<&Update<M>>>::new();
    for &update in updates {
        if update.effect == Effect::Creation || item_updates.contains_key(&update.item) {
            item_updates.entry(update.item).or_default().push(update);
        }
    }
    if uses_wall_clock {
        for updates in item_updates.values_mut() {
            updates.sort_by_key(|update| update.wall_clock_millis);
        }
    }
    item_updates.retain(|_, updates| is_present(updates, policy, uses_wall_clock));
    if policy.scope != ConflictScope::PerField {
        let find_version = |updates: &[&Update<M>]| {
            updates
                .iter()
                .rev()
                .find_map(|update| update.version.clone())
        };
        let mut state = (item_updates.iter())
            .filter_map(|(&id, updates)| Some((id, find_version(updates)?)))
            .collect();
        M::resolve_relations(&mut state);
        return state;
    }
    let mut register_clocks = BTreeMap::new();
    let takes_effect = |update: &&&Update<M>| match &update.effect {
        Effect::Deletion => !item_updates.contains_key(&update.item) && update.base.is_some(),
        Effect::Update(Some(register)) if uses_wall_clock => {
            let clock = register_clocks
                .entry((update.item, register.clone()))
                .or_default();
            *clock = update.wall_clock_millis.max(*clock);
            *clock == update.wall_clock_millis
        }
        _ => true,
    };
    let operations: Vec<_> = updates
        .iter()
        .filter(takes_effect)
        .map(|update| &update.operation)
        .collect();
    let mut state = M::merge_fields(&operations, variant);
    state.retain(|id, _| item_updates.contains_key(id));
    state
}

/// `updates` are those of one item, in the order in which the last one wins.
fn is_present<M: FieldMerge>(
    updates: &[&Update<M>],
    policy: ConflictPolicy,
    uses_wall_clock: bool,
) -> bool {
    let deletions = updates
        .iter()
        .filter(|update| update.effect == Effect::Deletion);
    let is_last_an_update = updates
        .last()
        .is_some_and(|update| update.effect != Effect::Deletion);
    match policy.deletion {
        _ if policy.scope == ConflictScope::ServerWins => is_last_an_update,
        DeletionPolicy::DeleteWins => updates.iter().any(|update| {
            update.effect == Effect::Creation
                && (deletions.clone()).all(|deletion| update.ancestors.contains(&deletion.number))
        }),
        DeletionPolicy::LastWriterWins => is_last_an_update,
        DeletionPolicy::UpdateWins if uses_wall_clock && is_last_an_update => true,
        DeletionPolicy::UpdateWins => updates.iter().any(|update| {
            update.effect != Effect::Deletion
                && deletions
                    .clone()
                    .all(|deletion| !deletion.ancestors.contains(&update.number))
        }),
    }
}
