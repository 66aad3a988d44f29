//! The table of descriptors, and the calls that create pipes and counters.

use std::cmp::Ordering;

use libc::{EBADF, EINVAL, ENOTTY, O_CLOEXEC, O_NONBLOCK};

use super::call::Call;
use super::interface::is_socket_request;
use crate::linux::kernel::channel::CHANNEL_CAPACITY_BYTES;
use crate::linux::kernel::description::{Channel, Object, Peer};
use crate::linux::kernel::error::{
    CallError, CallResult, check_flags, fail_with, reject_value, require,
};
use crate::linux::kernel::process::Descriptor;

const SETTABLE_FLAGS: i32 =
    libc::O_APPEND | libc::O_ASYNC | O_NONBLOCK | libc::O_DIRECT | libc::O_NOATIME;
/// The second byte of the requests for terminals, which no descriptor is.
const TERMINAL_REQUEST_TYPE: u64 = 0x54;

impl Call<'_, '_> {
    pub fn close_descriptor(&mut self, number: i32) -> CallResult {
        let entry = self.get_process().descriptors.get_mut(number as usize);
        let descriptor = entry
            .and_then(Option::take)
            .ok_or(CallError::Errno(EBADF))?;
        self.kernel
            .close_descriptor(self.context, self.process_id, descriptor);
        Ok(0)
    }

    pub fn close_range(&mut self, first: u32, last: u32, flags: i32) -> CallResult {
        check_flags(flags, libc::CLOSE_RANGE_CLOEXEC as i32)?;
        let is_selected = |number, _| (first..=last).contains(&(number as u32));
        if flags == 0 {
            self.kernel
                .close_descriptors(self.context, self.process_id, is_selected);
        }
        for (number, entry) in self.get_process().descriptors.iter_mut().enumerate() {
            if let Some(descriptor) = entry {
                descriptor.closes_on_exec |= is_selected(number, *descriptor);
            }
        }
        Ok(0)
    }

    pub fn duplicate_descriptor(
        &mut self,
        number: i32,
        min_number: u64,
        closes_on_exec: bool,
    ) -> CallResult {
        let id = self.find_description_id(number)?;
        require(
            min_number < self.get_process().get_descriptor_limit(),
            EINVAL,
        )?;
        self.add_descriptor(id, min_number, closes_on_exec)
    }

    /// `dup3`.
    pub fn replace_descriptor(&mut self, number: i32, target: i32, flags: i32) -> CallResult {
        require(flags & !O_CLOEXEC == 0 && number != target, EINVAL)?;
        require(
            (target as u64) < self.get_process().get_descriptor_limit(),
            EBADF,
        )?;
        let descriptor = Descriptor {
            description: self.find_description_id(number)?,
            closes_on_exec: flags != 0,
        };
        self.find_description(number)?.reference_count += 1;
        if let Some(previous) = self
            .get_process()
            .set_descriptor(target as usize, descriptor)
        {
            self.kernel
                .close_descriptor(self.context, self.process_id, previous);
        }
        Ok(target as u64)
    }

    /// `fcntl`.
    pub fn control_descriptor(&mut self, number: i32, command: i32, argument: u64) -> CallResult {
        let description = self.find_description(number)?;
        match command {
            libc::F_DUPFD => self.duplicate_descriptor(number, argument, false),
            libc::F_DUPFD_CLOEXEC => self.duplicate_descriptor(number, argument, true),
            libc::F_GETFD => Ok((*self.get_exec_flag(number)).into()),
            libc::F_SETFD => {
                *self.get_exec_flag(number) = argument & 1 != 0;
                Ok(0)
            }
            libc::F_GETFL => Ok(description.status_flags as u64),
            libc::F_SETFL => {
                description.status_flags &= !SETTABLE_FLAGS;
                description.status_flags |= argument as i32 & SETTABLE_FLAGS;
                Ok(0)
            }
            libc::F_GETOWN => Ok(description.owner_id.into()),
            libc::F_SETOWN if argument as i32 >= 0 => {
                description.owner_id = argument as u32;
                Ok(0)
            }
            libc::F_GETPIPE_SZ => Ok(CHANNEL_CAPACITY_BYTES as u64),
            libc::F_SETPIPE_SZ => match argument.cmp(&(CHANNEL_CAPACITY_BYTES as u64)) {
                Ordering::Less => reject_value("pipe size", argument),
                Ordering::Equal => Ok(argument),
                // As for a user who has reached `pipe-user-pages-soft`.
                Ordering::Greater => fail_with(libc::EPERM),
            },
            libc::F_GETLK
            | libc::F_SETLK
            | libc::F_SETLKW
            | libc::F_OFD_GETLK
            | libc::F_OFD_SETLK
            | libc::F_OFD_SETLKW => self.lock_record(number, command, argument),
            _ => reject_value("command", command),
        }
    }

