//! Turns a project directory into a build.

mod cargo;

use std::path::Path;

use crate::{Build, ExecutorError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildTarget {
    Native,
    Wasm,
}

/// Compiles the project in `directory`. The compiler's messages go to this process's stderr.
///
/// With `is_debug` the runner is unoptimized and has full debug information.
pub fn build_project(
    directory: &Path,
    target: BuildTarget,
    is_debug: bool,
) -> Result<Build, ExecutorError> {
    if directory.join("Cargo.toml").is_file() {
        return cargo::build_cargo_project(directory, target, is_debug);
    }
    Err(ExecutorError::InvalidInput(format!(
        "{} is not a project directory: it has no Cargo.toml",
        directory.display()
    )))
}
