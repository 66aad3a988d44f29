//! Resolves a backtrace to source lines with the line tables of the runner file.
//!
//! The frames become part of a result, so they may depend only on the build and the plan.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::path::Path;

use syncsim_runner::composition::{Composition, get_part_runner_path};
use syncsim_runner::hang::{SAMPLE_END, merge_samples};
use syncsim_runner::remote::split_remote_address;
use syncsim_runner::source_path::{self, SourceFrame, find_unqualified_name, shorten_locations};
use syncsim_runner::termination::{Termination, TerminationCause};
use syncsim_symbols::{Reader, SymbolTable};

use crate::build::FileContent;
use crate::runner_file::RunnerFile;
use crate::{Build, ExecutorError};

const MAX_FRAME_COUNT: usize = 24;
/// The directories and the prefixes of the functions that are syncsim's, or switch to its stack.
const HARNESS_DIRECTORIES: [&str; 2] = ["syncsim-sandbox/src/", "syncsim/src/runner/"];
const HARNESS_NAMES: [&str; 3] = ["psm::", "syncsim_sandbox::", "syncsim::runner::"];
/// The name of that package's directory continues with its version.
const STACK_SWITCH_PATH: &str = "/psm-0.";
const SIMULATOR_DIRECTORIES: [&str; 3] = [
    "syncsim-core/src/",
    "syncsim-generator/src/",
    "syncsim-runner/src/",
];
const SIMULATOR_NAMES: [&str; 3] = ["syncsim_core::", "syncsim_generator::", "syncsim_runner::"];
const STANDARD_LIBRARY_PATHS: [&str; 3] = ["/rustc/", "/rust/deps/", "/rustlib/"];
const STANDARD_LIBRARY_NAMES: [&str; 5] = ["std::", "core::", "alloc::", "__rust", "rust_"];

/// Loads the tables on first use, which most campaigns never need.
pub struct Symbolizer {
    build: Build,
    /// By the part whose runner they describe. `None` is the build's own.
    tables: BTreeMap<Option<usize>, Tables>,
    functions_by_location: BTreeMap<String, Option<String>>,
}

pub struct Tables(SymbolTable);

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Harness,
    Simulator,
    StandardLibrary,
    Dependency,
    Engine,
}

impl Symbolizer {
    pub fn new(build: &Build) -> Self {
        Self {
            build: build.clone(),
            tables: BTreeMap::new(),
            functions_by_location: BTreeMap::new(),
        }
    }

    /// Returns the tables of the runner in which `termination` happened.
    fn load_tables(&mut self, termination: &Termination) -> Result<&Tables, ExecutorError> {
        let remote_address =
            (termination.backtrace.first()).and_then(|&address| split_remote_address(address));
        self.load_part_tables(remote_address.map(|(part_index, _)| part_index))
    }

    /// Returns the function that contains `location`, in the build's runner or else in that of its newest part.
    pub fn find_function(&mut self, location: &str) -> Result<Option<String>, ExecutorError> {
        if let Some(function) = self.functions_by_location.get(location) {
            return Ok(function.clone());
        }
        let composition =
            Composition::from_metadata(self.build.get_metadata()).and_then(Result::ok);
        let versions = composition
            .iter()
            .flat_map(|composition| &composition.versions);
        let mut function = self.load_part_tables(None)?.find_function(location);
        for part_index in versions.flat_map(|version| version.list_parts()) {
            if function.is_none() {
                function = self
                    .load_part_tables(Some(part_index))?
                    .find_function(location);
            }
        }
        (self.functions_by_location).insert(location.to_owned(), function.clone());
        Ok(function)
    }

    pub fn load_part_tables(
        &mut self,
        part_index: Option<usize>,
    ) -> Result<&Tables, ExecutorError> {
        if !self.tables.contains_key(&part_index) {
            let part_runner =
                part_index.and_then(|index| self.build.find_file(&get_part_runner_path(index)));
            let runner = match part_runner.map(FileContent::read_bytes).transpose()? {
                Some(bytes) if RunnerFile::inspect(&bytes).is_ok() => bytes,
                _ => self.build.get_runner().read_bytes()?,
            };
            self.tables.insert(part_index, Tables::load(&runner));
        }
        Ok(&self.tables[&part_index])
    }

