//! A team sees only its own queue and certificate, so a farm's directory asks with each team's certificate.

use std::path::{Path, PathBuf};
use std::time::Duration;

use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ClientConfig, ConfigFile, FarmDirectory};
use syncsim_farm::http::{HttpTransport, TlsContext};
use syncsim_farm::message::{BlockedTeam, FarmStatus, TeamQueue};
use syncsim_farm::registry::Expiry;
use tokio::task::JoinSet;

/// Returns `None` if the certificate at `config_path` is unreadable, revoked or expired.
pub(super) fn create_team_client(
    config_path: &Path,
    retry_timeout: Duration,
) -> Option<FarmClient> {
    let access = ClientConfig::load(config_path).ok()?.farm;
    let tls = TlsContext::load(&access).ok()?;
    if tls.is_revoked() || tls.get_own_expiry().has_passed() {
        return None;
    }
    let transport = HttpTransport::new(&access, &tls);
    let client = FarmClient::new(
        transport,
        access.cluster_id,
        access.store_addresses.len() as u64,
    );
    Some(client.with_retry_timeout(retry_timeout))
}

async fn query_team(config_path: &Path, retry_timeout: Duration) -> Option<FarmStatus> {
    let client = create_team_client(config_path, retry_timeout)?;
    client.get_farm_status().await.ok()
}

/// Adds the entries of the teams of `config_paths` to those of the team that has been queried.
pub(super) async fn add_other_teams(
    config_paths: Vec<PathBuf>,
    retry_timeout: Duration,
    queues: &mut Vec<TeamQueue>,
    blocked_teams: &mut Vec<BlockedTeam>,
) {
    let queries: JoinSet<_> = config_paths
        .into_iter()
        .map(|path| async move { query_team(&path, retry_timeout).await })
        .collect();
    for status in queries.join_all().await.into_iter().flatten() {
        queues.extend(status.queues);
        blocked_teams.extend(status.blocked_teams);
    }
    queues.sort_by_key(|queue| queue.team.clone());
    blocked_teams.sort_by_key(|blocked| blocked.team.clone());
}

/// Returns the expiries that `tls` knows, and those of the other teams of `farm`.
pub(super) fn list_expiries(tls: &TlsContext, farm: &FarmDirectory) -> Vec<Expiry> {
    let mut expiries = tls.list_expiries();
    for team in farm.list_teams() {
        if let Ok(config) = ClientConfig::load(&farm.get_client_config_path(&team))
            && let Ok(team_tls) = TlsContext::load(&config.farm)
            && !team_tls.is_revoked()
            && (expiries.iter()).all(|expiry| expiry.identity != *team_tls.get_identity())
        {
            expiries.push(team_tls.get_own_expiry());
        }
    }
    expiries
}
