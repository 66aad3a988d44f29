//! Explains how two versions of a note differ.

use std::collections::BTreeSet;

use super::Note;
use super::atom::split_tokens;
use super::fields::NoteFields;
use super::tree::describe_parent;
use crate::model::Difference;
use crate::model::history::{parse_edit_id, quote_text};

/// The number of equal tokens that a body's diff shows on each side of the differing ones.
const CONTEXT_TOKEN_COUNT: usize = 2;

pub(super) fn describe_notes(
    fields: Option<&NoteFields>,
    first: &Note,
    second: &Note,
) -> Difference {
    let mut difference = Difference::default();
    if first.title != second.title {
        let titles = [&first.title, &second.title];
        let edit = fields.and_then(|fields| fields.title.find_last_write(&titles));
        difference.add_field("title", quote_text(titles[0]), quote_text(titles[1]), edit);
    }
    if let Some(tag) = first.tags.symmetric_difference(&second.tags).next() {
        let [first_only, second_only] = [(first, second), (second, first)].map(|(note, other)| {
            let tags: Vec<&str> = note
                .tags
                .difference(&other.tags)
                .map(|tag| &**tag)
                .collect();
            quote_text(&tags.join(", "))
        });
        difference.add_field("extra tags", first_only, second_only, parse_edit_id(tag));
    }
    if first.counter != second.counter {
        let edit = fields.and_then(|fields| {
            fields
                .counter
                .find_differing_increment(first.counter, second.counter)
        });
        difference.add_field("counter", first.counter, second.counter, edit);
    }
    if first.parent != second.parent {
        let parents = [&first.parent, &second.parent];
        let edit = fields.and_then(|fields| fields.parent.find_last_write(&parents));
        let [first, second] = parents.map(describe_parent);
        difference.add_field("parent", first, second, edit);
    }
    if first.body != second.body {
        describe_bodies(&mut difference, &first.body, &second.body);
    }
    difference
}

fn describe_bodies(difference: &mut Difference, first: &str, second: &str) {
    let [first, second] = [first, second].map(|body| split_tokens(body).collect::<Vec<_>>());
    let is_equal = |pair: &(&&str, &&str)| pair.0 == pair.1;
    let prefix_count = first.iter().zip(&second).take_while(is_equal).count();
    let [first_rest, second_rest] = [&first, &second].map(|tokens| &tokens[prefix_count..]);
    let reversed_pairs = first_rest.iter().rev().zip(second_rest.iter().rev());
    let suffix_count = reversed_pairs.take_while(is_equal).count();

    // The witness is a token that only one version has, or else the first that has moved.
    let [first_set, second_set] =
        [first_rest, second_rest].map(|tokens| tokens.iter().collect::<BTreeSet<_>>());
    let token = (first_set.symmetric_difference(&second_set).next().copied())
        .or(first_rest.first())
        .or(second_rest.first());

    let start = prefix_count.saturating_sub(CONTEXT_TOKEN_COUNT);
    let [first_excerpt, second_excerpt] = [&first, &second].map(|tokens| {
        let end = tokens.len() - suffix_count.saturating_sub(CONTEXT_TOKEN_COUNT);
        quote_text(&tokens[start..end].concat())
    });
    let field = format!("body from byte {}", first[..start].concat().len());
    let edit = token.and_then(|token| parse_edit_id(token));
    difference.add_field(&field, first_excerpt, second_excerpt, edit);
}
