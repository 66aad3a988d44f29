//! One build that contains many mutants of a Rust engine, of which an engine option selects one.
//!
//! Compiling a mutant costs far more than catching it. So the body of each mutated function becomes
//! a `match` with one arm for each of its mutants, and the original body as the last.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use syncsim_executor::Build;

use crate::generator::Syntax;
use crate::mutant::Mutant;
use crate::project::Project;

/// The end of the crate's root file.
const SELECTION_SOURCE: &str = r#"
static MUTANT_INDEX: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
fn get_mutant_index() -> usize {
    MUTANT_INDEX.load(std::sync::atomic::Ordering::Relaxed)
}
fn select_mutant(options: &syncsim::EngineOptions) -> syncsim::EngineOptions {
    let mut options = options.clone();
    let index = options.remove("mutant").map_or(usize::MAX, |index| index.parse().unwrap());
    MUTANT_INDEX.store(index, std::sync::atomic::Ordering::Relaxed);
    options
}
"#;
const CONFIGURE_SIGNATURE: &str = "fn configure(options: &EngineOptions) -> EngineResult<Self> {";

/// A byte range of a combined file, and the indexes of the mutants that are in it.
type Region = (Range<usize>, Vec<usize>);

pub struct CombinedBuild {
    build: Build,
    indexes: BTreeSet<usize>,
}

impl CombinedBuild {
    /// Leaves out each of `mutants` that does not compile as an arm. It may still compile alone, as
    /// in a `const fn` or a function that returns `impl Trait`.
    pub fn create(original: &Project, mutants: &[Mutant]) -> Result<Self> {
        let project = original.copy()?;
        let directory = project.get_directory().join("src");
        add_selection(&directory)?;
        let paths: BTreeSet<_> = mutants.iter().map(|mutant| &mutant.path).collect();
        let mut indexes: BTreeSet<_> = (0..mutants.len()).collect();
        loop {
            let mut regions = BTreeMap::new();
            for &path in &paths {
                let source = fs::read_to_string(original.get_directory().join("src").join(path))?;
                let mutated_sources: Vec<_> = (indexes.iter())
                    .filter(|&&index| mutants[index].path == *path)
                    .map(|&index| (index, mutants[index].source.as_str()))
                    .collect();
                let (text, file_regions) = combine_sources(&source, &mutated_sources)?;
                // Inlining all arms into each arm of the caller would grow exponentially.
                let text = text.replace("#[inline(always)]", "#[inline(never)] ");
                fs::write(directory.join(path), text)?;
                regions.insert(path, file_regions);
            }
            indexes = (regions.values().flatten())
                .flat_map(|(_, indexes)| indexes.clone())
                .collect();
            let errors = list_error_positions(&directory)?;
            if errors.is_empty() {
                break;
            }
            let previous_count = indexes.len();
            for (path, offset) in &errors {
                let mut regions = regions.get(path).into_iter().flatten();
                if let Some((_, invalid)) = regions.find(|(range, _)| range.contains(offset)) {
                    indexes.retain(|index| !invalid.contains(index));
                }
            }
            ensure!(
                indexes.len() < previous_count,
                "the compile errors at {errors:?} are outside all mutated functions"
            );
        }
        let build = project.build_engine()?;
        Ok(Self { build, indexes })
    }

    /// Returns the build of `mutants[index]`, unless that mutant was left out.
    pub fn select_mutant(&self, index: usize) -> Result<Option<Build>> {
        let options = [("mutant".to_owned(), index.to_string())].into();
        let build = (self.indexes.contains(&index)).then(|| self.build.replace_options(&options));
        Ok(build.transpose()?)
    }
}

