//! One `inotify` instance: its watches, and the events that have not been read.

use std::collections::{BTreeMap, VecDeque};

use libc::{EINVAL, IN_ALL_EVENTS, IN_IGNORED, IN_ONESHOT, IN_Q_OVERFLOW};

use super::error::{CallResult, require};

/// The default of `fs.inotify.max_queued_events`.
const MAX_QUEUED_COUNT: usize = 16_384;
/// The size of `inotify_event`, to a multiple of which its name is padded.
const HEADER_BYTES: usize = 16;

pub struct Watch {
    /// It follows renames. Without hard links, it stands for the inode.
    pub path: String,
    pub mask: u32,
}

#[derive(Default)]
pub struct WatchQueue {
    pub watches: BTreeMap<i32, Watch>,
    last_watch_id: i32,
    events: VecDeque<Vec<u8>>,
}

impl WatchQueue {
    /// `inotify_add_watch` for a `path` that exists.
    pub fn add_watch(&mut self, path: String, mut mask: u32) -> CallResult {
        let watch_id = match self.find_watch(&path) {
            Some(watch_id) => {
                require(mask & libc::IN_MASK_CREATE == 0, libc::EEXIST)?;
                if mask & libc::IN_MASK_ADD != 0 {
                    mask |= self.watches[&watch_id].mask;
                }
                watch_id
            }
            None => {
                self.last_watch_id += 1;
                self.last_watch_id
            }
        };
        self.watches.insert(watch_id, Watch { path, mask });
        Ok(watch_id as u64)
    }

    pub fn find_watch(&self, path: &str) -> Option<i32> {
        let mut watches = self.watches.iter();
        watches.find_map(|(&watch_id, watch)| (watch.path == path).then_some(watch_id))
    }

    /// Returns false if there is no such watch.
    pub fn remove_watch(&mut self, watch_id: i32) -> bool {
        let watch = self.watches.remove(&watch_id);
        watch
            .inspect(|_| self.push_event(watch_id, IN_IGNORED, 0, ""))
            .is_some()
    }

    /// Queues an event, and returns true, if `path` has a watch that selects `mask`.
    pub fn offer_event(&mut self, path: &str, mask: u32, cookie: u32, name: &str) -> bool {
        let is_selected = |watch_id: &i32| self.watches[watch_id].mask & mask & IN_ALL_EVENTS != 0;
        let Some(watch_id) = self.find_watch(path).filter(is_selected) else {
            return false;
        };
        self.push_event(watch_id, mask, cookie, name);
        if self.watches[&watch_id].mask & IN_ONESHOT != 0 {
            self.remove_watch(watch_id);
        }
        true
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.events.iter().map(Vec::len).sum()
    }

    /// Takes the whole events that fit into `max_length` bytes, or `None` if the queue is empty.
    pub fn take_events(&mut self, max_length: usize) -> CallResult<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        while (self.events.front()).is_some_and(|event| bytes.len() + event.len() <= max_length) {
            bytes.extend(self.events.pop_front().into_iter().flatten());
        }
        require(!bytes.is_empty() || self.events.is_empty(), EINVAL)?;
        Ok(Some(bytes).filter(|bytes| !bytes.is_empty()))
    }

    fn push_event(&mut self, watch_id: i32, mask: u32, cookie: u32, name: &str) {
        let event = match self.events.len() < MAX_QUEUED_COUNT {
            true => encode_event(watch_id, mask, cookie, name),
            false => encode_event(-1, IN_Q_OVERFLOW, 0, ""),
        };
        if self.events.back() != Some(&event) {
            self.events.push_back(event);
        }
    }
}

fn encode_event(watch_id: i32, mask: u32, cookie: u32, name: &str) -> Vec<u8> {
    let name_bytes = (name.len() + usize::from(!name.is_empty())).next_multiple_of(HEADER_BYTES);
    let header = [watch_id as u32, mask, cookie, name_bytes as u32];
    let mut bytes = [bytemuck::bytes_of(&header), name.as_bytes()].concat();
    bytes.resize(HEADER_BYTES + name_bytes, 0);
    bytes
}
