//! The cells of a list: the presence of each element, and its register or its increments.

use std::collections::BTreeMap;

use super::cells::CounterCells;
use super::insertion_order::{Insertion, Neighbor, find_misordered_insertion};
use crate::model::schema::edit::Change;
use crate::model::schema::item::{Element, ElementId};
use crate::model::view::cell::{CellKind, Value};
use crate::model::view::item::{InvalidValue, ItemCells};

struct ElementCells {
    /// `None` in a list of counters.
    register: Option<usize>,
    counter: CounterCells,
}

#[derive(Default)]
pub(in crate::model) struct ListCells {
    indexes: BTreeMap<ElementId, usize>,
    /// For each element. Its only atom is its index.
    insertions: Vec<Insertion>,
    elements: Vec<ElementCells>,
    has_moves: bool,
}

impl ListCells {
    /// Records `change` of the list `seen`. `update_may_win` is the list's policy.
    pub(super) fn record_change(
        &mut self,
        table: &mut ItemCells,
        change: &Change,
        seen: &[Element],
        update_may_win: bool,
    ) {
        let (index, id) = match *change {
            Change::InsertElement {
                index,
                element,
                ref value,
            } => {
                return self.record_insertion(table, seen, index, element, value);
            }
            Change::DeleteElement { index, element }
            | Change::MoveElement { index, element, .. }
            | Change::SetElement { index, element, .. }
            | Change::IncrementElement { index, element, .. } => (index, element),
            _ => unreachable!("{change:?} changes no list"),
        };
        let presence = self.insertions[self.indexes[&id]].cell;
        let cells = &mut self.elements[self.indexes[&id]];
        match (change, cells.register) {
            (Change::DeleteElement { .. }, _) => {
                return table.record_write(presence, Value::PRESENT, Value::ABSENT);
            }
            (Change::SetElement { value, .. }, Some(cell)) => {
                table.record_write(
                    cell,
                    Value::from_text(&seen[index].value),
                    Value::from_text(value),
                );
            }
            (&Change::IncrementElement { amount, .. }, _) => {
                cells
                    .counter
                    .record_increment(table, amount, vec![presence]);
            }
            _ => self.has_moves = true,
        }
        if update_may_win {
            table.record_write(presence, Value::PRESENT, Value::PRESENT);
        }
    }

    fn record_insertion(
        &mut self,
        table: &mut ItemCells,
        seen: &[Element],
        index: usize,
        id: ElementId,
        value: &str,
    ) {
        let [left, right] = [seen[..index].last(), seen.get(index)].map(|element| {
            let atom = *self.indexes.get(&element?.id)?;
            Some(Neighbor {
                atom,
                insertion_index: atom,
            })
        });
        let neighbors = [left, right].into_iter().flatten();
        let dependencies = neighbors.map(|neighbor| self.insertions[neighbor.atom].cell);
        let cell = table.add_cell(CellKind::Element, Value::PRESENT, dependencies.collect());
        let atom = self.insertions.len();
        self.indexes.insert(id, atom);
        self.insertions.push(Insertion {
            cell,
            atoms: atom..atom + 1,
            left,
            right,
        });
        self.elements.push(ElementCells {
            register: (!value.is_empty())
                .then(|| table.add_cell(CellKind::Register, Value::from_text(value), vec![cell])),
            counter: CounterCells::default(),
        });
    }

    /// Sets the values of the cells of `list`, which is the field `name`.
    pub(super) fn read_list(
        &self,
        table: &ItemCells,
        name: &str,
        list: &[Element],
        values: &mut [Value],
    ) -> Result<(), InvalidValue> {
        let mut positions = vec![None; self.insertions.len()];
        let get_edit = |insertion: &Insertion| table.cells[insertion.cell].writes[0].origin.edit;
        for (position, element) in (0..).zip(list) {
            let describe = || format!("element {} of its {name}", element.id);
            let &index =
                (self.indexes.get(&element.id)).ok_or_else(|| InvalidValue::Unknown(describe()))?;
            if positions[index].replace(position).is_some() {
                return Err(InvalidValue::Duplicated(
                    describe(),
                    get_edit(&self.insertions[index]),
                ));
            }
            values[self.insertions[index].cell] = Value::PRESENT;
        }
        for ((cells, insertion), position) in
            self.elements.iter().zip(&self.insertions).zip(&positions)
        {
            if let Some(position) = position {
                let element = &list[*position as usize];
                if let Some(cell) = cells.register {
                    values[cell] = table.read_register(cell, name, &element.value)?;
                }
                cells
                    .counter
                    .read_counter(table, name, element.counter, values)?;
            }
            // A replica may drop the updates that it gets while the element is deleted.
            if position.is_none() || table.cells[insertion.cell].has_write(Value::ABSENT) {
                for cell in cells.register.into_iter().chain(cells.counter.list_cells()) {
                    values[cell] = Value::UNDETERMINED;
                }
            }
        }
        let has_deletions = (self.insertions.iter())
            .any(|insertion| table.cells[insertion.cell].has_write(Value::ABSENT));
        match find_misordered_insertion(&self.insertions, &positions) {
            // An insertion may follow a neighbor that moves, or lose one that is deleted.
            Some(insertion) if !self.has_moves && !has_deletions => Err(
                InvalidValue::MisorderedList(name.into(), get_edit(insertion)),
            ),
            _ => Ok(()),
        }
    }
}
