//! `--known-failures` and `--baseline`: loads the gate's inputs, and judges a campaign's failures with `syncsim_gate`.

mod baseline;
mod farm_conclusions;
mod feed;
mod input_paths;
mod known_failures;
mod progress_file;
mod run;
mod threads;

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use syncsim_gate::{GATE_VERSION, GateError, SavedFailure};
use syncsim_project::CargoOptions;
use syncsim_report::problem::KnownFailures;
use syncsim_task::{DispatchOptions, Dispatcher};
use syncsim_triage::QueueExecutor;

use self::baseline::Baseline;
pub use self::farm_conclusions::FarmConclusions;
pub use self::feed::FailureFeed;
pub use self::input_paths::{check_engine_paths, check_gate_paths};
use self::known_failures::load_known_failures;
use self::progress_file::compute_digest;
pub use self::run::{GateResult, GateRun};
use crate::arguments::GateArguments;
use crate::campaign::CampaignInput;
use crate::error::{CliError, CliResult};

pub struct Gate {
    /// Equal for equal files, baselines and rules.
    pub digest: String,
    saved_failures: Arc<[SavedFailure]>,
    baseline: Option<Baseline>,
}

impl From<GateError> for CliError {
    fn from(error: GateError) -> Self {
        Self::Incomplete(error.to_string())
    }
}

impl Gate {
    /// Returns `None` without `--known-failures`.
    pub fn load(
        arguments: &GateArguments,
        input: &CampaignInput,
        cargo_options: &CargoOptions,
    ) -> CliResult<Option<Self>> {
        let Some(directory) = &arguments.known_failures else {
            return Ok(None);
        };
        let saved_failures = load_known_failures(directory, &input.build)?;
        let baseline = (arguments.baseline.as_deref())
            .map(|path| Baseline::load(path, input, cargo_options))
            .transpose()?;
        let baseline_digest = baseline
            .as_ref()
            .map(|baseline| baseline.build.get_digest());
        Ok(Some(Self {
            digest: compute_digest(&(GATE_VERSION, &saved_failures, baseline_digest)).to_string(),
            saved_failures: saved_failures.into(),
            baseline,
        }))
    }

    pub fn start_run(
        &self,
        input: &CampaignInput,
        progress_path: &Path,
        farm: Option<FarmConclusions>,
        options: DispatchOptions,
        deadline: Option<Instant>,
    ) -> CliResult<GateRun> {
        let dispatcher = Dispatcher::new(options);
        let create_queue = |build, level| {
            dispatcher
                .create_queue(build, level)
                .with_deadline(deadline)
        };
        let executor = QueueExecutor::new(
            input.spec.limits,
            (
                create_queue(&input.build, input.spec.environment.containment_level),
                input.description.clone(),
            ),
            self.baseline.as_ref().map(|baseline| {
                let queue = create_queue(&baseline.build, baseline.containment_level);
                (queue, baseline.description.clone())
            }),
            None,
        );
        let known_failures = KnownFailures {
            digest: self.digest.clone(),
            files: Vec::new(),
            baseline: (self.baseline.as_ref())
                .map(|baseline| baseline.build.get_digest().to_string()),
            tally: Default::default(),
            undecided_failures: Vec::new(),
            masked_harness_errors: Vec::new(),
        };
        let saved_failures = self.saved_failures.clone();
        GateRun::start(
            known_failures,
            saved_failures,
            dispatcher,
            executor,
            progress_path,
            farm,
            deadline,
        )
    }
}
