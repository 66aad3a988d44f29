//! The types of the rich text model, its contract, and when it makes an undo. `exhaustive` covers its rules.

use serde_json::json;
use syncsim_core::contract::{ConflictPolicy, ConflictScope, Contract, EditKind};
use syncsim_core::engine::Query;
use syncsim_core::id::{ClientId, EditId, ItemId};
use syncsim_core::ledger::Requirement;
use syncsim_core::model::rich_text::{RichEdit, RichItem, RichTextModel};
use syncsim_core::model::schema::{
    Collection, Field, FieldPolicy, FieldType, Schema, SchemaModel, SchemaProblem,
};
use syncsim_core::model::{Model, NotebookState};
use syncsim_core::plan::action::{Action, Subscribe};

use crate::harness::{Harness, NOTEBOOK, create_intent};

type State = NotebookState<RichTextModel>;

fn create_collection() -> Collection {
    let fields = [
        Field::new("title", FieldType::Register),
        Field::new("body", FieldType::Text),
        Field::new("parent", FieldType::Reference("note".into())),
    ];
    Collection::new("note", fields)
}

fn create_contract() -> Contract {
    Contract::from_rich_text_schema(Schema::new([create_collection()]).unwrap())
}

fn parse_item(fields: serde_json::Value) -> RichItem {
    serde_json::from_value(json!({"collection": "note", "fields": fields})).unwrap()
}

fn create_state(body: serde_json::Value) -> State {
    [(
        ItemId(0),
        parse_item(json!({"title": "title-0", "body": body})),
    )]
    .into()
}

/// Prepares an edit of note 0 by `client`, who reads `body`.
fn prepare_edit(
    harness: &mut Harness<RichTextModel>,
    client: u32,
    kind: &str,
    body: &str,
) -> RichEdit {
    let intent = create_intent(client, EditKind::Custom(kind.into()), 0, 1);
    harness.prepare_edit(&intent, &create_state(json!(body)))
}

/// Client 0 has created note 0, and inserted `1a 1b `.
fn create_harness() -> Harness<RichTextModel> {
    let mut harness = Harness::with_contract(&create_contract(), &[]);
    prepare_edit(&mut harness, 0, "create(note)", "");
    prepare_edit(&mut harness, 0, "insert_text(note.body)", "");
    harness
}

fn find_undone_edit(
    harness: &mut Harness<RichTextModel>,
    client: u32,
    body: &str,
) -> Option<EditId> {
    match prepare_edit(harness, client, "undo(note.body)", body) {
        RichEdit::Undo(undo) => Some(undo.undone_edit),
        _ => None,
    }
}

#[test]
fn equal_texts_are_equal_items_however_they_are_split() {
    let bold = json!({"bold": "on"});
    let item = parse_item(json!({"body": [{"text": "1a 1b ", "marks": bold}, {"text": "1c "}]}));
    let split_item = parse_item(json!({"body": [
        {"text": "1a 1", "marks": bold}, {"text": ""}, {"text": "b ", "marks": bold}, {"text": "1c ", "marks": {}}
    ]}));
    assert_eq!(item, split_item);
    assert_eq!(item.get_plain_item().get_string("body"), "1a 1b 1c ");
    assert_ne!(item, parse_item(json!({"body": "1a 1b 1c "})));
    assert_eq!(
        parse_item(json!({"body": [{"text": "1a "}]})),
        parse_item(json!({"body": "1a "}))
    );
    assert_eq!(
        parse_item(json!({"body": [{"text": "", "marks": bold}]})),
        parse_item(json!({}))
    );
}

#[test]
fn edits_and_items_survive_both_encodings() {
    let mut harness = create_harness();
    let edits = [
        "undo(note.body)",
        "mark_text(note.body)",
        "delete_text(note.body)",
    ]
    .map(|kind| prepare_edit(&mut harness, 0, kind, "1a 1b "));
    let kinds = edits.each_ref().map(|edit| {
        json!(edit)
            .as_object()
            .unwrap()
            .keys()
            .next()
            .cloned()
            .unwrap()
    });
    assert_eq!(kinds, ["undo", "mark_text", "delete_text"]);
    let values = (
        edits,
        parse_item(json!({"title": "a", "body": [{"text": "1a ", "marks": {"link": "link-2"}}]})),
    );
    assert_eq!(values, serde_json::from_value(json!(values)).unwrap());
    assert_eq!(
        values,
        postcard::from_bytes(&postcard::to_allocvec(&values).unwrap()).unwrap()
    );
}

