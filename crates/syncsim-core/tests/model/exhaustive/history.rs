//! A small history, as the specification sees it. Edits are named by their index in execution order.

use std::collections::BTreeMap;

use syncsim_core::contract::{ConflictPolicy, RegisterPolicy};
use syncsim_core::id::{ClientId, ItemId};
use syncsim_core::ledger::{EditRecord, Requirement};
use syncsim_core::model::schema::{Change, Edit, Field, FieldType, Item};

/// The register of every item.
pub const TITLE: &str = "title";
/// The field whose type varies.
pub const FIELD: &str = "field";
/// The only element of a set that is added more than once.
pub const SHARED_TAG: &str = "starred";

pub type State = BTreeMap<ItemId, Item>;

/// Bit `n` stands for edit `n`.
pub type EditSet = u32;

pub fn contains_edit(edits: EditSet, edit: usize) -> bool {
    edits >> edit & 1 == 1
}

pub fn list_edits(edits: EditSet) -> impl DoubleEndedIterator<Item = usize> + Clone {
    (0..(EditSet::BITS - edits.leading_zeros()) as usize)
        .filter(move |&edit| contains_edit(edits, edit))
}

pub fn filter_edits(edits: EditSet, predicate: impl Fn(usize) -> bool) -> EditSet {
    list_edits(edits)
        .map(|edit| EditSet::from(predicate(edit)) << edit)
        .sum()
}

/// Returns the edits that were made before `edit`.
pub fn select_earlier_edits(edit: usize) -> EditSet {
    (1 << edit) - 1
}

pub fn list_subsets(edits: EditSet) -> impl Iterator<Item = EditSet> {
    std::iter::successors(Some(edits), move |subset| {
        Some(subset.checked_sub(1)? & edits)
    })
}

/// Returns every order of `edits` in which each comes after all that `precedes` it.
pub fn list_orders(edits: EditSet, precedes: &dyn Fn(usize, usize) -> bool) -> Vec<Vec<usize>> {
    if edits == 0 {
        return vec![Vec::new()];
    }
    let mut orders = Vec::new();
    for last in
        list_edits(edits).filter(|&last| !list_edits(edits).any(|edit| precedes(last, edit)))
    {
        for mut order in list_orders(edits & !(1 << last), precedes) {
            order.push(last);
            orders.push(order);
        }
    }
    orders
}

pub struct Event {
    pub edit: Edit,
    pub record: EditRecord,
    /// What its author read directly before it.
    pub reads: BTreeMap<ItemId, Option<Item>>,
    /// Its item after it, on its author.
    pub result: Option<Item>,
    /// The results of [`list_elements`] that only `result` has, and those that it lacks.
    pub inserted: Vec<String>,
    pub removed: Vec<String>,
}

impl Event {
    pub fn get_seen_item(&self) -> Option<&Item> {
        self.reads.get(&self.edit.item)?.as_ref()
    }

    pub fn is_creation(&self) -> bool {
        matches!(self.edit.change, Change::Create { .. })
    }

    pub fn is_deletion(&self) -> bool {
        matches!(self.edit.change, Change::Delete {})
    }
}

/// Returns the unique tags, the amounts, the atoms or the IDs in `field` of `item`.
pub fn list_elements(field: &Field, item: &Item) -> Vec<String> {
    match field.field_type {
        FieldType::Set => item
            .get_set(FIELD)
            .iter()
            .filter(|&tag| tag != SHARED_TAG)
            .cloned()
            .collect(),
        FieldType::Counter => {
            let sum = item.get_number(FIELD).unwrap_or(0);
            let amounts = (0..)
                .map(|digit| 4_u64.pow(digit))
                .take_while(|&amount| amount <= sum);
            amounts
                .flat_map(|amount| vec![amount.to_string(); (sum / amount % 4) as usize])
                .collect()
        }
        FieldType::Text => item
            .get_string(FIELD)
            .split_inclusive(' ')
            .map(String::from)
            .collect(),
        FieldType::List(_) => item
            .get_list(FIELD)
            .iter()
            .map(|element| element.id.to_string())
            .collect(),
        FieldType::Register | FieldType::Reference(_) => Vec::new(),
    }
}

pub fn find_parent(item: &Item) -> Option<ItemId> {
    item.get_number(FIELD).map(|id| ItemId(id as u32))
}

pub fn has_prefix(item: &Item, prefixes: &[String]) -> bool {
    let title = item.get_string(TITLE);
    prefixes.iter().any(|prefix| title.starts_with(prefix))
}

pub struct History {
    pub field: Field,
    pub policy: ConflictPolicy,
    pub events: Vec<Event>,
    /// The clients that have a query, with its prefixes for the title.
    pub subscribers: BTreeMap<ClientId, Vec<String>>,
}

impl History {
    pub fn select_edits(&self, predicate: impl Fn(&Event) -> bool) -> EditSet {
        filter_edits(select_earlier_edits(self.events.len()), |edit| {
            predicate(&self.events[edit])
        })
    }

    pub fn select_by_requirement(&self, requirement: Requirement) -> EditSet {
        self.select_edits(|event| event.record.requirement == requirement)
    }

    /// Returns true if the author of `edit` may lack an item that exists.
    pub fn is_made_by_subscriber(&self, edit: usize) -> bool {
        self.subscribers
            .contains_key(&self.events[edit].record.client)
    }

    pub fn uses_wall_clock(&self) -> bool {
        self.policy.registers == RegisterPolicy::WallClock
    }

    pub fn has_earlier_clock(&self, first: usize, second: usize) -> bool {
        self.events[first].record.wall_clock_micros < self.events[second].record.wall_clock_micros
    }

    /// Returns true unless a wall clock may order `second` before `first`.
    pub fn is_order_kept(&self, first: usize, second: usize) -> bool {
        !self.uses_wall_clock() || self.has_earlier_clock(first, second)
    }

    pub fn has_same_client(&self, first: usize, second: usize) -> bool {
        self.events[first].record.client == self.events[second].record.client
    }

    pub fn has_same_process(&self, first: usize, second: usize) -> bool {
        self.has_same_client(first, second)
            && self.events[first].record.start_count == self.events[second].record.start_count
    }

    /// Returns true if the process of `second` made `first`, or had it on its disk.
    pub fn precedes_in_program_order(&self, first: usize, second: usize) -> bool {
        let is_on_disk = self.events[first].record.acknowledged_local_at.is_some();
        first < second
            && (self.has_same_process(first, second)
                || (self.has_same_client(first, second) && is_on_disk))
    }

    /// Returns true if the backend had accepted or rejected `first` when `second` was made.
    pub fn was_decided_before(&self, first: usize, second: usize) -> bool {
        let record = &self.events[first].record;
        (record.acknowledged_backend_at.or(record.rejected_at))
            .is_some_and(|time| time < self.events[second].record.time)
    }

    pub fn describe_events(&self) -> String {
        let describe_event = |Event {
                                  edit,
                                  record,
                                  reads,
                                  ..
                              }: &Event| {
            format!(
                "{} of {} (start {}, clock {}, {:?}, decided at {:?}): {} {:?} after reading {}\n",
                record.id,
                record.client,
                record.start_count,
                record.wall_clock_micros / 1_000,
                record.requirement,
                record
                    .acknowledged_backend_at
                    .or(record.rejected_at)
                    .map(|time| time.0),
                edit.item,
                edit.change,
                serde_json::json!(reads)
            )
        };
        self.events.iter().map(describe_event).collect()
    }
}
