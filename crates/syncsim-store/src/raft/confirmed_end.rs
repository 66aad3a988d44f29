//! The end of the confirmed log, which a farm of one node keeps outside the log's file.
//!
//! redb cannot tell a damaged last commit from an interrupted one, and silently opens the commit
//! before it. A node with peers copies the missing entries during recovery. A node without peers
//! can only detect the loss, at the cost of a second fsync for each group of entries.

use crate::disk::database::{decode_value, encode_value};
use crate::disk::{Disk, DiskFile};
use crate::error::StoreError;

const FILE_NAME: &str = "confirmed-log-end";
/// An index and its checksum.
const COPY_BYTES: u64 = 16;
/// The index is stored twice, in different pages, so that damage to one does not end the check.
const SECOND_COPY_OFFSET: u64 = 4096;

/// Big-endian, so that each write has the same length and overwrites the previous one in place.
type EncodedIndex = [u8; 8];

pub(super) struct ConfirmedEnd(Box<dyn DiskFile>);

impl ConfirmedEnd {
    /// Fails if entries were confirmed from `log_end_index` on, which is the first missing index.
    pub fn open(disk: &dyn Disk, log_end_index: u64) -> Result<Self, StoreError> {
        let file = disk.create_file(FILE_NAME)?;
        let copies = [
            read_copy(&*file, 0)?,
            read_copy(&*file, SECOND_COPY_OFFSET)?,
        ];
        let indexes = (copies.iter())
            .flat_map(|copy| decode_value::<EncodedIndex>(FILE_NAME.as_bytes(), copy));
        let Some(confirmed_end_index) = indexes.map(u64::from_be_bytes).max() else {
            // An interrupted first write proves no loss, because it precedes all confirmations.
            if copies.iter().all(|copy| copy.iter().any(|&byte| byte != 0)) {
                return Err(StoreError::ConfirmedEndDamaged);
            }
            file.set_length(0)?;
            return Ok(Self(file));
        };
        if log_end_index < confirmed_end_index {
            return Err(StoreError::ConfirmedEntriesLost {
                log_end_index,
                confirmed_end_index,
            });
        }
        Ok(Self(file))
    }

    /// Must follow the fsync of the entries before `end_index`, and precede their confirmation.
    pub fn save(&self, end_index: u64) -> Result<(), StoreError> {
        let encoded_index: EncodedIndex = end_index.to_be_bytes();
        let content = encode_value(FILE_NAME.as_bytes(), &encoded_index);
        self.0.write_at(0, &content)?;
        self.0.write_at(SECOND_COPY_OFFSET, &content)?;
        Ok(self.0.sync()?)
    }
}

fn read_copy(file: &dyn DiskFile, offset: u64) -> Result<Vec<u8>, StoreError> {
    let mut content = vec![0; file.get_length()?.saturating_sub(offset).min(COPY_BYTES) as usize];
    if !content.is_empty() {
        file.read_at(offset, &mut content)?;
    }
    Ok(content)
}
