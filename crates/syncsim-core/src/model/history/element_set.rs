//! A set of unique elements that edits insert and remove in runs: the atoms of a body, the tags of
//! a note, or the increments of a counter.
//!
//! An element must occur once if its insertion is present and no present removal covers it, and
//! never otherwise. An optional edit counts as present if the final state is consistent with that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{FailureKind, Report};
use crate::contract::ConflictPolicy;
use crate::id::EditId;

/// Elements are numbered in the order of their insertion.
pub type ElementIndex = u32;

struct Insertion {
    edit: EditId,
    elements: Range<ElementIndex>,
    /// The adjacent elements that the author saw. An engine may need one to position the run.
    neighbors: [Option<ElementIndex>; 2],
}

struct Removal {
    edit: EditId,
    elements: Vec<ElementIndex>,
}

impl Removal {
    fn find_survivor(&self, occurrence_counts: &[u32]) -> Option<ElementIndex> {
        (self.elements.iter().copied()).find(|&element| occurrence_counts[element as usize] > 0)
    }
}

/// An edit that reverts a removal.
struct Undo {
    edit: EditId,
    /// The elements that the author of the removal saw next to it.
    neighbors: [Option<ElementIndex>; 2],
}

#[derive(Default)]
struct Undos {
    /// By the edit of the removal.
    by_removal: BTreeMap<EditId, Undo>,
    /// Each removal of an element that is undone, followed by its undo.
    by_element: BTreeMap<ElementIndex, Vec<EditId>>,
}

#[derive(Default)]
pub struct ElementSet {
    /// `None` until the first undo, which only a rich text has.
    undos: Option<Box<Undos>>,
    insertions: Vec<Insertion>,
    removals: Vec<Removal>,
    /// For each element, the index of its insertion.
    insertion_indexes: Vec<u32>,
    /// Whether a wall-clock policy may order an element's insertion after its removal.
    uses_wall_clock: bool,
}

/// What the final state says about one insertion.
#[derive(Clone, Copy)]
struct InsertionStatus {
    has_survivor: bool,
    /// It is absent, and it or an absent insertion that it depends on is not required.
    may_be_lost: bool,
}

impl ElementSet {
    /// Creates a set that an engine may implement with one register for each element.
    pub fn with_policy(policy: ConflictPolicy) -> Self {
        Self {
            uses_wall_clock: policy.uses_wall_clock(),
            ..Self::default()
        }
    }

    pub fn get_element_count(&self) -> usize {
        self.insertion_indexes.len()
    }

    /// Returns, for each element of the set, how often it is among `elements`.
    pub fn count_occurrences(&self, elements: impl Iterator<Item = ElementIndex>) -> Vec<u32> {
        let mut occurrence_counts = vec![0; self.get_element_count()];
        elements.for_each(|element| occurrence_counts[element as usize] += 1);
        occurrence_counts
    }

    /// Returns the edit that inserted `element`, and the element's offset in its run.
    pub fn get_origin(&self, element: ElementIndex) -> (EditId, u32) {
        let insertion = &self.insertions[self.get_insertion_index(element)];
        (insertion.edit, element - insertion.elements.start)
    }

    /// Returns the edit, the elements and the neighbors of each insertion, in execution order.
    pub fn list_insertions(
        &self,
    ) -> impl Iterator<Item = (EditId, Range<ElementIndex>, [Option<ElementIndex>; 2])> {
        (self.insertions.iter()).map(|insertion| {
            (
                insertion.edit,
                insertion.elements.clone(),
                insertion.neighbors,
            )
        })
    }

    pub fn find_first_removal(&self) -> Option<EditId> {
        self.removals.first().map(|removal| removal.edit)
    }

    pub fn record_insertion(
        &mut self,
        edit: EditId,
        element_count: u32,
        neighbors: [Option<ElementIndex>; 2],
    ) -> Range<ElementIndex> {
        let start = self.insertion_indexes.len() as ElementIndex;
        let elements = start..start + element_count;
        self.insertion_indexes
            .resize(elements.end as usize, self.insertions.len() as u32);
        self.insertions.push(Insertion {
            edit,
            elements: elements.clone(),
            neighbors,
        });
        elements
    }

    pub fn record_removal(&mut self, edit: EditId, elements: Vec<ElementIndex>) {
        self.removals.push(Removal { edit, elements });
    }

    fn get_removal_index(&self, edit: EditId) -> usize {
        let index = self
            .removals
            .iter()
            .rposition(|removal| removal.edit == edit);
        index.expect("the edit is a removal")
    }

