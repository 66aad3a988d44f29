//! Keeps a command's `--output` from replacing a campaign's results.

use std::path::Path;

use super::paths::{RECORD_FILE_NAME, list_reserved_names};
use crate::error::{CliError, CliResult};

/// Returns an error if `path` is a result of any campaign, or is inside one of its directories.
pub fn check_output_path(path: &Path) -> CliResult<()> {
    let absolute_path = std::path::absolute(path).map_err(CliError::from_io("resolve", path))?;
    let resolve_links = |ancestor: &Path| {
        let rest = absolute_path.strip_prefix(ancestor).ok()?;
        Some(ancestor.canonicalize().ok()?.join(rest))
    };
    let resolved_path = absolute_path.ancestors().find_map(resolve_links);
    let is_result = |entry: &Path| {
        let mut names = list_reserved_names().chain([RECORD_FILE_NAME]);
        names.any(|name| entry.ends_with(name)) && entry.with_file_name(RECORD_FILE_NAME).exists()
    };
    if resolved_path.is_some_and(|resolved| resolved.ancestors().any(is_result)) {
        return Err(CliError::InvalidInput(format!(
            "--output {} belongs to the results of a campaign; choose another path",
            path.display()
        )));
    }
    Ok(())
}
