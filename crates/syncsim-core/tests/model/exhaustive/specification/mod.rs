//! The rules of docs/reference/model-rules.md, evaluated by enumeration.
//!
//! A state is allowed if, for each unit of conflict, some order of some subset of its edits gives
//! its value. The subset has every binding edit and no rejected one.

mod elements;
mod existence;
mod list_order;
mod marks;
mod parents;
mod register;
mod rich_text;
mod subset;
mod versions;

use syncsim_core::contract::{ConflictScope, DeletionPolicy};
use syncsim_core::id::ItemId;
use syncsim_core::ledger::Requirement;
use syncsim_core::model::schema::{Change, FieldType, Item, Value};

use self::register::{Read, Unit, select_winners};
pub use self::rich_text::allows_rich_text;
pub use self::subset::allows_subset;
use super::history::*;

pub fn allows_state(history: &History, state: &State) -> bool {
    let is_first_creation = |event: &Event| event.edit.item.0 == event.record.id.0;
    let items: Vec<_> = list_edits(history.select_edits(is_first_creation))
        .map(|creation| ItemRules::new(history, creation, state))
        .collect();
    let tree = parents::Tree::new(history, &items);
    items
        .iter()
        .all(|rules| rules.allows_existence(&tree) && rules.allows_content())
        && tree.allows_parents()
}

/// The edits of one item, and its final state.
struct ItemRules<'a> {
    history: &'a History,
    id: ItemId,
    item: Option<&'a Item>,
    first_creation: usize,
    creations: EditSet,
    deletions: EditSet,
    updates: EditSet,
    /// The edits that are not rejected.
    accepted: EditSet,
    /// The required edits that no later creation may undo.
    required: EditSet,
    /// Those of them that changed what their author had read. An engine may skip the others.
    binding: EditSet,
}

impl<'a> ItemRules<'a> {
    fn new(history: &'a History, first_creation: usize, state: &'a State) -> Self {
        let id = history.events[first_creation].edit.item;
        let edits = history.select_edits(|event| event.edit.item == id);
        let required = edits & history.select_by_requirement(Requirement::Required);
        let mut rules = Self {
            history,
            id,
            item: state.get(&id),
            first_creation,
            creations: edits & history.select_edits(Event::is_creation),
            deletions: edits & history.select_edits(Event::is_deletion),
            updates: edits & history.select_edits(|event| !event.edit.field.is_empty()),
            accepted: edits & !history.select_by_requirement(Requirement::Rejected),
            required,
            binding: 0,
        };
        if rules.is_recreated() {
            rules.required = filter_edits(required, |edit| rules.is_in_last_lifetime(edit));
        }
        rules.binding = rules.required & rules.select_changes();
        rules
    }

    fn select_changes(&self) -> EditSet {
        self.history
            .select_edits(|event| event.get_seen_item() != event.result.as_ref())
    }

    fn select_updates(&self, predicate: impl Fn(&Event) -> bool) -> EditSet {
        self.updates & self.history.select_edits(predicate)
    }

    fn is_recreated(&self) -> bool {
        self.creations.count_ones() > 1
    }

