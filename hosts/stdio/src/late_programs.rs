//! Reports the programs that an engine starts after `configure`, so that the executor watches their files.

use std::collections::BTreeSet;

use syncsim::runner::report_child_program;

use crate::usage::list_program_paths;

#[derive(Default)]
pub struct LatePrograms {
    /// `None` until the child has answered `configure`.
    known_paths: Option<BTreeSet<String>>,
}

impl LatePrograms {
    /// `process_ids` are those at the answer to `configure`, whose programs the description has reported.
    pub fn new(process_ids: &[i32]) -> Self {
        Self {
            known_paths: Some(
                process_ids
                    .iter()
                    .flat_map(|&id| list_program_paths(id))
                    .collect(),
            ),
        }
    }

    pub fn report_new_programs(&mut self, process_ids: &[i32]) {
        let Some(known_paths) = &mut self.known_paths else {
            return;
        };
        let paths = process_ids.iter().flat_map(|&id| list_program_paths(id));
        paths
            .filter(|path| known_paths.insert(path.clone()))
            .for_each(report_child_program);
    }
}