    /// Records that `edit` undoes `removal`, whose author saw `neighbors`. Returns the restored elements.
    pub fn record_undo(
        &mut self,
        edit: EditId,
        removal: EditId,
        neighbors: [Option<ElementIndex>; 2],
    ) -> &[ElementIndex] {
        debug_assert!(!self.has_overlapping_removal(removal));
        let elements = &self.removals[self.get_removal_index(removal)].elements;
        let undos = self.undos.get_or_insert_default();
        undos.by_removal.insert(removal, Undo { edit, neighbors });
        for &element in elements {
            undos
                .by_element
                .entry(element)
                .or_default()
                .extend([removal, edit]);
        }
        elements
    }

    /// Returns true if another removal, which is not undone, has an element of `removal`. An undo then restores
    /// that element in some engines only, and two undos may restore it twice.
    pub fn has_overlapping_removal(&self, removal: EditId) -> bool {
        let elements =
            BTreeSet::from_iter(&self.removals[self.get_removal_index(removal)].elements);
        self.removals.iter().any(|other| {
            other.edit != removal
                && self.find_undo(other.edit).is_none()
                && other
                    .elements
                    .iter()
                    .any(|element| elements.contains(element))
        })
    }

    /// Returns, for each element, the number of removals that have it.
    pub fn count_removals(&self) -> Vec<u32> {
        self.count_occurrences(
            self.removals
                .iter()
                .flat_map(|removal| removal.elements.iter().copied()),
        )
    }

    fn find_undo(&self, removal: EditId) -> Option<&Undo> {
        self.undos.as_ref()?.by_removal.get(&removal)
    }

    pub fn is_restored(&self, element: ElementIndex) -> bool {
        self.undos
            .as_ref()
            .is_some_and(|undos| undos.by_element.contains_key(&element))
    }

    /// Returns true if an edit that refers to `element` may mean the copy from an undo that is lost, or whose removal is.
    fn may_be_lost_copy(&self, element: ElementIndex, report: &Report<'_>) -> bool {
        let edits = self
            .undos
            .as_ref()
            .and_then(|undos| undos.by_element.get(&element));
        edits.is_some_and(|edits| edits.iter().any(|&edit| !report.is_required(edit)))
    }

    /// Returns true if the undo of `removal` is the only one that restores `element`.
    fn is_restored_only_after(&self, removal: EditId, element: ElementIndex) -> bool {
        let undos = self.undos.as_ref().zip(self.find_undo(removal));
        undos.is_some_and(|(undos, undo)| undos.by_element[&element] == [removal, undo.edit])
    }

    /// Checks how often each element occurs in the final state.
    pub fn check_occurrences(
        &self,
        occurrence_counts: &[u32],
        report: &mut Report<'_>,
        describe: &dyn Fn(ElementIndex) -> String,
    ) {
        // A duplicate comes first: a removal of one copy also leaves the element behind.
        if let Some((element, count)) = (0..).zip(occurrence_counts).find(|entry| *entry.1 > 1) {
            let edit = self.get_origin(element).0;
            report.add(FailureKind::DuplicatedValue, &[edit], || {
                format!("it has {count} copies of {} of {edit}", describe(element))
            });
        }
        let statuses = self.classify_insertions(occurrence_counts, report);
        let removal_counts = self.check_removals(occurrence_counts, &statuses, report, describe);
        for (insertion, status) in self.insertions.iter().zip(statuses) {
            let edit = insertion.edit;
            let find_element = |predicate: &dyn Fn(usize) -> bool| {
                let mut elements = insertion.elements.clone();
                elements.find(|&element| predicate(element as usize))
            };
            if report.is_rejected(edit) {
                if let Some(element) = find_element(&|index| occurrence_counts[index] > 0) {
                    report.add(FailureKind::RejectedEdit, &[edit], || {
                        format!("it has {}, but {edit} was rejected", describe(element))
                    });
                }
                continue;
            }
            let is_missing = |i: usize| occurrence_counts[i] == 0 && removal_counts[i] == 0;
            if let Some(element) = find_element(&is_missing).filter(|_| !status.may_be_lost) {
                self.report_absence(element, status, occurrence_counts, report, describe);
            } else if status.has_survivor {
                report.count_checked(edit);
            }
        }
    }