#[test]
fn a_mark_that_no_edit_can_write_fails() {
    let states = [
        create_state(json!([{"text": "1a 1b ", "marks": {"italic": "on"}}])),
        create_state(json!([{"text": "1a 1b ", "marks": {"bold": "on"}}])),
        [(
            ItemId(0),
            parse_item(
                json!({"title": [{"text": "title-0", "marks": {"bold": "on"}}], "body": "1a 1b "}),
            ),
        )]
        .into(),
    ];
    assert_eq!(
        create_harness().get_outcome(&create_state(json!("1a 1b "))),
        "pass"
    );
    for state in states {
        assert_eq!(
            create_harness().get_outcome(&state),
            "model unknown_value",
            "{state:?}"
        );
    }
}

#[test]
fn a_mark_that_ends_inside_an_atom_fails() {
    let mut harness = create_harness();
    // Its author's concurrent edit ends the sequential ones.
    prepare_edit(&mut harness, 1, "insert_text(note.body)", "");
    let RichEdit::MarkText(mark) = prepare_edit(&mut harness, 1, "mark_text(note.body)", "2a 2b ")
    else {
        panic!("the text is not empty");
    };
    let text = "2a 2b 1a 1b ";
    let outcomes = [0, 1].map(|excess_bytes| {
        let end = mark.end.bytes + excess_bytes;
        harness.get_outcome(&create_state(json!([
            {"text": text[..mark.start.bytes]},
            {"text": text[mark.start.bytes..end], "marks": {&mark.name: mark.value}},
            {"text": text[end..]},
        ])))
    });
    assert_eq!(outcomes, ["pass", "model wrong_mark"]);
}

#[test]
fn a_difference_in_marks_alone_is_described() {
    let items = [
        json!("1a "),
        json!([{"text": "1a ", "marks": {"bold": "on"}}]),
    ]
    .map(|body| parse_item(json!({"body": body})));
    let difference =
        create_harness()
            .model
            .describe_difference(ItemId(0), Some(&items[0]), Some(&items[1]));
    assert_eq!(
        difference.lines,
        [
            r#"- marks of body: ["1a "]"#,
            r#"+ marks of body: ["1a " {"bold": "on"}]"#
        ]
    );
}

#[test]
fn undos_follow_the_stack_of_their_process() {
    let mut harness = create_harness();
    prepare_edit(&mut harness, 0, "delete_text(note.body)", "1a 1b ");
    assert_eq!(find_undone_edit(&mut harness, 0, ""), Some(EditId(2)));
    assert_eq!(find_undone_edit(&mut harness, 0, "1a 1b "), Some(EditId(1)));
    assert_eq!(find_undone_edit(&mut harness, 0, ""), None);

    assert_eq!(find_undone_edit(&mut create_harness(), 1, "1a 1b "), None);
    let mut harness = create_harness();
    harness.restart_client(0, false);
    assert_eq!(find_undone_edit(&mut harness, 0, "1a 1b "), None);
    let mut harness = create_harness();
    prepare_edit(&mut harness, 0, "set(note.title)", "1a 1b ");
    assert_eq!(find_undone_edit(&mut harness, 0, "1a 1b "), None);
}

#[test]
fn no_edit_is_made_whose_text_would_depend_on_the_design() {
    let delete_text = |harness: &mut _, client| {
        json!(prepare_edit(
            harness,
            client,
            "delete_text(note.body)",
            "1a 1b "
        ))
    };
    let mut harness = create_harness();
    delete_text(&mut harness, 0);
    delete_text(&mut harness, 1);
    assert_eq!(find_undone_edit(&mut harness, 0, ""), None);

    let mut harness = create_harness();
    delete_text(&mut harness, 0);
    assert_eq!(find_undone_edit(&mut harness, 0, ""), Some(EditId(2)));
    assert!(delete_text(&mut harness, 1).get("delete_text").is_none());
    // The engine would also remove the restored atom that its read lacks.
    assert_eq!(find_undone_edit(&mut harness, 0, "1a "), None);
    assert!(delete_text(&mut harness, 0).get("delete_text").is_some());
}

#[test]
fn restored_text_is_not_removed_again_if_its_deletion_or_undo_may_be_rejected() {
    for rejects_edits in [false, true] {
        let mut contract = create_contract();
        contract.rejects_edits = rejects_edits;
        let mut harness = Harness::with_contract(&contract, &[]);
        prepare_edit(&mut harness, 0, "create(note)", "");
        prepare_edit(&mut harness, 0, "insert_text(note.body)", "");
        prepare_edit(&mut harness, 0, "delete_text(note.body)", "1a ");
        assert_eq!(find_undone_edit(&mut harness, 0, ""), Some(EditId(2)));
        let edit = json!(prepare_edit(
            &mut harness,
            0,
            "delete_text(note.body)",
            "1a "
        ));
        assert_eq!(edit.get("delete_text").is_some(), !rejects_edits, "{edit}");
    }
}

