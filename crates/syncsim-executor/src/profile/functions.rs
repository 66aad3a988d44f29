//! Turns the sampled backtraces of a linked or embedded engine into functions.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Serialize;
use syncsim_runner::remote::split_remote_address;
use syncsim_runner::source_path::{SourceFrame, shorten_locations, split_location};

use crate::extraction::Extraction;
use crate::symbols::{Origin, Symbolizer};
use crate::{Build, ExecutorError};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ProfiledFunction {
    pub function: String,
    /// The file, and for JavaScript the line of the definition. It is `None` without line tables.
    pub location: Option<String>,
    /// False for a function of a dependency.
    pub is_engine_code: bool,
}

/// Keeps the tables and the resolved addresses of a build between seeds.
pub struct FunctionResolver {
    symbolizer: Symbolizer,
    base_address: u64,
    frames_by_address: HashMap<u64, Vec<(Origin, SourceFrame)>>,
    /// By part, whether the engine's own code has line tables.
    line_table_flags: BTreeMap<Option<usize>, bool>,
}

impl FunctionResolver {
    pub fn new(build: &Build) -> Result<Self, ExecutorError> {
        Ok(Self {
            symbolizer: Symbolizer::new(build),
            base_address: Extraction::get_or_create(build)?.base_address,
            frames_by_address: HashMap::new(),
            line_table_flags: BTreeMap::new(),
        })
    }

    /// Returns the distinct functions of the engine and its dependencies that the simulator has called, innermost
    /// first. There is none if the simulator itself was running.
    pub(super) fn list_functions(
        &mut self,
        backtrace: &[u64],
    ) -> Result<Vec<ProfiledFunction>, ExecutorError> {
        let remote_address = backtrace.first().copied().and_then(split_remote_address);
        let part_index = remote_address.map(|(part_index, _)| part_index);
        let base_address = part_index.map_or(self.base_address, |_| 0);
        let tables = self.symbolizer.load_part_tables(part_index)?;
        let has_line_tables = *self
            .line_table_flags
            .entry(part_index)
            .or_insert_with(|| !tables.list_engine_statement_addresses().is_empty());
        for &address in backtrace {
            self.frames_by_address
                .entry(address)
                .or_insert_with(|| tables.resolve_address(address.saturating_sub(base_address)));
        }
        let mut seen_functions = BTreeSet::new();
        let functions: Vec<_> = backtrace
            .iter()
            .flat_map(|address| &self.frames_by_address[address])
            .take_while(|(origin, _)| *origin != Origin::Simulator)
            .filter(|(origin, _)| matches!(origin, Origin::Engine | Origin::Dependency))
            .map(|(_, frame)| convert_frame(frame, has_line_tables))
            .filter(|function| seen_functions.insert(function.clone()))
            .collect();
        // The simulator has dependencies too.
        let is_in_engine = functions.iter().any(|function| function.is_engine_code);
        Ok(if is_in_engine { functions } else { Vec::new() })
    }
}

fn convert_frame(frame: &SourceFrame, has_line_tables: bool) -> ProfiledFunction {
    let remove_line = |location: &str| {
        let location = shorten_locations(location);
        let file = split_location(&location).map_or(&*location, |(file, ..)| file);
        file.to_owned()
    };
    ProfiledFunction {
        function: frame.function.clone(),
        location: frame.location.as_deref().map(remove_line),
        // Where only the engine's package has line tables, the other functions are its dependencies'.
        is_engine_code: frame.is_engine_code && (frame.location.is_some() || !has_line_tables),
    }
}
