//! A node's copy of each campaign's events: one file that only grows, and is never synced.
//!
//! The files may be lost, so an error of theirs never stops the node, and they give way to the state:
//! the oldest are deleted when the disk fills.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::message::TimelinePage;
use tokio::time::sleep;

use super::Frame;
use crate::disk::{Disk, DiskExecutor};
use crate::error::StoreError;
use crate::state::State;
use crate::state::rows::Rows;

const FILE_PREFIX: &str = "timeline-";
const PAGE_BYTES: u64 = 1 << 20;
/// All files together take at most this fraction of the space that is free beyond the node's reserve.
const FREE_SPACE_DIVISOR: u64 = 8;
/// Bounds the directory, and the memory of the inventory.
const MAX_FILE_COUNT: usize = 100_000;
/// What a file takes beyond its length, at most.
const FILE_OVERHEAD_BYTES: u64 = 4096;
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// How many files' campaigns one sweep looks up.
const SWEEP_FILE_COUNT: usize = 1024;

/// The space that each file takes. Whoever changes a file holds the lock of this.
#[derive(Default)]
struct Inventory {
    file_bytes: BTreeMap<CampaignId, u64>,
    total_bytes: u64,
    has_warned: bool,
}

pub(crate) struct TimelineFiles {
    disk: DiskExecutor,
    min_free_bytes: u64,
    /// It is locked only where blocking is allowed, and loaded at its first use.
    inventory: Arc<Mutex<Option<Inventory>>>,
}

fn format_file_name(campaign: CampaignId) -> String {
    format!("{FILE_PREFIX}{campaign}")
}

impl TimelineFiles {
    pub fn new(disk: DiskExecutor, min_free_bytes: u64) -> Self {
        Self {
            disk,
            min_free_bytes,
            inventory: Arc::default(),
        }
    }

    pub async fn append_frames(&self, frames: Vec<Frame>) {
        if frames.is_empty() {
            return;
        }
        let min_free_bytes = self.min_free_bytes;
        self.change_files(move |inventory, disk| {
            let max_bytes = inventory.enforce_limits(disk, min_free_bytes)?;
            for (campaign, frame) in &frames {
                // One write may exceed the limit, and the next one then deletes the oldest files.
                if frame.len() as u64 + FILE_OVERHEAD_BYTES <= max_bytes {
                    inventory.append_frame(disk, *campaign, frame)?;
                }
            }
            Ok(())
        })
        .await;
    }

    /// A file that is missing or unreadable has no bytes.
    pub async fn read_page(
        &self,
        campaign: CampaignId,
        offset: u64,
    ) -> Result<TimelinePage, StoreError> {
        let read = move |disk: &dyn Disk| {
            let Some(file) = disk.open_file(&format_file_name(campaign))? else {
                return Ok(TimelinePage::default());
            };
            let remaining_bytes = file.get_length()?.saturating_sub(offset);
            let mut bytes = vec![0; remaining_bytes.min(PAGE_BYTES) as usize];
            file.read_at(offset, &mut bytes)?;
            io::Result::Ok(TimelinePage {
                bytes: bytes.into(),
                next_offset: (remaining_bytes > PAGE_BYTES).then(|| offset + PAGE_BYTES),
            })
        };
        self.disk
            .run(move |disk| Ok(read(disk).unwrap_or_default()))
            .await
    }

    /// Deletes the files of deleted campaigns, and the oldest ones when the disk fills. It returns only
    /// an error of the state.
    pub async fn run_sweeps(&self, state: &State) -> Result<(), StoreError> {
        let mut first = CampaignId(0);
        loop {
            sleep(SWEEP_INTERVAL).await;
            first = self.sweep_files(state, first).await?;
        }
    }

