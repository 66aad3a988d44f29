//! Listeners, and the events of the simulated network.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use libc::{IPPROTO_IPV6, IPPROTO_TCP, IPV6_V6ONLY, SO_KEEPALIVE, SOL_SOCKET};
use syncsim_core::engine::Context;
use syncsim_core::engine::stream::StreamEvent;

use super::address::{SocketAddress, get_node_address, get_service_address};
use super::clock::Clock;
use super::description::{Channel, DescriptionId, Object, Peer, Socket, SocketState};
use super::readiness::{ALL_EVENTS, READABLE, WRITABLE};
use super::state::Kernel;

const EPHEMERAL_PORTS: std::ops::Range<u64> = 32_768..61_000;
/// Linux's `TCP_TIMEWAIT_LEN`.
const TIME_WAIT_NANOS: u64 = 60_000_000_000;
/// How long Linux retransmits with its default `tcp_retries2` of 15.
pub const DEFAULT_SEND_TIMEOUT: Duration = Duration::from_secs(938);
/// The defaults of Linux for `TCP_KEEPIDLE`, `TCP_KEEPINTVL` and `TCP_KEEPCNT`.
pub const KEEPALIVE_DEFAULTS: [(i32, i64); 3] = [
    (libc::TCP_KEEPIDLE, 7200),
    (libc::TCP_KEEPINTVL, 75),
    (libc::TCP_KEEPCNT, 9),
];

impl Socket {
    /// Returns true if the socket is bound to `target`, or to a wildcard that covers it.
    pub fn is_bound_to(&self, target: &SocketAddress) -> bool {
        match (&self.local_address, target) {
            (Some(SocketAddress::Internet(own)), SocketAddress::Internet(target)) => {
                let covers_family = match (own.ip(), target.ip()) {
                    (IpAddr::V6(_), IpAddr::V4(_)) => !self.is_enabled(IPPROTO_IPV6, IPV6_V6ONLY),
                    _ => own.is_ipv4() == target.is_ipv4(),
                };
                own.port() == target.port()
                    && (own.ip() == target.ip() || own.ip().is_unspecified() && covers_family)
            }
            (own, _) => own.as_ref() == Some(target),
        }
    }

    /// Returns true for a listener that has not been shut down.
    pub fn is_accepting(&self) -> bool {
        self.state == SocketState::Listening && !self.channel.has_input_ended
    }

    /// Returns true if closing the connection resets it.
    pub fn is_reset_by_close(&self) -> bool {
        !self.channel.received.is_empty()
            || self.family != libc::AF_UNIX
                && self.find_option(SOL_SOCKET, libc::SO_LINGER) == Some([1, 0])
    }

    fn allows_reuse(&self) -> bool {
        self.is_enabled(SOL_SOCKET, libc::SO_REUSEADDR)
            || self.is_enabled(SOL_SOCKET, libc::SO_REUSEPORT)
    }

    fn find_user_timeout(&self) -> Option<Duration> {
        let [millis, _] = self.find_option(IPPROTO_TCP, libc::TCP_USER_TIMEOUT)?;
        (millis > 0).then(|| Duration::from_millis(millis as u64))
    }

    /// Returns the time after which an idle connection to a silent peer fails.
    fn find_keepalive_timeout(&self) -> Option<Duration> {
        let [idle, interval, count] = KEEPALIVE_DEFAULTS.map(|(name, default)| {
            (self.find_option(IPPROTO_TCP, name)).map_or(default, |value| value[0]) as u64
        });
        // `TCP_USER_TIMEOUT` replaces the count, and is examined whenever a probe has had no answer.
        let probe_count = self.find_user_timeout().map_or(count, |timeout| {
            let remaining_millis = (timeout.as_millis() as u64).saturating_sub(idle * 1_000);
            remaining_millis.div_ceil(interval.max(1) * 1_000).max(1)
        });
        (self.is_enabled(SOL_SOCKET, SO_KEEPALIVE))
            .then(|| Duration::from_secs(idle + interval * probe_count))
    }
}

impl Kernel {
    pub fn get_socket(&mut self, id: DescriptionId) -> &mut Socket {
        match &mut self.get_description(id).object {
            Object::Socket(socket) => socket,
            _ => unreachable!("the description is a socket"),
        }
    }

