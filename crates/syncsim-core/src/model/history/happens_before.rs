//! The happens-before relation among the writes to one unit of conflict.
//!
//! A write happens before another if the second one's process certainly knew the first:
//!
//! - It made the first write itself ([`Report::precedes_in_program_order`]).
//! - It read a value that only that write explains. If several writes explain a value, the process
//!   knows what all of their authors knew. A write explains no read that was made before it, or by
//!   a process that knew its replacement. Its own replacement counts only once it must be shown.
//! - It knew a write that the first happens before.
//!
//! The relation is derived at the end, when the ledger says which edits are required.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use super::Report;
use super::write_set::{WINDOW_WRITE_COUNT, WriteSet};
use crate::id::EditId;
use crate::index::ProcessIndex;

enum AccessKind {
    Read {
        value_index: usize,
        /// Whether an engine may also show the value while it holds back another write.
        is_blank: bool,
    },
    /// A read that showed the write with this index, whichever others have its value.
    IdentifiedRead(usize),
    Write,
}

/// The reads and writes of one unit, in execution order. Write 0 is the item's creation, which
/// happens before every other write.
pub struct AccessLog {
    accesses: Vec<(EditId, AccessKind)>,
    /// For each distinct value, the indexes of its writes, ascending.
    value_writes: Vec<Vec<usize>>,
    write_count: usize,
}

impl AccessLog {
    /// The creation writes the value with the index 0.
    pub fn new() -> Self {
        Self {
            accesses: Vec::new(),
            value_writes: vec![vec![0]],
            write_count: 1,
        }
    }

    pub fn record_read(&mut self, edit: EditId, value_index: usize, is_blank: bool) {
        // Every process knows the creation.
        if self.value_writes[value_index] != [0] {
            let kind = AccessKind::Read {
                value_index,
                is_blank,
            };
            self.accesses.push((edit, kind));
        }
    }

    /// Records that the author of `edit` read the write at `write_index`.
    pub fn record_identified_read(&mut self, edit: EditId, write_index: usize) {
        (self.accesses).push((edit, AccessKind::IdentifiedRead(write_index)));
    }

    /// `value_index` is that of an earlier write, or the next unused one.
    pub fn record_write(&mut self, edit: EditId, value_index: usize) {
        if value_index == self.value_writes.len() {
            self.value_writes.push(Vec::new());
        }
        self.value_writes[value_index].push(self.write_count);
        self.write_count += 1;
        self.accesses.push((edit, AccessKind::Write));
    }

    /// Returns the indexes of the writes of one value, ascending.
    pub fn get_value_writes(&self, value_index: usize) -> &[usize] {
        &self.value_writes[value_index]
    }

    /// Returns the edits whose authors read one value.
    pub fn list_readers(&self, value_index: usize) -> impl Iterator<Item = EditId> {
        self.accesses
            .iter()
            .filter_map(move |(edit, kind)| match kind {
                AccessKind::Read {
                    value_index: index, ..
                } if *index == value_index => Some(*edit),
                _ => None,
            })
    }
}

/// What one process certainly knows of a unit.
#[derive(Clone, Default)]
struct Knowledge {
    known: WriteSet,
    /// The known writes whose value it can no longer show.
    replaced: WriteSet,
}

impl Knowledge {
    /// Returns true if `other` added anything.
    fn merge(&mut self, other: &Self) -> bool {
        self.known.insert_all(&other.known) | self.replaced.insert_all(&other.replaced)
    }
}

/// The accesses so far of all starts of one of a client's processes.
#[derive(Default)]
struct ClientHistory {
    /// Its writes, each with its index and whether it is decisive.
    writes: Vec<(EditId, usize, bool)>,
    /// Each edit that changed what its process knows, with the result.
    changes: Vec<(EditId, Knowledge)>,
    /// Its decisive writes that its current process has, but need not show yet.
    pending_writes: VecDeque<(EditId, usize)>,
}

pub struct HappensBefore {
    /// For each write, what a process that shows it knows.
    writes: Vec<Knowledge>,
    clients: BTreeMap<ProcessIndex, ClientHistory>,
}

