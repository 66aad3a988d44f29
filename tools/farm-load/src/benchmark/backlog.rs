//! The rate, the commit latency and the elections while many teams have queued campaigns.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use syncsim_core::time::parse_duration;
use tokio::time::sleep;

use super::{NIGHT_SEED_COUNT, WARM_UP_TIME, print_elections};
use crate::campaign::{check_teams, create_release_spec, submit_spec};
use crate::cluster::{Cluster, ClusterArguments};
use crate::cost::Cost;
use crate::fleet::Fleet;

const LATER_SEED_COUNT: u64 = 500;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    #[arg(long, default_value = "300ms", value_parser = parse_duration)]
    execution_time: Duration,
    #[arg(long, default_value_t = 50)]
    team_count: usize,
    /// Of each team: a night of 50,000 seeds, and then campaigns of 500
    #[arg(long, default_value_t = 1)]
    campaign_count: usize,
    /// Gives each campaign its own build, instead of each team
    #[arg(long)]
    distinct_builds: bool,
    /// Also measures the period after the leader is killed
    #[arg(long)]
    kill_leader: bool,
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    duration: Duration,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let mut cluster = Cluster::start(&arguments.cluster).await?;
    let clients = cluster.add_teams(arguments.team_count)?;
    let cost = Cost::Fixed(arguments.execution_time);
    let submit_campaigns = async |(team_index, client)| {
        for index in 0..arguments.campaign_count {
            let build_index = if arguments.distinct_builds { index } else { 0 };
            let seed_count = if index == 0 {
                NIGHT_SEED_COUNT
            } else {
                LATER_SEED_COUNT
            };
            let build_name = format!("{team_index}/{build_index}");
            let spec = create_release_spec(client, &build_name, seed_count, cost).await?;
            submit_spec(client, &spec).await?;
        }
        anyhow::Ok(())
    };
    let submissions = try_join_all(clients.iter().enumerate().map(submit_campaigns));
    let first_term = cluster.get_term().await?;
    let start_fleet = Fleet::start(&cluster, arguments.worker_count, arguments.execution_time);
    // Nights start together on a waiting fleet. A backlog needs a fleet that comes late.
    let fleet = if arguments.campaign_count == 1 {
        let fleet = start_fleet.await?;
        submissions.await?;
        fleet
    } else {
        submissions.await?;
        start_fleet.await?
    };
    let offered_rate = arguments.worker_count as f64 / arguments.execution_time.as_secs_f64();
    println!("offered: {offered_rate:.0} results/s");
    fleet.measure_during("start", sleep(WARM_UP_TIME)).await;
    fleet
        .measure_during("steady", sleep(arguments.duration))
        .await;
    print_elections(&cluster, first_term).await?;
    cluster.print_resource_use()?;
    if arguments.kill_leader {
        let leader = cluster.find_leader().await?;
        cluster.kill_node(leader);
        fleet.measure_during("failover", sleep(WARM_UP_TIME)).await;
        let term = cluster.get_term().await?;
        fleet
            .measure_during("new leader", sleep(arguments.duration))
            .await;
        print_elections(&cluster, term).await?;
    }
    check_teams(&clients, fleet.stop()).await
}
