//! The labels of a campaign, such as its commit and branch.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_LABEL_COUNT, MAX_LABEL_KEY_BYTES, MAX_LABEL_VALUE_BYTES};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LabelError {
    #[error("there are {0} labels; the limit is {MAX_LABEL_COUNT}")]
    TooMany(usize),
    #[error(
        "the label key {0:?} must have 1 to {MAX_LABEL_KEY_BYTES} ASCII letters, digits or characters of \"_-./\""
    )]
    InvalidKey(String),
    #[error(
        "the value of the label {key} has {size_bytes} bytes; the limit is {MAX_LABEL_VALUE_BYTES}"
    )]
    LongValue { key: String, size_bytes: usize },
    #[error("the value of the label {key} has the control character {character:?}")]
    ControlCharacter { key: String, character: char },
    #[error("the label {0} is given with two values")]
    RepeatedKey(String),
}

/// Keys with their values. A decoded value is valid only after [`Labels::validate`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Labels(BTreeMap<String, String>);

impl Labels {
    pub fn from_pairs(
        pairs: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, LabelError> {
        let mut labels = Self::default();
        for (key, value) in pairs {
            validate_label(&key, &value)?;
            if labels.get(&key).is_some_and(|other| other != value) {
                return Err(LabelError::RepeatedKey(key));
            }
            labels.0.insert(key, value);
        }
        labels.validate()?;
        Ok(labels)
    }

    pub fn validate(&self) -> Result<(), LabelError> {
        if self.0.len() > MAX_LABEL_COUNT {
            return Err(LabelError::TooMany(self.0.len()));
        }
        self.iter()
            .try_for_each(|(key, value)| validate_label(key, value))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.0.get(key).map(String::as_str)
    }

    /// The keys ascend.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(key, value)| (&**key, &**value))
    }

    pub fn contains_all(&self, other: &Self) -> bool {
        other
            .iter()
            .all(|(key, value)| self.get(key) == Some(value))
    }
}

impl From<Labels> for BTreeMap<String, String> {
    fn from(labels: Labels) -> Self {
        labels.0
    }
}

impl fmt::Display for Labels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pairs = self.iter().map(|(key, value)| format!("{key}={value}"));
        formatter.write_str(&Vec::from_iter(pairs).join(" "))
    }
}

fn validate_label(key: &str, value: &str) -> Result<(), LabelError> {
    let is_key_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_-./".contains(&byte);
    if !(1..=MAX_LABEL_KEY_BYTES).contains(&key.len()) || !key.bytes().all(is_key_byte) {
        // The error repeats the key, which may be of any length.
        let end = key.floor_char_boundary(2 * MAX_LABEL_KEY_BYTES);
        return Err(LabelError::InvalidKey(key[..end].to_owned()));
    }
    let key = key.to_owned();
    let size_bytes = value.len();
    if size_bytes > MAX_LABEL_VALUE_BYTES {
        return Err(LabelError::LongValue { key, size_bytes });
    }
    match value.chars().find(|character| character.is_control()) {
        Some(character) => Err(LabelError::ControlCharacter { key, character }),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_labels(pairs: &[(&str, &str)]) -> Result<Labels, LabelError> {
        Labels::from_pairs(pairs.iter().map(|&(key, value)| (key.into(), value.into())))
    }

    #[test]
    fn labels_at_each_limit_are_valid_and_those_beyond_it_are_not() {
        let key = "k".repeat(MAX_LABEL_KEY_BYTES);
        let value = "é".repeat(MAX_LABEL_VALUE_BYTES / 2);
        assert!(create_labels(&[(&key, &value), ("ci/job", ""), ("ci/job", "")]).is_ok());
        for pairs in [
            &[(&*format!("{key}k"), "")][..],
            &[("", "main")],
            &[("a b", "main")],
            &[("branch", &format!("{value}x"))],
            &[("branch", "main\r")],
            &[("branch", "\u{9b}31m")],
            &[("branch", "main"), ("branch", "next")],
        ] {
            assert!(create_labels(pairs).is_err(), "{pairs:?}");
        }
        let create_pairs = |count| (0..count).map(|index| (format!("k{index}"), String::new()));
        assert!(Labels::from_pairs(create_pairs(MAX_LABEL_COUNT)).is_ok());
        assert_eq!(
            Labels::from_pairs(create_pairs(MAX_LABEL_COUNT + 1)),
            Err(LabelError::TooMany(MAX_LABEL_COUNT + 1))
        );
    }
}
