//! The cells of a list: the presence of each element, its register or its increments, and its moves.

use std::collections::BTreeMap;

use super::cells::CounterCells;
use super::insertion_order::{Insertion, Neighbor, list_misordered_insertions};
use super::placements::{EditOrder, ListEdit, Placements};
use crate::id::{ClientId, EditId};
use crate::ledger::Ledger;
use crate::model::history::ElementIndex;
use crate::model::schema::edit::Change;
use crate::model::schema::item::{Element, ElementId};
use crate::model::view::cell::{CellKind, Value};
use crate::model::view::item::{InvalidValue, ItemCells, Misordering, PRESENCE_CELL};

struct ElementCells {
    /// `None` in a list of counters.
    register: Option<usize>,
    counter: CounterCells,
}

struct MoveCell {
    cell: usize,
    edit: EditId,
    element: ElementIndex,
    neighbors: [Option<ElementIndex>; 2],
}

impl MoveCell {
    /// Returns the neighbors that no other edit can have moved, or `None` if one can have moved `element`.
    fn find_unmoved_neighbors(&self, placements: &Placements) -> Option<[Option<ElementIndex>; 2]> {
        let winner = (placements.find_winner(self.element))
            .filter(|&index| placements.get_placement(index).edit == self.edit)?;
        let is_unmoved =
            |&neighbor: &_| (placements.find_winner(neighbor)).is_some_and(|index| index < winner);
        Some(self.neighbors.map(|neighbor| neighbor.filter(is_unmoved)))
    }
}

/// The order of edits while the ledger is not final. It assumes that none is lost, so the cell of a
/// move depends on the cells of the insertions and moves before it.
struct ProvisionalOrder<'a> {
    authors: &'a BTreeMap<EditId, (ClientId, u32)>,
    uses_wall_clock: bool,
    /// With `None`, it also assumes that no edit is rejected, and that each read reflects all earlier
    /// edits of its process. [`ListCells::is_move_judged`] verifies that after the execution.
    ledger: Option<&'a Ledger>,
}

impl EditOrder for ProvisionalOrder<'_> {
    fn is_required(&self, edit: EditId) -> bool {
        let record = self.ledger.and_then(|ledger| ledger.get_record(edit));
        record.is_none_or(|record| record.rejected_at.is_none())
    }

    fn is_rejected(&self, _: EditId) -> bool {
        false
    }

    fn is_lost(&self, _: ElementIndex) -> bool {
        false
    }

    fn precedes_in_program_order(&self, first: EditId, second: EditId) -> bool {
        self.authors[&first] == self.authors[&second]
    }

    fn has_same_process(&self, first: EditId, second: EditId) -> bool {
        let find_generation = |edit| Some(self.ledger?.get_record(edit)?.replica_generation);
        self.authors[&first] == self.authors[&second]
            && find_generation(first) == find_generation(second)
    }

    fn is_due_before(&self, edit: EditId, reader: EditId) -> bool {
        self.has_same_process(edit, reader)
            && (self.ledger).is_none_or(|ledger| ledger.is_due_before(edit, reader))
    }

    fn may_be_reversed(&self, _: EditId, _: EditId) -> bool {
        self.uses_wall_clock
    }
}

