//! A campaign's specification together with the build and scenario that it names.

use std::sync::OnceLock;

use serde::de::DeserializeOwned;
use syncsim_executor::{Build, CoverageMap, ExecutorError};
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::SeedRange;
use syncsim_farm::message::{CampaignSpec, CampaignStatus};
use syncsim_generator::scenario::Scenario;
use syncsim_problems::CoverageSampler;
use syncsim_report::text::truncate_text;
use syncsim_runner::{EngineDescription, ExecutionLimits};

use crate::arguments::SpecArguments;
use crate::engine::{Engine, retry_host_errors};
use crate::error::{CliError, CliResult};

pub struct CampaignInput {
    pub spec: CampaignSpec,
    pub build: Build,
    pub scenario: Scenario,
    pub description: EngineDescription,
    engine: OnceLock<Result<Engine, ExecutorError>>,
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
        let scenario = arguments.scenario.load_scenario()?;
        let engine = arguments.engine.start_engine()?;
        retry_host_errors(|| {
            engine
                .0
                .use_executor(|executor| executor.generate_plan(&scenario, seeds.first))
        })?;
        let build = engine.build.clone();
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
            engine: Document::from_value(&description),
            scenario: Document::from_value(&scenario),
            seeds,
            execution_count: arguments.execution_count,
            max_shrink_count: arguments.max_shrink_count,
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
            engine: OnceLock::from(Ok(engine)),
        })
    }

    pub async fn download(client: &FarmClient, spec: CampaignSpec) -> CliResult<Self> {
        Ok(Self {
            build: Build::from_blobs(client.download_blobs(spec.build).await?, None)?,
            scenario: parse_document(&spec.scenario, "scenario")?,
            description: parse_document(&spec.engine, "engine description")?,
            spec,
            engine: OnceLock::new(),
        })
    }

    /// Returns the build as it runs on this machine, which may be unable to start it.
    pub fn get_engine(&self) -> Result<&Engine, ExecutorError> {
        let level = Some(self.spec.environment.containment_level);
        let engine = (self.engine).get_or_init(|| Engine::start(self.build.clone(), level));
        engine.as_ref().map_err(Clone::clone)
    }

    /// Returns `None` if this machine cannot measure the build's line coverage.
    pub fn start_coverage_sampler(&self) -> Option<CoverageSampler> {
        let engine =
            CoverageMap::is_supported(&self.build, &self.description).then(|| self.get_engine());
        let pool = engine?.ok()?.0.clone();
        let CampaignSpec { seeds, limits, .. } = self.spec;
        let scenario = self.scenario.clone();
        Some(CoverageSampler::start(
            pool,
            scenario,
            seeds.iter(),
            seeds.count,
            limits,
        ))
    }

    /// Returns once the build and the campaign are saved on a majority of the store nodes.
    pub async fn submit(
        &self,
        client: &FarmClient,
        idempotency_key: &str,
    ) -> CliResult<CampaignStatus> {
        client.upload_blobs(self.build.list_blobs()).await?;
        Ok(client.submit_campaign(idempotency_key, &self.spec).await?)
    }
}

pub fn parse_document<T: DeserializeOwned>(document: &Document, description: &str) -> CliResult<T> {
    document.parse().map_err(|error| {
        CliError::InvalidInput(format!("cannot read the campaign's {description}, which another version of syncsim may have written: {error}"))
    })
}
