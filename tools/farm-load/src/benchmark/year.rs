//! A year of nights under a retention policy: the time of commands, disk use, expiry and a restart.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ConfigFile, RetentionPolicy, WorkerConfig};
use syncsim_farm::document::Document;
use syncsim_farm::http::{HttpTransport, TlsContext};
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::Labels;
use tokio::time::sleep;

use super::{NIGHT_SEED_COUNT, print_elections};
use crate::campaign::{check_entry, create_spec, submit_spec};
use crate::cluster::{Cluster, ClusterArguments};
use crate::cost::RELEASE_SCENARIO;
use crate::statistics::describe_durations;
use crate::synthetic_night::save_night;

const FIRST_UNIX_DAY: u64 = 20_000;
const MIN_IDLE_TIME: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The nights that expire before the measurements have only this many seeds besides their failures.
const EARLY_PASS_COUNT: u64 = 64;
const COMMAND_NAMES: [&str; 3] = [
    "campaign status",
    "campaign list",
    "history --label branch=main",
];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The program whose commands are timed
    #[arg(long, default_value = "target/release/syncsim")]
    syncsim: PathBuf,
    #[arg(long, default_value_t = 50)]
    team_count: usize,
    #[arg(long, default_value_t = 90)]
    full_night_count: u32,
    #[arg(long, default_value_t = 365)]
    summary_night_count: u32,
    #[arg(long, default_value_t = NIGHT_SEED_COUNT)]
    seed_count: u64,
    /// The shrunk failures of each night
    #[arg(long, default_value_t = 100)]
    failure_count: u64,
    /// The nights after the year, each of which makes a full night of every team expire
    #[arg(long, default_value_t = 10)]
    further_night_count: u32,
    /// The runs of each command in each measurement
    #[arg(long, default_value_t = 200)]
    run_count: usize,
}

struct Team {
    client: FarmClient,
    config_path: PathBuf,
}

struct Year {
    arguments: Arguments,
    cluster: Cluster,
    worker: FarmClient,
    teams: Vec<Team>,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let mut year = Year::start(arguments).await?;
    let Arguments {
        full_night_count,
        summary_night_count,
        further_night_count,
        seed_count,
        failure_count,
        ..
    } = year.arguments;
    let first_term = year.cluster.get_term().await?;
    let start = Instant::now();
    let mut campaigns = Vec::new();
    for night in 0..summary_night_count {
        let is_early = night + full_night_count < summary_night_count;
        let seed_count = if is_early {
            failure_count + EARLY_PASS_COUNT
        } else {
            seed_count
        };
        campaigns.push(year.run_night(night, seed_count).await?);
    }
    year.wait_for_expiry().await?;
    println!("filled in {:.0?}", start.elapsed());
    print_elections(&year.cluster, first_term).await?;
    year.print_disk_use()?;

    // The further nights delete the first ones.
    let campaigns = &campaigns[further_night_count as usize..];
    year.cluster
        .evict_from_page_cache(year.cluster.find_leader().await?)?;
    year.time_commands("idle, from a cold page cache", campaigns)
        .await?;

    let first_term = year.cluster.get_term().await?;
    let run_further_nights = async {
        let start = Instant::now();
        for night in summary_night_count..summary_night_count + further_night_count {
            year.run_night(night, seed_count).await?;
        }
        year.wait_for_expiry().await?;
        println!(
            "{further_night_count} further nights and their expiry: {:.0?}",
            start.elapsed()
        );
        Ok(())
    };
    tokio::try_join!(
        run_further_nights,
        year.time_commands("during further nights", campaigns)
    )?;
    print_elections(&year.cluster, first_term).await?;
    year.print_disk_use()?;
    year.cluster.print_resource_use()?;
    year.restart_node().await?;
    year.check_oldest_full_nights().await
}

impl Year {
    async fn start(arguments: Arguments) -> Result<Self> {
        ensure!(
            arguments
                .further_night_count
                .max(arguments.full_night_count)
                < arguments.summary_night_count,
            "--summary-night-count must exceed --full-night-count and --further-night-count"
        );
        let mut policy = RetentionPolicy::new(
            arguments.full_night_count,
            Some(arguments.summary_night_count),
        );
        policy.min_idle_time = MIN_IDLE_TIME;
        let cluster = Cluster::start_with_policy(&arguments.cluster, Some(policy)).await?;
        let add_team = |index| {
            let name = format!("team-{index}");
            Ok(Team {
                client: cluster.add_team(&name)?,
                config_path: cluster.directory.get_client_config_path(&name.parse()?),
            })
        };
        let teams = (0..arguments.team_count)
            .map(add_team)
            .collect::<Result<_>>()?;
        let access = WorkerConfig::load(&cluster.directory.get_worker_config_path())?.farm;
        let transport = HttpTransport::new(&access, &TlsContext::load(&access)?);
        let worker = FarmClient::new(transport, access.cluster_id, arguments.cluster.store_count);
        Ok(Self {
            arguments,
            cluster,
            worker: worker.with_retry_timeout(Duration::MAX),
            teams,
        })
    }

