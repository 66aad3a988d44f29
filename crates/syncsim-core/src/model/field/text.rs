//! The history of a text: which atoms it must hold, and in which order.
//!
//! Each edit records the atoms that its author saw around it. Those that survive must keep that
//! order, which is the weak list specification and holds for RGA, YATA, Fugue and operational
//! transformation alike. A bounded window suffices, because two atoms become adjacent only through
//! an edit between them, and it keeps the cost of an edit independent of the body's size.

use std::collections::BTreeMap;
use std::ops::Range;

use super::atom::{Alphabet, Atom, find_next_boundary, find_previous_boundary, split_tokens};
use super::interleaving;
use crate::id::EditId;
use crate::model::history::{
    ElementIndex, ElementSet, FailureKind, Report, parse_edit_id, quote_text,
};

/// The length of text on each side of an edit whose order is recorded.
const WINDOW_BYTES: usize = 96;

/// The atoms of one insertion.
#[derive(Clone, Copy)]
struct Run {
    first_element: ElementIndex,
    atom_count: u32,
    alphabet: Alphabet,
}

#[derive(Default)]
pub(in crate::model) struct TextHistory {
    atoms: ElementSet,
    runs: BTreeMap<EditId, Run>,
    /// Each text edit, and the range of `window_elements` that its author saw after making it.
    windows: Vec<(EditId, Range<usize>)>,
    window_elements: Vec<ElementIndex>,
    /// In execution order.
    restorations: Vec<Restoration>,
}

/// An undo of a deletion.
struct Restoration {
    edit: EditId,
    elements: Vec<ElementIndex>,
    /// The atoms that the author of the deletion saw before and after `elements`.
    surroundings: [Vec<ElementIndex>; 2],
}

/// What the final text says about each atom that was ever inserted.
pub(super) struct FinalAtoms {
    /// Its index among the tokens. `None` if it is absent, unanchored or restored.
    pub positions: Vec<Option<u32>>,
    /// Whether it is lost, or its position rests on text that is.
    pub is_unanchored: Vec<bool>,
}

impl TextHistory {
    /// Records an insertion at the token boundary `offset` of `body`, and returns its text: at
    /// least one atom and at least `size_bytes`.
    pub fn record_insertion(
        &mut self,
        edit: EditId,
        body: &str,
        offset: usize,
        size_bytes: usize,
        alphabet: Alphabet,
    ) -> String {
        let (text, atom_count) = Atom::format_run(edit, size_bytes, alphabet);
        let first_element = self.atoms.get_element_count() as ElementIndex;
        let elements = first_element..first_element + atom_count;
        let neighbors = self.record_window(edit, body, offset..offset, elements);
        self.atoms.record_insertion(edit, atom_count, neighbors);
        let run = Run {
            first_element,
            atom_count,
            alphabet,
        };
        self.runs.insert(edit, run);
        text
    }

    /// Records the deletion of `range`, whose ends are token boundaries of `body`.
    pub fn record_deletion(&mut self, edit: EditId, body: &str, range: Range<usize>) {
        let elements = list_elements(&self.runs, &body[range.clone()]).collect();
        self.atoms.record_removal(edit, elements);
        self.record_window(edit, body, range, 0..0);
    }

    /// Records that the undo `edit` removes the `elements` of an insertion.
    pub(super) fn record_removal(&mut self, edit: EditId, elements: Vec<ElementIndex>) {
        self.atoms.record_removal(edit, elements);
    }

    /// Records that `edit` undoes `deletion`, whose author saw `surroundings`.
    pub(super) fn record_restoration(
        &mut self,
        edit: EditId,
        deletion: EditId,
        surroundings: [Vec<ElementIndex>; 2],
    ) {
        let neighbors = [surroundings[0].last(), surroundings[1].first()].map(Option::<&_>::copied);
        let elements = self.atoms.record_undo(edit, deletion, neighbors).to_vec();
        self.restorations.push(Restoration {
            edit,
            elements,
            surroundings,
        });
    }

    /// See [`ElementSet::has_overlapping_removal`].
    pub(super) fn has_overlapping_removal(&self, deletion: EditId) -> bool {
        self.atoms.has_overlapping_removal(deletion)
    }

