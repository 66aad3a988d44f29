//! Waiting for several descriptors: `poll`, `select` and epoll.

use libc::{
    EEXIST, EINVAL, ENOENT, EPERM, EPOLLERR, EPOLLET, EPOLLEXCLUSIVE, EPOLLHUP, EPOLLONESHOT,
};

use super::call::{Call, decode_time, encode_time, map_timeout};
use crate::linux::kernel::description::{DescriptionId, Epoll, Interest, Object};
use crate::linux::kernel::error::{CallResult, check_flags, fail_with, require};
use crate::linux::kernel::process::MAX_DESCRIPTOR_COUNT;
use crate::linux::kernel::readiness::{READABLE, WRITABLE};
use crate::linux::kernel::thread::WaitKey;

type ReadyIds = smallvec::SmallVec<[DescriptionId; 8]>;

/// The size of the packed `epoll_event`.
const EVENT_BYTES: u64 = 12;
/// What may accompany `EPOLLEXCLUSIVE`, which otherwise only reduces wake-ups.
const EXCLUSIVE_EVENTS: i32 = libc::EPOLLIN
    | libc::EPOLLOUT
    | EPOLLERR
    | EPOLLHUP
    | libc::EPOLLWAKEUP
    | EPOLLET
    | EPOLLEXCLUSIVE;
/// What counts for each of the three sets of `select`.
const SELECT_EVENTS: [i32; 3] = [READABLE | EPOLLHUP | EPOLLERR, WRITABLE | EPOLLERR, 0];

/// Converts a timeout in milliseconds, which is infinite if it is negative, to nanoseconds.
pub fn decode_millis(millis: i32) -> Option<u64> {
    u64::try_from(millis).ok().map(|millis| millis * 1_000_000)
}

impl Call<'_, '_> {
    pub fn poll_descriptors(
        &mut self,
        address: u64,
        count: u64,
        timeout: Option<u64>,
    ) -> CallResult {
        require(count <= MAX_DESCRIPTOR_COUNT, EINVAL)?;
        let mut keys = Vec::new();
        let mut ready_ids = ReadyIds::new();
        let mut ready_count = 0;
        for entry in (0..count).map(|index| address + 8 * index) {
            let [number, requested] = self.memory.read_value::<[i32; 2]>(entry)?;
            let events = match self.find_description_id(number) {
                _ if number < 0 => 0,
                Ok(id) => {
                    keys.push(WaitKey::Description(id));
                    let events =
                        self.kernel.get_events(id) & (requested & 0xffff | EPOLLERR | EPOLLHUP);
                    ready_ids.extend((events != 0).then_some(id));
                    events
                }
                Err(_) => libc::POLLNVAL.into(),
            };
            self.memory.write_value(entry + 6, events as u16)?;
            ready_count += u64::from(events != 0);
        }
        // The count also includes the invalid descriptors.
        if ready_count == ready_ids.len() as u64 {
            self.delay_busy_poll(&ready_ids, &keys, timeout)?;
        }
        self.finish_poll(ready_count, keys, timeout)
    }

    /// `select` for a `unit` of 1,000, and `pselect6` for 1.
    pub fn select_descriptors(
        &mut self,
        count: i32,
        sets: [u64; 3],
        timeout_address: u64,
        unit: u64,
    ) -> CallResult {
        require((count as u64) <= MAX_DESCRIPTOR_COUNT, EINVAL)?;
        let timeout = self.memory.read_optional(timeout_address)?;
        let timeout = timeout.map(|time| decode_time(time, unit)).transpose()?;
        let mut keys = Vec::new();
        let mut ready_ids = ReadyIds::new();
        let mut results = Vec::new();
        for (address, events) in sets
            .into_iter()
            .zip(SELECT_EVENTS)
            .filter(|entry| entry.0 != 0)
        {
            let requested = self
                .memory
                .read_bytes(address, (count as u64).div_ceil(64) * 8)?;
            let mut ready = vec![0; requested.len()];
            for number in
                (0..count as usize).filter(|number| requested[number / 8] >> (number % 8) & 1 != 0)
            {
                let id = self.find_description_id(number as i32)?;
                keys.push(WaitKey::Description(id));
                if self.kernel.get_events(id) & events != 0 {
                    ready[number / 8] |= 1 << (number % 8);
                    ready_ids.push(id);
                }
            }
            results.push((address, ready));
        }
        let ready_count = ready_ids.len() as u64;
        self.delay_busy_poll(&ready_ids, &keys, timeout)?;
        self.finish_poll(ready_count, keys, timeout)?;
        for (address, ready) in results {
            self.memory.write_bytes(address, &ready)?;
        }
        let remaining_time = encode_time(self.get_remaining_time(), unit);
        self.memory
            .write_optional(timeout_address, remaining_time)?;
        Ok(ready_count)
    }

    pub fn create_epoll(&mut self, flags: i32) -> CallResult {
        check_flags(flags, libc::O_CLOEXEC)?;
        self.open_object(Object::Epoll(Epoll::default()), flags | libc::O_RDWR)
    }

