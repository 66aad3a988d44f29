//! A year of nights on disks that hold only a part of it.
//!
//! The store nodes' clocks jump to each night. Power fails around expiries, and the farm is once restored from a
//! backup. Every night must be exactly what the policy keeps of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::client::{CampaignExport, ClientError};
use syncsim_farm::config::{AdmissionConfig, RetentionPolicy};
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignSpec, CampaignSummary, FarmError};
use syncsim_runner::BuildDigest;
use tokio::time::{sleep, timeout};

use crate::client::Team;
use crate::cluster::{DiskChange, Machine};
use crate::disk::{DiskFault, DiskImage};
use crate::final_check::{CheckResult, check_expired_campaign, check_replicas};
use crate::worker::WorkerPool;
use crate::world::World;

const NIGHT_COUNT: i64 = 365;
const FULL_NIGHT_COUNT: usize = 9;
const SUMMARY_NIGHT_COUNT: usize = 30;
const ACCEPTED_NIGHT: i64 = 3;
const BACKUP_NIGHT: i64 = 180;
const RESTORE_NIGHT: i64 = 195;
/// The nights between two checks of all campaigns.
const CHECK_INTERVAL: i64 = 30;
const DAY_MILLIS: i64 = 86_400_000;
const BUILD_BYTES: usize = 32 << 10;
/// The space beyond `min_free_disk_bytes`. The builds of the year alone take twice as much.
const USABLE_BYTES: u64 = 6 << 20;
const NIGHT_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
struct Night {
    campaign: CampaignId,
    build: BuildDigest,
    /// `None` until the next night has ended, because a result in transit may still change the campaign.
    results: Option<Arc<(CampaignExport, CampaignSummary)>>,
}

struct Year {
    world: World,
    machines: Vec<Arc<Machine>>,
    team: Team,
    /// The oldest first.
    nights: Vec<Night>,
    accepted_campaign: Option<CampaignId>,
    has_policy: bool,
}

pub async fn run_year(world: &World, has_policy: bool) -> CheckResult {
    if has_policy {
        let summary_count = Some(SUMMARY_NIGHT_COUNT as u32);
        world.set_retention_policy(RetentionPolicy::new(FULL_NIGHT_COUNT as u32, summary_count));
    }
    let machines =
        Vec::from_iter((1..=world.store_count).map(|id| Machine::start(world, id, None)));
    for machine in &machines {
        let capacity_bytes = AdmissionConfig::default().min_free_disk_bytes + USABLE_BYTES;
        machine.disk.lock().unwrap().capacity_bytes = Some(capacity_bytes);
    }
    let mut year = Year {
        world: world.clone(),
        machines,
        team: Team::new(world, "first"),
        nights: Vec::new(),
        accepted_campaign: None,
        has_policy,
    };
    let mut backup = None;
    for number in 1..=NIGHT_COUNT {
        let run_night = async {
            year.run_night(number).await?;
            if number == BACKUP_NIGHT {
                backup = Some(year.create_backup().await?);
            } else if let Some((image, nights)) = backup.take_if(|_| number == RESTORE_NIGHT) {
                year.restore_backup(image, nights).await?;
            }
            if number % CHECK_INTERVAL == 0 || [RESTORE_NIGHT, NIGHT_COUNT].contains(&number) {
                year.check_nights().await?;
            }
            CheckResult::Ok(())
        };
        let result = timeout(NIGHT_TIMEOUT, run_night).await;
        let result = result.unwrap_or_else(|_| Err("it does not end".into()));
        result.map_err(|error| format!("night {number}: {error}"))?;
    }
    let used_bytes = year.machines[0]
        .disk
        .lock()
        .unwrap()
        .image
        .count_used_bytes();
    world.history.add_to_count("used_byte", used_bytes);
    timeout(NIGHT_TIMEOUT, check_replicas(&year.machines)).await?
}

impl Year {
    async fn run_night(&mut self, number: i64) -> CheckResult {
        for machine in &self.machines {
            machine.lock_state().clock_offset_millis = number * DAY_MILLIS;
        }
        let workers = WorkerPool::start(&self.world);
        let random = &self.world.random;
        let client = self.team.client.clone();
        let words = (0..BUILD_BYTES / 8).map(|_| random.draw_u64().to_le_bytes());
        let build = client
            .upload_build(&Vec::from_iter(words.flatten()))
            .await?;
        let name = format!("night-{number}");
        let mut spec: CampaignSpec = self.team.draw_spec(&name, build);
        // The shortest nights have no failure, so their builds go when they expire.
        spec.seeds.count = spec.seeds.count.min(random.draw_in(1..=8));
        let campaign = client.submit_campaign(&name, &spec).await?.overview.id;
        self.nights.push(Night {
            campaign,
            build,
            results: None,
        });
        if random.draw_bool(25) {
            self.interrupt_expiry().await?;
        }
        let summary = self.wait_for_summary(campaign).await?;
        // Each night has its own fleet, so no worker can add a duplicate result after the next night.
        workers.kill_workers();
        if number >= ACCEPTED_NIGHT
            && self.accepted_campaign.is_none()
            && client
                .accept_campaign(campaign, summary.source, true)
                .await
                .is_ok()
        {
            self.accepted_campaign = Some(campaign);
        }
        if let Some(index) = self.nights.len().checked_sub(2) {
            self.nights[index].results = Some(Arc::new(self.read_results(index).await?));
        }
        Ok(())
    }

