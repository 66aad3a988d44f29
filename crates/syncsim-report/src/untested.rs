//! What a campaign never exercised, so that a pass is not taken for more than it shows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim_core::contract::{AcknowledgementLevel, Check, EditKind, FaultKind};
use syncsim_core::result::{
    Coverage, SETTLED_INVARIANTS_CHECK, UNDECODED_VALUES_COUNTER, UNJUDGED_CREATIONS_COUNTER,
    VALUELESS_MESSAGES_COUNTER,
};
use syncsim_generator::scenario::Scenario;
use syncsim_generator::{is_fault_stated, list_disabled_features};
use syncsim_runner::EngineDescription;

use crate::text::join_items;

const NOT_DECLARED: &str = "not declared in the contract";
const NOT_IN_SCENARIO: &str = "not in the scenario";
const NEVER_FIRED: &str = "never fired";
const OLDER_BUILD: &str = "unknown to the syncsim that made the build";
/// The counters of what a check could not judge, with their reasons.
const UNJUDGED_COUNTERS: [(&str, &str); 2] = [
    (
        VALUELESS_MESSAGES_COUNTER,
        "a message without a searchable value may be a heartbeat or an encoded leak",
    ),
    (
        UNJUDGED_CREATIONS_COUNTER,
        "needs an edit kind that updates the created items",
    ),
];

/// A fault, edit kind or check that took effect in no execution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntestedFeature {
    pub category: FeatureCategory,
    pub name: String,
    pub reason: String,
    /// The kind of client for which it is untested, if another kind may have tested it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_kind: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FeatureCategory {
    Check,
    AcknowledgementLevel,
    Fault,
    FaultPoint,
    EditKind,
    /// A "sometimes" assertion of the engine.
    Assertion,
    /// A key or a phase of the scenario.
    ScenarioKey,
}

impl FeatureCategory {
    pub fn get_noun(self) -> &'static str {
        match self {
            Self::Check => "check",
            Self::AcknowledgementLevel => "acknowledgement level",
            Self::Fault => "fault",
            Self::FaultPoint => "fault point",
            Self::EditKind => "edit kind",
            Self::Assertion => "assertion",
            Self::ScenarioKey => "scenario key",
        }
    }
}

/// Names and reasons.
type Entries = Vec<(String, &'static str)>;

/// Lists what took effect in none of the executions that `coverage` sums up.
pub fn list_untested_features(
    scenario: &Scenario,
    engine: &EngineDescription,
    coverage: &Coverage,
) -> Vec<UntestedFeature> {
    if engine.contract.client_kinds.is_empty() {
        return list_client_features(scenario, engine, coverage);
    }
    let mut kind_features = Vec::new();
    for (name, contract) in engine.contract.list_kind_contracts() {
        let engine = EngineDescription {
            contract,
            ..engine.clone()
        };
        let mut own_coverage = coverage.clone();
        if !engine.contract.resumes_acknowledgements {
            // Only other kinds have counted it.
            own_coverage
                .check_counts
                .remove(&Check::ResumedAcknowledgement.to_string());
        }
        for &fault in FaultKind::KNOWN {
            let count = coverage
                .fault_counts
                .get(&Coverage::format_kind_key(fault, name));
            own_coverage
                .fault_counts
                .insert(fault.to_string(), count.copied().unwrap_or(0));
        }
        kind_features.push((name, list_client_features(scenario, &engine, &own_coverage)));
    }
    // What is untested for every kind, and for the same reason, is listed once.
    let mut features = kind_features[0].1.clone();
    features.retain(|feature| kind_features.iter().all(|kind| kind.1.contains(feature)));
    for (name, mut own_features) in kind_features {
        own_features.retain(|feature| !features.contains(feature));
        features.extend(own_features.into_iter().map(|feature| UntestedFeature {
            client_kind: Some(name.to_owned()),
            ..feature
        }));
    }
    features
}

/// Like [`list_untested_features`], for an `engine` with one kind of client.
fn list_client_features(
    scenario: &Scenario,
    engine: &EngineDescription,
    coverage: &Coverage,
) -> Vec<UntestedFeature> {
    let categories = [
        (FeatureCategory::Check, list_checks(engine, coverage)),
        (FeatureCategory::AcknowledgementLevel, list_levels(engine)),
        (
            FeatureCategory::Fault,
            list_faults(scenario, engine, coverage),
        ),
        (
            FeatureCategory::FaultPoint,
            list_fault_points(engine, coverage),
        ),
        (FeatureCategory::EditKind, list_edit_kinds(engine, coverage)),
        (FeatureCategory::Assertion, list_assertions(coverage)),
        (
            FeatureCategory::ScenarioKey,
            list_scenario_keys(scenario, engine),
        ),
    ];
    let mut features = Vec::new();
    for (category, entries) in categories {
        features.extend(entries.into_iter().map(|(name, reason)| UntestedFeature {
            category,
            name,
            reason: reason.to_owned(),
            client_kind: None,
        }));
    }
    features
}

/// Returns one line for each kind of client, category and reason.
pub fn describe_untested_features(features: &[UntestedFeature]) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for feature in features {
        let key = (
            feature.client_kind.as_deref(),
            feature.category,
            &feature.reason,
        );
        groups.entry(key).or_default().push(&feature.name);
    }
    let describe_group =
        |((kind, category, reason), names): ((Option<&str>, FeatureCategory, _), Vec<_>)| {
            let plural = if names.len() == 1 { "" } else { "s" };
            let noun = category.get_noun();
            let clients = kind.map_or_else(String::new, |name| format!(" of {name} clients"));
            format!(
                "Untested {noun}{plural}{clients} ({reason}): {}",
                join_items(names)
            )
        };
    groups.into_iter().map(describe_group).collect()
}

