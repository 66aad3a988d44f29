//! Derives what the authors of a list's edits knew, and which orders of its elements that fixes.
//!
//! An insertion or a move is a placement: it puts an element between two others. A list shows one
//! placement of each element, and any two of those are in the order that the author of the later
//! one saw. A read that only one placement of an element explains is a happens-before edge.
//!
//! Some engines attach a placement to a position and others to a neighbor, which it then follows.
//! So only an anchored placement has a fixed order: one whose neighbors were anchored, and were
//! neither moved nor deleted concurrently.

use std::ops::Range;

use crate::id::EditId;
use crate::model::history::{ElementIndex, WriteSet};

/// The number of elements on each side of an edit whose order is recorded.
const WINDOW_ELEMENT_COUNT: usize = 16;
/// A read identifies no placement of an element that has more candidates than this.
const MAX_CANDIDATE_COUNT: usize = 16;
const NO_POSITION: u32 = u32::MAX;

/// What is known about the edits of a list apart from their reads.
pub(super) trait EditOrder {
    fn is_required(&self, edit: EditId) -> bool;
    fn is_rejected(&self, edit: EditId) -> bool;
    /// Returns true if `element` rests on an insertion that may be lost.
    fn is_lost(&self, element: ElementIndex) -> bool;
    fn precedes_in_program_order(&self, first: EditId, second: EditId) -> bool;
    /// Returns true if one process made both edits, on the same replica.
    fn has_same_process(&self, first: EditId, second: EditId) -> bool;
    /// Returns true if the read before `reader` had to reflect `edit`, which its process made.
    fn is_due_before(&self, edit: EditId, reader: EditId) -> bool;
    /// Returns true if a wall clock may order `second` before `first`.
    fn may_be_reversed(&self, first: EditId, second: EditId) -> bool;
}

/// An insertion, a move or a deletion.
pub(super) struct ListEdit {
    pub edit: EditId,
    pub element: ElementIndex,
    /// The elements that its author read near the old and the new index, in their order.
    pub seen: Vec<ElementIndex>,
    /// The number of elements of `seen` before the new position. A deletion has none.
    offset: Option<usize>,
}

impl ListEdit {
    /// `new_index` is the index of `element` in `list` after the edit.
    pub fn new(
        edit: EditId,
        element: ElementIndex,
        list: &[ElementIndex],
        new_index: Option<usize>,
    ) -> Self {
        let old_index = list.iter().position(|&other| other == element);
        let boundary = new_index.map(|index| {
            let is_forward = old_index.is_some_and(|old_index| old_index < index);
            list.len().min(index + usize::from(is_forward))
        });
        let list_window = |center: usize| {
            center.saturating_sub(WINDOW_ELEMENT_COUNT)
                ..list.len().min(center + WINDOW_ELEMENT_COUNT)
        };
        let centers = old_index.into_iter().chain(boundary);
        let mut indexes: Vec<usize> = centers.flat_map(list_window).collect();
        indexes.sort_unstable();
        indexes.dedup();
        Self {
            edit,
            element,
            seen: indexes.iter().map(|&index| list[index]).collect(),
            offset: boundary.map(|boundary| indexes.partition_point(|&index| index < boundary)),
        }
    }

    /// Returns the elements before and after the new position.
    pub fn find_neighbors(&self) -> [Option<ElementIndex>; 2] {
        self.offset.map_or([None; 2], |offset| {
            [self.seen[..offset].last(), self.seen.get(offset)].map(Option::<&_>::copied)
        })
    }
}

/// Placements are numbered in execution order.
pub(super) type PlacementIndex = usize;

pub(super) struct Placement {
    pub edit: EditId,
    pub element: ElementIndex,
    /// Its index among the placements of `element`. The insertion has 0.
    ordinal: usize,
    /// The ordinals of the moves that happen before it.
    known_moves: WriteSet,
    /// Whether it wins over all earlier placements of `element`.
    supersedes_all: bool,
    /// The placements of its left and right neighbor, if every replica applies them before it.
    neighbors: Option<[Option<PlacementIndex>; 2]>,
    /// Whether it has `neighbors`, which are anchored too and have no concurrent edit.
    is_anchored: bool,
    /// If it is anchored, each placement that its author's read showed, in their order.
    seen: Vec<u32>,
    /// The number of those that are before it.
    earlier_count: usize,
    /// The placements that have this one as a neighbor.
    dependents: Vec<PlacementIndex>,
    /// If it is a move, the first edit of each process whose read showed it.
    readers: Vec<EditId>,
}

impl Placement {
    /// Returns true if the process of `edit` has read this move for an earlier edit.
    fn was_read_before(&self, edit: EditId, order: &impl EditOrder) -> bool {
        (self.readers.iter()).any(|&reader| order.has_same_process(reader, edit))
    }
}

