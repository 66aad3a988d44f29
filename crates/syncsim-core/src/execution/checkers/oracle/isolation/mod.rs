//! The `isolation` oracle: no client receives a value of a notebook that it may not read, or
//! one that its author may not write.
//!
//! The harness does not know an engine's encoding. It searches the delivered bytes for the values that
//! only one edit writes, such as `title-12`, also in common encodings. A value that a client shows although
//! no delivery contained it proves that the search misses some messages, and the outputs say so.

mod decoding;
mod growth;
mod opacity;
mod renaming;
mod suffix;

use std::collections::BTreeSet;
use std::ops::Range;

use self::growth::{MessageGrowth, MessageSize};
pub(crate) use self::renaming::ValueRenamer;
pub(crate) use self::suffix::MIN_VALUE_BYTES;
use self::suffix::{MAX_VALUE_BYTES, Suffix, is_delimited, is_quoted, list_suffixes, list_values};
use crate::execution::checkers::membership::Memberships;
use crate::id::{ClientId, EditId, ItemId, NotebookId};
use crate::ledger::{EditRecord, Ledger};
use crate::plan::Plan;
use crate::result::{Oracle, Violation, Witness};
use crate::time::VirtualTime;

/// The most bytes that a value takes in a message.
pub(crate) const MAX_ENCODED_VALUE_BYTES: usize = MAX_VALUE_BYTES * decoding::MAX_EXPANSION;

const SEARCH_CACHE_SLOT_COUNT: usize = 256;

/// The state against which a delivery is judged.
#[derive(Clone, Copy)]
pub(crate) struct Delivery<'a> {
    pub receiver: ClientId,
    pub time: VirtualTime,
    pub ledger: &'a Ledger,
    pub memberships: &'a Memberships,
}

/// A value that only `edit` writes.
struct Value {
    edit: EditId,
    length: u8,
    bytes: [u8; MAX_VALUE_BYTES],
}

impl Value {
    fn get_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

/// A value in a message.
#[derive(Clone, Copy)]
struct Occurrence {
    edit: EditId,
    value_index: u32,
    /// Whether quotes or a length prefix delimit it.
    is_whole: bool,
    is_quoted: bool,
    /// Whether no further digit follows it.
    has_all_digits: bool,
}

/// One bit for each edit ID.
#[derive(Clone, Default)]
struct EditSet(Vec<u64>);

impl EditSet {
    fn insert(&mut self, edit: EditId) {
        let index = edit.0 as usize / 64;
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] |= 1 << (edit.0 % 64);
    }

    fn contains(&self, edit: EditId) -> bool {
        (self.0.get(edit.0 as usize / 64)).is_some_and(|word| word >> (edit.0 % 64) & 1 == 1)
    }
}

pub(crate) struct IsolationOracle {
    /// By client ID, the ascending notebooks that the plan lists for a client that lacks any. It is
    /// empty if there is no such client.
    partial_members: Vec<Option<Vec<NotebookId>>>,
    /// The values of one edit are adjacent.
    values: Vec<Value>,
    /// By the ID of the edit that first wrote them, their indexes in `values`.
    value_ranges: Vec<Range<u32>>,
    /// By client ID, for each client whose deliveries are all searched, the edits of which one had a
    /// value. These are the clients that are no member of some notebook at some time. It is empty if
    /// there is no such client.
    received_edits: Vec<Option<EditSet>>,
    /// The hashes of recent messages, with their values. A broadcast is searched once, and judged for each
    /// receiver. Bytes that preceded an edit have none of its values.
    search_cache: Vec<(Option<u64>, Vec<Occurrence>)>,
    /// The edits whose authors were no members, and may still be none.
    unauthorized_edits: Vec<EditId>,
    /// The values that were found in deliveries.
    pub found_value_count: u64,
    /// The deliveries to the clients of `received_edits` in which no value was found.
    pub valueless_message_count: u64,
    /// By client ID, as `received_edits`.
    message_growths: Vec<MessageGrowth>,
    /// Whether a part of a delivery looked compressed or encrypted, or deliveries grew with
    /// unreadable edits.
    pub has_opaque_message: bool,
    /// The first one. It is reported after the oracles that judge the final state.
    pub violation: Option<Box<Violation>>,
    /// Whether the value of `violation` is in quotes, so that it is no match by chance.
    pub is_violation_certain: bool,
    /// Whether a control run has shown that no match is a leak.
    pub ignores_matches: bool,
}

