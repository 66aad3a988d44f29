//! A replicated text with marks. Its operations commute, once each has the words that it names.
//!
//! Its unit is a word with its trailing space, because every edit begins and ends between two.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim::model::rich_text::{Marks, Span};

use crate::options::{Bug, Options};

/// A Lamport timestamp and the ID of a replica.
pub type OperationId = (u64, u64);
/// The operation that inserted a word, and the word's index in it.
pub type WordId = (OperationId, u32);

/// A position between two words.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Anchor {
    Before(WordId),
    After(WordId),
    End,
}

/// Consecutive words with equal marks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    /// `None` for the start of the text.
    pub left_word: Option<WordId>,
    pub text: String,
    pub marks: Marks,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct MarkRange {
    pub ends: [Anchor; 2],
    pub name: String,
    pub value: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum TextOperation {
    Insert(Vec<Run>),
    Delete(Vec<WordId>),
    MarkRange(MarkRange),
    /// Gives the named mark of each word its own value.
    MarkWords(String, Vec<(WordId, Option<String>)>),
    Disable(OperationId),
}

struct Word {
    id: WordId,
    text: Box<str>,
    deletions: Vec<OperationId>,
    /// The latest write of each mark.
    attributes: BTreeMap<String, (OperationId, Option<String>)>,
}

pub struct VisibleWord<'a> {
    pub id: WordId,
    pub text: &'a str,
    pub marks: Marks,
}

#[derive(Default)]
pub struct Text {
    /// With the deleted ones.
    words: Vec<Word>,
    insertions: BTreeSet<OperationId>,
    ranges: BTreeMap<OperationId, MarkRange>,
    disabled_operations: BTreeSet<OperationId>,
}

impl Text {
    /// Returns true if the text has each word that `operation` names. A range is delivered in causal order.
    pub fn can_apply(&self, operation: &TextOperation) -> bool {
        let has_word = |id: &WordId| self.insertions.contains(&id.0);
        match operation {
            TextOperation::Insert(runs) => runs.iter().flat_map(|run| &run.left_word).all(has_word),
            TextOperation::Delete(ids) => ids.iter().all(has_word),
            TextOperation::MarkWords(_, values) => values.iter().all(|value| has_word(&value.0)),
            TextOperation::MarkRange(_) | TextOperation::Disable(_) => true,
        }
    }

    pub fn apply_operation(&mut self, id: OperationId, operation: &TextOperation) {
        match operation {
            TextOperation::Insert(runs) => {
                self.insertions.insert(id);
                let mut word_count = 0;
                for run in runs {
                    word_count += self.insert_run((id, word_count), run);
                }
            }
            TextOperation::Delete(ids) => {
                let ids = BTreeSet::from_iter(ids);
                for word in self.words.iter_mut().filter(|word| ids.contains(&word.id)) {
                    word.deletions.push(id);
                }
            }
            TextOperation::MarkRange(range) => _ = self.ranges.insert(id, range.clone()),
            TextOperation::MarkWords(name, values) => {
                let values = BTreeMap::from_iter(values.iter().cloned());
                for word in &mut self.words {
                    if let Some(value) = values.get(&word.id)
                        && word.attributes.get(name).is_none_or(|write| write.0 < id)
                    {
                        word.attributes.insert(name.clone(), (id, value.clone()));
                    }
                }
            }
            &TextOperation::Disable(other) => _ = self.disabled_operations.insert(other),
        }
    }

    fn find_index(&self, id: WordId) -> usize {
        let index = self.words.iter().position(|word| word.id == id);
        index.expect("an operation waits for its words")
    }

    /// Returns the number of words.
    fn insert_run(&mut self, (id, first_index): WordId, run: &Run) -> u32 {
        let start = run.left_word.map_or(0, |left| self.find_index(left) + 1);
        // As in RGA, the newer of two insertions after one word comes first.
        let index = start
            + self.words[start..]
                .iter()
                .take_while(|word| word.id.0 > id)
                .count();
        let attributes = run
            .marks
            .iter()
            .map(|(name, value)| (name.clone(), (id, Some(value.clone()))));
        let words = (first_index..)
            .zip(run.text.split_inclusive(' '))
            .map(|(index, text)| Word {
                id: (id, index),
                text: text.into(),
                deletions: Vec::new(),
                attributes: attributes.clone().collect(),
            });
        let old_count = self.words.len();
        self.words.splice(index..index, words);
        (self.words.len() - old_count) as u32
    }

    fn is_visible(&self, word: &Word) -> bool {
        let is_disabled = |id| self.disabled_operations.contains(id);
        !is_disabled(&word.id.0) && word.deletions.iter().all(is_disabled)
    }

    fn resolve_anchor(&self, anchor: Anchor, is_end: bool, options: Options) -> usize {
        let (id, offset) = match anchor {
            Anchor::Before(id) => (id, 0),
            Anchor::After(id) => (id, 1),
            Anchor::End => return self.words.len(),
        };
        let index = self.find_index(id);
        if is_end
            && options.has_bug(Bug::DeletedEndExtendsMark)
            && !self.is_visible(&self.words[index])
        {
            return self.words.len();
        }
        index + offset
    }

    pub fn list_visible_words(&self, options: Options) -> Vec<VisibleWord<'_>> {
        let mut words = Vec::from_iter(self.words.iter().map(|word| {
            let attributes = word.attributes.iter();
            let marks =
                attributes.filter_map(|(name, write)| Some((name.clone(), write.1.clone()?)));
            self.is_visible(word).then(|| VisibleWord {
                id: word.id,
                text: &word.text,
                marks: marks.collect(),
            })
        }));
        let mut ranges = Vec::from_iter(&self.ranges);
        ranges.retain(|(id, _)| !self.disabled_operations.contains(id));
        if options.has_bug(Bug::AuthorOrdersMarks) {
            ranges.sort_by_key(|(id, _)| id.1);
        }
        for (_, MarkRange { ends, name, value }) in ranges {
            let start = self.resolve_anchor(ends[0], false, options);
            let end = self.resolve_anchor(ends[1], true, options);
            for word in words[start..end].iter_mut().flatten() {
                match value {
                    Some(value) => word.marks.insert(name.clone(), value.clone()),
                    None => word.marks.remove(name),
                };
            }
        }
        words.into_iter().flatten().collect()
    }

    pub fn list_spans(&self, options: Options) -> impl Iterator<Item = Span> {
        self.list_visible_words(options)
            .into_iter()
            .map(|word| Span {
                text: word.text.into(),
                marks: word.marks,
            })
    }
}
