//! The state of an execution after one event, for `syncsim inspect`.

mod disk_export;
mod disk_layout;
mod state;
mod text;

pub use self::disk_export::{check_export_directory, export_disks};
pub use self::state::ExecutionState;
pub use self::text::format_state;
