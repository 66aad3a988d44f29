//! Reads what a farm's workers have concluded. It executes no plan.

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::{CampaignId, GateIndex};
use syncsim_farm::message::{FileCheckState, JudgementEntry};
use syncsim_farm::record::JudgementOutcome;
use syncsim_gate::{Conclusion, ConclusionClass, GATE_VERSION};
use syncsim_triage::{FileChecks, GateInputs};

use super::result::GateResult;
use crate::campaign::parse_document;
use crate::error::{CliError, CliResult};

pub async fn download_gate_result(
    client: &FarmClient,
    campaign: CampaignId,
    gate: GateIndex,
) -> CliResult<GateResult> {
    let export = client.export_gate(campaign, gate).await?;
    let spec = &export.status.spec;
    // The exit status is a function of the conclusions only under the rules that made them.
    if spec.triage_version != GATE_VERSION {
        return Err(CliError::InvalidInput(format!(
            "the gate of campaign {campaign} has triage version {}, and this program has {GATE_VERSION}; use the \
             program that submitted it, or pass --known-failures to `campaign export` to repeat the gate",
            spec.triage_version
        )));
    }
    let inputs = GateInputs::decode(&client.get_gate_data(campaign, spec.inputs).await?.0)?;
    let file_checks = match (&export.status.file_check, export.file_checks) {
        (FileCheckState::Failed(error), _) => Some(Err(error.clone())),
        (_, Some(bytes)) => Some(Ok(FileChecks::decode(&bytes.0).map_err(|error| {
            ClientError::InvalidResponse(format!("the gate's file checks are invalid: {error}"))
        })?)),
        (_, None) => None,
    };
    let judgements = export
        .judgements
        .into_iter()
        .map(|entry| (entry.seed, parse_conclusion(entry)));
    Ok(GateResult::new(spec, &inputs, file_checks, judgements))
}

/// Returns the lowest seed that has a conclusion so far, for each of `classes`.
pub async fn find_first_conclusions(
    client: &FarmClient,
    campaign: CampaignId,
    gate: GateIndex,
    mut classes: BTreeSet<ConclusionClass>,
) -> CliResult<Vec<(Seed, Conclusion)>> {
    let mut conclusions = Vec::new();
    let mut next_seed = Some(Seed(0));
    while let Some(first) = next_seed.filter(|_| !classes.is_empty()) {
        let page = client.list_judgements(campaign, gate, first).await?;
        next_seed = page.next;
        for entry in page.entries {
            let seed = entry.seed;
            if let Ok(conclusion) = parse_conclusion(entry)
                && classes.remove(&conclusion.get_class())
            {
                conclusions.push((seed, conclusion));
            }
        }
    }
    Ok(conclusions)
}

/// The error is the reason why the seed is not judged.
fn parse_conclusion(entry: JudgementEntry) -> Result<Conclusion, String> {
    match entry.outcome {
        JudgementOutcome::Concluded { conclusion, .. } => {
            parse_document(&conclusion, "conclusion").map_err(|error| error.to_string())
        }
        JudgementOutcome::Unjudged(error) => Err(error),
    }
}