    /// `ioctl`.
    pub fn control_device(&mut self, number: i32, request: u32, argument: u64) -> CallResult {
        let id = self.find_description_id(number)?;
        let description = self.kernel.get_description(id);
        let is_socket = matches!(description.object, Object::Socket(_));
        match request.into() {
            request @ (libc::FIONBIO | libc::FIOASYNC) => {
                let flag = if request == libc::FIONBIO {
                    O_NONBLOCK
                } else {
                    libc::O_ASYNC
                };
                description.status_flags &= !flag;
                if self.memory.read_value::<i32>(argument)? != 0 {
                    description.status_flags |= flag;
                }
            }
            libc::FIOCLEX => *self.get_exec_flag(number) = true,
            libc::FIONCLEX => *self.get_exec_flag(number) = false,
            libc::FIONREAD => {
                let offset = description.offset;
                let byte_count = match &description.object {
                    Object::Pipe(channel) => channel.received.len(),
                    Object::Socket(socket) => socket.channel.received.len(),
                    Object::WatchQueue(queue) => queue.count_queued_bytes(),
                    Object::DiskFile(_) | Object::ImageFile(_) | Object::SyntheticFile(_) => {
                        self.describe_description(id)?.length.wrapping_sub(offset) as usize
                    }
                    _ => return fail_with(ENOTTY),
                };
                self.memory.write_value(argument, byte_count as i32)?;
            }
            request if is_socket && is_socket_request(request) => {
                return self.control_socket(id, request, argument);
            }
            libc::FICLONE => return fail_with(libc::EOPNOTSUPP),
            request if request >> 8 & 0xff == TERMINAL_REQUEST_TYPE => return fail_with(ENOTTY),
            _ => return reject_value("request", request),
        }
        Ok(0)
    }

    pub fn create_pipe(&mut self, output: u64, flags: i32) -> CallResult {
        check_flags(flags, O_CLOEXEC | O_NONBLOCK)?;
        let ends = [libc::O_RDONLY, libc::O_WRONLY]
            .map(|access| (Object::Pipe(Channel::default()), access));
        self.open_pair(ends, flags, output)
    }

    /// Connects two channels, each with its access mode, and writes their descriptors to `output`.
    pub fn open_pair(&mut self, ends: [(Object, i32); 2], flags: i32, output: u64) -> CallResult {
        self.require_free_descriptors(2)?;
        self.memory.write_value(output, [-1; 2])?;
        let ids = ends.map(|(object, access)| {
            self.kernel
                .add_description(object, access | flags & O_NONBLOCK)
        });
        for (index, id) in ids.into_iter().enumerate() {
            self.kernel.get_channel(id).peer = Peer::Local(ids[1 - index]);
            let number = self.add_descriptor(id, 0, flags & O_CLOEXEC != 0)?;
            self.memory
                .write_value(output + 4 * index as u64, number as i32)?;
        }
        Ok(0)
    }

    pub fn create_event_counter(&mut self, value: u32, flags: i32) -> CallResult {
        check_flags(flags, O_CLOEXEC | O_NONBLOCK | libc::EFD_SEMAPHORE)?;
        let counter = Object::EventCounter {
            value: value.into(),
            is_semaphore: flags & libc::EFD_SEMAPHORE != 0,
        };
        self.open_object(counter, flags & !libc::EFD_SEMAPHORE | libc::O_RDWR)
    }

    fn get_exec_flag(&mut self, number: i32) -> &mut bool {
        let descriptor = self.get_process().descriptors[number as usize].as_mut();
        &mut descriptor.expect("the caller has found it").closes_on_exec
    }
}
