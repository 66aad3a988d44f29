//! Turns the edits of a text into operations, and keeps what it takes to undo them.

use std::collections::BTreeMap;
use std::ops::Range;

use syncsim::model::rich_text::{MarkText, Marks};

use crate::options::{Bug, Design, Options};
use crate::text::{Anchor, MarkRange, OperationId, Run, TextOperation, VisibleWord, WordId};

/// What an edit replaced.
enum UndoEntry {
    /// The indexes that its words had at first.
    Insertion(Range<usize>),
    /// Each deleted word, as a run that follows its tombstone.
    Deletion(Vec<Run>),
    Mark(String, Vec<(WordId, Option<String>)>),
}

/// The state of a replica's own edits. It is only in memory, like an editor's undo history.
pub struct Author {
    options: Options,
    undo_stack: Vec<(OperationId, UndoEntry)>,
    /// The copy that an undo has made of each deleted word. Earlier entries of the stack apply to that.
    copies: BTreeMap<WordId, WordId>,
}

/// Returns the index of the word at the byte `offset`.
fn find_word_index(words: &[VisibleWord<'_>], offset: usize) -> usize {
    let mut end = 0;
    let earlier_words = words.iter().take_while(|word| {
        end += word.text.len();
        end <= offset
    });
    earlier_words.count()
}

impl Author {
    pub fn new(options: Options) -> Self {
        Self {
            options,
            undo_stack: Vec::new(),
            copies: BTreeMap::new(),
        }
    }

    pub fn insert_text(
        &mut self,
        id: OperationId,
        words: &[VisibleWord<'_>],
        offset: usize,
        text: &str,
    ) -> TextOperation {
        let index = find_word_index(words, offset);
        let left = words[..index].last();
        let mut marks = Marks::new();
        if let (Design::Attributes, Some(left)) = (self.options.design, left) {
            marks = left.copy_marks();
            let is_inside_link = words
                .get(index)
                .is_some_and(|right| right.copy_marks().get("link") == marks.get("link"));
            if !is_inside_link || self.options.has_bug(Bug::InsertionSplitsLink) {
                marks.remove("link");
            }
        }
        let indexes = index..index + text.split_inclusive(' ').count();
        self.undo_stack.push((id, UndoEntry::Insertion(indexes)));
        TextOperation::Insert(vec![Run {
            left_word: left.map(|word| word.id),
            text: text.into(),
            marks,
        }])
    }

    pub fn delete_text(
        &mut self,
        id: OperationId,
        words: &[VisibleWord<'_>],
        bytes: Range<usize>,
    ) -> TextOperation {
        let words = &words[find_word_index(words, bytes.start)..find_word_index(words, bytes.end)];
        let runs = words.iter().map(|word| Run {
            left_word: Some(word.id),
            text: word.text.into(),
            marks: word.copy_marks(),
        });
        self.undo_stack
            .push((id, UndoEntry::Deletion(runs.collect())));
        TextOperation::Delete(words.iter().map(|word| word.id).collect())
    }

    pub fn mark_text(
        &mut self,
        id: OperationId,
        words: &[VisibleWord<'_>],
        edit: &MarkText,
    ) -> TextOperation {
        let [start, end] =
            [edit.start, edit.end].map(|offset| find_word_index(words, offset.bytes));
        let name = edit.name.clone();
        let marked_words = words[start..end].iter();
        let old_values = marked_words
            .clone()
            .map(|word| (word.id, word.copy_marks().remove(&name)));
        self.undo_stack
            .push((id, UndoEntry::Mark(name.clone(), old_values.collect())));
        if self.options.design == Design::Attributes {
            let values = marked_words.map(|word| (word.id, edit.value.clone()));
            return TextOperation::MarkWords(name, values.collect());
        }
        // Bold text grows at its end, and a link does not.
        let end_anchor = if name == "link" && edit.value.is_some() {
            Anchor::After(words[end - 1].id)
        } else {
            words
                .get(end)
                .map_or(Anchor::End, |word| Anchor::Before(word.id))
        };
        TextOperation::MarkRange(MarkRange {
            ends: [Anchor::Before(words[start].id), end_anchor],
            name,
            value: edit.value.clone(),
        })
    }

    /// Returns `None` if there is nothing to undo.
    pub fn undo_edit(
        &mut self,
        id: OperationId,
        words: &[VisibleWord<'_>],
    ) -> Option<TextOperation> {
        let (undone_id, entry) = self.undo_stack.pop()?;
        let options = self.options;
        Some(match entry {
            _ if options.design == Design::Ranges => TextOperation::Disable(undone_id),
            UndoEntry::Insertion(indexes) if options.has_bug(Bug::UndoUsesStaleRange) => {
                let words = words.iter().take(indexes.end).skip(indexes.start);
                TextOperation::Delete(words.map(|word| word.id).collect())
            }
            UndoEntry::Insertion(indexes) => {
                let ids = (0..indexes.len() as u32)
                    .map(|index| self.find_latest_copy((undone_id, index)));
                TextOperation::Delete(ids.collect())
            }
            UndoEntry::Deletion(mut runs) => {
                for (index, run) in (0..).zip(&mut runs) {
                    self.copies.insert(run.left_word?, (id, index));
                    if options.has_bug(Bug::UndoDropsMarks) {
                        run.marks.clear();
                    }
                }
                TextOperation::Insert(runs)
            }
            UndoEntry::Mark(name, old_values) => {
                let values = old_values.into_iter().map(|(word, value)| {
                    let value = value.filter(|_| !options.has_bug(Bug::UndoClearsMark));
                    (self.find_latest_copy(word), value)
                });
                TextOperation::MarkWords(name, values.collect())
            }
        })
    }

    fn find_latest_copy(&self, mut word: WordId) -> WordId {
        while let Some(&copy) = self.copies.get(&word) {
            word = copy;
        }
        word
    }
}