    /// Returns the campaign of each team. Each has a build of its own.
    async fn run_night(&self, night: u32, seed_count: u64) -> Result<Vec<CampaignId>> {
        self.cluster.set_date(FIRST_UNIX_DAY + u64::from(night))?;
        let run_campaign = async |(index, team): (usize, &Team)| {
            let build_name = format!("team {index}, night {night}");
            let mut spec = create_spec(&team.client, &build_name, seed_count).await?;
            spec.scenario = Document::from_value(&*RELEASE_SCENARIO);
            let labels = [("branch", "main".to_owned()), ("commit", build_name)];
            spec.labels = Labels::from_pairs(labels.map(|(key, value)| (key.to_owned(), value)))?;
            // A farm of several teams admits a native build only if it has a confined worker.
            spec.environment.containment_level = syncsim_runner::ContainmentLevel::Wasm;
            let campaign = submit_spec(&team.client, &spec).await?;
            save_night(
                &self.worker,
                campaign,
                spec.seeds,
                self.arguments.failure_count,
            )
            .await?;
            Ok(campaign)
        };
        try_join_all(self.teams.iter().enumerate().map(run_campaign)).await
    }

    /// Waits until each team has exactly what the policy keeps.
    async fn wait_for_expiry(&self) -> Result<()> {
        let mut verdict_count = 0;
        for team in &self.teams {
            loop {
                let mut campaigns = team.client.list_campaigns().await?;
                let total_count = campaigns.len();
                campaigns.retain(|campaign| !campaign.is_expired());
                if total_count == self.arguments.summary_night_count as usize
                    && campaigns.len() == self.arguments.full_night_count as usize
                {
                    let counts = campaigns.iter().map(|campaign| campaign.counts);
                    verdict_count += counts.map(|it| it.pass_count + it.fail_count).sum::<u64>();
                    break;
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        println!("retained verdicts: {verdict_count}");
        Ok(())
    }

    /// Runs each command as a process, for random teams and for random ones of `campaigns`.
    async fn time_commands(&self, label: &str, campaigns: &[Vec<CampaignId>]) -> Result<()> {
        let mut durations = COMMAND_NAMES.map(|_| Vec::new());
        for _ in 0..self.arguments.run_count {
            for (name, durations) in COMMAND_NAMES.into_iter().zip(&mut durations) {
                let index = fastrand::usize(..self.teams.len());
                let mut command = Command::new(&self.arguments.syncsim);
                command
                    .args(name.split(' '))
                    .arg("--farm")
                    .arg(&self.teams[index].config_path);
                // Each campaign has failures.
                let mut expected_code = 0;
                if name == "campaign status" {
                    // Reading a full night would postpone its expiry, so they are the last or expired.
                    let night_count = self.arguments.full_night_count as usize / 2;
                    let first = if fastrand::bool() {
                        campaigns.len() - night_count
                    } else {
                        0
                    };
                    let night = &campaigns[first + fastrand::usize(..night_count)];
                    command.arg(night[index].to_string());
                    expected_code = 1;
                }
                let run = move || run_command(command, expected_code);
                durations.push(tokio::task::spawn_blocking(run).await??);
            }
        }
        println!("{label}:");
        for (name, durations) in COMMAND_NAMES.into_iter().zip(durations) {
            println!("  {name}: {}", describe_durations(durations));
        }
        Ok(())
    }

    fn print_disk_use(&self) -> Result<()> {
        let mut sizes = [("state", 0), ("log", 0), ("build-", 0), ("timeline-", 0)];
        for entry in self.cluster.load_config(1)?.data_directory.read_dir()? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let size = sizes
                .iter_mut()
                .find(|(prefix, _)| name.starts_with(prefix));
            // The node may have deleted the file meanwhile.
            if let (Some((_, size_bytes)), Ok(metadata)) = (size, entry.metadata()) {
                *size_bytes += metadata.blocks() * 512;
            }
        }
        let sizes = sizes.map(|(prefix, size_bytes)| format!("{prefix}* {} MiB", size_bytes >> 20));
        println!("disk use of node 1: {}", sizes.join(", "));
        Ok(())
    }

    async fn restart_node(&mut self) -> Result<()> {
        let id = self.cluster.find_leader().await? % self.arguments.cluster.store_count + 1;
        self.cluster.kill_node(id);
        self.cluster.evict_from_page_cache(id)?;
        let start = Instant::now();
        self.cluster.start_node(id)?;
        self.cluster.wait_until_recovered(id).await?;
        println!(
            "restart of a killed node from a cold page cache: {:.1?}",
            start.elapsed()
        );
        Ok(())
    }

    /// Checks the verdicts of the nights that are next to the expired ones.
    async fn check_oldest_full_nights(&self) -> Result<()> {
        let mut verdict_count = 0;
        for team in &self.teams {
            let campaigns = team.client.list_campaigns().await?;
            let campaign = campaigns.iter().find(|campaign| !campaign.is_expired());
            let id = campaign.context("every campaign has expired")?.id;
            let export = team.client.export_campaign(id).await?;
            let failure_count = export.failures.len();
            ensure!(
                failure_count as u64 == self.arguments.failure_count
                    && export.verdicts.iter().all(|entry| entry.verdict.is_some()),
                "campaign {id} has {failure_count} failures, or a pending seed"
            );
            export.verdicts[failure_count..]
                .iter()
                .try_for_each(check_entry)?;
            verdict_count += export.verdicts.len();
        }
        println!("checked {verdict_count} verdicts");
        Ok(())
    }
}

fn run_command(mut command: Command, expected_code: i32) -> Result<Duration> {
    let start = Instant::now();
    let output = command.stdin(Stdio::null()).output()?;
    ensure!(
        output.status.code() == Some(expected_code),
        "{command:?} ended with {}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(start.elapsed())
}
