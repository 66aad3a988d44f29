//! The cells of sets and counters.

use std::collections::BTreeMap;

use super::set::describe_element;
use crate::contract::schema::Field;
use crate::model::view::cell::{CellKind, Value};
use crate::model::view::item::{InvalidValue, ItemCells};

/// The cell of each string.
#[derive(Default)]
pub(in crate::model) struct SetCells(BTreeMap<String, usize>);

impl SetCells {
    pub(super) fn record_write(
        &mut self,
        table: &mut ItemCells,
        element: &str,
        seen: Value,
        value: Value,
    ) {
        match self.0.get(element) {
            Some(&cell) => table.record_write(cell, seen, value),
            None => {
                let cell = table.add_cell(CellKind::Tag, value, Vec::new());
                self.0.insert(element.to_owned(), cell);
            }
        }
    }

    pub(super) fn read_set<'a>(
        &self,
        table: &ItemCells,
        field: &Field,
        elements: impl Iterator<Item = &'a String>,
        values: &mut [Value],
    ) -> Result<(), InvalidValue> {
        for element in elements {
            let describe = || describe_element(field, element);
            let &cell = (self.0.get(element))
                .filter(|&&cell| table.cells[cell].has_write(Value::PRESENT))
                .ok_or_else(|| InvalidValue::Unknown(describe()))?;
            if std::mem::replace(&mut values[cell], Value::PRESENT) == Value::PRESENT {
                let edit = table.cells[cell].writes[0].origin.edit;
                return Err(InvalidValue::Duplicated(describe(), edit));
            }
        }
        Ok(())
    }
}

/// The amount and the cell of each increment. Each amount is a power of 4, and equal ones are adjacent.
#[derive(Default)]
pub(in crate::model) struct CounterCells(Vec<(u64, usize)>);

impl CounterCells {
    pub(super) fn record_increment(
        &mut self,
        table: &mut ItemCells,
        amount: u64,
        dependencies: Vec<usize>,
    ) {
        let cell = table.add_cell(CellKind::Increment, Value::PRESENT, dependencies);
        self.0.push((amount, cell));
    }

    pub(super) fn list_cells(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|&(_, cell)| cell)
    }

    pub(super) fn read_counter(
        &self,
        table: &ItemCells,
        name: &str,
        counter: u64,
        values: &mut [Value],
    ) -> Result<(), InvalidValue> {
        let digit_mask = (self.0.iter()).fold(0, |mask, &(amount, _)| mask | (3 * amount));
        if counter & !digit_mask != 0 {
            return Err(InvalidValue::Unknown(format!("the {name} {counter}")));
        }
        for equal_increments in self.0.chunk_by(|first, second| first.0 == second.0) {
            let (amount, first_cell) = equal_increments[0];
            let count = (counter / amount % 4) as usize;
            let value = match count {
                0 => Value::ABSENT,
                _ if count < equal_increments.len() => Value::UNDETERMINED,
                _ if count == equal_increments.len() => Value::PRESENT,
                _ => {
                    let description = format!("the increment by {amount} ({name}: {counter})");
                    let edit = table.cells[first_cell].writes[0].origin.edit;
                    return Err(InvalidValue::Duplicated(description, edit));
                }
            };
            for &(_, cell) in equal_increments {
                values[cell] = value;
            }
        }
        Ok(())
    }
}
