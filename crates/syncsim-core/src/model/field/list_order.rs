//! Checks the final order of a list: it must show, of each element, a placement that may win.

use std::collections::BTreeMap;

use super::placements::{EditOrder, ListEdit, PlacementIndex, Placements};
use crate::contract::ConflictPolicy;
use crate::id::EditId;
use crate::model::history::{ElementIndex, FailureKind, Report};

/// The order of a list's edits according to the final ledger.
struct LedgerOrder<'a> {
    report: &'a Report<'a>,
    policy: ConflictPolicy,
    is_lost: &'a [bool],
}

impl EditOrder for LedgerOrder<'_> {
    fn is_required(&self, edit: EditId) -> bool {
        self.report.is_required(edit)
    }

    fn is_rejected(&self, edit: EditId) -> bool {
        self.report.is_rejected(edit)
    }

    fn is_lost(&self, element: ElementIndex) -> bool {
        self.is_lost[element as usize]
    }

    fn precedes_in_program_order(&self, first: EditId, second: EditId) -> bool {
        self.report.precedes_in_program_order(first, second)
    }

    fn has_same_process(&self, first: EditId, second: EditId) -> bool {
        self.report.has_same_process(first, second)
    }

    fn is_due_before(&self, edit: EditId, reader: EditId) -> bool {
        self.report.is_due_before(edit, reader)
    }

    fn may_be_reversed(&self, first: EditId, second: EditId) -> bool {
        (self.policy).may_reverse_order(|| self.report.has_later_wall_clock(second, first))
    }
}

/// Why the final list must not show a placement.
#[derive(Clone, Copy)]
enum Exclusion {
    Rejected,
    SupersededBy(EditId),
}

impl LedgerOrder<'_> {
    fn find_exclusion(&self, placements: &Placements, index: PlacementIndex) -> Option<Exclusion> {
        let placement = placements.get_placement(index);
        if self.is_rejected(placement.edit) {
            return Some(Exclusion::Rejected);
        }
        let moves = placements.list_placements(placement.element)[1..].iter();
        moves.rev().find_map(|&other| {
            let edit = placements.get_placement(other).edit;
            let is_later = match self.policy.uses_wall_clock() {
                true => self.report.has_later_wall_clock(edit, placement.edit),
                false => placements.precedes(index, other),
            };
            (is_later && self.is_required(edit)).then_some(Exclusion::SupersededBy(edit))
        })
    }
}

/// Like [`Placements::narrow_candidates`], but first removes each placement that `list` does not show
/// between its fixed neighbors. That holds even for neighbors that may be anywhere, unless they have
/// changed sides.
fn narrow_final_candidates(
    placements: &mut Placements,
    list: &[ElementIndex],
    candidates: &mut [Vec<PlacementIndex>],
) -> Result<(), PlacementIndex> {
    // The ends of the list have the positions 0 and `usize::MAX`.
    let positions = BTreeMap::from_iter(list.iter().copied().zip(1..));
    let find_position = |neighbor: Option<ElementIndex>, end: usize| {
        neighbor.map_or(Some(end), |element| positions.get(&element).copied())
    };
    let find_bounds = |index| {
        let [left, right] = placements.find_fixed_neighbors(index)?;
        Some(find_position(left, 0)?..find_position(right, usize::MAX)?)
    };
    for (indexes, position) in candidates.iter_mut().zip(1..) {
        let last_index = indexes.last().copied();
        indexes.retain(|&index| {
            find_bounds(index).is_none_or(|bounds| bounds.is_empty() || bounds.contains(&position))
        });
        if let Some(index) = last_index.filter(|_| indexes.is_empty()) {
            return Err(index);
        }
    }
    placements.narrow_candidates(candidates)
}

pub(super) struct ListOrder {
    policy: ConflictPolicy,
    /// In execution order.
    edits: Vec<ListEdit>,
}

impl ListOrder {
    pub fn new(policy: ConflictPolicy) -> Self {
        let edits = Vec::new();
        Self { policy, edits }
    }

    pub fn record_edit(&mut self, edit: ListEdit) {
        self.edits.push(edit);
    }

    /// `is_lost` tells for each element whether it rests on an insertion that may be lost.
    pub fn check_order(
        &self,
        list: &[ElementIndex],
        is_lost: &[bool],
        report: &mut Report<'_>,
        describe: &dyn Fn(ElementIndex) -> String,
    ) {
        let order = LedgerOrder {
            report,
            policy: self.policy,
            is_lost,
        };
        let mut placements = Placements::default();
        for edit in &self.edits {
            placements.add_edit(edit, &order);
        }
        let mut explanations: Vec<_> = (list.iter())
            .map(|&element| placements.list_placements(element).to_vec())
            .collect();
        let mut winners = explanations.clone();
        for indexes in &mut winners {
            indexes.retain(|&index| order.find_exclusion(&placements, index).is_none());
        }
        let Err(misplaced) = narrow_final_candidates(&mut placements, list, &mut winners) else {
            return;
        };
        // The list is wrong. If placements that must not win explain it, they name the cause.
        let result = narrow_final_candidates(&mut placements, list, &mut explanations);
        let find_cause = |indexes: &Vec<PlacementIndex>| {
            let exclude =
                |_, &index| Some(Some((index, order.find_exclusion(&placements, index)?)));
            indexes.iter().try_fold(None, exclude)?
        };
        let cause = (explanations.iter().find_map(find_cause)).filter(|_| result.is_ok());
        let index = cause.map_or(result.err().unwrap_or(misplaced), |cause| cause.0);
        let writer = placements.get_placement(index).edit;
        let element = placements.get_placement(index).element;
        let name = describe(element);
        match cause {
            None => report.add(FailureKind::MisorderedList, &[writer], || {
                let position = list.iter().take_while(|&&other| other != element).count();
                format!("{name} is at index {position}, where no edit put it")
            }),
            Some((_, Exclusion::Rejected)) => {
                report.add(FailureKind::RejectedEdit, &[writer], || {
                    format!("{name} is where {writer} put it, but that was rejected")
                })
            }
            Some((_, Exclusion::SupersededBy(edit))) => {
                let reason = self.policy.describe_order();
                report.add(FailureKind::MissingEdit, &[edit, writer], || {
                    format!("{name} is where {writer} put it, but {edit} moved it {reason}")
                });
            }
        }
    }
}
