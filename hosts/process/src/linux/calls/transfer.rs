//! Reading and writing descriptors of every kind.

use std::borrow::Cow;

use libc::{EAGAIN, EBADF, EINVAL, EISDIR, EPIPE, ESPIPE, MSG_DONTWAIT, MSG_PEEK};
use syncsim_core::engine::Context;
use syscalls::Sysno;

use super::call::Call;
use crate::linux::kernel::channel::CHANNEL_CAPACITY_BYTES;
use crate::linux::kernel::description::{DescriptionId, Device, Object};
use crate::linux::kernel::error::{CallError, CallResult, fail_with, require};
use crate::linux::kernel::readiness::MAX_EVENT_COUNT;
use crate::linux::kernel::state::Kernel;
use crate::linux::kernel::thread::Signal;
use crate::linux::machine::address_space::AddressSpace;

const MAX_VECTOR_COUNT: u64 = 1024;
/// The most that one call transfers from a device. Linux may return fewer bytes too.
pub const MAX_ENTROPY_BYTES: u64 = 32 << 20;
/// The size of `signalfd_siginfo`.
const SIGNAL_RECORD_BYTES: usize = 128;

/// The address and the length of each part of a guest's buffer.
pub type Buffers<'a> = &'a [[u64; 2]];

pub fn count_bytes(buffers: Buffers<'_>) -> u64 {
    buffers
        .iter()
        .fold(0, |sum, [_, length]| sum.saturating_add(*length))
}

/// Writes `bytes` to `buffers`, after their first `skipped_bytes`. Returns the length of `bytes`.
pub fn scatter_bytes(
    memory: &AddressSpace,
    buffers: Buffers<'_>,
    mut skipped_bytes: u64,
    bytes: &[u8],
) -> CallResult {
    let mut rest = bytes;
    for &[address, length] in buffers {
        let start = skipped_bytes.min(length);
        skipped_bytes -= start;
        let part;
        (part, rest) = rest.split_at(rest.len().min((length - start) as usize));
        memory.write_bytes(address + start, part)?;
    }
    Ok(bytes.len() as u64)
}

impl Kernel {
    /// Returns up to `max_length` bytes of a regular file from `start` on.
    pub fn read_file<'a>(
        &'a self,
        context: &'a mut Context<'_>,
        id: DescriptionId,
        start: u64,
        max_length: u64,
    ) -> CallResult<Cow<'a, [u8]>> {
        Ok(match &self.descriptions[&id].object {
            Object::DiskFile(opened) => {
                if self.mapping_handles.contains_key(&opened.file) {
                    self.flush_mapped_files(context);
                }
                (context.read_handle(opened.handle, start, max_length as usize)?).into()
            }
            Object::ImageFile(file) => file.read_bytes(start, max_length).into(),
            Object::SyntheticFile(content) => {
                let bytes = content.get(start as usize..).unwrap_or_default();
                bytes[..bytes.len().min(max_length as usize)].into()
            }
            _ => return fail_with(EINVAL),
        })
    }
}

impl Call<'_, '_> {
    /// Reads an array of `iovec`.
    pub fn read_buffers(&self, address: u64, count: u64) -> CallResult<Vec<[u64; 2]>> {
        require(count <= MAX_VECTOR_COUNT, EINVAL)?;
        let buffers = (0..count).map(|index| self.memory.read_value(address + 16 * index));
        Ok(buffers.collect::<Result<_, _>>()?)
    }

