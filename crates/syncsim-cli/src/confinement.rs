//! What commands do for the confinement of the engines that they start.

use std::path::Path;
use std::sync::Once;

use syncsim_executor::{check_confinement, protect_path};

use crate::output::{DEFAULT_PARENT_DIRECTORY, FARM_DIRECTORY_NAME};
use crate::terminal::print_warning;

/// Hides from engines the keys that an interrupted campaign has left in `output_directory`, or in a
/// default output directory.
pub fn protect_local_farms(output_directory: Option<&Path>) {
    protect_path(DEFAULT_PARENT_DIRECTORY.as_ref());
    if let Some(directory) = output_directory {
        protect_path(&directory.join(FARM_DIRECTORY_NAME));
    }
}

/// Says once if this host cannot confine native engines.
pub fn warn_if_unconfined() {
    static WARNING: Once = Once::new();
    if let Err(reason) = check_confinement() {
        WARNING.call_once(|| {
            print_warning(format_args!(
                "native engines are not confined, and can read this user's files: {reason}"
            ))
        });
    }
}
