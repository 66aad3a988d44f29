//! The client side of a campaign: its input, the connection to a farm, and its progress.

mod connection;
mod expired;
mod identity;
mod input;
mod problems;
mod progress;
mod progress_line;
mod signal;
mod status;
mod summary;

pub use self::connection::{FarmConnection, WAITING_RETRY_TIMEOUT, renew_local_farm};
pub use self::expired::print_expired_status;
pub use self::identity::{check_identity, find_campaign};
pub use self::input::{CampaignInput, encode_description, parse_document};
pub use self::problems::{EstimatedProblem, ProblemEstimator, fetch_failure_entry, parse_failure};
pub use self::progress::{
    CampaignWatcher, describe_comparison, describe_conclusion, describe_group,
};
pub use self::progress_line::ProgressLine;
pub use self::signal::{InterruptiblePhase, SignalListener, Watchdog};
pub use self::status::{
    OverviewJson, StatusJson, describe_duration, find_submitted_gate, format_status,
    get_elapsed_seconds, get_exit_status, get_state_name, summarize_shared_code,
};
pub use self::summary::{download_example, wait_for_summary};
