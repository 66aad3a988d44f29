//! `NETLINK_ROUTE` sockets, from which `getifaddrs` gets the interfaces and their addresses.

use std::net::IpAddr;

use libc::{AF_NETLINK, MSG_PEEK, MSG_TRUNC, NLM_F_DUMP};

use super::call::Call;
use super::interface::Interface;
use super::transfer::{Buffers, count_bytes, scatter_bytes};
use crate::linux::kernel::description::{Object, Socket, SocketState};
use crate::linux::kernel::error::{CallError, CallResult, fail_with, require};
use crate::linux::kernel::readiness::READABLE;

/// The size of `nlmsghdr`.
const HEADER_BYTES: usize = 16;

/// Returns an `rtattr`.
fn encode_attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [bytemuck::bytes_of(&[value.len() as u16 + 4, kind]), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

/// Returns an `ifinfomsg` with its attributes.
fn encode_link(interface: &Interface) -> Vec<u8> {
    let (hardware_type, hardware_address) = interface.get_hardware_address();
    let header = [
        i32::from(hardware_type) << 16,
        interface.index,
        interface.get_flags(),
        0,
    ];
    [
        bytemuck::bytes_of(&header).to_vec(),
        encode_attribute(
            libc::IFLA_IFNAME,
            format!("{}\0", interface.name).as_bytes(),
        ),
        encode_attribute(libc::IFLA_MTU, &interface.get_mtu().to_le_bytes()),
        encode_attribute(libc::IFLA_ADDRESS, &hardware_address),
    ]
    .concat()
}

/// Returns an `ifaddrmsg` with its attributes.
fn encode_address(interface: &Interface, address: IpAddr) -> Vec<u8> {
    let (family, prefix_length, scope, octets) = match address {
        IpAddr::V4(ip) => (
            libc::AF_INET,
            8,
            libc::RT_SCOPE_UNIVERSE,
            ip.octets().to_vec(),
        ),
        IpAddr::V6(ip) if ip.is_loopback() => (libc::AF_INET6, 128, 0, ip.octets().to_vec()),
        IpAddr::V6(ip) => (
            libc::AF_INET6,
            64,
            libc::RT_SCOPE_LINK,
            ip.octets().to_vec(),
        ),
    };
    let scope = if address.is_loopback() {
        libc::RT_SCOPE_HOST
    } else {
        scope
    };
    let mut bytes = vec![
        family as u8,
        prefix_length,
        libc::IFA_F_PERMANENT as u8,
        scope,
    ];
    bytes.extend(interface.index.to_le_bytes());
    bytes.extend(encode_attribute(libc::IFA_ADDRESS, &octets));
    if address.is_ipv4() {
        bytes.extend(encode_attribute(libc::IFA_LOCAL, &octets));
    }
    bytes
}

impl Call<'_, '_> {
    pub fn create_netlink_socket(&mut self, flags: i32, protocol: i32) -> CallResult {
        require(protocol == libc::NETLINK_ROUTE, libc::EPROTONOSUPPORT)?;
        let mut socket = Socket::new(AF_NETLINK, libc::SOCK_DGRAM);
        socket.state = SocketState::Connected;
        self.open_object(Object::Socket(socket), flags)
    }

    #[inline]
    pub fn is_netlink_socket(&mut self, number: i32) -> bool {
        (self.find_description(number)).is_ok_and(
            |description| matches!(&description.object, Object::Socket(socket) if socket.family == AF_NETLINK),
        )
    }

    /// Writes a `sockaddr_nl`, unless `output` is 0. The port of a socket is its process, and the kernel's is 0.
    pub fn write_netlink_address(
        &mut self,
        port: u32,
        output: u64,
        length_address: u64,
    ) -> CallResult {
        if output != 0 {
            let words = [AF_NETLINK as u32, port, 0];
            let bytes = bytemuck::bytes_of(&words);
            let max_length = self.memory.read_value::<u32>(length_address)? as usize;
            self.memory
                .write_bytes(output, &bytes[..bytes.len().min(max_length)])?;
            self.memory
                .write_value(length_address, bytes.len() as u32)?;
        }
        Ok(0)
    }

    /// Queues the whole answer as one datagram.
    pub fn send_netlink_request(&mut self, number: i32, buffers: Buffers<'_>) -> CallResult {
        let mut request = Vec::new();
        for &[address, length] in buffers {
            self.memory.append_bytes(address, length, &mut request)?;
        }
        let family = *request
            .get(HEADER_BYTES)
            .ok_or(CallError::Errno(libc::EINVAL))?;
        let [_, kind_and_flags, sequence]: [u32; 3] = bytemuck::pod_read_unaligned(&request[..12]);
        let is_dump = (kind_and_flags >> 16) as i32 & NLM_F_DUMP != 0;
        let interfaces = self.list_interfaces();
        let mut messages = match kind_and_flags as u16 {
            libc::RTM_GETLINK if is_dump => {
                Vec::from(interfaces.map(|interface| (libc::RTM_NEWLINK, encode_link(&interface))))
            }
            libc::RTM_GETADDR if is_dump => (interfaces.iter())
                .flat_map(|interface| {
                    interface
                        .list_addresses()
                        .map(|address| encode_address(interface, address))
                })
                .filter(|body| family == 0 || family == body[0])
                .map(|body| (libc::RTM_NEWADDR, body))
                .collect(),
            // Sandboxes refuse the other requests too, so their callers fall back.
            _ => return fail_with(libc::EOPNOTSUPP),
        };
        messages.push((libc::NLMSG_DONE as u16, vec![0; 4]));
        let id = self.find_socket(number)?;
        for (kind, body) in messages {
            let kind_and_flags = (libc::NLM_F_MULTI as u32) << 16 | u32::from(kind);
            let header = [
                (HEADER_BYTES + body.len()) as u32,
                kind_and_flags,
                sequence,
                self.process_id,
            ];
            (self.kernel.get_channel(id).received)
                .extend(bytemuck::bytes_of(&header).iter().chain(&body));
        }
        self.kernel.notify_watchers(id, READABLE);
        Ok(request.len() as u64)
    }

    /// `recvfrom`.
    pub fn receive_netlink_answer(
        &mut self,
        number: i32,
        buffers: Buffers<'_>,
        flags: i32,
        [output, length_address]: [u64; 2],
    ) -> CallResult {
        let id = self.find_socket(number)?;
        let answer = Vec::from(self.kernel.get_channel(id).received.clone());
        if answer.is_empty() {
            return self.block_on_description(id, flags & libc::MSG_DONTWAIT == 0);
        }
        let length = count_bytes(buffers).min(answer.len() as u64);
        scatter_bytes(&self.memory, buffers, 0, &answer[..length as usize])?;
        self.write_netlink_address(0, output, length_address)?;
        if flags & MSG_PEEK == 0 {
            self.kernel.get_channel(id).received.clear();
        }
        Ok(if flags & MSG_TRUNC == 0 {
            length
        } else {
            answer.len() as u64
        })
    }
}
