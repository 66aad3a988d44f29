//! A campaign's specification together with the build and scenario that it names.

use std::time::Instant;

use serde::de::DeserializeOwned;
use syncsim_executor::{Build, CoverageMap, PlanSource, can_share_code, store_blob};
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::SeedRange;
use syncsim_farm::limits::MAX_DOCUMENT_BYTES;
use syncsim_farm::message::{CampaignDuration, CampaignSpec, CampaignStatus, CodeSharing};
use syncsim_generator::scenario::Scenario;
use syncsim_problems::CoverageSampler;
use syncsim_report::text::truncate_text;
use syncsim_runner::{EngineDescription, ExecutionLimits};
use syncsim_task::{DispatchOptions, OwnedQueue, TaskPurpose};

use crate::arguments::SpecArguments;
use crate::error::{CliError, CliResult};

pub struct CampaignInput {
    pub spec: CampaignSpec,
    pub build: Build,
    pub scenario: Scenario,
    pub description: EngineDescription,
}

impl CampaignInput {
    /// Builds and starts the engine, so that bad input is reported before anything is written.
    pub fn from_arguments(arguments: &SpecArguments) -> CliResult<Self> {
        let seeds = SeedRange {
            first: arguments.first_seed,
            count: arguments.seed_count,
        };
        if seeds.get_last().is_none() {
            return Err(CliError::InvalidInput(format!(
                "--first-seed {} with --seed-count {} extends past the last seed, {}",
                seeds.first,
                seeds.count,
                u64::MAX
            )));
        }
        let labels = arguments.labels.to_labels()?;
        let scenario = arguments.scenario.load_scenario()?;
        let engine = arguments.engine.start_engine()?;
        engine
            .queue
            .resolve_plan(PlanSource::Seed(&scenario, seeds.first))?;
        let build = engine.queue.get_build().clone();
        let description = engine.description.clone();
        let scenario_name = arguments
            .scenario
            .get_name()
            .file_name()
            .unwrap_or_default()
            .display();
        let default_name = format!("{} on {scenario_name}", description.engine_name);
        let spec = CampaignSpec {
            name: arguments
                .name
                .clone()
                .unwrap_or_else(|| truncate_text(&default_name, 60).into_owned()),
            build: build.get_digest(),
            engine: encode_description(&description)?,
            scenario: Document::from_value(&scenario),
            seeds,
            duration: arguments.duration.map(|duration| CampaignDuration {
                total_millis: duration.as_millis() as u64,
                remaining_millis: duration.as_millis() as u64,
                min_seed_count: seeds.count,
            }),
            execution_count: arguments.execution_count,
            code_sharing: if can_share_code(&build) {
                arguments.code_sharing.unwrap_or(CodeSharing::RECOMMENDED)
            } else {
                CodeSharing::Never
            },
            max_shrink_count: arguments.max_shrink_count,
            shrink_timeout_millis: arguments
                .shrink_timeout
                .map(|timeout| timeout.as_millis() as u64),
            priority: arguments.priority,
            labels,
            environment: (&description).into(),
            limits: arguments.engine.override_limits(ExecutionLimits::default()),
            protocol_version: ProtocolVersion::CURRENT,
        };
        spec.validate().map_err(ClientError::from)?;
        Ok(Self {
            spec,
            build,
            scenario,
            description,
        })
    }

    pub async fn download(client: &FarmClient, spec: CampaignSpec) -> CliResult<Self> {
        let blobs = client
            .download_and_store_blobs(spec.build, store_blob)
            .await?;
        Ok(Self {
            build: Build::from_blobs(blobs, None)?,
            scenario: parse_document(&spec.scenario, "scenario")?,
            description: parse_document(&spec.engine, "engine description")?,
            spec,
        })
    }

    pub fn create_queue(&self, options: DispatchOptions, deadline: Option<Instant>) -> OwnedQueue {
        let level = self.spec.environment.containment_level;
        OwnedQueue::new(options, &self.build, level, deadline)
    }

    /// Returns `None` if the build has no line coverage.
    pub fn start_coverage_sampler(
        &self,
        options: DispatchOptions,
        deadline: Option<Instant>,
    ) -> Option<(CoverageSampler, OwnedQueue)> {
        let queue = CoverageMap::is_supported(&self.build, &self.description)
            .then(|| self.create_queue(options, deadline))?;
        let seeds = self.spec.get_min_seeds();
        let scenario = self.scenario.clone();
        let sampler = CoverageSampler::start(
            queue.with_purpose(TaskPurpose::Coverage),
            scenario,
            seeds.iter(),
            seeds.count,
            self.spec.limits,
        );
        Some((sampler, queue))
    }

    /// Returns once the build and the campaign are saved on a majority of the store nodes.
    pub async fn submit(
        &self,
        client: &FarmClient,
        idempotency_key: &str,
    ) -> CliResult<CampaignStatus> {
        let blobs = self.build.list_blobs();
        Ok((client.upload_and_submit(idempotency_key, &self.spec, blobs)).await?)
    }
}

/// Fails for an engine that no campaign could run.
pub fn encode_description(description: &EngineDescription) -> CliResult<Document> {
    let document = Document::from_large_value(description);
    match document.as_str().len() {
        ..=MAX_DOCUMENT_BYTES => Ok(document),
        size_bytes => Err(CliError::InvalidInput(format!(
            "the engine's contract has {size_bytes} bytes; the limit is {MAX_DOCUMENT_BYTES}. Shorten \
             the names in its schema"
        ))),
    }
}

pub fn parse_document<T: DeserializeOwned>(document: &Document, description: &str) -> CliResult<T> {
    document.parse().map_err(|error| {
        CliError::InvalidInput(format!("cannot read the campaign's {description}, which another version of syncsim may have written: {error}"))
    })
}
