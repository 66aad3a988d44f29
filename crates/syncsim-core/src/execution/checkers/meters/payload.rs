//! What the delivered payloads tell about a livelock: their growth, and the edits that they contain.

use std::collections::{BTreeMap, BTreeSet};

use crate::index::ProcessIndex;

/// The growth of payloads is followed from this length on.
const MIN_LARGE_PAYLOAD_BYTES: usize = 64 << 10;
/// A payload may have this length, plus the two terms below.
const MAX_PAYLOAD_BYTES: u64 = 16 << 20;
const PAYLOAD_BYTES_PER_EDIT: u64 = 16 << 10;
const PAYLOAD_BYTES_PER_EDIT_BYTE: u64 = 64;
/// A longer payload fails if it is at least this many times the longest so far by a quarter, so a
/// large snapshot of constant size does not.
const MIN_GROWTH_COUNT: u32 = 3;
/// The part of an edit's JSON, and of a payload, that is searched.
const MAX_RECORDED_EDIT_BYTES: usize = 128;
const MAX_SEARCHED_PAYLOAD_BYTES: usize = 4096;
/// A value is recognized by its first bytes.
const MIN_VALUE_BYTES: usize = 5;
const MAX_VALUE_BYTES: usize = 8;

/// The number of payloads with a value of an edit, by their sender.
pub(crate) type ResendCounts = BTreeMap<ProcessIndex, u64>;

struct ValueSearch {
    values: BTreeSet<Vec<u8>>,
    counts: ResendCounts,
}

pub(crate) struct PayloadMeter {
    /// A shorter payload needs no call of `examine_payload`.
    pub(in crate::execution) min_examined_length: usize,
    /// One line for each edit: the start of its JSON.
    edit_lines: Vec<u8>,
    pub(super) max_admitted_length: u64,
    /// The length at which the next growth is counted.
    next_growth_length: usize,
    growth_count: u32,
    search: Option<ValueSearch>,
}

impl Default for PayloadMeter {
    fn default() -> Self {
        Self {
            min_examined_length: MIN_LARGE_PAYLOAD_BYTES,
            edit_lines: Vec::new(),
            max_admitted_length: MAX_PAYLOAD_BYTES,
            next_growth_length: MIN_LARGE_PAYLOAD_BYTES,
            growth_count: 0,
            search: None,
        }
    }
}

/// Returns true for a text such as `title-12` or `12a 12b`, which no protocol has as a constant.
fn is_distinctive(text: &[u8]) -> bool {
    text.len() >= MIN_VALUE_BYTES
        && text.iter().any(u8::is_ascii_digit)
        && text.iter().any(u8::is_ascii_lowercase)
        && text.iter().any(|byte| b"- ".contains(byte))
}

impl PayloadMeter {
    #[inline]
    pub(in crate::execution) fn record_edit(&mut self, json: &[u8]) {
        self.max_admitted_length +=
            PAYLOAD_BYTES_PER_EDIT + PAYLOAD_BYTES_PER_EDIT_BYTE * json.len() as u64;
        self.edit_lines
            .extend_from_slice(&json[..json.len().min(MAX_RECORDED_EDIT_BYTES)]);
        self.edit_lines.push(b'\n');
    }

    /// Starts to count the payloads that contain a value of an edit as it was written.
    pub(in crate::execution) fn begin_search(&mut self) {
        let lines = self.edit_lines.split(|&byte| byte == b'\n');
        let strings = lines.flat_map(|line| line.split(|&byte| byte == b'"').skip(1).step_by(2));
        let prefixes = strings.map(|text| &text[..text.len().min(MAX_VALUE_BYTES)]);
        self.search = Some(ValueSearch {
            values: prefixes
                .filter(|prefix| is_distinctive(prefix))
                .map(<[u8]>::to_vec)
                .collect(),
            counts: ResendCounts::new(),
        });
        self.min_examined_length = 0;
    }

    pub(in crate::execution) fn end_search(&mut self) -> ResendCounts {
        self.min_examined_length = self.next_growth_length;
        (self.search.take()).map_or_else(ResendCounts::new, |search| search.counts)
    }

    /// Returns true if `payload` has grown beyond what the edits can explain.
    pub(super) fn record_payload(&mut self, sender: ProcessIndex, payload: &[u8]) -> bool {
        if let Some(search) = &mut self.search {
            let searched = &payload[..payload.len().min(MAX_SEARCHED_PAYLOAD_BYTES)];
            let mut parts =
                (MIN_VALUE_BYTES..=MAX_VALUE_BYTES).flat_map(|length| searched.windows(length));
            if parts.any(|part| search.values.contains(part)) {
                *search.counts.entry(sender).or_default() += 1;
            }
        }
        if payload.len() < self.next_growth_length {
            return false;
        }
        self.growth_count += 1;
        self.next_growth_length = payload.len() / 4 * 5;
        if self.search.is_none() {
            self.min_examined_length = self.next_growth_length;
        }
        self.growth_count >= MIN_GROWTH_COUNT && payload.len() as u64 > self.max_admitted_length
    }
}
