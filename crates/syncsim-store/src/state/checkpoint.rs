//! The state machine on disk. A checkpoint is also the Raft snapshot: a read transaction that is
//! streamed to a peer row by row, so the sender writes no second copy of the data.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use syncsim_farm::encoding::ProtocolVersion;

use super::key;
use crate::disk::database::{decode_value, encode_value, verify_value};
use crate::error::StoreError;
use crate::raft::SnapshotMeta;

pub(super) const FILE_NAME: &str = "state.redb";
pub(super) const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

type RowTable = ReadOnlyTable<&'static [u8], &'static [u8]>;

/// Keys and checksummed values, in key order.
pub(crate) type SnapshotChunk = Vec<(Bytes, Bytes)>;

/// The total size of the keys and values in a state file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredSize {
    pub current_bytes: u64,
    /// The most that the file has held. redb reuses free pages, but seldom shrinks the file.
    pub peak_bytes: u64,
}

/// An immutable, durable version of the rows.
#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub meta: SnapshotMeta,
    pub size: StoredSize,
    pub(super) enabled_version: ProtocolVersion,
    /// `None` before the first checkpoint.
    pub(super) table: Option<Arc<RowTable>>,
    database: Arc<Database>,
}

fn read_required<T: DeserializeOwned>(table: &RowTable, key: &[u8]) -> Result<T, StoreError> {
    match table.get(key)? {
        Some(value) => decode_value(key, value.value()),
        None => Err(StoreError::Corrupt(format!(
            "{FILE_NAME} has no row with key {key:02x?}"
        ))),
    }
}

impl Checkpoint {
    pub(super) fn load(database: Arc<Database>) -> Result<Self, StoreError> {
        let (meta, size, table) = match database.begin_read()?.open_table(ROWS) {
            Err(TableError::TableDoesNotExist(_)) => Default::default(),
            Err(error) => return Err(error.into()),
            Ok(table) => (
                read_required(&table, key::APPLIED)?,
                read_required(&table, key::STORED_SIZE)?,
                Some(Arc::new(table)),
            ),
        };
        let enabled_version = match &table {
            Some(table) if table.get(key::ENABLED_VERSION)?.is_some() => {
                read_required(table, key::ENABLED_VERSION)?
            }
            _ => ProtocolVersion::FIRST,
        };
        Ok(Self {
            meta,
            size,
            enabled_version,
            table,
            database,
        })
    }

    /// Returns about `max_bytes` of the rows after `previous_key`, or none at the end.
    pub fn read_chunk(
        &self,
        previous_key: &[u8],
        max_bytes: usize,
    ) -> Result<SnapshotChunk, StoreError> {
        let mut chunk = SnapshotChunk::new();
        let Some(table) = &self.table else {
            return Ok(chunk);
        };
        let mut total_bytes = 0;
        for row in table.range((Bound::Excluded(previous_key), Bound::<&[u8]>::Unbounded))? {
            let (key, value) = row?;
            let key = key.value();
            let value = value.value();
            verify_value(key, value)?;
            chunk.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            total_bytes += key.len() + value.len();
            if total_bytes >= max_bytes {
                break;
            }
        }
        Ok(chunk)
    }

    /// Writes the checkpoint that follows this one.
    pub(super) fn write_changes(&self, changes: &Changes) -> Result<Self, StoreError> {
        let transaction = self.database.begin_write()?;
        let mut table = transaction.open_table(ROWS)?;
        let mut size = self.size;
        for (key, change) in changes {
            let previous = match change {
                Some(value) => {
                    size.current_bytes += (key.len() + value.len()) as u64;
                    table.insert(key.as_slice(), &value[..])?
                }
                None => table.remove(key.as_slice())?,
            };
            let removed_bytes = previous.map_or(0, |value| key.len() + value.value().len());
            size.current_bytes = size.current_bytes.saturating_sub(removed_bytes as u64);
        }
        size.peak_bytes = size.peak_bytes.max(size.current_bytes);
        table.insert(key::STORED_SIZE, &encode_value(key::STORED_SIZE, &size)[..])?;
        drop(table);
        transaction.commit()?;
        Self::load(self.database.clone())
    }
}

/// Changed rows. `None` marks a removed one.
pub(super) type Changes = BTreeMap<Vec<u8>, Option<Bytes>>;

pub(super) const STAGING_FILE_NAME: &str = "staged-state.redb";
