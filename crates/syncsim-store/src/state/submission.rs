//! A request for a campaign, as the log stores it.

use serde::{Deserialize, Serialize};
use syncsim_farm::config::AdmissionConfig;
use syncsim_farm::encoding::{since_version_2, since_version_5};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{CampaignSpec, GateSubmission};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub team: TeamName,
    pub idempotency_key: String,
    pub spec: CampaignSpec,
    /// The leader's limits and free disk space, so that every node decides alike.
    pub limits: AdmissionConfig,
    pub available_bytes: u64,
    /// The source of the key in the campaign's ID.
    #[serde(default, with = "since_version_2")]
    pub random_number: Option<u64>,
    #[serde(default, with = "since_version_5")]
    pub gate: Option<GateSubmission>,
}
