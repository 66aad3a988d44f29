//! The order of a body in a read before settlement: each insertion lies between the two atoms that
//! its author saw next to it.

use std::ops::Range;

/// An atom next to an insertion.
#[derive(Clone, Copy)]
pub(super) struct Neighbor {
    pub atom: usize,
    /// The index of the atom's own insertion.
    pub insertion_index: usize,
}

pub(super) struct Insertion {
    pub cell: usize,
    pub atoms: Range<usize>,
    pub left: Option<Neighbor>,
    pub right: Option<Neighbor>,
}

/// Returns those of `insertions`, which are in execution order, that a read shows out of order.
/// `positions` has the position in that read of each atom.
///
/// An engine may put an insertion anywhere while it lacks the text around it. So an insertion is
/// checked only if the read shows some text of its neighbors' insertions, and of theirs in turn.
pub(super) fn list_misordered_insertions<'a>(
    insertions: &'a [Insertion],
    positions: &'a [Option<u32>],
) -> impl Iterator<Item = &'a Insertion> {
    let mut is_anchor = Vec::with_capacity(insertions.len());
    insertions.iter().filter(move |insertion| {
        let own_positions = &positions[insertion.atoms.clone()];
        let is_anchored = [insertion.left, insertion.right]
            .into_iter()
            .flatten()
            .all(|neighbor| is_anchor[neighbor.insertion_index]);
        let is_checked = is_anchored && own_positions.iter().any(Option::is_some);
        is_anchor.push(is_checked);
        let find_position = |neighbor: Option<Neighbor>| positions[neighbor?.atom];
        is_checked
            && !(find_position(insertion.left).into_iter())
                .chain(own_positions.iter().flatten().copied())
                .chain(find_position(insertion.right))
                .is_sorted()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Atoms 0 and 1 are inserted together, 2 between them, and 3 between 0 and 2.
    fn find_misordered_cell(shown_atoms: &[usize]) -> Option<usize> {
        let create_neighbor = |atom: usize| Neighbor {
            atom,
            insertion_index: atom.saturating_sub(1),
        };
        let insertions = [
            (0, 0..2, None, None),
            (1, 2..3, Some(0), Some(1)),
            (2, 3..4, Some(0), Some(2)),
        ]
        .map(|(cell, atoms, left, right)| Insertion {
            cell,
            atoms,
            left: left.map(create_neighbor),
            right: right.map(create_neighbor),
        });
        let mut positions = [None; 4];
        for (position, &atom) in (0..).zip(shown_atoms) {
            positions[atom] = Some(position);
        }
        let first = list_misordered_insertions(&insertions, &positions).next();
        first.map(|insertion| insertion.cell)
    }

    #[test]
    fn insertion_must_lie_between_the_neighbors_that_have_arrived() {
        let cases: [(&[usize], _); 7] = [
            (&[0, 3, 2, 1], None),
            (&[1, 0], Some(0)),
            (&[0, 1, 2], Some(1)),
            (&[2, 0], Some(1)),
            (&[0, 2, 3, 1], Some(2)),
            (&[0, 1, 3], None),
            (&[2, 3], None),
        ];
        for (shown_atoms, expected) in cases {
            assert_eq!(
                find_misordered_cell(shown_atoms),
                expected,
                "{shown_atoms:?}"
            );
        }
    }
}