/// How the author of an edit knew a placement.
#[derive(PartialEq)]
enum Knowledge {
    /// The read to which the edit's index refers reflects it, or a later one.
    InRead,
    /// The author made it, and that read may lack it.
    NotDue,
}

#[derive(Default)]
struct ElementState {
    placements: Vec<PlacementIndex>,
    is_deleted: bool,
    /// The placements that were anchored next to it.
    dependents: Vec<PlacementIndex>,
}

#[derive(Default)]
pub(super) struct Placements {
    placements: Vec<Placement>,
    elements: Vec<ElementState>,
    /// The position of each candidate during [`Self::narrow_candidates`], and otherwise [`NO_POSITION`].
    positions: Vec<u32>,
    /// The vectors of the candidates of one read, which the next read uses again.
    candidate_buffers: Vec<Vec<PlacementIndex>>,
}

impl Placements {
    pub fn get_placement(&self, index: PlacementIndex) -> &Placement {
        &self.placements[index]
    }

    /// Returns the placements of `element`, or none after a deletion: it may return anywhere.
    pub fn list_placements(&self, element: ElementIndex) -> &[PlacementIndex] {
        let state = &self.elements[element as usize];
        if state.is_deleted {
            &[]
        } else {
            &state.placements
        }
    }

    /// Returns the last placement of `element`, if it is anchored and wins over all others.
    pub fn find_winner(&self, element: ElementIndex) -> Option<PlacementIndex> {
        (self.find_last_placement(element)).filter(|&index| self.placements[index].is_anchored)
    }

    /// Returns the last placement of `element`, if it wins over all others.
    fn find_last_placement(&self, element: ElementIndex) -> Option<PlacementIndex> {
        let &index = self.list_placements(element).last()?;
        self.placements[index].supersedes_all.then_some(index)
    }

    /// Returns the elements between which the placement `index` was applied, if neither has been
    /// moved or deleted since. `None` stands for an end of the list.
    pub fn find_fixed_neighbors(&self, index: PlacementIndex) -> Option<[Option<ElementIndex>; 2]> {
        let neighbors = self.placements[index].neighbors?;
        let get_element = |index: PlacementIndex| self.placements[index].element;
        (neighbors.into_iter().flatten())
            .all(|index| self.find_last_placement(get_element(index)) == Some(index))
            .then(|| neighbors.map(|neighbor| neighbor.map(get_element)))
    }

    /// Returns true if `first` happens before `second`, which places the same element.
    pub fn precedes(&self, first: PlacementIndex, second: PlacementIndex) -> bool {
        let ordinal = self.placements[first].ordinal;
        first < second && (ordinal == 0 || self.placements[second].known_moves.contains(ordinal))
    }

    /// Adds the next edit in execution order.
    pub fn add_edit(&mut self, edit: &ListEdit, order: &impl EditOrder) {
        if edit.offset.is_none() && order.is_rejected(edit.edit) {
            return;
        }
        let element = edit.element as usize;
        if element == self.elements.len() {
            self.elements.push(ElementState::default());
        }
        let shown = self.explain_read(edit, order);
        let mut dependents = std::mem::take(&mut self.elements[element].dependents);
        dependents.retain(|&index| {
            if !self.is_applied_before(index, edit, &shown, order) {
                self.remove_anchor(index);
            }
            self.placements[index].is_anchored
        });
        self.elements[element].dependents = dependents;
        match edit.offset {
            Some(offset) => self.add_placement(edit, offset, &shown, order),
            None => self.elements[element].is_deleted = true,
        }
        for index in shown.into_iter().flatten() {
            let placement = &mut self.placements[index];
            if placement.ordinal > 0 && !placement.was_read_before(edit.edit, order) {
                placement.readers.push(edit.edit);
            }
        }
    }