    /// Reports that `element` is absent although no present removal covers it.
    fn report_absence(
        &self,
        element: ElementIndex,
        status: InsertionStatus,
        occurrence_counts: &[u32],
        report: &mut Report<'_>,
        describe: &dyn Fn(ElementIndex) -> String,
    ) {
        let edit = self.get_origin(element).0;
        let mut removals =
            (self.removals.iter()).filter(|removal| removal.elements.contains(&element));
        let undone_removal = removals.clone().rev().find_map(|removal| {
            let undo = self.find_undo(removal.edit)?.edit;
            (!report.is_rejected(undo)).then_some((undo, removal.edit))
        });
        if let Some((undo, removal)) = undone_removal {
            return report.add(FailureKind::WrongUndo, &[undo, removal], || {
                format!(
                    "{} is absent, but {undo} undid its deletion by {removal}",
                    describe(element)
                )
            });
        }
        let partial_removal = (removals.clone())
            .filter(|removal| !report.is_rejected(removal.edit))
            .find_map(|removal| Some((removal.edit, removal.find_survivor(occurrence_counts)?)));
        if let Some((removal, survivor)) = partial_removal {
            return report.add(FailureKind::PartialEdit, &[removal, edit], || {
                format!(
                    "part of {removal} is missing: it deleted {}, but {} remains",
                    describe(element),
                    describe(survivor)
                )
            });
        }
        let kind = if report.is_required(edit) {
            FailureKind::MissingEdit
        } else {
            FailureKind::PartialEdit
        };
        let extent = if status.has_survivor { "part of " } else { "" };
        report.add(kind, &[edit], || {
            let cause = match removals.next() {
                Some(removal) => format!("its deletion by {} was rejected", removal.edit),
                None => "was not deleted".into(),
            };
            format!(
                "{extent}{edit} is missing: {} is absent and {cause}",
                describe(element)
            )
        });
    }

    /// Returns the edits that the author of `reader`, who read `occurrence_counts`, had certainly
    /// received: the insertions that it saw, and each removal that alone explains an absent element
    /// of an insertion that it saw or made.
    pub fn list_known_edits(
        &self,
        reader: EditId,
        occurrence_counts: &[u32],
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let statuses = self.classify_insertions(occurrence_counts, report);
        let insertions = self.insertions.iter().zip(&statuses);
        let mut edits: Vec<_> = insertions
            .filter(|entry| entry.1.has_survivor)
            .map(|entry| entry.0.edit)
            .collect();
        let earlier_removals = || {
            (self.removals.iter())
                .filter(|removal| report.was_executed_before(removal.edit, reader))
        };
        let removal_counts = self.count_occurrences(
            earlier_removals().flat_map(|removal| removal.elements.iter().copied()),
        );
        let was_received = |element: ElementIndex| {
            let status = statuses[self.get_insertion_index(element)];
            status.has_survivor
                || (!status.may_be_lost
                    && report.precedes_in_program_order(self.get_origin(element).0, reader))
        };
        let has_one_explanation = |&element: &ElementIndex| {
            occurrence_counts[element as usize] == 0
                && removal_counts[element as usize] == 1
                && was_received(element)
        };
        let known_removals =
            earlier_removals().filter(|removal| removal.elements.iter().any(has_one_explanation));
        edits.extend(known_removals.map(|removal| removal.edit));
        edits
    }

    /// Returns, for each element, whether its position rests on an insertion that may be lost. An
    /// engine that rebases such an element may position it anywhere.
    pub fn find_unanchored_elements(
        &self,
        occurrence_counts: &[u32],
        report: &Report<'_>,
    ) -> Vec<bool> {
        let statuses = self.classify_insertions(occurrence_counts, report);
        let mut is_unanchored = vec![false; self.get_element_count()];
        for (insertion, status) in self.insertions.iter().zip(statuses) {
            let mut neighbors = insertion.neighbors.iter().flatten();
            let is_unanchored_neighbor = |&element: &ElementIndex| {
                is_unanchored[element as usize] || self.may_be_lost_copy(element, report)
            };
            if status.may_be_lost || neighbors.any(is_unanchored_neighbor) {
                is_unanchored[to_slice_range(&insertion.elements)].fill(true);
            }
        }
        for &element in self.undos.iter().flat_map(|undos| undos.by_element.keys()) {
            is_unanchored[element as usize] |= self.may_be_lost_copy(element, report);
        }
        is_unanchored
    }

