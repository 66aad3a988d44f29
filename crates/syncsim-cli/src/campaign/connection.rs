//! Turns `--farm` into a client.

use std::path::{Path, PathBuf};
use std::time::Duration;

use syncsim_farm::authority::Authority;
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ClientConfig, ConfigFile, FarmDirectory, WorkerConfig};
use syncsim_farm::http::TlsContext;
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::registry::Expiry;

use crate::error::{CliError, CliResult};
use crate::terminal::print_warning;

/// How long a farm that has never answered is retried. A wrong address should fail quickly.
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a farm is retried while a campaign runs. It outlasts a reboot of the store nodes.
pub const WAITING_RETRY_TIMEOUT: Duration = Duration::from_secs(300);

pub struct FarmConnection {
    pub client: FarmClient,
    pub config: ClientConfig,
    pub tls: TlsContext,
}

impl FarmConnection {
    /// `path` is a client configuration file, or a farm directory with one team or a default team.
    pub fn open(path: &Path, retry_timeout: Option<Duration>) -> CliResult<Self> {
        renew_local_farm(&FarmDirectory::new(path))?;
        let connection = Self::open_without_warning(path, retry_timeout)?;
        // The expiry of a store node or of the workers stops a campaign as surely as the team's.
        let is_relevant = |expiry: &Expiry| {
            expiry.identity == *connection.tls.get_identity()
                || !matches!(expiry.identity, Identity::Client { .. })
        };
        let expiries = connection
            .tls
            .list_expiries()
            .into_iter()
            .filter(is_relevant);
        if let Some(expiry) = expiries
            .min_by_key(|expiry| expiry.time)
            .filter(Expiry::is_near)
        {
            print_warning(expiry);
        }
        Ok(connection)
    }

    /// Like [`Self::open`], for a command that reports expiries itself.
    pub fn open_without_warning(path: &Path, retry_timeout: Option<Duration>) -> CliResult<Self> {
        let config = ClientConfig::load(&find_client_config(path)?)?;
        syncsim_worker::protect_farm_files(&config.farm);
        let tls = TlsContext::load(&config.farm)?;
        let client = FarmClient::from_tls(&config, &tls)
            .with_retry_timeout(retry_timeout.unwrap_or(DEFAULT_RETRY_TIMEOUT));
        Ok(Self {
            client,
            config,
            tls,
        })
    }
}

/// Renews the expiring certificates of a farm on loopback, if `farm` has its authority. Running
/// nodes get them from the next client that connects.
pub fn renew_local_farm(farm: &FarmDirectory) -> CliResult<()> {
    let Ok(worker) = WorkerConfig::load(&farm.get_worker_config_path()) else {
        return Ok(());
    };
    let has_near_expiry = |tls: TlsContext| tls.list_expiries().iter().any(Expiry::is_near);
    if Authority::exists(farm)
        && worker.farm.is_local()
        && TlsContext::load(&worker.farm).is_ok_and(has_near_expiry)
    {
        let mut authority = Authority::open(farm)?;
        if authority.get_farm_access().is_local() {
            authority.renew_expiring()?;
            authority.save()?;
        }
    }
    Ok(())
}

fn find_client_config(path: &Path) -> CliResult<PathBuf> {
    if !path.is_dir() {
        return Ok(path.to_owned());
    }
    let farm = FarmDirectory::new(path);
    match &farm.list_teams()[..] {
        [] => Ok(path.join("client.toml")),
        [team] => Ok(farm.get_client_config_path(team)),
        teams if teams.contains(&TeamName::default()) => {
            Ok(farm.get_client_config_path(&TeamName::default()))
        }
        [team, ..] => Err(CliError::InvalidInput(format!(
            "farm {} has several teams; pass the configuration of one, such as {}",
            path.display(),
            farm.get_client_config_path(team).display()
        ))),
    }
}