    /// Reads at `offset`, or at the description's position. `flags` are those of `recv`.
    pub fn read_descriptor(
        &mut self,
        number: i32,
        buffers: Buffers<'_>,
        offset: Option<u64>,
        flags: i32,
    ) -> CallResult {
        require(offset.is_none_or(|offset| offset as i64 >= 0), EINVAL)?;
        let id = self.find_description_id(number)?;
        let description = self.kernel.get_description(id);
        require(offset.is_none() || description.object.is_seekable(), ESPIPE)?;
        require(description.is_readable(), EBADF)?;
        let start = offset.unwrap_or(description.offset);
        let max_length = count_bytes(buffers);
        let memory = &*self.memory;
        let length = match description.object {
            Object::Pipe(_) | Object::Socket(_) => return self.receive_bytes(id, buffers, flags),
            Object::DiskFile(_) | Object::ImageFile(_) | Object::SyntheticFile(_) => {
                let bytes = self.kernel.read_file(self.context, id, start, max_length)?;
                scatter_bytes(memory, buffers, 0, &bytes)?
            }
            Object::Directory(_) => return fail_with(EISDIR),
            Object::Device(device) => {
                let length = max_length.min(MAX_ENTROPY_BYTES) as usize;
                let bytes = match device {
                    Device::Null => Vec::new(),
                    Device::Zero => vec![0; length],
                    Device::Random => self.kernel.generate_entropy(length),
                };
                return scatter_bytes(memory, buffers, 0, &bytes);
            }
            Object::Epoll(_) => return fail_with(EINVAL),
            Object::EventCounter { .. }
            | Object::Timer(_)
            | Object::SignalQueue { .. }
            | Object::WatchQueue(_) => {
                return match self.take_record(id, max_length)? {
                    Some(record) => scatter_bytes(&self.memory, buffers, 0, &record),
                    None => self.block_on_description(id, true),
                };
            }
        };
        if offset.is_none() {
            self.kernel.get_description(id).offset += length;
        }
        if length > 0 {
            self.kernel.report_description_event(id, libc::IN_ACCESS);
        }
        Ok(length)
    }

    /// Writes at `offset`, or at the description's position. `flags` are those of `send`.
    pub fn write_descriptor(
        &mut self,
        number: i32,
        buffers: Buffers<'_>,
        offset: Option<u64>,
        flags: i32,
    ) -> CallResult {
        require(offset.is_none_or(|offset| offset as i64 >= 0), EINVAL)?;
        let id = self.find_description_id(number)?;
        let description = self.kernel.get_description(id);
        require(offset.is_none() || description.object.is_seekable(), ESPIPE)?;
        require(description.is_writable(), EBADF)?;
        let mut bytes = Vec::new();
        for &[address, length] in buffers {
            self.memory.append_bytes(address, length, &mut bytes)?;
        }
        self.write_description(id, &bytes, offset, flags)
    }

    /// Like `write_descriptor`, for a description that may be written.
    pub fn write_description(
        &mut self,
        id: DescriptionId,
        bytes: &[u8],
        offset: Option<u64>,
        flags: i32,
    ) -> CallResult {
        match self.kernel.get_description(id).object {
            Object::Pipe(_) | Object::Socket(_) => self.send_bytes(id, bytes, flags),
            Object::DiskFile(opened) => self.write_file(id, opened, bytes, offset),
            Object::Device(_) => Ok(bytes.len() as u64),
            Object::EventCounter { ref mut value, .. } => {
                let amount = bytes.try_into().map(u64::from_le_bytes);
                let amount = amount.ok().filter(|&amount| amount <= MAX_EVENT_COUNT);
                let amount = amount.ok_or(CallError::Errno(EINVAL))?;
                if amount > MAX_EVENT_COUNT - *value {
                    return self.block_on_description(id, true);
                }
                *value += amount;
                self.kernel.notify_watchers(id, libc::EPOLLIN);
                Ok(8)
            }
            _ => fail_with(EINVAL),
        }
    }

    fn receive_bytes(&mut self, id: DescriptionId, buffers: Buffers<'_>, flags: i32) -> CallResult {
        let is_tcp = self.kernel.get_description(id).object.is_tcp_socket();
        let max_length = count_bytes(buffers);
        // Only `recv` and its variants wait although they have no room.
        if max_length == 0 && ![Sysno::recvfrom.name(), Sysno::recvmsg.name()].contains(&self.name)
        {
            return Ok(0);
        }
        self.check_transfer(id, false)?;
        let mut total = self.get_pending_call().transferred_bytes;
        loop {
            let length = match self.kernel.peek_channel(id, (max_length - total) as usize) {
                Ok(bytes) => scatter_bytes(&self.memory, buffers, total, bytes)?,
                Err(CallError::Errno(EAGAIN)) => {
                    return self.block_transfer(id, total, flags, libc::SO_RCVTIMEO);
                }
                Err(error) => return if total > 0 { Ok(total) } else { Err(error) },
            };
            if flags & MSG_PEEK != 0 {
                let is_complete = length >= max_length.min(CHANNEL_CAPACITY_BYTES as u64)
                    || self.kernel.get_channel(id).has_input_ended;
                if is_complete || !is_tcp || flags & libc::MSG_WAITALL == 0 {
                    return Ok(length);
                }
                return match self.block_transfer(id, 0, flags, libc::SO_RCVTIMEO) {
                    Err(CallError::Blocked) => Err(CallError::Blocked),
                    _ => Ok(length),
                };
            }
            self.kernel
                .consume_channel(self.context, id, length as usize);
            total += length;
            if length == 0 || total == max_length || flags & libc::MSG_WAITALL == 0 {
                return Ok(total);
            }
        }
    }