    fn add_placement(
        &mut self,
        edit: &ListEdit,
        offset: usize,
        shown: &[Option<PlacementIndex>],
        order: &impl EditOrder,
    ) {
        let index = self.placements.len();
        let mut is_anchored = true;
        let mut neighbors = Some([None; 2]);
        for (side, neighbor) in edit.find_neighbors().into_iter().enumerate() {
            let Some(neighbor) = neighbor else { continue };
            let placement = self.find_last_placement(neighbor).filter(|&anchor| {
                !order.is_lost(neighbor)
                    && (self.placements[anchor].ordinal == 0
                        || (self.is_applied_before(anchor, edit, shown, order)
                            && self.find_knowledge(anchor, edit, shown, order)
                                == Some(Knowledge::InRead)))
            });
            neighbors = neighbors.filter(|_| placement.is_some());
            if let Some(neighbors) = &mut neighbors {
                neighbors[side] = placement;
            }
            let anchor = placement.filter(|&anchor| self.placements[anchor].is_anchored);
            is_anchored &= anchor.is_some();
            if let Some(anchor) = anchor {
                self.placements[anchor].dependents.push(index);
                self.elements[neighbor as usize].dependents.push(index);
            }
        }
        let earlier = &self.elements[edit.element as usize].placements;
        let mut known_moves = WriteSet::default();
        let mut supersedes_all = true;
        for (ordinal, &other) in earlier.iter().enumerate().rev() {
            if ordinal > 0 && !known_moves.contains(ordinal) {
                if self.find_knowledge(other, edit, shown, order).is_some() {
                    known_moves.insert(ordinal);
                    known_moves.insert_all(&self.placements[other].known_moves);
                } else {
                    supersedes_all = false;
                }
            }
            supersedes_all =
                supersedes_all && !order.may_be_reversed(self.placements[other].edit, edit.edit);
        }
        let list_seen = |positions: Range<usize>| {
            (positions.filter(|&position| is_anchored && edit.seen[position] != edit.element))
                .filter_map(|position| Some(shown[position]? as u32))
        };
        let mut seen = Vec::with_capacity(if is_anchored { shown.len() } else { 0 });
        seen.extend(list_seen(0..offset));
        let earlier_count = seen.len();
        seen.extend(list_seen(offset..shown.len()));
        self.placements.push(Placement {
            edit: edit.edit,
            element: edit.element,
            ordinal: earlier.len(),
            known_moves,
            supersedes_all,
            neighbors,
            is_anchored,
            seen,
            earlier_count,
            dependents: Vec::new(),
            readers: Vec::new(),
        });
        self.positions.push(NO_POSITION);
        self.elements[edit.element as usize].placements.push(index);
    }

    /// Returns how the author of `edit`, whose read showed `shown`, knew the placement `index`.
    fn find_knowledge(
        &self,
        index: PlacementIndex,
        edit: &ListEdit,
        shown: &[Option<PlacementIndex>],
        order: &impl EditOrder,
    ) -> Option<Knowledge> {
        let placement = &self.placements[index];
        let position = (edit.seen.iter()).position(|&element| element == placement.element);
        let is_shown = position.is_some_and(|position| {
            placement.ordinal == 0
                || shown[position]
                    .is_some_and(|other| other == index || self.precedes(index, other))
        });
        let was_shown = || {
            let indexes = &self.elements[placement.element as usize].placements;
            list_recent_moves(indexes).any(|other| {
                (other == index || self.precedes(index, other))
                    && self.placements[other].was_read_before(edit.edit, order)
            })
        };
        if is_shown || was_shown() {
            return Some(Knowledge::InRead);
        }
        (order.precedes_in_program_order(placement.edit, edit.edit)).then(|| {
            match order.is_due_before(placement.edit, edit.edit) {
                true => Knowledge::InRead,
                false => Knowledge::NotDue,
            }
        })
    }

    /// Returns true if every replica orders the placement `index` before `edit`.
    fn is_applied_before(
        &self,
        index: PlacementIndex,
        edit: &ListEdit,
        shown: &[Option<PlacementIndex>],
        order: &impl EditOrder,
    ) -> bool {
        let earlier = self.placements[index].edit;
        order.is_required(earlier)
            && !order.may_be_reversed(earlier, edit.edit)
            && self.find_knowledge(index, edit, shown, order).is_some()
    }

    fn remove_anchor(&mut self, index: PlacementIndex) {
        let mut pending = vec![index];
        while let Some(index) = pending.pop() {
            self.placements[index].is_anchored = false;
            pending.append(&mut self.placements[index].dependents);
        }
    }

    /// Returns, for each element that the author of `edit` read, the one placement that explains it.
    fn explain_read(
        &mut self,
        edit: &ListEdit,
        order: &impl EditOrder,
    ) -> Vec<Option<PlacementIndex>> {
        let mut buffers = std::mem::take(&mut self.candidate_buffers);
        buffers.resize_with(buffers.len().max(edit.seen.len()), Vec::new);
        let candidates = &mut buffers[..edit.seen.len()];
        let mut may_be_narrowed = false;
        for (&element, candidates) in edit.seen.iter().zip(&mut *candidates) {
            let indexes = self.list_placements(element);
            candidates.clear();
            if let &[index] = indexes {
                candidates.push(index);
            } else {
                self.add_read_candidates(candidates, indexes, edit.edit, order);
            }
            may_be_narrowed = may_be_narrowed
                || candidates.len() > 1
                    && (candidates.iter()).any(|&index| self.placements[index].is_anchored);
        }
        let list_singles = |candidates: &[Vec<PlacementIndex>]| {
            let find_single = |indexes: &Vec<_>| (indexes.len() == 1).then(|| indexes[0]);
            candidates.iter().map(find_single).collect()
        };
        let mut shown = list_singles(candidates);
        if may_be_narrowed && self.narrow_candidates(candidates).is_ok() {
            shown = list_singles(candidates);
        }
        self.candidate_buffers = buffers;
        shown
    }

