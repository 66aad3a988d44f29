//! The state machine's ordered key-value rows: recent changes in memory over the last checkpoint.
//!
//! The Raft log makes a change durable, so applying it needs no disk write, and a row that changes
//! many times between two checkpoints is written once.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bytes::Bytes;
use redb::ReadableTable;
use serde::Serialize;
use serde::de::DeserializeOwned;
use syncsim_farm::encoding::ProtocolVersion;

use super::checkpoint::Changes;
use super::checkpoint::Checkpoint;
use super::key;
use crate::disk::database::{decode_value, encode_versioned_value};
use crate::error::StoreError;
use crate::raft::SnapshotMeta;

/// The approximate memory that a changed row takes beyond its value.
const ROW_OVERHEAD_BYTES: u64 = 96;

pub(crate) struct Rows {
    /// The last applied entry and membership.
    pub(super) applied: SnapshotMeta,
    /// The version that all store nodes know. Rows and new log entries are encoded in it.
    pub(super) enabled_version: ProtocolVersion,
    pub(super) dirty: Changes,
    pub(super) dirty_bytes: u64,
    /// The changes that a checkpoint in progress is writing.
    pub(super) flushing: Arc<Changes>,
    pub(super) checkpoint: Checkpoint,
    /// The error that interrupted a change.
    pub(super) failure: Option<StoreError>,
}

/// A row that a scan visits.
pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl Row<'_> {
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, StoreError> {
        decode_value(self.key, self.value)
    }
}

impl Rows {
    pub(super) fn new(checkpoint: Checkpoint) -> Self {
        Self {
            applied: checkpoint.meta.clone(),
            enabled_version: checkpoint.enabled_version,
            dirty: Changes::new(),
            dirty_bytes: 0,
            flushing: Arc::default(),
            checkpoint,
            failure: None,
        }
    }

    pub(super) fn check_usable(&self) -> Result<(), StoreError> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn read_row<T>(
        &self,
        key: &[u8],
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        if let Some(change) = self.dirty.get(key).or_else(|| self.flushing.get(key)) {
            return Ok(change.as_deref().map(read));
        }
        let Some(table) = &self.checkpoint.table else {
            return Ok(None);
        };
        Ok(table.get(key)?.map(|value| read(value.value())))
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>, StoreError> {
        self.read_row(key, |value| decode_value(key, value))?
            .transpose()
    }

    /// Returns a row that another row refers to.
    pub fn get_required<T: DeserializeOwned>(&self, key: &[u8]) -> Result<T, StoreError> {
        self.get(key)?
            .ok_or_else(|| StoreError::Corrupt(format!("the row with key {key:02x?} is missing")))
    }

    /// Returns the key and value of the first row whose key begins with `prefix`.
    pub fn get_first<T: DeserializeOwned>(
        &self,
        prefix: &[u8],
    ) -> Result<Option<(Vec<u8>, T)>, StoreError> {
        let mut first = None;
        self.scan(prefix, prefix, |row| {
            first = Some((row.key.to_vec(), row.decode()?));
            Ok(ControlFlow::Break(()))
        })?;
        Ok(first)
    }

    pub fn contains(&self, key: &[u8]) -> Result<bool, StoreError> {
        Ok(self.read_row(key, |_| ())?.is_some())
    }

    /// Returns the size of a row's value, or 0 if there is no such row.
    pub(super) fn count_row_bytes(&self, key: &[u8]) -> Result<usize, StoreError> {
        Ok(self.read_row(key, <[u8]>::len)?.unwrap_or(0))
    }

    pub fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        let value = encode_versioned_value(&key, value, self.enabled_version).into_boxed_slice();
        self.record_change(key, Some(value.into()));
    }

    pub(super) fn enable_version(&mut self, version: ProtocolVersion) {
        self.enabled_version = self.enabled_version.max(version);
        let enabled_version = self.enabled_version;
        self.put(key::ENABLED_VERSION.to_vec(), &enabled_version);
    }

    /// Returns whether every node applies log entries by the rules of protocol version 4.
    pub fn has_version_4(&self) -> bool {
        self.enabled_version >= ProtocolVersion(4)
    }

    pub fn remove(&mut self, key: Vec<u8>) {
        self.record_change(key, None);
    }

    fn record_change(&mut self, key: Vec<u8>, change: Option<Bytes>) {
        let get_bytes = |change: &Option<Bytes>| {
            ROW_OVERHEAD_BYTES + change.as_ref().map_or(0, |value| value.len() as u64)
        };
        self.dirty_bytes += get_bytes(&change);
        if let Some(previous) = self.dirty.insert(key, change) {
            self.dirty_bytes -= get_bytes(&previous);
        }
    }

