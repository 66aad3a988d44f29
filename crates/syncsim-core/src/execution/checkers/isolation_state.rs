//! What the `isolation` oracle keeps between two deliveries.

use std::collections::BTreeMap;

use super::oracle::isolation::IsolationOracle;
use crate::engine::ConnectionId;
use crate::index::ProcessIndex;

pub(crate) struct IsolationState {
    pub(crate) oracle: IsolationOracle,
    /// The last bytes that each end of a stream has received, because a segment may end within a value.
    pub(crate) stream_tails: BTreeMap<(ConnectionId, ProcessIndex), Vec<u8>>,
}

impl From<IsolationOracle> for IsolationState {
    fn from(oracle: IsolationOracle) -> Self {
        Self {
            oracle,
            stream_tails: BTreeMap::new(),
        }
    }
}