impl IsolationOracle {
    pub fn new(plan: &Plan) -> Self {
        let notebooks: BTreeSet<_> = (plan.clients.iter())
            .flat_map(|client| &client.notebooks)
            .collect();
        let mut partial_members = Vec::new();
        let mut searched_clients: BTreeSet<_> = (plan.steps.iter())
            .filter(|step| step.action.get_edit().is_none())
            .filter_map(|step| Some(step.action.as_kind().find_membership()?.0))
            .collect();
        for client in
            (plan.clients.iter()).filter(|client| client.notebooks.len() < notebooks.len())
        {
            let index = client.id.0 as usize;
            partial_members.resize(partial_members.len().max(index + 1), None);
            partial_members[index] = Some(client.notebooks.clone());
            searched_clients.insert(client.id);
        }
        let client_ids = 0..searched_clients.last().map_or(0, |client| client.0 + 1);
        let message_growths = vec![MessageGrowth::default(); client_ids.len()];
        let received_edits = client_ids
            .map(|id| {
                searched_clients
                    .contains(&ClientId(id))
                    .then(EditSet::default)
            })
            .collect();
        Self {
            partial_members,
            received_edits,
            unauthorized_edits: Vec::new(),
            values: Vec::new(),
            value_ranges: Vec::new(),
            search_cache: vec![Default::default(); SEARCH_CACHE_SLOT_COUNT],
            found_value_count: 0,
            valueless_message_count: 0,
            message_growths,
            has_opaque_message: false,
            violation: None,
            is_violation_certain: false,
            ignores_matches: false,
        }
    }

    /// Records the values in `json`, the encoding of `edit`, that end with its ID. `is_authorized` tells
    /// whether its author is a member.
    pub fn record_edit(&mut self, edit: EditId, json: &[u8], is_authorized: bool) {
        self.unauthorized_edits
            .extend((!is_authorized).then_some(edit));
        let start = self.values.len() as u32;
        for value in list_values(json, edit) {
            let mut bytes = [0; MAX_VALUE_BYTES];
            bytes[..value.len()].copy_from_slice(value);
            self.values.push(Value {
                edit,
                length: value.len() as u8,
                bytes,
            });
        }
        let index = edit.0 as usize;
        (self.value_ranges).resize(self.value_ranges.len().max(index + 1), 0..0);
        self.value_ranges[index] = start..self.values.len() as u32;
    }

    /// Judges `bytes`, which a client has received, and which `hash` identifies.
    pub fn check_delivery(&mut self, delivery: Delivery<'_>, bytes: &[u8], hash: u64) {
        if bytes.len() < MIN_VALUE_BYTES || !self.needs_search(delivery) {
            return;
        }

        let slot = hash as usize % SEARCH_CACHE_SLOT_COUNT;
        let (cached_hash, mut occurrences) = std::mem::take(&mut self.search_cache[slot]);
        if cached_hash != Some(hash) {
            occurrences.clear();
            let mut is_opaque = false;
            decoding::visit_decodings(bytes, &mut |decoded| {
                self.find_occurrences(decoded, &mut occurrences);
                is_opaque = is_opaque || (!self.has_opaque_message && opacity::is_opaque(decoded));
            });
            self.has_opaque_message |= is_opaque;
        }
        for &occurrence in &occurrences {
            self.check_occurrence(delivery, occurrence);
        }
        if self.is_searched(delivery.receiver) {
            self.record_message_size(delivery, bytes.len(), occurrences.len());
        }
        self.search_cache[slot] = (Some(hash), occurrences);
    }

