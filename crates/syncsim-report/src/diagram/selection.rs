//! Chooses the entries that the diagram of a long trace shows.

use super::timeline::{Entry, EntryKind, Timeline};

/// The numbers of rows from the start, around each row of the witness edit, and up to the end.
const HEAD_ROW_COUNT: usize = 150;
const CONTEXT_ROW_COUNT: usize = 8;
const TAIL_ROW_COUNT: usize = 40;
/// An engine may send or acknowledge an edit without end.
const MAX_WITNESS_ROW_COUNT: usize = 12;
/// How many rows of steps and faults are shown wherever they are.
const MAX_STEP_ROW_COUNT: usize = 60;

/// Returns, for each entry of `timeline`, whether it is a row that is left out.
pub(super) fn find_omitted_entries(timeline: &Timeline) -> Vec<bool> {
    let rows: Vec<_> = (timeline.entries.iter().enumerate())
        .filter(|(_, entry)| is_row(timeline, entry))
        .collect();
    let find_rows = |predicate: &dyn Fn(&Entry) -> bool, max_count: usize| -> Vec<usize> {
        let indexes = (0..rows.len()).filter(|&index| predicate(rows[index].1));
        indexes.take(max_count).collect()
    };
    let mut is_shown = vec![false; rows.len()];
    is_shown[..HEAD_ROW_COUNT.min(rows.len())].fill(true);
    is_shown[rows.len().saturating_sub(TAIL_ROW_COUNT)..].fill(true);
    let is_witness_chain = |entry: &Entry| timeline.chains[entry.chain_index].is_witness;
    let mut witness_rows = find_rows(&Entry::is_witness, MAX_WITNESS_ROW_COUNT);
    witness_rows.extend(find_rows(&is_witness_chain, MAX_WITNESS_ROW_COUNT));
    for index in witness_rows {
        let end = (index + CONTEXT_ROW_COUNT + 1).min(rows.len());
        is_shown[index.saturating_sub(CONTEXT_ROW_COUNT)..end].fill(true);
    }
    for index in find_rows(&Entry::is_step_or_fault, MAX_STEP_ROW_COUNT) {
        is_shown[index] = true;
    }
    let mut is_omitted = vec![false; timeline.entries.len()];
    for ((entry_index, _), is_shown) in rows.iter().zip(is_shown) {
        is_omitted[*entry_index] = !is_shown;
    }
    is_omitted
}

fn is_row(timeline: &Timeline, entry: &Entry) -> bool {
    timeline.chains[entry.chain_index].idle_timer.is_none()
        && !matches!(
            entry.kind,
            EntryKind::OutageChange { .. } | EntryKind::Send { .. }
        )
}

impl Entry {
    fn get_class(&self) -> &'static str {
        match self.kind {
            EntryKind::Note { class, .. } | EntryKind::Banner { class, .. } => class,
            _ => "",
        }
    }

    fn is_witness(&self) -> bool {
        self.get_class().ends_with("witness")
    }

    fn is_step_or_fault(&self) -> bool {
        matches!(self.get_class(), "step" | "edit" | "fault" | "phase")
    }
}
