//! How a shrink ends.

use syncsim_executor::ExecutorError;
use syncsim_runner::FailedAttempt;
use syncsim_shrink::ShrinkOutcome;

/// The inner error means that the original or the shrunk plan gave no result, or that every
/// attempt of a candidate was killed. It says nothing about the failure.
pub type ShrinkResult = Result<Result<ShrinkOutcome, FailedAttempt>, ExecutorError>;

/// Why a shrink ends without an outcome.
#[derive(Debug)]
pub(crate) enum ShrinkError {
    FailedAttempt(FailedAttempt),
    Executor(ExecutorError),
}

impl From<ExecutorError> for ShrinkError {
    fn from(error: ExecutorError) -> Self {
        Self::Executor(error)
    }
}

pub(crate) fn convert_result(result: Result<ShrinkOutcome, ShrinkError>) -> ShrinkResult {
    match result {
        Ok(outcome) => Ok(Ok(outcome)),
        Err(ShrinkError::FailedAttempt(attempt)) => Ok(Err(attempt)),
        Err(ShrinkError::Executor(error)) => Err(error),
    }
}
