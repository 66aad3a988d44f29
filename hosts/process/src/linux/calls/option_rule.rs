//! How the host treats each option of socket(7), tcp(7), ip(7) and ipv6(7).

use libc::{IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, SOL_SOCKET};

use self::Layout::{Flag, Integer};
use self::OptionRule::{Absent, Fixed, Ignored, Name, Privileged, ReadOnly, Stored, Unsupported};
use crate::linux::kernel::channel::CHANNEL_CAPACITY_BYTES;
use crate::linux::kernel::network::KEEPALIVE_DEFAULTS;

pub const MAX_SEGMENT_BYTES: i64 = 1_448;

/// How the value of an option is laid out.
#[derive(Clone, Copy)]
pub enum Layout {
    /// An integer that reads as 0 or 1.
    Flag,
    Integer,
    /// Two 32-bit integers.
    Linger,
    /// A `timeval`.
    Time,
}

#[derive(Clone, Copy)]
pub enum OptionRule {
    /// The socket keeps the value, which has this default. An option that tunes latency,
    /// routing or datagrams has no further effect, because the simulated network varies those anyway.
    Stored(Layout, i64),
    /// Another value than this one would have an effect that is not simulated.
    Fixed(i32),
    ReadOnly(i32),
    /// A name, of which only this one exists.
    Name(&'static str),
    /// A structure without an effect.
    Ignored,
    /// Setting it needs a capability.
    Privileged,
    Unsupported,
    /// As on a kernel that is older or was built without the feature.
    Absent,
}

pub fn find_option_rule(level: i32, name: i32) -> OptionRule {
    match level {
        SOL_SOCKET => find_socket_rule(name),
        IPPROTO_TCP => find_tcp_rule(name),
        IPPROTO_IP => find_ip_rule(name),
        IPPROTO_IPV6 => find_ipv6_rule(name),
        _ => Absent,
    }
}

fn find_socket_rule(name: i32) -> OptionRule {
    match name {
        libc::SO_LINGER => Stored(Layout::Linger, 0),
        libc::SO_RCVTIMEO | libc::SO_SNDTIMEO => Stored(Layout::Time, 0),
        libc::SO_RCVBUF | libc::SO_SNDBUF => Stored(Integer, CHANNEL_CAPACITY_BYTES as i64),
        libc::SO_REUSEADDR
        | libc::SO_REUSEPORT
        | libc::SO_KEEPALIVE
        | libc::SO_BROADCAST
        | libc::SO_DONTROUTE
        | libc::SO_OOBINLINE
        | libc::SO_NO_CHECK
        | libc::SO_LOCK_FILTER
        | libc::SO_RXQ_OVFL
        | libc::SO_SELECT_ERR_QUEUE => Stored(Flag, 0),
        libc::SO_PRIORITY | libc::SO_BUSY_POLL => Stored(Integer, 0),
        libc::SO_INCOMING_CPU | libc::SO_MAX_PACING_RATE => Stored(Integer, -1),
        libc::SO_BSDCOMPAT
        | libc::SO_PASSCRED
        | libc::SO_PASSSEC
        | libc::SO_TIMESTAMP
        | libc::SO_TIMESTAMPNS
        | libc::SO_TIMESTAMPING => Fixed(0),
        libc::SO_RCVLOWAT => Fixed(1),
        libc::SO_PEEK_OFF => Fixed(-1),
        libc::SO_INCOMING_NAPI_ID => ReadOnly(0),
        libc::SO_SNDLOWAT => ReadOnly(1),
        libc::SO_BINDTODEVICE => Name(""),
        libc::SO_DEBUG | libc::SO_MARK | libc::SO_RCVBUFFORCE | libc::SO_SNDBUFFORCE => Privileged,
        libc::SO_ATTACH_FILTER
        | libc::SO_DETACH_FILTER
        | libc::SO_ATTACH_BPF
        | libc::SO_ATTACH_REUSEPORT_CBPF
        | libc::SO_ATTACH_REUSEPORT_EBPF => Unsupported,
        _ => Absent,
    }
}

fn find_tcp_rule(name: i32) -> OptionRule {
    if let Some(&(_, default)) = KEEPALIVE_DEFAULTS.iter().find(|entry| entry.0 == name) {
        return Stored(Integer, default);
    }
    match name {
        libc::TCP_NODELAY
        | libc::TCP_CORK
        | libc::TCP_FASTOPEN_CONNECT
        | libc::TCP_THIN_LINEAR_TIMEOUTS => Stored(Flag, 0),
        libc::TCP_QUICKACK => Stored(Flag, 1),
        libc::TCP_USER_TIMEOUT
        | libc::TCP_DEFER_ACCEPT
        | libc::TCP_FASTOPEN
        | libc::TCP_NOTSENT_LOWAT
        | libc::TCP_WINDOW_CLAMP => Stored(Integer, 0),
        libc::TCP_MAXSEG => Stored(Integer, MAX_SEGMENT_BYTES),
        libc::TCP_LINGER2 => Stored(Integer, 60),
        libc::TCP_SYNCNT => Fixed(6),
        libc::TCP_CONGESTION => Name("cubic"),
        _ => Absent,
    }
}

fn find_ip_rule(name: i32) -> OptionRule {
    match name {
        libc::IP_BIND_ADDRESS_NO_PORT
        | libc::IP_FREEBIND
        | libc::IP_PKTINFO
        | libc::IP_RECVERR
        | libc::IP_RECVOPTS
        | libc::IP_RECVORIGDSTADDR
        | libc::IP_RECVTOS
        | libc::IP_RECVTTL
        | libc::IP_RETOPTS
        | libc::IP_PASSSEC => Stored(Flag, 0),
        libc::IP_MULTICAST_ALL | libc::IP_MULTICAST_LOOP => Stored(Flag, 1),
        libc::IP_TOS | libc::IP_MINTTL => Stored(Integer, 0),
        libc::IP_TTL => Stored(Integer, 64),
        libc::IP_MTU_DISCOVER | libc::IP_MULTICAST_TTL => Stored(Integer, 1),
        libc::IP_MTU => ReadOnly(1_500),
        libc::IP_OPTIONS | libc::IP_MULTICAST_IF => Ignored,
        libc::IP_TRANSPARENT => Privileged,
        libc::IP_ADD_MEMBERSHIP
        | libc::IP_DROP_MEMBERSHIP
        | libc::IP_UNBLOCK_SOURCE..=libc::MCAST_MSFILTER => Unsupported,
        _ => Absent,
    }
}

fn find_ipv6_rule(name: i32) -> OptionRule {
    match name {
        libc::IPV6_V6ONLY
        | libc::IPV6_RECVERR
        | libc::IPV6_RECVPKTINFO
        | libc::IPV6_RECVHOPLIMIT
        | libc::IPV6_RECVTCLASS
        | libc::IPV6_DONTFRAG => Stored(Flag, 0),
        libc::IPV6_MULTICAST_ALL | libc::IPV6_MULTICAST_LOOP => Stored(Flag, 1),
        libc::IPV6_TCLASS | libc::IPV6_MULTICAST_IF => Stored(Integer, 0),
        libc::IPV6_UNICAST_HOPS => Stored(Integer, 64),
        libc::IPV6_MTU_DISCOVER | libc::IPV6_MULTICAST_HOPS => Stored(Integer, 1),
        libc::IPV6_MTU => Stored(Integer, 1_500),
        libc::IPV6_ADDRFORM | libc::IPV6_ADD_MEMBERSHIP | libc::IPV6_DROP_MEMBERSHIP => Unsupported,
        _ => Absent,
    }
}
