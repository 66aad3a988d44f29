//! `send` and `recv` in all their forms.

use super::call::Call;
use super::transfer::Buffers;
use crate::linux::kernel::error::{CallError, CallResult, check_flags};

const SEND_FLAGS: i32 = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL | libc::MSG_MORE | libc::MSG_EOR;
const RECEIVE_FLAGS: i32 = libc::MSG_DONTWAIT
    | libc::MSG_NOSIGNAL
    | libc::MSG_PEEK
    | libc::MSG_WAITALL
    | libc::MSG_CMSG_CLOEXEC;
/// The offsets in `msghdr`.
const NAME_LENGTH_OFFSET: u64 = 8;
const CONTROL_LENGTH_OFFSET: u64 = 40;
const FLAGS_OFFSET: u64 = 48;

impl Call<'_, '_> {
    /// `sendto`. A stream ignores the address.
    pub fn send_buffers(&mut self, number: i32, buffers: Buffers<'_>, flags: i32) -> CallResult {
        check_flags(flags, SEND_FLAGS)?;
        self.find_socket(number)?;
        self.write_descriptor(number, buffers, None, flags)
    }

    /// `recvfrom`. A stream reports an empty address at `length_address`.
    pub fn receive_buffers(
        &mut self,
        number: i32,
        buffers: Buffers<'_>,
        flags: i32,
        length_address: u64,
    ) -> CallResult {
        check_flags(flags, RECEIVE_FLAGS)?;
        self.find_socket(number)?;
        let length = self.read_descriptor(number, buffers, None, flags)?;
        self.memory.write_optional(length_address, 0_u32)?;
        Ok(length)
    }

    /// `sendmsg`.
    pub fn send_message(&mut self, number: i32, header: u64, flags: i32) -> CallResult {
        let [_, _, vectors, count, _, control_length] =
            self.memory.read_value::<[u64; 6]>(header)?;
        if control_length != 0 {
            return Err(CallError::Unsupported(
                "with ancillary data, such as descriptors".into(),
            ));
        }
        self.send_buffers(number, &self.read_buffers(vectors, count)?, flags)
    }

    /// `recvmsg`.
    pub fn receive_message(&mut self, number: i32, header: u64, flags: i32) -> CallResult {
        let [_, _, vectors, count] = self.memory.read_value::<[u64; 4]>(header)?;
        let buffers = self.read_buffers(vectors, count)?;
        let length = self.receive_buffers(number, &buffers, flags, header + NAME_LENGTH_OFFSET)?;
        self.memory
            .write_value(header + CONTROL_LENGTH_OFFSET, 0_u64)?;
        self.memory.write_value(header + FLAGS_OFFSET, 0_i32)?;
        Ok(length)
    }

    /// `sendmmsg`. It may send only the first message, and does.
    pub fn send_first_message(
        &mut self,
        number: i32,
        header: u64,
        count: u32,
        flags: i32,
    ) -> CallResult {
        if count > 0 {
            let length = self.send_message(number, header, flags)?;
            self.memory
                .write_value(header + FLAGS_OFFSET + 8, length as u32)?;
        }
        Ok(count.min(1).into())
    }
}
