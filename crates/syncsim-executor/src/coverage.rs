//! Which source lines of an engine an execution runs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use syncsim_core::time::VirtualTime;
use syncsim_runner::protocol::TaskMessage;
use syncsim_runner::source_path::{SourceFrame, shorten_locations};
use syncsim_runner::{Attempt, ContainmentLevel, EngineDescription, ExecutionLimits};

use crate::executor::create_settings;
use crate::symbols::{Origin, Tables};
use crate::{Build, Executor, ExecutorError, PlanSource};

/// The crates of the SDK that an engine calls. Like other dependencies, they count by function.
const SDK_PATTERNS: [&str; 4] = [
    "syncsim/src/",
    "syncsim-relay/src/",
    "syncsim-sqlite/src/",
    "syncsim-cli/src/",
];

/// The allocator of the engine's heap, whose calls depend on everything that ran before.
const ALLOCATOR_PATTERN: &str = "/dlmalloc-";

/// By its index in a [`CoverageMap`], the time at which a line first ran.
pub type ExecutedLines = BTreeMap<usize, VirtualTime>;

/// What coverage is measured in: each line of the engine's own packages, and each function of its
/// dependencies. It is empty for a build that has no line tables or runs its engine in a child process.
#[derive(Clone, Debug, Default)]
pub struct CoverageMap {
    lines: Vec<SourceFrame>,
    /// Ascending.
    addresses: Vec<u64>,
    /// For each address, its index into `lines`.
    line_indexes: Vec<usize>,
}

impl CoverageMap {
    /// Returns false if the map of this engine would be empty whatever its line tables.
    pub fn is_supported(description: &EngineDescription) -> bool {
        description.platform == "x86_64-linux"
            && description.containment_level != ContainmentLevel::Sdk
            && !(description.unknown_members).contains("TaskRequest", "breakpoints")
    }

    pub(crate) fn load(build: &Build, description: &EngineDescription) -> Self {
        match Self::is_supported(description) {
            true => Self::from_line_tables(build),
            false => Self::default(),
        }
    }

    fn from_line_tables(build: &Build) -> Self {
        let tables = Tables::load(build.get_runner());
        let is_engine_frame = |origin, frame: &SourceFrame| {
            let is_in_sdk = |path: &str| SDK_PATTERNS.iter().any(|part| path.contains(part));
            origin == Origin::Engine && frame.get_file().is_some_and(|path| !is_in_sdk(path))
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
            if let Some((_, mut frame)) = frames.next().filter(|(_, it)| it.get_line().is_some()) {
                // A closure counts as part of the function around it.
                let outer_names = frames.map(|(_, frame)| frame.function);
                let mut names = std::iter::once(frame.function.clone()).chain(outer_names);
                let name = names.find_map(|name| find_unqualified_name(&name));
                frame.function = name.unwrap_or(frame.function);
                lines_by_address.insert(address, frame);
            }
        }
        let mut indexes_by_location = BTreeMap::new();
        let mut map = Self::default();
        for (address, mut frame) in lines_by_address {
            let index = indexes_by_location.entry(frame.location.clone());
            let index = *index.or_insert_with(|| {
                frame.location = frame.location.as_deref().map(shorten_locations);
                map.lines.push(frame);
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
    pub fn exclude_lines(&self, lines: &ExecutedLines) -> Self {
        let (addresses, line_indexes) = std::iter::zip(&self.addresses, &self.line_indexes)
            .filter(|(_, index)| !lines.contains_key(index))
            .unzip();
        Self {
            lines: self.lines.clone(),
            addresses,
            line_indexes,
        }
    }
}

/// Returns `name` without its path and type arguments, which an inlined copy of a function lacks or varies.
fn find_unqualified_name(name: &str) -> Option<String> {
    let mut depth = 0_i32;
    let is_outside_brackets = |character: &char| {
        depth += i32::from(*character == '<');
        let is_outside = depth == 0;
        depth -= i32::from(*character == '>' && depth > 0);
        is_outside
    };
    let path: String = name.chars().filter(is_outside_brackets).collect();
    let mut segments = path.rsplit("::");
    (segments.find(|segment| !segment.is_empty() && !segment.starts_with('{'))).map(str::to_owned)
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
                && let Some(&line) = map.line_indexes.get(index as usize)
            {
                lines.entry(line).or_insert(time);
            }
            ControlFlow::Continue(())
        };
        let attempt = self.session.execute_with_breakpoints(
            source,
            create_settings(limits),
            &map.addresses,
            &mut visit_message,
        )?;
        Ok((attempt.expect("the visitor never breaks"), lines))
    }
}