    /// Makes a crash the harness's if it happened in a call from the engine into the simulator.
    ///
    /// A failure that was saved with a runner of version 1 must keep its outcome. It fails if the
    /// tables for the backtrace cannot be read, so that no result depends on that.
    pub fn attribute_crash(&mut self, termination: &mut Termination) -> Result<(), ExecutorError> {
        use TerminationCause::{Crash, Panic};
        if termination.backtrace.is_empty() {
            return Ok(());
        }
        let is_attributed = matches!(termination.cause, Crash(_) | Panic { .. })
            && self.build.get_runner_file().protocol_version != 1;
        let tables = self.load_tables(termination)?;
        let frames =
            (termination.backtrace.iter()).flat_map(|&address| tables.resolve_address(address));
        if is_attributed && is_in_simulator_call(frames.map(|(origin, _)| origin)) {
            termination.cause = termination.cause.clone().attribute_crash(true);
        }
        Ok(())
    }

    /// Returns the frames of the standard library in which `termination` happened, innermost first.
    pub fn list_library_frames(
        &mut self,
        termination: &Termination,
    ) -> Result<Vec<SourceFrame>, ExecutorError> {
        let tables = self.load_tables(termination)?;
        Ok((termination.backtrace.iter())
            .flat_map(|&address| tables.resolve_address(address))
            .map_while(|(origin, frame)| (origin == Origin::StandardLibrary).then_some(frame))
            .collect())
    }

    /// Returns the frames of the engine and its dependencies, innermost first.
    pub fn resolve_backtrace(&mut self, termination: &Termination) -> Vec<SourceFrame> {
        if termination.backtrace.is_empty() {
            return Vec::new();
        }
        // `attribute_crash` has loaded them.
        let Ok(tables) = self.load_tables(termination) else {
            return Vec::new();
        };
        let mut frames = match termination.cause {
            TerminationCause::HandlerTimeout(_) => {
                let samples = termination
                    .backtrace
                    .split_inclusive(|&address| address == SAMPLE_END);
                let samples = samples.filter_map(|sample| sample.strip_suffix(&[SAMPLE_END]));
                merge_samples(
                    samples
                        .map(|sample| tables.list_user_frames(sample))
                        .collect(),
                )
            }
            _ => tables.list_user_frames(&termination.backtrace),
        };
        if termination.cause == TerminationCause::StackOverflow {
            // Where the stack ends depends on tracing and on libc, but the recursion does not.
            frames.sort();
            frames = (frames.chunk_by(PartialEq::eq))
                .filter(|repetitions| repetitions.len() > 2)
                .map(|repetitions| repetitions[0].clone())
                .collect();
        }
        // A long chain of library frames must not displace the engine's line.
        let engine_index = frames.iter().position(|frame| frame.is_engine_code);
        frames.drain(
            ..engine_index
                .unwrap_or(0)
                .saturating_sub(MAX_FRAME_COUNT / 2),
        );
        frames.truncate(MAX_FRAME_COUNT);
        frames
    }
}

/// `origins` are innermost first. The outermost frames of the simulator are its event loop, so only
/// those that the engine has called count.
fn is_in_simulator_call(origins: impl Iterator<Item = Origin>) -> bool {
    use Origin::{Dependency, Engine, Simulator};
    let mut origins = origins
        .filter(|origin| matches!(origin, Simulator | Dependency | Engine))
        .skip_while(|&origin| origin == Dependency);
    origins.next() == Some(Simulator)
        && origins.any(|origin| origin != Simulator)
        && origins.any(|origin| origin == Simulator)
}

