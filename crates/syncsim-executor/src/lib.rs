//! Starts a build, native or wasm, and executes plans on it. All calls block.

mod abort_handle;
mod build;
mod candidate;
mod change_detector;
mod checkout_paths;
mod code_sharing;
mod composition;
mod confinement;
mod coverage;
mod diagnosis;
mod executor;
mod extraction;
mod fixed_address;
mod inspection;
mod monitor;
mod native;
mod profile;
mod programs;
mod resource_limits;
mod runner_file;
mod runtime_files;
mod symbols;
mod wasm;

pub use syncsim_confinement::{
    UnsupportedHost, protect_path, reset_inherited_signals, tolerate_listing,
};
pub use syncsim_runner::protocol::RunnerError as ExecutorError;
pub use syncsim_runner::session::PlanSource;

pub use self::abort_handle::AbortHandle;
pub use self::build::{
    Build, BuildContent, EMPTY_DIRECTORY_MARKER, FileContent, SizeBudget,
    find_user_cache_directory, read_bundled_runner, store_blob, store_file,
};
pub use self::candidate::CandidateSettings;
pub use self::checkout_paths::add_checkout_paths;
pub use self::code_sharing::{SharingAttempt, can_share_code, gains_from_shared_code};
pub use self::composition::{combine_services, combine_versions, find_composition};
pub use self::confinement::check_confinement;
pub use self::coverage::{CoverageMap, ExecutedLines};
pub use self::diagnosis::locate_divergence;
pub use self::executor::Executor;
pub use self::extraction::{
    TemporaryDirectory, delete_abandoned_extractions, delete_own_extractions,
};
#[cfg(target_os = "linux")]
pub use self::monitor::ProcessTable;
pub use self::monitor::unpin_thread;
pub use self::profile::{
    CauseKind, EventClass, EventUsage, FunctionResolver, FunctionUsage, Profile, ProfileResult,
    ProfiledFunction, ProfiledHost, list_profiled_hosts,
};
