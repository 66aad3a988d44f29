use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use syncsim::model::notebook::TextOffset;

use super::*;

const NOTE: ItemId = ItemId(1);
const REPLICA_COUNT: usize = 3;

#[derive(Clone, Debug)]
enum Action {
    Insert(usize, String),
    Delete(usize, usize),
    SetTitle(String),
    SetTag(String, bool),
    /// Applies what another replica has applied, in that replica's order.
    Pull(usize),
}

#[derive(Clone, Default)]
struct TestReplica {
    document: Document,
    applied: Vec<Vec<u8>>,
}

impl TestReplica {
    fn apply_encoded(&mut self, encoded: &[u8]) {
        if !self.applied.iter().any(|other| other == encoded) {
            (self.document).apply_operation(&Operation::decode(encoded).unwrap());
            self.applied.push(encoded.to_vec());
        }
    }

    /// Asserts that the edit has the same effect as on a plain note.
    fn apply_edit(&mut self, author: usize, edit: &NoteEdit) {
        let expected = edit.apply_to(self.document.read_note(NOTE));
        let author = AuthorId([author as u8; 8]);
        let operation = self.document.create_operation(author, edit).unwrap();
        self.apply_encoded(&operation.encode());
        assert_eq!(self.document.read_note(NOTE), expected);
    }

    fn get_offset(&self, selector: usize) -> TextOffset {
        let body = self.document.read_note(NOTE).unwrap().body;
        let char_count = selector % (body.chars().count() + 1);
        TextOffset::default().advance_over(&String::from_iter(body.chars().take(char_count)))
    }
}

fn pull_operations(replicas: &mut [TestReplica], target: usize, source: usize) {
    for encoded in replicas[source].applied.clone() {
        replicas[target].apply_encoded(&encoded);
    }
}

fn apply_action(replicas: &mut [TestReplica], index: usize, action: Action) {
    let replica = &mut replicas[index];
    let note = NOTE;
    let edit = match action {
        Action::Insert(selector, text) => {
            let offset = replica.get_offset(selector);
            NoteEdit::InsertText { note, offset, text }
        }
        Action::Delete(first, second) => {
            let mut offsets = [first, second].map(|selector| replica.get_offset(selector));
            offsets.sort_by_key(|offset| offset.bytes);
            let [start, end] = offsets;
            NoteEdit::DeleteText { note, start, end }
        }
        Action::SetTitle(title) => NoteEdit::SetTitle { note, title },
        Action::SetTag(tag, true) => NoteEdit::AddTag { note, tag },
        Action::SetTag(tag, false) => NoteEdit::RemoveTag { note, tag },
        Action::Pull(source) => return pull_operations(replicas, index, source),
    };
    replica.apply_edit(index, &edit);
}

fn generate_action() -> impl Strategy<Value = Action> {
    prop_oneof![
        4 => (0..40_usize, "[a-zé😀]{1,6}").prop_map(|(at, text)| Action::Insert(at, text)),
        2 => (0..40_usize, 0..40_usize).prop_map(|(first, second)| Action::Delete(first, second)),
        1 => "[a-z]{3}".prop_map(Action::SetTitle),
        2 => ("[ab]", any::<bool>()).prop_map(|(tag, is_added)| Action::SetTag(tag, is_added)),
        2 => (0..REPLICA_COUNT).prop_map(Action::Pull),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn replicas_converge_in_any_causal_order(
        actions in prop::collection::vec((0..REPLICA_COUNT, generate_action()), 1..60),
    ) {
        let mut first = TestReplica::default();
        first.apply_edit(0, &NoteEdit::CreateNote { note: NOTE, title: "title".into() });
        let mut replicas = vec![first; REPLICA_COUNT];
        for (index, action) in actions {
            apply_action(&mut replicas, index, action);
        }
        for target in 0..REPLICA_COUNT {
            for source in 0..REPLICA_COUNT {
                pull_operations(&mut replicas, target, source);
            }
        }
        let snapshot = postcard::to_stdvec(&replicas[0].document).unwrap();
        let expected = postcard::from_bytes::<Document>(&snapshot).unwrap().read_note(NOTE);
        for replica in &replicas {
            prop_assert_eq!(&replica.document.read_note(NOTE), &expected);
        }
    }
}

#[test]
fn deletion_that_waits_for_a_lost_creation_spares_a_new_one() {
    let create_note = |title: &str| NoteEdit::CreateNote {
        note: NOTE,
        title: title.into(),
    };
    let mut author = TestReplica::default();
    author.apply_edit(0, &create_note("lost"));
    author.apply_edit(0, &NoteEdit::DeleteNote { note: NOTE });
    let mut replica = TestReplica::default();
    replica.apply_encoded(&author.applied[1]);
    replica.apply_edit(1, &create_note("new"));
    replica.apply_encoded(&author.applied[0]);
    assert_eq!(replica.document.read_note(NOTE).unwrap().title, "new");
}
