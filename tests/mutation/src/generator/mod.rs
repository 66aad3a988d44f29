//! Lists the mutants of an engine's sync logic.

mod rust;
mod rust_syntax;
mod typescript;

use std::path::Path;

use anyhow::{Result, ensure};

pub use self::rust_syntax::Syntax;
use crate::engine::Engine;
use crate::mutant::Mutant;

/// Returns the mutants of the project in `directory`, in a fixed order.
pub fn list_mutants(engine: Engine, directory: &Path, repository: &Path) -> Result<Vec<Mutant>> {
    let mutants = match engine {
        Engine::Reference | Engine::Rust => rust::list_mutants(engine, directory)?,
        Engine::Typescript => typescript::list_mutants(directory, repository)?,
    };
    ensure!(!mutants.is_empty(), "the engine {engine} has no mutant");
    Ok(mutants)
}
