//! The payloads of messages in flight, in buffers that are reused.

/// A larger buffer is freed after use, so that one snapshot does not pin its memory.
const MAX_REUSED_CAPACITY: usize = 1024;

#[derive(Clone, Copy)]
pub(in crate::simulator) struct PayloadId(u32);

#[derive(Default)]
pub(in crate::simulator) struct Payloads {
    buffers: Vec<Vec<u8>>,
    free_ids: Vec<PayloadId>,
}

impl Payloads {
    #[inline(always)]
    pub(in crate::simulator) fn insert(&mut self, payload: &[u8]) -> PayloadId {
        let id = self.free_ids.pop().unwrap_or_else(|| {
            self.buffers.push(Vec::new());
            PayloadId(self.buffers.len() as u32 - 1)
        });
        self.buffers[id.0 as usize].extend_from_slice(payload);
        id
    }

    pub(super) fn duplicate(&mut self, id: PayloadId) -> PayloadId {
        let buffer = self.take(id);
        let copy = self.insert(&buffer);
        self.buffers[id.0 as usize] = buffer;
        copy
    }

    #[inline]
    pub(in crate::simulator) fn get(&self, id: PayloadId) -> &[u8] {
        &self.buffers[id.0 as usize]
    }

    /// Lends out the payload's buffer. Return it with `release`.
    #[inline(always)]
    pub(in crate::simulator) fn take(&mut self, id: PayloadId) -> Vec<u8> {
        std::mem::take(&mut self.buffers[id.0 as usize])
    }

    #[inline(always)]
    pub(in crate::simulator) fn release(&mut self, id: PayloadId, mut buffer: Vec<u8>) {
        if buffer.capacity() <= MAX_REUSED_CAPACITY {
            buffer.clear();
            self.buffers[id.0 as usize] = buffer;
        }
        self.free_ids.push(id);
    }

    pub(in crate::simulator) fn discard(&mut self, id: PayloadId) {
        let buffer = self.take(id);
        self.release(id, buffer);
    }
}
