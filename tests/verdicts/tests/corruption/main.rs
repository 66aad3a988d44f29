//! Corrupts one edit of a correct engine in each execution, and requires a failure unless the
//! specification allows the result.
//!
//! `CORRUPTION_SEEDS=START..END` replaces the sample of `quick` seeds. With `--no-capture`, each test
//! prints its counts by edit kind and by fault kind.

mod corruption;
mod history;
mod models;
#[path = "../../../../crates/syncsim-relay/tests/schema/replica.rs"]
mod replica;
#[path = "../../../../crates/syncsim-relay/tests/schema/sequence.rs"]
mod sequence;
mod specification;
mod subscriptions;
mod units;
mod wrapper;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use syncsim::model::rows::RowModel;
use syncsim::model::schema::Edit;
use syncsim::{Engine, EngineOptions, FaultKind, Seed};
use syncsim_core::id::StepId;
use syncsim_core::plan::{Action, Plan, Step, action};
use syncsim_core::random::RandomKey;
use syncsim_core::result::{Coverage, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::NullObserver;
use syncsim_correct_engines::CorrectEngine;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::ReferenceEngine;
use syncsim_relay::RelayEngine;

use crate::corruption::{Corruption, CorruptionKind, has_position};
use crate::history::{History, ObservedEdit};
use crate::models::ConvertibleModel;
use crate::specification::{Allowance, Specification};
use crate::subscriptions::SubscriptionRules;
use crate::wrapper::{UNTRANSLATABLE_EDIT, execute_with_corruption};

/// The corruptions of text are quadratic in its length.
const MAX_EDIT_BYTES: u32 = 12;
const READS_PER_CLIENT: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Classification {
    Detected,
    Allowed(Allowance),
    /// The execution passed, although the specification forbids its state.
    Hole,
}

fn choose_element<T>(key: RandomKey, elements: impl IntoIterator<Item = T>) -> Option<T> {
    let elements = Vec::from_iter(elements);
    let index = key.draw_below(elements.len() as u64) as usize;
    elements.into_iter().nth(index)
}

fn get_seeds(sample_size: u64) -> Range<u64> {
    let Ok(range) = std::env::var("CORRUPTION_SEEDS") else {
        return 0..sample_size;
    };
    let (start, end) = range
        .split_once("..")
        .expect("CORRUPTION_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Shortens the insertions, and adds reads so that each plan can reveal a hidden edit.
fn prepare_plan(mut plan: Plan) -> Plan {
    for step in &mut plan.steps {
        if let Action::Edit(intent) = &mut step.action {
            intent.size_bytes = intent.size_bytes.min(MAX_EDIT_BYTES);
        }
    }
    let mut id = plan.steps.iter().map(|step| step.id.0).max().unwrap();
    for client in &plan.clients {
        for index in 1..=READS_PER_CLIENT {
            id += 1;
            plan.steps.push(Step {
                id: StepId(id),
                at: VirtualTime((plan.barrier.0 - 1) / READS_PER_CLIENT * index),
                action: action::Read {
                    client: client.id,
                    message_count: 0,
                }
                .into(),
                process: None,
            });
        }
    }
    plan.steps.sort_by_key(|step| step.at);
    plan
}

/// Chooses an edit kind first, so that rare kinds are corrupted as often as frequent ones.
fn choose_corruption(
    history: &History,
    kind: CorruptionKind,
    key: RandomKey,
) -> Option<Corruption> {
    let mut edits_by_kind = BTreeMap::<&str, Vec<&ObservedEdit>>::new();
    for edit in &history.edits {
        edits_by_kind.entry(&edit.kind).or_default().push(edit);
    }
    let edits = choose_element(key.derive(0), edits_by_kind.into_values())?;
    let target = choose_element(key.derive(1), edits)?.clone();
    let mut item = target.edit.item;
    if kind == CorruptionKind::Misplace && !has_position(&target.edit.change) {
        let others = history.edits.iter().filter(|other| {
            other.notebook == target.notebook
                && other.edit.collection == target.edit.collection
                && other.edit.item != item
        });
        item = choose_element(key.derive(2), others)?.edit.item;
    }
    Some(Corruption { kind, target, item })
}

/// The counts of one row of the printed table.
type Counts = BTreeMap<Classification, u64>;

/// `saved_plans` are the JSON of plans whose corruptions once passed.
fn assert_no_holes<E: Engine<Model: ConvertibleModel>>(
    engine: E,
    seeds: impl Iterator<Item = u64>,
    saved_plans: &[&str],
    may_update_win: fn(&Edit) -> bool,
) {
    assert_no_holes_with_queries(engine, None, seeds, saved_plans, may_update_win);
}

/// With `queried_field`, only plans with a query are used. The wrapper applies it to that register.
fn assert_no_holes_with_queries<E: Engine<Model: ConvertibleModel>>(
    engine: E,
    queried_field: Option<&str>,
    seeds: impl Iterator<Item = u64>,
    saved_plans: &[&str],
    may_update_win: fn(&Edit) -> bool,
) {
    let scenario = Scenario::get_preset("quick").unwrap();
    let mut contract = engine.get_contract();
    let mut kinds = Vec::from(CorruptionKind::ALL);
    if queried_field.is_some() {
        contract.survived_faults.insert(FaultKind::Subscription);
    } else {
        kinds.retain(|&kind| kind != CorruptionKind::RevertOnSubscribers);
    }
    let engine = Rc::new(engine);
    let mut rows = BTreeMap::<String, Counts>::new();
    let mut holes = Vec::new();
    let plans = seeds
        .map(|seed| generate_plan(&scenario, &contract, Seed(seed)).unwrap())
        .filter(|plan| queried_field.is_none() || !plan.list_subscribers().is_empty())
        .chain((saved_plans.iter()).map(|json| serde_json::from_str(json).unwrap()));
    for plan in plans.map(prepare_plan) {
        let seed = plan.seed;
        let (baseline, baseline_recording) = execute_with_corruption(&engine, &plan, None);
        assert_eq!(baseline.outcome, Outcome::Pass, "seed {}", seed.0);
        for &kind in &kinds {
            let key = RandomKey::from_seed(seed)
                .derive_named("corruption")
                .derive(kind as u64);
            let Some(corruption) = choose_corruption(&baseline_recording.history, kind, key) else {
                continue;
            };
            let (result, recording) =
                execute_with_corruption(&engine, &plan, Some(corruption.clone()));
            let specification = Specification {
                plan: &plan,
                history: &recording.history,
                subscriptions: SubscriptionRules {
                    plan: &plan,
                    history: &recording.history,
                    queried_field: queried_field.unwrap_or_default(),
                },
                may_update_win,
            };
            let reads = recording.corrupted_reads.iter();
            // `None` is the lowest, so one forbidden read decides.
            let allowance = reads
                .map(|(time, item)| specification.find_allowance(&corruption, *time, item.as_ref()))
                .min();
            let classification = match (result.outcome, allowance) {
                (Outcome::HarnessError(error), _) => panic!("seed {}: {error:?}", seed.0),
                (Outcome::Fail(violation), _) if violation.kind.contains(UNTRANSLATABLE_EDIT) => {
                    continue;
                }
                (Outcome::Fail(_), _) => Classification::Detected,
                // The corruption changed no state, as when its item is deleted.
                (Outcome::Pass, None) => continue,
                (Outcome::Pass, Some(Some(allowance))) => Classification::Allowed(allowance),
                (Outcome::Pass, Some(None)) => {
                    let faults = baseline.coverage.fault_counts.keys();
                    let description = recording.describe_corruption(&corruption);
                    holes.push(format!(
                        "seed {}: {description}\n  faults: {faults:?}",
                        seed.0
                    ));
                    Classification::Hole
                }
            };
            let faults = baseline
                .coverage
                .fault_counts
                .keys()
                .filter(|name| !name.starts_with("fault_point"));
            let names = [
                "all".into(),
                format!("corruption {kind:?}"),
                format!("edit {}", corruption.target.kind),
            ];
            for name in names
                .into_iter()
                .chain(faults.map(|name| format!("fault {name}")))
            {
                *rows
                    .entry(name)
                    .or_default()
                    .entry(classification)
                    .or_default() += 1;
            }
        }
    }
    for (name, counts) in &rows {
        println!(
            "{name}: {} corruptions, {counts:?}",
            counts.values().sum::<u64>()
        );
    }
    assert!(
        holes.is_empty(),
        "forbidden states passed:\n{}",
        holes.join("\n")
    );
    for &kind in &kinds {
        let counts = &rows[&format!("corruption {kind:?}")];
        assert!(
            counts.contains_key(&Classification::Detected),
            "{kind:?}: {counts:?}"
        );
    }
}

#[test]
fn forbidden_corruptions_of_notes_are_reported() {
    let saved_plans = [include_str!("plans/own-text-deletion-after-restart.json")];
    assert_no_holes(
        ReferenceEngine::default(),
        // The first hides a tag in an offline tab, which a deletion cannot have reached. The second hides
        // the removal of a tag that was added twice. The third hides text in a re-created item whose
        // first version its author never had. The fourth restores a tag that was added once, although only
        // one of its removals may be lost.
        get_seeds(300).chain([81_004_411, 81_005_742, 81_000_822, 97_002_035]),
        &saved_plans,
        |_| false,
    );
}

#[test]
fn forbidden_corruptions_of_rows_are_reported() {
    let options = EngineOptions::from([("design".into(), "state_reupload".into())]);
    assert_no_holes(
        CorrectEngine::<RowModel>::configure(&options).unwrap(),
        // This hides an edit after a restart, minutes before its author is wiped and revoked.
        get_seeds(100).chain([97_002_092]),
        &[],
        |_| false,
    );
}

#[test]
fn forbidden_corruptions_of_notes_with_queries_are_reported() {
    assert_no_holes_with_queries(
        ReferenceEngine::default(),
        Some("title"),
        get_seeds(300),
        &[],
        |_| false,
    );
}

#[test]
fn forbidden_corruptions_of_rows_with_queries_are_reported() {
    let options = EngineOptions::from([("design".into(), "state_reupload".into())]);
    let engine = CorrectEngine::<RowModel>::configure(&options).unwrap();
    assert_no_holes_with_queries(engine, Some("name"), get_seeds(200), &[], |_| false);
}

#[test]
fn forbidden_corruptions_of_a_schema_with_queries_are_reported() {
    let engine = RelayEngine::<replica::Document>::configure(&EngineOptions::new()).unwrap();
    assert_no_holes_with_queries(
        engine,
        Some("name"),
        get_seeds(200),
        &[],
        may_update_win_in_schema,
    );
}

fn may_update_win_in_schema(deletion: &Edit) -> bool {
    deletion.collection == "folder" || deletion.field == "cards"
}

fn assert_no_schema_holes(seeds: impl Iterator<Item = u64>, saved_plans: &[&str]) {
    let engine = RelayEngine::<replica::Document>::configure(&EngineOptions::new());
    assert_no_holes(
        engine.unwrap(),
        seeds,
        saved_plans,
        may_update_win_in_schema,
    );
}

#[test]
fn forbidden_corruptions_of_a_schema_are_reported() {
    // These hide an own edit after a re-creation, under a shown parent, after the re-creation of an
    // item that another client deleted, and after one whose author restarted since its deletion.
    let hidden_edit_seeds = [1_371, 2_392, 20_867, 940_244];
    // These lose a move next to an element whose own neighbor was deleted concurrently.
    let lost_move_seeds = [31_202, 32_037];
    // These hide an increment of an element whose deletion has not arrived, a move after several own
    // moves, and an insertion after own removals and a restart.
    let hidden_list_edit_seeds = [81_000_830, 81_002_591, 81_005_925];
    // This reverts a move that the author of an insertion had read for an earlier edit.
    let reverted_move_seeds = [81_005_015];
    let seeds = get_seeds(300)
        .chain(hidden_list_edit_seeds)
        .chain(reverted_move_seeds)
        .chain(hidden_edit_seeds)
        .chain(lost_move_seeds);
    let saved_plans = [include_str!("plans/own-deletion-before-recreation.json")];
    assert_no_schema_holes(seeds, &saved_plans);
}

#[test]
fn presets_require_most_acknowledged_edits() {
    let engine = ReferenceEngine::default();
    for (preset, seed_count) in [("quick", 1_000), ("release", 20)] {
        let scenario = Scenario::get_preset(preset).unwrap();
        let mut coverage = Coverage::default();
        for seed in (0..seed_count).map(Seed) {
            let plan = generate_plan(&scenario, &engine.get_contract(), seed).unwrap();
            let result = execute_plan(&engine, &plan, Box::new(NullObserver));
            assert_eq!(result.outcome, Outcome::Pass, "{preset} seed {}", seed.0);
            coverage.merge(&result.coverage);
        }
        let Coverage {
            required_edit_count,
            checked_edit_count,
            excused_edit_counts,
            ..
        } = coverage;
        println!(
            "{preset}: {required_edit_count} required, {checked_edit_count} checked, excused {excused_edit_counts:?}"
        );
        assert!(required_edit_count > 4 * excused_edit_counts.values().sum::<u64>());
    }
}
