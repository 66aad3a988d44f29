//! Turns `--farm` into a client.

use std::path::{Path, PathBuf};
use std::time::Duration;

use syncsim_farm_protocol::client::FarmClient;
use syncsim_farm_protocol::config::{ClientConfig, ConfigFile, FarmDirectory};
use syncsim_farm_protocol::identity::TeamName;

use crate::error::{CliError, CliResult};

/// How long a farm that has never answered is retried. A wrong address should fail quickly.
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a farm is retried while a campaign runs. It outlasts a reboot of the store nodes.
pub const WAITING_RETRY_TIMEOUT: Duration = Duration::from_secs(300);

pub struct FarmConnection {
    pub client: FarmClient,
    pub config: ClientConfig,
}

impl FarmConnection {
    /// `path` is a client configuration file, or a farm directory with one team or a default team.
    pub fn open(path: &Path, retry_timeout: Option<Duration>) -> CliResult<Self> {
        let config = ClientConfig::load(&find_client_config(path)?)?;
        let client = FarmClient::from_config(&config)?
            .with_retry_timeout(retry_timeout.unwrap_or(DEFAULT_RETRY_TIMEOUT));
        Ok(Self { client, config })
    }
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