    /// Visits, in key order, the rows from `start` whose keys begin with `prefix`.
    pub fn scan(
        &self,
        prefix: &[u8],
        start: &[u8],
        mut visit: impl FnMut(Row<'_>) -> Result<ControlFlow<()>, StoreError>,
    ) -> Result<(), StoreError> {
        let bounds = (Bound::Included(start), Bound::Unbounded);
        let mut dirty = self.dirty.range::<[u8], _>(bounds).peekable();
        let mut flushing = self.flushing.range::<[u8], _>(bounds).peekable();
        let table = self.checkpoint.table.as_ref();
        let mut stored = table.map(|table| table.range(start..)).transpose()?;
        let mut read_stored = || stored.as_mut().and_then(Iterator::next).transpose();
        let mut stored_row = read_stored()?;
        loop {
            let stored_key = stored_row.as_ref().map(|(key, _)| key.value());
            let changed_rows = [dirty.peek().copied(), flushing.peek().copied()];
            let changed_keys = changed_rows.iter().flatten().map(|row| row.0.as_slice());
            let next_key = changed_keys.chain(stored_key).min();
            let Some(key) = next_key.filter(|key| key.starts_with(prefix)) else {
                return Ok(());
            };
            let dirty_row = dirty.next_if(|row| row.0 == key);
            let flushing_row = flushing.next_if(|row| row.0 == key);
            let value = match dirty_row.or(flushing_row) {
                Some((_, change)) => change.as_deref(),
                None => stored_row.as_ref().map(|(_, value)| value.value()),
            };
            if let Some(value) = value
                && visit(Row { key, value })?.is_break()
            {
                return Ok(());
            }
            if stored_key == Some(key) {
                stored_row = read_stored()?;
            }
        }
    }

    /// Returns the decoded keys that begin with `prefix`.
    pub fn list_keys<T>(
        &self,
        prefix: &[u8],
        decode_key: impl Fn(&[u8]) -> T,
    ) -> Result<Vec<T>, StoreError> {
        let mut keys = Vec::new();
        self.scan(prefix, prefix, |row| {
            keys.push(decode_key(row.key));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(keys)
    }

    /// Returns the values of all rows whose keys begin with `prefix`.
    pub fn list<T: DeserializeOwned>(&self, prefix: &[u8]) -> Result<Vec<T>, StoreError> {
        let mut values = Vec::new();
        self.scan(prefix, prefix, |row| {
            values.push(row.decode()?);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(values)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use redb::backends::InMemoryBackend;

    use super::*;

    /// Each layer puts or removes some keys: the checkpoint, the flushing and the dirty changes.
    type Layer = Vec<([u8; 2], Option<u8>)>;

    fn create_rows(layers: &[Layer]) -> Rows {
        let database = redb::Database::builder().create_with_backend(InMemoryBackend::new());
        let mut rows = Rows::new(Checkpoint::load(Arc::new(database.unwrap())).unwrap());
        rows.put(key::APPLIED.to_vec(), &SnapshotMeta::default());
        for layer in layers {
            rows.checkpoint = match rows.flushing.is_empty() {
                true => rows.checkpoint.write_changes(&rows.dirty).unwrap(),
                false => rows.checkpoint.write_changes(&rows.flushing).unwrap(),
            };
            rows.flushing = Arc::new(std::mem::take(&mut rows.dirty));
            for &(key, change) in layer {
                match change {
                    Some(value) => rows.put(key.to_vec(), &value),
                    None => rows.remove(key.to_vec()),
                }
            }
        }
        rows
    }

    proptest! {
        #[test]
        fn layers_read_like_one_map(
            layers in prop::collection::vec(
                prop::collection::vec(([100..103u8, 0..6u8], any::<Option<u8>>()), 0..12),
                1..5,
            ),
        ) {
            let rows = create_rows(&layers);
            let model: BTreeMap<_, _> = layers.into_iter().flatten().collect();
            for (key, value) in &model {
                prop_assert_eq!(rows.get::<u8>(key).unwrap(), *value);
            }
            let in_prefix = model.iter().filter(|(key, _)| key[0] == 101);
            let expected: Vec<u8> = in_prefix.filter_map(|(_, value)| *value).collect();
            prop_assert_eq!(rows.list::<u8>(&[101]).unwrap(), expected);
        }
    }
}
