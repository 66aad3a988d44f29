//! Restart, lookup, memory and catch-up with many stored verdicts.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::limits::{MAX_SEED_COUNT, MAX_WAIT};
use syncsim_farm::message::{Request, Response};

use super::start_load;
use crate::campaign::{check_entry, check_team, submit_campaign};
use crate::cluster::{Cluster, ClusterArguments};
use crate::fleet::Fleet;
use crate::statistics::describe_durations;

const FILL_WORKER_COUNT: u64 = 100;
const FILL_EXECUTION_TIME: Duration = Duration::from_micros(20);
const LOOKUP_COUNT: usize = 2000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Each node stores about 70 bytes for each
    #[arg(long, default_value_t = 100_000_000)]
    verdict_count: u64,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    /// The results a second that the workers can produce during the measurements
    #[arg(long, default_value_t = 200_000)]
    result_rate: u64,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let mut cluster = Cluster::start(&arguments.cluster).await?;
    let campaigns = fill_store(&cluster, arguments.verdict_count).await?;
    cluster.print_resource_use()?;
    let file = cluster
        .load_config(1)?
        .data_directory
        .join("state.redb")
        .metadata()?;
    println!("state file: {} MiB on disk", file.blocks() / 2048);

    let work_duration = Duration::from_secs(10 + arguments.verdict_count / 300_000);
    let fleet = start_load(
        &cluster,
        arguments.worker_count,
        arguments.result_rate,
        work_duration,
    )
    .await?;
    let leader = cluster.find_leader().await?;
    cluster.evict_from_page_cache(leader)?;
    let latencies = fleet.measure_during("during lookups", look_up_seeds(&cluster, &campaigns));
    println!(
        "lookup from a cold page cache: {}",
        describe_durations(latencies.await?)
    );

    let follower = leader % arguments.cluster.store_count + 1;
    cluster.kill_node(follower);
    cluster.evict_from_page_cache(follower)?;
    cluster.start_node(follower)?;
    let label = "until a killed node has restarted from a cold page cache";
    fleet
        .measure_during(label, cluster.wait_until_recovered(follower))
        .await?;
    let label = "from then until it has caught up";
    fleet
        .measure_during(label, cluster.wait_until_caught_up(follower))
        .await?;

    cluster.kill_node(follower);
    fs::remove_dir_all(cluster.load_config(follower)?.data_directory)?;
    cluster.start_node(follower)?;
    let label = "until an empty node has caught up";
    fleet
        .measure_during(label, cluster.wait_until_caught_up(follower))
        .await?;
    cluster.print_resource_use()?;
    fleet.stop();
    check_team(&cluster.client, 2 * arguments.verdict_count).await
}

async fn fill_store(cluster: &Cluster, verdict_count: u64) -> Result<Vec<(CampaignId, SeedRange)>> {
    let fleet = Fleet::start(cluster, FILL_WORKER_COUNT, FILL_EXECUTION_TIME).await?;
    let start = Instant::now();
    let mut campaigns = Vec::new();
    for first_index in (0..verdict_count).step_by(MAX_SEED_COUNT as usize) {
        let seed_count = (verdict_count - first_index).min(MAX_SEED_COUNT);
        let campaign = submit_campaign(&cluster.client, seed_count).await?;
        loop {
            let status = cluster.client.wait_for_campaign(campaign, MAX_WAIT).await?;
            if status.overview.state.has_ended() {
                campaigns.push((campaign, status.spec.seeds));
                break;
            }
        }
    }
    fleet.print_period("filling", start..Instant::now());
    Ok(campaigns)
}

async fn look_up_seeds(
    cluster: &Cluster,
    campaigns: &[(CampaignId, SeedRange)],
) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    for _ in 0..LOOKUP_COUNT {
        let (campaign, seeds) = campaigns[fastrand::usize(..campaigns.len())];
        let first = Seed(seeds.first.0 + fastrand::u64(..seeds.count));
        let request = Request::ListVerdicts {
            campaign,
            first,
            max_count: 1,
        };
        let start = Instant::now();
        let Response::Verdicts(page) = cluster.client.call_leader(&request).await? else {
            bail!("the response is not a page of verdicts");
        };
        latencies.push(start.elapsed());
        let entry = &page.entries[0];
        ensure!(
            entry.seed == first && entry.verdict.is_some(),
            "seed {first} has no verdict"
        );
        check_entry(entry)?;
    }
    Ok(latencies)
}
