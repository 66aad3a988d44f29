//! The policies of fields, re-created items and contracts of a declared schema.

use syncsim_core::contract::schema::{
    Collection, ElementType, Field, FieldPolicy, FieldType, Schema, SchemaProblem,
};
use syncsim_core::contract::{ConflictPolicy, ConflictScope, Contract, EditKind, OptionalEditKind};
use syncsim_core::id::{EditId, ItemId};
use syncsim_core::ledger::Requirement;
use syncsim_core::model::notebook::NotebookModel;
use syncsim_core::model::schema::{Edit, Item, SchemaModel, Value};
use syncsim_core::model::{Model, NotebookState};
use syncsim_core::plan::EditIntent;

use crate::harness::{Harness, LocalEdits, create_intent};

type State = NotebookState<SchemaModel>;

impl LocalEdits for SchemaModel {
    fn apply_edit(edit: &Edit, state: &mut State) {
        let item = edit.apply_to(state.remove(&edit.item));
        state.extend(item.map(|item| (edit.item, item)));
    }
}

fn create_contract() -> Contract {
    let fields = [
        Field::new("title", FieldType::Register),
        Field::new("status", FieldType::Register).with_policy(FieldPolicy::WallClock),
        Field::new("labels", FieldType::Set),
    ];
    let mut contract =
        Contract::from_schema(Schema::new([Collection::new("card", fields)]).unwrap());
    contract
        .edit_kinds
        .insert(OptionalEditKind::RecreateItem.into());
    contract
}

fn create_edit(client: u32, kind: &str) -> EditIntent {
    create_intent(client, EditKind::Custom(kind.into()), 0, 0)
}

/// Returns the state after edit 0 has created item 0.
fn create_card() -> (Harness<SchemaModel>, State) {
    let mut harness = Harness::with_contract(&create_contract(), &[]);
    let state = harness.make_edit(&State::new(), create_edit(0, "create(card)"));
    (harness, state)
}

#[test]
fn each_field_has_its_own_policy() {
    for (kind, expected_outcomes) in [
        ("set(card.title)", ["durability missing_edit 2", "pass"]),
        ("set(card.status)", ["pass", "durability missing_edit 1"]),
    ] {
        let (mut harness, created) = create_card();
        harness.wall_clock_millis += 100;
        let first = harness.make_edit(&created, create_edit(0, kind));
        harness.wall_clock_millis -= 50;
        let second = harness.make_edit(&first, create_edit(1, kind));
        assert_eq!(
            [first, second].map(|state| harness.get_outcome(&state)),
            expected_outcomes
        );
    }
}

#[test]
fn a_recreated_item_follows_its_last_creation_or_deletion() {
    let (mut harness, created) = create_card();
    let labeled = harness.make_edit(&created, create_edit(0, "change_set(card.labels)"));
    let deleted = harness.make_edit(&labeled, create_edit(0, "delete(card)"));
    let recreated = harness.make_edit(&deleted, create_edit(0, "recreate_item"));
    assert_eq!(harness.get_outcome(&recreated), "pass");
    assert_eq!(harness.get_outcome(&deleted), "durability missing_edit 3");
    assert_eq!(harness.get_outcome(&labeled), "durability missing_edit 3");
    let relabeled = harness.make_edit(&recreated, create_edit(0, "change_set(card.labels)"));
    assert_eq!(harness.get_outcome(&recreated), "durability missing_edit 4");
    harness.make_edit(&relabeled, create_edit(0, "delete(card)"));
    assert_eq!(harness.get_outcome(&deleted), "pass");
    assert_eq!(harness.get_outcome(&relabeled), "model resurrected_item 5");
}

#[test]
fn a_deletion_and_a_concurrent_recreation_may_each_win() {
    let (mut harness, created) = create_card();
    let deleted = harness.make_edit(&created, create_edit(0, "delete(card)"));
    let recreated = harness.make_edit(&deleted, create_edit(0, "recreate_item"));
    harness.make_edit(&created, create_edit(1, "delete(card)"));
    assert_eq!(
        [deleted, recreated].map(|state| harness.get_outcome(&state)),
        ["pass"; 2]
    );
}

#[test]
fn a_value_that_the_schema_does_not_allow_fails() {
    let (mut harness, created) = create_card();
    let labeled = harness.make_edit(&created, create_edit(0, "change_set(card.labels)"));
    for (field, value, expected) in [
        ("color", Value::Number(1), "model unknown_value"),
        (
            "labels",
            Value::Set(vec!["tag-1".into(); 2]),
            "model duplicated_value 1",
        ),
        (
            "labels",
            Value::String("tag-1".into()),
            "durability missing_edit 1",
        ),
    ] {
        let mut state = labeled.clone();
        state.get_mut(&ItemId(0)).unwrap().set_field(field, value);
        assert_eq!(harness.get_outcome(&state), expected);
    }
}