impl Tables {
    /// Returns the frames of the engine and its dependencies at `addresses`.
    fn list_user_frames(&self, addresses: &[u64]) -> Vec<SourceFrame> {
        let mut frames: Vec<_> = (addresses.iter())
            .flat_map(|&address| self.resolve_address(address))
            .filter(|(origin, _)| matches!(origin, Origin::Dependency | Origin::Engine))
            .map(|(_, frame)| frame)
            .collect();
        if frames
            .iter()
            .any(|frame| frame.is_engine_code && frame.location.is_some())
        {
            // Only the engine's own package has line tables, so the rest are its dependencies.
            frames
                .iter_mut()
                .for_each(|frame| frame.is_engine_code &= frame.location.is_some());
        }
        frames
    }

    pub fn load(runner: &[u8]) -> Self {
        let file = object::File::parse(runner).expect("the build has inspected its runner");
        Self(SymbolTable::load(&file))
    }

    /// A closure counts as part of the function around it, and the name has no path, which inlining would change.
    fn find_function(&self, location: &str) -> Option<String> {
        let location = shorten_locations(location);
        let directories = self.0.list_workspace_directories();
        let find_name = |address| {
            let (index, rank) =
                (0..)
                    .zip(self.0.list_source_lines(address))
                    .find_map(|(index, source)| {
                        let other = format!("{}:{}", source.path?, source.line?);
                        Some((index, rank_location(&location, &other, &directories)?))
                    })?;
            let frames = self.resolve_address(address);
            let (origin, _) = frames.get(index)?;
            // The caller of an inlined closure is a library function such as `map_err`.
            let name = (frames[index..].iter().filter(|(other, _)| other == origin))
                .find_map(|(_, frame)| find_unqualified_name(&frame.function))?;
            Some((rank, name))
        };
        let addresses = self.list_engine_statement_addresses().into_iter();
        let (_, name) = addresses.filter_map(find_name).min()?;
        Some(name)
    }

    pub fn list_function_addresses(&self) -> impl Iterator<Item = u64> {
        self.0.list_function_addresses()
    }

    /// Returns the addresses at which a statement starts, in the compilation units that have some
    /// of the engine's source.
    pub fn list_engine_statement_addresses(&self) -> Vec<u64> {
        let mut addresses = Vec::new();
        if let Some(dwarf) = self.0.get_dwarf() {
            let mut headers = dwarf.units();
            while let Ok(Some(header)) = headers.next() {
                // A damaged unit has no statements.
                let _ = append_statement_addresses(dwarf, header, &mut addresses);
            }
        }
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }

    /// Returns the inlined frames at `address` and the function that contains them.
    pub fn resolve_address(&self, address: u64) -> Vec<(Origin, SourceFrame)> {
        let address = split_remote_address(address).map_or(address, |(_, address)| address);
        let frames = self.0.list_source_lines(address).into_iter().map(|source| {
            let line = source.line.map_or(String::new(), |line| format!(":{line}"));
            (
                source.function.unwrap_or_else(|| "unknown function".into()),
                source.path.map(|path| path + &line),
            )
        });
        let mut frames = Vec::from_iter(frames);
        // Line tables have only unqualified names.
        if let Some(name) = self.0.find_function(address) {
            let location = frames.pop().and_then(|(_, location)| location);
            frames.push((name, location));
        }
        let directory = self
            .0
            .find_compilation_directory(address)
            .map_or(String::new(), |directory| directory + "/");
        let build_frame = |(function, location): (String, Option<String>)| {
            let origin = classify_frame(&function, location.as_deref());
            let location = location.map(|location| match location.strip_prefix(&directory) {
                Some(relative) if origin == Origin::Engine => relative.to_owned(),
                _ => location,
            });
            let frame = SourceFrame {
                function,
                location,
                is_engine_code: origin == Origin::Engine,
            };
            (origin, frame)
        };
        frames.into_iter().map(build_frame).collect()
    }
}

/// Returns how well `other`, from the line tables, matches the `location` of an error; 0 is best. A suffix is the last
/// resort, for a build whose paths are remapped, because many crates have a `src/lib.rs`.
fn rank_location(
    location: &str,
    other: &str,
    workspace_directories: &BTreeSet<String>,
) -> Option<u8> {
    let is_in_directory = |directory| Path::new(directory).join(location) == Path::new(other);
    let shortened = shorten_locations(other);
    if workspace_directories.iter().any(is_in_directory) || shortened == location {
        Some(0)
    } else {
        let has_same_suffix =
            Path::new(&shortened).ends_with(location) || Path::new(location).ends_with(&shortened);
        (has_same_suffix && classify_frame("", Some(other)) == Origin::Engine).then_some(1)
    }
}

