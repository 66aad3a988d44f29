//! Creating, binding and connecting sockets.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use libc::{
    AF_INET, AF_INET6, AF_UNIX, EADDRINUSE, ECONNREFUSED, EINVAL, ENOTCONN, O_CLOEXEC, O_NONBLOCK,
    SOCK_DGRAM, SOCK_SEQPACKET, SOCK_STREAM,
};
use syncsim_core::engine::FileId;
use syncsim_core::engine::stream::StreamError;

use super::call::{Call, map_timeout};
use super::path::GuestPath;
use crate::linux::kernel::address::{SocketAddress, get_service_address};
use crate::linux::kernel::description::{
    Channel, DescriptionId, Object, Peer, Socket, SocketState,
};
use crate::linux::kernel::error::{
    CallError, CallResult, check_flags, fail_with, reject_value, require,
};
use crate::linux::kernel::file_tree::Entry;
use crate::linux::kernel::readiness::ALL_EVENTS;
use crate::linux::kernel::thread::WaitKey;

const CREATION_FLAGS: i32 = O_CLOEXEC | O_NONBLOCK;
/// The value of `net.core.somaxconn`.
const MAX_BACKLOG_LIMIT: u32 = 4096;
/// The size of `sockaddr_storage`.
const MAX_ADDRESS_BYTES: u32 = 128;

impl Call<'_, '_> {
    pub fn create_socket(&mut self, family: i32, kind_and_flags: i32, protocol: i32) -> CallResult {
        let kind = kind_and_flags & !CREATION_FLAGS;
        let flags = kind_and_flags & CREATION_FLAGS | libc::O_RDWR;
        if family == libc::AF_NETLINK {
            return self.create_netlink_socket(flags, protocol);
        }
        // Callers of other families and of multipath TCP fall back when the kernel lacks them.
        require(
            [AF_INET, AF_INET6, AF_UNIX].contains(&family),
            libc::EAFNOSUPPORT,
        )?;
        if kind != SOCK_STREAM && kind != SOCK_DGRAM {
            return reject_value("type", kind);
        }
        require(
            [0, libc::IPPROTO_TCP, libc::IPPROTO_UDP].contains(&protocol),
            libc::EPROTONOSUPPORT,
        )?;
        self.open_object(Object::Socket(Socket::new(family, kind)), flags)
    }

    pub fn create_socket_pair(
        &mut self,
        family: i32,
        kind_and_flags: i32,
        output: u64,
    ) -> CallResult {
        let kind = kind_and_flags & !CREATION_FLAGS;
        require(family == AF_UNIX, libc::EOPNOTSUPP)?;
        if kind != SOCK_STREAM && kind != SOCK_SEQPACKET {
            return reject_value("type", kind);
        }
        let ends = [(); 2].map(|()| {
            let mut socket = Socket::create_paired(kind, Peer::None);
            socket.peer_process_id = self.process_id;
            (Object::Socket(socket), libc::O_RDWR)
        });
        self.open_pair(ends, kind_and_flags, output)
    }

    pub fn find_socket(&mut self, number: i32) -> CallResult<DescriptionId> {
        let id = self.find_description_id(number)?;
        require(
            matches!(self.kernel.get_description(id).object, Object::Socket(_)),
            libc::ENOTSOCK,
        )?;
        Ok(id)
    }

    pub fn bind_socket(&mut self, number: i32, address: u64, length: u32) -> CallResult {
        let id = self.find_socket(number)?;
        let address = match (self.kernel.get_socket(id).family, length) {
            // An address without a name asks for an abstract one of five hexadecimal digits.
            (AF_UNIX, 2) => SocketAddress::Unix(format!("\0{:05x}", id.0 & 0xf_ffff).into()),
            _ => self.read_socket_address(id, address, length)?,
        };
        require(self.kernel.get_socket(id).local_address.is_none(), EINVAL)?;
        self.bind_address(id, address)
    }

