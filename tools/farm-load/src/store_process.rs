//! A store node in a child process. Each line of its standard input sets its date, in days since 1970.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use syncsim_farm::config::{ConfigFile, StoreConfig};
use syncsim_store::{Settings, run_store_with_settings};

use crate::child::read_parent_commands;

const DAY_SECONDS: u64 = 86_400;

/// 0 until the parent sets a date.
static UNIX_DAY: AtomicU64 = AtomicU64::new(0);

fn read_wall_clock() -> SystemTime {
    match UNIX_DAY.load(Ordering::Relaxed) {
        0 => SystemTime::now(),
        day => SystemTime::UNIX_EPOCH + Duration::from_secs(day * DAY_SECONDS),
    }
}

pub async fn run_store(config_path: &Path) -> Result<()> {
    let parent_exit = read_parent_commands(|line| {
        let day = line.parse().expect("the parent sends a number of days");
        UNIX_DAY.store(day, Ordering::Relaxed);
    });
    let settings = Settings {
        wall_clock: read_wall_clock,
        ..Settings::default()
    };
    let config = StoreConfig::load(config_path)?;
    Ok(run_store_with_settings(config, settings, None, parent_exit).await?)
}
