//! The output directory of a campaign.

mod directory;
mod export;
mod file;
mod groups;
mod harness_error;
mod saved_verdict;
mod summary_text;
mod verdicts;

pub use self::directory::{
    BUILDS_DIRECTORY_NAME, CampaignRecord, FAILURES_DIRECTORY_NAME, FARM_DIRECTORY_NAME,
    HARNESS_ERRORS_FILE_NAME, OutputDirectory, VERDICTS_FILE_NAME, load_summary,
};
pub use self::export::{export_campaign, export_single_failure};
pub use self::file::{
    AtomicFile, remove_path, sync_tree, try_lock_exclusively, write_file_atomically,
};
pub use self::saved_verdict::{SavedVerdict, find_saved_verdict};
pub use self::summary_text::print_summary;
