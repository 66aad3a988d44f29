//! Loads the inputs of a gate, and sends them to a farm.

use std::time::Instant;

use syncsim_blob::Blob;
use syncsim_executor::Build;
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::message::{CampaignStatus, GateSpec, GateSubmission, Payload};
use syncsim_gate::{GATE_VERSION, GateError, SAMPLE_COUNT};
use syncsim_report::text::{escape_control_characters, join_items};
use syncsim_task::Dispatcher;
use syncsim_triage::{
    GateInputs, GateInputsError, GateQueues, QueueExecutor, check_saved_failures,
};

use super::builds::{DescribedBuild, create_fixed_build, load_baseline};
use super::known_failures::load_known_failures;
use super::progress_file::compute_digest;
use crate::arguments::{EngineArguments, GateArguments};
use crate::campaign::CampaignInput;
use crate::error::{CliError, CliResult};
use crate::task::create_dispatch_options;

pub struct Gate {
    pub spec: GateSpec,
    pub(super) inputs: GateInputs,
    /// The error says that the inputs are too large for a farm.
    encoded_inputs: Result<Vec<u8>, GateInputsError>,
    current: DescribedBuild,
    baseline: Option<DescribedBuild>,
    fixed: Option<DescribedBuild>,
}

impl From<GateError> for CliError {
    fn from(error: GateError) -> Self {
        Self::Incomplete(error.to_string())
    }
}

impl From<GateInputsError> for CliError {
    fn from(error: GateInputsError) -> Self {
        Self::InvalidInput(error.to_string())
    }
}

impl Gate {
    /// Returns `None` without `--known-failures`. `engine` is `None` for a command that has downloaded the build.
    /// `accepted_build` is the result of `download_accepted_build`.
    pub fn load(
        arguments: &GateArguments,
        input: &CampaignInput,
        engine: Option<&EngineArguments>,
        accepted_build: Option<Build>,
    ) -> CliResult<Option<Self>> {
        let Some(directory) = &arguments.known_failures else {
            return Ok(None);
        };
        let saved_failures = load_known_failures(directory, &input.build)?;
        let cargo_options = engine.map_or_else(Default::default, |it| it.cargo.to_options());
        let baseline = arguments
            .baseline
            .as_deref()
            .map(|path| load_baseline(path, accepted_build, input, &cargo_options))
            .transpose()?;
        let fixed = create_fixed_build(arguments, input, engine)?;
        let current = DescribedBuild {
            build: input.build.clone(),
            description: input.description.clone(),
        };
        let inputs = GateInputs {
            saved_failures,
            current: current.to_gate_build(),
            baseline: baseline.as_ref().map(DescribedBuild::to_gate_build),
            fixed: fixed.as_ref().map(DescribedBuild::to_gate_build),
        };
        let encoded_inputs = inputs.encode();
        let inputs_digest = match &encoded_inputs {
            Ok(bytes) => Digest::from_content(bytes),
            Err(GateInputsError::TooLarge { .. }) => compute_digest(&inputs),
            Err(error) => return Err(error.clone().into()),
        };
        let gate = Self {
            spec: GateSpec {
                inputs: inputs_digest,
                triage_version: GATE_VERSION,
                baseline: baseline.as_ref().map(DescribedBuild::get_key),
                fixed_build: fixed.as_ref().map(DescribedBuild::get_key),
                sample_count: SAMPLE_COUNT,
            },
            inputs,
            encoded_inputs,
            current,
            baseline,
            fixed,
        };
        if gate.fixed.is_some() {
            gate.check_fixed_build(input)?;
        }
        Ok(Some(gate))
    }

    /// Returns the `digest` in the summary of this gate.
    pub fn compute_summary_digest(&self) -> String {
        compute_digest(&self.spec).to_string()
    }

    /// Returns the reason why no farm can take this gate.
    pub fn find_size_error(&self) -> Option<&GateInputsError> {
        self.encoded_inputs.as_ref().err()
    }

    /// Returns once the builds, the campaign and this gate are saved on a majority of the store nodes.
    pub async fn submit_campaign(
        &self,
        client: &FarmClient,
        idempotency_key: &str,
        input: &CampaignInput,
    ) -> CliResult<CampaignStatus> {
        let submission = self.create_submission()?;
        let mut builds = self.list_blobs();
        builds.insert(0, input.build.list_blobs());
        Ok(client
            .upload_and_submit_with_gate(idempotency_key, &input.spec, &submission, &builds)
            .await?)
    }

    /// If the campaign has this gate already, its canceled and unjudged work starts again.
    pub async fn add_to_campaign(
        &self,
        client: &FarmClient,
        campaign: CampaignId,
    ) -> CliResult<CampaignStatus> {
        let submission = self.create_submission()?;
        Ok(client
            .upload_and_add_gate(campaign, &submission, &self.list_blobs())
            .await?)
    }

    pub(super) fn create_executor(
        &self,
        input: &CampaignInput,
        dispatcher: &Dispatcher,
        deadline: Option<Instant>,
    ) -> QueueExecutor {
        let create_queue = |build: &DescribedBuild| {
            dispatcher
                .create_queue(&build.build, build.description.containment_level)
                .with_deadline(deadline)
        };
        let queues = GateQueues {
            current: create_queue(&self.current),
            baseline: self.baseline.as_ref().map(create_queue),
            fixed: self.fixed.as_ref().map(create_queue),
        };
        QueueExecutor::for_gate(input.spec.limits, &self.inputs, queues)
    }

    /// The farm checks the files too, but its answer would arrive only with the campaign's results.
    fn check_fixed_build(&self, input: &CampaignInput) -> CliResult<()> {
        let dispatcher = Dispatcher::new(create_dispatch_options(None, None));
        let executor = self.create_executor(input, &dispatcher, None);
        let saved_failures = &self.inputs.saved_failures;
        let checks = check_saved_failures(&executor, saved_failures)?.checks;
        let names = join_items(
            std::iter::zip(saved_failures, checks)
                .filter(|(_, check)| check.as_ref().is_ok_and(|check| check.fails_with_fix))
                .map(|(saved, _)| escape_control_characters(&saved.name)),
        );
        if names.is_empty() {
            return Ok(());
        }
        Err(CliError::InvalidInput(format!(
            "every known failure must pass on the build with the fix, but these do not: {names}"
        )))
    }

    fn create_submission(&self) -> CliResult<GateSubmission> {
        Ok(GateSubmission {
            spec: self.spec.clone(),
            inputs: Payload(self.encoded_inputs.clone()?.into()),
        })
    }

    fn list_blobs(&self) -> Vec<&[Blob]> {
        let builds = self.baseline.iter().chain(&self.fixed);
        builds.map(|build| build.build.list_blobs()).collect()
    }
}
