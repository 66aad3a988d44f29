//! The remote engine's side of forwarded calls.

use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::call::Call;
use super::file_delta::FileDelta;
use crate::engine::FileId;
use crate::engine::stream::{StreamId, StreamResult};
use crate::plan::ProcessPlan;

/// Carries a remote engine's calls to the [`CallServer`](super::CallServer), in order.
pub trait CallChannel {
    /// Returns true only if the server is in this address space.
    fn shares_address_space(&self) -> bool;
    /// The call may stay in a buffer until the next result is needed.
    fn send_call(&self, call: Call, arguments: &[u8]);
    /// Waits for the result of the latest call, which replaces the content of `result`.
    fn receive_result(&self, result: &mut Vec<u8>);
    /// Formats `message`, and sends the call `log` if a trace is recorded. The text is not on the engine's heap.
    fn send_log(&self, message: fmt::Arguments<'_>);
}

type Slot = OnceCell<Vec<u8>>;

/// Holds buffers that were added through a shared reference. Segment `n` has `2^n` slots.
#[derive(Default)]
struct BufferArena {
    segments: [OnceCell<Box<[Slot]>>; 32],
    buffer_count: Cell<usize>,
}

impl BufferArena {
    /// Returns the segment and the slot within it.
    fn locate_slot(index: usize) -> (usize, usize) {
        let segment = (index + 1).ilog2() as usize;
        (segment, index + 1 - (1 << segment))
    }

    fn get_slot(&self, index: usize) -> &Slot {
        let (segment, offset) = Self::locate_slot(index);
        &self.segments[segment].get_or_init(|| vec![OnceCell::new(); 1 << segment].into())[offset]
    }

    /// Returns the buffer's index.
    fn insert_buffer(&self, buffer: Vec<u8>) -> usize {
        let index = self.buffer_count.replace(self.buffer_count.get() + 1);
        self.get_slot(index).get_or_init(|| buffer);
        index
    }

    fn get_buffer(&self, index: usize) -> &[u8] {
        self.get_slot(index).get().map_or(&[], Vec::as_slice)
    }

    fn take_buffer(&mut self, index: usize) -> Vec<u8> {
        let (segment, offset) = Self::locate_slot(index);
        let slots = self.segments[segment].get_mut();
        (slots.and_then(|slots| slots[offset].take())).unwrap_or_default()
    }

    fn clear(&mut self) {
        for index in 0..self.buffer_count.take() {
            self.take_buffer(index);
        }
    }
}

/// What a remote engine has in place of the world.
pub struct RemoteLink {
    channel: &'static dyn CallChannel,
    instance: u32,
    /// The encoded arguments of the latest call, and then its result.
    buffer: RefCell<Vec<u8>>,
    /// The results that the engine may still borrow.
    results: BufferArena,
    /// The index in `results` of each file that the engine has read since its last change.
    borrowed_files: RefCell<BTreeMap<FileId, usize>>,
    /// What each instance last read of its other files.
    file_contents: RefCell<BTreeMap<(u32, FileId), Vec<u8>>>,
    process_plan: OnceCell<ProcessPlan>,
}

fn decode_result<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("a call keeps the encoding of its result")
}

impl RemoteLink {
    /// Creates a link that calls over `channel`.
    pub fn new(channel: &'static dyn CallChannel) -> Self {
        Self {
            channel,
            instance: 0,
            buffer: RefCell::default(),
            results: BufferArena::default(),
            borrowed_files: RefCell::default(),
            file_contents: RefCell::default(),
            process_plan: OnceCell::new(),
        }
    }

    pub(super) fn select_instance(&mut self, instance: u32) {
        self.end_borrows();
        self.process_plan.take();
        self.instance = instance;
    }

    /// Frees what was kept for `instance`, which has stopped.
    pub fn remove_instance(&mut self, instance: u32) {
        self.end_borrows();
        (self.file_contents.get_mut()).retain(|&(owner, _), _| owner != instance);
    }

