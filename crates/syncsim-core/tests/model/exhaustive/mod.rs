//! The production checker must accept exactly the final states that the specification accepts.

mod generator;
mod history;
mod rich_text;
mod specification;

use std::collections::BTreeMap;

use syncsim_core::contract::ConflictScope;
use syncsim_core::engine::Query;
use syncsim_core::id::{ClientId, Seed};
use syncsim_core::model::schema::{ElementType, Field, FieldPolicy, FieldType, SchemaModel};
use syncsim_core::random::RandomKey;

use self::generator::{
    COLLECTION, RandomSource, compute_correct_subsets, draw_subscribers, generate_candidates,
    generate_history,
};
use self::history::{FIELD, History, State, TITLE, has_prefix};
use crate::generated_policies::list_policies;

/// Set this environment variable to the number of histories of each test.
const HISTORY_COUNT_VARIABLE: &str = "MODEL_HISTORY_COUNT";
const DEFAULT_HISTORY_COUNT: u64 = 6_000;

fn get_history_count() -> u64 {
    std::env::var(HISTORY_COUNT_VARIABLE)
        .map_or(DEFAULT_HISTORY_COUNT, |text| text.parse().unwrap())
}

fn assert_checkers_agree(field: &Field) {
    assert_checkers_agree_on_histories(field, |_| BTreeMap::new());
}

fn assert_checkers_agree_on_histories(
    field: &Field,
    draw_subscribers: fn(&mut RandomSource) -> BTreeMap<ClientId, Vec<String>>,
) {
    let history_count = get_history_count();
    let mut policies = list_policies();
    policies.retain(|policy| policy.scope == ConflictScope::PerField);
    // Only the scope per field has rules for each type, so it gets half of the histories.
    if field.policy.is_none() {
        policies.extend(list_policies());
    }
    let mut verdict_counts = [0_u64; 2];
    let mut disagreements = Vec::new();
    for (seed, &policy) in (0..history_count).zip(policies.iter().cycle()) {
        let mut random = RandomSource(RandomKey::from_seed(Seed(seed)));
        let subscribers = draw_subscribers(&mut random);
        let (history, mut harness) = generate_history(field, policy, subscribers, &mut random);
        let candidates = generate_candidates(&history, &mut random);
        for prefixes in history.subscribers.values() {
            assert_subset_rules_agree(&history, &harness.model, prefixes, &candidates);
        }
        for state in candidates {
            let is_allowed = specification::allows_state(&history, &state);
            verdict_counts[usize::from(is_allowed)] += 1;
            let result = harness
                .check_state(&state)
                .map_err(|violation| violation.message);
            if result.is_ok() != is_allowed {
                disagreements.push(format!(
                    "seed {seed}, {policy:?}:\n{}final state {}\nspecification allows it: {is_allowed}; production checker: {result:?}",
                    history.describe_events(),
                    serde_json::json!(state),
                ));
            }
        }
    }
    println!(
        "{:?}: {verdict_counts:?} forbidden and allowed states",
        field.field_type
    );
    if let Some(shortest) = disagreements.iter().min_by_key(|text| text.len()) {
        panic!("{} disagreements, such as {shortest}", disagreements.len());
    }
    assert!(
        verdict_counts.iter().all(|&count| count > history_count),
        "{verdict_counts:?}"
    );
}

/// The first of `candidates` is the state of a correct replica of the whole notebook.
fn assert_subset_rules_agree(
    history: &History,
    model: &SchemaModel,
    prefixes: &Vec<String>,
    candidates: &[State],
) {
    let query = Query {
        collection: COLLECTION.into(),
        field: TITLE.into(),
        prefixes: prefixes.clone(),
    };
    let agreed = &candidates[0];
    let filter_state = |state: &State| {
        let mut subset = state.clone();
        subset.retain(|_, item| has_prefix(item, prefixes));
        subset
    };
    let correct_subsets = compute_correct_subsets(history, prefixes);
    let other_subsets = candidates
        .iter()
        .flat_map(|state| [state.clone(), filter_state(state)]);
    for subset in correct_subsets.iter().cloned().chain(other_subsets) {
        let is_allowed = specification::allows_subset(history, prefixes, agreed, &subset);
        let is_accepted = model.select_subset(&query, agreed, &subset) == subset;
        assert!(
            is_accepted == is_allowed && (is_allowed || !correct_subsets.contains(&subset)),
            "{}{query}; agreed state {}; subset {}; allowed: {is_allowed}; accepted: {is_accepted}",
            history.describe_events(),
            serde_json::json!(agreed),
            serde_json::json!(subset),
        );
    }
}

#[test]
fn checkers_agree_on_the_registers_and_sets_of_subscribers() {
    for field_type in [FieldType::Register, FieldType::Set] {
        assert_checkers_agree_on_histories(&Field::new(FIELD, field_type), draw_subscribers);
    }
}

#[test]
fn checkers_agree_on_the_references_of_subscribers() {
    let field = Field::new(FIELD, FieldType::Reference(COLLECTION.into()));
    assert_checkers_agree_on_histories(&field, draw_subscribers);
}

#[test]
fn checkers_agree_on_registers() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::Register));
}

#[test]
fn checkers_agree_on_sets() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::Set));
}

#[test]
fn checkers_agree_on_counters() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::Counter));
}

#[test]
fn checkers_agree_on_text() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::Text));
}

#[test]
fn checkers_agree_on_lists_of_registers() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::List(ElementType::Register)));
}

#[test]
fn checkers_agree_on_lists_of_counters() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::List(ElementType::Counter)));
}

#[test]
fn checkers_agree_on_lists_whose_updates_may_win() {
    let field = Field::new(FIELD, FieldType::List(ElementType::Register));
    assert_checkers_agree(&field.with_policy(FieldPolicy::UpdateMayWin));
}

#[test]
fn checkers_agree_on_references() {
    assert_checkers_agree(&Field::new(FIELD, FieldType::Reference(COLLECTION.into())));
}
