//! The programs of one build, with their options applied.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use syncsim::runner::RunnerError;
use syncsim_core::contract::{Contract, FaultKind};
use syncsim_core::engine::EngineOptions;
use syncsim_stdio::{get_model_name, parse_contract};

use crate::manifest::{Manifest, PROJECT_DIRECTORY, ROOT_DIRECTORY};

/// A build of this host, or one such part of a composed build.
#[derive(Clone, Debug)]
pub struct ProcessPart {
    /// Its `options` hold the values of this task.
    pub manifest: Manifest,
    /// What the engine needs and promises.
    pub contract: Contract,
    /// The directory that a guest sees as `/`.
    pub root_directory: PathBuf,
}

impl ProcessPart {
    /// `directory` has the build's files.
    pub fn new(
        metadata: &BTreeMap<String, String>,
        options: &EngineOptions,
        directory: &Path,
    ) -> Result<Self, RunnerError> {
        let mut manifest = Manifest::from_metadata(metadata)?;
        if let Some(key) = options
            .keys()
            .find(|key| !manifest.options.contains_key(*key))
        {
            return Err(RunnerError::InvalidInput(format!(
                "{} has no option {key:?}; `[options]` in its syncsim.toml declares {:?}",
                manifest.name,
                Vec::from_iter(manifest.options.keys())
            )));
        }
        manifest.options.extend(options.clone());
        let project_directory = directory.join(format!("{ROOT_DIRECTORY}{PROJECT_DIRECTORY}"));
        let mut contract = parse_contract(
            manifest.model,
            manifest.contract.clone(),
            &project_directory,
        )
        .map_err(|problem| {
            RunnerError::InvalidInput(format!(
                "the contract of {} is invalid: {problem}",
                manifest.name
            ))
        })?;
        // Linux may delay any thread, so no program can decline this fault.
        contract.survived_faults.insert(FaultKind::ThreadPause);
        Ok(Self {
            manifest,
            contract,
            root_directory: directory.join(ROOT_DIRECTORY),
        })
    }

    /// Returns the `Model::NAME` of the client's model.
    pub fn get_model_name(&self) -> &'static str {
        get_model_name(self.manifest.model)
    }
}