    pub fn listen_on_socket(&mut self, number: i32, backlog_limit: u32) -> CallResult {
        let id = self.find_socket(number)?;
        let socket = self.kernel.get_socket(id);
        require(socket.kind == SOCK_STREAM, libc::EOPNOTSUPP)?;
        require(
            matches!(
                socket.state,
                SocketState::Unconnected | SocketState::Listening
            ),
            EINVAL,
        )?;
        if socket.local_address.is_none() {
            require(socket.family != AF_UNIX, EINVAL)?;
            let address = SocketAddress::create_unspecified(socket.family);
            self.bind_address(id, address)?;
        }
        let socket = self.kernel.get_socket(id);
        socket.state = SocketState::Listening;
        socket.peer_process_id = self.process_id;
        socket.backlog_limit = backlog_limit.min(MAX_BACKLOG_LIMIT);
        if socket.family != AF_UNIX {
            // A TCP listener that was shut down may listen again.
            socket.channel = Channel::default();
        }
        if let Some(SocketAddress::Internet(address)) = self.kernel.get_socket(id).local_address {
            let public_address = self.kernel.get_public_address(address.port());
            if self.kernel.get_socket(id).is_bound_to(&public_address) {
                // A listener of the other family may have the port already.
                let _ = self.context.listen(address.port());
            } else {
                (self.context).log(format_args!(
                    "listens on {address}, which no other node can reach"
                ));
            }
        }
        Ok(0)
    }

    pub fn accept_connection(
        &mut self,
        number: i32,
        output: u64,
        length_address: u64,
        flags: i32,
    ) -> CallResult {
        check_flags(flags, CREATION_FLAGS)?;
        let listener = self.find_socket(number)?;
        self.require_free_descriptors(1)?;
        let socket = self.kernel.get_socket(listener);
        require(socket.is_accepting(), EINVAL)?;
        let Some(id) = socket.backlog.pop_front() else {
            self.apply_socket_timeout(listener, libc::SO_RCVTIMEO);
            return self.block_on_description(listener, true);
        };
        self.kernel.wake_waiters(WaitKey::Backlog, None);
        self.kernel.get_description(id).status_flags |= flags & O_NONBLOCK;
        if output != 0 {
            let address = self.kernel.get_socket(id).peer_address.clone();
            self.write_socket_address(id, address, output, length_address)?;
        }
        self.add_descriptor(id, 0, flags & O_CLOEXEC != 0)
    }

    pub fn connect_socket(&mut self, number: i32, address: u64, length: u32) -> CallResult {
        let id = self.find_socket(number)?;
        let is_nonblocking = self.kernel.get_description(id).is_nonblocking();
        let socket = self.kernel.get_socket(id);
        match socket.state {
            // glibc dissolves an association in this way while it sorts addresses.
            _ if socket.kind == SOCK_DGRAM && self.memory.read_value::<u16>(address)? == 0 => {
                socket.local_address = None;
                socket.peer_address = None;
                return Ok(0);
            }
            SocketState::Unconnected => {
                let target = self.read_socket_address(id, address, length)?;
                self.begin_connection(id, target)?;
                let socket = self.kernel.get_socket(id);
                if socket.family == AF_UNIX || socket.kind == SOCK_DGRAM {
                    return Ok(0);
                }
                socket.is_connect_pending = true;
                require(!is_nonblocking, libc::EINPROGRESS)?;
            }
            SocketState::Connecting if is_nonblocking => return fail_with(libc::EALREADY),
            _ => require(socket.is_connect_pending, libc::EISCONN)?,
        }
        let socket = self.kernel.get_socket(id);
        if socket.state == SocketState::Connecting {
            return self.block_on_description(id, true);
        }
        socket.is_connect_pending = false;
        let errno = match socket.channel.errno {
            0 if !socket.channel.has_input_ended || !socket.channel.has_output_ended => {
                return Ok(0);
            }
            // Another call has taken the error.
            0 => libc::ECONNABORTED,
            errno => errno,
        };
        self.kernel.disconnect_socket(self.context, id);
        fail_with(errno)
    }

