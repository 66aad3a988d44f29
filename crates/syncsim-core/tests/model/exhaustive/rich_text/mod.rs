//! Compares the production checker with the specification on histories with marks and undos.

pub mod history;

use syncsim_core::contract::{Contract, EditKind};
use syncsim_core::id::{ItemId, Seed};
use syncsim_core::index::ProcessIndex;
use syncsim_core::ledger::Requirement;
use syncsim_core::model::NotebookState;
use syncsim_core::model::rich_text::{MARK_NAMES, RichEdit, RichItem, RichTextModel, Span};
use syncsim_core::model::schema::{
    Change, Collection, Field, FieldPolicy, FieldType, Item, Schema,
};
use syncsim_core::random::RandomKey;

use self::history::{Atoms, TextChange, TextEvent, find_atom, find_undo, set_mark};
use super::generator::{COLLECTION, RandomSource};
use super::history::{EditSet, FIELD, contains_edit, list_edits, select_earlier_edits};
use super::{get_history_count, specification};
use crate::harness::{Harness, create_intent};

const MAX_EDIT_COUNT: usize = 8;
const CLIENT_COUNT: usize = 3;
const CANDIDATE_DRAW_COUNT: usize = 12;
const KIND_NAMES: [&str; 7] = [
    "insert_text",
    "delete_text",
    "mark_text",
    "mark_text",
    "mark_text",
    "undo",
    "undo",
];

fn create_state(atoms: &Atoms) -> NotebookState<RichTextModel> {
    let mut item = RichItem::from(Item::new(COLLECTION));
    item.set_spans(FIELD, atoms.iter().cloned());
    [(ItemId(0), item)].into()
}

/// Returns the text after the edits `order`. An undo disables its edit. With `expands`, a mark takes in the
/// atoms inside its range that its author did not see.
fn replay_edits(events: &[TextEvent], order: &[usize], expands: bool) -> Atoms {
    let is_undone = |edit| find_undo(events, edit).is_some_and(|undo| order.contains(&undo));
    let mut atoms = Atoms::new();
    let mut hidden_atoms = Vec::new();
    for &edit in order {
        let event = &events[edit];
        match &event.change {
            TextChange::Insert(_, inserted) => {
                let left = event.split_surroundings().0.last();
                let index = left
                    .and_then(|left| find_atom(&atoms, &left.text))
                    .map_or(0, |index| index + 1);
                let marks = left.map(|left| left.marks.clone()).unwrap_or_default();
                let create_atom = |text: &String| Span {
                    text: text.clone(),
                    marks: marks.clone(),
                };
                atoms.splice(index..index, inserted.iter().map(create_atom));
                hidden_atoms.extend(inserted.iter().filter(|_| is_undone(edit)));
            }
            _ if is_undone(edit) => {}
            TextChange::Delete(deleted) => hidden_atoms.extend(deleted),
            TextChange::Mark {
                atoms: marked,
                name,
                value,
            } => {
                event.apply_mark(&mut atoms);
                let ends =
                    [&marked[0], &marked[marked.len() - 1]].map(|atom| find_atom(&atoms, atom));
                if let (true, [Some(start), Some(end)]) = (expands, ends) {
                    for atom in atoms.iter_mut().take(end).skip(start) {
                        set_mark(atom, name, value.as_ref());
                    }
                }
            }
            TextChange::Undo(_) => {}
        }
    }
    atoms.retain(|atom| !hidden_atoms.contains(&&atom.text));
    atoms
}

fn convert_edit(edit: RichEdit, seen: &Atoms) -> TextChange {
    let text = String::from_iter(seen.iter().map(|atom| atom.text.as_str()));
    let split_atoms = |text: &str| Vec::from_iter(text.split_inclusive(' ').map(String::from));
    match edit {
        RichEdit::Plain(edit) => match edit.change {
            Change::InsertText {
                offset,
                text: inserted,
            } => TextChange::Insert(
                split_atoms(&text[..offset.bytes]).len(),
                split_atoms(&inserted),
            ),
            Change::DeleteText { start, end } => {
                TextChange::Delete(split_atoms(&text[start.bytes..end.bytes]))
            }
            change => panic!("{change:?} changes no text"),
        },
        RichEdit::MarkText(mark) => TextChange::Mark {
            atoms: split_atoms(&text[mark.start.bytes..mark.end.bytes]),
            name: mark.name,
            value: mark.value,
        },
        // Edit 0 is the creation of the item.
        RichEdit::Undo(undo) => TextChange::Undo(undo.undone_edit.0 as usize - 1),
        edit => panic!("{edit:?} is unknown"),
    }
}

