//! A store node before protocol version 4 does not report its blobs, so it is asked for each.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use syncsim_farm::client::{ClientError, DEFAULT_RETRY_TIMEOUT, FarmClient};
use syncsim_farm::id::StoreId;
use syncsim_farm::message::FarmError;
use syncsim_runner::BuildDigest;

use super::queues::create_team_client;

/// The blobs of the campaigns of the teams whose certificates the command has.
pub(super) struct BlobSurvey {
    /// The teams whose blobs are not listed yet.
    config_paths: Vec<PathBuf>,
    /// Each blob, with a client that may read it.
    blobs: BTreeMap<BuildDigest, FarmClient>,
    found_blobs: BTreeSet<(StoreId, BuildDigest)>,
}

impl BlobSurvey {
    pub fn new(config_paths: Vec<PathBuf>) -> Self {
        Self {
            config_paths,
            blobs: BTreeMap::new(),
            found_blobs: BTreeSet::new(),
        }
    }

    /// Counts the blobs that `store` lacks and that another node has or may have.
    pub async fn count_missing_blobs(&mut self, store: StoreId) -> Result<u64, ClientError> {
        while let Some(path) = self.config_paths.last() {
            if let Some(client) = create_team_client(path, DEFAULT_RETRY_TIMEOUT) {
                for blob in list_team_blobs(&client).await? {
                    self.blobs.insert(blob, client.clone());
                }
            }
            self.config_paths.pop();
        }
        let mut missing_count = 0;
        for (&blob, client) in &self.blobs {
            if self.found_blobs.contains(&(store, blob)) || client.has_blob(store, blob).await? {
                self.found_blobs.insert((store, blob));
                continue;
            }
            for other in (1..=client.get_store_count()).filter(|&other| other != store) {
                if client.has_blob(other, blob).await.unwrap_or(true) {
                    missing_count += 1;
                    break;
                }
            }
        }
        Ok(missing_count)
    }
}

async fn list_team_blobs(client: &FarmClient) -> Result<Vec<BuildDigest>, ClientError> {
    let mut builds = BTreeSet::new();
    let campaigns = match client.list_campaigns().await {
        Err(ClientError::Farm(FarmError::PermissionDenied(_))) => Vec::new(),
        result => result?,
    };
    for overview in campaigns {
        let status = ignore_not_found(client.get_campaign(overview.id).await)?;
        builds.extend(status.map(|status| status.spec.build));
    }
    let mut blobs = Vec::new();
    for build in builds {
        blobs.extend(ignore_not_found(client.list_blobs(build).await)?.unwrap_or_default());
    }
    Ok(blobs)
}

fn ignore_not_found<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(ClientError::Farm(FarmError::NotFound(_))) => Ok(None),
        result => result.map(Some),
    }
}
