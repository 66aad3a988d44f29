//! Hides a farm's keys and data from engines.

use syncsim_executor::protect_path;
use syncsim_farm::config::{FarmAccess, FarmDirectory};

/// A team's key is this far beneath its farm directory: `clients/TEAM/private.key`.
const MAX_KEY_DEPTH: usize = 3;

/// Hides the private key of `farm` from every engine that this process starts, and with it the
/// whole farm directory if the key lies in one.
pub fn protect_farm_files(farm: &FarmAccess) {
    let key_path = &farm.private_key_file;
    protect_path(key_path);
    // They differ if the key is a symbolic link, and either may lie in a farm directory.
    let paths = [std::path::absolute(key_path), key_path.canonicalize()];
    for path in paths.iter().flatten() {
        let directories = path.ancestors().skip(1).take(MAX_KEY_DEPTH);
        directories
            .filter(|&directory| FarmDirectory::new(directory).is_generated())
            .for_each(protect_path);
    }
}