    /// Passes the options of a socket to its stream, if it has one that has not ended.
    pub fn apply_socket_options(&mut self, context: &mut Context<'_>, id: DescriptionId) {
        let default_timeout = self.settings.send_timeout;
        let socket = self.get_socket(id);
        if let Peer::Remote(stream) = socket.channel.peer {
            let send_timeout = socket.find_user_timeout().unwrap_or(default_timeout);
            let _ = context.set_stream_send_timeout(stream, send_timeout);
            let keepalive_timeout = socket.find_keepalive_timeout().unwrap_or(Duration::MAX);
            let _ = context.set_stream_keepalive(stream, keepalive_timeout);
        }
        self.update_reset_on_exit(context, id);
    }

    /// Tells the stream of a socket, if it has one that has not ended, how a crash would now close it.
    pub fn update_reset_on_exit(&mut self, context: &mut Context<'_>, id: DescriptionId) {
        if let Object::Socket(socket) = &self.get_description(id).object
            && let Peer::Remote(stream) = socket.channel.peer
        {
            let _ = context.set_stream_reset_on_exit(stream, socket.is_reset_by_close());
        }
    }

    pub fn list_bound_sockets(&self) -> impl Iterator<Item = (DescriptionId, &Socket)> {
        (self.bound_sockets.iter()).filter_map(|&id| match &self.descriptions.get(&id)?.object {
            Object::Socket(socket) => Some((id, &**socket)),
            _ => None,
        })
    }

    pub fn list_listeners(&self, target: &SocketAddress) -> impl Iterator<Item = DescriptionId> {
        (self.list_bound_sockets())
            .filter(|(_, socket)| socket.is_accepting() && socket.is_bound_to(target))
            .map(|(id, _)| id)
    }

    /// Refuses further connections to the port of `address`, unless a socket still accepts them.
    pub fn close_unused_port(&self, context: &mut Context<'_>, address: Option<SocketAddress>) {
        if let Some(SocketAddress::Internet(address)) = address
            && (self
                .list_listeners(&self.get_public_address(address.port()))
                .next())
            .is_none()
        {
            context.close_listener(address.port());
        }
    }

    /// Returns the listener that gets a new connection. The seed chooses among those of `SO_REUSEPORT`.
    pub fn choose_listener(&mut self, target: &SocketAddress) -> Option<DescriptionId> {
        let listeners = Vec::from_iter(self.list_listeners(target));
        match listeners.len() as u64 {
            0 | 1 => listeners.first().copied(),
            count => Some(listeners[self.draw_random_key().draw_below(count) as usize]),
        }
    }

    /// Call it when `socket` is closed. The end that closes first keeps its port for a while.
    pub fn begin_time_wait(&mut self, socket: &Socket) {
        if let Some(SocketAddress::Internet(address)) = socket.local_address
            && socket.is_accepted
            && (!socket.channel.has_input_ended || socket.has_shut_down_first)
            && !socket.channel.has_failed
            && !socket.is_reset_by_close()
        {
            let deadline = self.create_deadline(Clock::Monotonic, TIME_WAIT_NANOS, false);
            let peer = match socket.channel.peer {
                Peer::Local(peer) => Some(peer),
                _ => None,
            };
            (self.time_waits).insert((address, peer), (deadline, socket.allows_reuse()));
        }
    }

    /// Call it when the socket `id`, whose peer may have been closed, sends data or is closed itself. Unless
    /// `is_reset`, the peer's `TIME_WAIT` continues without it.
    pub fn detach_time_wait(&mut self, id: DescriptionId, is_reset: bool) {
        let key = self.time_waits.keys().find(|(_, peer)| *peer == Some(id));
        if let Some(&(address, peer)) = key
            && let Some(entry) = self.time_waits.remove(&(address, peer))
            && !is_reset
            && (self.time_waits.get(&(address, None)))
                .is_none_or(|other| self.get_time_until(other.0) < self.get_time_until(entry.0))
        {
            self.time_waits.insert((address, None), entry);
        }
    }