    /// Fills the empty `candidates` with those of `indexes` that no move replaced which the read of
    /// `reader` had to show: an own move that was due, or a move that its process had read.
    fn add_read_candidates(
        &self,
        candidates: &mut Vec<PlacementIndex>,
        indexes: &[PlacementIndex],
        reader: EditId,
        order: &impl EditOrder,
    ) {
        let own_move = list_recent_moves(indexes).find(|&index| {
            let edit = self.placements[index].edit;
            order.precedes_in_program_order(edit, reader)
                && order.is_required(edit)
                && order.is_due_before(edit, reader)
        });
        let read_move = list_recent_moves(indexes).find(|&index| {
            let placement = &self.placements[index];
            placement.was_read_before(reader, order) && order.is_required(placement.edit)
        });
        let is_replaced = |index: PlacementIndex| {
            own_move.into_iter().chain(read_move).any(|known| {
                self.precedes(index, known)
                    && !order
                        .may_be_reversed(self.placements[index].edit, self.placements[known].edit)
            })
        };
        let remaining = indexes.iter().copied().filter(|&index| !is_replaced(index));
        candidates.extend(remaining.take(MAX_CANDIDATE_COUNT + 1));
        if candidates.len() > MAX_CANDIDATE_COUNT {
            candidates.clear();
        }
    }

    /// `candidates` has, for each position of a list, the placements that it may show. Removes each
    /// whose order contradicts all candidates of another position. A position without any is skipped.
    ///
    /// # Errors
    /// Returns the last candidate of a position instead of removing it.
    pub fn narrow_candidates(
        &mut self,
        candidates: &mut [Vec<PlacementIndex>],
    ) -> Result<(), PlacementIndex> {
        let conflicts = self.list_conflicts(candidates);
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            let groups = conflicts.chunk_by(|first, second| {
                first[0] == second[0] && first[1].position == second[1].position
            });
            for group in groups {
                let [Candidate { position, index }, other] = group[0];
                let is_contradicted = (candidates[other.position].iter())
                    .all(|&other| group.iter().any(|pair| pair[1].index == other));
                if is_contradicted && candidates[position].contains(&index) {
                    if candidates[position].len() == 1 {
                        return Err(index);
                    }
                    candidates[position].retain(|&other| other != index);
                    has_changed = true;
                }
            }
        }
        Ok(())
    }

    /// Returns both orders of each pair of `candidates` that no list shows at those positions,
    /// grouped by the first, from the latest placement on, and then by the position of the second.
    fn list_conflicts(&mut self, candidates: &[Vec<PlacementIndex>]) -> Vec<[Candidate; 2]> {
        let anchored = (candidates.iter().enumerate())
            .flat_map(|(position, indexes)| {
                indexes
                    .iter()
                    .map(move |&index| Candidate { position, index })
            })
            .filter(|candidate| self.placements[candidate.index].is_anchored);
        for candidate in anchored.clone() {
            self.positions[candidate.index] = candidate.position as u32;
        }
        let mut conflicts = Vec::new();
        for candidate in anchored.clone() {
            let placement = &self.placements[candidate.index];
            let (earlier, later) = placement.seen.split_at(placement.earlier_count);
            let mut add_conflict = |index: u32| {
                let index = index as PlacementIndex;
                let other = Candidate {
                    position: self.positions[index] as usize,
                    index,
                };
                conflicts.extend([[candidate, other], [other, candidate]]);
            };
            let own_position = candidate.position as u32;
            for &index in earlier {
                if (own_position..NO_POSITION).contains(&self.positions[index as usize]) {
                    add_conflict(index);
                }
            }
            for &index in later {
                if self.positions[index as usize] < own_position {
                    add_conflict(index);
                }
            }
        }
        anchored.for_each(|candidate| self.positions[candidate.index] = NO_POSITION);
        conflicts.sort_unstable_by_key(|pair| (std::cmp::Reverse(pair[0].index), pair[1].position));
        conflicts
    }
}

/// Returns the latest moves among `indexes`, the placements of one element, from the last on.
fn list_recent_moves(indexes: &[PlacementIndex]) -> impl Iterator<Item = PlacementIndex> {
    (indexes.iter().copied().skip(1).rev()).take(MAX_CANDIDATE_COUNT)
}

/// A placement that a list may show at `position`.
#[derive(Clone, Copy, PartialEq)]
struct Candidate {
    position: usize,
    index: PlacementIndex,
}
