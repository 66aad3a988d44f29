//! Executions that share code, and an engine whose results that changes.
//!
//! A complete campaign of that engine must have noticed it, and have the verdicts of separate contexts.

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::Outcome;
use syncsim_farm::client::CampaignExport;
use syncsim_farm::document::Document;
use syncsim_farm::message::{CampaignSpec, CampaignState, CodeSharing};
use syncsim_farm::verdict::Verdict;

use crate::engine::{Behavior, compute_trace_hash};
use crate::random::Random;

/// The scenario in which shared code changes every trace hash, and the outcome of half of the seeds.
const LEAKING_SCENARIO_NUMBER: u64 = 2;

pub fn is_leaking(scenario: &Document) -> bool {
    *scenario == Document::from_value(&LEAKING_SCENARIO_NUMBER)
}

/// Most campaigns share code. The others have equal inputs, so the store compares both paths.
pub fn draw_sharing(random: &Random, spec: &mut CampaignSpec) {
    if random.draw_bool(75) {
        spec.code_sharing = CodeSharing::Always;
    }
    if random.draw_bool(50) {
        spec.scenario = Document::from_value(&LEAKING_SCENARIO_NUMBER);
    }
}

/// Changes the result of separate contexts into that of shared code.
pub fn apply_leak(scenario: &Document, seed: Seed, outcome: &mut Outcome, hash: &mut TraceHash) {
    if !is_leaking(scenario) {
        return;
    }
    hash.0 += 2;
    if seed.0 % 2 == 1 {
        let behavior = if *outcome == Outcome::Pass {
            Behavior::Fail
        } else {
            Behavior::Pass
        };
        *outcome = behavior
            .get_outcome()
            .expect("both behaviors have an outcome");
    }
}

pub fn check_export(export: &CampaignExport) -> Result<(), String> {
    let spec = &export.status.spec;
    let sharing = export.status.code_sharing;
    if export.status.overview.state != CampaignState::Complete || !is_leaking(&spec.scenario) {
        return Ok(());
    }
    let get_behavior = |seed| Behavior::for_seed(&spec.scenario, seed);
    let has_audit = (spec.seeds.iter())
        .any(|seed| CodeSharing::is_audited(seed) && get_behavior(seed) == Behavior::Pass);
    if spec.code_sharing != CodeSharing::Never && sharing.mismatch_seed.is_none() {
        return if has_audit {
            Err("it is complete, but no audit has failed".into())
        } else {
            Ok(())
        };
    }
    if sharing.shared_pass_count > 0 {
        return Err(format!("passes rest on refuted results: {sharing:?}"));
    }
    for entry in &export.verdicts {
        let behavior = get_behavior(entry.seed);
        let (Behavior::Pass | Behavior::Fail, Some(outcome)) = (behavior, behavior.get_outcome())
        else {
            continue;
        };
        let required_count = match outcome {
            Outcome::Pass => spec.execution_count.into(),
            _ => 2,
        };
        if entry.verdict != Some(Verdict::from_outcome(&outcome))
            || entry.trace_hash != Some(compute_trace_hash(&spec.scenario, entry.seed))
            || entry.execution_count < required_count
        {
            return Err(format!(
                "this is not the verdict of separate contexts: {entry:?}"
            ));
        }
    }
    Ok(())
}
