//! The values that a farm stores for a gate without decoding them.

use std::io::Read;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::{BuildDigest, EngineDescription};

use crate::known::{FileCheck, KnownFailure, SavedFailure};

/// The limit of the encodings of [`GateInputs`] and [`FileChecks`]. Each fits into one message of a farm.
pub const MAX_GATE_INPUTS_BYTES: usize = 6 << 20;
/// Their limit before compression.
const MAX_JSON_BYTES: usize = 128 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GateInputsError {
    #[error(
        "the known failures take {size} bytes, and the limit is {limit}; \
         commit only one file for each problem"
    )]
    TooLarge { size: usize, limit: usize },
    #[error("cannot decode the known failures: {0}")]
    Undecodable(String),
    #[error("the known failure {name} has an invalid plan: {message}")]
    InvalidPlan { name: String, message: String },
    #[error(
        "the build with the fix has another {0} than the campaign's build, so a pass on it would explain nothing"
    )]
    IncomparableFixedBuild(&'static str),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateBuild {
    pub digest: BuildDigest,
    /// It has the containment level at which the gate runs the build.
    pub description: EngineDescription,
}

/// Everything that a judgement reads besides its seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateInputs {
    pub saved_failures: Vec<SavedFailure>,
    pub current: GateBuild,
    pub baseline: Option<GateBuild>,
    /// The current build with the known bugs fixed.
    pub fixed: Option<GateBuild>,
}

impl GateInputs {
    pub fn encode(&self) -> Result<Vec<u8>, GateInputsError> {
        self.validate()?;
        encode_value(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, GateInputsError> {
        let inputs: Self = decode_value(bytes)?;
        inputs.validate()?;
        Ok(inputs)
    }

    fn validate(&self) -> Result<(), GateInputsError> {
        for saved in &self.saved_failures {
            validate_plan(&saved.name, &saved.failure)?;
        }
        let Some(fixed) = self.fixed.as_ref().map(|build| &build.description) else {
            return Ok(());
        };
        let current = &self.current.description;
        if fixed.contract != current.contract {
            return Err(GateInputsError::IncomparableFixedBuild("contract"));
        }
        if fixed.model_name != current.model_name
            || fixed.checks_convergence_only != current.checks_convergence_only
        {
            return Err(GateInputsError::IncomparableFixedBuild("model"));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileChecks {
    /// One for each committed file, in their order. An error is one that every machine would have.
    pub checks: Vec<Result<FileCheck, String>>,
}

impl FileChecks {
    pub fn encode(&self) -> Result<Vec<u8>, GateInputsError> {
        encode_value(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, GateInputsError> {
        let checks: Self = decode_value(bytes)?;
        for (index, check) in checks.checks.iter().enumerate() {
            if let Some(known) = check.as_ref().ok().and_then(|it| it.known_failure.as_ref()) {
                validate_plan(&format!("with index {index}"), &known.failure)?;
            }
        }
        Ok(checks)
    }

    /// Returns `None` if a file has an error. No seed can be judged then, because that file might cover it.
    pub fn list_known_failures(&self) -> Option<Vec<KnownFailure>> {
        let mut known_failures = Vec::new();
        for check in &self.checks {
            known_failures.extend(check.as_ref().ok()?.known_failure.clone());
        }
        Some(known_failures)
    }
}

/// The variants of a plan assume that it is valid.
fn validate_plan(name: &str, failure: &ShrunkFailure) -> Result<(), GateInputsError> {
    let create_error = |message: String| GateInputsError::InvalidPlan {
        name: name.to_owned(),
        message,
    };
    let result = failure.plan.validate();
    result.map_err(|error| create_error(error.to_string()))
}

fn check_size(bytes: &[u8], limit: usize) -> Result<(), GateInputsError> {
    let size = bytes.len();
    if size > limit {
        return Err(GateInputsError::TooLarge { size, limit });
    }
    Ok(())
}

/// An output directory can stand for thousands of similar files, so the JSON is compressed.
fn encode_value(value: &impl Serialize) -> Result<Vec<u8>, GateInputsError> {
    let json = serde_json::to_vec(value).expect("a gate's values have a JSON encoding");
    check_size(&json, MAX_JSON_BYTES)?;
    let bytes = zstd::bulk::compress(&json, 0).expect("zstd compresses any input");
    check_size(&bytes, MAX_GATE_INPUTS_BYTES)?;
    Ok(bytes)
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, GateInputsError> {
    check_size(bytes, MAX_GATE_INPUTS_BYTES)?;
    let mut json = Vec::new();
    zstd::Decoder::with_buffer(bytes)
        .and_then(|decoder| {
            decoder
                .take(MAX_JSON_BYTES as u64 + 1)
                .read_to_end(&mut json)
        })
        .map_err(|error| GateInputsError::Undecodable(error.to_string()))?;
    check_size(&json, MAX_JSON_BYTES)?;
    serde_json::from_slice(&json).map_err(|error| GateInputsError::Undecodable(error.to_string()))
}
