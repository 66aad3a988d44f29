//! The content of an item whose policy keeps whole versions.

use syncsim_core::model::schema::{FieldType, Item};

use super::ItemRules;
use super::register::{Unit, select_winners};
use crate::exhaustive::history::*;

type Versions = Unit<Option<Item>>;

impl ItemRules<'_> {
    pub fn allows_version(&self, item: &Item) -> bool {
        let versions = self.derive_versions();
        let precedes = |first, second| self.is_version_superseded_by(&versions, first, second);
        let winners = select_winners(
            versions.writes & self.accepted,
            self.select_binding_versions(),
            &precedes,
        );
        let writers = winners & versions.select_writes(&Some(self.convert_to_version(item)));
        let is_written = list_edits(writers).any(|writer| {
            [TITLE, FIELD].map(|name| self.has_rejected_change(&versions, writer, name))
                == [false; 2]
        });
        let has_rejection = versions.writes & !self.accepted != 0;
        (is_written
            || list_edits(winners & self.select_rebased_updates(&versions))
                .any(|update| self.allows_rebased_version(&versions, update, item)))
            && (!has_rejection || self.keep_binding_edits(0).allows_fields(item))
    }

    /// Returns the writes whose version the author of `edit` may have read, if that is an update.
    fn select_read_versions(&self, versions: &Versions, edit: usize) -> EditSet {
        if !contains_edit(self.updates, edit) {
            return 0;
        }
        let equal_writes =
            versions.select_writes(&self.find_read_version(edit)) & select_earlier_edits(edit);
        let known_writes = self.select_binding_versions() & versions.writes & versions.known[edit];
        let current_writes = filter_edits(equal_writes, |write| {
            !list_edits(known_writes).any(|other| {
                versions.precedes(write, other)
                    && self.is_version_superseded_by(versions, write, other)
            })
        });
        match current_writes {
            0 => equal_writes,
            _ => current_writes,
        }
    }

    fn changes_version(&self, edit: usize) -> bool {
        self.find_read_version(edit) != self.find_written_version(edit)
    }

    /// Returns true if the version of `edit` has a rejected change of the field `name`, whichever
    /// version its author read.
    fn has_rejected_change(&self, versions: &Versions, edit: usize, name: &str) -> bool {
        if self.history.events[edit].edit.field == name {
            let is_register = name == TITLE || self.history.field.field_type == FieldType::Register;
            match contains_edit(self.accepted, edit) {
                true if is_register => return false,
                false if self.changes_version(edit) => return true,
                _ => {}
            }
        }
        let bases = self.select_read_versions(versions, edit);
        bases != 0 && list_edits(bases).all(|base| self.has_rejected_change(versions, base, name))
    }

    /// Returns the edits that the version of `edit` was built from, whichever version its author read.
    fn select_ancestors(&self, versions: &Versions, edit: usize) -> EditSet {
        let inherited = list_edits(self.select_read_versions(versions, edit))
            .map(|base| self.select_ancestors(versions, base))
            .reduce(|first, second| first & second);
        inherited.unwrap_or(0) | 1 << edit
    }

    /// Returns the updates of a version that a rejected edit, or an update of its version, may have written.
    fn select_rebased_updates(&self, versions: &Versions) -> EditSet {
        list_edits(self.updates).fold(0, |rebased, update| {
            let is_rebased = list_edits(self.select_read_versions(versions, update)).any(|base| {
                contains_edit(rebased, base)
                    || (!contains_edit(self.accepted, base) && self.changes_version(base))
            });
            rebased | EditSet::from(is_rebased) << update
        })
    }

    /// Returns true if `item` has `update`, and each other field from a version that it may be applied to.
    fn allows_rebased_version(&self, versions: &Versions, update: usize, item: &Item) -> bool {
        let events = &self.history.events;
        let rebased = self.select_rebased_updates(versions);
        let known_writes =
            self.select_binding_versions() & versions.writes & versions.known[update];
        let select_bases = |replacements: EditSet| {
            filter_edits(versions.writes, |base| {
                !list_edits(known_writes & replacements)
                    .any(|other| self.is_version_superseded_by(versions, base, other))
            })
        };
        let has_source = |name: &str, field_type: &FieldType| {
            let changes = self.select_updates(|event| event.edit.field == name);
            let has_value = |edit: usize| {
                (events[edit].result.as_ref())
                    .is_some_and(|version| read_field(version, name) == read_field(item, name))
            };
            match field_type {
                FieldType::Reference(_) => true,
                FieldType::Register if contains_edit(changes & self.select_changes(), update) => {
                    has_value(update)
                }
                FieldType::Set | FieldType::Counter | FieldType::Text | FieldType::List(_)
                    if rebased & changes != 0 =>
                {
                    let bases = select_bases(!rebased) & self.accepted & !self.deletions;
                    let inherited = list_edits(bases).fold(changes, |edits, base| {
                        edits & self.select_ancestors(versions, base)
                    });
                    let inherited = filter_edits(inherited, |edit| {
                        changes & !self.accepted != 0
                            && list_edits(changes & self.accepted).all(|other| {
                                other == edit
                                    || self.history.is_order_kept(other.min(edit), other.max(edit))
                            })
                    });
                    (self.keep_binding_edits(inherited | 1 << update)).allows_collection(item)
                }
                // A rebased update keeps the other fields of the version that it is applied to.
                _ => list_edits(select_bases(!rebased | changes))
                    .any(|base| has_value(base) && !self.has_rejected_change(versions, base, name)),
            }
        };
        has_source(TITLE, &FieldType::Register) && has_source(FIELD, &self.history.field.field_type)
    }
}

fn read_field<'a>(item: &'a Item, name: &str) -> impl PartialEq + use<'a> {
    let number = item.get_number(name).unwrap_or(0);
    (
        item.get_string(name),
        number,
        item.get_set(name),
        item.get_list(name),
    )
}