/// Returns a history on three replicas, and the production checker that has recorded it.
fn generate_history(
    field: &Field,
    random: &mut RandomSource,
) -> (Vec<TextEvent>, Harness<RichTextModel>) {
    let schema = Schema::new([Collection::new(COLLECTION, [field.clone()])]).unwrap();
    let mut harness =
        Harness::<RichTextModel>::with_contract(&Contract::from_rich_text_schema(schema), &[]);
    let creation = create_intent(0, EditKind::Custom(format!("create({COLLECTION})")), 0, 0);
    harness.prepare_edit(&creation, &[].into());
    let mut events: Vec<TextEvent> = Vec::new();
    let mut received: [EditSet; CLIENT_COUNT] = [0; CLIENT_COUNT];
    let mut client = 0;
    let expands = random.draw_index(2) == 0;
    // Most rules bind only required edits, so half of the histories have no other.
    let requirement_bound = [10, 1_000][random.draw_index(2)];
    for edit in 0..MAX_EDIT_COUNT.min(2 + random.draw_index(10)) {
        if random.draw_index(3) == 0 {
            client = random.draw_index(CLIENT_COUNT);
        }
        received[client] |= match random.draw_index(4) {
            0 => EditSet::from(edit > 0),
            1 => received[random.draw_index(CLIENT_COUNT)],
            _ => select_earlier_edits(edit),
        };
        // A replica may fail to show its own latest edit.
        let shown = received[client] & !(EditSet::from(random.draw_index(16) == 0) << edit >> 1);
        let seen = replay_edits(&events, &Vec::from_iter(list_edits(shown)), expands);
        if random.draw_index(10) == 0 {
            harness.restart_client(client as u32, false);
        }
        let kind = format!(
            "{}({COLLECTION}.{FIELD})",
            KIND_NAMES[random.draw_index(KIND_NAMES.len())]
        );
        let mut intent = create_intent(
            client as u32,
            EditKind::Custom(kind),
            0,
            random.draw_index(1 << 30) as u32,
        );
        intent.size_bytes = if edit == 0 {
            12
        } else {
            1 + random.draw_index(6) as u32
        };
        let change = convert_edit(harness.prepare_edit(&intent, &create_state(&seen)), &seen);
        let id = harness.ledger.get_records().last().unwrap().id;
        let record = harness.ledger.get_record_mut(id).unwrap();
        record.process = ProcessIndex(record.client.0);
        match random.draw_index(requirement_bound) {
            0 => record.requirement = Requirement::Rejected,
            1 | 2 => record.requirement = Requirement::Optional,
            _ => record.acknowledged_local_at = Some(record.time),
        }
        let record = record.clone();
        events.push(TextEvent {
            change,
            record,
            seen,
        });
        received[client] |= 1 << edit;
    }
    (events, harness)
}

/// Returns distinct states: replays that lose or reorder edits, and mutations of those.
fn generate_candidates(events: &[TextEvent], random: &mut RandomSource) -> Vec<Atoms> {
    let mut candidates = Vec::new();
    for _ in 0..CANDIDATE_DRAW_COUNT {
        let toggled: EditSet = 1 << random.draw_index(2 * events.len());
        let mut order = Vec::from_iter(
            (0..events.len())
                .filter(|&edit| events[edit].is_rejected() == contains_edit(toggled, edit)),
        );
        if random.draw_index(3) == 0 {
            order = random.mutate_sequence(order);
        }
        let mut atoms = replay_edits(events, &order, random.draw_index(2) == 0);
        match random.draw_index(8) {
            _ if atoms.is_empty() => {}
            0 => atoms = random.mutate_sequence(atoms),
            1..=3 => {
                let index = random.draw_index(atoms.len());
                let name = MARK_NAMES[random.draw_index(MARK_NAMES.len())];
                let value = match &events[random.draw_index(events.len())].change {
                    TextChange::Mark { value, .. } => value.as_ref(),
                    _ => None,
                };
                set_mark(&mut atoms[index], name, value);
            }
            _ => {}
        }
        if !candidates.contains(&atoms) {
            candidates.push(atoms);
        }
    }
    candidates
}

fn describe_atoms(atoms: &Atoms) -> String {
    let describe_atom =
        |atom: &Span| format!("{}{:?} ", atom.text, Vec::from_iter(atom.marks.values()));
    atoms.iter().map(describe_atom).collect()
}

fn assert_checkers_agree(field: &Field) {
    let history_count = get_history_count();
    let mut verdict_counts = [0_u64; 2];
    let mut disagreements = Vec::new();
    for seed in 0..history_count {
        let mut random = RandomSource(RandomKey::from_seed(Seed(seed)));
        let (events, mut harness) = generate_history(field, &mut random);
        for atoms in generate_candidates(&events, &mut random) {
            let is_allowed = specification::allows_rich_text(field, &events, &atoms);
            verdict_counts[usize::from(is_allowed)] += 1;
            let result = harness
                .check_state(&create_state(&atoms))
                .map_err(|violation| violation.message);
            if result.is_ok() != is_allowed {
                let describe_event = |TextEvent {
                                          change,
                                          record,
                                          seen,
                                      }: &TextEvent| {
                    format!(
                        "{} of {} (start {}, {:?}): {change:?} after reading {}\n",
                        record.id,
                        record.client,
                        record.start_count,
                        record.requirement,
                        describe_atoms(seen)
                    )
                };
                disagreements.push(format!(
                    "seed {seed}:\n{}final text {}\nspecification allows it: {is_allowed}; production checker: {result:?}",
                    String::from_iter(events.iter().map(describe_event)),
                    describe_atoms(&atoms),
                ));
            }
        }
    }
    println!("{verdict_counts:?} forbidden and allowed states");
    disagreements.sort_by_key(String::len);
    assert!(
        disagreements.is_empty(),
        "{} disagreements, such as {}",
        disagreements.len(),
        disagreements[..disagreements.len().min(4)].join("\n\n")
    );
    assert!(
        verdict_counts.iter().all(|&count| count > history_count),
        "{verdict_counts:?}"
    );
}

#[test]
fn checkers_agree_on_marks_and_undos() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::Text));
}

#[test]
fn checkers_agree_on_marks_that_may_spread() {
    assert_checkers_agree(
        &Field::new(FIELD, FieldType::Text).with_policy(FieldPolicy::MarksMaySpread),
    );
}
