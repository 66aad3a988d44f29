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

    /// Passes the keepalive options to the socket's stream, if it has one.
    pub fn apply_keepalive(&self, context: &mut Context<'_>) {
        if let Peer::Remote(stream) = self.channel.peer
            && self.is_enabled(SOL_SOCKET, SO_KEEPALIVE)
        {
            let [idle, interval, count] = KEEPALIVE_DEFAULTS.map(|(name, default)| {
                (self.find_option(IPPROTO_TCP, name)).map_or(default, |it| it[0]) as u64
            });
            // A stream that has ended needs none.
            let _ =
                context.set_stream_keepalive(stream, Duration::from_secs(idle + interval * count));
        }
    }
}

impl Kernel {
    pub fn get_socket(&mut self, id: DescriptionId) -> &mut Socket {
        match &mut self.get_description(id).object {
            Object::Socket(socket) => socket,
            _ => unreachable!("the description is a socket"),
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
                self.get_socket(id).apply_keepalive(context);
            }
            StreamEvent::Connected { stream } => {
                let id = self.streams[&stream];
                self.get_socket(id).state = SocketState::Connected;
                self.get_socket(id).apply_keepalive(context);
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
