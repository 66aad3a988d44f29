//! The production checker must accept exactly the final states that the specification accepts.

mod generator;
mod history;
mod specification;

use syncsim_core::contract::ConflictScope;
use syncsim_core::id::Seed;
use syncsim_core::model::schema::{ElementType, Field, FieldPolicy, FieldType};
use syncsim_core::random::RandomKey;

use self::generator::{COLLECTION, RandomSource, generate_candidates, generate_history};
use self::history::FIELD;
use crate::generated_policies::list_policies;

/// Set this environment variable to the number of histories of each test.
const HISTORY_COUNT_VARIABLE: &str = "MODEL_HISTORY_COUNT";
const DEFAULT_HISTORY_COUNT: u64 = 6_000;

fn assert_checkers_agree(field: &Field) {
    let history_count = std::env::var(HISTORY_COUNT_VARIABLE)
        .map_or(DEFAULT_HISTORY_COUNT, |text| text.parse().unwrap());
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
        let (history, mut harness) = generate_history(field, policy, &mut random);
        for state in generate_candidates(&history, &mut random) {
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
