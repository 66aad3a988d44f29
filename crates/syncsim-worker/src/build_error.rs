//! Why a worker cannot fetch, start or keep running a build.

use std::time::Duration;

use syncsim_executor::ExecutorError;
use syncsim_farm::client::{ClientError, TransportError};
use syncsim_farm::message::{Environment, FarmError};
use syncsim_runner::BuildDigest;

/// A fault of a build or of this host. It says nothing about any seed.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    #[error(transparent)]
    Farm(#[from] FarmError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("no answer within {0:?}")]
    PeerTimeout(Duration),
    #[error("the answer is not a chunk")]
    UnexpectedAnswer,
    #[error("cannot download blob {build}: {error}")]
    Download {
        build: BuildDigest,
        error: ClientError,
    },
    #[error("the chunks of blob {0} have another digest")]
    DigestMismatch(BuildDigest),
    #[error("cannot use the worker's cache_directory: {0}")]
    Cache(std::io::Error),
    #[error("the worker's cache_directory or temporary directory has not answered for {0:?}")]
    DiskStall(Duration),
    #[error(transparent)]
    Executor(#[from] ExecutorError),
    #[error("the campaign needs {expected:?}, but this host gives {actual:?}")]
    EnvironmentMismatch {
        expected: Environment,
        actual: Environment,
    },
    #[error(transparent)]
    Panic(#[from] tokio::task::JoinError),
    /// The build was ready, and no longer starts.
    #[error("{reason}")]
    Restart { reason: String },
    /// The build starts, and other campaigns can use it.
    #[error(transparent)]
    IncompatibleCampaign(ExecutorError),
    #[error("the job was canceled")]
    Canceled,
}
