//! The mutants of the TypeScript template, which `stryker/src/list-mutations.js` finds.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::engine::Engine;
use crate::mutant::{Mutant, Mutation, Position, create_mutants};
use crate::process::run_command;

const SCRIPT_PATH: &str = "tests/mutation/stryker/src/list-mutations.js";
const SOURCE_PATH: &str = "engine.ts";
/// The rest of the file declares the contract and the options.
const DECLARATION_START: &str = "export default defineEngine";
const INJECTED_BUG_NAME: &str = "\"ack_before_sync\"";

#[derive(Deserialize)]
struct ListedMutation {
    start: Position,
    end: Position,
    replacement: String,
}

pub fn list_mutants(directory: &Path, repository: &Path) -> Result<Vec<Mutant>> {
    let path = directory.join("src").join(SOURCE_PATH);
    let source = fs::read_to_string(&path)?;
    let declaration_offset = (source.find(DECLARATION_START))
        .with_context(|| format!("{SOURCE_PATH} lacks `{DECLARATION_START}`"))?;
    let script = repository.join(SCRIPT_PATH);
    let output = run_command(Command::new("node").args([script, path]))?;
    let mutations = serde_json::from_slice::<Vec<ListedMutation>>(&output)?
        .into_iter()
        .map(|listed| Mutation {
            range: listed.start.find_offset(&source)..listed.end.find_offset(&source),
            replacement: listed.replacement,
            function_name: None,
        })
        .filter(|mutation| mutation.range.start < declaration_offset)
        .filter(|mutation| source[mutation.range.clone()] != *INJECTED_BUG_NAME)
        .collect();
    Ok(create_mutants(
        Engine::Typescript,
        SOURCE_PATH,
        &source,
        mutations,
    ))
}
