//! The payloads of messages in flight: short ones inline, the others in buffers that are reused.

use xxhash_rust::xxh3::xxh3_64;

/// A larger buffer is freed after use, so that one snapshot does not pin its memory.
const MAX_REUSED_CAPACITY: usize = 1024;
/// Heartbeats and acknowledgements, which are most of all messages, usually fit.
const MAX_INLINE_BYTES: usize = 7;
/// The last byte of the ID of a payload that is not inline.
const BUFFER_MARKER: u8 = u8::MAX;
/// About the memory that a message needs besides its payload.
const MESSAGE_OVERHEAD_BYTES: u64 = 64;

/// An inline payload with its length in the last byte, or a buffer's index in the first four bytes.
#[derive(Clone, Copy)]
pub(crate) struct PayloadId([u8; 8]);

impl PayloadId {
    #[inline(always)]
    fn new(content: u64, last_byte: u8) -> Self {
        Self((content | u64::from(last_byte) << 56).to_le_bytes())
    }

    /// Returns `None` if the payload is in a buffer.
    #[inline(always)]
    pub(crate) fn get_inline_bytes(&self) -> Option<&[u8]> {
        self.0[..MAX_INLINE_BYTES].get(..self.0[MAX_INLINE_BYTES].into())
    }

    #[inline(always)]
    fn get_buffer_index(self) -> u32 {
        u64::from_le_bytes(self.0) as u32
    }
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    hash: u64,
    /// The number of IDs that refer to it. A free buffer has none, and no bytes.
    reference_count: u32,
}

#[derive(Default)]
pub(crate) struct Payloads {
    buffers: Vec<Buffer>,
    /// The buffer of the latest insertion. The messages of a broadcast share it.
    latest_index: u32,
    free_indexes: Vec<u32>,
    backlog_bytes: u64,
}

impl Payloads {
    /// Returns about the memory of all messages that have not been delivered or dropped.
    #[inline(always)]
    pub(crate) fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    #[inline(always)]
    pub(crate) fn insert(&mut self, payload: &[u8]) -> PayloadId {
        self.backlog_bytes += MESSAGE_OVERHEAD_BYTES;
        let get_shifted_byte = |index: usize| u64::from(payload[index]) << (8 * index);
        let content = match payload.len() {
            // These lengths are common and unpredictable, so they share one path without a loop.
            length @ 1..=3 => [0, length / 2, length - 1]
                .map(get_shifted_byte)
                .iter()
                .fold(0, |word, byte| word | byte),
            length @ 0..=MAX_INLINE_BYTES => (0..length).map(get_shifted_byte).sum(),
            _ => return self.insert_buffer(payload),
        };
        PayloadId::new(content, payload.len() as u8)
    }

    #[inline(always)]
    pub(crate) fn compute_hash(&self, id: PayloadId) -> u64 {
        (id.get_inline_bytes()).map_or_else(
            || self.buffers[id.get_buffer_index() as usize].hash,
            xxh3_64,
        )
    }

    #[inline]
    fn insert_buffer(&mut self, payload: &[u8]) -> PayloadId {
        self.backlog_bytes += payload.len() as u64;
        let latest = self.buffers.get(self.latest_index as usize);
        if latest.is_none_or(|buffer| buffer.bytes != payload) {
            self.latest_index = self.free_indexes.pop().unwrap_or_else(|| {
                self.buffers.push(Buffer::default());
                self.buffers.len() as u32 - 1
            });
            let buffer = &mut self.buffers[self.latest_index as usize];
            buffer.bytes.extend_from_slice(payload);
            buffer.hash = xxh3_64(payload);
        }
        self.buffers[self.latest_index as usize].reference_count += 1;
        PayloadId::new(self.latest_index.into(), BUFFER_MARKER)
    }

    pub(crate) fn duplicate(&mut self, id: PayloadId) -> PayloadId {
        self.backlog_bytes += MESSAGE_OVERHEAD_BYTES;
        if id.get_inline_bytes().is_none() {
            let buffer = &mut self.buffers[id.get_buffer_index() as usize];
            buffer.reference_count += 1;
            self.backlog_bytes += buffer.bytes.len() as u64;
        }
        id
    }

    #[inline(always)]
    pub(crate) fn get<'a>(&'a self, id: &'a PayloadId) -> &'a [u8] {
        id.get_inline_bytes()
            .unwrap_or_else(|| &self.buffers[id.get_buffer_index() as usize].bytes)
    }

    /// Lends out the payload's buffer, if it has one. Return it with `release`, before any other
    /// message is delivered or dropped.
    #[inline(always)]
    pub(crate) fn take(&mut self, id: PayloadId) -> Option<Vec<u8>> {
        (id.get_inline_bytes().is_none())
            .then(|| std::mem::take(&mut self.buffers[id.get_buffer_index() as usize].bytes))
    }

    #[inline(always)]
    pub(crate) fn release(&mut self, id: PayloadId, buffer: Option<Vec<u8>>) {
        self.backlog_bytes -= MESSAGE_OVERHEAD_BYTES;
        let Some(mut buffer) = buffer else {
            return;
        };
        self.backlog_bytes -= buffer.len() as u64;
        let entry = &mut self.buffers[id.get_buffer_index() as usize];
        entry.reference_count -= 1;
        if entry.reference_count > 0 {
            entry.bytes = buffer;
            return;
        }
        if buffer.capacity() <= MAX_REUSED_CAPACITY {
            buffer.clear();
            entry.bytes = buffer;
        }
        self.free_indexes.push(id.get_buffer_index());
    }

    pub(crate) fn discard(&mut self, id: PayloadId) {
        let buffer = self.take(id);
        self.release(id, buffer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_any_length_outlives_its_original() {
        let mut payloads = Payloads::default();
        let bytes = Vec::from_iter(240..=255);
        for length in 0..=bytes.len() {
            let original = payloads.insert(&bytes[..length]);
            let copy = payloads.duplicate(original);
            assert_eq!(payloads.get(&original), &bytes[..length]);
            payloads.discard(original);
            payloads.insert(&[0; 20]);
            assert_eq!(payloads.get(&copy), &bytes[..length]);
        }
    }

    #[test]
    fn equal_payloads_keep_their_bytes_in_any_order_of_deliveries() {
        let mut payloads = Payloads::default();
        let mut in_flight = Vec::<(PayloadId, Vec<u8>)>::new();
        for step in 0..5_000 {
            let key = crate::random::RandomKey(0).derive(step);
            let delivery = (!in_flight.is_empty() && key.draw_below(3) > 0).then(|| {
                let index = key.derive(0).draw_below(in_flight.len() as u64);
                let (id, expected) = in_flight.swap_remove(index as usize);
                assert_eq!(payloads.get(&id), expected);
                assert_eq!(payloads.compute_hash(id), xxh3_64(&expected));
                (id, payloads.take(id))
            });
            // A handler sends while its own payload is lent out.
            if key.derive(1).draw_below(3) > 0 {
                let bytes = vec![7; [5, 20, 2_000][key.derive(2).draw_below(3) as usize]];
                in_flight.push((payloads.insert(&bytes), bytes));
            }
            if let Some((id, buffer)) = delivery {
                payloads.release(id, buffer);
            }
        }
        in_flight
            .into_iter()
            .for_each(|(id, _)| payloads.discard(id));
        assert_eq!(payloads.get_backlog_bytes(), 0);
        assert_eq!(payloads.free_indexes.len(), payloads.buffers.len());
    }
}