    /// Returns the required edits that would have changed a state with `occurrence_counts`, had the
    /// author of `reader` seen them. It omits those that rest on an insertion which may be lost.
    pub fn list_unseen_edits(
        &self,
        reader: EditId,
        occurrence_counts: &[u32],
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let statuses = self.classify_insertions(&vec![0; self.get_element_count()], report);
        let is_visible = |&element: &ElementIndex| occurrence_counts[element as usize] > 0;
        let mut is_removed = vec![false; self.get_element_count()];
        let mut edits = Vec::new();
        for Removal { edit, elements } in &self.removals {
            let is_target = |element: &ElementIndex| {
                is_visible(element)
                    && !self.may_lose_by_clock(*edit, *element, report)
                    && !statuses[self.get_insertion_index(*element)].may_be_lost
            };
            let has_targets = !elements.is_empty() && elements.iter().all(is_target);
            if has_targets && report.is_required(*edit) && self.find_undo(*edit).is_none() {
                edits.push(*edit);
            }
            for &element in elements {
                is_removed[element as usize] = true;
            }
        }
        for (insertion, status) in self.insertions.iter().zip(&statuses) {
            let elements = to_slice_range(&insertion.elements);
            // A replica may hold back a received insertion until it has its neighbors.
            let would_be_visible = insertion.neighbors.iter().flatten().all(is_visible);
            if !status.may_be_lost
                && (would_be_visible || report.was_executed_before(reader, insertion.edit))
                && occurrence_counts[elements.clone()]
                    .iter()
                    .all(|&count| count == 0)
                && is_removed[elements].contains(&false)
            {
                edits.push(insertion.edit);
            }
        }
        edits
    }

    /// Returns true if a wall clock may order `removal` before the insertion of `element`.
    fn may_lose_by_clock(
        &self,
        removal: EditId,
        element: ElementIndex,
        report: &Report<'_>,
    ) -> bool {
        self.uses_wall_clock && !report.has_later_wall_clock(removal, self.get_origin(element).0)
    }

    fn get_insertion_index(&self, element: ElementIndex) -> usize {
        self.insertion_indexes[element as usize] as usize
    }

    fn classify_insertions(
        &self,
        occurrence_counts: &[u32],
        report: &Report<'_>,
    ) -> Vec<InsertionStatus> {
        let mut statuses: Vec<InsertionStatus> = Vec::with_capacity(self.insertions.len());
        for insertion in &self.insertions {
            let counts = &occurrence_counts[to_slice_range(&insertion.elements)];
            let has_survivor = counts.iter().any(|&count| count > 0);
            let has_lost_neighbor = (insertion.neighbors.iter().flatten()).any(|&element| {
                statuses[self.get_insertion_index(element)].may_be_lost
                    || self.may_be_lost_copy(element, report)
            });
            statuses.push(InsertionStatus {
                has_survivor,
                may_be_lost: !has_survivor
                    && (has_lost_neighbor || !report.is_required(insertion.edit)),
            });
        }
        statuses
    }

    /// Returns, for each element, the number of present removals that cover it.
    fn check_removals(
        &self,
        occurrence_counts: &[u32],
        statuses: &[InsertionStatus],
        report: &mut Report<'_>,
        describe: &dyn Fn(ElementIndex) -> String,
    ) -> Vec<u32> {
        let mut removal_counts = vec![0; self.get_element_count()];
        let mut applied_removals = Vec::new();
        for removal in &self.removals {
            let may_be_lost = |&element: &ElementIndex| {
                statuses[self.get_insertion_index(element)].may_be_lost
                    || self.may_be_lost_copy(element, report)
            };
            let edit = removal.edit;
            let survivor = removal.find_survivor(occurrence_counts);
            if report.is_rejected(edit) || (survivor.is_some() && !report.is_required(edit)) {
                continue;
            }
            if let Some(undo) = self
                .find_undo(edit)
                .filter(|undo| !report.is_rejected(undo.edit))
            {
                let mut dependencies = removal
                    .elements
                    .iter()
                    .chain(undo.neighbors.iter().flatten());
                let must_restore = report.is_required(undo.edit)
                    && report.is_required(edit)
                    && !dependencies.any(may_be_lost);
                if must_restore || survivor.is_some() {
                    continue;
                }
            }
            if let Some(element) = survivor {
                // Its own undo is rejected, and has made no copy that it could refer to.
                let may_miss_target = |element: &ElementIndex| {
                    if self.is_restored_only_after(edit, *element) {
                        statuses[self.get_insertion_index(*element)].may_be_lost
                    } else {
                        may_be_lost(element)
                    }
                };
                // A removal that is lost as a whole explains the absence of none of its elements.
                if self.may_lose_by_clock(edit, element, report)
                    || removal.elements.iter().any(may_miss_target)
                {
                    continue;
                }
                let insertion = self.get_origin(element).0;
                report.add(FailureKind::ResurrectedValue, &[edit, insertion], || {
                    format!("it has {}, which {edit} deleted", describe(element))
                });
            } else {
                applied_removals.push(removal);
            }
            for &element in &removal.elements {
                removal_counts[element as usize] += 1;
            }
        }
        for removal in applied_removals {
            if (removal.elements.iter()).any(|&element| removal_counts[element as usize] == 1) {
                report.count_checked(removal.edit);
            }
        }
        removal_counts
    }
}

fn to_slice_range(elements: &Range<ElementIndex>) -> Range<usize> {
    elements.start as usize..elements.end as usize
}
