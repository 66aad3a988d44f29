//! Generates histories on three replicas, and candidates for their final state.

use std::collections::BTreeMap;

use syncsim_core::contract::{
    ConflictPolicy, ConflictScope, Contract, DeletionPolicy, EditKind, OptionalEditKind,
};
use syncsim_core::id::{ClientId, ItemId, NotebookId};
use syncsim_core::index::ProcessIndex;
use syncsim_core::ledger::Requirement;
use syncsim_core::model::schema::*;
use syncsim_core::plan::action::{Action, Subscribe, VALUE_PREFIXES};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualTime;

use super::history::*;
use crate::harness::{Harness, NOTEBOOK, create_intent};

pub const COLLECTION: &str = "card";
const MAX_EDIT_COUNT: usize = 7;
const CLIENT_COUNT: usize = 3;
const CANDIDATE_DRAW_COUNT: usize = 12;

pub struct RandomSource(pub RandomKey);

impl RandomSource {
    pub fn draw_index(&mut self, bound: usize) -> usize {
        self.0 = self.0.derive(1);
        self.0.draw_below(bound as u64) as usize
    }

    /// Removes, repeats or moves one of `values`.
    pub fn mutate_sequence<T: Clone>(&mut self, mut values: Vec<T>) -> Vec<T> {
        if !values.is_empty() {
            let value = values.remove(self.draw_index(values.len()));
            for _ in 0..[0, 1, 1, 2][self.draw_index(4)] {
                values.insert(self.draw_index(values.len() + 1), value.clone());
            }
        }
        values
    }
}

/// Returns the kinds of the updates of `field`, with the frequent ones repeated.
fn list_update_kinds(field: &Field) -> &'static [&'static str] {
    match field.field_type {
        FieldType::Register => &["set", "set", "set", "rewrite_value"],
        FieldType::Set => &[
            "change_set",
            "change_set",
            "readd_tag",
            "readd_tag",
            "rewrite_value",
        ],
        FieldType::Counter => &["increment", "repeat_increment"],
        FieldType::Text => &["insert_text", "insert_text", "delete_text"],
        FieldType::List(ElementType::Register) => &[
            "insert_element",
            "move_element",
            "move_element",
            "move_element",
            "delete_element",
            "set_element",
        ],
        FieldType::List(ElementType::Counter) => {
            &["move_element", "delete_element", "increment_element"]
        }
        FieldType::Reference(_) => &["set_parent"],
    }
}

fn draw_kind(field: &Field, deletes_items: bool, random: &mut RandomSource) -> EditKind {
    let kinds = list_update_kinds(field);
    let name = kinds[random.draw_index(kinds.len())];
    let kind = EditKind::Custom(name.into());
    EditKind::Custom(match random.draw_index(12) {
        0 => format!("set({COLLECTION}.{TITLE})"),
        1..=3 if deletes_items => format!("delete({COLLECTION})"),
        _ if OptionalEditKind::from_edit_kind(&kind).is_some() => return kind,
        _ => format!("{name}({COLLECTION}.{FIELD})"),
    })
}

/// Gives one or two clients a query with two of the three prefixes.
pub fn draw_subscribers(random: &mut RandomSource) -> BTreeMap<ClientId, Vec<String>> {
    let client_count = 1 + random.draw_index(2) as u32;
    let draw_query = |client| {
        let mut prefixes = Vec::from(VALUE_PREFIXES.map(String::from));
        prefixes.remove(random.draw_index(prefixes.len()));
        (ClientId(client), prefixes)
    };
    (0..client_count).map(draw_query).collect()
}