    pub(super) fn is_restored(&self, element: ElementIndex) -> bool {
        self.atoms.is_restored(element)
    }

    pub(super) fn get_insertion(&self, element: ElementIndex) -> EditId {
        self.atoms.get_origin(element).0
    }

    pub(super) fn list_inserted_elements(&self, insertion: EditId) -> Range<ElementIndex> {
        let run = self.runs[&insertion];
        run.first_element..run.first_element + run.atom_count
    }

    /// Returns the element of each token of `text`, or `None` for one that no edit inserted.
    pub fn resolve_atoms(&self, text: &str) -> impl Iterator<Item = Option<ElementIndex>> {
        resolve_tokens(&self.runs, text).map(|(_, element)| element)
    }

    /// Returns the atoms of the windows before and after `range` of `body`.
    pub(super) fn list_surroundings(
        &self,
        body: &str,
        range: Range<usize>,
    ) -> [Vec<ElementIndex>; 2] {
        slice_windows(body, range).map(|window| list_elements(&self.runs, window).collect())
    }

    /// See [`ElementSet::list_known_edits`].
    pub fn list_known_edits(&self, reader: EditId, body: &str, report: &Report<'_>) -> Vec<EditId> {
        self.atoms
            .list_known_edits(reader, &self.count_atoms(body), report)
    }

    /// See [`ElementSet::list_unseen_edits`].
    pub fn list_unseen_edits(
        &self,
        reader: EditId,
        body: &str,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        self.atoms
            .list_unseen_edits(reader, &self.count_atoms(body), report)
    }

    fn count_atoms(&self, body: &str) -> Vec<u32> {
        self.atoms
            .count_occurrences(list_elements(&self.runs, body))
    }

    pub(super) fn check_text(&self, name: &str, body: &str, report: &mut Report<'_>) -> FinalAtoms {
        let mut occurrence_counts = vec![0; self.atoms.get_element_count()];
        let mut positions = vec![None; self.atoms.get_element_count()];
        for (position, (token, element)) in resolve_tokens(&self.runs, body).enumerate() {
            if let Some(element) = element {
                occurrence_counts[element as usize] += 1;
                positions[element as usize] = Some(position as u32);
            } else {
                report.add(
                    FailureKind::UnknownValue,
                    parse_edit_id(token).as_slice(),
                    || {
                        let token = quote_text(token);
                        format!("its {name} has the text {token}, which no edit inserted there")
                    },
                );
            }
        }
        let describe = |element| format!("the text {}", self.quote_atom(element));
        self.atoms
            .check_occurrences(&occurrence_counts, report, &describe);
        let is_unanchored = (self.atoms).find_unanchored_elements(&occurrence_counts, report);
        for (position, is_unanchored) in positions.iter_mut().zip(&is_unanchored) {
            *position = position.filter(|_| !is_unanchored);
        }
        self.check_restorations(name, &mut positions, &is_unanchored, report);
        let windows = self.windows.iter();
        let windows = windows.map(|(edit, range)| (*edit, &self.window_elements[range.clone()]));
        self.check_order(name, windows, &positions, report);
        if report.checks_interleaving {
            interleaving::check_runs(name, &self.atoms, &positions, report);
        }
        FinalAtoms {
            positions,
            is_unanchored,
        }
    }

    /// Checks that restored atoms are where they were deleted, and removes them from `positions`. An engine may
    /// restore copies, to which the order that other authors saw around the originals does not apply.
    fn check_restorations(
        &self,
        name: &str,
        positions: &mut [Option<u32>],
        is_unanchored: &[bool],
        report: &mut Report<'_>,
    ) {
        if self.restorations.is_empty() {
            return;
        }
        let removal_counts = self.atoms.count_removals();
        let is_stable = |element: &&ElementIndex| removal_counts[**element as usize] == 0;
        // Only the latest restoration of an atom finds its position.
        for restoration in self.restorations.iter().rev() {
            let [before, after] = &restoration.surroundings;
            let window = before
                .iter()
                .filter(is_stable)
                .chain(&restoration.elements)
                .chain(after.iter().filter(is_stable));
            let window = Vec::from_iter(window.copied());
            let mut neighbors = before.last().into_iter().chain(after.first());
            if !neighbors.any(|&element| is_unanchored[element as usize]) {
                self.check_order(
                    name,
                    [(restoration.edit, &window[..])].into_iter(),
                    positions,
                    report,
                );
            }
            for &element in &restoration.elements {
                positions[element as usize] = None;
            }
        }
    }

