//! The `isolation` oracle: no client receives a value of a notebook that it may not read.
//!
//! The harness does not know an engine's encoding. It searches the delivered bytes for the values that
//! only one edit writes, such as `title-12`, and counts those that it finds for a member. So an
//! encoding that hides them leaves the check untested.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::id::{ClientId, EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::membership::Memberships;
use crate::plan::Plan;
use crate::result::{Oracle, Violation, Witness};
use crate::time::VirtualTime;

/// A shorter value could occur in binary data by chance.
const MIN_VALUE_BYTES: usize = 7;
/// Only the end of a longer value is compared.
pub(crate) const MAX_VALUE_BYTES: usize = 32;

/// A hyphen and the digits that follow it.
struct Suffix {
    edit: EditId,
    start: usize,
    end: usize,
}

/// Returns the index of the first hyphen. It tests eight bytes at a time.
#[inline]
fn find_hyphen(bytes: &[u8]) -> Option<usize> {
    const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);
    let (words, tail) = bytes.as_chunks::<8>();
    for (index, &word) in words.iter().enumerate() {
        let difference = u64::from_le_bytes(word) ^ u64::from_le_bytes([b'-'; 8]);
        // The lowest set bit is in the first byte of `difference` that is 0.
        let matches = difference.wrapping_sub(LOW_BITS) & !difference & (LOW_BITS << 7);
        if matches != 0 {
            return Some(8 * index + matches.trailing_zeros() as usize / 8);
        }
    }
    Some(8 * words.len() + tail.iter().position(|&byte| byte == b'-')?)
}

fn list_suffixes(bytes: &[u8]) -> impl Iterator<Item = Suffix> {
    let mut end = 0;
    std::iter::from_fn(move || {
        loop {
            let start = end + find_hyphen(&bytes[end..])?;
            end = start + 1;
            let mut number = 0_u32;
            while let Some(digit) = bytes.get(end).filter(|byte| byte.is_ascii_digit()) {
                number = (number.saturating_mul(10)).saturating_add(u32::from(digit - b'0'));
                end += 1;
            }
            if end > start + 1 {
                let edit = EditId(number);
                return Some(Suffix { edit, start, end });
            }
        }
    })
}

/// Returns true if quotes or a length prefix show that `range` of `bytes` is a whole string.
fn is_delimited(bytes: &[u8], range: Range<usize>) -> bool {
    const MESSAGE_PACK_STRING_TAG: u8 = 0xa0;
    let length = range.len() as u8;
    match bytes[..range.start].last() {
        Some(b'"') => bytes.get(range.end) == Some(&b'"'),
        Some(&prefix) => prefix == length || prefix == MESSAGE_PACK_STRING_TAG | length,
        None => false,
    }
}

/// The state against which a delivery is judged.
#[derive(Clone, Copy)]
pub(crate) struct Delivery<'a> {
    pub receiver: ClientId,
    pub time: VirtualTime,
    pub ledger: &'a Ledger,
    pub memberships: &'a Memberships,
}

pub(crate) struct IsolationOracle {
    /// By client ID, the ascending notebooks that the plan lists for a client that lacks any. It is
    /// empty if there is no such client.
    partial_members: Vec<Option<Vec<NotebookId>>>,
    /// By the ID of the edit that first wrote them.
    values: Vec<Vec<Box<[u8]>>>,
    /// The values that were found in deliveries.
    pub found_value_count: u64,
    /// The first one. It is reported after the oracles that judge the final state.
    pub violation: Option<Box<Violation>>,
}

impl IsolationOracle {
    pub fn new(plan: &Plan) -> Self {
        let notebooks: BTreeSet<_> = (plan.clients.iter())
            .flat_map(|client| &client.notebooks)
            .collect();
        let mut partial_members = Vec::new();
        for client in
            (plan.clients.iter()).filter(|client| client.notebooks.len() < notebooks.len())
        {
            let index = client.id.0 as usize;
            partial_members.resize(partial_members.len().max(index + 1), None);
            partial_members[index] = Some(client.notebooks.clone());
        }
        Self {
            partial_members,
            values: Vec::new(),
            found_value_count: 0,
            violation: None,
        }
    }