    pub fn shut_down_socket(&mut self, number: i32, direction: i32) -> CallResult {
        let id = self.find_socket(number)?;
        require(
            (libc::SHUT_RD..=libc::SHUT_RDWR).contains(&direction),
            EINVAL,
        )?;
        let channel = self.kernel.get_channel(id);
        let is_first_to_end = !channel.has_input_ended && direction != libc::SHUT_RD;
        let has_ended =
            channel.has_input_ended && channel.has_output_ended && !self.is_peer_open(id);
        let socket = self.kernel.get_socket(id);
        let is_open = matches!(
            socket.state,
            SocketState::Connected | SocketState::Listening
        ) && !has_ended;
        require(is_open || socket.family == AF_UNIX, ENOTCONN)?;
        socket.has_shut_down_first |= is_first_to_end;
        if direction != libc::SHUT_WR {
            socket.channel.has_input_ended = true;
            if let (AF_UNIX, Peer::Local(peer)) = (socket.family, socket.channel.peer) {
                self.kernel.get_channel(peer).has_output_ended = true;
                self.kernel.notify_watchers(peer, ALL_EVENTS);
            } else if socket.state == SocketState::Listening {
                let address = socket.local_address.clone();
                self.kernel.close_unused_port(self.context, address);
            }
        }
        if direction != libc::SHUT_RD {
            self.kernel.shut_down_channel(self.context, id);
        }
        self.kernel.wake_waiters(WaitKey::Backlog, None);
        self.kernel.notify_watchers(id, ALL_EVENTS);
        Ok(0)
    }

    /// `getpeername` or `getsockname`.
    pub fn report_socket_address(
        &mut self,
        number: i32,
        output: u64,
        length_address: u64,
        is_peer: bool,
    ) -> CallResult {
        let id = self.find_socket(number)?;
        let socket = self.kernel.get_socket(id);
        let has_peer = socket.peer_address.is_some()
            && socket.state != SocketState::Connecting
            && (socket.family == AF_UNIX || !socket.channel.has_failed);
        require(has_peer || !is_peer, ENOTCONN)?;
        let address = if is_peer {
            &socket.peer_address
        } else {
            &socket.local_address
        }
        .clone();
        self.write_socket_address(id, address, output, length_address)
    }

    /// Fails if the description is a socket that cannot transfer bytes.
    pub fn check_transfer(&mut self, id: DescriptionId, is_write: bool) -> CallResult<()> {
        let Object::Socket(socket) = &self.kernel.get_description(id).object else {
            return Ok(());
        };
        match (socket.state, &socket.peer_address) {
            _ if socket.family == libc::AF_NETLINK && is_write => fail_with(libc::EOPNOTSUPP),
            // No datagram is ever delivered. A resolver that asks this node learns so at once.
            (_, Some(SocketAddress::Internet(peer)))
                if socket.kind == SOCK_DGRAM && peer.ip().is_loopback() =>
            {
                fail_with(ECONNREFUSED)
            }
            _ if socket.kind == SOCK_DGRAM && is_write => {
                Err(CallError::Unsupported("of a datagram".into()))
            }
            _ if socket.kind == SOCK_DGRAM => Ok(()),
            (SocketState::Connecting | SocketState::Connected, _) => Ok(()),
            _ if is_write && socket.family != AF_UNIX => fail_with(libc::EPIPE),
            _ => fail_with(ENOTCONN),
        }
    }

    /// Returns true if the peer of a socket has neither closed it nor shut down its output.
    fn is_peer_open(&mut self, id: DescriptionId) -> bool {
        match self.kernel.get_channel(id).peer {
            Peer::Local(peer) => !self.kernel.get_channel(peer).has_output_ended,
            Peer::Remote(stream) => {
                self.context.read_stream(stream, &mut []) == Err(StreamError::WouldBlock)
            }
            Peer::None | Peer::Output | Peer::Driver => false,
        }
    }

    /// Returns the file of the disk that `path` names.
    fn find_socket_file(&mut self, path: &GuestPath) -> CallResult<Option<FileId>> {
        Ok(match self.find_entry(path)? {
            Entry::DiskFile(metadata) => Some(metadata.file),
            _ => None,
        })
    }