/// Returns true if no execution had an edit whose loss an oracle would have noticed.
pub fn has_checked_nothing(engine: &EngineDescription, coverage: &Coverage) -> bool {
    // Coverage is summed over first executions, which a farm may lose and replace with second ones.
    if *coverage == Coverage::default() {
        return false;
    }
    if engine.counts_checked_edits() {
        coverage.checked_edit_count == 0
    } else {
        coverage.required_edit_count == 0
    }
}

/// Returns every edit kind that the engine's model offers, unless that model is its own.
fn is_counted(counts: &BTreeMap<String, u64>, name: &str) -> bool {
    counts.get(name).is_some_and(|&count| count > 0)
}

fn list_checks(engine: &EngineDescription, coverage: &Coverage) -> Entries {
    let missing_checks = engine.unknown_members.list_missing_checks();
    let mut entries: Entries = (missing_checks.iter())
        .map(|&name| (name.to_owned(), OLDER_BUILD))
        .collect();
    if engine.checks_convergence_only {
        let reason = "the model checks only convergence";
        entries.extend(["durability", "model"].map(|name| (name.to_owned(), reason)));
    } else if has_checked_nothing(engine, coverage) {
        entries.push(("durability".to_owned(), "had nothing to judge"));
    }
    if coverage.check_counts.get(SETTLED_INVARIANTS_CHECK) == Some(&0) {
        let reason = "no execution settled with every device on the newest build";
        entries.push((SETTLED_INVARIANTS_CHECK.to_owned(), reason));
    }
    for &check in Check::ALL {
        let name = check.to_string();
        let reason = match coverage.check_counts.get(&name) {
            _ if missing_checks.contains(&name.as_str()) => continue,
            _ if !engine.contract.is_check_enabled(check) => "switched off by the contract",
            Some(_)
                if check == Check::Isolation
                    && coverage.check_counts.contains_key(UNDECODED_VALUES_COUNTER) =>
            {
                "some or all messages carry values in an encoding that it cannot search"
            }

            Some(1..) => continue,
            None if check == Check::ResumedAcknowledgement
                && !engine.contract.resumes_acknowledgements =>
            {
                "needs `resumes_acknowledgements` in the contract"
            }
            None if check == Check::Isolation && !engine.contract.isolates_notebooks => {
                "needs `isolates_notebooks` in the contract"
            }
            None if check == Check::InterleavedText && !engine.contract.forbids_interleaving => {
                "needs `forbids_interleaving` in the contract"
            }
            None if check == Check::SyncStatus => {
                "no client called `report_sync_status`, or no execution reached the check"
            }
            Some(0) => "had nothing to judge",
            None => "not applicable to this model or contract, or never reached",
        };
        entries.push((name, reason));
    }
    for (name, reason) in UNJUDGED_COUNTERS {
        if is_counted(&coverage.check_counts, name) {
            entries.push((name.to_owned(), reason));
        }
    }
    entries
}