#[test]
fn edits_and_items_survive_json_and_postcard() {
    let (mut harness, created) = create_card();
    let edit = harness.prepare_edit(&create_edit(0, "set(card.title)"), &created);
    let json = r#"{"set":{"collection":"card","field":"title","item":0,"value":"title-1"}}"#;
    assert_eq!(serde_json::to_string(&edit).unwrap(), json);
    assert_eq!(serde_json::from_str::<Edit>(json).unwrap(), edit);
    let json = r#"{"collection": "card", "fields": {"a": ["y", "x"], "b": [], "c": null, "d": [{"id": 1}]}}"#;
    let item: Item = serde_json::from_str(json).unwrap();
    assert_eq!(Vec::from_iter(item.get_fields().keys()), ["a", "d"]);
    assert_eq!(item.get_set("a"), ["x", "y"]);
    let bytes = postcard::to_allocvec(&(&edit, &item)).unwrap();
    assert_eq!(
        postcard::from_bytes::<(Edit, Item)>(&bytes).unwrap(),
        (edit, item)
    );
}

#[test]
fn subscription_needs_a_register() {
    let find_problem = |field_type| {
        let collection = Collection::new("card", [Field::new("name", field_type)]);
        let mut contract = Contract::from_schema(Schema::new([collection]).unwrap());
        contract
            .survived_faults
            .insert(syncsim_core::contract::FaultKind::Subscription);
        SchemaModel::check_contract(&contract)
            .err()
            .map(|error| error.problem)
    };
    assert_eq!(find_problem(FieldType::Register), None);
    assert_eq!(
        find_problem(FieldType::Text),
        Some(SchemaProblem::NoQueriedRegister("schema"))
    );
}

#[test]
fn a_contract_must_agree_with_its_schema_and_its_model() {
    let find_problem = |change: fn(&mut Contract)| {
        let mut contract = create_contract();
        change(&mut contract);
        SchemaModel::check_contract(&contract)
            .err()
            .map(|error| error.problem)
    };
    assert_eq!(find_problem(|_| {}), None);
    assert_eq!(
        find_problem(|contract| contract.schema = None),
        Some(SchemaProblem::Missing)
    );
    assert_eq!(
        find_problem(|contract| contract.conflict_policy.scope = ConflictScope::PerRow),
        Some(SchemaProblem::ContractPolicy)
    );
    assert!(matches!(
        find_problem(|contract| _ = contract
            .edit_kinds
            .insert(EditKind::Custom("set(card.name)".into()))),
        Some(SchemaProblem::UnknownEditKind { .. })
    ));
    assert!(matches!(
        find_problem(|contract| _ = contract
            .edit_kinds
            .remove(&EditKind::Custom("create(card)".into()))),
        Some(SchemaProblem::MissingCreation { .. })
    ));
    assert!(NotebookModel::check_contract(&create_contract()).is_err());
}

#[test]
fn an_update_after_concurrent_recreations_is_required_if_its_author_read_the_winner() {
    let (mut harness, created) = create_card();
    let deleted = harness.make_edit(&created, create_edit(0, "delete(card)"));
    let [first, second] =
        [0, 1].map(|client| harness.make_edit(&deleted, create_edit(client, "recreate_item")));
    let labeled = harness.make_edit(&second, create_edit(2, "change_set(card.labels)"));
    assert_eq!(harness.get_outcome(&second), "pass");
    for edit in (0..4).map(EditId) {
        let record = harness.ledger.get_record_mut(edit).unwrap();
        record.acknowledged_backend_at = Some(record.time);
    }
    assert_eq!(
        [first, second, labeled].map(|state| harness.get_outcome(&state)),
        ["pass", "durability missing_edit 4", "pass"]
    );
}

#[test]
fn an_update_of_a_corrupt_version_does_not_make_it_valid() {
    let fields = ["title", "status"].map(|name| Field::new(name, FieldType::Register));
    let mut collection = Collection::new("card", fields);
    collection.policy.scope = ConflictScope::PerRow;
    let contract = Contract::from_schema(Schema::new([collection]).unwrap());
    let mut harness = Harness::<SchemaModel>::with_contract(&contract, &[]);
    let mut state = harness.make_edit(&State::new(), create_edit(0, "create(card)"));
    state
        .get_mut(&ItemId(0))
        .unwrap()
        .set_field("status", Value::Null);
    let updated = harness.make_edit(&state, create_edit(1, "set(card.title)"));
    assert_eq!(harness.get_outcome(&updated), "model unknown_value");
}

#[test]
fn optional_kinds_change_only_the_sets_that_the_contract_declares() {
    let fields = ["labels", "watchers"].map(|name| Field::new(name, FieldType::Set));
    let mut contract =
        Contract::from_schema(Schema::new([Collection::new("card", fields)]).unwrap());
    let undeclared_kind = EditKind::Custom("change_set(card.watchers)".into());
    assert!(contract.edit_kinds.remove(&undeclared_kind));
    let kinds = [OptionalEditKind::ReaddTag, OptionalEditKind::RewriteValue].map(EditKind::from);
    contract.edit_kinds.extend(kinds.clone());
    let mut harness = Harness::<SchemaModel>::with_contract(&contract, &[]);
    let mut state = harness.make_edit(&State::new(), create_edit(0, "create(card)"));
    let starred = Value::Set(vec!["starred".into()]);
    (state.get_mut(&ItemId(0)).unwrap()).set_field("watchers", starred);
    for kind in kinds {
        for selector in 0..6 {
            let edit = harness.prepare_edit(&create_intent(0, kind.clone(), 0, selector), &state);
            assert_ne!(edit.field, "watchers", "{kind} {selector}");
        }
    }
}