    /// Records the values in `json`, the encoding of `edit`, that end with its ID.
    pub fn record_edit(&mut self, edit: EditId, json: &[u8]) {
        for suffix in list_suffixes(json).filter(|suffix| suffix.edit == edit) {
            let word = json[..suffix.start].iter().rev();
            let word_length = word.take_while(|byte| byte.is_ascii_alphabetic()).count();
            let length = (word_length + suffix.end - suffix.start).min(MAX_VALUE_BYTES);
            if length >= MIN_VALUE_BYTES {
                let index = edit.0 as usize;
                (self.values).resize(self.values.len().max(index + 1), Vec::new());
                self.values[index].push(json[suffix.end - length..suffix.end].into());
            }
        }
    }

    /// Judges `bytes`, which a client has received.
    pub fn check_delivery(&mut self, delivery: Delivery<'_>, bytes: &[u8]) {
        if bytes.len() < MIN_VALUE_BYTES || !self.needs_search(delivery) {
            return;
        }
        for Suffix { edit, end, .. } in list_suffixes(bytes) {
            let mut values = self.values.get(edit.0 as usize).into_iter().flatten();
            let Some(value) = values.find(|value| bytes[..end].ends_with(value)) else {
                continue;
            };
            self.found_value_count += 1;
            if !self.is_readable(delivery, edit)
                && (is_delimited(bytes, end - value.len()..end)
                    || !self.is_ambiguous(delivery, value))
            {
                self.violation = Some(create_violation(delivery, edit, value));
                return;
            }
        }
    }

    /// A member of every notebook may read any value. Its deliveries are searched only until one shows
    /// that the encoding reveals values, and only once some client has been no member.
    fn needs_search(&self, delivery: Delivery<'_>) -> bool {
        let has_outsider = !self.partial_members.is_empty() || delivery.memberships.has_changed();
        has_outsider
            && self.violation.is_none()
            && (self.found_value_count == 0
                || self.find_partial_membership(delivery.receiver).is_some()
                || delivery.memberships.has_exclusion(delivery.receiver))
    }

    fn find_partial_membership(&self, client: ClientId) -> Option<&[NotebookId]> {
        self.partial_members.get(client.0 as usize)?.as_deref()
    }

    /// Returns true if the receiver made `edit`, or has been a member of its notebook since.
    fn is_readable(&self, delivery: Delivery<'_>, edit: EditId) -> bool {
        let index = (delivery.ledger.find_index(edit)).expect("a recorded edit is in the ledger");
        let record = &delivery.ledger.get_records()[index];
        let notebooks = self.find_partial_membership(delivery.receiver);
        let is_listed = notebooks.is_none_or(|list| list.binary_search(&record.notebook).is_ok());
        let membership = (delivery.memberships).get_membership(delivery.receiver, record.notebook);
        record.client == delivery.receiver
            || is_listed
                && (!membership.is_excluded() || index < membership.revoked_edit_count as usize)
    }

    /// Returns true if `value` may be a readable value that is cut off, or that a digit follows.
    fn is_ambiguous(&self, delivery: Delivery<'_>, value: &[u8]) -> bool {
        (0..).zip(&self.values).any(|(id, others)| {
            (others.iter()).any(|other| other.starts_with(value) || value.starts_with(other))
                && self.is_readable(delivery, EditId(id))
        }) || self.may_extend_short_value(delivery, value)
    }

    /// Values below [`MIN_VALUE_BYTES`] are not recorded, so any readable edit may have written one.
    fn may_extend_short_value(&self, delivery: Delivery<'_>, value: &[u8]) -> bool {
        let mut suffixes = (1..MIN_VALUE_BYTES).flat_map(|length| list_suffixes(&value[..length]));
        suffixes.any(|Suffix { edit, .. }| {
            delivery.ledger.get_record(edit).is_some() && self.is_readable(delivery, edit)
        })
    }
}