fn list_levels(engine: &EngineDescription) -> Entries {
    [AcknowledgementLevel::Local, AcknowledgementLevel::Backend]
        .into_iter()
        .filter(|level| !engine.contract.acknowledgement_levels.contains(level))
        .map(|level| (level.to_string(), NOT_DECLARED))
        .collect()
}

fn list_faults(scenario: &Scenario, engine: &EngineDescription, coverage: &Coverage) -> Entries {
    let disabled_kinds = list_disabled_features(scenario, &engine.contract).fault_kinds;
    let get_reason = |kind| {
        if let Some(reason) = engine.contract.find_missing_declaration(kind) {
            reason
        } else if !engine.contract.survived_faults.contains(&kind) {
            NOT_DECLARED
        } else if disabled_kinds.contains(&kind) {
            "impossible on the contract's transport"
        } else if !is_fault_stated(scenario, kind) {
            NOT_IN_SCENARIO
        } else {
            NEVER_FIRED
        }
    };
    // No contract has to declare pauses. An engine without them has no threads that could race.
    let has_threads = engine
        .contract
        .survived_faults
        .contains(&FaultKind::ThreadPause);
    (FaultKind::KNOWN.iter())
        .filter(|&&kind| kind != FaultKind::ThreadPause || has_threads)
        .map(|&kind| (kind.to_string(), get_reason(kind)))
        .filter(|(name, _)| !is_counted(&coverage.fault_counts, name))
        .collect()
}

fn list_fault_points(engine: &EngineDescription, coverage: &Coverage) -> Entries {
    (engine.contract.fault_points.iter())
        .filter(|name| !is_counted(&coverage.fault_counts, &format!("fault_point:{name}")))
        .map(|name| (name.clone(), NEVER_FIRED))
        .collect()
}

fn list_edit_kinds(engine: &EngineDescription, coverage: &Coverage) -> Entries {
    let declared_kinds = &engine.contract.edit_kinds;
    let counts_edits = !engine.unknown_members.contains("Coverage", "edit_counts");
    let kinds: BTreeSet<_> = &engine.list_model_kinds() | declared_kinds;
    let find_reason = |kind: &EditKind| {
        if !declared_kinds.contains(kind) {
            return Some(NOT_DECLARED);
        }
        (counts_edits && !is_counted(&coverage.edit_counts, &kind.to_string()))
            .then_some("never made, or always rejected")
    };
    (kinds.iter())
        .filter_map(|kind| Some((kind.to_string(), find_reason(kind)?)))
        .collect()
}

fn list_assertions(coverage: &Coverage) -> Entries {
    (coverage.sometimes_counts.iter())
        .filter(|&(_, &count)| count == 0)
        .map(|(name, _)| (name.clone(), "never reached"))
        .collect()
}

fn list_scenario_keys(scenario: &Scenario, engine: &EngineDescription) -> Entries {
    let allows_suspension = (engine.contract.survived_faults).contains(&FaultKind::Suspension);
    let phases = (scenario
        .list_unreached_phases(allows_suspension)
        .into_iter())
    .map(|index| (format!("phases.{index}"), "reached by no plan"));
    let keys = engine.unknown_members.list_ignored_scenario_keys(scenario);
    // The category of edit kinds has those that the model knows.
    let model_kinds = engine.list_model_kinds();
    let weights = (list_disabled_features(scenario, &engine.contract)
        .edit_kinds
        .into_iter())
    .filter(|kind| matches!(kind, EditKind::Custom(_)) && !model_kinds.contains(kind))
    .map(|kind| {
        (
            format!("workload.custom_edit_weights.{kind}"),
            "no edit kind of the engine",
        )
    });
    (phases.chain(weights))
        .chain(keys.into_iter().map(|key| (key, OLDER_BUILD)))
        .collect()
}