#[derive(Default)]
pub(in crate::model) struct ListCells {
    indexes: BTreeMap<ElementId, usize>,
    /// For each element. Its only atom is its index.
    insertions: Vec<Insertion>,
    elements: Vec<ElementCells>,
    moves: Vec<MoveCell>,
    /// It has no edit before the list's first move, because only the cells of moves need it.
    placements: Placements,
    /// Every insertion, move and deletion, in execution order.
    edits: Vec<ListEdit>,
    /// The number of `edits` that `placements` has.
    added_edit_count: usize,
    /// The client and the start count of each insertion, move and deletion.
    authors: BTreeMap<EditId, (ClientId, u32)>,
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
        self.record_order(table, change, seen);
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
            _ => {}
        }
        if update_may_win {
            table.record_write(presence, Value::PRESENT, Value::PRESENT);
        }
    }

    /// Records what `change` does to the order of `seen`, and adds the cell of a move.
    fn record_order(&mut self, table: &mut ItemCells, change: &Change, seen: &[Element]) {
        let (element, new_index) = match *change {
            Change::InsertElement { index, .. } => (self.insertions.len(), Some(index)),
            Change::MoveElement {
                element, new_index, ..
            } => (self.indexes[&element], Some(new_index)),
            Change::DeleteElement { element, .. } => (self.indexes[&element], None),
            _ => return,
        };
        let origin = table.get_origin();
        let list: Vec<_> = (seen.iter())
            .filter_map(|element| Some(*self.indexes.get(&element.id)? as ElementIndex))
            .collect();
        let edit = ListEdit::new(origin.edit, element as ElementIndex, &list, new_index);
        if matches!(change, Change::MoveElement { .. }) {
            let dependencies = (edit.seen.iter())
                .map(|&other| self.insertions[other as usize].cell)
                .chain(self.moves.last().map(|previous| previous.cell));
            self.moves.push(MoveCell {
                cell: table.add_cell(
                    CellKind::ElementMove,
                    Value::PRESENT,
                    dependencies.collect(),
                ),
                edit: edit.edit,
                element: edit.element,
                neighbors: edit.find_neighbors(),
            });
        }
        (self.authors).insert(origin.edit, (origin.client, origin.start_count));
        self.edits.push(edit);
        if !self.moves.is_empty() {
            let order = ProvisionalOrder {
                authors: &self.authors,
                uses_wall_clock: table.collection.policy.uses_wall_clock(),
                ledger: None,
            };
            for edit in &self.edits[self.added_edit_count..] {
                self.placements.add_edit(edit, &order);
            }
            self.added_edit_count = self.edits.len();
        }
    }

    /// Returns true if a list with `positions` lacks the move of `cell`: its element is on the wrong
    /// side of a neighbor, and no other edit can have put either there. The opposite does not show
    /// that the list has the move, because other moves may give the same order.
    fn is_move_missing(&self, cell: &MoveCell, positions: &[Option<u32>]) -> bool {
        let neighbors = cell.find_unmoved_neighbors(&self.placements);
        let Some((neighbors, position)) = neighbors.zip(positions[cell.element as usize]) else {
            return false;
        };
        let [left, right] = neighbors.map(|neighbor| positions[neighbor? as usize]);
        ![left, Some(position), right].iter().flatten().is_sorted()
    }

    /// Returns true if `ledger` fixes the same neighbors of the move in `cell_index` that a read after
    /// `edit_count` edits assumed.
    pub(in crate::model) fn is_move_judged(
        &self,
        table: &ItemCells,
        cell_index: usize,
        ledger: &Ledger,
        edit_count: u32,
    ) -> bool {
        let is_before_read =
            |edit: &&ListEdit| ledger.find_index(edit.edit) < Some(edit_count as usize);
        let find_neighbors = |cell: &MoveCell, ledger| {
            let order = ProvisionalOrder {
                authors: &self.authors,
                uses_wall_clock: table.collection.policy.uses_wall_clock(),
                ledger,
            };
            let mut placements = Placements::default();
            for edit in self.edits.iter().take_while(is_before_read) {
                placements.add_edit(edit, &order);
            }
            cell.find_unmoved_neighbors(&placements)
        };
        (self.moves.iter().find(|cell| cell.cell == cell_index))
            .is_some_and(|cell| find_neighbors(cell, Some(ledger)) == find_neighbors(cell, None))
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
        misorderings: &mut Vec<Misordering>,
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
        for (cells, position) in self.elements.iter().zip(&positions) {
            if let Some(position) = position {
                let element = &list[*position as usize];
                if let Some(cell) = cells.register {
                    values[cell] = table.read_register(cell, name, &element.value)?;
                }
                cells
                    .counter
                    .read_counter(table, name, element.counter, values)?;
            } else {
                for cell in cells.register.into_iter().chain(cells.counter.list_cells()) {
                    values[cell] = Value::UNDETERMINED;
                }
            }
        }
        for cell in &self.moves {
            if !self.is_move_missing(cell, &positions) {
                values[cell.cell] = Value::UNDETERMINED;
            }
        }
        // An insertion may follow a neighbor that moves, or lose one that is deleted.
        for cell in &self.moves {
            positions[cell.element as usize] = None;
        }
        for (position, insertion) in positions.iter_mut().zip(&self.insertions) {
            let presence = &table.cells[insertion.cell];
            // An update may also restore an element that was deleted with its item.
            let may_be_restored =
                presence.writes.len() > 1 && table.cells[PRESENCE_CELL].has_write(Value::ABSENT);
            position.take_if(|_| presence.has_write(Value::ABSENT) || may_be_restored);
        }
        for insertion in list_misordered_insertions(&self.insertions, &positions) {
            let value = InvalidValue::MisorderedList(name.into(), get_edit(insertion));
            misorderings.push((insertion.cell, value));
        }
        Ok(())
    }
}