pub(crate) fn report_revoked_item(
    client: ClientId,
    notebook: NotebookId,
    item: ItemId,
) -> Box<Violation> {
    let message = format!(
        "{client} still shows {item} after settling, although it is no member of {notebook} and the \
         contract has `hides_revoked_notebooks`"
    );
    let mut violation = Violation::new(Oracle::Isolation, "revoked_item", message);
    violation.witness = Witness {
        edit: None,
        notebook: Some(notebook),
        item: Some(item),
        clients: vec![client],
    };
    violation
}

fn create_violation(delivery: Delivery<'_>, edit: EditId, value: &[u8]) -> Box<Violation> {
    let record = (delivery.ledger.get_record(edit)).expect("a recorded edit is in the ledger");
    let message = format!(
        "{} received the value {:?} of {edit} at {}, although it has been no member of {} since that edit",
        delivery.receiver,
        String::from_utf8_lossy(value),
        delivery.time,
        record.notebook
    );
    let mut violation = Violation::new(Oracle::Isolation, "leaked_value", message);
    violation.witness = Witness {
        edit: Some(edit),
        notebook: Some(record.notebook),
        item: None,
        clients: vec![delivery.receiver, record.client],
    };
    violation.details.push(record.describe_history());
    violation
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::ProcessIndex;
    use crate::ledger::{EditRecord, Requirement};

    const RECEIVER: ClientId = ClientId(1);

    /// The edits 1, 45 and 678 are in the receiver's notebook, and 12, 67 and 90 are not.
    fn is_reported(bytes: &[u8]) -> bool {
        let mut oracle = IsolationOracle {
            partial_members: vec![None, Some(vec![NotebookId(0)])],
            values: Vec::new(),
            found_value_count: 0,
            violation: None,
        };
        let mut ledger = Ledger::default();
        for (id, notebook) in [(1, 0), (12, 1), (45, 0), (67, 1), (90, 1), (678, 0)] {
            ledger.insert_record(EditRecord {
                id: EditId(id),
                client: ClientId(0),
                process: ProcessIndex::default(),
                notebook: NotebookId(notebook),
                time: VirtualTime(0),
                wall_clock_micros: 0,
                is_queued: false,
                waiting_wall_clock_micros: None,
                start_count: 1,
                disk_replacement_count: 0,
                acknowledged_local_at: None,
                acknowledged_backend_at: None,
                rejected_at: None,
                requirement: Requirement::Required,
                exemption: None,
                replica_generation: 0,
            });
            oracle.record_edit(
                EditId(id),
                format!(r#"{{"title":"title-{id}"}}"#).as_bytes(),
            );
        }
        let delivery = Delivery {
            receiver: RECEIVER,
            time: VirtualTime(0),
            ledger: &ledger,
            memberships: &Memberships::default(),
        };
        oracle.check_delivery(delivery, bytes);
        oracle.violation.is_some()
    }

    #[test]
    fn first_hyphen_is_found_at_any_index_among_any_bytes() {
        for filler in (0..=u8::MAX).filter(|&byte| byte != b'-') {
            let mut bytes = [filler; 21];
            assert_eq!(find_hyphen(&bytes), None);
            for index in (0..bytes.len()).rev() {
                bytes[index] = b'-';
                assert_eq!(find_hyphen(&bytes), Some(index));
            }
        }
    }

    #[test]
    fn only_bytes_that_no_readable_value_explains_are_reported() {
        for (bytes, expected) in [
            (&b"..title-90.."[..], true),
            (b"\"title-12\"", true),
            (b"\x08title-12\x00", true),
            (b"\xa8title-67", true),
            (b"\"title-45\"", false),
            (b"other-90", false),
            // `title-1`, followed by a byte that is a digit.
            (b"\x07title-12", false),
            // The start of `title-678`.
            (b"\"title-67", false),
            (b"\x09title-67\r\n", false),
        ] {
            assert_eq!(is_reported(bytes), expected, "{}", bytes.escape_ascii());
        }
    }
}
