//! The history of a counter.
//!
//! Each amount is a power of 4 that one increment adds, or two under `repeat_increment`. So each
//! base-4 digit of the sum tells how often one amount was added.

use std::ops::Range;

use crate::id::EditId;
use crate::model::history::{ElementIndex, ElementSet, FailureKind, Report};

/// With this many amounts, the sum stays below 2^53.
const MAX_FIELD_DIGIT_COUNT: usize = 26;
/// With this many, it stays below 2^32.
const MAX_ELEMENT_DIGIT_COUNT: usize = 16;

pub(in crate::model) struct CounterHistory {
    max_digit_count: usize,
    increments: ElementSet,
    /// For each digit, its one or two increments.
    digits: Vec<Range<ElementIndex>>,
}

impl CounterHistory {
    pub fn for_field() -> Self {
        Self {
            max_digit_count: MAX_FIELD_DIGIT_COUNT,
            increments: ElementSet::default(),
            digits: Vec::new(),
        }
    }

    pub fn for_element() -> Self {
        Self {
            max_digit_count: MAX_ELEMENT_DIGIT_COUNT,
            ..Self::for_field()
        }
    }

    /// Returns the amount of the increment, or `None` if the counter has no digit left.
    pub fn record_increment(&mut self, edit: EditId) -> Option<u64> {
        (self.digits.len() < self.max_digit_count).then(|| {
            self.digits
                .push(self.increments.record_insertion(edit, 1, [None; 2]));
            compute_amount(self.digits.len() - 1)
        })
    }

    /// Like [`Self::record_increment`], but with the latest amount if only one increment has it.
    pub fn record_repeated_increment(&mut self, edit: EditId) -> Option<u64> {
        match self.digits.last_mut() {
            Some(elements) if elements.len() == 1 => {
                elements.end = self.increments.record_insertion(edit, 1, [None; 2]).end;
                Some(compute_amount(self.digits.len() - 1))
            }
            _ => self.record_increment(edit),
        }
    }

    /// Returns an increment of the lowest amount that two values add a different number of times.
    pub fn find_differing_increment(&self, first: u64, second: u64) -> Option<EditId> {
        let elements = self
            .digits
            .get((first ^ second).trailing_zeros() as usize / 2)?;
        Some(self.get_edit(elements.end - 1))
    }

    /// See [`ElementSet::list_known_edits`].
    pub fn list_known_edits(
        &self,
        reader: EditId,
        counter: u64,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let counts = self.count_increments(counter, |pair| {
            attribute_read(pair, reader, report).unwrap_or([0, 0])
        });
        self.increments.list_known_edits(reader, &counts, report)
    }

    /// See [`ElementSet::list_unseen_edits`].
    pub fn list_unseen_edits(
        &self,
        reader: EditId,
        counter: u64,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let counts = self.count_increments(counter, |pair| {
            attribute_read(pair, reader, report).unwrap_or([1, 1])
        });
        self.increments.list_unseen_edits(reader, &counts, report)
    }

    pub fn check_counter(&self, name: &str, counter: u64, report: &mut Report<'_>) {
        if counter >> (2 * self.digits.len()) != 0 {
            // The digits of such a sum, which may be negative, do not identify increments.
            return report.add(FailureKind::UnknownValue, &[], || {
                format!("its {name} is {counter}, which is more than all of its increments")
            });
        }
        let mut counts = self.count_increments(counter, |[first, second]| {
            let prefers_second = report.is_rejected(first)
                || (report.is_required(second) && !report.is_required(first));
            if prefers_second { [0, 1] } else { [1, 0] }
        });
        // An amount that is added four times carries into the next digit and leaves a 0.
        if let Some(index) = counts.iter().rposition(|&count| count > 1) {
            for (element, count) in (0..).zip(&mut counts[..index]) {
                if report.is_required(self.get_edit(element)) {
                    *count = (*count).max(1);
                }
            }
        }
        self.report_possible_carry(name, counter, &counts, report);
        self.increments
            .check_occurrences(&counts, report, &|element| {
                format!(
                    "the increment by {} ({name}: {counter})",
                    self.find_amount(element)
                )
            });
    }

    /// Returns how often `counter` has each increment. `attribute_one` gives the counts of two equal
    /// increments of which only one is present.
    fn count_increments(
        &self,
        counter: u64,
        attribute_one: impl Fn([EditId; 2]) -> [u32; 2],
    ) -> Vec<u32> {
        let mut counts = Vec::with_capacity(self.increments.get_element_count());
        for (index, elements) in self.digits.iter().enumerate() {
            match (elements.len(), (counter >> (2 * index)) as u32 % 4) {
                (1, digit) => counts.push(digit),
                (_, 1) => counts.extend(attribute_one(
                    [elements.start, elements.start + 1].map(|element| self.get_edit(element)),
                )),
                (_, digit) => counts.extend([digit / 2, digit.div_ceil(2)]),
            }
        }
        counts
    }

    /// A carry into the digit of an absent optional increment looks like a loss, so name both causes.
    fn report_possible_carry(
        &self,
        name: &str,
        counter: u64,
        counts: &[u32],
        report: &mut Report<'_>,
    ) {
        for (element, digits) in (0..).zip(counts.windows(2)) {
            let edit = self.get_edit(element);
            let next_edit = self.get_edit(element + 1);
            if digits == [0, 1] && report.is_required(edit) && !report.is_required(next_edit) {
                report.add(FailureKind::MissingEdit, &[edit, next_edit], || {
                    format!(
                        "its {name} is {counter}, so the increment by {} of {edit} is absent, or \
                         was applied 4 times while {next_edit} is absent",
                        self.find_amount(element)
                    )
                });
            }
        }
    }

    fn get_edit(&self, element: ElementIndex) -> EditId {
        self.increments.get_origin(element).0
    }

    fn find_amount(&self, element: ElementIndex) -> u64 {
        compute_amount(
            self.digits
                .partition_point(|elements| elements.end <= element),
        )
    }
}

/// Returns the counts of two equal increments, of which the author of `reader` read one, if it is
/// certain which.
fn attribute_read(
    [first, second]: [EditId; 2],
    reader: EditId,
    report: &Report<'_>,
) -> Option<[u32; 2]> {
    if report.was_executed_before(reader, second) || report.must_show_own_edit(first, reader) {
        Some([1, 0])
    } else {
        report.must_show_own_edit(second, reader).then_some([0, 1])
    }
}

fn compute_amount(digit_index: usize) -> u64 {
    1 << (2 * digit_index)
}