#[test]
fn a_concurrent_deletion_excuses_no_edit_of_a_recreated_item_that_exists() {
    let (mut harness, created) = create_card();
    let deleted = harness.make_edit(&created, create_edit(0, "delete(card)"));
    let recreated = harness.make_edit(&deleted, create_edit(0, "recreate_item"));
    harness.make_edit(&created, create_edit(1, "delete(card)"));
    let labeled = harness.make_edit(&recreated, create_edit(0, "change_set(card.labels)"));
    assert_eq!(
        [labeled, deleted, recreated].map(|state| harness.get_outcome(&state)),
        ["pass", "pass", "durability missing_edit 4"]
    );
}

/// Returns a harness for cards with a title and `field`, and the state after each edit of `kinds`,
/// which follow the creation of item 0. Each has its selector.
fn run_card_edits(
    field: Field,
    scope: ConflictScope,
    kinds: &[(&str, u32)],
) -> (Harness<SchemaModel>, Vec<State>) {
    let policy = ConflictPolicy {
        scope,
        ..ConflictPolicy::default()
    };
    let fields = [Field::new("title", FieldType::Register), field];
    let schema = Schema::new([Collection::new("card", fields).with_policy(policy)]).unwrap();
    let mut harness = Harness::with_contract(&Contract::from_schema(schema), &[]);
    let mut states = vec![harness.make_edit(&State::new(), create_edit(0, "create(card)"))];
    for &(kind, selector) in kinds {
        let intent = EditIntent {
            selector,
            ..create_edit(0, kind)
        };
        states.push(harness.make_edit(&states[states.len() - 1], intent));
    }
    (harness, states)
}

#[test]
fn a_whole_version_must_not_inherit_a_rejected_removal() {
    const INSERTION: (&str, u32) = ("insert_element(card.tasks)", 0);
    for scope in [ConflictScope::PerRow, ConflictScope::ServerWins] {
        for update in [("set(card.title)", 0), INSERTION] {
            let field = Field::new("tasks", FieldType::List(ElementType::Register));
            let kinds = [INSERTION, ("delete_element(card.tasks)", 0), update];
            let (mut harness, states) = run_card_edits(field, scope, &kinds);
            assert_eq!(harness.get_outcome(&states[3]), "pass");
            harness.set_requirement(2, Requirement::Rejected);
            assert_eq!(harness.get_outcome(&states[3]), "model rejected_edit 2");
            let lists = [3, 1].map(|index| states[index][&ItemId(0)].get_list("tasks"));
            let mut rebased = states[3].clone();
            (rebased.get_mut(&ItemId(0)).unwrap()).set_field("tasks", Value::List(lists.concat()));
            assert_eq!(
                harness.get_outcome(&rebased),
                "pass",
                "{scope:?} {update:?}"
            );
        }
    }
}

#[test]
fn an_updated_element_with_an_optional_insertion_keeps_its_index() {
    let field = Field::new("tasks", FieldType::List(ElementType::Register))
        .with_policy(FieldPolicy::UpdateMayWin);
    let insertion = ("insert_element(card.tasks)", 0);
    let kinds = [insertion, insertion, ("set_element(card.tasks)", 0)];
    let (mut harness, states) = run_card_edits(field, ConflictScope::PerField, &kinds);
    harness.set_requirement(1, Requirement::Optional);
    harness.set_requirement(2, Requirement::Optional);
    let mut state = states[3].clone();
    assert_eq!(harness.get_outcome(&state), "pass");
    let item = state.get_mut(&ItemId(0)).unwrap();
    let reversed = item.get_list("tasks").iter().rev().cloned().collect();
    item.set_field("tasks", Value::List(reversed));
    assert_eq!(harness.get_outcome(&state), "model misordered_list 2");
}

#[test]
fn an_element_keeps_its_changes_if_its_optional_deletion_is_lost() {
    let field = Field::new("tasks", FieldType::List(ElementType::Register));
    let kinds = [
        "insert_element(card.tasks)",
        "set_element(card.tasks)",
        "delete_element(card.tasks)",
    ];
    let (mut harness, states) =
        run_card_edits(field, ConflictScope::PerField, &kinds.map(|kind| (kind, 0)));
    harness.set_requirement(3, Requirement::Optional);
    assert_eq!(
        [3, 2, 1].map(|index| harness.get_outcome(&states[index])),
        ["pass", "pass", "durability missing_edit 2"]
    );
}