    async fn wait_for_summary(&self, campaign: CampaignId) -> Result<CampaignSummary, ClientError> {
        loop {
            self.team
                .client
                .wait_for_campaign(campaign, NIGHT_TIMEOUT)
                .await?;
            let entry = self.team.client.get_summary(campaign).await?;
            match entry.summary.filter(|_| entry.is_current) {
                Some(summary) => return Ok(summary),
                None => sleep(4 * POLL_INTERVAL).await,
            }
        }
    }

    async fn read_results(
        &self,
        index: usize,
    ) -> Result<(CampaignExport, CampaignSummary), ClientError> {
        let campaign = self.nights[index].campaign;
        let summary = self.wait_for_summary(campaign).await?;
        Ok((self.team.client.export_campaign(campaign).await?, summary))
    }

    /// Cuts the power of one node during its next writes, or that of all once the due campaign has expired. Its
    /// rows and its build are then still being removed.
    async fn interrupt_expiry(&self) -> CheckResult {
        let random = &self.world.random;
        let index = self.nights.len().checked_sub(FULL_NIGHT_COUNT + 1);
        let campaign = index.map(|index| self.nights[index].campaign);
        let is_due = |&id: &CampaignId| self.has_policy && Some(id) != self.accepted_campaign;
        let Some(campaign) = campaign.filter(is_due) else {
            return Ok(());
        };
        self.team.wait_for_expiry(campaign, POLL_INTERVAL).await?;
        if random.draw_bool(50) {
            let machine = random.choose(&self.machines);
            machine.lock_state().disk_change = DiskChange::PowerLoss;
            machine.disk.lock().unwrap().scheduled_fault =
                Some((DiskFault::Crash, random.draw_in(0..=20)));
        } else {
            for machine in &self.machines {
                machine.stop_node(DiskChange::PowerLoss, random.draw_millis(0..=300));
            }
        }
        self.world.history.count_event("power_loss");
        Ok(())
    }

    /// Copies the disk of the first node once that has caught up, as an atomic snapshot does.
    async fn create_backup(
        &mut self,
    ) -> Result<(DiskImage, Vec<Night>), Box<dyn std::error::Error>> {
        check_replicas(&self.machines).await?;
        let image = self.machines[0].disk.lock().unwrap().image.clone();
        Ok((image, self.nights.clone()))
    }

    async fn restore_backup(&mut self, image: DiskImage, nights: Vec<Night>) -> CheckResult {
        let mut image = Some(image);
        for machine in &self.machines {
            let change = DiskChange::Replace(image.take().unwrap_or_default());
            machine.stop_node(change, Duration::from_secs(5));
        }
        // A new client has seen none of the changes that the restore loses.
        self.team = Team::new(&self.world, "first");
        let lost_nights = self.nights.split_off(nights.len());
        self.nights = nights;
        for night in lost_nights {
            self.wait_until_deleted(night.campaign).await?;
        }
        self.world.history.count_event("restore");
        Ok(())
    }

    async fn wait_until_deleted(&self, campaign: CampaignId) -> Result<(), ClientError> {
        loop {
            match self.team.client.get_campaign(campaign).await {
                Err(ClientError::Farm(FarmError::NotFound(_))) => return Ok(()),
                result => result.map(drop)?,
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Checks every night, and then that the farm has no other campaign and no other build.
    async fn check_nights(&self) -> CheckResult {
        let client = &self.team.client;
        let mut kept_campaigns = BTreeSet::new();
        let mut kept_build_count = 0;
        for (index, night) in self.nights.iter().enumerate() {
            let campaign = night.campaign;
            let age = self.nights.len() - index;
            let is_full = age <= FULL_NIGHT_COUNT
                || Some(campaign) == self.accepted_campaign
                || !self.has_policy;
            let has_build = if is_full {
                self.check_full_night(index).await?;
                true
            } else if age <= SUMMARY_NIGHT_COUNT {
                self.check_expired_night(night).await?
            } else {
                self.wait_until_deleted(campaign).await?;
                continue;
            };
            kept_campaigns.insert(campaign);
            kept_build_count += usize::from(has_build);
        }
        let campaigns = client.list_campaigns().await?;
        if !campaigns.iter().map(|it| &it.id).eq(&kept_campaigns) {
            return Err(format!("the farm lists {campaigns:?}, not {kept_campaigns:?}").into());
        }
        for machine in &self.machines {
            while count_build_files(machine) != kept_build_count {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn check_full_night(&self, index: usize) -> CheckResult {
        let night = &self.nights[index];
        self.team.client.download_blobs(night.build).await?;
        let results = self.read_results(index).await?;
        if let Some(earlier) = night.results.as_deref().filter(|&it| *it != results) {
            return Err(format!("an export has changed from {earlier:?} to {results:?}").into());
        }
        self.world.history.count_event("checked_export");
        Ok(())
    }

    /// Returns whether the night keeps its build.
    async fn check_expired_night(&self, night: &Night) -> Result<bool, Box<dyn std::error::Error>> {
        let campaign = night.campaign;
        self.team.wait_for_expiry(campaign, POLL_INTERVAL).await?;
        let entry = check_expired_campaign(&self.team, campaign).await?;
        let (_, summary) = night.results.as_deref().expect("a later night has ended");
        if entry.summary.as_ref() != Some(summary) {
            return Err(format!("the summary of campaign {campaign} has changed").into());
        }
        let has_problem = !summary.problems.is_empty();
        let event = if has_problem {
            "checked_example"
        } else {
            "checked_summary"
        };
        self.world.history.count_event(event);
        Ok(has_problem)
    }
}

fn count_build_files(machine: &Machine) -> usize {
    let disk = machine.disk.lock().unwrap();
    let names = disk.image.get_directory().keys();
    names.filter(|name| name.starts_with("build-")).count()
}
