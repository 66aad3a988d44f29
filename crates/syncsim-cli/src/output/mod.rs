//! The output directory of a campaign.

mod deletion;
mod directory;
mod export;
mod file;
mod groups;
mod hangs;
mod harness_error;
mod integrity;
mod paths;
mod problems;
mod record;
mod results;
mod saved_verdict;
mod summary_text;
mod verdicts;

pub use self::directory::{DEFAULT_PARENT_DIRECTORY, OutputDirectory};
pub use self::export::{export_campaign, export_single_failure};
pub use self::file::{
    AtomicFile, TEMPORARY_FILE_PREFIX, remove_path, sync_tree, try_lock_exclusively,
    write_file_atomically,
};
pub use self::integrity::{IntegrityError, SavedResults};
pub use self::paths::{
    BUILDS_DIRECTORY_NAME, FAILURES_DIRECTORY_NAME, FARM_DIRECTORY_NAME, HARNESS_ERRORS_FILE_NAME,
    VERDICTS_FILE_NAME,
};
pub use self::problems::KnownFailureCheck;
pub use self::record::CampaignRecord;
pub use self::results::ResultWriter;
pub use self::saved_verdict::{SavedVerdict, find_saved_verdict};
pub use self::summary_text::print_summary;
