//! The check `interleaved_text`: two runs that their authors typed concurrently at one position
//! must each stay in one piece.
//!
//! A run is a sequence of insertions of one process, each right after the previous one. Only the
//! insertions before a text's first deletion are judged: a deleted atom still separates two
//! positions for the engine, although their authors see one.

use std::collections::BTreeMap;

use crate::id::EditId;
use crate::model::history::{ElementIndex, ElementSet, FailureKind, Report};

struct Run {
    edits: Vec<EditId>,
    /// The atoms that the author of its first insertion saw next to it.
    neighbors: [Option<ElementIndex>; 2],
    /// The first and the last of its positions in the final text.
    extent: Option<(u32, u32)>,
}

fn list_runs(atoms: &ElementSet, positions: &[Option<u32>], report: &Report<'_>) -> Vec<Run> {
    let first_removal = atoms.find_first_removal();
    let mut runs: Vec<Run> = Vec::new();
    let mut indexes_by_last_atom = BTreeMap::<ElementIndex, usize>::new();
    for (edit, elements, neighbors) in atoms.list_insertions() {
        if first_removal.is_some_and(|removal| report.was_executed_before(removal, edit)) {
            break;
        }
        let previous_index = neighbors[0].and_then(|left| indexes_by_last_atom.get(&left).copied());
        let continued_index = previous_index.filter(|&index| {
            runs[index].neighbors[1] == neighbors[1]
                && report.has_same_process(runs[index].edits[0], edit)
        });
        let index = continued_index.unwrap_or(runs.len());
        if continued_index.is_none() {
            runs.push(Run {
                edits: Vec::new(),
                neighbors,
                extent: None,
            });
        }
        indexes_by_last_atom.insert(elements.end - 1, index);
        let run = &mut runs[index];
        run.edits.push(edit);
        for position in elements.filter_map(|element| positions[element as usize]) {
            let (first, last) = run.extent.unwrap_or((position, position));
            run.extent = Some((first.min(position), last.max(position)));
        }
    }
    runs
}

/// `positions` has the position of each atom in the final text of the field `name`.
pub(super) fn check_runs(
    name: &str,
    atoms: &ElementSet,
    positions: &[Option<u32>],
    report: &mut Report<'_>,
) {
    let mut runs = list_runs(atoms, positions, report);
    runs.retain(|run| {
        run.extent.is_some() && run.edits.iter().all(|&edit| report.is_required(edit))
    });
    runs.sort_by_key(|run| (run.neighbors, run.extent));
    for pair in runs.windows(2) {
        let [first, second] = [&pair[0], &pair[1]];
        if first.neighbors != second.neighbors
            || report.has_same_author(first.edits[0], second.edits[0])
        {
            continue;
        }
        report.concurrent_run_count += 1;
        if (first.extent.zip(second.extent)).is_some_and(|((_, end), (start, _))| start < end) {
            let edits = [second.edits[0], first.edits[0]];
            report.add(FailureKind::InterleavedText, &edits, || {
                format!(
                    "its {name} has text of {} inside the run that {} began concurrently at the same position",
                    edits[0], edits[1]
                )
            });
        }
    }
}
