//! The remote engine's side of forwarded calls.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::file_delta::FileDelta;
use crate::engine::stream::{StreamId, StreamResult};
use crate::plan::ProcessPlan;
use crate::simulator::storage::FileId;

/// Carries a remote engine's calls to the [`CallServer`](super::CallServer), in order.
pub trait CallChannel {
    /// The call may stay in a buffer until the next result is needed.
    fn send_call(&self, name: &str, arguments: &[u8]);
    /// Waits for the result of the latest call.
    fn receive_result(&self) -> Vec<u8>;
    /// Sends the call `log` if a trace is recorded, without a change of the engine's heap.
    fn send_log(&self, message: fmt::Arguments<'_>);
}

/// Returns from a method of `Context` with the result of the same method in the real world, if the
/// context is a remote engine's. The form with `mut` is for a method that takes `&mut self`.
macro_rules! forward_call {
    (mut $context:ident.$name:ident($($argument:expr),*)) => {
        if let Some(link) = $context.world.remote_link.as_deref_mut() {
            return link.call_mut(stringify!($name), ($($argument,)*));
        }
    };
    ($context:ident.$name:ident($($argument:expr),*)) => {
        if let Some(link) = $context.world.remote_link.as_deref() {
            return link.call(stringify!($name), ($($argument,)*));
        }
    };
}

pub(in crate::simulator) use forward_call;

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

pub(in crate::simulator) struct RemoteLink {
    channel: &'static dyn CallChannel,
    instance: u32,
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
    pub(super) fn new(channel: &'static dyn CallChannel) -> Self {
        Self {
            channel,
            instance: 0,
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

    pub(super) fn remove_instance(&mut self, instance: u32) {
        self.end_borrows();
        (self.file_contents.get_mut()).retain(|&(owner, _), _| owner != instance);
    }

    /// Makes a call whose result the engine may borrow.
    #[cold]
    #[inline(never)]
    pub fn call<'a, T: Deserialize<'a>>(&'a self, name: &str, arguments: impl Serialize) -> T {
        let result = self.exchange_call(name, &arguments, size_of::<T>() > 0);
        decode_result(self.results.get_buffer(self.results.insert_buffer(result)))
    }

    /// Makes a call that may change what the engine has read.
    #[cold]
    #[inline(never)]
    pub fn call_mut<T: DeserializeOwned>(&mut self, name: &str, arguments: impl Serialize) -> T {
        self.end_borrows();
        decode_result(&self.exchange_call(name, &arguments, size_of::<T>() > 0))
    }

    #[cold]
    pub fn read_file(&self, file: FileId) -> &[u8] {
        let mut borrowed_files = self.borrowed_files.borrow_mut();
        let index = borrowed_files.entry(file).or_insert_with(|| {
            let content = (self.file_contents.borrow_mut()).remove(&(self.instance, file));
            let mut content = content.unwrap_or_default();
            let result = self.exchange_call("read_file", &file, true);
            decode_result::<FileDelta<'_>>(&result).apply_to(&mut content);
            self.results.insert_buffer(content)
        });
        self.results.get_buffer(*index)
    }

    #[cold]
    pub fn read_stream(&mut self, stream: StreamId, buffer: &mut [u8]) -> StreamResult<usize> {
        let bytes: StreamResult<Vec<u8>> = self.call_mut("read_stream", (stream, buffer.len()));
        bytes.map(|bytes| {
            buffer[..bytes.len()].copy_from_slice(&bytes);
            bytes.len()
        })
    }

    #[cold]
    pub fn get_process_plan(&self) -> &ProcessPlan {
        self.process_plan.get_or_init(|| {
            // JSON lets the plan of a later release have further fields.
            let mut fields: serde_json::Map<_, _> =
                serde_json::from_str(self.call("get_process_plan", ())).expect("it is an object");
            let known_fields = serde_json::json!(ProcessPlan::default());
            fields.retain(|name, _| known_fields.get(name).is_some());
            serde_json::from_value(fields.into()).expect("a field of a plan keeps its type")
        })
    }

    #[cold]
    pub fn log(&self, message: fmt::Arguments<'_>) {
        self.channel.send_log(message);
    }

    /// A call without a result needs no round trip.
    fn exchange_call(&self, name: &str, arguments: &impl Serialize, has_result: bool) -> Vec<u8> {
        let arguments = postcard::to_stdvec(arguments).expect("arguments serialize");
        self.channel.send_call(name, &arguments);
        match has_result {
            true => self.channel.receive_result(),
            false => Vec::new(),
        }
    }

    /// The exclusive reference proves that the engine holds no result any more.
    fn end_borrows(&mut self) {
        for (file, index) in std::mem::take(self.borrowed_files.get_mut()) {
            let content = self.results.take_buffer(index);
            (self.file_contents.get_mut()).insert((self.instance, file), content);
        }
        self.results.clear();
    }
}
