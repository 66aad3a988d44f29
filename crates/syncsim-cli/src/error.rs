//! Exit statuses, and the errors that end a command.

use std::io;
use std::path::{Path, PathBuf};

use syncsim_core::result::Outcome;
use syncsim_executor::ExecutorError;
use syncsim_farm::client::ClientError;
use syncsim_farm::config::ConfigError;
use syncsim_farm::message::FarmError;
use syncsim_report::summary::CampaignOutcome;
use syncsim_store::StoreError;

/// A command exits with the greatest variant that applies. That is not the order of the codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExitStatus {
    Success,
    Review,
    /// During `git bisect`, the commit shows neither a pass nor the saved failure.
    Untestable,
    Failure,
    InvalidInput,
    HarnessError,
    Incomplete,
}

impl From<CampaignOutcome> for ExitStatus {
    fn from(outcome: CampaignOutcome) -> Self {
        match outcome {
            CampaignOutcome::Pass | CampaignOutcome::KnownFailures => Self::Success,
            CampaignOutcome::Review => Self::Review,
            CampaignOutcome::Fail => Self::Failure,
            CampaignOutcome::InvalidFix => Self::InvalidInput,
            CampaignOutcome::HarnessError => Self::HarnessError,
            CampaignOutcome::Incomplete => Self::Incomplete,
        }
    }
}

impl From<&Outcome> for ExitStatus {
    fn from(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Pass => Self::Success,
            Outcome::Fail(_) => Self::Failure,
            Outcome::HarnessError(_) => Self::HarnessError,
        }
    }
}

impl ExitStatus {
    pub fn get_code(self) -> u8 {
        match self {
            Self::Success => 0,
            Self::Failure => 1,
            Self::InvalidInput => 2,
            Self::HarnessError => 3,
            Self::Incomplete => 4,
            Self::Review => 5,
            Self::Untestable => 125,
        }
    }

    /// Returns the value of `outcome` in JSON output.
    pub fn get_outcome_name(self) -> &'static str {
        match self {
            Self::Success => "pass",
            Self::Review => "review",
            Self::Untestable => "untestable",
            Self::Failure => "fail",
            Self::InvalidInput => "invalid_input",
            Self::HarnessError => "harness_error",
            Self::Incomplete => "incomplete",
        }
    }
}

pub type CliResult<T> = Result<T, CliError>;

#[derive(Debug, thiserror::Error)]
pub enum CliError {
    #[error("{0}")]
    InvalidInput(String),
    #[error("{0}")]
    Harness(String),
    #[error("{0}")]
    Incomplete(String),
    #[error("cannot {operation} {}: {error}", path.display())]
    File {
        operation: &'static str,
        path: PathBuf,
        error: io::Error,
    },
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Executor(#[from] ExecutorError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl CliError {
    /// Returns the argument for `map_err` that adds `operation` and `path` to an I/O error.
    pub fn from_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File {
            operation,
            path: path.to_owned(),
            error,
        }
    }

    pub fn get_exit_status(&self) -> ExitStatus {
        match self {
            Self::File { error, .. } if is_resource_exhausted(error) => ExitStatus::Incomplete,
            Self::Executor(ExecutorError::Host(message) | ExecutorError::InvalidInput(message))
                if find_os_error(message).is_some_and(|it| is_resource_exhausted(&it)) =>
            {
                ExitStatus::Incomplete
            }
            Self::InvalidInput(_)
            | Self::File { .. }
            | Self::Config(_)
            | Self::Executor(ExecutorError::InvalidInput(_))
            | Self::Store(
                StoreError::Config(_)
                | StoreError::DataDirectory { .. }
                | StoreError::Listen { .. },
            )
            | Self::Client(
                ClientError::WrongCluster { .. }
                | ClientError::Farm(
                    FarmError::InvalidRequest(_)
                    | FarmError::NotFound(_)
                    | FarmError::PermissionDenied(_),
                ),
            ) => ExitStatus::InvalidInput,
            Self::Harness(_) | Self::Executor(_) => ExitStatus::HarnessError,
            Self::Incomplete(_) | Self::Client(_) | Self::Store(_) => ExitStatus::Incomplete,
        }
    }
}

/// An executor's error is text, because it may come from another process.
fn find_os_error(message: &str) -> Option<io::Error> {
    let (_, rest) = message.rsplit_once("(os error ")?;
    let (code, _) = rest.split_once(')')?;
    Some(io::Error::from_raw_os_error(code.parse().ok()?))
}

fn is_resource_exhausted(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, OutOfMemory, QuotaExceeded, StorageFull};
    matches!(
        error.kind(),
        FileTooLarge | OutOfMemory | QuotaExceeded | StorageFull
    )
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn full_disk_of_an_executor_is_incomplete() {
        for (errno, expected) in [
            (Errno::NOSPC, ExitStatus::Incomplete),
            (Errno::ACCESS, ExitStatus::HarnessError),
        ] {
            let message = format!("cannot extract the build: {}", io::Error::from(errno));
            assert_eq!(
                CliError::from(ExecutorError::Host(message)).get_exit_status(),
                expected
            );
        }
        let message = format!("cannot write: {}", io::Error::from(Errno::NOSPC));
        let error = CliError::from(ExecutorError::InvalidInput(message));
        assert_eq!(error.get_exit_status(), ExitStatus::Incomplete);
    }
}
