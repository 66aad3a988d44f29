//! Gives the engine other values than the model, for the control run of the `isolation` oracle.
//!
//! A binary message can spell a value by chance: the column name `comment` and the integers 45 and 54 are
//! `comment-6`. If the engine gets `commenK-6` instead, a leak has that spelling, and such a match does not.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::suffix::{Suffix, list_suffixes, list_values};
use crate::id::EditId;

#[derive(Default)]
pub(crate) struct ValueRenamer {
    /// The values that only one edit writes, in the model's spelling.
    values: BTreeMap<EditId, Vec<Vec<u8>>>,
    /// Whether a conversion has failed, or a client has shown a value in the model's spelling.
    pub has_failed: bool,
}

impl ValueRenamer {
    /// Records the values of `edit`, and returns its encoding `json` with all recorded values renamed.
    pub fn rename_values(&mut self, edit: EditId, json: &[u8]) -> Vec<u8> {
        let values = list_values(json, edit).map(<[u8]>::to_vec);
        self.values.insert(edit, values.collect());
        let mut renamed = json.to_vec();
        for suffix in list_suffixes(json).filter(|suffix| self.is_value(json, suffix)) {
            swap_last_letter(&mut renamed, &suffix);
        }
        renamed
    }

    /// Gives the values in `item`, which a client has returned, the model's spelling.
    pub fn restore_values<T: Serialize + DeserializeOwned>(&mut self, item: &mut T) {
        let Ok(json) = serde_json::to_vec(item) else {
            self.has_failed = true;
            return;
        };
        let mut restored = json.clone();
        for suffix in list_suffixes(&json) {
            self.has_failed |= self.is_value(&json, &suffix);
            swap_last_letter(&mut restored, &suffix);
            if !self.is_value(&restored, &suffix) {
                swap_last_letter(&mut restored, &suffix);
            }
        }
        if restored != json {
            self.replace_value(item, &restored);
        }
    }

    /// Replaces `value` with the one that `json` encodes.
    pub fn replace_value<T: DeserializeOwned>(&mut self, value: &mut T, json: &[u8]) {
        match serde_json::from_slice(json) {
            Ok(parsed) => *value = parsed,
            Err(_) => self.has_failed = true,
        }
    }

    fn is_value(&self, json: &[u8], suffix: &Suffix) -> bool {
        let mut values = self.values.get(&suffix.edit).into_iter().flatten();
        values.any(|value| json[..suffix.end].ends_with(value))
    }
}

/// Replaces the letter before `suffix`; a second call restores it. The result depends on the number of
/// digits, so that no renamed value is a prefix of another, as `title-1` is of `title-12`.
fn swap_last_letter(bytes: &mut [u8], suffix: &Suffix) {
    const LETTER_COUNT: usize = 26;
    let Some(letter) = (bytes[..suffix.start].last_mut()).filter(|byte| byte.is_ascii_alphabetic())
    else {
        return;
    };
    let index = usize::from(letter.to_ascii_lowercase() - b'a');
    let digit_count = suffix.end - suffix.start - 1;
    // The sum of both indexes is odd, so a change of case does not restore the letter.
    let new_index = (LETTER_COUNT + 2 * digit_count + 1 - index) % LETTER_COUNT;
    let first_letter = if letter.is_ascii_lowercase() {
        b'A'
    } else {
        b'a'
    };
    *letter = first_letter + new_index as u8;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renamed_value_differs_in_any_case_and_is_restored() {
        for letter in ('a'..='z').chain('A'..='Z') {
            for id in [1, 12, 123, 1_234, 12_345] {
                let value = format!("field{letter}-{id}");
                let mut renamer = ValueRenamer::default();
                let json = renamer.rename_values(EditId(id), format!("{value:?}").as_bytes());
                let mut renamed: String = serde_json::from_slice(&json).unwrap();
                assert!(!renamed.eq_ignore_ascii_case(&value), "{value}");
                renamer.restore_values(&mut renamed);
                assert_eq!((renamed, renamer.has_failed), (value, false));
            }
        }
    }
}
