//! The mutants of a Rust engine: those of cargo-mutants, and those of `rust_syntax`.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;

use super::rust_syntax::Syntax;
use crate::engine::Engine;
use crate::mutant::{Mutant, Position, create_mutants};
use crate::process::run_command;

/// Prefixes of the paths that hold injected defects, the contract or the entry point.
const EXCLUDED_PATHS: [&str; 6] = [
    "defects/",
    "client/injection.rs",
    "client/missing_notes.rs",
    "client/tombstone_cache.rs",
    "engine.rs",
    "main.rs",
];

#[derive(Deserialize)]
struct ListedMutation {
    file: String,
    genre: String,
    span: Span,
    replacement: String,
}

/// Columns count from 1.
#[derive(Deserialize)]
struct Span {
    start: Position,
    end: Position,
}

impl Span {
    fn find_range(&self, source: &str) -> Range<usize> {
        let find_offset = |Position { line, column }| {
            let column = column - 1;
            Position { line, column }.find_offset(source)
        };
        find_offset(self.start)..find_offset(self.end)
    }
}

pub fn list_mutants(engine: Engine, directory: &Path) -> Result<Vec<Mutant>> {
    let arguments = ["mutants", "--list", "--json"];
    let output = run_command(Command::new("cargo").args(arguments).current_dir(directory))?;
    let mut files = BTreeMap::<String, Vec<ListedMutation>>::new();
    for listed in serde_json::from_slice::<Vec<ListedMutation>>(&output)? {
        let (_, path) = (listed.file.split_once("src/"))
            .with_context(|| format!("{} is outside src", listed.file))?;
        if !EXCLUDED_PATHS.iter().any(|prefix| path.starts_with(prefix)) {
            files.entry(path.to_owned()).or_default().push(listed);
        }
    }
    let mut mutants = Vec::new();
    for (path, listed_mutations) in files {
        let source = fs::read_to_string(directory.join("src").join(&path))?;
        let mut syntax = Syntax::parse(&source).with_context(|| format!("cannot parse {path}"))?;
        for listed in listed_mutations {
            let range = listed.span.find_range(&source);
            if listed.genre != "FnValue" {
                syntax.add_mutation(range, listed.replacement);
            } else if let Some(value) = resolve_result_alias(&listed.replacement) {
                syntax.add_body_replacement(range, value);
            }
        }
        let mutations = syntax.into_mutations();
        mutants.extend(create_mutants(engine, &path, &source, mutations));
    }
    Ok(mutants)
}

/// cargo-mutants does not know that `EngineResult` is a `Result`, and guesses several constructors
/// for each value. This turns one of them into `Ok` and drops the others, none of which compiles.
fn resolve_result_alias(value: &str) -> Option<String> {
    match value.strip_prefix("EngineResult::") {
        Some(call) => Some(format!(
            "Ok{}",
            call.strip_prefix("new").filter(|&rest| rest != "()")?
        )),
        None => Some(value.to_owned()),
    }
}
