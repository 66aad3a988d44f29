//! redb on a [`Disk`], and the encoding of stored values.
//!
//! redb verifies its page checksums only when a database is opened, so [`VerifiedFile`] checks the
//! pages afterwards. Every value also carries a checksum of its own, which is verified at each read
//! and after a transfer. The seed of that checksum tells the value's protocol version, so values of
//! all versions share a file and none needs a tag.

use redb::Database;
use serde::Serialize;
use serde::de::DeserializeOwned;
use syncsim_farm::encoding::ProtocolVersion;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Disk;
use super::verified_file::VerifiedFile;
use crate::error::StoreError;

const CHECKSUM_BYTES: usize = 8;

/// Opens the database `name` and verifies all its pages, or creates it. The name of a new database
/// is durable after [`Disk::sync_directory`].
pub(crate) fn open_database(
    disk: &dyn Disk,
    name: &str,
    cache_bytes: usize,
) -> Result<Database, StoreError> {
    let Some(file) = disk.open_file(name)? else {
        // A power loss during the first writes must not leave a file that looks corrupt.
        let temporary_name = format!("{name}.new");
        let database = create_database(disk, &temporary_name, cache_bytes)?;
        disk.rename_file(&temporary_name, name)?;
        return Ok(database);
    };
    // redb would take an empty file for a new database.
    if file.get_length()? == 0 {
        return Err(StoreError::Corrupt(format!("{name} is empty")));
    }
    Database::builder()
        .set_cache_size(cache_bytes)
        .set_check_integrity_on_open(true)
        .create_with_backend(VerifiedFile::open(name, file)?)
        .map_err(|error| match error.into() {
            StoreError::Corrupt(reason) => StoreError::Corrupt(format!("{name}: {reason}")),
            error => error,
        })
}

/// Creates an empty database, in place of any file with that name.
pub(crate) fn create_database(
    disk: &dyn Disk,
    name: &str,
    cache_bytes: usize,
) -> Result<Database, StoreError> {
    disk.remove_file(name)?;
    let backend = VerifiedFile::open(name, disk.create_file(name)?)?;
    let mut builder = Database::builder();
    Ok((builder.set_cache_size(cache_bytes)).create_with_backend(backend)?)
}

fn compute_checksum(key: &[u8], payload: &[u8], version: ProtocolVersion) -> [u8; CHECKSUM_BYTES] {
    let version_offset = u64::from(version.0 - ProtocolVersion::FIRST.0);
    xxh3_64_with_seed(payload, xxh3_64(key).wrapping_add(version_offset)).to_le_bytes()
}

/// Serializes a value whose layout is the same in all versions.
pub(crate) fn encode_value(key: &[u8], value: &impl Serialize) -> Vec<u8> {
    encode_versioned_value(key, value, ProtocolVersion::FIRST)
}

/// Serializes `value` and appends a checksum that also covers `key` and `version`.
pub(crate) fn encode_versioned_value(
    key: &[u8],
    value: &impl Serialize,
    version: ProtocolVersion,
) -> Vec<u8> {
    let bytes = version.encode(value);
    let mut bytes = bytes.expect("a log entry has only variants of the enabled version");
    let checksum = compute_checksum(key, &bytes, version);
    bytes.extend_from_slice(&checksum);
    bytes
}

/// Verifies the checksum of a stored value, and returns its version and payload.
pub(crate) fn verify_value<'a>(
    key: &[u8],
    bytes: &'a [u8],
) -> Result<(ProtocolVersion, &'a [u8]), StoreError> {
    let verified = bytes.split_last_chunk().and_then(|(payload, checksum)| {
        ProtocolVersion::list_known()
            .find(|&version| *checksum == compute_checksum(key, payload, version))
            .map(|version| (version, payload))
    });
    verified.ok_or_else(|| {
        StoreError::Corrupt(format!(
            "the value with key {key:02x?} has a wrong checksum"
        ))
    })
}

