//! Atoms: the unique tokens of which a body consists.
//!
//! An atom is the number of its edit, its offset in the edit's run as letters, an optional
//! suffix and a space: `12a 12b `. So a reader sees which edit wrote any part of a body,
//! and the model finds the boundary nearest to any offset without parsing the body.

use crate::id::EditId;

/// Characters of 2, 3 and 4 UTF-8 bytes, and one that combines with the letter before it.
const NON_ASCII_SUFFIXES: [&str; 5] = ["😀", "é", "\u{301}", "𝄞", "世"];
/// Line ends, quotes, separators and metacharacters.
const SPECIAL_SUFFIXES: [&str; 9] = ["\n", "\"", "\r\n", "\\", "\t", "'", ",", "<&", "%"];
const TERMINATOR: u8 = b' ';
const LETTER_COUNT: u32 = 26;

/// The suffixes of the atoms of one insertion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::model) enum Alphabet {
    Plain,
    NonAscii,
    Special,
}

impl Alphabet {
    /// Returns the alphabet of the inserted `text`.
    pub fn from_text(text: &str) -> Self {
        let first_atom = split_tokens(text).next().and_then(Atom::parse);
        first_atom.map_or(Self::Plain, |atom| atom.alphabet)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::model) struct Atom {
    pub edit: EditId,
    pub offset: u32,
    pub alphabet: Alphabet,
}

impl Atom {
    /// Parses a token of [`split_tokens`]. Only the exact output of [`Atom::append_to`] parses.
    pub fn parse(token: &str) -> Option<Self> {
        let mut rest = token.as_bytes().strip_suffix(&[TERMINATOR])?;
        if matches!(rest, [b'0', b'0'..=b'9', ..]) || !rest.first()?.is_ascii_digit() {
            return None;
        }
        let mut edit = 0_u32;
        let mut ordinal = 0_u32;
        while let [digit @ b'0'..=b'9', tail @ ..] = rest {
            edit = edit.checked_mul(10)?.checked_add(u32::from(digit - b'0'))?;
            rest = tail;
        }
        while let [letter @ b'a'..=b'z', tail @ ..] = rest {
            let value = u32::from(letter - b'a') + 1;
            ordinal = ordinal.checked_mul(LETTER_COUNT)?.checked_add(value)?;
            rest = tail;
        }
        let atom = Self {
            edit: EditId(edit),
            offset: ordinal.checked_sub(1)?,
            alphabet: match rest.first() {
                None => Alphabet::Plain,
                Some(0..0x80) => Alphabet::Special,
                Some(_) => Alphabet::NonAscii,
            },
        };
        (rest.is_empty() || rest == atom.get_suffix().as_bytes()).then_some(atom)
    }

    pub fn append_to(self, text: &mut String) {
        append_digits(text, self.edit.0);
        self.append_remainder_to(text);
    }

    /// Returns the text of a run of at least `size_bytes`, with at least one atom, and their number.
    pub fn format_run(edit: EditId, size_bytes: usize, alphabet: Alphabet) -> (String, u32) {
        let mut text = String::with_capacity(size_bytes + 16);
        append_digits(&mut text, edit.0);
        let digit_count = text.len();
        let mut atom = Self {
            edit,
            offset: 0,
            alphabet,
        };
        loop {
            atom.append_remainder_to(&mut text);
            atom.offset += 1;
            if text.len() >= size_bytes {
                return (text, atom.offset);
            }
            text.extend_from_within(..digit_count);
        }
    }

    /// Appends what follows the number of the edit.
    fn append_remainder_to(self, text: &mut String) {
        append_letters(text, self.offset);
        text.push_str(self.get_suffix());
        text.push(TERMINATOR.into());
    }

    fn get_suffix(self) -> &'static str {
        let index = self.edit.0.wrapping_add(self.offset) as usize;
        match self.alphabet {
            Alphabet::Plain => "",
            Alphabet::NonAscii => NON_ASCII_SUFFIXES[index % NON_ASCII_SUFFIXES.len()],
            Alphabet::Special => SPECIAL_SUFFIXES[index % SPECIAL_SUFFIXES.len()],
        }
    }
}

fn append_digits(text: &mut String, number: u32) {
    if number >= 10 {
        append_digits(text, number / 10);
    }
    text.push((b'0' + (number % 10) as u8).into());
}

/// Appends `offset` in bijective base 26: `a` to `z`, then `aa`.
fn append_letters(text: &mut String, offset: u32) {
    if offset >= LETTER_COUNT {
        append_letters(text, offset / LETTER_COUNT - 1);
    }
    text.push((b'a' + (offset % LETTER_COUNT) as u8).into());
}

/// Splits any text, also a corrupt body, after each terminator.
pub(in crate::model) fn split_tokens(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let token;
        (token, text) = text.split_at(find_next_boundary(text, 1));
        (!token.is_empty()).then_some(token)
    })
}

/// Returns the last token boundary at or before the byte `offset`.
pub(in crate::model) fn find_previous_boundary(text: &str, offset: usize) -> usize {
    if offset >= text.len() {
        return text.len();
    }
    let mut before = text.as_bytes()[..offset].iter();
    (before.rposition(|&byte| byte == TERMINATOR)).map_or(0, |index| index + 1)
}

/// Returns the first token boundary at or after the byte `offset`, which is at least 1.
pub(in crate::model) fn find_next_boundary(text: &str, offset: usize) -> usize {
    let mut after = text.as_bytes().get(offset - 1..).unwrap_or_default().iter();
    (after.position(|&byte| byte == TERMINATOR)).map_or(text.len(), |index| offset + index)
}
