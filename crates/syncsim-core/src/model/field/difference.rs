//! Explains how two versions of an item differ.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::atom::split_tokens;
use super::tree::describe_parent;
use super::{FieldState, Fields};
use crate::contract::schema::{Collection, Field, FieldType};
use crate::id::EditId;
use crate::model::Difference;
use crate::model::history::{parse_edit_id, quote_text};
use crate::model::record::Record;
use crate::model::rich_text::span::describe_first_difference;
use crate::model::schema::item::Element;

/// The number of equal tokens that a text's diff shows on each side of the differing ones.
const CONTEXT_TOKEN_COUNT: usize = 2;
const SHOWN_ELEMENT_COUNT: usize = 6;

pub(in crate::model) fn describe_items<I: Record>(
    collections: &[Rc<Collection>],
    fields: Option<&Fields<I>>,
    first: &I,
    second: &I,
) -> Difference {
    let mut difference = Difference::default();
    let collection = fields.map(|fields| &*fields.collection);
    let collection =
        (collection.or_else(|| first.find_collection(collections))).unwrap_or(&collections[0]);
    for (index, field) in collection.fields.iter().enumerate() {
        let state = fields.map(|fields| &fields.states[index]);
        describe_field(&mut difference, field, state, [first, second]);
    }
    let [first, second] = [first, second].map(|item| item.describe_undeclared_part(collection));
    if first != second {
        let [first, second] = [first, second].map(|part| part.unwrap_or_else(|| "nothing".into()));
        difference.add_field("undeclared", first, second, None);
    }
    difference
}

fn describe_field<I: Record>(
    difference: &mut Difference,
    field: &Field,
    state: Option<&FieldState>,
    items: [&I; 2],
) {
    let name = &field.name;
    match field.field_type {
        FieldType::Register => {
            let [first, second] = items.map(|item| item.read_string(field).to_owned());
            let edit = match state {
                Some(FieldState::Register(register)) => {
                    register.find_last_write(&[&first, &second])
                }
                _ => None,
            };
            if first != second {
                difference.add_field(name, quote_text(&first), quote_text(&second), edit);
            }
        }
        FieldType::Set => describe_sets(
            difference,
            name,
            items.map(|item| item.read_set(field).collect()),
        ),
        FieldType::Counter => {
            let [first, second] = items.map(|item| item.read_counter(field));
            let edit = match state {
                Some(FieldState::Counter(counter)) => {
                    counter.find_differing_increment(first, second)
                }
                _ => None,
            };
            if first != second {
                difference.add_field(name, first, second, edit);
            }
        }
        FieldType::Text => {
            describe_texts(difference, name, items.map(|item| item.read_string(field)));
            if I::HAS_RICH_TEXT && items[0].read_string(field) == items[1].read_string(field) {
                let spans = items.map(|item| item.read_spans(field));
                if let Some([first, second]) = describe_first_difference([&spans[0], &spans[1]]) {
                    difference.add_field(&format!("marks of {name}"), first, second, None);
                }
            }
        }
        FieldType::List(_) => {
            describe_lists(difference, name, items.map(|item| item.read_list(field)))
        }
        FieldType::Reference(_) => {
            let [first, second] = items.map(|item| item.read_parent(field));
            let edit = match state {
                Some(FieldState::Parent(parent)) => {
                    parent.register.find_last_write(&[&first, &second])
                }
                _ => None,
            };
            if first != second {
                let [first, second] = [first, second].map(|parent| describe_parent(field, parent));
                difference.add_field(name, first, second, edit);
            }
        }
    }
}

/// Each set is ascending, and may have duplicates.
fn describe_sets(difference: &mut Difference, name: &str, [first, second]: [Vec<&String>; 2]) {
    let count = |set: &[&String], value| set.iter().filter(|&&other| other == value).count();
    let extras = [(&first, &second), (&second, &first)].map(|(set, other)| {
        let extra_values = set
            .iter()
            .filter(|&&value| count(set, value) > count(other, value));
        extra_values.map(|value| value.as_str()).collect::<Vec<_>>()
    });
    if let Some(value) = extras.iter().flatten().min() {
        let [first, second] = [0, 1].map(|index| quote_text(&extras[index].join(", ")));
        difference.add_field(
            &format!("extra {name}"),
            first,
            second,
            parse_edit_id(value),
        );
    }
}

/// Shows a few elements, from the first that differs.
fn describe_lists(difference: &mut Difference, name: &str, lists: [&[Element]; 2]) {
    let pairs = lists[0].iter().zip(lists[1]);
    let start = pairs.take_while(|(first, second)| first == second).count();
    let [first, second] = lists.map(|list| &list[start..]);
    let is_missing =
        |element: &&Element, list: &[Element]| list.iter().all(|other| other.id != element.id);
    let witness = (first.iter().find(|element| is_missing(element, second)))
        .or_else(|| second.iter().find(|element| is_missing(element, first)))
        .or(first.first());
    let describe_element = |element: &Element| match element.value.as_str() {
        "" => format!("{}: {}", element.id, element.counter),
        value => format!("{}: {}", element.id, quote_text(value)),
    };
    if let Some(witness) = witness.or(second.first()) {
        let [first, second] = [first, second].map(|list| {
            let elements: Vec<_> = list
                .iter()
                .take(SHOWN_ELEMENT_COUNT)
                .map(describe_element)
                .collect();
            format!("[{}]", elements.join(", "))
        });
        difference.add_field(
            &format!("{name} from index {start}"),
            first,
            second,
            Some(EditId(witness.id)),
        );
    }
}

fn describe_texts(difference: &mut Difference, name: &str, [first, second]: [&str; 2]) {
    if first == second {
        return;
    }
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
    let field = format!("{name} from byte {}", first[..start].concat().len());
    let edit = token.and_then(|token| parse_edit_id(token));
    difference.add_field(&field, first_excerpt, second_excerpt, edit);
}