/// Returns the final states of correct subscribers. The second shows no parent that it lacks.
pub fn compute_correct_subsets(history: &History, prefixes: &Vec<String>) -> [State; 2] {
    let accepted = history.select_edits(|event| event.record.rejected_at.is_none());
    let subset = compute_replica_state(history, accepted, Some(prefixes));
    let mut without_unknown_parents = subset.clone();
    if let FieldType::Reference(_) = history.field.field_type {
        for item in without_unknown_parents.values_mut() {
            let parent = find_parent(item).filter(|parent| subset.contains_key(parent));
            item.set_field(FIELD, parent.into());
        }
    }
    [subset, without_unknown_parents]
}

/// Returns a history, and the production checker that has recorded it.
pub fn generate_history(
    field: &Field,
    policy: ConflictPolicy,
    subscribers: BTreeMap<ClientId, Vec<String>>,
    random: &mut RandomSource,
) -> (History, Harness<SchemaModel>) {
    let fields = [Field::new(TITLE, FieldType::Register), field.clone()];
    let schema = Schema::new([Collection::new(COLLECTION, fields).with_policy(policy)]).unwrap();
    let mut contract = Contract::from_schema(schema);
    (contract.edit_kinds).extend(OptionalEditKind::NOTEBOOK_KINDS.map(Into::into));
    let actions = subscribers.iter().map(|(&client, prefixes)| {
        Action::Subscribe(Subscribe {
            client,
            notebook: NOTEBOOK,
            prefixes: Some(prefixes.clone()),
        })
    });
    let mut harness = Harness::<SchemaModel>::with_actions(&contract, actions);
    let creation = EditKind::Custom(format!("create({COLLECTION})"));
    // The registers of item 2 repeat their values. Edits of another notebook take the lower IDs.
    let first_id = 2 * random.draw_index(2) as u32;
    for _ in 0..first_id {
        let mut intent = create_intent(CLIENT_COUNT as u32, creation.clone(), 0, 0);
        intent.notebook = NotebookId(1);
        harness.prepare_edit(&intent, &State::new());
    }
    let mut history = History {
        field: field.clone(),
        policy,
        events: Vec::new(),
        subscribers,
    };
    let item_count = match field.field_type {
        FieldType::Reference(_) => 2 + random.draw_index(2),
        _ => 1,
    };
    let deletes_items = random.draw_index(2) == 0;
    let mut received: [EditSet; CLIENT_COUNT] = [0; CLIENT_COUNT];
    for edit in 0..MAX_EDIT_COUNT.min(3 + random.draw_index(10)) {
        let client = random.draw_index(CLIENT_COUNT);
        received[client] |= match random.draw_index(4) {
            0 => select_earlier_edits(item_count.min(edit)),
            1 => received[random.draw_index(CLIENT_COUNT)] | EditSet::from(edit > 0),
            _ => select_earlier_edits(edit),
        };
        let prefixes = history.subscribers.get(&ClientId(client as u32));
        let seen = compute_replica_state(&history, received[client], prefixes);
        let target = first_id + random.draw_index(item_count) as u32;
        let kind = match seen.get(&ItemId(target)) {
            _ if edit < item_count => creation.clone(),
            None if random.draw_index(8) == 0 => OptionalEditKind::DeleteAbsent.into(),
            None => OptionalEditKind::RecreateItem.into(),
            Some(_) => draw_kind(field, deletes_items, random),
        };
        if random.draw_index(10) == 0 {
            harness.restart_client(client as u32, false);
        }
        harness.wall_clock_millis = (edit + random.draw_index(4)) as u64;
        let intent = create_intent(
            client as u32,
            kind,
            target,
            random.draw_index(1 << 30) as u32,
        );
        let prepared = harness.prepare_edit(&intent, &seen);
        history
            .events
            .push(complete_event(&mut harness, field, prepared, &seen, random));
        received[client] |= 1 << edit;
    }
    (history, harness)
}