    fn send_bytes(&mut self, id: DescriptionId, bytes: &[u8], flags: i32) -> CallResult {
        let is_pipe = matches!(self.kernel.get_description(id).object, Object::Pipe(_));
        if bytes.is_empty() && is_pipe {
            return Ok(0);
        }
        let mut total = self.get_pending_call().transferred_bytes;
        let rest = bytes.get(total as usize..).unwrap_or_default();
        let result = self.check_transfer(id, true);
        match result.and_then(|()| self.kernel.write_channel(self.context, id, rest)) {
            Ok(length) if length == rest.len() => return Ok(total + length as u64),
            Ok(length) => total += length as u64,
            Err(CallError::Errno(EAGAIN)) => {}
            Err(CallError::Errno(_)) if total > 0 => return Ok(total),
            Err(error) => {
                if error == CallError::Errno(EPIPE) && flags & libc::MSG_NOSIGNAL == 0 {
                    let signal =
                        Signal::from_process(libc::SIGPIPE, libc::SI_USER, self.process_id);
                    self.kernel.signal_thread(self.thread_id, signal);
                }
                return Err(error);
            }
        }
        self.block_transfer(id, total, flags, libc::SO_SNDTIMEO)
    }

    /// Waits to transfer more, or returns the `total` so far if the call cannot go on.
    fn block_transfer(
        &mut self,
        id: DescriptionId,
        total: u64,
        flags: i32,
        timeout_option: i32,
    ) -> CallResult {
        self.get_pending_call().transferred_bytes = total;
        self.apply_socket_timeout(id, timeout_option);
        match self.block_on_description(id, flags & MSG_DONTWAIT == 0) {
            Err(error) if error != CallError::Blocked && total > 0 => Ok(total),
            result => result,
        }
    }

    /// Takes what one read of a counter, a timer or a queue returns, if it has anything.
    fn take_record(&mut self, id: DescriptionId, max_length: u64) -> CallResult<Option<Vec<u8>>> {
        require(max_length >= 8, EINVAL)?;
        let count = match self.kernel.get_description(id).object {
            Object::EventCounter {
                ref mut value,
                is_semaphore,
            } => {
                let count = if is_semaphore {
                    (*value).min(1)
                } else {
                    *value
                };
                *value -= count;
                count
            }
            Object::Timer(ref mut timer) => std::mem::take(&mut timer.expiration_count),
            Object::WatchQueue(ref mut queue) => return queue.take_events(max_length as usize),
            Object::SignalQueue { mask, .. } => {
                require(max_length >= SIGNAL_RECORD_BYTES as u64, EINVAL)?;
                return Ok(self.kernel.take_signal(self.thread_id, mask).map(|signal| {
                    let mut fields = [0; SIGNAL_RECORD_BYTES / 4];
                    let source: [i32; 2] = bytemuck::cast(signal.source);
                    fields[..5].copy_from_slice(&[
                        signal.number,
                        0,
                        signal.code,
                        source[0],
                        source[1],
                    ]);
                    fields[10] = signal.status as i32;
                    bytemuck::bytes_of(&fields).to_vec()
                }));
            }
            _ => unreachable!("the description has records"),
        };
        if count > 0 {
            self.kernel.notify_watchers(id, libc::EPOLLOUT);
        }
        Ok((count > 0).then(|| count.to_le_bytes().to_vec()))
    }
}
