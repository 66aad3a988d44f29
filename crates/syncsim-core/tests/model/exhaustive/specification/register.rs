//! A unit of conflict whose last write wins, and the happens-before relation of its writes.

use crate::exhaustive::history::*;

/// What the read before an edit says about a unit.
pub enum Read<V> {
    Nothing,
    /// The process has a write of this value.
    Value(V),
    /// It has a write of this value, or holds back any other write.
    Blank(V),
    /// It has the write of this edit.
    Write(usize),
}

pub struct Unit<V> {
    /// The value that each edit writes, if any.
    pub values: Vec<Option<V>>,
    pub writes: EditSet,
    /// The value that the author of each edit read. Only the units of fields have it.
    pub seen_values: Vec<Option<V>>,
    /// For each edit, the writes that happen before it.
    pub known: Vec<EditSet>,
}

impl<V: PartialEq> Unit<V> {
    /// Every process knows `initial`. One that knows a write of `decisive` no longer shows the
    /// writes before that. Without `initial`, the unit starts with its blank value.
    pub fn derive(
        history: &History,
        initial: EditSet,
        decisive: EditSet,
        get_value: impl Fn(usize) -> Option<V>,
        get_read: impl Fn(usize) -> Read<V>,
    ) -> Self {
        let values: Vec<_> = (0..history.events.len()).map(get_value).collect();
        let writes = filter_edits(select_earlier_edits(values.len()), |edit| {
            values[edit].is_some()
        });
        let mut unit = Self {
            values,
            writes,
            seen_values: Vec::new(),
            known: Vec::new(),
        };
        let decisive = decisive & writes;
        // For each edit, the writes that its process no longer shows after it.
        let mut replaced_sets = Vec::new();
        const BLANK_START: EditSet = 1 << (EditSet::BITS - 1);
        for edit in 0..history.events.len() {
            let (mut known, mut replaced) = (initial & select_earlier_edits(edit), 0);
            for earlier in
                (0..edit).filter(|&earlier| history.precedes_in_program_order(earlier, edit))
            {
                known |= writes & 1 << earlier;
                if history.has_same_process(earlier, edit) || contains_edit(decisive, earlier) {
                    known |= unit.known[earlier];
                    replaced |= replaced_sets[earlier];
                }
            }
            let explain =
                |value| unit.select_writes(&value) & select_earlier_edits(edit) & !replaced;
            let explanations = match get_read(edit) {
                Read::Nothing => 0,
                Read::Write(write) => 1 << write,
                Read::Value(value) => explain(value),
                Read::Blank(_) if initial == 0 && replaced & BLANK_START == 0 => 0,
                Read::Blank(value) => match explain(value) {
                    0 => 0,
                    equal_writes => equal_writes | (writes & select_earlier_edits(edit) & !known),
                },
            };
            let intersect = |get_set: &dyn Fn(usize) -> EditSet| {
                list_edits(explanations)
                    .map(get_set)
                    .reduce(|first, second| first & second)
                    .unwrap_or(0)
            };
            known |= intersect(&|write| unit.known[write] | 1 << write);
            replaced |= intersect(&|write| replaced_sets[write]);
            unit.known.push(known);
            replaced_sets.push(if contains_edit(decisive, edit) {
                known | BLANK_START
            } else {
                replaced
            });
        }
        unit
    }

    pub fn select_writes(&self, value: &V) -> EditSet {
        filter_edits(self.writes, |edit| {
            self.values[edit].as_ref() == Some(value)
        })
    }

    pub fn precedes(&self, first: usize, second: usize) -> bool {
        contains_edit(self.known[second], first)
    }
}

/// Returns the last edit of each order of each subset of `edits` that has all of `binding`.
pub fn select_winners(
    edits: EditSet,
    binding: EditSet,
    precedes: &dyn Fn(usize, usize) -> bool,
) -> EditSet {
    let orders = list_subsets(edits & !binding)
        .flat_map(|subset| list_orders(subset | edits & binding, precedes));
    orders.fold(0, |winners, order| {
        winners | order.last().map_or(0, |last| 1 << last)
    })
}
