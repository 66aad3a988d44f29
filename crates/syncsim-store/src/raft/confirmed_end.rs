//! The end of the confirmed log, which a farm of one node keeps outside the log's file.
//!
//! redb cannot tell a damaged last commit from an interrupted one, and silently opens the commit
//! before it. A node with peers copies the missing entries during recovery. A node without peers
//! can only detect the loss, at the cost of a second fsync for each group of entries.

use crate::disk::database::{decode_value, encode_value};
use crate::disk::{Disk, DiskFile};
use crate::error::StoreError;

const FILE_NAME: &str = "confirmed-log-end";
const MAX_FILE_BYTES: u64 = 64;

/// Big-endian, so that each write has the same length and overwrites the previous one in place.
type EncodedIndex = [u8; 8];

pub(super) struct ConfirmedEnd(Box<dyn DiskFile>);

impl ConfirmedEnd {
    /// Fails if entries were confirmed from `log_end_index` on, which is the first missing index.
    pub fn open(disk: &dyn Disk, log_end_index: u64) -> Result<Self, StoreError> {
        let file = disk.create_file(FILE_NAME)?;
        let mut content = vec![0; file.get_length()?.min(MAX_FILE_BYTES) as usize];
        file.read_at(0, &mut content)?;
        // An empty or torn file proves no loss: it is only written after the log's fsync.
        let stored = decode_value::<EncodedIndex>(FILE_NAME.as_bytes(), &content);
        let Ok(confirmed_end_index) = stored.map(u64::from_be_bytes) else {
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
        Ok(self.0.sync()?)
    }
}
