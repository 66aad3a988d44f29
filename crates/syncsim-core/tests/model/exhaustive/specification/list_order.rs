//! The order of a list: it shows one placement of each element, and no two of them conflict.

use syncsim_core::model::schema::{Change, Item};

use super::ItemRules;
use super::elements::find_target;
use super::register::select_winners;
use crate::exhaustive::history::*;

/// What is known about the placements among the first edits of a history.
struct Placements<'a> {
    rules: &'a ItemRules<'a>,
    all: EditSet,
    anchored: EditSet,
    /// For each edit, the placements that every explanation of its read has.
    shown: Vec<EditSet>,
    /// For each edit, the placements that happen before it.
    known: Vec<EditSet>,
}

impl ItemRules<'_> {
    pub fn allows_list_order(&self, item: &Item, lost: EditSet) -> bool {
        let mut placements = Placements {
            rules: self,
            all: 0,
            anchored: 0,
            shown: Vec::new(),
            known: Vec::new(),
        };
        for edit in 0..self.history.events.len() {
            placements.add_edit(edit, lost);
        }
        let select_candidates = |edits: EditSet| {
            select_winners(
                edits & self.accepted,
                self.binding,
                &|first, second| match self.history.uses_wall_clock() {
                    true => {
                        second != edits.trailing_zeros() as usize
                            && self.history.has_earlier_clock(first, second)
                    }
                    false => contains_edit(placements.known[second], first),
                },
            )
        };
        let explanations =
            placements.list_explanations(item, self.history.events.len(), &select_candidates);
        explanations.into_iter().any(|choice| {
            list_edits(choice).all(|edit| placements.keeps_neighbors(edit, item, lost))
        })
    }
}

