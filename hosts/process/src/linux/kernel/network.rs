//! Listeners, and the events of the simulated network.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use libc::{IPPROTO_IPV6, IPPROTO_TCP, IPV6_V6ONLY, SO_KEEPALIVE, SOL_SOCKET};
use syncsim_core::engine::Context;
use syncsim_core::engine::stream::StreamEvent;

use super::address::{SocketAddress, get_node_address};
use super::description::{DescriptionId, Object, Peer, Socket, SocketState};
use super::readiness::{ALL_EVENTS, READABLE, WRITABLE};
use super::state::Kernel;

const EPHEMERAL_PORTS: std::ops::Range<u64> = 32_768..61_000;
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

    /// Returns true if closing the connection resets it.
    pub fn is_reset_by_close(&self) -> bool {
        !self.channel.received.is_empty()
            || self.family != libc::AF_UNIX
                && self.find_option(SOL_SOCKET, libc::SO_LINGER) == Some([1, 0])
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
            if let Some(timeout) = socket.find_keepalive_timeout() {
                let _ = context.set_stream_keepalive(stream, timeout);
            }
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
            .filter(|(_, socket)| {
                socket.state == SocketState::Listening && socket.is_bound_to(target)
            })
            .map(|(id, _)| id)
    }

    /// Returns the listener that gets a new connection. The seed chooses among those of `SO_REUSEPORT`.
    pub fn choose_listener(&mut self, target: &SocketAddress) -> Option<DescriptionId> {
        let listeners = Vec::from_iter(self.list_listeners(target));
        match listeners.len() as u64 {
            0 | 1 => listeners.first().copied(),
            count => Some(listeners[self.draw_random_key().draw_below(count) as usize]),
        }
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
                let peer_address = SocketAddr::new(get_node_address(peer), self.allocate_port());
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

    /// Ends a connection, or the attempt to make one, with the pending error `errno`.
    pub fn fail_connection(&mut self, id: DescriptionId, errno: i32) {
        let socket = self.get_socket(id);
        socket.state = SocketState::Connected;
        socket.peer_address = None;
        socket.channel.end_connection(errno);
        self.notify_watchers(id, ALL_EVENTS);
    }
}