/// Returns `source` with an arm for each of `mutated_sources` that differs only inside a function.
/// The region of an arm precedes that of its function.
fn combine_sources(
    source: &str,
    mutated_sources: &[(usize, &str)],
) -> Result<(String, Vec<Region>)> {
    let mut text = String::new();
    let mut regions = Vec::new();
    let mut copied_length = 0;
    for body in Syntax::parse(source)?.list_function_bodies() {
        let (prefix, suffix) = (&source[..body.start], &source[body.end..]);
        let arms: BTreeMap<_, _> = (mutated_sources.iter())
            .filter_map(|&(index, mutated)| {
                Some((index, mutated.strip_prefix(prefix)?.strip_suffix(suffix)?))
            })
            .collect();
        if arms.is_empty() || body.start < copied_length {
            continue;
        }
        text += &source[copied_length..body.start];
        copied_length = body.end;
        let body_start = text.len();
        text += "{ match crate::get_mutant_index() { ";
        for (&index, arm) in &arms {
            let arm_start = text.len();
            write!(text, "{index} => {arm} ")?;
            regions.push((arm_start..text.len(), vec![index]));
        }
        write!(text, "_ => {} }} }}", &source[body])?;
        regions.push((body_start..text.len(), arms.into_keys().collect()));
    }
    Ok((text + &source[copied_length..], regions))
}

/// Returns the path, relative to `src`, and the byte offset of each compile error.
fn list_error_positions(directory: &Path) -> Result<Vec<(String, usize)>> {
    let mut command = Command::new("cargo");
    command.args(["check", "--message-format=json"]);
    let output = command.current_dir(directory).output()?;
    let mut positions = Vec::new();
    for line in serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>() {
        let message = &line?["message"];
        if message["level"] == "error" {
            positions.extend(find_error_position(message));
        }
    }
    ensure!(
        output.status.success() == positions.is_empty(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(positions)
}

fn find_error_position(message: &Value) -> Option<(String, usize)> {
    let mut spans = message["spans"].as_array()?.iter();
    let mut span = spans.find(|span| span["is_primary"] == true)?;
    while let Some(macro_call) = span["expansion"].get("span") {
        span = macro_call;
    }
    let (_, path) = span["file_name"].as_str()?.split_once("src/")?;
    let offset = span["byte_start"].as_u64()?.try_into().ok()?;
    Some((path.to_owned(), offset))
}

/// Makes the engine's `configure` take the option `mutant`.
fn add_selection(directory: &Path) -> Result<()> {
    let is_library = directory.join("lib.rs").exists();
    let find_path = |name| directory.join(if is_library { name } else { "main.rs" });
    let (root_path, engine_path) = (find_path("lib.rs"), find_path("engine.rs"));
    let source = fs::read_to_string(&engine_path)?;
    ensure!(
        source.contains(CONFIGURE_SIGNATURE),
        "{} lacks `{CONFIGURE_SIGNATURE}`",
        engine_path.display()
    );
    let start = format!("{CONFIGURE_SIGNATURE} let options = &crate::select_mutant(options);");
    fs::write(engine_path, source.replace(CONFIGURE_SIGNATURE, &start))?;
    let source = fs::read_to_string(&root_path)?;
    Ok(fs::write(root_path, source + SELECTION_SOURCE)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mutants_of_a_function_become_arms_and_others_are_left_out() {
        let source = "const A: u8 = 1; fn get_b() -> u8 { 2 } fn get_c() -> u8 { 3 }";
        let mutated_sources = [source.replace('1', "0"), source.replace('2', "22")];
        let indexed: Vec<_> = (0..)
            .zip(mutated_sources.iter().map(String::as_str))
            .collect();
        let (text, regions) = combine_sources(source, &indexed).unwrap();
        let body = "{ match crate::get_mutant_index() { 1 => { 22 } _ => { 2 } } }";
        assert_eq!(text, source.replace("{ 2 }", body));
        let regions: Vec<_> = (regions.into_iter())
            .map(|(range, indexes)| (&text[range], indexes))
            .collect();
        assert_eq!(regions, [("1 => { 22 } ", vec![1]), (body, vec![1])]);
    }
}
