//! Which source lines of an engine an execution runs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use syncsim_core::time::VirtualTime;
use syncsim_runner::composition::{Composition, get_part_directory};
use syncsim_runner::protocol::{TaskMessage, TaskSettings};
use syncsim_runner::script_coverage::{COVERAGE_FILE_NAME, encode_line_key, parse_coverage_lines};
use syncsim_runner::source_path::{SourceFrame, find_unqualified_name, shorten_locations};
use syncsim_runner::{Attempt, ContainmentLevel, EngineDescription, ExecutionLimits};

use crate::build::FileContent;
use crate::executor::create_settings;
use crate::symbols::{Origin, Tables};
use crate::{Build, Executor, ExecutorError, PlanSource};

/// Vendored crates, and those of the SDK that an engine calls. Like other dependencies, they count by function.
const DEPENDENCY_PATTERNS: [&str; 5] = [
    "vendor/",
    "syncsim/src/",
    "syncsim-relay/src/",
    "syncsim-sqlite/src/",
    "syncsim-cli/src/",
];

/// The allocator of the engine's heap, whose calls depend on everything that ran before.
const ALLOCATOR_PATTERN: &str = "/dlmalloc";

/// By its index in a [`CoverageMap`], the time at which a line first ran.
pub type ExecutedLines = BTreeMap<usize, VirtualTime>;

/// What coverage is measured in: each line of the engine's own packages, and each function of its
/// dependencies. It is empty for a build that has no line tables or runs its engine in a child process
/// other than the JavaScript host.
#[derive(Clone, Debug, Default)]
pub struct CoverageMap {
    lines: Arc<Vec<SourceFrame>>,
    /// Ascending. For JavaScript, they are the keys of lines.
    addresses: Vec<u64>,
    is_script: bool,
    /// For each address, its index into `lines`.
    line_indexes: Vec<usize>,
}

impl CoverageMap {
    /// Returns false if the map of this engine would be empty whatever its line tables.
    pub fn is_supported(build: &Build, description: &EngineDescription) -> bool {
        Self::supports_breakpoints(description) || list_coverage_files(build).next().is_some()
    }

    fn supports_breakpoints(description: &EngineDescription) -> bool {
        description.platform == "x86_64-linux"
            && description.containment_level != ContainmentLevel::Sdk
            && !(description.unknown_members).contains("TaskRequest", "breakpoints")
    }

    pub fn load(build: &Build, description: &EngineDescription) -> Result<Self, ExecutorError> {
        match Self::supports_breakpoints(description) {
            true => Ok(Self::from_line_tables(&build.get_runner().read_bytes()?)),
            false => Self::from_coverage_files(build),
        }
    }

    fn from_coverage_files(build: &Build) -> Result<Self, ExecutorError> {
        let mut lines_by_key = BTreeMap::new();
        for (part_index, file) in list_coverage_files(build) {
            let bytes = file.read_bytes()?;
            for (line, index) in parse_coverage_lines(&bytes).into_iter().zip(0..) {
                lines_by_key.insert(encode_line_key(part_index, index).into(), line);
            }
        }
        Ok(Self {
            is_script: true,
            ..Self::from_lines(lines_by_key)
        })
    }

    fn from_line_tables(runner: &[u8]) -> Self {
        let tables = Tables::load(runner);
        let is_engine_frame = |origin, frame: &SourceFrame| {
            let is_dependency =
                |path: &str| DEPENDENCY_PATTERNS.iter().any(|part| path.contains(part));
            origin == Origin::Engine && frame.get_file().is_some_and(|path| !is_dependency(path))
        };
        let mut lines_by_address = BTreeMap::new();
        for address in tables.list_function_addresses() {
            if let Some((origin @ (Origin::Dependency | Origin::Engine), mut frame)) =
                tables.resolve_address(address).pop()
                && frame
                    .get_file()
                    .is_some_and(|path| !path.contains(ALLOCATOR_PATTERN))
                && !is_engine_frame(origin, &frame)
            {
                frame.is_engine_code = false;
                lines_by_address.insert(address, frame);
            }
        }
        for address in tables.list_engine_statement_addresses() {
            let frames = tables.resolve_address(address).into_iter();
            let mut frames = frames.filter(|(origin, frame)| is_engine_frame(*origin, frame));
            if let Some((_, mut frame)) = frames
                .next()
                .filter(|(_, frame)| frame.get_line().is_some())
            {
                // A closure counts as part of the function around it.
                let outer_names = frames.map(|(_, frame)| frame.function);
                let mut names = std::iter::once(frame.function.clone()).chain(outer_names);
                let name = names.find_map(|name| find_unqualified_name(&name));
                frame.function = name.unwrap_or(frame.function);
                lines_by_address.insert(address, frame);
            }
        }
        Self::from_lines(lines_by_address)
    }