fn append_statement_addresses(
    dwarf: &gimli::Dwarf<Reader>,
    header: gimli::UnitHeader<Reader>,
    addresses: &mut Vec<u64>,
) -> gimli::Result<()> {
    let unit = dwarf.unit(header)?;
    let Some(program) = unit.line_program.clone() else {
        return Ok(());
    };
    let directory = String::from_utf8_lossy(unit.comp_dir.as_deref().unwrap_or_default());
    let is_engine_directory = |value: &gimli::AttributeValue<Reader>| {
        let name = dwarf.attr_string(&unit, value.clone());
        name.is_ok_and(|name| {
            let path = Path::new(&*directory).join(&*String::from_utf8_lossy(&name));
            classify_frame("", Some(&format!("{}/", path.display()))) == Origin::Engine
        })
    };
    if !(program.header().include_directories().iter()).any(is_engine_directory) {
        return Ok(());
    }
    let mut rows = program.rows();
    let mut sequence_start = None;
    while let Some((_, row)) = rows.next_row()? {
        // The linker moves the rows of a discarded function to address 0.
        let is_discarded = *sequence_start.get_or_insert(row.address()) == 0;
        if row.end_sequence() {
            sequence_start = None;
        } else if row.is_stmt() && !is_discarded {
            addresses.push(row.address());
        }
    }
    Ok(())
}

fn classify_frame(function: &str, location: Option<&str>) -> Origin {
    let function = function.trim_start_matches('<');
    let contains_any = |text: &str, parts: &[&str]| parts.iter().any(|part| text.contains(part));
    let is_in_any = |path: &str, directories: &[&str]| {
        directories
            .iter()
            .any(|directory| source_path::is_in_directory(path, directory))
    };
    let starts_with_any =
        |prefixes: &[&str]| prefixes.iter().any(|name| function.starts_with(name));
    match location {
        Some(path) if contains_any(path, &STANDARD_LIBRARY_PATHS) => Origin::StandardLibrary,
        Some(path) if is_in_any(path, &SIMULATOR_DIRECTORIES) => Origin::Simulator,
        Some(path) if is_in_any(path, &HARNESS_DIRECTORIES) || path.contains(STACK_SWITCH_PATH) => {
            Origin::Harness
        }
        Some(path) if path.contains("/registry/src/") => Origin::Dependency,
        Some(_) => Origin::Engine,
        None if starts_with_any(&STANDARD_LIBRARY_NAMES) => Origin::StandardLibrary,
        None if starts_with_any(&SIMULATOR_NAMES) => Origin::Simulator,
        // Unmangled names are libc overrides and the C runtime's entry points.
        None if starts_with_any(&HARNESS_NAMES) || !function.contains("::") => Origin::Harness,
        None => Origin::Engine,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_of_the_workspace_comes_before_that_line_of_other_crates() {
        let directories = ["/home/engine".to_owned()].into();
        let ranks = [
            "/home/engine/src/lib.rs:47",
            "/home/library/src/lib.rs:47",
            "/home/.cargo/registry/src/index/serde-1.0.0/src/lib.rs:47",
            "/home/engine/src/lib.rs:46",
        ]
        .map(|other| rank_location("src/lib.rs:47", other, &directories));
        assert_eq!(ranks, [Some(0), Some(1), None, None]);
    }

    #[test]
    fn package_whose_name_ends_like_one_of_the_sdk_belongs_to_the_engine() {
        for (path, expected) in [
            (
                "/home/vendor/syncsim/crates/syncsim-runner/src/a.rs:1",
                Origin::Simulator,
            ),
            ("/home/notes-syncsim-runner/src/a.rs:1", Origin::Engine),
            ("/home/notes-syncsim/src/runner/a.rs:1", Origin::Engine),
        ] {
            assert!(classify_frame("", Some(path)) == expected, "{path}");
        }
    }
}
