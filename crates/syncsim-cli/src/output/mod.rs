//! The output directory of a campaign.

mod analysis;
mod deletion;
mod directory;
mod earlier_verdicts;
mod evidence_prefetch;
mod export;
mod exported_failures;
mod failure_export;
mod file;
mod follower;
mod groups;
mod hangs;
mod harness_error;
mod integrity;
mod live_report;
mod paths;
mod plan_details;
mod problem_ids;
mod problems;
mod protection;
mod provenance;
mod record;
mod results;
mod saved_build;
mod saved_verdict;
mod summary;
mod summary_text;
mod timeline;
mod verdicts;

pub use self::analysis::{Analysis, GateLocation};
pub use self::directory::{DEFAULT_PARENT_DIRECTORY, LATEST_LINK_NAME, OutputDirectory};
pub use self::earlier_verdicts::EarlierVerdicts;
pub use self::export::export_campaign;
pub use self::file::{
    AtomicFile, TEMPORARY_FILE_PREFIX, create_directory, get_parent_directory, remove_path,
    sync_path, sync_tree, try_lock_exclusively, write_file_atomically,
};
pub use self::follower::CampaignFollower;
pub use self::integrity::{IntegrityError, SavedResults};
pub use self::paths::{
    BUILDS_DIRECTORY_NAME, COMPARISON_FILE_NAME, FAILURES_DIRECTORY_NAME, FARM_DIRECTORY_NAME,
    HARNESS_ERRORS_FILE_NAME, HTML_REPORT_FILE_NAME, MASKED_DIRECTORY_NAME, RESULT_DIRECTORY_NAMES,
    VERDICTS_FILE_NAME, get_relative_failure_path,
};
pub use self::plan_details::create_plan_details;
pub use self::problems::{ProblemAnalyzer, create_problem, list_masked_files};
pub use self::protection::check_output_path;
pub use self::provenance::{has_unlisted_revision, has_unsaved_changes};
pub use self::record::CampaignRecord;
pub use self::results::rewrite_results;
pub use self::saved_build::{open_saved_build, save_build};
pub use self::saved_verdict::{SavedVerdict, find_saved_verdict};
pub use self::summary_text::print_summary;