    fn from_lines(lines_by_address: BTreeMap<u64, SourceFrame>) -> Self {
        let mut indexes_by_location = BTreeMap::new();
        let mut map = Self::default();
        for (address, mut frame) in lines_by_address {
            let index = indexes_by_location.entry(frame.location.clone());
            let index = *index.or_insert_with(|| {
                frame.location = frame.location.as_deref().map(shorten_locations);
                Arc::make_mut(&mut map.lines).push(frame);
                map.lines.len() - 1
            });
            map.addresses.push(address);
            map.line_indexes.push(index);
        }
        map
    }

    /// Returns the lines in the order of their indexes.
    pub fn list_lines(&self) -> &[SourceFrame] {
        &self.lines
    }

    /// Returns a map that does not measure `lines`, and is cheaper by one signal for each of their
    /// instructions. The other lines keep their indexes.
    pub fn exclude_lines(&self, lines: &BTreeSet<usize>) -> Self {
        let (addresses, line_indexes) = std::iter::zip(&self.addresses, &self.line_indexes)
            .filter(|(_, index)| !lines.contains(index))
            .unzip();
        Self {
            lines: self.lines.clone(),
            addresses,
            is_script: self.is_script,
            line_indexes,
        }
    }

    /// Returns the line that the `index` of a [`TaskMessage::Breakpoint`] stands for.
    fn find_line(&self, index: u32) -> Option<usize> {
        let address_index = match self.is_script {
            true => self.addresses.binary_search(&index.into()).ok()?,
            false => index as usize,
        };
        self.line_indexes.get(address_index).copied()
    }
}

/// Returns the coverage file of a JavaScript build, or those of the newest version's parts, by part index.
fn list_coverage_files(build: &Build) -> impl Iterator<Item = (usize, &FileContent)> {
    let composition = Composition::from_metadata(build.get_metadata()).and_then(Result::ok);
    let paths = match composition
        .as_ref()
        .and_then(|composition| composition.versions.first())
    {
        Some(version) => Vec::from_iter(version.list_parts().map(|index| {
            (
                index,
                format!("{}/{COVERAGE_FILE_NAME}", get_part_directory(index)),
            )
        })),
        None => vec![(0, COVERAGE_FILE_NAME.to_owned())],
    };
    (paths.into_iter()).filter_map(|(index, path)| Some((index, build.find_file(&path)?)))
}

impl Executor {
    /// Executes `source`, and also returns the lines of `map` that ran, even if the engine crashed.
    pub fn measure_coverage(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        map: &CoverageMap,
    ) -> Result<(Attempt, ExecutedLines), ExecutorError> {
        let mut lines = ExecutedLines::new();
        let mut visit_message = |message: TaskMessage<'_>| {
            if let TaskMessage::Breakpoint { index, time } = message
                && let Some(line) = map.find_line(index)
            {
                lines.entry(line).or_insert(time);
            }
            ControlFlow::Continue(())
        };
        let attempt = self.session.execute_with_breakpoints(
            source,
            TaskSettings {
                measures_script_coverage: map.is_script && !map.addresses.is_empty(),
                ..create_settings(limits)
            },
            if map.is_script { &[] } else { &map.addresses },
            &mut visit_message,
        )?;
        Ok((attempt.expect("the visitor never breaks"), lines))
    }
}
