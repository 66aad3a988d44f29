//! `syncsim farm status`.

use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use syncsim_farm_protocol::config::FarmDirectory;
use syncsim_farm_protocol::id::{ClusterId, LogId, StoreId};
use syncsim_farm_protocol::message::{FleetStatus, NodeRole, TeamQueue};
use syncsim_report::text::{escape_control_characters, format_count, format_quantity};

use crate::campaign::FarmConnection;
use crate::error::{CliResult, ExitStatus};
use crate::local_farm::{NodeProcess, list_node_processes};
use crate::output::FARM_DIRECTORY_NAME;
use crate::terminal::print_result;

const FARM_STATUS_VERSION: u32 = 1;
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize)]
struct FarmReport {
    version: u32,
    cluster_id: ClusterId,
    /// `None` if no node could confirm that it leads; `error` then says why.
    leader: Option<StoreId>,
    error: Option<String>,
    stores: Vec<StoreReport>,
    fleet: Option<FleetStatus>,
    queues: Vec<TeamQueue>,
    /// The nodes that are running on this machine from this directory.
    processes: Vec<NodeProcess>,
}

#[derive(Serialize)]
struct StoreReport {
    id: StoreId,
    address: String,
    /// `None` if the node did not answer.
    role: Option<NodeRole>,
    last_applied: Option<LogId>,
    lag_entry_count: Option<u64>,
}

/// The exit status is 4 if the farm has no leader.
pub async fn print_farm_status(path: &Path, is_json: bool) -> CliResult<ExitStatus> {
    let run_farm_path = path.join(FARM_DIRECTORY_NAME);
    let path = if FarmDirectory::new(&run_farm_path).is_generated() {
        &run_farm_path
    } else {
        path
    };
    // Every team sees the same status.
    let farm = FarmDirectory::new(path);
    let config_path = farm
        .list_teams()
        .first()
        .map_or(path.to_owned(), |team| farm.get_client_config_path(team));
    let report = query_farm(
        FarmConnection::open(&config_path, Some(RETRY_TIMEOUT))?,
        list_node_processes(path),
    )
    .await;
    print_result(is_json, &report, || format_report(&report))?;
    Ok(if report.leader.is_some() {
        ExitStatus::Success
    } else {
        ExitStatus::Incomplete
    })
}

async fn query_farm(
    FarmConnection { client, config }: FarmConnection,
    processes: Vec<NodeProcess>,
) -> FarmReport {
    let query_node = |(id, _)| {
        let client = client.clone();
        tokio::spawn(async move { client.get_node_status(id).await.ok() })
    };
    let node_queries: Vec<_> = config.farm.list_stores().map(query_node).collect();
    let result = client.get_farm_status().await;
    let mut stores = Vec::new();
    for ((id, address), query) in config.farm.list_stores().zip(node_queries) {
        let node = query.await.ok().flatten();
        let replica = result
            .iter()
            .flat_map(|status| &status.replicas)
            .find(|replica| replica.id == id);
        stores.push(StoreReport {
            id,
            address: address.to_owned(),
            role: node.as_ref().map(|node| node.role),
            last_applied: node.and_then(|node| node.last_applied),
            lag_entry_count: replica.and_then(|replica| replica.lag_entry_count),
        });
    }
    FarmReport {
        version: FARM_STATUS_VERSION,
        cluster_id: config.farm.cluster_id,
        leader: result.as_ref().ok().map(|status| status.leader),
        error: result.as_ref().err().map(ToString::to_string),
        stores,
        fleet: result.as_ref().ok().map(|status| status.fleet),
        queues: result.map(|status| status.queues).unwrap_or_default(),
        processes,
    }
}

fn format_report(report: &FarmReport) -> String {
    let mut lines = vec![match report.leader {
        Some(leader) => format!(
            "Farm {}: store node {leader} is the leader",
            report.cluster_id
        ),
        None => format!(
            "Farm {}: {}",
            report.cluster_id,
            escape_control_characters(report.error.as_deref().unwrap_or_default())
        ),
    }];
    for store in &report.stores {
        let role = store.role.map_or("unreachable".to_owned(), |role| {
            format!("{role:?}").to_lowercase()
        });
        let lag = store.lag_entry_count.map_or(String::new(), |count| {
            format!(", lag in log entries: {}", format_count(count))
        });
        lines.push(format!(
            "  store node {} at {}: {role}{lag}",
            store.id, store.address
        ));
    }
    if let Some(fleet) = report.fleet {
        lines.push(format!(
            "Workers: {} on {}, {}, {}",
            format_count(fleet.worker_count),
            format_quantity(fleet.machine_count, "machine"),
            format_quantity(fleet.job_count, "job"),
            format_quantity(fleet.lease_count, "lease"),
        ));
        lines.push(format!(
            "Queue:{}",
            if report.queues.is_empty() {
                " empty"
            } else {
                ""
            }
        ));
    }
    for queue in &report.queues {
        let campaigns = format_quantity(queue.campaign_count, "campaign");
        lines.push(format!(
            "  team {}: {campaigns}, {}",
            queue.team,
            format_quantity(queue.pending_seed_count, "pending seed")
        ));
    }
    if !report.processes.is_empty() {
        lines.push("Local processes:".to_owned());
    }
    lines.extend(
        report
            .processes
            .iter()
            .map(|process| format!("  {}: {}", process.name, process.process_id)),
    );
    lines.join("\n")
}