    /// Returns true if a connection in `TIME_WAIT` keeps `socket` from having its local address.
    pub fn has_time_wait_conflict(&self, socket: &Socket) -> bool {
        (self.time_waits.iter()).any(|(&(address, _), &(deadline, allows_reuse))| {
            socket.kind == libc::SOCK_STREAM
                && self.get_time_until(deadline) > 0
                && socket.is_bound_to(&SocketAddress::Internet(address))
                && !(allows_reuse && socket.allows_reuse())
        })
    }

    /// Returns this node's own address with `port`.
    pub fn get_public_address(&self, port: u16) -> SocketAddress {
        SocketAddress::Internet(SocketAddr::new(self.settings.address, port))
    }

    pub fn allocate_port(&mut self) -> u16 {
        let port_count = EPHEMERAL_PORTS.end - EPHEMERAL_PORTS.start;
        (EPHEMERAL_PORTS.start + self.allocate_sequence() % port_count) as u16
    }

    /// Puts a new connection into the backlog of `listener`, and returns its socket.
    pub fn queue_connection(
        &mut self,
        listener: DescriptionId,
        peer: Peer,
        local_address: SocketAddress,
        peer_address: SocketAddress,
    ) -> DescriptionId {
        let template = self.get_socket(listener);
        let mut socket = Socket::new(template.family, template.kind);
        socket.options = template.options.clone();
        socket.is_accepted = true;
        socket.state = SocketState::Connected;
        socket.channel.peer = peer;
        socket.local_address = Some(local_address);
        socket.peer_address = Some(peer_address);
        let id = self.add_description(Object::Socket(socket), libc::O_RDWR);
        self.get_socket(listener).backlog.push_back(id);
        self.notify_watchers(listener, READABLE);
        id
    }

    pub fn handle_stream_event(&mut self, context: &mut Context<'_>, event: StreamEvent) {
        match event {
            StreamEvent::Accepted { stream, peer, port } => {
                let address = self.get_public_address(port);
                let Some(listener) = self.choose_listener(&address) else {
                    // The only error is that the stream has ended already.
                    let _ = context.reset_stream(stream);
                    return;
                };
                let peer_ip = match context.find_stream_service(stream) {
                    Some(index) => get_service_address(index as usize),
                    None => get_node_address(peer),
                };
                let peer_address = SocketAddr::new(peer_ip, self.allocate_port());
                let peer_address = SocketAddress::Internet(peer_address);
                let id =
                    self.queue_connection(listener, Peer::Remote(stream), address, peer_address);
                self.streams.insert(stream, id);
                self.apply_socket_options(context, id);
            }
            StreamEvent::Connected { stream } => {
                let id = self.streams[&stream];
                self.get_socket(id).state = SocketState::Connected;
                self.apply_socket_options(context, id);
                self.notify_watchers(id, WRITABLE);
            }
            StreamEvent::Readable { stream } => self.fill_channel(context, self.streams[&stream]),
            StreamEvent::Writable { stream } => {
                let id = self.streams[&stream];
                self.get_channel(id).is_full = false;
                self.notify_watchers(id, WRITABLE);
            }
            StreamEvent::Failed { stream, error } => {
                let id = self.streams[&stream];
                self.fill_channel(context, id);
                self.fail_connection(id, error.get_linux_errno());
            }
            _ => {}
        }
    }

    /// Returns a socket whose `connect` has failed to the unconnected state.
    pub fn disconnect_socket(&mut self, context: &mut Context<'_>, id: DescriptionId) {
        let is_bound = self.bound_sockets.contains(&id);
        let socket = self.get_socket(id);
        socket.state = SocketState::Unconnected;
        socket.peer_address = None;
        socket.local_address.take_if(|_| !is_bound);
        let channel = std::mem::take(&mut socket.channel);
        self.close_channel(context, Object::Pipe(Channel::connect_to(channel.peer)));
    }

    /// Ends a connection, or the attempt to make one, with the pending error `errno`.
    pub fn fail_connection(&mut self, id: DescriptionId, errno: i32) {
        let socket = self.get_socket(id);
        socket.state = SocketState::Connected;
        socket.peer_address = None;
        socket.channel.end_connection(errno);
        self.notify_watchers(id, ALL_EVENTS);
    }
}
