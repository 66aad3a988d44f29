//! An append-only list of records in the node's simulated key-value store.
//!
//! A crash keeps some prefix of the records, which includes all that were synced.

use serde::Serialize;
use serde::de::DeserializeOwned;
use syncsim::{Context, EngineResult};

pub struct Journal {
    record_count: u64,
}

impl Journal {
    /// Returns the journal and the records that survived the previous run of the node.
    pub fn open<T: DeserializeOwned>(context: &Context<'_>) -> EngineResult<(Self, Vec<T>)> {
        let values = context
            .scan_prefix(b"")
            .map(|(_, value)| serde_json::from_slice(value));
        let records: Vec<T> = values.collect::<Result<_, _>>()?;
        let record_count = records.len() as u64;
        Ok((Self { record_count }, records))
    }

    /// The record is not durable until the node syncs.
    pub fn append_record(
        &mut self,
        context: &mut Context<'_>,
        record: &impl Serialize,
    ) -> EngineResult<()> {
        context.put_value(
            &self.record_count.to_be_bytes(),
            &serde_json::to_vec(record)?,
        );
        self.record_count += 1;
        Ok(())
    }
}
