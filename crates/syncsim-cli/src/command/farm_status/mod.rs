//! `syncsim farm status`.

mod diagnosis;
mod queues;
mod workers;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use syncsim_farm::authority::Authority;
use syncsim_farm::client::ClientError;
use syncsim_farm::config::{ClientConfig, ConfigFile, FarmAccess, FarmDirectory};
use syncsim_farm::http::TlsContext;
use syncsim_farm::id::{ClusterId, LogId, StoreId};
use syncsim_farm::identity::Identity;
use syncsim_farm::message::{BlockedTeam, FleetStatus, NodeRole, TeamQueue};
use syncsim_farm::registry::Expiry;
use syncsim_report::text::{escape_control_characters, format_count, format_quantity};

use self::diagnosis::{Diagnosis, diagnose_farm};
use self::queues::{add_other_teams, list_expiries};
use self::workers::{WorkerReport, format_worker, list_workers};
use crate::campaign::{FarmConnection, renew_local_farm};
use crate::error::{CliResult, ExitStatus};
use crate::local_farm::{NodeProcess, check_run_is_active, list_node_processes};
use crate::output::FARM_DIRECTORY_NAME;
use crate::terminal::{print_result, quote_path};

const FARM_STATUS_VERSION: u32 = 1;
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CATCH_UP_PERIOD: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct FarmReport {
    version: u32,
    cluster_id: ClusterId,
    /// `None` if no node could confirm that it leads; `error` then says why.
    leader: Option<StoreId>,
    error: Option<String>,
    #[serde(flatten)]
    diagnosis: Diagnosis,
    stores: Vec<StoreReport>,
    registry_version: u64,
    certificates: Vec<CertificateReport>,
    fleet: Option<FleetStatus>,
    /// Only with `--workers`.
    #[serde(skip_serializing_if = "Option::is_none")]
    workers: Option<Vec<WorkerReport>>,
    queues: Vec<TeamQueue>,
    blocked_teams: Vec<BlockedTeam>,
    retention_error: Option<String>,
    /// The nodes that are running on this machine from this directory.
    processes: Vec<NodeProcess>,
}

#[derive(Serialize)]
struct StoreReport {
    id: StoreId,
    address: String,
    /// `None` if the node did not answer.
    role: Option<NodeRole>,
    /// Whether the node has no valid key, so that it must be replaced.
    is_revoked: bool,
    /// Why the node did not answer.
    error: Option<String>,
    last_applied: Option<LogId>,
    lag_entry_count: Option<u64>,
    /// Whether the node has started without its data, and has not copied all of it yet.
    is_rebuilding: bool,
    /// `None` if the node is recovering or did not answer.
    missing_blob_count: Option<u64>,
    /// Whether the node has recovered, and has every entry and blob that was confirmed before the
    /// command.
    has_caught_up: bool,
}

impl StoreReport {
    /// Returns whether the node has recovered, but not caught up.
    fn is_lagging(&self) -> bool {
        self.role.is_some_and(|role| role != NodeRole::Recovering) && !self.has_caught_up
    }
}

#[derive(Serialize)]
struct CertificateReport {
    holder: Identity,
    /// In RFC 3339 format.
    expires_at: String,
    /// Set if the certificate has expired or does so soon.
    warning: Option<String>,
}

impl From<&Expiry> for CertificateReport {
    fn from(expiry: &Expiry) -> Self {
        Self {
            holder: expiry.identity.clone(),
            expires_at: expiry.format_time(),
            warning: expiry.is_near().then(|| expiry.to_string()),
        }
    }
}

/// Returns whether the registry beside the certificate of `farm` says that it is revoked.
pub(super) fn is_revoked(farm: &FarmAccess) -> bool {
    TlsContext::load(farm).is_ok_and(|tls| tls.is_revoked())
}

/// Returns the configuration of a team that is not revoked, and if possible not expired. Every team
/// sees the same store nodes and workers.
pub(super) fn find_status_config(farm: &FarmDirectory) -> Option<PathBuf> {
    let mut expired_path = None;
    for team in farm.list_teams() {
        let path = farm.get_client_config_path(&team);
        match ClientConfig::load(&path).and_then(|config| TlsContext::load(&config.farm)) {
            Ok(tls) if tls.is_revoked() => {}
            Ok(tls) if tls.get_own_expiry().has_passed() => _ = expired_path.get_or_insert(path),
            _ => return Some(path),
        }
    }
    expired_path
}