    fn bind_address(&mut self, id: DescriptionId, mut address: SocketAddress) -> CallResult {
        if let SocketAddress::Internet(address) = &mut address {
            let is_free =
                (self.kernel.get_socket(id)).is_enabled(libc::IPPROTO_IP, libc::IP_FREEBIND);
            require(
                is_free || self.is_own_address(address.ip()),
                libc::EADDRNOTAVAIL,
            )?;
            while address.port() == 0 {
                let port = self.kernel.allocate_port();
                if !self
                    .kernel
                    .time_waits
                    .iter()
                    .any(|((other, _), (deadline, _))| {
                        other.port() == port && self.kernel.get_time_until(*deadline) > 0
                    })
                {
                    address.set_port(port);
                }
            }
        }
        if let SocketAddress::Unix(name) = &address
            && name[0] != 0
        {
            let path = self.walk_path(libc::AT_FDCWD, name, false)?;
            require(self.find_entry(&path).is_err(), EADDRINUSE)?;
            self.create_entry(&path, libc::S_IFSOCK | 0o777, None)?;
            self.kernel.get_socket(id).bound_file = self.find_socket_file(&path)?;
            address = SocketAddress::Unix(path.text.into_bytes());
        }
        self.kernel.get_socket(id).local_address = Some(address.clone());
        if self.has_address_conflict(id, &address) {
            self.kernel.get_socket(id).local_address = None;
            return fail_with(EADDRINUSE);
        }
        self.kernel.bound_sockets.push(id);
        Ok(0)
    }

    fn has_address_conflict(&self, id: DescriptionId, address: &SocketAddress) -> bool {
        let Object::Socket(socket) = &self.kernel.descriptions[&id].object else {
            return false;
        };
        if self.kernel.has_time_wait_conflict(socket) {
            return true;
        }
        self.kernel.list_bound_sockets().any(|(_, other)| {
            let have_both = |name| {
                [&**socket, other]
                    .iter()
                    .all(|socket| socket.is_enabled(libc::SOL_SOCKET, name))
            };
            let is_shared = have_both(libc::SO_REUSEPORT)
                || have_both(libc::SO_REUSEADDR) && !other.is_accepting();
            let is_overlap = other.is_bound_to(address)
                || other
                    .local_address
                    .iter()
                    .any(|address| socket.is_bound_to(address));
            other.kind == socket.kind && is_overlap && !is_shared && socket.bound_file.is_none()
        })
    }