    fn record_message_size(
        &mut self,
        delivery: Delivery<'_>,
        byte_count: usize,
        value_count: usize,
    ) {
        self.valueless_message_count += u64::from(value_count == 0);
        let records = delivery.ledger.get_records();
        let size = MessageSize {
            byte_count,
            value_count,
            edit_count: records.len(),
        };
        let index = delivery.receiver.0 as usize;
        let mut growth = self.message_growths[index];
        self.has_opaque_message |= growth.record_message(size, |indexes| {
            (records[indexes].iter()).all(|record| !self.is_readable(delivery, record.id))
        });
        self.message_growths[index] = growth;
    }

    /// Returns how many of the values in `json`, which `clients` show, were in none of their deliveries.
    pub fn count_undelivered_values(
        &self,
        clients: &[ClientId],
        json: &[u8],
        ledger: &Ledger,
    ) -> u64 {
        let receivers: Vec<_> = (clients.iter())
            .filter_map(|&client| Some((client, self.find_received_edits(client)?)))
            .collect();
        let count_receivers = |suffix: Suffix| {
            let author = get_record(ledger, suffix.edit).client;
            let lacks_value = |&&(client, edits): &&(ClientId, &EditSet)| {
                client != author && !edits.contains(suffix.edit)
            };
            receivers.iter().filter(lacks_value).count() as u64
        };
        list_suffixes(json)
            .filter(|suffix| self.find_value(json, suffix).is_some())
            .map(count_receivers)
            .sum()
    }

    /// Returns true if every delivery to `client` is searched.
    pub fn is_searched(&self, client: ClientId) -> bool {
        self.find_received_edits(client).is_some()
    }

    fn find_received_edits(&self, client: ClientId) -> Option<&EditSet> {
        self.received_edits.get(client.0 as usize)?.as_ref()
    }

    fn find_occurrences(&self, bytes: &[u8], occurrences: &mut Vec<Occurrence>) {
        occurrences.extend(list_suffixes(bytes).filter_map(|digits| {
            let digits_end = digits.end;
            let (Suffix { edit, end, .. }, value_index) = (digits.list_prefixes())
                .find_map(|suffix| self.find_value(bytes, &suffix).map(|index| (suffix, index)))?;
            let length = self.values[value_index as usize].get_bytes().len();
            Some(Occurrence {
                edit,
                value_index,
                is_whole: is_delimited(bytes, end - length..end),
                is_quoted: is_quoted(bytes, end - length..end),
                has_all_digits: end == digits_end,
            })
        }));
    }

    fn check_occurrence(&mut self, delivery: Delivery<'_>, occurrence: Occurrence) {
        let Occurrence { edit, is_whole, .. } = occurrence;
        let get_value = || self.values[occurrence.value_index as usize].get_bytes();
        if self.violation.is_none() && !self.ignores_matches {
            self.is_violation_certain = occurrence.is_quoted;
            if !self.is_readable(delivery, edit)
                && (is_whole
                    || occurrence.has_all_digits && !self.is_ambiguous(delivery, get_value()))
            {
                self.violation = Some(report_leaked_value(delivery, edit, get_value()));
            } else if is_whole
                && !self.unauthorized_edits.is_empty()
                && is_unauthorized(delivery, edit)
                && get_record(delivery.ledger, edit).client != delivery.receiver
            {
                self.violation = Some(report_unauthorized_write(delivery, edit, get_value()));
            }
        }
        self.found_value_count += 1;
        if let Some(Some(edits)) = self.received_edits.get_mut(delivery.receiver.0 as usize) {
            edits.insert(edit);
        }
    }

    /// Returns the index of the recorded value that ends with `suffix` of `bytes`.
    fn find_value(&self, bytes: &[u8], suffix: &Suffix) -> Option<u32> {
        let mut indexes = self.value_ranges.get(suffix.edit.0 as usize)?.clone();
        indexes
            .find(|&index| bytes[..suffix.end].ends_with(self.values[index as usize].get_bytes()))
    }