    /// Returns the item as the author of `edit` read it.
    fn find_read(&self, edit: usize) -> Option<&'a Item> {
        self.history.events[edit].reads.get(&self.id)?.as_ref()
    }

    /// Returns true if happens-before alone orders the writes.
    fn is_causal(&self) -> bool {
        !self.history.uses_wall_clock() && self.history.policy.scope != ConflictScope::ServerWins
    }

    /// Returns the unit that `writes` change. The first of them happens before all others.
    fn derive_unit<V: PartialEq>(
        &self,
        writes: EditSet,
        get_value: impl Fn(&'a Item) -> V,
        classify_read: fn(V) -> Read<V>,
    ) -> Unit<V> {
        let unit = Unit::derive(
            self.history,
            1 << writes.trailing_zeros(),
            if self.is_causal() { self.binding } else { 0 },
            |edit| {
                self.history.events[edit]
                    .result
                    .as_ref()
                    .filter(|_| contains_edit(writes, edit))
                    .map(&get_value)
            },
            |edit| {
                self.find_read(edit)
                    .map_or(Read::Nothing, |item| classify_read(get_value(item)))
            },
        );
        let seen_values = (0..self.history.events.len())
            .map(|edit| self.find_read(edit).map(&get_value))
            .collect();
        Unit {
            seen_values,
            ..unit
        }
    }

    fn derive_text_unit(
        &self,
        writes: EditSet,
        get_value: impl Fn(&'a Item) -> &'a str,
    ) -> Unit<&'a str> {
        self.derive_unit(writes, get_value, |text| {
            if text.is_empty() {
                Read::Nothing
            } else {
                Read::Value(text)
            }
        })
    }

    /// Returns each register field with its name.
    fn derive_registers(&self) -> Vec<(&'static str, Unit<&'a str>)> {
        let names = [TITLE]
            .into_iter()
            .chain((self.history.field.field_type == FieldType::Register).then_some(FIELD));
        let derive_register = |name| {
            let writes = self.creations | self.select_updates(|event| event.edit.field == name);
            (
                name,
                self.derive_text_unit(writes, |item| item.get_string(name)),
            )
        };
        names.map(derive_register).collect()
    }

    fn derive_shared_tag(&self) -> Unit<bool> {
        let writes = self.select_updates(|event| {
            matches!(&event.edit.change, Change::AddToSet { value } | Change::RemoveFromSet { value } if value == SHARED_TAG)
        });
        // A creation may keep the old content.
        let rules = Self {
            binding: self.binding & !self.creations,
            ..*self
        };
        rules.derive_unit(writes | self.creations, has_shared_tag, |is_present| {
            if is_present {
                Read::Value(true)
            } else {
                Read::Blank(false)
            }
        })
    }

    /// Returns true if the write `second` wins over the write `first`. None loses to the initial one.
    fn is_superseded_by<V: PartialEq>(&self, unit: &Unit<V>, first: usize, second: usize) -> bool {
        match self.history.uses_wall_clock() {
            true => {
                second != unit.writes.trailing_zeros() as usize
                    && self.history.has_earlier_clock(first, second)
            }
            false => unit.precedes(first, second),
        }
    }

    fn select_unit_winners<V: PartialEq>(&self, unit: &Unit<V>, binding: EditSet) -> EditSet {
        select_winners(
            unit.writes & self.accepted,
            binding,
            &|first, second| match self.history.policy.scope {
                ConflictScope::ServerWins => (unit.seen_values[second].as_ref())
                    .is_some_and(|seen| self.is_direct_base(unit, seen, first, second)),
                _ => self.is_superseded_by(unit, first, second),
            },
        )
    }

    /// An update can outlive an optional creation, so empty text may stand for the initial write.
    fn allows_text(&self, unit: &Unit<&str>, text: &str) -> bool {
        let lost_initial_write =
            EditSet::from(text.is_empty()) << unit.writes.trailing_zeros() & !self.required;
        self.select_unit_winners(unit, self.binding)
            & (unit.select_writes(&text) | lost_initial_write)
            != 0
    }

    fn allows_content(&self) -> bool {
        let Some(item) = self.item else { return true };
        match self.history.policy.scope {
            ConflictScope::PerField => self.allows_fields(item) && self.has_whole_creations(item),
            _ => self.allows_version(item),
        }
    }

    /// Returns true unless one register shows a creation that another register lacks.
    fn has_whole_creations(&self, item: &Item) -> bool {
        if self.is_recreated() && !self.is_deletion_final() {
            return true;
        }
        let registers = self.derive_registers();
        let is_shown = |creation: usize| {
            (!self.is_recreated() && self.updates & self.accepted == 0)
                || registers.iter().any(|(name, unit)| {
                    let text = item.get_string(name);
                    !text.is_empty() && unit.select_writes(&text) == 1 << creation
                })
        };
        let existence = self.derive_existence();
        list_edits(filter_edits(self.creations, is_shown)).all(|creation| {
            registers.iter().all(|(name, unit)| {
                let writes = unit.select_writes(&item.get_string(name)) & self.accepted;
                list_edits(writes).any(|write| {
                    !self.is_superseded_by(unit, write, creation)
                        || (write == self.first_creation && !existence.precedes(write, creation))
                })
            })
        })
    }

    /// Returns the same rules, in which only the first creation and `edits` may be required.
    fn keep_binding_edits(&self, edits: EditSet) -> Self {
        let edits = edits | 1 << self.first_creation;
        Self {
            required: self.required & edits,
            binding: self.binding & edits,
            ..*self
        }
    }

    fn allows_fields(&self, item: &Item) -> bool {
        (self.derive_registers().iter())
            .all(|(name, unit)| self.allows_text(unit, item.get_string(name)))
            && self.allows_collection(item)
    }

    /// Judges the set, counter, text or list of `item`.
    fn allows_collection(&self, item: &Item) -> bool {
        let tag = self.derive_shared_tag();
        self.select_unit_winners(&tag, self.binding & !self.creations)
            & tag.select_writes(&has_shared_tag(item))
            != 0
            && item
                .get_set(FIELD)
                .iter()
                .filter(|&tag| tag == SHARED_TAG)
                .count()
                <= 1
            && self.allows_elements(item)
    }

    /// A version is an item without its parent, which depends on other items.
    fn convert_to_version(&self, item: &Item) -> Item {
        let mut version = item.clone();
        if let FieldType::Reference(_) = self.history.field.field_type {
            version.set_field(FIELD, Value::Null);
        }
        version
    }

    fn find_read_version(&self, edit: usize) -> Option<Item> {
        self.find_read(edit)
            .map(|item| self.convert_to_version(item))
    }

    fn find_written_version(&self, edit: usize) -> Option<Item> {
        self.history.events[edit]
            .result
            .as_ref()
            .map(|item| self.convert_to_version(item))
    }

    fn select_binding_versions(&self) -> EditSet {
        let policy = self.history.policy;
        let may_skip_deletions =
            policy.scope == ConflictScope::PerRow && policy.deletion == DeletionPolicy::UpdateWins;
        filter_edits(self.required, |edit| {
            self.find_read_version(edit) != self.find_written_version(edit)
                && !(may_skip_deletions && contains_edit(self.deletions, edit))
        })
    }

    /// Returns the whole item as one unit. A deletion writes `None`.
    fn derive_versions(&self) -> Unit<Option<Item>> {
        let writes = self.creations | self.updates | self.deletions & self.select_changes();
        Unit::derive(
            self.history,
            1 << self.first_creation,
            if self.is_causal() {
                self.select_binding_versions()
            } else {
                0
            },
            |edit| contains_edit(writes, edit).then(|| self.find_written_version(edit)),
            |edit| {
                self.find_read_version(edit)
                    .map_or(Read::Nothing, |version| Read::Value(Some(version)))
            },
        )
    }

    fn is_version_superseded_by(
        &self,
        versions: &Unit<Option<Item>>,
        first: usize,
        second: usize,
    ) -> bool {
        match self.history.policy.scope {
            ConflictScope::ServerWins => {
                self.is_direct_base(versions, &self.find_read_version(second), first, second)
            }
            _ => self.is_superseded_by(versions, first, second),
        }
    }

    /// Returns true if the author of `second`, who read `seen`, made it directly on `first`: not on
    /// top of a pending edit that `first` lacks. The backend may drop any other edit.
    fn is_direct_base<V: PartialEq>(
        &self,
        unit: &Unit<V>,
        seen: &V,
        first: usize,
        second: usize,
    ) -> bool {
        let history = self.history;
        let earlier_writes = unit.writes & select_earlier_edits(second);
        let is_pending = |edit| {
            history.has_same_client(edit, second)
                && !(history.has_same_process(edit, second)
                    && history.was_decided_before(edit, second))
        };
        unit.precedes(first, second)
            && list_edits(unit.select_writes(seen) & earlier_writes).next_back() == Some(first)
            && !list_edits(earlier_writes & !unit.known[first] & !(1 << first)).any(is_pending)
    }
}

fn has_shared_tag(item: &Item) -> bool {
    item.get_set(FIELD).iter().any(|tag| tag == SHARED_TAG)
}
