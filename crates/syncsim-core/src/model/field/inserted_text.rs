//! The text of all insertions into one body. Comparing a read with it is cheaper than parsing each
//! of its atoms.

use std::ops::Range;

use super::atom::split_tokens;

const CHUNK_BYTES: usize = 16;

#[derive(Default)]
pub(super) struct InsertedText {
    text: String,
    /// For each atom, the offset in `text` of its end.
    atom_ends: Vec<usize>,
}

impl InsertedText {
    /// Returns the number of atoms in `text`.
    pub fn append_atoms(&mut self, text: &str) -> usize {
        let old_count = self.atom_ends.len();
        let mut end = self.text.len();
        for token in split_tokens(text) {
            end += token.len();
            self.atom_ends.push(end);
        }
        self.text.push_str(text);
        self.atom_ends.len() - old_count
    }

    pub fn get_atom(&self, atom: usize) -> &str {
        &self.text[self.get_start(atom)..self.atom_ends[atom]]
    }

    /// Returns the leading atoms of `candidates` with which `body` begins, and their length in bytes.
    /// `body` must begin with the first.
    pub fn match_prefix(&self, candidates: Range<usize>, body: &str) -> (Range<usize>, usize) {
        let start = self.get_start(candidates.start);
        let expected = &self.text[start..self.atom_ends[candidates.end - 1]];
        let end = start + count_equal_bytes(expected.as_bytes(), body.as_bytes());
        let ends = &self.atom_ends[candidates.clone()];
        let count = ends.partition_point(|&atom_end| atom_end <= end);
        let atoms = candidates.start..candidates.start + count;
        (atoms, ends[count - 1] - start)
    }

    fn get_start(&self, atom: usize) -> usize {
        atom.checked_sub(1)
            .map_or(0, |previous| self.atom_ends[previous])
    }
}

/// Returns the length of the common prefix.
fn count_equal_bytes(first: &[u8], second: &[u8]) -> usize {
    let chunks =
        (first.as_chunks::<CHUNK_BYTES>().0.iter()).zip(second.as_chunks::<CHUNK_BYTES>().0);
    let offset = CHUNK_BYTES * chunks.take_while(|(left, right)| left == right).count();
    let bytes = first[offset..].iter().zip(&second[offset..]);
    offset + bytes.take_while(|(left, right)| left == right).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_ends_at_the_last_whole_atom_of_its_candidates() {
        let mut text = InsertedText::default();
        assert_eq!(text.append_atoms("1a 1b 1c 1d 1e 1f 1g 1h "), 8);
        assert_eq!(text.append_atoms("2a "), 1);
        for (first, body, expected) in [
            (0, "1a 1b 1c 1d 1e 1f 1g 1h 2a ", (0..8, 24)),
            (0, "1a 1b 1c 1d 1e 1f 1h ", (0..6, 18)),
            (1, "1b 1c", (1..2, 3)),
        ] {
            assert_eq!(text.match_prefix(first..8, body), expected, "{body}");
        }
        assert_eq!(text.get_atom(8), "2a ");
    }
}