    /// A permanent member of every notebook may read any value. Its deliveries are searched only while an
    /// edit is unauthorized, and until one shows that the encoding reveals values.
    fn needs_search(&mut self, delivery: Delivery<'_>) -> bool {
        self.unauthorized_edits
            .retain(|&edit| is_unauthorized(delivery, edit));
        self.violation.is_none()
            && !self.received_edits.is_empty()
            && (self.found_value_count == 0
                || !self.unauthorized_edits.is_empty()
                || self.is_searched(delivery.receiver))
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
        self.values.iter().any(|other| {
            let bytes = other.get_bytes();
            (bytes.starts_with(value) || value.starts_with(bytes))
                && self.is_readable(delivery, other.edit)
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

fn get_record(ledger: &Ledger, edit: EditId) -> &EditRecord {
    ledger
        .get_record(edit)
        .expect("a recorded edit is in the ledger")
}

/// Returns true if the author of `edit` has been no member of its notebook at any time since.
fn is_unauthorized(delivery: Delivery<'_>, edit: EditId) -> bool {
    let record = get_record(delivery.ledger, edit);
    let membership = (delivery.memberships).get_membership(record.client, record.notebook);
    membership.is_excluded()
        && delivery.ledger.find_index(edit) >= Some(membership.revoked_edit_count as usize)
}

pub(crate) fn report_revoked_item(
    time: VirtualTime,
    client: ClientId,
    notebook: NotebookId,
    item: ItemId,
) -> Box<Violation> {
    let message = format!(
        "{client} still shows {item} at {time}, although it is no member of {notebook} and the \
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

fn report_leaked_value(delivery: Delivery<'_>, edit: EditId, value: &[u8]) -> Box<Violation> {
    create_violation("leaked_value", delivery.receiver, delivery, edit, value)
}

fn report_unauthorized_write(delivery: Delivery<'_>, edit: EditId, value: &[u8]) -> Box<Violation> {
    let author = get_record(delivery.ledger, edit).client;
    create_violation("unauthorized_write", author, delivery, edit, value)
}

fn create_violation(
    kind: &str,
    excluded_client: ClientId,
    delivery: Delivery<'_>,
    edit: EditId,
    value: &[u8],
) -> Box<Violation> {
    let record = get_record(delivery.ledger, edit);
    let message = format!(
        "{} received the value {:?} of {edit} at {}, although {excluded_client} has been no member of {} since that edit",
        delivery.receiver,
        String::from_utf8_lossy(value),
        delivery.time,
        record.notebook
    );
    let mut violation = Violation::new(Oracle::Isolation, kind, message);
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
    use crate::ledger::Requirement;

    const RECEIVER: ClientId = ClientId(1);

    /// The edits 1, 45 and 678 are in the receiver's notebook, and 12, 67 and 90 are not.
    fn is_reported(bytes: &[u8]) -> bool {
        let mut oracle = IsolationOracle {
            partial_members: vec![None, Some(vec![NotebookId(0)])],
            received_edits: (0..=RECEIVER.0)
                .map(|id| (id == RECEIVER.0).then(EditSet::default))
                .collect(),
            unauthorized_edits: Vec::new(),
            values: Vec::new(),
            value_ranges: Vec::new(),
            search_cache: vec![Default::default(); SEARCH_CACHE_SLOT_COUNT],
            found_value_count: 0,
            valueless_message_count: 0,
            message_growths: vec![MessageGrowth::default(); 2],
            has_opaque_message: false,
            violation: None,
            is_violation_certain: false,
            ignores_matches: false,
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
                excuse: None,
                replica_generation: 0,
            });
            oracle.record_edit(
                EditId(id),
                format!(r#"{{"title":"title-{id}"}}"#).as_bytes(),
                true,
            );
        }
        let delivery = Delivery {
            receiver: RECEIVER,
            time: VirtualTime(0),
            ledger: &ledger,
            memberships: &Memberships::default(),
        };
        // Their author gets the bytes first, so the receiver is judged from the cached search.
        let own_delivery = Delivery {
            receiver: ClientId(0),
            ..delivery
        };
        oracle.check_delivery(own_delivery, bytes, 1);
        assert!(oracle.violation.is_none());
        oracle.check_delivery(delivery, bytes, 1);
        oracle.violation.is_some()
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
