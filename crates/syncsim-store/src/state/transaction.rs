//! The context in which commands are applied, and their errors.

use syncsim_farm::message::FarmError;

use super::rows::Rows;
use crate::error::StoreError;
use crate::scheduler::SchedulerEvent;
use crate::settings::Settings;

/// Why an operation or query has no result.
#[derive(Debug)]
pub(crate) enum RequestError {
    /// The request is refused, and nothing has changed.
    Farm(FarmError),
    /// The node must stop.
    Store(StoreError),
}

impl From<FarmError> for RequestError {
    fn from(error: FarmError) -> Self {
        Self::Farm(error)
    }
}

impl From<StoreError> for RequestError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

pub(crate) fn separate_errors<T>(
    result: Result<T, RequestError>,
) -> Result<Result<T, FarmError>, StoreError> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(RequestError::Farm(error)) => Ok(Err(error)),
        Err(RequestError::Store(error)) => Err(error),
    }
}

/// Applies commands. Readers see none of their changes or all.
pub(crate) struct Transaction<'a> {
    pub rows: &'a mut Rows,
    pub events: Vec<SchedulerEvent>,
    pub unix_millis: u64,
    pub settings: &'a Settings,
    /// The new results that the commands have saved.
    pub result_count: u64,
}