pub(crate) fn decode_value<T: DeserializeOwned>(key: &[u8], bytes: &[u8]) -> Result<T, StoreError> {
    let (version, payload) = verify_value(key, bytes)?;
    version.decode(payload).map_err(|error| {
        StoreError::Corrupt(format!(
            "the value with key {key:02x?} cannot be decoded: {error}"
        ))
    })
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::{Arc, Mutex};

    use futures_util::future::BoxFuture;
    use redb::{ReadableDatabase, ReadableTable, TableDefinition};

    use super::*;
    use crate::disk::DiskFile;

    const TABLE: TableDefinition<u64, u64> = TableDefinition::new("table");

    /// The page cache of Linux, in which a failed fsync discards the record of what is dirty.
    #[derive(Debug, Default)]
    struct PageCache {
        cached: Vec<u8>,
        stored: Vec<u8>,
        dirty_ranges: Vec<std::ops::Range<usize>>,
        /// The number of syncs that succeed before one fails.
        remaining_sync_count: Option<u32>,
    }

    /// A disk with one file.
    #[derive(Clone, Debug, Default)]
    struct CachedFile(Arc<Mutex<PageCache>>);

    impl DiskFile for CachedFile {
        fn get_length(&self) -> io::Result<u64> {
            Ok(self.0.lock().unwrap().cached.len() as u64)
        }

        fn set_length(&self, length: u64) -> io::Result<()> {
            let mut cache = self.0.lock().unwrap();
            cache.cached.resize(length as usize, 0);
            cache.stored.resize(length as usize, 0);
            Ok(())
        }

        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            let range = offset as usize..offset as usize + buffer.len();
            buffer.copy_from_slice(&self.0.lock().unwrap().cached[range]);
            Ok(())
        }

        fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
            let range = offset as usize..offset as usize + data.len();
            let mut cache = self.0.lock().unwrap();
            cache.cached[range.clone()].copy_from_slice(data);
            cache.dirty_ranges.push(range);
            Ok(())
        }

        fn sync(&self) -> io::Result<()> {
            let cache = &mut *self.0.lock().unwrap();
            let mut ranges = std::mem::take(&mut cache.dirty_ranges);
            let remaining_count = cache.remaining_sync_count;
            cache.remaining_sync_count = remaining_count.and_then(|count| count.checked_sub(1));
            if remaining_count == Some(0) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            ranges.retain(|range| range.end <= cache.stored.len());
            for range in ranges {
                cache.stored[range.clone()].copy_from_slice(&cache.cached[range]);
            }
            Ok(())
        }

        fn evict_cached_pages(&self, offset: u64, length: u64) -> io::Result<()> {
            let range = offset as usize..(offset + length) as usize;
            let cache = &mut *self.0.lock().unwrap();
            cache.cached[range.clone()].copy_from_slice(&cache.stored[range]);
            Ok(())
        }
    }

    impl Disk for CachedFile {
        fn create_file(&self, _: &str) -> io::Result<Box<dyn DiskFile>> {
            Ok(Box::new(self.clone()))
        }

        fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>> {
            let exists = self.get_length()? > 0;
            exists.then(|| self.create_file(name)).transpose()
        }

        fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
            Ok(())
        }

        fn remove_file(&self, _: &str) -> io::Result<()> {
            self.set_length(0)
        }

        fn list_files(&self) -> io::Result<Vec<String>> {
            unreachable!("a database lists no files")
        }

        fn sync_directory(&self) -> io::Result<()> {
            Ok(())
        }

        fn get_available_bytes(&self) -> io::Result<u64> {
            Ok(u64::MAX)
        }

        fn run_blocking(&self, _: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
            unreachable!("a database starts no tasks")
        }
    }

    fn insert_rows(database: &Database, keys: std::ops::Range<u64>) -> Result<(), StoreError> {
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        for key in keys {
            table.insert(key, key)?;
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    #[test]
    fn commits_after_a_failed_fsync_survive_the_loss_of_the_page_cache() {
        for sync_count in 0..3 {
            let disk = CachedFile::default();
            let open = || open_database(&disk, "name", 1 << 20).unwrap();
            let database = open();
            insert_rows(&database, 0..10).unwrap();
            disk.0.lock().unwrap().remaining_sync_count = Some(sync_count);
            let mut batches = (1..).map(|index| index * 2000..(index + 1) * 2000);
            while insert_rows(&database, batches.next().unwrap()).is_ok() {}
            drop(database);

            insert_rows(&open(), 10..20).unwrap();
            (disk.evict_cached_pages(0, disk.get_length().unwrap())).unwrap();
            let database = open();
            let table = database.begin_read().unwrap().open_table(TABLE).unwrap();
            let keys = Vec::from_iter(table.iter().unwrap().map(|row| row.unwrap().0.value()));
            assert!(keys.starts_with(&Vec::from_iter(0..20)));
        }
    }

    #[test]
    fn key_that_is_damaged_while_the_database_is_open_is_not_taken_for_an_absent_row() {
        const KEY: u64 = 0x0123_4567_89ab_cdef;
        let disk = CachedFile::default();
        let open = || open_database(&disk, "name", 0).unwrap();
        insert_rows(&open(), KEY..KEY + 1).unwrap();
        let database = open();
        let mut cache = disk.0.lock().unwrap();
        for offset in 0..cache.cached.len() {
            if cache.cached[offset..].starts_with(&KEY.to_le_bytes()) {
                cache.cached[offset] ^= 1;
            }
        }
        drop(cache);
        let read_row = || {
            let table = database.begin_read()?.open_table(TABLE)?;
            Ok(table.get(KEY)?.map(|value| value.value()))
        };
        let result: Result<_, StoreError> = read_row();
        assert!(matches!(result, Err(StoreError::Corrupt(_))), "{result:?}");
    }

    #[test]
    fn detects_every_flipped_bit_and_a_wrong_key() {
        let bytes = encode_value(b"key", &"value");
        assert_eq!(decode_value::<String>(b"key", &bytes).unwrap(), "value");
        assert!(decode_value::<String>(b"other", &bytes).is_err());
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(decode_value::<String>(b"key", &damaged).is_err());
        }
    }
}
