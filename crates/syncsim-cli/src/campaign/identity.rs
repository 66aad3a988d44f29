//! Checks that a campaign ID still names the campaign that a command means.
//!
//! The random key in an ID ensures that, but a farm of protocol version 1 assigns IDs without one,
//! and assigns them again after a restore.

use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignSpec, CampaignStatus, FarmError};

use crate::error::{CliError, CliResult};

/// Returns `None` if the farm has no such campaign, or has given the ID to another one.
pub async fn find_campaign(
    client: &FarmClient,
    campaign: CampaignId,
    spec: &CampaignSpec,
) -> CliResult<Option<CampaignStatus>> {
    match client.get_campaign(campaign).await {
        Ok(status) => Ok(spec.has_same_work(&status.spec).then_some(status)),
        Err(ClientError::Farm(FarmError::NotFound(_))) => Ok(None),
        // The ID belongs to another team, unless this client may read nothing at all.
        Err(ClientError::Farm(FarmError::PermissionDenied(_))) => {
            client.list_campaigns().await?;
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

/// Returns `status` if it is that of a campaign with `spec`.
pub fn check_identity(status: CampaignStatus, spec: &CampaignSpec) -> CliResult<CampaignStatus> {
    if spec.has_same_work(&status.spec) {
        return Ok(status);
    }
    Err(CliError::Incomplete(format!(
        "the farm has lost campaign {}, and has given its ID to another one; submit it again",
        status.overview.id
    )))
}
