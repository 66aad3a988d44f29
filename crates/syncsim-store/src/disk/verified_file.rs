//! The file of a database. What redb reads from it is on the device, and has not changed since it
//! was opened or written.

use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Mutex;

use redb::{BackendError, StorageBackend};
use xxhash_rust::xxh3::xxh3_64;

use super::DiskFile;

const PAGE_BYTES: usize = 4096;
/// Reading in order fills the page cache many times faster than redb's verification would: that
/// reads one page at a time, in the order of the keys.
const SCAN_BYTES: usize = 8 << 20;

/// `None` for a page that is unwritten, partly written or being written.
type PageChecksum = Option<NonZero<u64>>;

#[derive(Debug)]
pub(super) struct VerifiedFile {
    name: String,
    file: Box<dyn DiskFile>,
    /// Without these, a damaged key would make its row look absent.
    checksums: Mutex<Vec<PageChecksum>>,
}

impl VerifiedFile {
    /// Makes everything durable that can be read from `file`.
    pub fn open(name: &str, file: Box<dyn DiskFile>) -> io::Result<Self> {
        let length = file.get_length()?;
        let mut checksums = Vec::new();
        // The previous process may have ended between a write and its fsync.
        if length > 0 {
            file.sync()?;
        }
        for offset in (0..length).step_by(SCAN_BYTES) {
            let mut content = vec![0; SCAN_BYTES.min((length - offset) as usize)];
            file.read_at(offset, &mut content)?;
            rewrite_unsaved_pages(&*file, offset, &content)?;
            checksums.extend(content.chunks_exact(PAGE_BYTES).map(compute_checksum));
        }
        Ok(Self {
            name: name.to_owned(),
            file,
            checksums: Mutex::new(checksums),
        })
    }

    fn get_checksums(&self, pages: Range<usize>) -> Vec<PageChecksum> {
        let checksums = self.checksums.lock().unwrap();
        Vec::from_iter(pages.map(|index| checksums.get(index).copied().flatten()))
    }

    fn set_checksums(&self, first_page: usize, values: &[PageChecksum]) {
        let mut checksums = self.checksums.lock().unwrap();
        let end_page = first_page + values.len();
        if checksums.len() < end_page {
            checksums.resize(end_page, None);
        }
        checksums[first_page..end_page].copy_from_slice(values);
    }
}

/// After a failed fsync, Linux keeps the unwritten pages in its cache and marks them as clean, so
/// no later fsync writes them. Commits that refer to them would be lost at the next reboot.
fn rewrite_unsaved_pages(file: &dyn DiskFile, offset: u64, cached: &[u8]) -> io::Result<()> {
    // ext4 refuses to read a block whose writeback has failed.
    let is_stored = |offset, expected: &[u8]| {
        let mut stored = vec![0; expected.len()];
        file.read_at(offset, &mut stored).is_ok() && stored == expected
    };
    file.evict_cached_pages(offset, cached.len() as u64)?;
    if is_stored(offset, cached) {
        return Ok(());
    }
    tracing::warn!("writing the pages again that a failed fsync has left in the page cache");
    let offsets = (offset..).step_by(PAGE_BYTES);
    for (offset, page) in offsets.zip(cached.chunks(PAGE_BYTES)) {
        if !is_stored(offset, page) {
            file.write_at(offset, page)?;
        }
    }
    file.sync()
}

fn compute_checksum(page: &[u8]) -> PageChecksum {
    NonZero::new(xxh3_64(page))
}

/// Returns the index of the first whole page of `data` at `offset`, and the checksum of each.
fn compute_checksums(offset: u64, data: &[u8]) -> (usize, Vec<PageChecksum>) {
    let first_page = (offset as usize).div_ceil(PAGE_BYTES);
    let pages = data.get(first_page * PAGE_BYTES - offset as usize..);
    let pages = pages.unwrap_or_default().chunks_exact(PAGE_BYTES);
    (first_page, pages.map(compute_checksum).collect())
}

impl StorageBackend for VerifiedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.get_length()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        let end_page = (offset as usize + buffer.len()) / PAGE_BYTES;
        let pages = (offset as usize).div_ceil(PAGE_BYTES)..end_page;
        let expected = self.get_checksums(pages.clone());
        self.file.read_at(offset, buffer)?;
        let (_, actual) = compute_checksums(offset, buffer);
        let is_damaged = (expected.iter().zip(actual))
            .any(|(&expected, actual)| expected.is_some() && expected != actual);
        // A concurrent write has changed the checksums too.
        if is_damaged && self.get_checksums(pages) == expected {
            let message = format!("{}: the page at offset {offset} has changed", self.name);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        (self.checksums.lock().unwrap()).truncate(length as usize / PAGE_BYTES);
        Ok(self.file.set_length(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let first_page = offset as usize / PAGE_BYTES;
        let end_page = (offset as usize + data.len()).div_ceil(PAGE_BYTES);
        self.set_checksums(first_page, &vec![None; end_page - first_page]);
        self.file.write_at(offset, data)?;
        let (first_whole_page, checksums) = compute_checksums(offset, data);
        self.set_checksums(first_whole_page, &checksums);
        Ok(())
    }
}