    fn begin_connection(&mut self, id: DescriptionId, target: SocketAddress) -> CallResult<()> {
        let mut target = match target {
            SocketAddress::Internet(target) => target,
            SocketAddress::Unix(name) if name[0] != 0 => {
                let path = self.walk_path(libc::AT_FDCWD, &name, true)?;
                let file = self.find_socket_file(&path)?;
                let listener = self
                    .kernel
                    .list_bound_sockets()
                    .find_map(|(listener, socket)| {
                        let is_match =
                            file.is_some() && socket.bound_file == file && socket.is_accepting();
                        is_match.then(|| Some((listener, socket.local_address.clone()?)))?
                    });
                let (listener, address) = listener.ok_or(CallError::Errno(ECONNREFUSED))?;
                return self.connect_to_unix_listener(id, listener, address);
            }
            target => {
                let listener = self.kernel.choose_listener(&target);
                let listener = listener.ok_or(CallError::Errno(ECONNREFUSED))?;
                return self.connect_to_unix_listener(id, listener, target);
            }
        };
        if target.ip().is_unspecified() {
            target.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let is_local = self.is_own_address(target.ip());
        let mut services = self.kernel.settings.service_names.iter().enumerate();
        let service = services.find(|(index, _)| get_service_address(*index) == target.ip());
        let service = service.map(|(_, name)| name.clone()).filter(|_| !is_local);
        require(is_local || service.is_some(), libc::ENETUNREACH)?;
        let own_ip = if is_local {
            target.ip()
        } else {
            self.kernel.settings.address
        };
        let new_port = self.kernel.allocate_port();
        self.kernel.flush_mapped_files(self.context);
        let socket = self.kernel.get_socket(id);
        let own_port = match socket.local_address {
            Some(SocketAddress::Internet(address)) => address.port(),
            _ => new_port,
        };
        socket.local_address = Some(SocketAddress::Internet(SocketAddr::new(own_ip, own_port)));
        socket.peer_address = Some(SocketAddress::Internet(target));
        match service {
            _ if socket.kind == SOCK_DGRAM => {}
            Some(service) => {
                let stream = self
                    .context
                    .connect_stream_to_service(&service, target.port());
                socket.state = SocketState::Connecting;
                socket.channel.peer = Peer::Remote(stream);
                self.kernel.streams.insert(stream, id);
            }
            None if self.connect_locally(id, SocketAddress::Internet(target)) => {}
            None => self.kernel.fail_connection(id, ECONNREFUSED),
        }
        Ok(())
    }

    fn connect_to_unix_listener(
        &mut self,
        id: DescriptionId,
        listener: DescriptionId,
        target: SocketAddress,
    ) -> CallResult<()> {
        let socket = self.kernel.get_socket(listener);
        // Linux admits one connection more than the limit.
        if socket.backlog.len() > socket.backlog_limit as usize {
            require(
                !self.kernel.get_description(id).is_nonblocking(),
                libc::EAGAIN,
            )?;
            self.apply_socket_timeout(id, libc::SO_SNDTIMEO);
            let error = self.block([WaitKey::Backlog], true);
            return map_timeout(error, fail_with(libc::EAGAIN)).map(drop);
        }
        self.connect_to_listener(id, listener, target);
        Ok(())
    }

    /// Returns false if no socket of this node listens at `target`.
    fn connect_locally(&mut self, id: DescriptionId, target: SocketAddress) -> bool {
        let listener = self.kernel.choose_listener(&target);
        listener
            .map(|listener| self.connect_to_listener(id, listener, target))
            .is_some()
    }

    fn connect_to_listener(
        &mut self,
        id: DescriptionId,
        listener: DescriptionId,
        target: SocketAddress,
    ) {
        let own_address = self.kernel.get_socket(id).local_address.clone();
        let own_address = own_address.unwrap_or(SocketAddress::Unix(Vec::new()));
        let peer =
            self.kernel
                .queue_connection(listener, Peer::Local(id), target.clone(), own_address);
        self.kernel.get_socket(peer).peer_process_id = self.process_id;
        let listening_process_id = self.kernel.get_socket(listener).peer_process_id;
        let socket = self.kernel.get_socket(id);
        socket.peer_process_id = listening_process_id;
        socket.state = SocketState::Connected;
        socket.peer_address = Some(target);
        socket.channel.peer = Peer::Local(peer);
        self.kernel.notify_watchers(id, ALL_EVENTS);
    }

    fn is_own_address(&self, ip: IpAddr) -> bool {
        let is_link_local = matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
        is_link_local
            || ip.is_loopback()
            || ip.is_unspecified()
            || ip == self.kernel.settings.address
    }

    fn read_socket_address(
        &mut self,
        id: DescriptionId,
        address: u64,
        length: u32,
    ) -> CallResult<SocketAddress> {
        require(length <= MAX_ADDRESS_BYTES, EINVAL)?;
        let bytes = self.memory.read_bytes(address, length.into())?;
        SocketAddress::decode(self.kernel.get_socket(id).family, &bytes)
    }

    fn write_socket_address(
        &mut self,
        id: DescriptionId,
        address: Option<SocketAddress>,
        output: u64,
        length_address: u64,
    ) -> CallResult {
        let family = self.kernel.get_socket(id).family;
        let bytes = address
            .unwrap_or(SocketAddress::create_unspecified(family))
            .encode(family);
        let max_length = self.memory.read_value::<u32>(length_address)? as usize;
        self.memory
            .write_bytes(output, &bytes[..bytes.len().min(max_length)])?;
        self.memory
            .write_value(length_address, bytes.len() as u32)?;
        Ok(0)
    }
}