    /// Checks the files from that of `first` on, and returns where the next sweep starts.
    async fn sweep_files(
        &self,
        state: &State,
        first: CampaignId,
    ) -> Result<CampaignId, StoreError> {
        let min_free_bytes = self.min_free_bytes;
        let list_campaigns = move |inventory: &mut Inventory, disk: &dyn Disk| {
            inventory.enforce_limits(disk, min_free_bytes)?;
            let campaigns = inventory
                .file_bytes
                .range(first..)
                .map(|(&campaign, _)| campaign);
            Ok(Vec::from_iter(campaigns.take(SWEEP_FILE_COUNT + 1)))
        };
        let campaigns = self.change_files(list_campaigns).await.unwrap_or_default();
        let next = campaigns
            .get(SWEEP_FILE_COUNT)
            .copied()
            .unwrap_or(CampaignId(0));
        if !campaigns.is_empty() {
            let list_deleted = move |rows: &Rows| rows.list_deleted_campaigns(campaigns);
            let (_, deleted_campaigns) = state.read(list_deleted).await?;
            self.change_files(move |inventory, disk| {
                let mut campaigns = deleted_campaigns.into_iter();
                campaigns.try_for_each(|campaign| inventory.remove_file(disk, campaign))
            })
            .await;
        }
        Ok(next)
    }

    /// Returns `None` after an error, the first of which is logged.
    async fn change_files<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Inventory, &dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let inventory = self.inventory.clone();
        let operation = move |disk: &dyn Disk| {
            let mut inventory = inventory.lock().unwrap();
            let inventory = inventory.get_or_insert_with(|| Inventory::load(disk));
            let result = change(inventory, disk);
            if let Err(error) = &result
                && !std::mem::replace(&mut inventory.has_warned, true)
            {
                tracing::warn!(%error, "the timelines of campaigns may lack events on this node");
            }
            Ok(result.ok())
        };
        self.disk.run(operation).await.ok().flatten()
    }
}

impl Inventory {
    fn load(disk: &dyn Disk) -> Self {
        let mut inventory = Self::default();
        for name in disk.list_files().unwrap_or_default() {
            if let Some(Ok(id)) = name.strip_prefix(FILE_PREFIX).map(str::parse)
                && let Ok(Some(file)) = disk.open_file(&name)
            {
                inventory.set_length(CampaignId(id), file.get_length().unwrap_or_default());
            }
        }
        inventory
    }

    fn set_length(&mut self, campaign: CampaignId, length: u64) {
        let file_bytes = length + FILE_OVERHEAD_BYTES;
        self.total_bytes += file_bytes;
        self.total_bytes -= self.file_bytes.insert(campaign, file_bytes).unwrap_or(0);
    }

    fn append_frame(
        &mut self,
        disk: &dyn Disk,
        campaign: CampaignId,
        frame: &[u8],
    ) -> io::Result<()> {
        let file = disk.create_file(&format_file_name(campaign))?;
        let length = file.get_length()?;
        self.set_length(campaign, length + frame.len() as u64);
        file.write_at(length, frame)
    }

    fn remove_file(&mut self, disk: &dyn Disk, campaign: CampaignId) -> io::Result<()> {
        self.total_bytes -= self.file_bytes.remove(&campaign).unwrap_or(0);
        disk.remove_file(&format_file_name(campaign))
    }

    /// Deletes the files of the oldest campaigns until the rest are within their limits. Returns the
    /// limit of their size.
    fn enforce_limits(&mut self, disk: &dyn Disk, min_free_bytes: u64) -> io::Result<u64> {
        let free_bytes = disk.get_available_bytes()?.saturating_add(self.total_bytes);
        let max_bytes = free_bytes.saturating_sub(min_free_bytes) / FREE_SPACE_DIVISOR;
        while (self.total_bytes > max_bytes || self.file_bytes.len() > MAX_FILE_COUNT)
            && let Some((&oldest, _)) = self.file_bytes.first_key_value()
        {
            self.remove_file(disk, oldest)?;
        }
        Ok(max_bytes)
    }
}
