//! What commands do for the confinement of the engines that they start.

use std::path::Path;
use std::sync::Once;

use syncsim_executor::{check_confinement, protect_path, tolerate_listing};

use crate::output::{DEFAULT_PARENT_DIRECTORY, FARM_DIRECTORY_NAME};
use crate::terminal::print_warning;

/// Hides from engines the farm that an interrupted campaign has left in `output_directory`, or in a
/// default output directory. That of an earlier release has private keys.
pub fn protect_local_farms(output_directory: Option<&Path>) {
    let farm_directory = output_directory.map(|directory| directory.join(FARM_DIRECTORY_NAME));
    for path in farm_directory
        .into_iter()
        .chain([DEFAULT_PARENT_DIRECTORY.into()])
    {
        protect_path(&path);
        tolerate_listing(&path);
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