#[test]
fn rejected_undo_of_a_deletion_must_not_restore_its_text() {
    let mut harness = create_harness();
    prepare_edit(&mut harness, 0, "delete_text(note.body)", "1a ");
    assert_eq!(find_undone_edit(&mut harness, 0, "1b "), Some(EditId(2)));
    harness.set_requirement(3, Requirement::Rejected);
    let outcomes = ["1b ", "1a 1b "].map(|body| harness.get_outcome(&create_state(json!(body))));
    assert_eq!(outcomes, ["pass", "model resurrected_value 2"]);
}

#[test]
fn insertion_next_to_the_copy_of_a_rejected_deletion_may_be_lost() {
    let mut harness = create_harness();
    prepare_edit(&mut harness, 0, "delete_text(note.body)", "1a ");
    assert_eq!(find_undone_edit(&mut harness, 0, ""), Some(EditId(2)));
    prepare_edit(&mut harness, 0, "insert_text(note.body)", "1a ");
    let state = create_state(json!("1a 1b "));
    assert_ne!(harness.get_outcome(&state), "pass");
    harness.set_requirement(2, Requirement::Rejected);
    assert_eq!(harness.get_outcome(&state), "pass");
}

#[test]
fn rejected_mark_must_be_absent_although_marks_may_spread() {
    let mut collection = create_collection();
    collection.fields[1].policy = Some(FieldPolicy::MarksMaySpread);
    let contract = Contract::from_rich_text_schema(Schema::new([collection]).unwrap());
    let mut harness = Harness::with_contract(&contract, &[]);
    prepare_edit(&mut harness, 0, "create(note)", "");
    prepare_edit(&mut harness, 0, "insert_text(note.body)", "");
    let RichEdit::MarkText(mark) = prepare_edit(&mut harness, 0, "mark_text(note.body)", "1a 1b ")
    else {
        panic!("the text is not empty");
    };
    harness.set_requirement(2, Requirement::Rejected);
    let marked_body = json!([{"text": "1a 1b ", "marks": {&mark.name: mark.value}}]);
    let outcomes =
        [json!("1a 1b "), marked_body].map(|body| harness.get_outcome(&create_state(body)));
    assert_eq!(outcomes[0], "pass");
    assert!(outcomes[1].ends_with("rejected_edit 2"), "{outcomes:?}");
}

#[test]
fn only_a_text_with_the_scope_per_field_has_marks() {
    let find_problem = |contract: &Contract| {
        RichTextModel::check_contract(contract)
            .err()
            .map(|error| error.problem)
    };
    assert_eq!(find_problem(&create_contract()), None);
    assert!(SchemaModel::check_contract(&create_contract()).is_err());
    let policy = ConflictPolicy {
        scope: ConflictScope::PerRow,
        ..ConflictPolicy::default()
    };
    let mut contract = Contract::from_rich_text_schema(
        Schema::new([create_collection().with_policy(policy)]).unwrap(),
    );
    assert_eq!(find_problem(&contract), None);
    contract
        .edit_kinds
        .insert(EditKind::Custom("mark_text(note.body)".into()));
    assert!(matches!(
        find_problem(&contract),
        Some(SchemaProblem::UnknownEditKind { .. })
    ));
    let accepts_policy = |field_type| {
        let field = Field::new("body", field_type).with_policy(FieldPolicy::MarksMaySpread);
        Schema::new([Collection::new("note", [field])]).is_ok()
    };
    let field_types = [FieldType::Text, FieldType::Counter, FieldType::Register];
    assert_eq!(field_types.map(accepts_policy), [true, false, false]);
}

#[test]
fn a_subscriber_that_lacks_a_parent_must_still_show_the_marks() {
    let subscription = Action::Subscribe(Subscribe {
        client: ClientId(1),
        notebook: NOTEBOOK,
        prefixes: Some(vec!["a".into()]),
    });
    let mut harness =
        Harness::<RichTextModel>::with_actions(&create_contract(), [subscription].into_iter());
    prepare_edit(&mut harness, 0, "create(note)", "");
    let query = Query {
        collection: "note".into(),
        field: "title".into(),
        prefixes: vec!["a".into()],
    };
    let body = json!([{"text": "1a ", "marks": {"bold": "on"}}]);
    let agreed_state = State::from([
        (
            ItemId(0),
            parse_item(json!({"title": "a", "body": body, "parent": 1})),
        ),
        (ItemId(1), parse_item(json!({"title": "b"}))),
    ]);
    let subset = State::from([(ItemId(0), parse_item(json!({"title": "a", "body": body})))]);
    assert_eq!(
        harness.model.select_subset(&query, &agreed_state, &subset),
        subset
    );
}