    pub fn control_epoll(
        &mut self,
        epoll_number: i32,
        operation: i32,
        number: i32,
        event: u64,
    ) -> CallResult {
        let id = self.find_description_id(number)?;
        self.find_description_id(epoll_number)?;
        require(!self.kernel.get_description(id).object.is_seekable(), EPERM)?;
        let epoll_id = self.find_epoll(epoll_number)?;
        require(id != epoll_id, EINVAL)?;
        let is_cycle = operation == libc::EPOLL_CTL_ADD && self.is_watched_by(epoll_id, id);
        require(!is_cycle, libc::ELOOP)?;
        let key = (id, number);
        let previous = self.kernel.get_epoll(epoll_id).interests.get(&key);
        let is_queued = previous.is_some_and(|interest| interest.is_queued);
        let was_exclusive =
            previous.is_some_and(|interest| interest.events as i32 & EPOLLEXCLUSIVE != 0);
        match (operation, previous.is_some()) {
            (libc::EPOLL_CTL_ADD, true) => return fail_with(EEXIST),
            (libc::EPOLL_CTL_MOD | libc::EPOLL_CTL_DEL, false) => return fail_with(ENOENT),
            (libc::EPOLL_CTL_DEL, true) => {
                self.kernel.remove_interest(epoll_id, key);
                return Ok(0);
            }
            (libc::EPOLL_CTL_ADD | libc::EPOLL_CTL_MOD, _) => {}
            _ => return fail_with(EINVAL),
        }
        // Linux accepts any bit here. One that is no flag and that no description reports has no effect.
        let events = self.memory.read_value::<i32>(event)?;
        let may_be_exclusive = operation == libc::EPOLL_CTL_ADD
            && events & !EXCLUSIVE_EVENTS == 0
            && !matches!(self.kernel.get_description(id).object, Object::Epoll(_));
        require(
            !was_exclusive && (events & EPOLLEXCLUSIVE == 0 || may_be_exclusive),
            EINVAL,
        )?;
        let interest = Interest {
            events: (events | EPOLLERR | EPOLLHUP) as u32,
            data: self.memory.read_value(event + 4)?,
            is_queued,
        };
        if self
            .kernel
            .get_epoll(epoll_id)
            .interests
            .insert(key, interest)
            .is_none()
        {
            self.kernel
                .get_description(id)
                .watchers
                .push((epoll_id, number));
        }
        self.kernel
            .queue_interest(epoll_id, key, self.kernel.get_events(id));
        Ok(0)
    }

    pub fn wait_for_epoll(
        &mut self,
        number: i32,
        output: u64,
        max_count: i32,
        timeout: Option<u64>,
    ) -> CallResult {
        let epoll_id = self.find_epoll(number)?;
        require(max_count > 0, EINVAL)?;
        self.pin_descriptor(epoll_id);
        let ready_ids = ReadyIds::from_iter(self.kernel.list_ready_interests(epoll_id));
        self.delay_busy_poll(&ready_ids, &[WaitKey::Description(epoll_id)], timeout)?;
        let mut ready_count = 0;
        for _ in 0..self.kernel.get_epoll(epoll_id).ready_queue.len() {
            if ready_count == max_count as u64 {
                break;
            }
            if let Some((events, data)) = self.take_ready_interest(epoll_id) {
                self.memory
                    .write_value(output + ready_count * EVENT_BYTES, events)?;
                self.memory
                    .write_value(output + ready_count * EVENT_BYTES + 4, data)?;
                ready_count += 1;
            }
        }
        self.finish_poll(ready_count, [WaitKey::Description(epoll_id)], timeout)
    }

    /// Removes the head of the ready queue, and returns its events and data if it still has events.
    fn take_ready_interest(&mut self, epoll_id: DescriptionId) -> Option<(u32, u64)> {
        let key = self.kernel.get_epoll(epoll_id).ready_queue.pop_front()?;
        let current_events = self.kernel.get_events(key.0) as u32;
        let epoll = self.kernel.get_epoll(epoll_id);
        let interest = epoll.interests.get_mut(&key)?;
        let events = current_events & interest.events;
        interest.is_queued = events != 0 && interest.events as i32 & (EPOLLET | EPOLLONESHOT) == 0;
        if interest.is_queued {
            epoll.ready_queue.push_back(key);
        } else if events != 0 && interest.events as i32 & EPOLLONESHOT != 0 {
            interest.events = 0;
        }
        (events != 0).then_some((events, interest.data))
    }

    /// Returns true if `epoll_id` watches `id`, directly or through other epoll instances.
    fn is_watched_by(&self, id: DescriptionId, epoll_id: DescriptionId) -> bool {
        let mut watchers = self.kernel.descriptions[&id].watchers.iter();
        watchers.any(|&(watcher, _)| watcher == epoll_id || self.is_watched_by(watcher, epoll_id))
    }

    fn find_epoll(&mut self, number: i32) -> CallResult<DescriptionId> {
        let id = self.find_description_id(number)?;
        require(
            matches!(self.kernel.get_description(id).object, Object::Epoll(_)),
            EINVAL,
        )?;
        Ok(id)
    }

    fn finish_poll(
        &mut self,
        ready_count: u64,
        keys: impl IntoIterator<Item = WaitKey>,
        timeout: Option<u64>,
    ) -> CallResult {
        self.set_timeout(timeout);
        match ready_count {
            0 => map_timeout(self.block(keys, false), Ok(0)),
            _ => Ok(ready_count),
        }
    }
}