#[cfg(test)]
mod tests {
    use syncsim_core::contract::Contract;
    use syncsim_runner::ContainmentLevel;

    use super::*;

    fn count_all(names: impl IntoIterator<Item = impl ToString>) -> BTreeMap<String, u64> {
        names
            .into_iter()
            .map(|name| (name.to_string(), 1))
            .collect()
    }

    #[test]
    fn each_feature_without_an_effect_is_listed_with_its_reason() {
        let mut scenario = Scenario::get_preset("release").unwrap();
        let edit_kinds = EditKind::list_model_kinds("notebook");
        let mut coverage = Coverage {
            fault_counts: count_all(FaultKind::KNOWN),
            edit_counts: count_all(&edit_kinds),
            check_counts: count_all(Check::ALL),
            checked_edit_count: 1,
            ..Coverage::default()
        };
        let mut engine = EngineDescription {
            unknown_members: Default::default(),
            engine_name: "notes".into(),
            model_name: "notebook".into(),
            checks_convergence_only: false,
            contract: Contract {
                edit_kinds,
                ..Contract::default()
            },
            platform: "x86_64-linux".into(),
            containment_level: ContainmentLevel::Full,
        };
        assert_eq!(list_untested_features(&scenario, &engine, &coverage), []);

        for name in [VALUELESS_MESSAGES_COUNTER, UNJUDGED_CREATIONS_COUNTER] {
            let mut coverage = coverage.clone();
            coverage.check_counts.insert(name.into(), 1);
            let features = list_untested_features(&scenario, &engine, &coverage);
            assert_eq!(
                Vec::from_iter(features.iter().map(|feature| &feature.name)),
                [name]
            );
        }

        let mut misspelled_scenario = scenario.clone();
        let weight = syncsim_core::distribution::Distribution::Constant(1);
        (misspelled_scenario.workload.custom_edit_weights).insert("recreate_itme".into(), weight);
        let features = list_untested_features(&misspelled_scenario, &engine, &coverage);
        assert_eq!(
            describe_untested_features(&features),
            [
                "Untested scenario key (no edit kind of the engine): workload.custom_edit_weights.recreate_itme"
            ]
        );

        let contract = &mut engine.contract;
        contract.disabled_checks.insert(Check::ReadRegressed);
        coverage.check_counts.insert("invalid_read".into(), 0);
        (coverage.check_counts).insert(SETTLED_INVARIANTS_CHECK.into(), 0);
        contract
            .acknowledgement_levels
            .remove(&AcknowledgementLevel::Backend);
        contract.survived_faults.remove(&FaultKind::Wipe);
        scenario.devices.restore_count = Scenario::default().devices.restore_count;
        for name in ["wipe", "restore", "offline", "torn_write"] {
            coverage.fault_counts.remove(name);
        }
        contract.fault_points = ["a".into(), "b".into()].into();
        coverage.fault_counts.insert("fault_point:a".into(), 3);
        contract.edit_kinds.remove(&EditKind::MoveNote);
        coverage.edit_counts.remove("set_tag");
        coverage.sometimes_counts.insert("retried".into(), 0);
        let features = list_untested_features(&scenario, &engine, &coverage);
        assert_eq!(
            describe_untested_features(&features),
            [
                "Untested check (had nothing to judge): invalid_read",
                "Untested check (no execution settled with every device on the newest build): settled_invariants",
                "Untested check (switched off by the contract): read_regressed",
                "Untested acknowledgement level (not declared in the contract): backend",
                "Untested faults (never fired): offline, torn_write",
                "Untested fault (not declared in the contract): wipe",
                "Untested fault (not in the scenario): restore",
                "Untested fault point (never fired): b",
                "Untested edit kind (never made, or always rejected): set_tag",
                "Untested edit kind (not declared in the contract): move_note",
                "Untested assertion (never reached): retried",
            ]
        );
    }
}
