//! Validates a protector of V8 again. That is a cell by which all contexts' fast paths know that no
//! script has changed a certain built-in.

use crate::layout::{Tagged, WORD_BYTES, read_word};

/// The isolate's table of roots starts within this many words, and has `undefined` near its start.
const MAX_ROOTS_INDEX: usize = 512;
const CELL_VALUE_INDEX: usize = 3;
/// The small integers 1 and 0.
const VALID: Tagged = Tagged(1 << 32);
const INVALID: Tagged = Tagged(0);

/// The addresses of the roots that look like valid protectors.
pub struct ProtectorRoots(Vec<usize>);

/// # Safety
///
/// `address` must be in the isolate's structure.
unsafe fn read_root(address: usize) -> Tagged {
    // SAFETY: guaranteed by the caller.
    Tagged(unsafe { read_word(address) })
}

impl ProtectorRoots {
    /// # Safety
    ///
    /// `isolate_address` must be that of the current isolate.
    pub unsafe fn find(isolate_address: usize, undefined: Tagged) -> Self {
        let addresses = (isolate_address..).step_by(WORD_BYTES);
        // SAFETY: the structure is far larger than the part before the table, and continues after it.
        let words = addresses.map(|address| (address, unsafe { read_root(address) }));
        let Some(start) = words
            .clone()
            .take(MAX_ROOTS_INDEX)
            .position(|(_, word)| word == undefined)
        else {
            return Self(Vec::new());
        };
        // The protectors precede the first root that is not an object.
        let roots = words.skip(start).take_while(|(_, root)| root.is_object());
        let protectors = roots
            .filter(|(_, root)| root.is_like_cell() && root.read_field(CELL_VALUE_INDEX) == VALID);
        Self(protectors.map(|(address, _)| address).collect())
    }

    /// Validates the protector that has become invalid since `find`, if there is exactly one.
    pub fn restore_protector(self) {
        // SAFETY: `find` has read the same addresses, whose pointers a collection updates.
        let cells = self
            .0
            .into_iter()
            .map(|address| unsafe { read_root(address) });
        let invalid_cells: Vec<_> = cells
            .filter(|cell| cell.read_field(CELL_VALUE_INDEX) == INVALID)
            .collect();
        if let [cell] = invalid_cells[..] {
            cell.write_small_integer(CELL_VALUE_INDEX, VALID);
        }
    }
}
