//! `send` and `recv` in all their forms.

use super::call::Call;
use super::transfer::Buffers;
use crate::linux::kernel::description::{DescriptionId, PassedRights, Peer};
use crate::linux::kernel::error::{CallResult, check_flags, reject_value, require};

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
/// The size of `cmsghdr`.
const CONTROL_HEADER_BYTES: u64 = 16;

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
        let [_, _, vectors, count, control, control_length] =
            self.memory.read_value::<[u64; 6]>(header)?;
        let buffers = self.read_buffers(vectors, count)?;
        let descriptions = self.read_rights(control, control_length)?;
        if descriptions.is_empty() || self.get_pending_call().transferred_bytes > 0 {
            return self.send_buffers(number, &buffers, flags);
        }
        let id = self.find_socket(number)?;
        let socket = self.kernel.get_socket(id);
        // TCP ignores descriptors, and without a peer the call fails.
        let (libc::AF_UNIX, Peer::Local(peer)) = (socket.family, socket.channel.peer) else {
            return self.send_buffers(number, &buffers, flags);
        };
        let unread_bytes = self.kernel.get_channel(peer).received.len();
        let result = self.send_buffers(number, &buffers, flags);
        let channel = self.kernel.get_channel(peer);
        let positions =
            channel.consumed_bytes + unread_bytes..channel.consumed_bytes + channel.received.len();
        if !positions.is_empty() {
            self.kernel.add_references(&descriptions);
            (self.kernel.get_channel(peer).passed_rights).push_back(PassedRights {
                positions,
                descriptions,
            });
        }
        result
    }

    /// `recvmsg`.
    pub fn receive_message(&mut self, number: i32, header: u64, flags: i32) -> CallResult {
        let [_, _, vectors, count] = self.memory.read_value::<[u64; 4]>(header)?;
        let buffers = self.read_buffers(vectors, count)?;
        let id = self.find_socket(number)?;
        let channel = self.kernel.get_channel(id);
        let position = channel.consumed_bytes;
        let rights = channel.passed_rights.front().cloned().unwrap_or_default();
        if !rights.descriptions.is_empty() {
            check_flags(flags & libc::MSG_WAITALL, 0)?;
        }
        // The read releases the references of the message.
        self.kernel.add_references(&rights.descriptions);
        let result = self.receive_buffers(number, &buffers, flags, header + NAME_LENGTH_OFFSET);
        let result = result.and_then(|length| {
            let is_received = position + length as usize > rights.positions.start;
            let ids = if is_received {
                &rights.descriptions[..]
            } else {
                &[]
            };
            self.write_rights(header, ids, flags).map(|()| length)
        });
        self.kernel
            .release_references(self.context, &rights.descriptions);
        result
    }

    /// Returns the descriptions in the ancillary data at `address`.
    fn read_rights(&mut self, address: u64, length: u64) -> CallResult<Vec<DescriptionId>> {
        let mut ids = Vec::new();
        let mut offset = 0;
        while offset + CONTROL_HEADER_BYTES <= length {
            let message_length: u64 = self.memory.read_value(address + offset)?;
            require(
                (CONTROL_HEADER_BYTES..=length - offset).contains(&message_length),
                libc::EINVAL,
            )?;
            let [level, kind] = self.memory.read_value::<[i32; 2]>(address + offset + 8)?;
            if [level, kind] != [libc::SOL_SOCKET, libc::SCM_RIGHTS] {
                return reject_value("ancillary data type", kind);
            }
            for index in CONTROL_HEADER_BYTES / 4..message_length / 4 {
                let number = self.memory.read_value(address + offset + 4 * index)?;
                ids.push(self.find_description_id(number)?);
            }
            offset += message_length.next_multiple_of(8);
        }
        Ok(ids)
    }

    /// Adds a descriptor for as many of `ids` as the ancillary data of the `msghdr` has room for.
    pub fn write_rights(
        &mut self,
        header: u64,
        ids: &[DescriptionId],
        flags: i32,
    ) -> CallResult<()> {
        let [.., control, capacity] = self.memory.read_value::<[u64; 6]>(header)?;
        let free_numbers = self.get_process().list_free_descriptors(0);
        let count = (free_numbers.take(ids.len()).count())
            .min(capacity.saturating_sub(CONTROL_HEADER_BYTES) as usize / 4);
        let mut length = 0;
        if count > 0 {
            length = CONTROL_HEADER_BYTES + 4 * count as u64;
            let mut fields = vec![length as i32, 0, libc::SOL_SOCKET, libc::SCM_RIGHTS];
            for &id in &ids[..count] {
                fields
                    .push(self.add_descriptor(id, 0, flags & libc::MSG_CMSG_CLOEXEC != 0)? as i32);
            }
            self.memory
                .write_bytes(control, bytemuck::cast_slice(&fields))?;
        }
        let message_flags = i32::from(count < ids.len()) * libc::MSG_CTRUNC;
        self.memory.write_value(
            header + CONTROL_LENGTH_OFFSET,
            length.next_multiple_of(8).min(capacity),
        )?;
        Ok(self
            .memory
            .write_value(header + FLAGS_OFFSET, message_flags)?)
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