/// Draws the requirement and the acknowledgements of the latest edit of `harness`.
fn complete_event(
    harness: &mut Harness<SchemaModel>,
    field: &Field,
    edit: Edit,
    seen: &State,
    random: &mut RandomSource,
) -> Event {
    let id = harness.ledger.get_records().last().unwrap().id;
    let record = harness.ledger.get_record_mut(id).unwrap();
    record.process = ProcessIndex(record.client.0);
    let decided_at = Some(VirtualTime(
        record.time.0 + [0, 0, 1, 9][random.draw_index(4)],
    ));
    match random.draw_index(10) {
        0 => (record.requirement, record.rejected_at) = (Requirement::Rejected, decided_at),
        1 | 2 => record.requirement = Requirement::Optional,
        _ => {
            (record.acknowledged_local_at, record.acknowledged_backend_at) =
                (Some(record.time), decided_at)
        }
    }
    let result = edit.apply_to(seen.get(&edit.item).cloned());
    let (mut inserted, mut removed) = (Vec::new(), Vec::new());
    if let Some((before, after)) = seen.get(&edit.item).zip(result.as_ref()) {
        inserted = list_elements(field, after);
        for element in list_elements(field, before) {
            match inserted.iter().position(|other| *other == element) {
                Some(index) => _ = inserted.remove(index),
                None => removed.push(element),
            }
        }
    }
    let reads = harness
        .read_ids
        .iter()
        .map(|&id| (id, seen.get(&id).cloned()))
        .collect();
    Event {
        edit,
        record: record.clone(),
        reads,
        result,
        inserted,
        removed,
    }
}

/// Returns what a correct replica shows after it has received `edits`. With `prefixes`, it has only the
/// items that match them, and sees only the cycles among those.
fn compute_replica_state(
    history: &History,
    edits: EditSet,
    prefixes: Option<&Vec<String>>,
) -> State {
    let mut order = Vec::from_iter(list_edits(edits));
    if history.uses_wall_clock() && history.policy.scope != ConflictScope::ServerWins {
        order.retain(|&edit| {
            let event = &history.events[edit];
            let is_register = matches!(
                event.edit.change,
                Change::Set { .. } | Change::SetParent { .. }
            );
            let loses_to = |other: usize| {
                let other_edit = &history.events[other].edit;
                other_edit.item == event.edit.item
                    && (history.policy.scope == ConflictScope::PerRow
                        || (is_register && other_edit.field == event.edit.field))
                    && history.has_earlier_clock(edit, other)
            };
            event.edit.field.is_empty()
                || !list_edits(edits & select_earlier_edits(edit)).any(loses_to)
        });
    }
    let mut stored = replay_edits(history, &order, false);
    stored.retain(|_, item| prefixes.is_none_or(|prefixes| has_prefix(item, prefixes)));
    let mut state = stored.clone();
    if let FieldType::Reference(_) = history.field.field_type {
        for (&id, item) in &mut state {
            let parent = resolve_parent(id, |id| {
                Some(ItemId(stored.get(&id)?.get_number(FIELD)? as u32))
            });
            item.set_field(FIELD, parent.into());
        }
    }
    state
}

/// With `merges_fields`, the scope is per field and a re-created item keeps its old content.
fn replay_edits(history: &History, order: &[usize], merges_fields: bool) -> State {
    let (mut state, mut deleted) = (State::new(), State::new());
    for event in order.iter().map(|&edit| &history.events[edit]) {
        let id = event.edit.item;
        let Some(result) = &event.result else {
            deleted.extend(state.remove_entry(&id));
            continue;
        };
        if event.is_creation() || history.policy.deletion != DeletionPolicy::DeleteWins {
            state.extend(deleted.remove_entry(&id));
        }
        match state.get_mut(&id) {
            Some(item) if event.is_creation() && merges_fields => {
                item.set_field(TITLE, Value::String(result.get_string(TITLE).into()))
            }
            _ if event.is_creation() => _ = state.insert(id, result.clone()),
            Some(item) if merges_fields || history.policy.scope == ConflictScope::PerField => {
                merge_update(history, event, result, item)
            }
            Some(item) => *item = result.clone(),
            None => {}
        }
    }
    state
}