impl HappensBefore {
    /// `is_decisive` selects the writes, by index, that every replica which receives them applies
    /// permanently in place of all that happen before them.
    pub fn derive(
        log: &AccessLog,
        report: &Report<'_>,
        is_decisive: impl Fn(usize) -> bool,
    ) -> Self {
        let mut writes = vec![Knowledge::default()];
        writes[0].known.insert(0);
        let mut clients = BTreeMap::<ProcessIndex, ClientHistory>::new();
        for &(edit, ref kind) in &log.accesses {
            let Some(author) = report.find_process(edit) else {
                if matches!(kind, AccessKind::Write) {
                    writes.push(Knowledge::default());
                }
                continue;
            };
            let client = clients.entry(author).or_default();
            let last_change = client.changes.last();
            let current = last_change.filter(|change| report.has_same_process(change.0, edit));
            let mut has_changed = current.is_none();
            let mut knowledge = match current {
                Some(change) => change.1.clone(),
                None => {
                    let (knowledge, decisive_writes) =
                        recover_knowledge(client, edit, &writes, report);
                    client.pending_writes = decisive_writes;
                    knowledge
                }
            };
            let is_due = |write: &mut (EditId, usize)| report.is_due_before(write.0, edit);
            while let Some((_, index)) = client.pending_writes.pop_front_if(is_due) {
                has_changed |= knowledge.replaced.insert_all(&writes[index].replaced);
            }
            match *kind {
                AccessKind::Read {
                    value_index,
                    is_blank,
                } => {
                    let equal_writes = log.get_value_writes(value_index);
                    let learned = explain_read(equal_writes, is_blank, &knowledge, &writes);
                    has_changed |= knowledge.merge(&learned);
                }
                AccessKind::IdentifiedRead(index) => has_changed |= knowledge.merge(&writes[index]),
                AccessKind::Write => {
                    let index = writes.len();
                    let replaced = if is_decisive(index) {
                        client.pending_writes.push_back((edit, index));
                        knowledge.known.clone()
                    } else {
                        knowledge.replaced.clone()
                    };
                    knowledge.known.insert(index);
                    let known = knowledge.known.clone();
                    writes.push(Knowledge { known, replaced });
                    client.writes.push((edit, index, is_decisive(index)));
                    has_changed = true;
                }
            }
            if has_changed {
                client.changes.push((edit, knowledge));
            }
        }
        Self { writes, clients }
    }

    /// Returns true if the write at `first_index` happens before that at `second_index`.
    pub fn precedes(&self, first_index: usize, second_index: usize) -> bool {
        first_index < second_index
            && (first_index == 0 || self.writes[second_index].known.contains(first_index))
    }

    /// Returns the writes that the process of `edit` knew from its accesses up to that edit, which
    /// may be an edit of another unit.
    pub fn find_known_writes(
        &self,
        edit: EditId,
        report: &Report<'_>,
    ) -> Option<Cow<'_, WriteSet>> {
        let client = self.clients.get(&report.find_process(edit)?)?;
        let changes = &client.changes;
        let count = changes.partition_point(|change| !report.was_executed_before(edit, change.0));
        let (last_edit, knowledge) = changes[..count].last()?;
        Some(if report.has_same_process(*last_edit, edit) {
            Cow::Borrowed(&knowledge.known)
        } else {
            Cow::Owned(
                recover_knowledge(client, edit, &self.writes, report)
                    .0
                    .known,
            )
        })
    }
}

/// Returns what the process of `edit` knows from the writes of earlier processes of its `client`,
/// and the decisive ones of those writes.
fn recover_knowledge(
    client: &ClientHistory,
    edit: EditId,
    writes: &[Knowledge],
    report: &Report<'_>,
) -> (Knowledge, VecDeque<(EditId, usize)>) {
    let mut knowledge = writes[0].clone();
    let mut decisive_writes = VecDeque::new();
    for &(earlier_edit, index, is_decisive) in &client.writes {
        if report.precedes_in_program_order(earlier_edit, edit) {
            knowledge.known.insert(index);
            // A write that the engine skipped left nothing of what its author knew on the disk.
            if is_decisive {
                knowledge.known.insert_all(&writes[index].known);
                decisive_writes.push_back((earlier_edit, index));
            }
        }
    }
    (knowledge, decisive_writes)
}

/// Returns what `reader` knows whichever write it read. `equal_writes` are all writes of the value,
/// and `writes` are those that were made before the read.
fn explain_read(
    equal_writes: &[usize],
    is_blank: bool,
    reader: &Knowledge,
    writes: &[Knowledge],
) -> Knowledge {
    let earlier_writes =
        &equal_writes[..equal_writes.partition_point(|&index| index < writes.len())];
    let window_start = writes.len().saturating_sub(WINDOW_WRITE_COUNT);
    if earlier_writes[0] < window_start && (earlier_writes.len() > 1 || is_blank) {
        return Knowledge::default();
    }
    let mut explanations =
        (earlier_writes.iter().copied()).filter(|&index| !reader.replaced.contains(index));
    // Without an explanation the read went back to a replaced value, and shows nothing new.
    let Some(first_index) = explanations.next() else {
        return Knowledge::default();
    };
    let held_back_range = if is_blank {
        window_start..writes.len()
    } else {
        0..0
    };
    let held_back_writes = held_back_range.filter(|&index| !reader.known.contains(index));
    let mut learned = writes[first_index].clone();
    for index in explanations.chain(held_back_writes) {
        learned.known.intersect_with(&writes[index].known);
        learned.replaced.intersect_with(&writes[index].replaced);
    }
    learned
}
