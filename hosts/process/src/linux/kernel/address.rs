//! The addresses of nodes, and the encoding of socket addresses.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use libc::{AF_INET, AF_INET6, AF_UNIX, EAFNOSUPPORT, EINVAL};
use syncsim_core::id::NodeId;

use super::error::{CallResult, fail_with, require};

const FIRST_SERVICE_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();
const FIRST_CLIENT_ADDRESS: u32 = Ipv4Addr::new(10, 64, 0, 1).to_bits();
const INET_BYTES: usize = 16;
const INET6_BYTES: usize = 28;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SocketAddress {
    /// An IPv4 address is never mapped to IPv6 here.
    Internet(SocketAddr),
    /// Empty for an unnamed socket. An abstract name begins with NUL.
    Unix(Vec<u8>),
}

/// Returns the address of the backend's service `index`.
pub fn get_service_address(index: usize) -> IpAddr {
    Ipv4Addr::from_bits(FIRST_SERVICE_ADDRESS + index as u32).into()
}

/// Returns the address of a client, or of the main service.
pub fn get_node_address(node: NodeId) -> IpAddr {
    match node {
        NodeId::Backend => get_service_address(0),
        NodeId::Client(client) => Ipv4Addr::from_bits(FIRST_CLIENT_ADDRESS + client.0).into(),
    }
}

impl SocketAddress {
    /// Returns the address of a socket of `family` that is not bound.
    pub fn create_unspecified(family: i32) -> Self {
        match family {
            AF_INET => Self::Internet((Ipv4Addr::UNSPECIFIED, 0).into()),
            AF_INET6 => Self::Internet((Ipv6Addr::UNSPECIFIED, 0).into()),
            _ => Self::Unix(Vec::new()),
        }
    }

    /// Parses a `sockaddr` for a socket of `family`.
    pub fn decode(family: i32, bytes: &[u8]) -> CallResult<Self> {
        let min_length = match family {
            AF_INET => INET_BYTES,
            AF_INET6 => INET6_BYTES - 4,
            _ => 3,
        };
        require(bytes.len() >= min_length, EINVAL)?;
        if i32::from(u16::from_le_bytes([bytes[0], bytes[1]])) != family {
            return fail_with(EAFNOSUPPORT);
        }
        let ip = match family {
            AF_INET => IpAddr::from(std::array::from_fn::<u8, 4, _>(|index| bytes[4 + index])),
            AF_INET6 => IpAddr::from(std::array::from_fn::<u8, 16, _>(|index| bytes[8 + index])),
            _ => {
                let name = &bytes[2..];
                let end = name
                    .iter()
                    .position(|&byte| byte == 0)
                    .filter(|&index| index > 0);
                return Ok(Self::Unix(name[..end.unwrap_or(name.len())].to_vec()));
            }
        };
        let port = u16::from_be_bytes([bytes[2], bytes[3]]);
        Ok(Self::Internet((ip.to_canonical(), port).into()))
    }

    /// Returns the `sockaddr` for a socket of `family`.
    pub fn encode(&self, family: i32) -> Vec<u8> {
        let mut bytes = (family as u16).to_le_bytes().to_vec();
        match self {
            Self::Unix(name) => {
                debug_assert_eq!(family, AF_UNIX);
                bytes.extend(name);
                bytes.extend(name.first().filter(|&&byte| byte != 0).map(|_| 0));
            }
            Self::Internet(address) => {
                bytes.extend(address.port().to_be_bytes());
                let ip = match address.ip() {
                    IpAddr::V4(ip) if family == AF_INET => {
                        bytes.extend(ip.octets());
                        bytes.resize(INET_BYTES, 0);
                        return bytes;
                    }
                    IpAddr::V4(ip) => ip.to_ipv6_mapped(),
                    IpAddr::V6(ip) => ip,
                };
                bytes.extend([0; 4]);
                bytes.extend(ip.octets());
                bytes.resize(INET6_BYTES, 0);
            }
        }
        bytes
    }
}