    /// Makes a call that changes nothing, and whose result the engine may borrow.
    #[cold]
    #[inline(never)]
    pub(super) fn request_borrowed<'a, T: Deserialize<'a>>(
        &'a self,
        call: Call,
        arguments: impl Serialize,
    ) -> T {
        let index = self
            .results
            .insert_buffer(self.exchange_call(call, &arguments).clone());
        decode_result(self.results.get_buffer(index))
    }

    /// Makes a call that may change what the engine has read.
    #[cold]
    #[inline(never)]
    pub(super) fn request<T: DeserializeOwned>(
        &mut self,
        call: Call,
        arguments: impl Serialize,
    ) -> T {
        self.end_borrows();
        decode_result(&self.exchange_call(call, &arguments))
    }

    /// Like `request`, for a call without a result. It needs no round trip.
    #[cold]
    #[inline(never)]
    pub(super) fn post(&mut self, call: Call, arguments: impl Serialize) {
        self.end_borrows();
        self.send_call(call, &arguments);
    }

    #[cold]
    #[expect(
        unsafe_code,
        reason = "a copy would cost the size of the file for each read"
    )]
    pub(super) fn read_file(&self, file: FileId) -> &[u8] {
        if self.channel.shares_address_space() {
            let (address, length) = decode_result(&self.exchange_call(Call::borrow_file, &file));
            // SAFETY: the server has borrowed these bytes from the world. That changes only in a call that
            // needs `&mut self` or after the handler, and either ends the borrow of `self`.
            return unsafe {
                std::slice::from_raw_parts(std::ptr::with_exposed_provenance(address), length)
            };
        }
        let mut borrowed_files = self.borrowed_files.borrow_mut();
        let index = borrowed_files.entry(file).or_insert_with(|| {
            let content = (self.file_contents.borrow_mut()).remove(&(self.instance, file));
            let mut content = content.unwrap_or_default();
            let result = self.exchange_call(Call::read_file, &file);
            decode_result::<FileDelta<'_>>(&result).apply_to(&mut content);
            self.results.insert_buffer(content)
        });
        self.results.get_buffer(*index)
    }

    #[cold]
    pub(super) fn read_stream(
        &mut self,
        stream: StreamId,
        buffer: &mut [u8],
    ) -> StreamResult<usize> {
        let bytes: StreamResult<Vec<u8>> = self.request(Call::read_stream, (stream, buffer.len()));
        bytes.map(|bytes| {
            buffer[..bytes.len()].copy_from_slice(&bytes);
            bytes.len()
        })
    }

    #[cold]
    pub(super) fn get_process_plan(&self) -> &ProcessPlan {
        self.process_plan.get_or_init(|| {
            // JSON lets the plan of a later release have further fields.
            let mut fields: serde_json::Map<_, _> =
                serde_json::from_str(self.request_borrowed(Call::get_process_plan, ()))
                    .expect("it is an object");
            let known_fields = serde_json::json!(ProcessPlan::default());
            fields.retain(|name, _| known_fields.get(name).is_some());
            serde_json::from_value(fields.into()).expect("a field of a plan keeps its type")
        })
    }

    #[cold]
    pub(super) fn log(&self, message: fmt::Arguments<'_>) {
        self.channel.send_log(message);
    }

    fn send_call(&self, call: Call, arguments: &impl Serialize) {
        let mut buffer = self.buffer.take();
        buffer.clear();
        let buffer = postcard::to_extend(arguments, buffer).expect("arguments serialize");
        self.channel.send_call(call, &buffer);
        self.buffer.replace(buffer);
    }

    fn exchange_call(&self, call: Call, arguments: &impl Serialize) -> RefMut<'_, Vec<u8>> {
        self.send_call(call, arguments);
        let mut result = self.buffer.borrow_mut();
        self.channel.receive_result(&mut result);
        result
    }

    /// The exclusive reference proves that the engine holds no result any more.
    fn end_borrows(&mut self) {
        if self.results.buffer_count.get() == 0 {
            return;
        }
        for (file, index) in std::mem::take(self.borrowed_files.get_mut()) {
            let content = self.results.take_buffer(index);
            (self.file_contents.get_mut()).insert((self.instance, file), content);
        }
        self.results.clear();
    }
}
