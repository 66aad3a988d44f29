//! Checks the order of a list whose elements may move.
//!
//! An insertion or a move is a placement: it puts an element between two others. The placements of
//! one element are the writes of a register, and the element must be where one that may win put it.
//! That is judged against the stable elements, which never moved.
//!
//! Some engines attach a placement to a position and others to a neighbor, which it then follows.
//! So a placement next to an element that may move or disappear concurrently may end anywhere.

use crate::contract::ConflictPolicy;
use crate::id::EditId;
use crate::model::history::{ElementIndex, FailureKind, Register, Report, Resolution, WriteOrder};

/// The number of elements on each side of a placement whose order is recorded.
const WINDOW_ELEMENT_COUNT: usize = 16;

struct Placement {
    edit: EditId,
    /// The elements that its author saw before and after it, in the order of the list.
    before: Vec<ElementIndex>,
    after: Vec<ElementIndex>,
}

struct ElementOrder {
    /// Each value is an index of `ListOrder::placements`.
    placements: Register<usize>,
    deletions: Vec<EditId>,
}

pub(super) struct ListOrder {
    policy: ConflictPolicy,
    /// In execution order.
    placements: Vec<Placement>,
    elements: Vec<ElementOrder>,
}

impl ListOrder {
    pub fn new(policy: ConflictPolicy) -> Self {
        Self {
            policy,
            placements: Vec::new(),
            elements: Vec::new(),
        }
    }

    /// Records a move, or the insertion of the next unused `element`.
    pub fn record_placement(
        &mut self,
        edit: EditId,
        element: ElementIndex,
        before: &[ElementIndex],
        after: &[ElementIndex],
    ) {
        let index = self.placements.len();
        self.placements.push(Placement {
            edit,
            before: before[before.len().saturating_sub(WINDOW_ELEMENT_COUNT)..].into(),
            after: after[..after.len().min(WINDOW_ELEMENT_COUNT)].into(),
        });
        match self.elements.get_mut(element as usize) {
            // A read does not tell which placement it shows.
            Some(order) => order.placements.record_write(edit, &usize::MAX, index),
            None => self.elements.push(ElementOrder {
                placements: Register::new(edit, index, self.policy),
                deletions: Vec::new(),
            }),
        }
    }

    pub fn record_deletion(&mut self, edit: EditId, element: ElementIndex) {
        self.elements[element as usize].deletions.push(edit);
    }

    pub fn list_deletions(&self, element: ElementIndex) -> &[EditId] {
        &self.elements[element as usize].deletions
    }

    /// `is_lost` tells for each element whether it rests on an insertion that may be lost.
    pub fn check_order(
        &self,
        list: &[ElementIndex],
        is_lost: &[bool],
        report: &mut Report<'_>,
        describe: &dyn Fn(ElementIndex) -> String,
    ) {
        let is_anchored = self.find_anchored_placements(is_lost, report);
        let mut stable_positions = vec![None; self.elements.len()];
        for (position, &element) in list.iter().enumerate() {
            let order = &self.elements[element as usize];
            if let [insertion] = order.placements.get_writes() {
                stable_positions[element as usize] =
                    is_anchored[insertion.value].then_some(position);
            }
        }
        for (position, &element) in list.iter().enumerate() {
            let order = &self.elements[element as usize];
            if !order.deletions.is_empty() {
                continue;
            }
            let writes = order.placements.get_writes();
            let get_position = |&other: &ElementIndex| stable_positions[other as usize];
            let explanations = (0..writes.len()).rev().filter(|&index| {
                let Placement { before, after, .. } = &self.placements[writes[index].value];
                !is_anchored[writes[index].value]
                    || (before
                        .iter()
                        .filter_map(get_position)
                        .all(|other| other < position)
                        && after
                            .iter()
                            .filter_map(get_position)
                            .all(|other| other > position))
            });
            match WriteOrder::new(&order.placements).resolve_writes(explanations, report, |_| false)
            {
                Resolution::Valid => {}
                Resolution::Unknown => {
                    let edits: Vec<_> = writes
                        .iter()
                        .rev()
                        .take(2)
                        .map(|write| write.edit)
                        .collect();
                    report.add(FailureKind::MisorderedList, &edits, || {
                        format!(
                            "{} is at index {position}, where no edit put it",
                            describe(element)
                        )
                    });
                }
                Resolution::Rejected(edit) => {
                    report.add(FailureKind::RejectedEdit, &[edit], || {
                        format!(
                            "{} is where {edit} put it, but that was rejected",
                            describe(element)
                        )
                    })
                }
                Resolution::Stale {
                    writer,
                    superseding,
                } => {
                    let edit = superseding.edit;
                    let reason = self.policy.describe_order();
                    report.add(FailureKind::MissingEdit, &[edit, writer], || {
                        format!(
                            "{} is where {writer} put it, but {edit} moved it {reason}",
                            describe(element)
                        )
                    });
                }
            }
        }
    }

    /// Returns, for each placement, whether every correct engine has its neighbors where its author
    /// saw them when it applies the placement.
    fn find_anchored_placements(&self, is_lost: &[bool], report: &Report<'_>) -> Vec<bool> {
        let mut is_anchored = Vec::with_capacity(self.placements.len());
        for Placement {
            edit,
            before,
            after,
        } in &self.placements
        {
            let is_ordered = |first, second| {
                !self.policy.uses_wall_clock()
                    && report.is_required(first)
                    && report.precedes_in_program_order(first, second)
            };
            let is_anchor = |&neighbor: &ElementIndex| {
                let order = &self.elements[neighbor as usize];
                let (insertion, moves) = order.placements.get_writes().split_at(1);
                !is_lost[neighbor as usize]
                    && is_anchored[insertion[0].value]
                    && order
                        .deletions
                        .iter()
                        .all(|&deletion| is_ordered(*edit, deletion))
                    && moves
                        .iter()
                        .all(|other| match is_anchored.get(other.value) {
                            Some(&is_anchored) => is_anchored && is_ordered(other.edit, *edit),
                            None => is_ordered(*edit, other.edit),
                        })
            };
            let has_anchors = before
                .last()
                .into_iter()
                .chain(after.first())
                .all(is_anchor);
            is_anchored.push(has_anchors);
        }
        is_anchored
    }
}