impl Placements<'_> {
    fn get_element(&self, edit: usize) -> u32 {
        find_target(&self.rules.history.events[edit]).unwrap()
    }

    fn select_placements(&self, element: u32) -> EditSet {
        filter_edits(self.all, |edit| self.get_element(edit) == element)
    }

    fn get_authored_item(&self, edit: usize) -> &Item {
        self.rules.history.events[edit].result.as_ref().unwrap()
    }

    /// Returns each choice of one candidate for each element of `item` without a conflict. An element
    /// that one of the first `edit_count` edits deleted may be anywhere.
    fn list_explanations(
        &self,
        item: &Item,
        edit_count: usize,
        select_candidates: &dyn Fn(EditSet) -> EditSet,
    ) -> Vec<EditSet> {
        let mut choices = vec![0];
        for element in item.get_list(FIELD) {
            if self.rules.select_element_deletions(element.id) & select_earlier_edits(edit_count)
                == 0
            {
                let candidates = list_edits(select_candidates(self.select_placements(element.id)));
                choices = candidates
                    .flat_map(|edit| choices.iter().map(move |choice| choice | 1 << edit))
                    .collect();
            }
        }
        let is_before = |item: &Item, first, second| {
            let find_index = |edit| {
                item.get_list(FIELD)
                    .iter()
                    .position(|element| element.id == self.get_element(edit))
            };
            find_index(first) < find_index(second)
        };
        choices.retain(|choice| {
            list_edits(choice & self.anchored).all(|edit| {
                list_edits(choice & self.anchored & self.shown[edit]).all(|other| {
                    is_before(item, other, edit)
                        == is_before(self.get_authored_item(edit), other, edit)
                })
            })
        });
        choices
    }

    /// Returns the moves that the process of `edit` read for its earlier insertions, moves and deletions.
    fn select_read_moves(&self, edit: usize) -> EditSet {
        let history = self.rules.history;
        let get_change = |edit: usize| &history.events[edit].edit.change;
        let is_reader = |&earlier: &usize| {
            history.has_same_process(earlier, edit)
                && match get_change(earlier) {
                    Change::InsertElement { .. } | Change::MoveElement { .. } => true,
                    Change::DeleteElement { .. } => contains_edit(self.rules.accepted, earlier),
                    _ => false,
                }
        };
        let shown = ((0..edit).filter(is_reader)).fold(0, |set, earlier| set | self.shown[earlier]);
        filter_edits(shown, |other| {
            matches!(get_change(other), Change::MoveElement { .. })
        })
    }

    fn add_edit(&mut self, edit: usize, lost: EditSet) {
        let ItemRules {
            history,
            binding,
            updates,
            ..
        } = *self.rules;
        let own = filter_edits(self.all, |earlier| {
            history.precedes_in_program_order(earlier, edit)
        });
        let read_moves = self.select_read_moves(edit);
        let (mut shown, mut known) = (0, own);
        if let Some(item) = self.rules.find_read(edit) {
            let select_candidates = |edits: EditSet| {
                let own_move = list_edits(edits & own & binding).next_back();
                let read_move = list_edits(edits & read_moves & binding).next_back();
                filter_edits(edits, |other| {
                    !(own_move.into_iter().chain(read_move))
                        .any(|known| self.is_ordered(other, known))
                })
            };
            let explanations = self
                .list_explanations(item, edit, &select_candidates)
                .into_iter();
            shown = explanations
                .reduce(|first, second| first & second)
                .unwrap_or(0);
            for element in item.get_list(FIELD) {
                let edits = self.select_placements(element.id);
                shown |= if edits.is_power_of_two() { edits } else { 0 };
                known |= 1 << edits.trailing_zeros();
            }
        }
        for earlier in list_edits(shown | own | read_moves) {
            known |= 1 << earlier
                | self.known[earlier] & self.select_placements(self.get_element(earlier));
        }
        self.shown.push(shown);
        self.known.push(known);
        if matches!(
            history.events[edit].edit.change,
            Change::InsertElement { .. } | Change::MoveElement { .. }
        ) {
            self.all |= updates & 1 << edit;
        }
        self.anchored = 0;
        for placement in list_edits(self.all) {
            let is_anchored = self.list_neighbors(placement).all(|neighbor| {
                self.find_anchor(neighbor, placement, edit + 1, lost)
                    .is_some_and(|anchor| contains_edit(self.anchored, anchor))
            });
            self.anchored |= EditSet::from(is_anchored) << placement;
        }
    }

    /// Returns the element of `placement` and its neighbors, in the order that its author gave them.
    fn list_window(&self, placement: usize) -> impl Iterator<Item = u32> {
        let list = self.get_authored_item(placement).get_list(FIELD);
        let ids = list.iter().map(|element| element.id);
        let index = (ids.clone().position(|id| id == self.get_element(placement))).unwrap();
        ids.take(index + 2).skip(index.saturating_sub(1))
    }

    fn list_neighbors(&self, placement: usize) -> impl Iterator<Item = u32> {
        (self.list_window(placement)).filter(move |&id| id != self.get_element(placement))
    }

    /// Returns true if `item` has `placement` between its neighbors, or those may have left it.
    fn keeps_neighbors(&self, placement: usize, item: &Item, lost: EditSet) -> bool {
        let find_index = |id| (item.get_list(FIELD).iter()).position(|element| element.id == id);
        let is_fixed = |id| {
            let edits = self.select_placements(id) | self.rules.select_element_deletions(id);
            find_index(id).is_some()
                && edits & !select_earlier_edits(placement) == 0
                && self.find_anchor(id, placement, placement, lost).is_some()
        };
        !self.list_neighbors(placement).all(is_fixed)
            || !self.list_neighbors(placement).map(find_index).is_sorted()
            || self.list_window(placement).map(find_index).is_sorted()
    }

    fn is_ordered(&self, first: usize, second: usize) -> bool {
        contains_edit(self.known[second], first) && self.rules.history.is_order_kept(first, second)
    }

    /// Returns the placement of `neighbor` that, given the first `edit_count` edits, every replica has
    /// when it applies `placement`.
    fn find_anchor(
        &self,
        neighbor: u32,
        placement: usize,
        edit_count: usize,
        lost: EditSet,
    ) -> Option<usize> {
        let edits = self.select_placements(neighbor)
            | self.rules.select_element_deletions(neighbor) & select_earlier_edits(edit_count);
        let insertion = edits.trailing_zeros() as usize;
        let anchor = list_edits(edits & select_earlier_edits(placement))
            .next_back()
            .unwrap();
        let is_applied_before = |first, second| {
            contains_edit(self.rules.binding, first) && self.is_ordered(first, second)
        };
        let is_applied = !contains_edit(lost, insertion)
            && (anchor == insertion || is_applied_before(anchor, placement))
            && list_edits(edits & !(1 << anchor)).all(|other| match other < anchor {
                true => self.is_ordered(other, anchor),
                false => is_applied_before(placement, other),
            });
        is_applied.then_some(anchor)
    }
}
