//! A file in memory that knows which of its pages are durable.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::random::Random;

const PAGE_BYTES: usize = 4096;
/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

type Page = Arc<[u8; PAGE_BYTES]>;

/// Absent pages are zero. Clones share their pages until one is written.
#[derive(Clone, Debug, Default)]
pub struct MemoryFile {
    pages: BTreeMap<u64, Page>,
    length: u64,
    /// The durable content of each page that has changed since the last sync.
    overwritten_pages: BTreeMap<u64, Option<Page>>,
    durable_length: u64,
}

/// Splits a byte range into the page index, the range in the page and the range in the buffer.
fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let position = offset + done as u64;
        let start = position as usize % PAGE_BYTES;
        let count = (PAGE_BYTES - start).min(length - done);
        done += count;
        (count > 0).then(|| {
            (
                position / PAGE_BYTES as u64,
                start..start + count,
                done - count..done,
            )
        })
    })
}

impl MemoryFile {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// A hole takes no space.
    pub fn count_used_bytes(&self) -> u64 {
        (self.pages.len() * PAGE_BYTES) as u64
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if offset + buffer.len() as u64 > self.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (index, in_page, in_buffer) in split_into_pages(offset, buffer.len()) {
            match self.pages.get(&index) {
                Some(page) => buffer[in_buffer].copy_from_slice(&page[in_page]),
                None => buffer[in_buffer].fill(0),
            }
        }
        Ok(())
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) {
        for (index, in_page, in_buffer) in split_into_pages(offset, data.len()) {
            (self.overwritten_pages.entry(index))
                .or_insert_with(|| self.pages.get(&index).cloned());
            self.get_page_mut(index)[in_page].copy_from_slice(&data[in_buffer]);
        }
        self.length = self.length.max(offset + data.len() as u64);
    }

    fn get_page_mut(&mut self, index: u64) -> &mut [u8; PAGE_BYTES] {
        let page = self.pages.entry(index);
        Arc::make_mut(page.or_insert_with(|| Arc::new([0; PAGE_BYTES])))
    }

    pub fn set_length(&mut self, length: u64) {
        for (index, page) in self.pages.split_off(&length.div_ceil(PAGE_BYTES as u64)) {
            self.overwritten_pages.entry(index).or_insert(Some(page));
        }
        self.length = length;
    }

    pub fn sync(&mut self) {
        self.overwritten_pages.clear();
        self.durable_length = self.length;
    }

    /// Keeps each unsynced page, or each sector of a torn one, with the probability `kept_percent`.
    pub fn lose_power(&mut self, random: &Random, kept_percent: u64) {
        for (index, durable) in std::mem::take(&mut self.overwritten_pages) {
            let durable = durable.as_deref().unwrap_or(&[0; PAGE_BYTES]);
            let is_torn = random.draw_bool(20);
            let mut is_kept = random.draw_bool(kept_percent);
            let sectors = self.get_page_mut(index).chunks_mut(SECTOR_BYTES);
            for (sector, durable) in sectors.zip(durable.chunks(SECTOR_BYTES)) {
                if !is_kept {
                    sector.copy_from_slice(durable);
                }
                if is_torn {
                    is_kept = random.draw_bool(kept_percent);
                }
            }
        }
        let is_growth_kept = self.length > self.durable_length && random.draw_bool(kept_percent);
        if !is_growth_kept {
            self.set_length(self.durable_length);
        }
        self.sync();
    }

    /// Flips one bit of written data.
    pub fn flip_bit(&mut self, random: &Random) {
        let indexes: Vec<u64> = self.pages.keys().copied().collect();
        if !indexes.is_empty() {
            let page = self.get_page_mut(random.choose(&indexes));
            let last_offset = page.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            page[random.draw_in(0..=last_offset as u64) as usize] ^= 1 << random.draw_in(0..=7);
        }
    }
}
