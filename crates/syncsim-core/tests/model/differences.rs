//! The diffs that the oracles which compare clients show.

use syncsim_core::contract::ConflictPolicy;
use syncsim_core::contract::EditKind::*;
use syncsim_core::id::{EditId, ItemId};
use syncsim_core::model::Model;

use crate::notebook_checks::{change_note, run_sequence};

const NOTE: ItemId = ItemId(0);

#[test]
fn a_difference_shows_the_field_and_the_edit() {
    let kinds = [
        SetTitle,
        SetTag,
        IncrementCounter,
        InsertText,
        InsertText,
        DeleteNote,
    ];
    let (harness, states) = run_sequence(ConflictPolicy::default(), &kinds.map(|kind| (kind, 0)));
    let expected_lines = [
        ["- title: \"title-0\"", "+ title: \"title-1\""],
        ["- extra tags: \"\"", "+ extra tags: \"tag-2\""],
        ["- counter: 0", "+ counter: 1"],
        ["- body from byte 0: \"\"", "+ body from byte 0: \"4a 4b \""],
        [
            "- body from byte 0: \"4a 4b \"",
            "+ body from byte 0: \"4a 4b 5a 5b \"",
        ],
        ["- note 0: present", "+ note 0: absent"],
    ];
    for (index, lines) in expected_lines.iter().enumerate() {
        let [first, second] = [index, index + 1].map(|index| states[index].get(&NOTE));
        let difference = harness.model.describe_difference(NOTE, first, second);
        assert_eq!(difference.lines, lines);
        assert_eq!(difference.edit, Some(EditId(index as u32 + 1)));
    }
}

#[test]
fn the_diff_of_long_bodies_is_bounded() {
    let (harness, states) = run_sequence(ConflictPolicy::default(), &[]);
    let [first, second] = ["", "2a "].map(|atom| {
        let body = format!("{}{}", "1a ".repeat(1_000), atom.repeat(1_000));
        change_note(&states[0], 0, |note| note.body = body)
    });
    let difference = (harness.model).describe_difference(NOTE, first.get(&NOTE), second.get(&NOTE));
    assert_eq!(difference.lines[0], "- body from byte 2994: \"1a 1a \"");
    assert!(difference.lines[1].ends_with("... (3006 bytes)"));
    assert!(difference.lines[1].len() < 200);
    assert_eq!(difference.edit, Some(EditId(2)));
}