    fn check_order<'a>(
        &self,
        name: &str,
        windows: impl Iterator<Item = (EditId, &'a [ElementIndex])>,
        positions: &[Option<u32>],
        report: &mut Report<'_>,
    ) {
        for (edit, window) in windows {
            let mut survivors = window
                .iter()
                .filter_map(|&element| Some((element, positions[element as usize]?)));
            let Some(mut previous) = survivors.next() else {
                continue;
            };
            for current in survivors {
                if current.1 < previous.1 {
                    return self.report_misorder(name, edit, previous.0, current.0, report);
                }
                previous = current;
            }
        }
    }

    fn report_misorder(
        &self,
        name: &str,
        edit: EditId,
        first: ElementIndex,
        second: ElementIndex,
        report: &mut Report<'_>,
    ) {
        let origins = [first, second].map(|element| self.atoms.get_origin(element).0);
        let mut edits = vec![edit];
        edits.extend(origins.into_iter().filter(|&origin| origin != edit));
        let quote_atoms =
            |atoms: [ElementIndex; 2]| atoms.map(|atom| self.quote_atom(atom)).join(" before ");
        report.add_with_expected_state(
            FailureKind::MisorderedText,
            &edits,
            || {
                let atoms = quote_atoms([second, first]);
                format!(
                    "its {name} has {atoms}, but the author of {edit} had them in the other order"
                )
            },
            || format!("its {name} has {}", quote_atoms([first, second])),
        );
    }

    /// Records the order after replacing `range` of `body` with `inserted`, and returns the atoms
    /// next to `range`.
    fn record_window(
        &mut self,
        edit: EditId,
        body: &str,
        range: Range<usize>,
        inserted: Range<ElementIndex>,
    ) -> [Option<ElementIndex>; 2] {
        let [before, after] = slice_windows(body, range);
        let elements = &mut self.window_elements;
        let start = elements.len();
        elements.extend(list_elements(&self.runs, before));
        let left = elements[start..].last().copied();
        elements.extend(inserted);
        let right_index = elements.len();
        elements.extend(list_elements(&self.runs, after));
        self.windows.push((edit, start..elements.len()));
        [left, elements.get(right_index).copied()]
    }

    fn quote_atom(&self, element: ElementIndex) -> String {
        let (edit, offset) = self.atoms.get_origin(element);
        let atom = Atom {
            edit,
            offset,
            alphabet: self.runs[&edit].alphabet,
        };
        let mut text = String::new();
        atom.append_to(&mut text);
        quote_text(&text)
    }
}

/// Returns the text before and after `range` of `body` whose order an edit records.
fn slice_windows(body: &str, range: Range<usize>) -> [&str; 2] {
    let start = find_previous_boundary(body, range.start.saturating_sub(WINDOW_BYTES));
    let end = find_next_boundary(body, range.end + WINDOW_BYTES);
    [&body[start..range.start], &body[range.end..end]]
}

/// Returns each token of `text`, with its element if one of `runs` has that atom.
fn resolve_tokens<'a>(
    runs: &BTreeMap<EditId, Run>,
    text: &'a str,
) -> impl Iterator<Item = (&'a str, Option<ElementIndex>)> {
    // Consecutive atoms mostly belong to one run.
    let mut last_run: Option<(EditId, Run)> = None;
    split_tokens(text).map(move |token| {
        let element = Atom::parse(token).and_then(|atom| {
            let run = match last_run {
                Some((edit, run)) if edit == atom.edit => run,
                _ => last_run.insert((atom.edit, *runs.get(&atom.edit)?)).1,
            };
            (atom.offset < run.atom_count && atom.alphabet == run.alphabet)
                .then(|| run.first_element + atom.offset)
        });
        (token, element)
    })
}

fn list_elements(runs: &BTreeMap<EditId, Run>, text: &str) -> impl Iterator<Item = ElementIndex> {
    resolve_tokens(runs, text).filter_map(|(_, element)| element)
}