/// The exit status is 4 if the farm has no leader, or if not every node has caught up after `wait`.
pub async fn print_farm_status(
    path: &Path,
    wait: Option<Duration>,
    lists_workers: bool,
    is_json: bool,
) -> CliResult<ExitStatus> {
    let run_farm_path = path.join(FARM_DIRECTORY_NAME);
    let path = if FarmDirectory::new(&run_farm_path).is_generated() {
        &run_farm_path
    } else {
        path
    };
    check_run_is_active(path)?;
    let farm = FarmDirectory::new(path);
    renew_local_farm(&farm)?;
    let first_config_path = farm
        .list_teams()
        .first()
        .map(|team| farm.get_client_config_path(team));
    let config_path = (find_status_config(&farm).or(first_config_path)).unwrap_or(path.to_owned());
    let connection = FarmConnection::open_without_warning(&config_path, Some(RETRY_TIMEOUT))?;
    let directory_argument = match Authority::exists(&farm) {
        true => quote_path(path),
        false => "FARM_DIRECTORY".to_owned(),
    };
    let deadline = Instant::now() + wait.unwrap_or_default();
    let is_ready = |report: &FarmReport| {
        report.leader.is_some()
            && (wait.is_none() || report.stores.iter().all(|store| store.has_caught_up))
    };
    let mut confirmed = None;
    let mut leader_start = None;
    let mut report = loop {
        let processes = list_node_processes(path);
        let report = query_farm(
            &connection,
            &farm,
            &directory_argument,
            processes,
            &mut confirmed,
        )
        .await;
        // Under load a healthy follower lags for a moment, which needs no advice.
        let is_lagging = report.stores.iter().any(StoreReport::is_lagging)
            && confirmed.is_some()
            && leader_start.get_or_insert_with(Instant::now).elapsed() < CATCH_UP_PERIOD;
        let is_final = is_ready(&report) || Instant::now() >= deadline;
        if (is_final && !is_lagging) || connection.tls.is_revoked() {
            break report;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    if report.leader.is_some() {
        let teams = farm.list_teams();
        let mut other_config_paths =
            Vec::from_iter(teams.iter().map(|team| farm.get_client_config_path(team)));
        other_config_paths.retain(|path| *path != config_path);
        if lists_workers {
            report.workers =
                Some(list_workers(&connection.client, &other_config_paths, RETRY_TIMEOUT).await?);
        }
        add_other_teams(
            other_config_paths,
            RETRY_TIMEOUT,
            &mut report.queues,
            &mut report.blocked_teams,
        )
        .await;
    }
    print_result(is_json, &report, || format_report(&report))?;
    Ok(if is_ready(&report) {
        ExitStatus::Success
    } else {
        ExitStatus::Incomplete
    })
}

/// `directory_argument` names the farm's directory in the commands that the report suggests.
/// `confirmed` gets the log ID of the leader's first answer, which the nodes must reach.
async fn query_farm(
    FarmConnection {
        client,
        config,
        tls,
    }: &FarmConnection,
    farm: &FarmDirectory,
    directory_argument: &str,
    processes: Vec<NodeProcess>,
    confirmed: &mut Option<LogId>,
) -> FarmReport {
    let find_address = |id| tls.find_address(&Identity::Store(id));
    let query_node = |(id, _)| {
        let client = client.clone();
        (
            find_address(id),
            tokio::spawn(async move { client.get_node_status(id).await }),
        )
    };
    let node_queries: Vec<_> = config.farm.list_stores().map(query_node).collect();
    let result = client.get_farm_status().await;
    if result.is_ok() {
        confirmed.get_or_insert(client.get_confirmed_log_id());
    }
    let mut answers = Vec::new();
    for (queried_address, query) in node_queries {
        answers.push((
            queried_address,
            query.await.expect("the query does not panic"),
        ));
    }
    let mut stores = Vec::new();
    for ((id, configured_address), (queried_address, mut answer)) in
        config.farm.list_stores().zip(answers)
    {
        // Another node may have told of this one's replacement.
        let address = find_address(id);
        if address != queried_address {
            answer = client.get_node_status(id).await;
        }
        let error = answer.as_ref().err().map(|error| match error {
            ClientError::Unreachable(reason) => reason.clone(),
            error => error.to_string(),
        });
        let node = answer.ok();
        let role = node.as_ref().map(|node| node.role);
        let progress = match role {
            None | Some(NodeRole::Recovering) => None,
            Some(_) => client.get_node_progress(id).await.ok(),
        };
        let replica = result
            .iter()
            .flat_map(|status| &status.replicas)
            .find(|replica| replica.id == id);
        let lag_entry_count = replica.and_then(|replica| replica.lag_entry_count);
        stores.push(StoreReport {
            id,
            address: address.unwrap_or(configured_address.to_owned()),
            is_revoked: tls.has_revoked(&Identity::Store(id)),
            error,
            role,
            is_rebuilding: (node.as_ref()).is_some_and(|node| node.may_lack_own_data()),
            last_applied: (progress.and_then(|progress| progress.last_applied))
                .or(node.and_then(|node| node.last_applied)),
            lag_entry_count,
            missing_blob_count: progress.map(|progress| progress.missing_blob_count),
            has_caught_up: role != Some(NodeRole::Candidate)
                && lag_entry_count.is_some()
                && (progress.zip(*confirmed))
                    .is_some_and(|(progress, confirmed)| progress.has_caught_up(confirmed)),
        });
    }
    let expiries = list_expiries(tls, farm);
    FarmReport {
        diagnosis: diagnose_farm(
            &stores,
            &expiries,
            result.as_ref().err(),
            directory_argument,
        ),
        registry_version: tls.get_registry_version(),
        certificates: expiries.iter().map(CertificateReport::from).collect(),
        version: FARM_STATUS_VERSION,
        cluster_id: config.farm.cluster_id,
        leader: result.as_ref().ok().map(|status| status.leader),
        error: result.as_ref().err().map(ToString::to_string),
        stores,
        fleet: result.as_ref().ok().map(|status| status.fleet),
        workers: None,
        blocked_teams: (result
            .iter()
            .flat_map(|status| status.blocked_teams.clone()))
        .collect(),
        retention_error: result
            .as_ref()
            .ok()
            .and_then(|status| status.retention_error.clone()),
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
        let error = (store.error.as_deref()).map_or(String::new(), |error| {
            format!(" ({})", escape_control_characters(error))
        });
        let missing_data = match store.missing_blob_count {
            _ if store.is_rebuilding => " without its data".to_owned(),
            None | Some(0) => String::new(),
            Some(count) => format!(", lacks {}", format_quantity(count, "blob")),
        };
        lines.push(format!(
            "  store node {} at {}: {role}{missing_data}{error}{lag}",
            store.id, store.address
        ));
    }
    lines.extend(report.diagnosis.advice.iter().cloned());
    if let Some(error) = &report.retention_error {
        let error = escape_control_characters(error);
        lines.push(format!("  warning: no campaign expires, because {error}"));
    }
    let certificates = report.certificates.iter();
    if let Some(first) = certificates
        .clone()
        .map(|certificate| &certificate.expires_at)
        .min()
    {
        lines.push(format!("Certificates: the first expiry is at {first}"));
    }
    lines.extend(
        certificates.filter_map(|certificate| {
            Some(format!("  warning: {}", certificate.warning.as_ref()?))
        }),
    );
    if let Some(fleet) = report.fleet {
        lines.push(format!(
            "Workers: {} on {}, {}, {}",
            format_count(fleet.worker_count),
            format_quantity(fleet.machine_count, "machine"),
            format_quantity(fleet.job_count, "job"),
            format_quantity(fleet.lease_count, "lease"),
        ));
        lines.extend(report.workers.iter().flatten().flat_map(format_worker));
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
        let blocked_teams = report.blocked_teams.iter();
        lines.extend(
            blocked_teams
                .filter(|entry| entry.team == queue.team)
                .map(format_blocked_team),
        );
    }
    if !report.queues.is_empty() && report.fleet.is_some_and(|fleet| fleet.worker_count == 0) {
        lines.push("  No worker is connected to run them.".to_owned());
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

fn format_blocked_team(blocked: &BlockedTeam) -> String {
    let reason = (blocked.reason.as_deref()).unwrap_or("that team's `farm status` says why");
    format!(
        "    No worker can run the build of {}: {}",
        format_quantity(blocked.campaign_count, "campaign"),
        escape_control_characters(reason)
    )
}
