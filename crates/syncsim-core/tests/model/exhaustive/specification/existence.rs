//! Whether an item exists, and which edits of a re-created item are required.

use syncsim_core::contract::{ConflictScope, DeletionPolicy};
use syncsim_core::ledger::Requirement;
use syncsim_core::model::schema::{Change, Item};

use super::parents::Tree;
use super::register::{Read, Unit, select_winners};
use super::{ItemRules, has_shared_tag};
use crate::exhaustive::history::*;

/// What the read before a deletion proves about the updates that its process had.
#[derive(Default)]
pub struct Observation {
    pub known: EditSet,
    /// The binding updates that would have changed the read.
    pub unseen: EditSet,
}

impl ItemRules<'_> {
    pub fn is_deletion_final(&self) -> bool {
        self.is_causal() && self.history.policy.deletion == DeletionPolicy::DeleteWins
    }

    /// Returns the same rules with every edit optional.
    pub(super) fn relax_requirements(&self) -> Self {
        Self {
            required: 0,
            binding: 0,
            ..*self
        }
    }

    /// Returns the creations and updates of a re-created item that the author of `deletion` knew.
    fn select_deleted_edits(&self, deletion: usize) -> EditSet {
        let rules = [self.relax_requirements()];
        let observed = match self.find_read(deletion) {
            Some(_) => {
                let tree = Tree::new(self.history, &rules);
                rules[0].observe_updates(deletion, &tree).known
            }
            None => 0,
        };
        let own = filter_edits(self.updates, |edit| {
            self.history.precedes_in_program_order(edit, deletion)
        });
        observed & !(1 << self.first_creation) | own | self.derive_existence().known[deletion]
    }

    /// Returns true if each update comes before each deletion, or after a creation that follows it.
    fn are_updates_ordered(&self) -> bool {
        let existence = self.derive_existence();
        let creations = self.creations & self.select_binding_existence_writes();
        list_edits(self.deletions & self.accepted).all(|deletion| {
            let updates = self.updates & self.accepted & !self.select_deleted_edits(deletion);
            list_edits(updates).all(|update| {
                list_edits(creations & existence.known[update])
                    .any(|creation| existence.precedes(deletion, creation))
            })
        })
    }

    fn select_binding_existence_writes(&self) -> EditSet {
        (self.creations | self.deletions)
            & self.select_changes()
            & self.history.select_by_requirement(Requirement::Required)
    }

    pub fn derive_existence(&self) -> Unit<bool> {
        let registers = self.derive_registers();
        let get_read = |edit: usize| {
            let creation = registers.iter().find_map(|(name, unit)| {
                let writes = unit.select_writes(&self.find_read(edit)?.get_string(name))
                    & select_earlier_edits(edit);
                list_edits(writes & self.creations)
                    .next()
                    .filter(|_| writes.is_power_of_two())
            });
            match (creation, self.history.events[edit].reads.get(&self.id)) {
                (Some(creation), _) => Read::Write(creation),
                (_, Some(Some(_)))
                    if (self.creations & select_earlier_edits(edit)).is_power_of_two() =>
                {
                    Read::Write(self.first_creation)
                }
                _ if self.history.policy.deletion != DeletionPolicy::DeleteWins => Read::Nothing,
                (_, Some(Some(_))) => Read::Value(true),
                (_, Some(None)) if self.history.is_made_by_subscriber(edit) => Read::Nothing,
                (_, Some(None)) => Read::Blank(false),
                (_, None) => Read::Nothing,
            }
        };
        let get_value = |edit| {
            contains_edit(self.creations | self.deletions, edit)
                .then(|| contains_edit(self.creations, edit))
        };
        let decisive = if self.is_causal() {
            self.select_binding_existence_writes()
        } else {
            0
        };
        Unit::derive(self.history, 0, decisive, get_value, get_read)
    }

    /// Returns true if the author of `edit` read a register write that the final state has too.
    fn has_read_winner(&self, edit: usize) -> bool {
        self.item
            .zip(self.find_read(edit))
            .is_some_and(|(item, read)| {
                self.derive_registers().iter().any(|(name, unit)| {
                    let writes = unit.select_writes(&item.get_string(name));
                    read.get_string(name) == item.get_string(name)
                        && writes.is_power_of_two()
                        && writes != 1 << self.first_creation
                })
            })
    }

    fn follows_existence_writes(
        &self,
        edit: usize,
        deletions: EditSet,
        has_read_winner: bool,
    ) -> bool {
        let history = self.history;
        let existence = self.derive_existence();
        let known_creations = (existence.known[edit] | 1 << edit)
            & self.creations
            & self.select_binding_existence_writes();
        list_edits(self.creations | deletions & self.accepted).all(|write| {
            let is_covered_by = |creation| {
                write == creation
                    || (existence.precedes(write, creation)
                        && history.is_order_kept(write, creation))
            };
            history.is_order_kept(write, edit)
                && (list_edits(known_creations).any(is_covered_by)
                    || (has_read_winner && history.was_decided_before(write, edit)))
        })
    }

    pub fn is_in_last_lifetime(&self, edit: usize) -> bool {
        let has_read_winner = self.has_read_winner(edit);
        // The item exists, so a creation follows each deletion that has taken effect.
        let follows_last_creation =
            self.is_deletion_final() && self.item.is_some() && !contains_edit(self.deletions, edit);
        let deletions = if follows_last_creation {
            0
        } else {
            self.deletions
        };
        (has_read_winner
            || self.is_deletion_final()
            || (self.is_causal() && self.are_updates_ordered()))
            && self.follows_existence_writes(edit, deletions, has_read_winner)
    }

    /// Returns true if no replica has the item as deleted from `edit` on.
    pub fn exists_since(&self, edit: usize) -> bool {
        self.item.is_some()
            && match self.is_recreated() {
                true => self.follows_existence_writes(
                    edit,
                    self.deletions,
                    self.is_deletion_final() && self.has_read_winner(edit),
                ),
                false => self.deletions & self.accepted == 0,
            }
    }

    /// Of a concurrent creation and deletion, either may win.
    fn allows_recreated_existence(&self) -> bool {
        let existence = self.derive_existence();
        let binding = self.select_binding_existence_writes();
        if self.item.is_none() {
            let follows_all_deletions =
                |creation: usize| self.deletions & self.accepted & !existence.known[creation] == 0;
            return !self.is_causal()
                || !list_edits(self.creations & binding).any(follows_all_deletions);
        }
        // A deletion may be lost with the creation that it deleted.
        let has_all_creations = self.creations & !binding == 0;
        if has_all_creations && self.is_causal() && !self.is_deletion_final() {
            let edits = (self.creations | self.updates) & self.accepted;
            let mut survivors = list_edits(self.deletions & binding)
                .map(|deletion| edits & !self.select_deleted_edits(deletion));
            return match self.history.policy.deletion {
                DeletionPolicy::UpdateWins => survivors.all(|edits| edits != 0),
                _ => survivors.fold(edits, |first, second| first & second) != 0,
            };
        }
        let binding = if self.is_deletion_final() && has_all_creations {
            binding
        } else {
            0
        };
        let precedes = |first, second| existence.precedes(first, second);
        select_winners(existence.writes & self.accepted, binding, &precedes) & self.creations != 0
    }

    pub fn allows_existence(&self, tree: &Tree<'_>) -> bool {
        let history = self.history;
        if self.is_recreated() {
            return self.allows_recreated_existence();
        }
        if self.item.is_none() {
            let mut winners = self.binding;
            for deletion in list_edits(self.deletions & self.accepted) {
                winners &= self.select_edits_that_must_win(deletion, tree);
            }
            return self.creations & self.binding == 0 || winners == 0;
        }
        let deletions = self.deletions & self.binding;
        let others = (self.creations | self.updates) & self.accepted;
        let is_known =
            |edit, deletion| contains_edit(self.observe_updates(deletion, tree).known, edit);
        self.creations & self.accepted != 0
            && match (history.policy.scope, history.policy.deletion) {
                // A deletion is one of the item's versions.
                (ConflictScope::ServerWins, _)
                | (ConflictScope::PerRow, DeletionPolicy::LastWriterWins) => true,
                (_, DeletionPolicy::DeleteWins) => deletions == 0,
                (_, DeletionPolicy::UpdateWins) => list_edits(deletions).all(|deletion| {
                    list_edits(others).any(|edit| {
                        !is_known(edit, deletion) || !history.is_order_kept(edit, deletion)
                    })
                }),
                (_, DeletionPolicy::LastWriterWins) => list_edits(others).any(|edit| {
                    list_edits(deletions).all(|deletion| match history.uses_wall_clock() {
                        true => !history.has_earlier_clock(edit, deletion),
                        false => !is_known(edit, deletion),
                    })
                }),
            }
    }

    fn select_edits_that_must_win(&self, deletion: usize, tree: &Tree<'_>) -> EditSet {
        let history = self.history;
        if history.policy.scope == ConflictScope::ServerWins || self.find_read(deletion).is_none() {
            return 0;
        }
        let unseen = self.observe_updates(deletion, tree).unseen;
        let is_later = |edit| match history.uses_wall_clock() {
            true => history.has_earlier_clock(deletion, edit),
            false => history.precedes_in_program_order(deletion, edit),
        };
        // These take effect on every state. Any other update counts only if it is unseen.
        let unconditional = history.select_edits(|event| match &event.edit.change {
            Change::AddToSet { value } => value != SHARED_TAG,
            change => matches!(
                change,
                Change::Create { .. } | Change::Set { .. } | Change::Increment { .. }
            ),
        });
        match history.policy.deletion {
            DeletionPolicy::DeleteWins => 0,
            DeletionPolicy::LastWriterWins => filter_edits(unseen | unconditional, is_later),
            DeletionPolicy::UpdateWins => filter_edits(unseen, |edit| {
                history.is_order_kept(deletion, edit)
                    && (!history.has_same_client(edit, deletion)
                        || history.precedes_in_program_order(deletion, edit))
            }),
        }
    }

    /// `binding` are the writes of `unit` that replace those before them.
    fn observe_unit<V: PartialEq>(
        &self,
        unit: &Unit<V>,
        reader: usize,
        seen: &V,
        binding: EditSet,
    ) -> Observation {
        let explanations = unit.select_writes(seen);
        let is_unseen =
            |edit| list_edits(explanations).all(|write| self.is_superseded_by(unit, write, edit));
        Observation {
            known: unit.known[reader],
            unseen: filter_edits(unit.writes & self.updates & binding, is_unseen),
        }
    }

    /// Enumerates the sets of insertions and removals that give the read `item` of `reader`.
    fn observe_elements(&self, reader: usize, item: &Item) -> Observation {
        let edits = self.select_element_edits();
        let certain = self.select_certain_edits();
        let own = filter_edits(certain, |edit| {
            self.history.precedes_in_program_order(edit, reader) && !self.may_lose_removal(edit)
        });
        let explanations: Vec<_> = list_subsets(edits & select_earlier_edits(reader))
            .filter(|&applied| own & !applied == 0 && self.has_elements_of(applied, item))
            .collect();
        let known = explanations
            .iter()
            .fold(edits, |known, applied| known & applied);
        let removals = self.select_updates(|event| !event.removed.is_empty());
        let is_unseen = |edit: usize| {
            // A replica may hold back an edit whose dependencies it lacks, and an outbox may merge
            // an insertion with its removal.
            let later_removals = if contains_edit(removals, edit) {
                0
            } else {
                removals
            };
            let is_visible = |element| {
                !list_edits(later_removals)
                    .any(|removal| self.history.events[removal].removed.contains(element))
            };
            let event = &self.history.events[edit];
            let seen = list_elements(&self.history.field, item);
            (self.select_dependencies(edit) & !known == 0 || reader < edit)
                && !self.may_lose_removal(edit)
                && event.removed.iter().all(|element| seen.contains(element))
                && (event.inserted.is_empty() || event.inserted.iter().any(is_visible))
                && explanations
                    .iter()
                    .all(|&applied| !contains_edit(applied, edit))
        };
        Observation {
            known,
            unseen: filter_edits(certain, is_unseen),
        }
    }

    fn observe_updates(&self, deletion: usize, tree: &Tree<'_>) -> Observation {
        let item = self.find_read(deletion).unwrap();
        let mut parts = vec![tree.observe_moves(self, deletion)];
        if self.history.policy.scope == ConflictScope::PerField {
            for (name, unit) in self.derive_registers() {
                parts.push(self.observe_unit(
                    &unit,
                    deletion,
                    &item.get_string(name),
                    self.binding,
                ));
            }
            parts.push(self.observe_unit(
                &self.derive_shared_tag(),
                deletion,
                &has_shared_tag(item),
                self.binding,
            ));
            parts.push(self.observe_elements(deletion, item));
            for element in item.get_list(FIELD) {
                let is_kept = self.select_element_deletions(element.id) == 0
                    && self.is_element_certain(element.id);
                let binding = if is_kept { self.binding } else { 0 };
                let (increments, applied) = self.explain_element_counter(element);
                let known = applied.unwrap();
                parts.push(Observation {
                    known,
                    unseen: increments & binding & !known,
                });
                parts.push(self.observe_unit(
                    &self.derive_element_register(element.id),
                    deletion,
                    &&*element.value,
                    binding,
                ));
            }
        } else {
            let seen = self.find_read_version(deletion);
            parts.push(self.observe_unit(
                &self.derive_versions(),
                deletion,
                &seen,
                self.select_binding_versions(),
            ));
        }
        let own = filter_edits(self.updates, |edit| {
            self.history.precedes_in_program_order(edit, deletion)
        });
        Observation {
            known: parts
                .iter()
                .fold(own | 1 << self.first_creation, |known, part| {
                    known | part.known
                }),
            unseen: parts.iter().fold(0, |unseen, part| unseen | part.unseen),
        }
    }

    /// Returns true if the insertion of the element `id`, and all that it rests on, are binding.
    fn is_element_certain(&self, id: u32) -> bool {
        self.select_insertions(&id.to_string()) & self.select_certain_edits() != 0
    }

    /// Returns the binding insertions and removals that rest only on binding insertions.
    fn select_certain_edits(&self) -> EditSet {
        list_edits(self.select_element_edits() & self.binding).fold(0, |certain, edit| {
            certain | EditSet::from(self.select_dependencies(edit) & !certain == 0) << edit
        })
    }
}