/// Applies `event` to `item`, which may differ from what its author read.
fn merge_update(history: &History, event: &Event, result: &Item, item: &mut Item) {
    let mut elements = list_elements(&history.field, item);
    let authored = list_elements(&history.field, result);
    let find_new_index = |elements: &[String], placed: &String| {
        let left = authored.iter().take_while(|&other| other != placed).last();
        let mut others = elements.iter().filter(|&other| other != placed);
        others
            .position(|other| Some(other) == left)
            .map_or(0, |index| index + 1)
    };
    let mut edit = event.edit.clone();
    if let Change::InsertElement { index, element, .. }
    | Change::MoveElement {
        new_index: index,
        element,
        ..
    } = &mut edit.change
    {
        *index = find_new_index(&elements, &element.to_string());
    }
    match &mut edit.change {
        Change::InsertText { .. } | Change::DeleteText { .. } => {
            let index = event
                .inserted
                .first()
                .map_or(0, |atom| find_new_index(&elements, atom));
            elements.splice(index..index, event.inserted.clone());
            elements.retain(|atom| !event.removed.contains(atom));
            return item.set_field(FIELD, Value::String(elements.concat()));
        }
        Change::DeleteElement { index, element }
        | Change::MoveElement { index, element, .. }
        | Change::SetElement { index, element, .. }
        | Change::IncrementElement { index, element, .. } => {
            match item
                .get_list(FIELD)
                .iter()
                .position(|other| other.id == *element)
            {
                Some(position) => *index = position,
                None => return,
            }
        }
        _ => {}
    }
    *item = edit.apply_to(Some(item.clone())).unwrap();
}

/// Returns distinct states: replays that lose, repeat or reorder edits, and mutations of those.
pub fn generate_candidates(history: &History, random: &mut RandomSource) -> Vec<State> {
    let accepted = history.select_edits(|event| event.record.rejected_at.is_none());
    let mut candidates = vec![compute_replica_state(history, accepted, None)];
    for _ in 0..CANDIDATE_DRAW_COUNT {
        let toggled =
            (1 << random.draw_index(2 * history.events.len())) & history.select_edits(|_| true);
        let mut order = Vec::from_iter(list_edits(accepted ^ toggled));
        for _ in 0..random.draw_index(4) {
            order = random.mutate_sequence(order);
        }
        let mut state = replay_edits(history, &order, random.draw_index(4) == 0);
        for item in state.values_mut() {
            if random.draw_index(4) == 0 {
                mutate_item(history, item, random);
            }
        }
        if !candidates.contains(&state) {
            candidates.push(state);
        }
    }
    candidates
}

fn mutate_item(history: &History, item: &mut Item, random: &mut RandomSource) {
    let value = match history.field.field_type {
        FieldType::List(ElementType::Register) if random.draw_index(4) == 0 => {
            let mut elements = item.get_list(FIELD).to_vec();
            let index = random.draw_index(elements.len().max(1));
            elements
                .get_mut(index)
                .into_iter()
                .for_each(|element| element.value.clear());
            Value::List(elements)
        }
        FieldType::Register => Value::String(["", "open", "field-99"][random.draw_index(3)].into()),
        FieldType::Set => Value::Set(random.mutate_sequence(item.get_set(FIELD).to_vec())),
        FieldType::Counter => {
            Value::Number(item.get_number(FIELD).unwrap_or(0) + (1 << random.draw_index(6)))
        }
        FieldType::Text => Value::String(
            random
                .mutate_sequence(list_elements(&history.field, item))
                .concat(),
        ),
        FieldType::List(_) => Value::List(random.mutate_sequence(item.get_list(FIELD).to_vec())),
        FieldType::Reference(_) => history.events[..2]
            .get(random.draw_index(3))
            .map(|event| event.edit.item)
            .into(),
    };
    item.set_field(FIELD, value);
}
